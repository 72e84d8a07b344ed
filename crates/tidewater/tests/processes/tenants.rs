//! What keeps one tenant from harming the others: limits, the sessions' reserve, and the alarm on a flood.

use std::{
    fs,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::{
    Error,
    wire::{Code, Method, errors},
};

use crate::{
    calls::{Caller, password, under},
    shortcuts::found,
    signals::metric,
    support::*,
    web_client::{base64, get},
};

/// A cluster with the users `batch` and `app`, and a connection to its first node.
async fn shared_cluster(voters: usize) -> (TestCluster, Caller) {
    let mut cluster = TestCluster::stopped(spec(voters));
    cluster.extra_flags_mut().push("--bcrypt-cost=4".into());
    cluster.start_all().await;
    let anonymous = Caller::at(&cluster, 0).await;
    anonymous.secure(&["batch", "app"]).await;
    (cluster, anonymous)
}

fn command(cluster: &TestCluster, user: &str, line: &str) -> std::process::Command {
    let mut command = cluster.tidewater(&Vec::from_iter(line.split(' ')));
    command.env("TIDEWATER_USER", format!("{user}:{}", password(user)));
    command
}

fn as_root(cluster: &TestCluster, line: &str) -> String {
    succeed(&mut command(cluster, "root", line))
}

fn listed(cluster: &TestCluster) -> Vec<Value> {
    json_lines(&as_root(cluster, "limit list --json"))
}

fn put(key: impl AsRef<[u8]>, value_bytes: usize) -> Value {
    json!({"key": base64(key), "value": base64(vec![b'x'; value_bytes])})
}

#[tokio::test]
async fn instances_start_while_a_job_has_filled_the_quota() {
    let mut cluster = TestCluster::stopped(spec(1));
    (cluster.extra_flags_mut()).push("--quota-backend-bytes=1000000".into());
    cluster.start_all().await;
    let (client, mut keys) = (cluster.client(), 0);
    for value_bytes in [100_000, 10_000, 1000, 0] {
        while (client
            .put(format!("fill/{keys}"), vec![0; value_bytes])
            .await)
            .is_ok()
        {
            keys += 1;
        }
    }
    // The job goes on with small keys under one lease, and is stopped again.
    let job = client.session(LONG_TTL).await.unwrap();
    while job.put(format!("fill/{keys}"), "").await.is_ok() {
        keys += 1;
    }
    let refusal = client.put("one more", "").await;
    assert_eq!(refusal, Err(Error::Rejected(errors::NO_SPACE)));

    let mut running = Vec::new();
    for id in 0..20 {
        let session = client.session(LONG_TTL).await.unwrap();
        (session.put(format!("services/{id}"), [0; 200]).await).unwrap();
        running.push(session.lock(format!("locks/{id}")).await.unwrap());
    }
    let status = status(&client).await;
    assert!((1_000_000..=1_062_500).contains(&status.db_size));
}

#[tokio::test]
async fn bytes_and_leases_are_limited_exactly_across_nodes_restarts_and_a_restore() {
    let (mut cluster, _) = shared_cluster(3).await;
    as_root(&cluster, "limit set --prefix /batch/ --bytes 10KiB");
    as_root(&cluster, "limit set --for-user batch --leases 4");
    let mut by_the_tenant = command(&cluster, "batch", "limit remove --for-user batch");
    let output = by_the_tenant.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("permission denied"));

    let mut callers = Vec::new();
    for node in cluster.nodes() {
        callers.push(Caller::at(&cluster, node).await.log_in("batch").await);
    }
    let race = async |method, request: &dyn Fn(usize) -> Value| {
        let calls = (10..40).map(|n| callers[n % 3].call(method, request(n)));
        let outcomes = join_all(calls).await.into_iter();
        Vec::from_iter(outcomes.filter_map(|outcome| Some(outcome.err()?.to_string())))
    };
    // With its key and the 64 bytes beside it, each counts 1 KiB.
    let refusals = race(Method::Put, &|n| put(format!("/batch/{n}"), 951)).await;
    let over =
        r#"tidewater: over the limit of 10240 bytes for prefix "/batch/" (ResourceExhausted)"#;
    assert_eq!(refusals, [over; 20]);
    let refusals = race(Method::LeaseGrant, &|_| json!({"TTL": 600})).await;
    let over = r#"tidewater: over the limit of 4 leases for user "batch" (ResourceExhausted)"#;
    assert_eq!(refusals, [over; 26]);
    let kept = callers[0].ok(Method::Range, under("batch")).await;
    assert_eq!(kept["count"], "10");
    let series = r##"tidewater_limit_used{kind="prefix",tenant="#2",resource="bytes"}"##;
    assert_eq!(metric(cluster.client_address(0), series).await, 10240.0);

    let file = cluster.dir().join("backup").display().to_string();
    as_root(&cluster, &format!("backup {file}"));
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.start_all().await;
    let mut restored = TestCluster::stopped(spec(1));
    found(
        &restored,
        &["restore", "--rehearsal", &file, "--keep-lease-ids"],
    );
    restored.start_all().await;
    for cluster in [&cluster, &restored] {
        let leases = json!({"user": "batch", "resource": "leases", "scope": "cluster", "used": 4, "max": 4, "hits": 0});
        let bytes = json!({"prefix": "/batch/", "resource": "bytes", "scope": "cluster", "used": 10240, "max": 10240, "hits": 0});
        assert_eq!(listed(cluster), [bytes, leases]);
        let refused = command(cluster, "batch", "put /batch/new v")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&refused.stderr).contains("over the limit"));
        assert_eq!(listed(cluster)[0]["hits"], 1);
        succeed(&mut command(cluster, "batch", "del /batch/ --prefix"));
        succeed(&mut command(cluster, "batch", "put /batch/new v"));
    }
    as_root(&cluster, "limit remove --prefix /batch/ bytes");
    assert_eq!(listed(&cluster).len(), 1);
}

#[tokio::test]
async fn a_flood_is_slowed_to_its_rate_and_what_is_refused_is_not_applied() {
    const RATE: usize = 5;
    let (cluster, anonymous) = shared_cluster(1).await;
    let batch = anonymous.log_in("batch").await;
    as_root(
        &cluster,
        &format!("limit set --for-user batch --writes {RATE}"),
    );
    let started = Instant::now();
    let flood = (0..500).map(|n| batch.call(Method::Put, put(format!("/batch/{n}"), 1)));
    let refusals = Vec::from_iter(join_all(flood).await.into_iter().filter_map(Result::err));
    let (passed, allowed) = (500 - refusals.len(), started.elapsed().as_secs_f64() + 1.0);
    assert!(
        passed >= 2 * RATE && passed as f64 <= allowed * RATE as f64,
        "{passed}"
    );
    assert!((refusals.iter()).all(|it| it.is(&errors::REFUSED) && it.retry_after.is_some()));
    assert!(refusals.iter().any(|it| it.is_limited));
    let kept = batch.ok(Method::Range, under("batch")).await;
    assert_eq!(kept["count"], passed.to_string());
    assert!(listed(&cluster)[0]["hits"].as_u64().unwrap() >= refusals.len() as u64);
}

#[tokio::test]
async fn a_tenant_out_of_writes_can_let_go_and_holds_up_nobody_on_its_connection() {
    let (cluster, anonymous) = shared_cluster(1).await;
    let (batch, app) = (
        anonymous.log_in("batch").await,
        anonymous.log_in("app").await,
    );
    (batch.ok(Method::LeaseGrant, json!({"ID": 1, "TTL": 600}))).await;
    as_root(&cluster, "limit set --prefix /batch/ --writes 1");
    // A stranger's attempts are not charged.
    for _ in 0..5 {
        let denial = app.call(Method::Put, put("/batch/key", 1)).await;
        assert_eq!(denial, Err(errors::PERMISSION_DENIED));
    }
    // One transaction uses up the next two minutes.
    let puts = (0..128).map(|n| json!({"request_put": put(format!("/batch/{n}"), 1)}));
    (batch.ok(Method::Txn, json!({"success": Vec::from_iter(puts)}))).await;
    let lock = json!({"name": base64("/batch/lock"), "lease": 1});
    for (method, request) in [(Method::Put, put("/batch/key", 1)), (Method::Lock, lock)] {
        let refusal = batch.call(method, request).await.unwrap_err();
        assert!(
            refusal.retry_after > Some(Duration::from_secs(30)),
            "{refusal:?}"
        );
    }

    let flood = join_all((0..200).map(|_| batch.call(Method::Put, put("/batch/key", 1))));
    let others = join_all((0..200).map(|_| app.ok(Method::Put, put("/app/key", 1))));
    assert!(tokio::join!(flood, others).0.iter().all(Result::is_err));
    let renewal = batch.ok(Method::LeaseKeepAlive, json!({"ID": 1})).await;
    assert_eq!(renewal["TTL"], "600");
    batch.ok(Method::LeaseRevoke, json!({"ID": 1})).await;
    assert_eq!(
        batch.ok(Method::DeleteRange, under("batch")).await["deleted"],
        "128"
    );

    as_root(&cluster, "limit set --prefix /batch/ --writes 0");
    let refusal = batch.call(Method::Put, put("/batch/key", 1)).await;
    assert_eq!(refusal.unwrap_err().code, Code::ResourceExhausted);
    as_root(&cluster, "limit remove --prefix /batch/");
    batch.ok(Method::Put, put("/batch/key", 1)).await;
}

#[tokio::test]
async fn a_limit_on_watches_stops_neither_history_nor_a_plain_discover() {
    let (cluster, _) = shared_cluster(1).await;
    for line in [
        "put /batch/key old",
        "put /services/api/a 10.0.0.7:80",
        "limit set --prefix /batch/ --watches 0",
        "limit set --prefix /services/ --watches 0",
    ] {
        as_root(&cluster, line);
    }
    assert!(as_root(&cluster, "history /batch/key").contains("old"));
    assert_eq!(as_root(&cluster, "discover api"), "a\t10.0.0.7:80\n");
    assert!(succeed(&mut command(&cluster, "batch", "history /batch/key")).contains("old"));
    for user in ["batch", "root"] {
        let complaint = fail(&mut command(&cluster, user, "watch /batch/key"), 1);
        assert!(complaint.contains("over the limit"), "{complaint}");
    }

    // Asking as `history` does brings a tenant the past, and no watch of the future.
    let tenant = Caller::at(&cluster, 0).await.log_in("batch").await;
    let request = json!({"key": base64("/batch/key"), "start_revision": 1, "unlimited": true});
    let mut replies = (tenant.open(Method::Watch, &json!({"create_request": request}))).unwrap();
    let mut events = 0;
    let reason = loop {
        let mut reply = replies.next().await.unwrap();
        events += reply["events"].as_array().map_or(0, Vec::len);
        if reply["canceled"] == true {
            break reply["cancel_reason"].take().to_string();
        }
    };
    assert!(events == 1 && reason.contains("over the limit"), "{reason}");
}

#[tokio::test]
async fn watches_are_limited_over_all_of_a_nodes_connections() {
    let (cluster, _) = shared_cluster(1).await;
    as_root(&cluster, "limit set --for-user batch --watches 3");
    as_root(&cluster, "limit set --prefix /batch/hot/ --watches 1");
    let watch = async |user, key: &str| {
        let caller = Caller::at(&cluster, 0).await.log_in(user).await;
        let request = json!({"create_request": {"key": base64(key)}});
        let mut replies = caller.open(Method::Watch, &request).unwrap();
        let reason = replies.next().await.unwrap()["cancel_reason"].take();
        let reason = reason
            .as_str()
            .map(|it| it.split_once("over the limit of ").unwrap().1);
        reason.map_or(Ok((caller, replies)), |it| Err(it.to_owned()))
    };
    let hot = watch("batch", "/batch/hot/1").await.unwrap();
    let refusal = watch("batch", "/batch/hot/2").await.err().unwrap();
    assert_eq!(refusal, r#"1 watches for prefix "/batch/hot/""#);
    let _open = [
        watch("batch", "/batch/1").await.unwrap(),
        watch("batch", "/batch/2").await.unwrap(),
    ];
    let refusal = watch("batch", "/batch/3").await.err().unwrap();
    assert_eq!(refusal, r#"3 watches for user "batch""#);
    let _other = watch("app", "/app/1").await.unwrap();

    // Watches that are open stay counted when the maximum changes.
    as_root(&cluster, "limit set --for-user batch --watches 2");
    let used = || Vec::from_iter(listed(&cluster).iter().map(|it| it["used"].clone()));
    assert_eq!(used(), [1, 3]);
    drop(hot);
    eventually(async || used() == [0, 2]).await;
    // Refused for its user, it must give back its place under the prefix.
    assert!(watch("batch", "/batch/hot/2").await.is_err());
    assert_eq!(used(), [0, 2]);
}

#[tokio::test]
async fn a_bad_limit_is_refused_and_a_strange_prefix_stays_text() {
    let cluster = TestCluster::start(1).await;
    for (line, complaint) in [
        ("limit set --prefix a", "--bytes"),
        ("limit set --bytes 1", "--prefix"),
        (
            "limit set --prefix a --for-user b --bytes 1",
            "cannot be used with",
        ),
        ("limit set --prefix a --bytes lots", "invalid value"),
        (
            "limit set --prefix= --bytes 1",
            "a prefix of 1 to 1024 bytes",
        ),
        (
            "limit set --for-user ghost --bytes 1",
            "user name not found",
        ),
        ("limit remove --prefix a", "no such limit"),
    ] {
        let output = cluster
            .tidewater(&Vec::from_iter(line.split(' ')))
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(complaint),
            "{line}: {said}"
        );
    }
    cluster.run(&["limit", "set", "--prefix", "a\"\n\x1b", "--leases=7"]);
    assert!(cluster.run(&["limit", "list"]).contains(r#"a"\n\u{1b}"#));
    let series = r#"tidewater_limit_max{kind="prefix",tenant="a%22%0A%1B",resource="leases"}"#;
    assert_eq!(metric(cluster.client_address(0), series).await, 7.0);
}

#[tokio::test]
async fn a_flood_that_cuts_the_history_short_is_logged_and_counted() {
    const SERIES: &str = "tidewater_history_cut_short_total";
    let mut cluster = TestCluster::stopped(spec(1));
    (cluster.extra_flags_mut()).push("--history-budget-bytes=1048576".into());
    cluster.start_all().await;
    let (client, address) = (cluster.client(), cluster.client_address(0));
    assert_eq!(metric(address, SERIES).await, 0.0);
    eventually(async || {
        client.put("flood", vec![b'x'; 1 << 20]).await.unwrap();
        metric(address, SERIES).await > 0.0
    })
    .await;
    let log = || fs::read_to_string(cluster.log_path(0)).unwrap();
    eventually(async || log().contains("history was cut short")).await;
}

#[tokio::test]
async fn with_authentication_on_only_the_metrics_port_names_tenants() {
    let mut cluster = TestCluster::stopped(spec(1));
    let spare = std::net::TcpListener::bind((cluster.client_address(0).ip(), 0));
    let monitoring = spare.unwrap().local_addr().unwrap();
    let flags = [
        format!("--listen-metrics-urls=http://{monitoring}"),
        "--bcrypt-cost=4".into(),
    ];
    cluster.extra_flags_mut().extend(flags.map(Into::into));
    cluster.start_all().await;
    Caller::at(&cluster, 0).await.secure(&["payroll"]).await;
    as_root(&cluster, "limit set --for-user=payroll --leases=7");

    let has_limit = async |address, tenant: &str| {
        let series =
            format!(r#"tidewater_limit_max{{kind="user",tenant="{tenant}",resource="leases"}} 7"#);
        get(address, "/metrics").await.1.contains(&series)
    };
    eventually(async || has_limit(monitoring, "payroll").await).await;
    assert!(has_limit(cluster.client_address(0), "#1").await);
    let (_, page) = get(cluster.client_address(0), "/metrics").await;
    assert!(!page.contains("payroll"));
}
