//! The JSON gateway, as Patroni and etcd3gw use it.

use serde_json::{Value, json};
use tidewater_client::wire::{Code, errors};

use crate::{
    calls::Caller,
    support::{TestCluster, eventually, spec, status},
    web_client::{base64, body, next_json, post},
};

#[tokio::test]
async fn json_is_spelled_as_etcd_spells_it() {
    let cluster = TestCluster::start(1).await;
    let web = Caller::at(&cluster, 0).await;
    let put = json!({"key": "a2V5", "value": "dmFsdWU=", "lease": null, "unknown": [1]});
    assert_eq!(
        web.post("kv/put", &put).await.unwrap()["header"]["revision"],
        "2"
    );

    let range = json!({"key": "a2V5", "rangeEnd": "AA==", "sort_order": 1, "sort_target": "MOD", "limit": "5"});
    let found = web.post("kv/range", &range).await.unwrap();
    assert_eq!(
        found["kvs"],
        json!([{"key": "a2V5", "value": "dmFsdWU=", "create_revision": "2", "mod_revision": "2", "version": "1"}])
    );

    // Patroni would take "TTL": "0" for a live lease.
    let renewed = web
        .post("lease/keepalive", &json!({"ID": 7}))
        .await
        .unwrap();
    assert_eq!((&renewed["ID"], renewed.get("TTL")), (&json!("7"), None));

    let bodiless = post(web.address, "/v3beta/cluster/member/list", &[], "").await;
    let listed: Value = serde_json::from_slice(&body(bodiless).await).unwrap();
    assert_eq!(
        listed["members"][0]["clientURLs"],
        json!(cluster.endpoints())
    );
}

#[tokio::test]
async fn a_watch_streams_one_result_a_chunk_and_ends_with_its_connection() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    let create = |key| json!({"create_request": {"key": base64(key)}});
    let mut stream = post(
        cluster.client_address(0),
        "/v3/watch",
        &[],
        format!("{}\n{}", create("a"), create("b")),
    )
    .await;
    assert_eq!(next_json(&mut stream).await["result"]["created"], true);
    assert_eq!(next_json(&mut stream).await["result"]["watch_id"], "1");
    client.put("b", "1").await.unwrap();
    assert_eq!(
        next_json(&mut stream).await["result"]["events"][0]["kv"]["value"],
        base64("1")
    );

    let watches = async || status(&client).await.node.unwrap().watches;
    eventually(async || watches().await == 2).await;
    drop(stream);
    eventually(async || watches().await == 0).await;
}

#[tokio::test]
async fn large_values_pass_both_ways() {
    let cluster = TestCluster::start(1).await;
    let web = Caller::at(&cluster, 0).await;
    let value = base64(vec![7; 1_500_000]);
    for key in ["a", "b", "c"] {
        web.post("kv/put", &json!({"key": base64(key), "value": value}))
            .await
            .unwrap();
    }
    for _ in 0..6 {
        let found = web
            .post(
                "kv/range",
                &json!({"key": base64("a"), "range_end": base64("d")}),
            )
            .await
            .unwrap();
        assert!(found["kvs"][2]["value"] == value);
    }
    let too_large = json!({"key": base64("a"), "value": base64(vec![7; 1_600_000])});
    assert_eq!(
        web.post("kv/put", &too_large).await,
        Err(errors::REQUEST_TOO_LARGE)
    );
}

#[tokio::test]
async fn a_bad_request_gets_an_error_and_changes_nothing() {
    let cluster = TestCluster::start(1).await;
    let deep = format!(
        "{}{{}}{}",
        r#"{"success":[{"request_txn":"#.repeat(5000),
        "}]}".repeat(5000)
    );
    for (path, request) in [
        ("put", r#"{"key":"a2V5""#),
        ("put", r#"{"key":"not base64!"}"#),
        ("put", "key=value"),
        ("put", ""),
        ("txn", &deep),
    ] {
        let response = post(
            cluster.client_address(0),
            &format!("/v3/kv/{path}"),
            &[],
            request,
        )
        .await;
        assert_eq!(response.status(), 400, "{request:.40}");
        let error: Value = serde_json::from_slice(&body(response).await).unwrap();
        assert_eq!(error["code"], Code::InvalidArgument as u8);
    }
    assert_eq!(status(&cluster.client()).await.header.unwrap().revision, 1);
}

#[tokio::test]
async fn only_listed_web_pages_and_hosts_are_served() {
    let mut cluster = TestCluster::stopped(spec(1));
    cluster.extra_flags_mut().extend([
        "--cors=https://ours.example".into(),
        "--host-whitelist=store".into(),
    ]);
    cluster.start_all().await;
    for (host, origin, expected) in [
        ("store:2379", "https://ours.example", 200),
        ("store", "https://theirs.example", 403),
        ("other", "https://ours.example", 403),
    ] {
        let headers = [("host", host), ("origin", origin)];
        let response = post(
            cluster.client_address(0),
            "/v3/kv/put",
            &headers,
            r#"{"key":"a2V5"}"#,
        )
        .await;
        assert_eq!(response.status(), expected, "{headers:?}");
        assert_eq!(
            response
                .headers()
                .contains_key("access-control-allow-origin"),
            expected == 200
        );
    }
}
