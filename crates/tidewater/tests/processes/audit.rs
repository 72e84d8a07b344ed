//! What the audit stream records, what it never does, and what a flood does to it.

pub mod backup_role;

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::wire::Method;
use tidewater_cluster::Spec;

use crate::{
    calls::{Caller, password, under},
    signals::metric,
    support::{TestCluster, eventually, fail, json_lines, spec, tidewater},
    web_client::{base64, get},
};

const SECRET: &str = "the combination";

async fn cluster(spec: Spec, flags: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::stopped(spec);
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    (cluster.extra_flags_mut()).extend(flags.iter().map(Into::into));
    cluster.start_all().await;
    cluster
}

/// One file of the stream.
pub struct Stream(PathBuf);

impl Stream {
    pub fn of(cluster: &TestCluster, node: usize, kind: &str) -> Self {
        Self(cluster.data_dir(node).join(format!("audit/{kind}.jsonl")))
    }

    pub fn text(&self) -> String {
        let mut text = fs::read_to_string(&self.0).unwrap_or_default();
        text.truncate(text.rfind('\n').map_or(0, |last| last + 1));
        text
    }

    fn records(&self) -> Vec<Value> {
        json_lines(&self.text())
    }

    /// Waits for a record with these fields.
    pub async fn find(&self, fields: Value) -> Value {
        eprintln!("waiting for {fields}");
        let fields = fields.as_object().unwrap();
        let matches = |record: &Value| fields.iter().all(|(name, value)| record[name] == *value);
        eventually(async || self.records().iter().any(matches)).await;
        self.records().into_iter().find(matches).unwrap()
    }
}

fn put(key: impl AsRef<[u8]>) -> Value {
    json!({"key": base64(key), "value": base64(SECRET)})
}

#[rustfmt::skip]
#[tokio::test]
async fn a_replica_records_who_did_what_and_no_secret() {
    let cluster = cluster(Spec { replicas: 1, ..spec(1) }, &[]).await;
    let kinds = ["admin", "sessions", "denials"];
    let [admin, sessions, denials] = kinds.map(|kind| Stream::of(&cluster, 1, kind));
    let anyone = Caller::at(&cluster, 1).await;
    anyone.secure(&["app"]).await;
    let (root, app) = (anyone.log_in("root").await, anyone.log_in("app").await);

    let login = sessions.find(json!({"call": "Authenticate", "user": "app", "outcome": "ok"})).await;
    assert_eq!(login["node"], cluster.name(1));
    assert!(login["address"].as_str().unwrap().starts_with("127."));
    assert!(login["time"].as_str().unwrap().ends_with('Z'));
    for name in ["app", SECRET] {
        anyone.post("auth/authenticate", &json!({"name": name, "password": SECRET})).await.unwrap_err();
    }
    for user in [json!("app"), Value::Null] {
        denials.find(json!({"call": "Authenticate", "user": user, "outcome": "denied"})).await;
    }

    app.ok(Method::Put, put("/app/fine")).await;
    app.call(Method::Put, put("/other/grpc")).await.unwrap_err();
    app.post("kv/put", &put("/other/gateway")).await.unwrap_err();
    anyone.call(Method::Range, under("app")).await.unwrap_err();
    let txn = json!({"success": [{"request_put": put("/app/fine")}, {"request_put": put("/other/txn")}]});
    app.call(Method::Txn, txn).await.unwrap_err();
    app.ok(Method::Watch, json!({"create_request": under("other")})).await;
    app.call(Method::UserDelete, json!({"name": "root"})).await.unwrap_err();
    root.ok(Method::LeaseGrant, json!({"TTL": 600, "ID": 255})).await;
    root.ok(Method::Put, json!({"key": base64("/root/key"), "lease": 255})).await;
    app.call(Method::LeaseKeepAlive, json!({"ID": 255})).await.unwrap_err();
    for (call, user, field, value) in [
        ("Put", json!("app"), "key", "/other/grpc"),
        ("Put", json!("app"), "key", "/other/gateway"),
        ("Range", Value::Null, "range_end", "/app0"),
        ("Txn", json!("app"), "key", "/other/txn"),
        ("Watch", json!("app"), "key", "/other/"),
        ("UserDelete", json!("app"), "target_user", "root"),
        ("LeaseKeepAlive", json!("app"), "lease", "ff"),
    ] {
        denials.find(json!({"call": call, "user": user, field: value, "outcome": "denied"})).await;
    }

    root.ok(Method::LeaseRevoke, json!({"ID": 255})).await;
    sessions.find(json!({"call": "LeaseRevoke", "user": "root", "lease": "ff", "outcome": "ok"})).await;
    root.call(Method::MemberRemove, json!({"ID": 16})).await.unwrap_err();
    root.call(Method::MemberAdd, json!({"peerURLs": [format!("http://a:{SECRET}@localhost:1")]})).await.unwrap_err();
    root.post("auth/user/changepw", &json!({"name": "app", "password": SECRET})).await.unwrap();
    admin.find(json!({"call": "RoleGrantPermission", "role": "app", "permission": "READWRITE", "key": "/app/"})).await;
    admin.find(json!({"call": "MemberRemove", "member": "10", "outcome": "failed"})).await;
    admin.find(json!({"call": "UserChangePassword", "user": "root", "target_user": "app", "outcome": "ok"})).await;
    anyone.call(Method::LimitSet, json!({"limits": [{"user": "app", "resource": "LEASES", "max": 7}]})).await.unwrap_err();
    denials.find(json!({"call": "LimitSet", "limits": "7 leases for user \"app\""})).await;
    let visitor = Caller::at(&cluster, 1).await;
    root.add_user("guest").await;
    let guest = visitor.log_in("guest").await;
    guest.ok(Method::Range, under("guest")).await;
    root.ok(Method::UserDelete, json!({"name": "guest"})).await;
    denials.find(json!({"call": "Connection", "user": "guest", "error": "the user has been deleted"})).await;

    let all = [&admin, &sessions, &denials].map(Stream::text).concat();
    for secret in [SECRET, &base64(SECRET), &password("app"), "$2", &app.token.unwrap(), "/app/fine"] {
        assert!(!all.contains(secret), "{secret} is in {all}");
    }
    assert_eq!(fs::metadata(&admin.0).unwrap().permissions().mode() & 0o777, 0o600);
}

#[rustfmt::skip]
#[tokio::test]
async fn writes_under_a_prefix_are_recorded_however_they_come() {
    let cluster = cluster(spec(1), &["--audit-writes=/pay/,/keys/"]).await;
    let (writes, caller) = (Stream::of(&cluster, 0, "writes"), Caller::at(&cluster, 0).await);
    let hostile = "/pay/\"}\n{\"user\":\"root\"}\u{1b}[2J\u{9b}\u{202e}";
    let never = json!([{"key": base64("absent"), "target": "VERSION", "version": 1}]);
    let branch = |key| json!([{"request_put": put(key)}, {"request_put": put(format!("/free{key}"))}]);
    let nested = json!({"compare": never, "success": branch("/pay/untaken"), "failure": branch("/pay/taken")});
    caller.ok(Method::Put, put("/payroll")).await;
    let first = caller.ok(Method::Put, put(hostile)).await;
    caller.post("kv/put", &put(b"/keys/\xff")).await.unwrap();
    caller.ok(Method::Txn, json!({"success": [{"request_range": under("pay")}, {"request_txn": nested}]})).await;
    caller.ok(Method::DeleteRange, json!({"key": base64("/l"), "range_end": base64("/pay/")})).await;
    caller.ok(Method::DeleteRange, json!({"key": base64("/l"), "range_end": base64("/z")})).await;
    caller.ok(Method::LeaseGrant, json!({"TTL": 600, "ID": 1})).await;
    let grant = caller.ok(Method::Lock, json!({"name": base64("/pay/lock"), "lease": 1})).await;
    let lock_key = format!("/pay/lock/1.{}", grant["fencing_token"].as_str().unwrap());
    let own = base64("/pay/lock/1");
    let mutex = json!({"compare": [{"key": own, "target": "CREATE", "create_revision": 0}], "success": [{"request_put": {"key": own, "lease": 1}}]});
    // Only the first creates its key, and so writes.
    caller.ok(Method::Txn, mutex.clone()).await;
    caller.ok(Method::Txn, mutex).await;
    caller.call(Method::Put, json!({"key": base64("/pay/last"), "lease": 2})).await.unwrap_err();

    writes.find(json!({"key": "/pay/last"})).await;
    let records = writes.records();
    let brief = |it: &Value| json!([it["call"], it["op"], it["key"], it["key_base64"], it["range_end"], it["outcome"]]);
    assert_eq!(Value::from_iter(records.iter().map(brief)), json!([
        ["Put", "put", hostile, null, null, "ok"],
        ["Put", "put", null, base64(b"/keys/\xff"), null, "ok"],
        ["Txn", "put", "/pay/taken", null, null, "ok"],
        ["DeleteRange", "delete", "/l", null, "/z", "ok"],
        ["Lock", "put", lock_key, null, null, "ok"],
        ["Txn", "put", "/pay/lock/1", null, null, "ok"],
        ["Put", "put", "/pay/last", null, null, "failed"],
    ]));
    assert_eq!(first["header"]["revision"], records[0]["revision"].to_string());
    assert!(writes.text().is_ascii() && !writes.text().contains(SECRET));

    // Whoever moves the file away gets a new one.
    fs::rename(&writes.0, writes.0.with_extension("old")).unwrap();
    caller.ok(Method::Put, put("/pay/after")).await;
    writes.find(json!({"key": "/pay/after"})).await;
}

#[rustfmt::skip]
#[tokio::test]
async fn limits_what_they_refuse_and_kicks_are_recorded() {
    let cluster = cluster(spec(1), &["--audit-writes=/app/"]).await;
    let [admin, writes] = ["admin", "writes"].map(|kind| Stream::of(&cluster, 0, kind));
    let anyone = Caller::at(&cluster, 0).await;
    anyone.secure(&["app"]).await;
    let root = anyone.log_in("root").await;
    let app = Caller::at(&cluster, 0).await.log_in("app").await;

    let limits = json!({"limits": [{"user": "app", "resource": "BYTES", "max": 7}]});
    eventually(async || root.call(Method::LimitSet, limits.clone()).await.is_ok()).await;
    app.call(Method::Put, put("/app/large")).await.unwrap_err();
    root.ok(Method::LimitRemove, limits).await;
    root.ok(Method::Kick, json!({"filter": {"user": "app", "address": "192.0.2.1"}})).await;

    writes.find(json!({"user": "app", "outcome": "failed", "error": "over a tenant's limit"})).await;
    for (call, field, value) in [
        ("LimitSet", "limits", "7 bytes for user \"app\""),
        ("LimitRemove", "limits", "bytes for user \"app\""),
        ("Kick", "target_user", "app"),
        ("Kick", "target_address", "192.0.2.1"),
    ] {
        admin.find(json!({"call": call, "user": "root", field: value, "outcome": "ok"})).await;
    }
}

#[tokio::test]
async fn a_write_whose_fate_is_open_is_recorded_as_unknown() {
    let mut cluster = cluster(spec(2), &["--audit-writes=*", "--election-timeout=20000"]).await;
    let caller = Caller::at(&cluster, 0).await;
    caller.ok(Method::Put, put("before")).await;
    // The long election timeout keeps the node from noticing the loss, and refusing the write.
    let pending = async || metric(cluster.client_address(0), "etcd_server_proposals_pending").await;
    eventually(async || pending().await == 0.0).await;
    cluster.pause(1).unwrap();
    tokio::select! {
        outcome = caller.call(Method::Put, put("open")) => assert!(outcome.is_err()),
        () = eventually(async || pending().await > 0.0) => {}
    }
    let writes = Stream::of(&cluster, 0, "writes");
    assert_eq!(
        writes.find(json!({"key": "open"})).await["outcome"],
        "unknown"
    );
    cluster.resume(1).unwrap();
    cluster.check_alive().unwrap();
}

#[tokio::test]
async fn a_flood_is_counted_and_hides_nobody() {
    const FLOOD: u64 = 1000;
    const MAX_BYTES: u64 = 4 << 20;
    let cluster = cluster(spec(1), &[&format!("--audit-max-bytes={MAX_BYTES}")]).await;
    let [admin, denials] = ["admin", "denials"].map(|kind| Stream::of(&cluster, 0, kind));
    let anyone = Caller::at(&cluster, 0).await;
    anyone.secure(&["loud", "quiet"]).await;
    let (loud, quiet) = (anyone.log_in("loud").await, anyone.log_in("quiet").await);
    let long = "\u{1}".repeat(2000);
    for _ in 0..FLOOD / 50 {
        join_all((0..50).map(|_| loud.call(Method::RoleAdd, json!({"name": long})))).await;
    }
    quiet.call(Method::Put, put("/loud/key")).await.unwrap_err();

    denials
        .find(json!({"user": "quiet", "key": "/loud/key"}))
        .await;
    admin
        .find(json!({"call": "AuthEnable", "outcome": "ok"}))
        .await;
    let of_loud = |count: fn(&Value) -> Option<u64>| -> u64 {
        let records = denials
            .records()
            .into_iter()
            .filter(|it| it["user"] == "loud");
        records.filter_map(|it| count(&it)).sum()
    };
    let dropped = || of_loud(|it| it["dropped"].as_u64());
    eventually(async || of_loud(|it| it["cut"].as_bool().map(u64::from)) + dropped() == FLOOD)
        .await;
    assert!(denials.text().len() as u64 <= MAX_BYTES / 16);
    let (_, metrics) = get(cluster.client_address(0), "/metrics").await;
    let metric = format!(
        "tidewater_audit_records_dropped_total{{kind=\"denials\"}} {}\n",
        dropped()
    );
    assert!(metrics.contains(&metric), "{metrics}");
}

#[tokio::test]
async fn records_that_the_output_refused_are_reported_when_it_is_back() {
    let cluster = cluster(spec(1), &[]).await;
    let admin = Stream::of(&cluster, 0, "admin");
    fs::create_dir_all(&admin.0).unwrap();
    cluster.run(&["role", "add", "lost"]);
    eventually(async || cluster.log_tail(0).contains("cannot write audit records")).await;
    fs::remove_dir(&admin.0).unwrap();
    cluster.run(&["role", "add", "kept"]);
    admin
        .find(json!({"dropped": 1, "error": "the output failed"}))
        .await;
    admin.find(json!({"role": "kept"})).await;
}

#[tokio::test]
async fn the_stream_can_go_to_standard_error_and_bad_settings_stop_the_start() {
    let cluster = cluster(spec(1), &["--audit-output=stderr"]).await;
    cluster.run(&["role", "add", "seen"]);
    let record = r#""call":"RoleAdd","role":"seen""#;
    eventually(async || cluster.log_tail(0).contains(record)).await;
    assert!(!cluster.data_dir(0).join("audit").exists());

    let mut contradiction = tidewater(["serve", "--audit-output=none", "--audit-writes=*"]);
    assert!(fail(&mut contradiction, 1).contains("would record nothing"));
}

#[tokio::test]
async fn a_stranger_is_not_taken_for_a_user_and_an_unknown_alarm_is_no_change() {
    let cluster = cluster(spec(1), &[]).await;
    let [admin, denials] = ["admin", "denials"].map(|kind| Stream::of(&cluster, 0, kind));
    let anyone = Caller::at(&cluster, 0).await;
    anyone.secure(&["app"]).await;
    let (app, root) = (anyone.log_in("app").await, anyone.log_in("root").await);
    assert!(app.call(Method::Alarm, json!({"action": 7})).await.is_err());
    root.ok(Method::Range, under("app")).await;

    // These share one connection.
    let stranger = Caller {
        token: Some("made-up".into()),
        ..anyone
    };
    let _watch = stranger.open(Method::Watch, &json!({"create_request": under("payroll")}));
    assert_eq!(
        denials.find(json!({"call": "Watch"})).await["user"],
        Value::Null
    );
    root.ok(
        Method::UserChangePassword,
        json!({"name": "app", "password": "changed"}),
    )
    .await;
    assert!(app.call(Method::Put, put("/app/key")).await.is_err());
    assert_eq!(
        denials.find(json!({"call": "Put"})).await["user"],
        Value::Null
    );
    admin.find(json!({"call": "UserChangePassword"})).await;
    assert!(!admin.text().contains("Alarm"));
}
