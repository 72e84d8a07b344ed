//! What a node answers when it has no majority.

use std::time::{Duration, Instant};

use serde_json::json;
use tidewater_client::wire::{Method, errors};

use crate::{
    calls::Caller,
    support::*,
    web_client::{base64, get, post},
};

async fn wait_until_cut_off(cluster: &TestCluster, node: usize) {
    let page = async || {
        get(
            cluster.client_address(node),
            "/readyz/serializable_read?verbose",
        )
        .await
    };
    eventually(async || page().await.1.contains("ok: this node is cut off")).await;
}

#[tokio::test]
async fn it_answers_serializable_reads_with_their_age_until_it_restarts() {
    let mut cluster = TestCluster::start(3).await;
    let address = cluster.client_address(0);
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
    let get_key = ["get", "key", "--serializable", "--json"];
    assert!(!cluster.run(&get_key).contains("stale"));

    cluster.kill_together(&[1, 2]).unwrap();
    let cut_at = Instant::now();
    wait_until_cut_off(&cluster, 0).await;
    let least = cut_at.elapsed() / 2;
    let output = cluster.tidewater(&get_key).output().unwrap();
    let entry = &json_lines(str::from_utf8(&output.stdout).unwrap())[0];
    assert_eq!(entry["value"], "value");
    assert!(entry["stale_seconds"].as_f64().unwrap() >= least.as_secs_f64());
    assert!(output.stderr.starts_with(b"warning: the node is cut off"));

    let stale = json!({ "key": base64("key"), "serializable": true });
    let fresh = json!({ "key": base64("key") });
    let reply = post(address, "/v3/kv/range", &[], &stale).await;
    let millis = reply.headers()["tidewater-stale-ms"].to_str().unwrap();
    assert!(millis.parse::<u128>().unwrap() >= least.as_millis());

    let caller = Caller::at(&cluster, 0).await;
    let read = json!({ "request_range": stale });
    caller.ok(Method::RangeStream, stale.clone()).await;
    caller.ok(Method::Txn, json!({ "success": [read] })).await;
    for (method, request) in [
        (Method::Range, fresh.clone()),
        (Method::RangeStream, fresh.clone()),
        (
            Method::Txn,
            json!({ "success": [read, { "request_range": fresh }] }),
        ),
        (
            Method::Txn,
            json!({ "success": [read, { "request_put": fresh }] }),
        ),
        (Method::LeaseKeepAlive, json!({ "ID": 1 })),
    ] {
        let refusal = caller.call(method, request).await.unwrap_err();
        assert!(refusal.is(&errors::REFUSED), "{method:?}: {refusal}");
    }
    let table = cluster.tidewater(&["status"]).output().unwrap().stdout;
    assert!(
        str::from_utf8(&table)
            .unwrap()
            .contains("answers only serializable reads")
    );

    cluster.kill(0).unwrap();
    cluster.restart(0).unwrap();
    // A serializable read gives up at once if no port is open.
    cluster.wait_until_listening(PATIENCE).unwrap();
    fail(
        &mut cluster.tidewater(&["get", "key", "--serializable", "--timeout=7s"]),
        1,
    );
    assert_eq!(get(address, "/readyz/serializable_read").await.0, 503);
    assert_eq!(get(address, "/livez").await.0, 200);
}

#[tokio::test]
async fn a_pause_counts_towards_the_age_until_the_node_has_caught_up() {
    const PAUSE: Duration = Duration::from_secs(4);
    let cluster = TestCluster::start(2).await;
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
    let read = json!({ "key": base64("key"), "serializable": true });
    let ask = async || post(cluster.client_address(0), "/v3/kv/range", &[], &read).await;

    cluster.pause(0).unwrap();
    cluster.pause(1).unwrap();
    tokio::time::sleep(PAUSE).await;
    cluster.resume(0).unwrap();
    // It may refuse between ceasing to be current and giving up on its leader.
    let mut reply = ask().await;
    if reply.status() != 200 {
        wait_until_cut_off(&cluster, 0).await;
        reply = ask().await;
    }
    let millis = reply.headers()["tidewater-stale-ms"].to_str().unwrap();
    assert!(millis.parse::<u128>().unwrap() >= PAUSE.as_millis() * 3 / 4);

    cluster.resume(1).unwrap();
    eventually(async || {
        let reply = ask().await;
        reply.status() == 200 && !reply.headers().contains_key("tidewater-stale-ms")
    })
    .await;
}

#[tokio::test]
async fn it_answers_nobody_by_rules_that_may_have_changed() {
    let mut cluster = TestCluster::start(2).await;
    let anyone = Caller::at(&cluster, 0).await;
    anyone.secure(&["ann"]).await;
    let ann = anyone.log_in("ann").await;
    cluster.kill(1).unwrap();
    let check = async || {
        let path = "/readyz/serializable_read?verbose";
        get(cluster.client_address(0), path).await
    };
    eventually(async || check().await.1.contains("this node is cut off")).await;
    assert_eq!(check().await.0, 503);

    let read = |key| json!({ "key": base64(key), "serializable": true });
    for (caller, key) in [
        (&ann, "/ann/key"),
        (&ann, "/bob/key"),
        (&anyone, "/ann/key"),
    ] {
        let refusal = caller.call(Method::Range, read(key)).await.unwrap_err();
        assert!(refusal.is(&errors::REFUSED), "{refusal}");
    }
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_passes_no_check_of_readiness() {
    let mut cluster = TestCluster::start(3).await;
    let address = cluster.client_address(0);
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_until_listening(PATIENCE).unwrap();
    eventually(async || get(address, "/version").await.0 == 200).await;
    let (_, report) = get(address, "/readyz").await;
    assert!(!report.contains("[+]"), "{report}");
    assert_eq!(get(address, "/readyz/history").await.0, 503);

    (1..3).for_each(|node| cluster.restart(node).unwrap());
    eventually(async || get(address, "/readyz/history").await.0 == 200).await;
}
