//! Rights that have ended, or were never given, reach neither the log nor the data.

use std::{process::Command, time::Duration};

use serde_json::json;
use tidewater_client::{
    WatchOptions,
    wire::{Code, Method, errors},
};

use super::secured;
use crate::{
    calls::{Caller, password, under},
    shortcuts::logged_in,
    support::{eventually, fail, prefix, soon},
    web_client::base64,
};

#[tokio::test]
async fn a_denied_write_never_reaches_the_log() {
    const VALUE: &str = "a value that nothing else has";
    const NAME: &str = "a name that nothing else has";
    let (cluster, anonymous) = secured(1, &[]).await;
    let (owner, stranger) = (
        anonymous.log_in("owner").await,
        anonymous.log_in("stranger").await,
    );
    owner
        .ok(Method::LeaseGrant, json!({"ID": 1, "TTL": 600}))
        .await;
    owner
        .ok(Method::Put, json!({"key": base64("/owner/a"), "lease": 1}))
        .await;
    let mark = base64(VALUE);
    let foreign = json!({"key": base64("/owner/key"), "value": mark});
    let leased = json!({"key": base64("/stranger/key"), "value": mark, "lease": 1});
    for (method, request) in [
        (Method::Put, foreign.clone()),
        (Method::Put, leased),
        (Method::Txn, json!({"failure": [{"request_put": foreign}]})),
        (Method::DeleteRange, json!({"key": base64(NAME)})),
        (Method::RoleAdd, json!({"name": NAME})),
    ] {
        assert_eq!(
            stranger.call(method, request.clone()).await,
            Err(errors::PERMISSION_DENIED)
        );
        assert_eq!(
            anonymous.call(method, request).await,
            Err(errors::USER_EMPTY)
        );
    }
    let root = anonymous.log_in("root").await;
    let mut readable = under("owner");
    readable["permType"] = "READ".into();
    let grant = json!({"name": "stranger", "perm": readable});
    root.ok(Method::RoleGrantPermission, grant).await;
    stranger
        .ok(Method::LeaseGrant, json!({"ID": 2, "TTL": 600}))
        .await;
    let campaign = json!({"name": base64("/owner/vote"), "value": mark, "lease": 2});
    assert_eq!(
        stranger.call(Method::Campaign, campaign).await,
        Err(errors::PERMISSION_DENIED)
    );

    let data = cluster.data_dir(0);
    let files_with = |text: &str| {
        let mut grep = Command::new("grep");
        let found = grep.args(["-rlF", text]).current_dir(&data).output();
        String::from_utf8(found.unwrap().stdout).unwrap()
    };
    // Its record is the last.
    eventually(async || files_with("/owner/vote").contains("audit/")).await;
    assert!(files_with("/owner/a").contains("log/"));
    assert_eq!(files_with(VALUE), "");
    assert_eq!(files_with(NAME), "audit/denials.jsonl\n");
}

#[tokio::test]
async fn a_right_just_granted_on_one_node_holds_on_the_others() {
    let (cluster, anonymous) = secured(3, &[]).await;
    let root = anonymous.log_in("root").await;
    let elsewhere = Caller::at(&cluster, 2).await.log_in("stranger").await;
    for round in 0..20 {
        let key = json!({"key": base64(format!("/{round}")), "permType": "WRITE"});
        root.ok(
            Method::RoleGrantPermission,
            json!({"name": "stranger", "perm": key}),
        )
        .await;
        elsewhere.ok(Method::Put, json!({"key": key["key"]})).await;
    }
}

#[tokio::test]
async fn deleting_a_user_ends_its_connections_on_every_node() {
    let (cluster, anonymous) = secured(3, &[]).await;
    let root = anonymous.log_in("root").await;
    let owner = Caller::at(&cluster, 1).await.log_in("owner").await;
    owner.ok(Method::Range, under("owner")).await;
    root.ok(Method::UserDelete, json!({"name": "owner"})).await;
    eventually(async || owner.connection.is_closed()).await;
    root.ok(Method::Range, under("owner")).await;
}

#[tokio::test]
async fn a_jwt_ends_at_its_ttl_however_much_it_is_used() {
    let (_cluster, anonymous) = secured(1, &["--auth-token=jwt,ttl=2s"]).await;
    let owner = anonymous.log_in("owner").await;
    eventually(async || {
        owner.call(Method::Range, under("owner")).await == Err(errors::INVALID_AUTH_TOKEN)
    })
    .await;
}

#[tokio::test]
async fn a_node_that_wakes_takes_no_token_that_ended_while_it_was_paused() {
    let (cluster, anonymous) = secured(3, &["--auth-token=jwt,ttl=4s"]).await;
    let mut waiting = Vec::new();
    for _ in 0..4 {
        let caller = Caller::at(&cluster, 2).await;
        _ = caller.call(Method::Range, under("owner")).await; // The connection is now admitted.
        waiting.push(caller);
    }
    let owner = anonymous.log_in("owner").await;
    cluster.pause(2).unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await; // A token may be 3 s late anyway.
    eventually(async || {
        owner.call(Method::Range, under("owner")).await == Err(errors::INVALID_AUTH_TOKEN)
    })
    .await;
    let put = json!({"key": base64("/owner/key")});
    let calls = Vec::from_iter(waiting.iter_mut().flat_map(|caller| {
        caller.token = owner.token.clone();
        caller.open(Method::Put, &put)
    }));
    _ = anonymous.call(Method::Range, under("owner")).await; // The puts are sent meanwhile.
    cluster.resume(2).unwrap();
    for mut call in calls {
        call.next().await.unwrap_err();
    }
}

#[tokio::test]
async fn only_root_replaces_the_secret_and_that_ends_every_token_and_its_streams() {
    let (mut cluster, anonymous) = secured(3, &[]).await;
    let owner = Caller::at(&cluster, 1).await.log_in("owner").await;
    let mut watch = owner
        .open(Method::Watch, &json!({"create_request": under("owner")}))
        .unwrap();
    watch.next().await.unwrap();
    let [as_owner, as_root] =
        ["owner", "root"].map(|name| format!("--user={name}:{}", password(name)));
    let refusal = fail(&mut cluster.tidewater(&["rotate-secret", &as_owner]), 1);
    assert!(refusal.contains("permission denied"), "{refusal}");
    let by_nobody = anonymous.call(Method::RotateSecret, json!({})).await;
    assert_eq!(by_nobody, Err(errors::USER_EMPTY));
    owner.ok(Method::Range, under("owner")).await;

    cluster.run(&["rotate-secret", &as_root]);
    assert_eq!(watch.next().await.unwrap_err().code, Code::Unavailable);
    assert_eq!(
        owner.call(Method::Range, under("owner")).await,
        Err(errors::INVALID_AUTH_TOKEN)
    );
    let renewed = owner.log_in("owner").await;

    cluster.start_all().await;
    for node in cluster.nodes() {
        for (caller, is_valid) in [(&owner, false), (&renewed, true)] {
            let caller = Caller {
                token: caller.token.clone(),
                ..Caller::at(&cluster, node).await
            };
            assert_eq!(
                caller.call(Method::Range, under("owner")).await.is_ok(),
                is_valid
            );
        }
    }
}

#[tokio::test]
async fn the_clients_watch_outlasts_a_new_secret_and_reports_a_lost_right() {
    let (cluster, anonymous) = secured(1, &[]).await;
    let owner = logged_in(&cluster, "owner", &password("owner"));
    let mut watch = owner
        .watch(prefix("/owner/"), WatchOptions::default())
        .await
        .unwrap();
    anonymous
        .log_in("root")
        .await
        .ok(Method::RotateSecret, json!({}))
        .await;
    owner.put("/owner/key", "value").await.unwrap();
    while soon(watch.next()).await.unwrap().events.is_empty() {}

    let root = anonymous.log_in("root").await;
    root.ok(Method::RoleDelete, json!({"role": "owner"})).await;
    let ended = soon(watch.next()).await.unwrap_err();
    assert!(ended.is(&errors::PERMISSION_DENIED), "{ended}");
}
