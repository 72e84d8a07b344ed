//! The role that can only take backups.

use serde_json::json;
use tidewater_client::wire::{Method, errors};
use tidewater_server::decoders::Claims;

use super::{Stream, cluster, put};
use crate::{
    calls::{Caller, password, under},
    damage::files,
    support::spec,
};

const ROLE: &str = "tidewater:backup";

/// Whether any 32 bytes of `file` are the secret that signed `token`.
pub fn can_sign(file: &[u8], token: &str) -> bool {
    let mut candidates = file.windows(32).filter(|bytes| bytes[..8] != [0; 8]);
    candidates.any(|secret| Claims::verify(token.as_bytes(), secret).is_some())
}

#[tokio::test]
async fn it_takes_backups_that_sign_no_token_and_does_nothing_else() {
    let cluster = cluster(spec(1), &[]).await;
    let anyone = Caller::at(&cluster, 0).await;
    // A role that is only called `backup` gains nothing.
    anyone.secure(&["backup"]).await;
    let root = anyone.log_in("root").await;
    root.ok(
        Method::UserAdd,
        json!({"name": "cron", "password": password("cron")}),
    )
    .await;
    root.ok(Method::RoleAdd, json!({"name": ROLE})).await;
    root.ok(Method::UserGrantRole, json!({"user": "cron", "role": ROLE}))
        .await;
    root.ok(Method::LeaseGrant, json!({"TTL": 600, "ID": 1}))
        .await;

    let file = cluster.dir().join("nightly");
    let login = format!("--user=cron:{}", password("cron"));
    cluster.run(&["backup", file.to_str().unwrap(), &login]);
    for outcome in ["started", "ok"] {
        let record = json!({"call": "Snapshot", "user": "cron", "outcome": outcome});
        Stream::of(&cluster, 0, "backups").find(record).await;
    }
    let token = root.token.as_deref().unwrap();
    assert!(!can_sign(&std::fs::read(file).unwrap(), token));
    assert!(
        files(&cluster.data_dir(0))
            .values()
            .any(|file| can_sign(&file[..file.len().min(64 << 10)], token))
    );

    let cron = anyone.log_in("cron").await;
    for (method, request) in [
        (Method::Range, under("backup")),
        (Method::Put, put("key")),
        (Method::Txn, json!({})),
        (Method::LeaseGrant, json!({"TTL": 600})),
        (Method::LeaseRevoke, json!({"ID": 1})),
        (Method::LeaseKeepAlive, json!({"ID": 1})),
        (Method::LeaseLeases, json!({})),
        (Method::HashKV, json!({})),
        (
            Method::UserGrantRole,
            json!({"user": "cron", "role": "root"}),
        ),
    ] {
        assert_eq!(
            cron.call(method, request).await,
            Err(errors::PERMISSION_DENIED),
            "{method:?}"
        );
    }
    let denial = json!({"call": "LeaseGrant", "user": "cron"});
    Stream::of(&cluster, 0, "denials").find(denial).await;

    root.ok(
        Method::UserRevokeRole,
        json!({"name": "cron", "role": ROLE}),
    )
    .await;
    for user in [cron, anyone.log_in("backup").await] {
        assert_eq!(
            user.call(Method::Snapshot, json!({})).await,
            Err(errors::PERMISSION_DENIED)
        );
    }
}
