//! Who may make each call, and what becomes of tokens and watches when the rules change.

mod odd_requests;
mod withdrawal;

use std::{collections::BTreeSet, fs};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::wire::{Method, Status, errors};

use crate::{
    calls::{Caller, password, under},
    support::{TestCluster, spec},
    web_client::{base64, get},
};

/// The least of the callers who may make a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Who {
    Anonymous,
    /// A user with rights to other keys.
    Stranger,
    Owner,
    Root,
}

/// A call, its gateway path, who may make it, and the error that they then get, if any.
type Row = (Method, &'static str, Who, Value, Option<Status>);

/// The rows run in order, and some use what earlier ones made.
#[rustfmt::skip]
fn table() -> Vec<Row> {
    use {Method::*, Who::*};
    let key = json!({"key": base64("/owner/key")});
    let foreign = base64("/stranger/key");
    let nested = |op: Value| json!({"failure": [{"request_txn": {"success": [op]}}]});
    let name = json!({"name": base64("/owner/election")});
    let not_leader = json!({"leader": {"name": name["name"], "key": base64("/owner/election/0"), "rev": 1}});
    let claim = json!({"claim": {"key": base64("/owner/work/1+partitions=2"), "token": 1, "lease": 1}});
    let mut on_key = key.clone();
    on_key["role"] = "new".into();
    vec![
        (Range, "kv/range", Owner, under("owner"), None),
        (Range, "kv/range", Owner, json!({"key": key["key"], "serializable": true, "count_only": true}), None),
        (Range, "kv/range", Root, json!({"key": base64("/owner/"), "range_end": base64("\0")}), None),
        (RangeStream, "", Owner, under("owner"), None),
        (Put, "kv/put", Owner, key.clone(), None),
        (Put, "kv/put", Root, json!({"key": foreign, "lease": 1, "prev_kv": true}), None),
        (DeleteRange, "kv/deleterange", Root, json!({"key": base64("/write-only"), "prev_kv": true}), None),
        (Put, "kv/put", Root, json!({"key": base64("/write-only"), "prev_kv": true}), None),
        (Put, "kv/put", Owner, json!({"key": base64("/write-only")}), None),
        (DeleteRange, "kv/deleterange", Stranger, json!({"key": foreign}), None),
        (DeleteRange, "kv/deleterange", Owner, key.clone(), None),
        (Txn, "kv/txn", Owner, json!({"compare": [key]}), None),
        (Txn, "kv/txn", Owner, nested(json!({"request_range": key})), None),
        (Txn, "kv/txn", Owner, nested(json!({"request_put": key})), None),
        (Txn, "kv/txn", Owner, nested(json!({"request_delete_range": key})), None),
        (Txn, "kv/txn", Root, nested(json!({"request_put": {"key": foreign, "lease": 1}})), None),
        (Compact, "kv/compaction", Root, json!({"revision": 1}), None),
        (Watch, "watch", Owner, json!({"create_request": under("owner")}), None),
        (LeaseGrant, "lease/grant", Stranger, json!({"TTL": 600}), None),
        (LeaseKeepAlive, "lease/keepalive", Owner, json!({"ID": 1}), None),
        (LeaseTimeToLive, "lease/timetolive", Stranger, json!({"ID": 1}), None),
        (LeaseTimeToLive, "kv/lease/timetolive", Owner, json!({"ID": 1, "keys": true}), None),
        (LeaseLeases, "lease/leases", Owner, json!({}), None),
        (Lock, "lock/lock", Owner, json!({"name": base64("/owner/lock"), "lease": 1}), None),
        (Unlock, "lock/unlock", Owner, json!({"key": base64("/owner/lock/1")}), None),
        (Campaign, "election/campaign", Owner, json!({"name": name["name"], "lease": 1}), None),
        (Leader, "election/leader", Owner, name.clone(), None),
        (Observe, "election/observe", Owner, name.clone(), None),
        (Proclaim, "election/proclaim", Owner, not_leader.clone(), Some(errors::ELECTION_NOT_LEADER)),
        (Resign, "election/resign", Owner, not_leader, None),
        (Turn, "sharing/turn", Owner, claim.clone(), None),
        (Assign, "sharing/assign", Owner, claim, None),
        (Attach, "", Owner, json!({"id": 1, "lease": 1}), None),
        (Attach, "", Owner, json!({"id": 1, "open": {"join": {"ttl": 9}, "follow": [under("owner")]}}), None),
        (Attach, "", Owner, json!({"id": 1, "open": {"join": {"ttl": 9, "txn": nested(json!({"request_put": key}))}}}), None),
        (LeaseRevoke, "lease/revoke", Owner, json!({"ID": 1}), None),
        (MemberList, "cluster/member/list", Stranger, json!({}), None),
        (MemberAdd, "cluster/member/add", Root, json!({"peerURLs": ["nonsense"]}), Some(errors::MEMBER_BAD_URLS)),
        (MemberRemove, "cluster/member/remove", Root, json!({"ID": 1}), Some(errors::MEMBER_NOT_FOUND)),
        (MemberUpdate, "cluster/member/update", Root, json!({"ID": 1}), Some(errors::MEMBER_BAD_URLS)),
        (MemberPromote, "cluster/member/promote", Root, json!({"ID": 1}), Some(errors::MEMBER_NOT_FOUND)),
        (Alarm, "maintenance/alarm", Stranger, json!({}), None),
        (Alarm, "maintenance/alarm", Root, json!({"action": "DEACTIVATE", "alarm": "NOSPACE"}), None),
        (Status, "maintenance/status", Stranger, json!({}), None),
        (Defragment, "maintenance/defragment", Root, json!({}), None),
        (Hash, "maintenance/hash", Root, json!({}), None),
        (HashKV, "maintenance/hashkv", Root, json!({"revision": 2}), None),
        (Snapshot, "maintenance/snapshot", Root, json!({}), None),
        (MoveLeader, "maintenance/transfer-leadership", Root, json!({"targetID": 1}), Some(errors::BAD_LEADER_TRANSFEREE)),
        (Downgrade, "maintenance/downgrade", Root, json!({"action": "CANCEL"}), Some(errors::NO_INFLIGHT_DOWNGRADE)),
        (Clients, "", Root, json!({}), None),
        (LeaseHolders, "", Root, json!({"leases": [1]}), None),
        (Sessions, "", Root, json!({}), None),
        (Habits, "", Root, json!({}), None),
        (Kick, "", Root, json!({"filter": {"user": "absent"}}), None),
        (Locks, "", Root, json!({}), None),
        (Space, "", Root, json!({}), None),
        (LimitSet, "", Root, json!({"limits": [{"user": "owner", "resource": "BYTES"}]}), None),
        (LimitList, "", Root, json!({}), None),
        (LimitRemove, "", Root, json!({"limits": [{"user": "owner", "resource": "BYTES"}]}), None),
        (ReadLog, "", Root, json!({}), None),
        (ReadOnlySet, "", Root, json!({}), None),
        (ReadOnlyGet, "", Root, json!({}), None),
        (MoveGet, "", Root, json!({}), None),
        (MoveStep, "", Root, json!({}), Some(errors::OTHER_ETCD)),
        (MoveCopy, "", Root, json!({}), Some(errors::OTHER_ETCD)),
        (Push, "", Owner, json!({"prefix": base64("/owner/pushed/"), "edits": [{"key": base64("/owner/pushed/a")}]}), None),
        (PushLog, "", Owner, json!({"prefix": base64("/owner/")}), None),
        (FindTime, "", Stranger, json!({}), None),
        (DateRevisions, "", Stranger, json!({}), None),
        (HealthCheck, "", Anonymous, json!({}), None),
        (HealthWatch, "", Anonymous, json!({}), None),
        (Authenticate, "auth/authenticate", Anonymous, json!({"name": "root", "password": "guess"}), Some(errors::AUTH_FAILED)),
        (AuthStatus, "auth/status", Anonymous, json!({}), None),
        (UserGet, "auth/user/get", Owner, json!({"name": "owner"}), None),
        (RoleGet, "auth/role/get", Owner, json!({"role": "owner"}), None),
        (UserList, "auth/user/list", Root, json!({}), None),
        (RoleList, "auth/role/list", Root, json!({}), None),
        (UserAdd, "auth/user/add", Root, json!({"name": "new", "password": "a"}), None),
        (UserAdd, "auth/user/add", Root, json!({"name": "bare", "options": {"no_password": true}}), None),
        (Authenticate, "auth/authenticate", Anonymous, json!({"name": "bare"}), Some(errors::AUTH_FAILED)),
        (UserChangePassword, "auth/user/changepw", Root, json!({"name": "new"}), None),
        (Authenticate, "auth/authenticate", Anonymous, json!({"name": "new"}), Some(errors::AUTH_FAILED)),
        (RoleAdd, "auth/role/add", Root, json!({"name": "new"}), None),
        (RoleGrantPermission, "auth/role/grant", Root, json!({"name": "new", "perm": key}), None),
        (UserGrantRole, "auth/user/grant", Root, json!({"user": "new", "role": "new"}), None),
        (UserRevokeRole, "auth/user/revoke", Root, json!({"name": "new", "role": "new"}), None),
        (RoleRevokePermission, "auth/role/revoke", Root, on_key, None),
        (RoleDelete, "auth/role/delete", Root, json!({"role": "new"}), None),
        (UserDelete, "auth/user/delete", Root, json!({"name": "new"}), None),
        (AuthEnable, "auth/enable", Root, json!({}), None),
        (AuthDisable, "auth/disable", Root, json!({}), None),
        // It would end the callers' tokens. `withdrawal` tries it with authentication on.
        (RotateSecret, "", Anonymous, json!({}), Some(errors::AUTH_NOT_ENABLED)),
    ]
}

async fn secured(voters: usize, flags: &[&str]) -> (TestCluster, Caller) {
    let mut cluster = TestCluster::stopped(spec(voters));
    cluster
        .extra_flags_mut()
        .extend(["--bcrypt-cost=4"].iter().chain(flags).map(Into::into));
    cluster.start_all().await;
    let anonymous = Caller::at(&cluster, 0).await;
    anonymous.secure(&["owner", "stranger"]).await;
    (cluster, anonymous)
}

/// A refused watch is a reply that carries the error's text.
fn error_text(outcome: Result<Value, Status>) -> Option<String> {
    match outcome {
        Ok(reply) => reply["cancel_reason"].as_str().map(str::to_owned),
        Err(status) => Some(status.message.into_owned()),
    }
}

async fn run_table(make: impl AsyncFn(&Caller, &Row) -> Option<Result<Value, Status>>) {
    let (_cluster, anonymous) = secured(1, &[]).await;
    let (owner, root) = (
        anonymous.log_in("owner").await,
        anonymous.log_in("root").await,
    );
    let write_only = json!({"key": base64("/write-only"), "permType": "WRITE"});
    root.ok(
        Method::RoleGrantPermission,
        json!({"name": "owner", "perm": write_only}),
    )
    .await;
    owner
        .ok(Method::LeaseGrant, json!({"ID": 1, "TTL": 600}))
        .await;
    owner
        .ok(
            Method::Put,
            json!({"key": base64("/owner/leased"), "lease": 1}),
        )
        .await;
    let callers = [
        (Who::Anonymous, &anonymous),
        (Who::Stranger, &anonymous.log_in("stranger").await),
        (Who::Owner, &owner),
        (Who::Root, &root),
    ];

    let mut mistakes = Vec::new();
    for row @ (method, _, least, request, error) in &table() {
        for (who, caller) in callers.iter().filter(|(who, _)| who <= least) {
            let expected = match who {
                _ if who == least => error.clone(),
                Who::Anonymous => Some(errors::USER_EMPTY),
                _ => Some(errors::PERMISSION_DENIED),
            };
            let before = root.ok(Method::AuthStatus, json!({})).await;
            let Some(outcome) = make(caller, row).await else {
                continue;
            };
            let as_expected = match (error_text(outcome.clone()), &expected) {
                (Some(text), Some(expected)) => text.ends_with(&*expected.message),
                (text, expected) => text.is_none() && expected.is_none(),
            };
            if !as_expected {
                mistakes.push(format!(
                    "{method:?} {request} as {who:?}: {outcome:?}, not {expected:?}"
                ));
            }
            if who < least {
                assert_eq!(
                    root.ok(Method::AuthStatus, json!({})).await,
                    before,
                    "a refused {method:?} changed something"
                );
            }
        }
    }
    assert!(mistakes.is_empty(), "{}", mistakes.join("\n"));
}

#[test]
fn the_table_has_every_call() {
    let listed: BTreeSet<_> = table().iter().map(|row| row.0).collect();
    assert_eq!(Vec::from_iter(listed), Method::ALL);
}

#[tokio::test]
async fn each_call_admits_only_those_it_should() {
    run_table(async |caller, (method, _, _, request, _)| {
        Some(caller.call(*method, request.clone()).await)
    })
    .await;
}

#[tokio::test]
async fn the_gateway_admits_the_same() {
    run_table(async |caller, (_, path, _, request, _)| match *path {
        "" => None,
        path => Some(caller.post(path, request).await),
    })
    .await;
}

#[tokio::test]
async fn a_token_works_on_every_node_until_the_password_changes() {
    let (cluster, anonymous) = secured(3, &[]).await;
    let root = anonymous.log_in("root").await;
    // The user is new, so the other nodes may not have heard of it when its token arrives.
    root.add_user("newcomer").await;
    let token = anonymous.log_in("newcomer").await.token.unwrap();
    let mut read = under("newcomer");
    read["serializable"] = true.into();
    let mut callers = Vec::new();
    for node in cluster.nodes() {
        let caller = Caller {
            token: Some(format!("Bearer {token}")),
            ..Caller::at(&cluster, node).await
        };
        caller.ok(Method::Range, read.clone()).await;
        callers.push(caller);
    }

    root.ok(
        Method::UserChangePassword,
        json!({"name": "newcomer", "password": "changed"}),
    )
    .await;
    for caller in callers {
        assert_eq!(
            caller.call(Method::Range, under("newcomer")).await,
            Err(errors::INVALID_AUTH_TOKEN)
        );
        let old = json!({"name": "newcomer", "password": password("newcomer")});
        assert_eq!(
            caller.call(Method::Authenticate, old).await,
            Err(errors::AUTH_FAILED)
        );
    }
}

#[tokio::test]
async fn a_token_dies_with_its_secret_even_on_a_connection_that_knew_it() {
    let (_cluster, anonymous) = secured(1, &[]).await;
    let root = anonymous.log_in("root").await;
    root.ok(Method::AuthDisable, json!({})).await;
    anonymous.ok(Method::AuthEnable, json!({})).await;
    assert_eq!(
        root.call(Method::UserList, json!({})).await,
        Err(errors::INVALID_AUTH_TOKEN)
    );
}

/// Leaves a token unused for longer and longer, since a try that comes too soon extends it.
pub async fn lapses_unused(is_refused: impl AsyncFn() -> bool) {
    for seconds in [5, 10, 20] {
        tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
        if is_refused().await {
            return;
        }
    }
    panic!("the token outlived its TTL unused");
}

#[tokio::test]
async fn a_token_expires_but_the_calls_that_it_opened_go_on() {
    let (cluster, anonymous) = secured(1, &["--auth-token-ttl=3"]).await;
    let owner = anonymous.log_in("owner").await;
    let lock = json!({"name": base64("/owner/lock")});
    let held = owner.ok(Method::Lock, lock.clone()).await;
    let mut waiting = owner.open(Method::Lock, &lock).unwrap();
    lapses_unused(async || {
        let elsewhere = Caller {
            token: owner.token.clone(),
            ..Caller::at(&cluster, 0).await
        };
        elsewhere.call(Method::Range, under("owner")).await == Err(errors::INVALID_AUTH_TOKEN)
    })
    .await;
    anonymous
        .log_in("owner")
        .await
        .ok(Method::Unlock, json!({"key": held["key"]}))
        .await;
    assert_ne!(
        waiting.next().await.unwrap()["fencing_token"],
        held["fencing_token"]
    );
}

#[tokio::test]
async fn each_way_of_withdrawing_a_permission_ends_the_watch_before_the_next_event() {
    let (_cluster, anonymous) = secured(1, &[]).await;
    let root = anonymous.log_in("root").await;
    let mut permission = under("a");
    permission["role"] = "a".into();
    for (user, method, request) in [
        ("a", Method::RoleRevokePermission, permission),
        (
            "b",
            Method::UserRevokeRole,
            json!({"name": "b", "role": "b"}),
        ),
        ("c", Method::RoleDelete, json!({"role": "c"})),
        ("d", Method::UserDelete, json!({"name": "d"})),
        (
            "e",
            Method::UserChangePassword,
            json!({"name": "e", "password": "changed"}),
        ),
    ] {
        root.add_user(user).await;
        let mut watch = anonymous
            .log_in(user)
            .await
            .open(Method::Watch, &json!({"create_request": under(user)}))
            .unwrap();
        assert_eq!(error_text(watch.next().await), None);
        root.ok(method, request).await;
        root.ok(
            Method::Put,
            json!({"key": base64(format!("/{user}/secret"))}),
        )
        .await;
        let next = watch.next().await;
        assert!(
            error_text(next.clone()).is_some(),
            "after {method:?}: {next:?}"
        );
    }
}

#[tokio::test]
async fn a_flood_of_guesses_stops_nobody_else_and_no_secret_is_logged() {
    let (cluster, anonymous) = secured(1, &["--log-level=debug"]).await;
    let guesses = (0..3000).map(|guess| {
        anonymous.call(
            Method::Authenticate,
            json!({"name": "owner", "password": format!("guess {guess}")}),
        )
    });
    let session = async {
        let owner = Caller::at(&cluster, 0).await.log_in("owner").await;
        owner
            .ok(Method::LeaseGrant, json!({"ID": 1, "TTL": 600}))
            .await;
        assert_eq!(
            owner.ok(Method::LeaseKeepAlive, json!({"ID": 1})).await["TTL"],
            "600"
        );
        owner.token.unwrap()
    };
    let (outcomes, token) = tokio::join!(join_all(guesses), session);
    for error in outcomes.into_iter().map(Result::unwrap_err) {
        assert!(
            error.is(&errors::AUTH_FAILED) || error.retry_after.is_some(),
            "{error}"
        );
    }

    let told = fs::read_to_string(cluster.log_path(0)).unwrap()
        + &get(anonymous.address, "/metrics").await.1;
    for secret in [&password("owner"), &token, "guess 1", "$2b$"] {
        assert!(!told.contains(secret), "{secret}");
    }
}
