//! `tidewater serve` as an operator sees it: starting, stopping, probes, metrics and membership.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    os::unix::net::UnixDatagram,
};

use serde_json::json;
use tidewater_client::wire::{Code, Method, errors};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    calls::{Caller, under},
    shortcuts::enable_auth,
    support::{Background, PATIENCE, TestCluster, eventually, fail, soon, spec, status, tidewater},
    web_client::get,
};

fn has_series(metrics: &str, name: &str) -> bool {
    let mut names = metrics.lines().map(|line| line.split([' ', '{']).next());
    names.any(|found| found == Some(name))
}

/// A free port on the first node's own loopback address.
fn spare_address(cluster: &TestCluster) -> SocketAddr {
    TcpListener::bind((cluster.client_address(0).ip(), 0))
        .unwrap()
        .local_addr()
        .unwrap()
}

#[test]
fn a_refused_start_names_the_remedy_and_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    for (flags, remedy) in [
        (
            "--listen-client-urls=http://0.0.0.0:0",
            "--allow-unauthenticated",
        ),
        (
            "--listen-client-urls=http://0.0.0.0:0 --advertise-client-urls=http://localhost:1",
            "--allow-unauthenticated",
        ),
        (
            "--listen-peer-urls=http://0.0.0.0:0 --initial-advertise-peer-urls=http://localhost:1",
            "--allow-unauthenticated",
        ),
        (
            "--listen-client-urls=https://127.0.0.1:0 --cert-file=a.pem --key-file=missing.key",
            "missing.key",
        ),
    ] {
        let complaint = fail(
            tidewater(["serve"])
                .args(flags.split(' '))
                .current_dir(&dir),
            1,
        );
        assert!(complaint.contains(remedy), "{flags}: {complaint}");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn passwords_alone_let_a_node_listen_beyond_loopback() {
    let mut cluster = TestCluster::start(1).await;
    let anonymous = Caller::at(&cluster, 0).await;
    anonymous.secure(&[]).await;
    restart_exposed(&mut cluster, 0);
    cluster.start_all().await;
    Caller::at(&cluster, 0)
        .await
        .log_in("root")
        .await
        .ok(Method::AuthDisable, json!({}))
        .await;

    cluster.restart(0).unwrap();
    eventually(async || cluster.check_alive().is_err()).await;
    assert!(cluster.log_tail(0).contains("run `etcdctl auth enable`"));
}

/// Restarts a node with a second client URL, beyond loopback.
fn restart_exposed(cluster: &mut TestCluster, node: usize) {
    let urls = format!(
        "--listen-client-urls={},http://0.0.0.0:0",
        cluster.client_url(node)
    );
    *cluster.extra_flags_mut() = vec![urls.into()];
    cluster.restart(node).unwrap();
}

#[tokio::test]
async fn an_empty_member_beyond_loopback_warns_at_once_and_serves_only_if_its_cluster_has_passwords()
 {
    let mut cluster = TestCluster::stopped(spec(3));
    restart_exposed(&mut cluster, 0);
    eventually(async || cluster.log_tail(0).contains("has only passwords")).await;
    cluster.extra_flags_mut().clear();
    cluster.restart(1).unwrap();
    cluster.restart(2).unwrap();
    eventually(async || cluster.check_alive().is_err()).await;
    assert!(cluster.log_tail(0).contains("run `etcdctl auth enable`"));

    cluster.wait_for(1).await;
    enable_auth(&cluster.client_of(&[1])).await;
    cluster.wipe(0).unwrap();
    restart_exposed(&mut cluster, 0);
    eventually(async || cluster.log_tail(0).contains("ready to serve")).await;
}

#[test]
fn systemd_hears_when_the_node_is_ready_and_when_it_stops() {
    let dir = tempfile::tempdir().unwrap();
    let systemd = UnixDatagram::bind(dir.path().join("notify")).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut command = tidewater(["serve", "--log-level=error"]);
    command
        .current_dir(&dir)
        .env("NOTIFY_SOCKET", dir.path().join("notify"));
    command.envs(
        ["ETCD_LISTEN_CLIENT_URLS", "ETCD_LISTEN_PEER_URLS"]
            .map(|name| (name, "http://127.0.0.1:0")),
    );
    let node = Background::start(command);
    let told = || {
        let mut message = [0; 64];
        let len = systemd.recv(&mut message).unwrap();
        message[..len].to_vec()
    };
    assert_eq!(told(), b"READY=1\n");
    node.signal(nix::sys::signal::Signal::SIGTERM);
    assert_eq!(told(), b"STOPPING=1\n");
    assert_eq!(node.finish(), Some(0));
}

#[tokio::test]
async fn a_stopping_leader_hands_over_and_tells_its_watchers_to_move() {
    let mut cluster = TestCluster::start(3).await;
    let before = status(&cluster.client()).await;
    let mut leader = 0;
    while status(&cluster.client_of(&[leader]))
        .await
        .header
        .unwrap()
        .member_id
        != before.leader
    {
        leader += 1;
    }
    let caller = Caller::at(&cluster, leader).await;
    let mut watch = caller
        .open(Method::Watch, &json!({"create_request": under("any")}))
        .unwrap();
    watch.next().await.unwrap();

    assert!(cluster.terminate(leader).unwrap().success());
    assert_eq!(watch.next().await.unwrap_err().code, Code::Unavailable);
    assert_ne!(status(&cluster.client()).await.leader, before.leader);
}

#[tokio::test]
async fn a_node_without_a_majority_is_alive_but_not_ready() {
    let mut cluster = TestCluster::start(3).await;
    let address = cluster.client_address(0);
    eventually(async || get(address, "/readyz").await == (200, "ok\n".into())).await;
    eventually(async || {
        get(address, "/health").await == (200, r#"{"health":"true","reason":""}"#.into())
    })
    .await;
    assert!(
        get(address, "/version")
            .await
            .1
            .contains(r#""etcdserver":"3.7."#)
    );

    cluster.kill_together(&[1, 2]).unwrap();
    let (code, report) = get(address, "/readyz").await;
    assert!(
        code == 503 && report.contains("[-]linearizable_read"),
        "{report}"
    );
    assert_eq!(get(address, "/health").await.0, 503);
    for page in [
        "/livez",
        "/readyz?verbose&exclude=linearizable_read",
        "/health?serializable=true",
    ] {
        assert_eq!(get(address, page).await.0, 200, "{page}");
    }
    let caller = Caller::at(&cluster, 0).await;
    eventually(async || caller.ok(Method::HealthCheck, json!({})).await["status"] == "NOT_SERVING")
        .await;
    eventually(async || {
        caller.ok(Method::Status, json!({})).await["errors"][0] == json!(errors::NO_LEADER.message)
    })
    .await;
}

#[tokio::test]
async fn the_metrics_port_has_every_series_that_the_alerts_and_dashboard_use_and_no_data() {
    let mut cluster = TestCluster::stopped(spec(1));
    let address = spare_address(&cluster);
    // Only a node with a certificate reports an expiry.
    let secured = format!("https://{}:12382", address.ip());
    let urls = format!("--listen-metrics-urls=http://{address},{secured}");
    (cluster.extra_flags_mut()).extend([urls.into(), "--auto-tls".into()]);
    cluster.start_all().await;
    cluster.client().put("key", "value").await.unwrap();
    cluster.run(&["limit", "set", "--prefix=tenant/", "--leases=1"]);

    let (_, metrics) = get(address, "/metrics").await;
    let shipped = [
        include_str!("../../../../deploy/prometheus/alerts.yml"),
        include_str!("../../../../deploy/grafana/dashboard.json"),
    ]
    .concat();
    let words = shipped.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| {
        ["tidewater_", "etcd_", "grpc_server_", "process_"]
            .iter()
            .any(|prefix| word.starts_with(prefix))
    }) {
        assert!(has_series(&metrics, name), "{name}");
    }
    assert!(metrics.contains(r#"grpc_server_started_total{grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"} 1"#));
    assert_eq!(
        crate::web_client::post(address, "/v3/kv/range", &[], under("any"))
            .await
            .status(),
        405
    );
}

#[tokio::test]
async fn a_member_has_every_series_that_etcds_stock_alerts_use() {
    let cluster = TestCluster::start(3).await;
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
    let metrics = async || get(cluster.client_address(0), "/metrics").await.1;
    // The peers' series appear with the first round trip.
    eventually(async || metrics().await.contains("round_trip_time_seconds_count")).await;
    let metrics = metrics().await;
    for name in [
        "etcd_disk_backend_commit_duration_seconds_bucket",
        "etcd_disk_wal_fsync_duration_seconds_bucket",
        "etcd_mvcc_db_total_size_in_bytes",
        "etcd_mvcc_db_total_size_in_use_in_bytes",
        "etcd_network_peer_round_trip_time_seconds_bucket",
        "etcd_network_peer_sent_failures_total",
        "etcd_server_has_leader",
        "etcd_server_leader_changes_seen_total",
        "etcd_server_proposals_failed_total",
        "etcd_server_quota_backend_bytes",
        "grpc_server_handled_total",
        "grpc_server_handling_seconds_bucket",
    ] {
        assert!(has_series(&metrics, name), "{name}");
    }
}

#[tokio::test]
async fn every_node_gives_the_same_hash_for_a_revision() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.client();
    client.put("key", "first").await.unwrap();
    let first = Caller::at(&cluster, 0)
        .await
        .ok(Method::HashKV, json!({}))
        .await;
    client.put("key", "second").await.unwrap();
    for node in cluster.nodes() {
        let caller = Caller::at(&cluster, node).await;
        assert_eq!(
            caller
                .ok(Method::HashKV, json!({"revision": first["hash_revision"]}))
                .await["hash"],
            first["hash"]
        );
        assert_ne!(
            caller.ok(Method::Hash, json!({})).await["hash"],
            first["hash"]
        );
    }
}

#[tokio::test]
async fn a_member_is_added_promoted_and_left_in_charge() {
    let mut cluster = TestCluster::stopped(spec(2));
    *cluster.extra_flags_mut() =
        vec![format!("--initial-cluster=n1={}", cluster.peer_url(0)).into()];
    cluster.restart(0).unwrap();
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
    let founder = Caller::at(&cluster, 0).await;
    let urls = json!([cluster.peer_url(1)]);
    let added = founder
        .ok(
            Method::MemberAdd,
            json!({"peerURLs": urls, "isLearner": true}),
        )
        .await;
    let (old, new) = (&added["header"]["member_id"], &added["member"]["ID"]);
    assert_eq!(
        founder
            .call(Method::MemberPromote, json!({"ID": new}))
            .await,
        Err(errors::LEARNER_NOT_READY)
    );

    *cluster.extra_flags_mut() = vec!["--initial-cluster-state=existing".into()];
    cluster.restart(1).unwrap();
    cluster.wait_for(1).await;
    assert!(
        get(cluster.client_address(1), "/readyz")
            .await
            .1
            .contains("[-]non_learner")
    );
    eventually(async || {
        founder
            .call(Method::MemberPromote, json!({"ID": new}))
            .await
            .is_ok()
    })
    .await;
    founder
        .ok(Method::MemberUpdate, json!({"ID": new, "peerURLs": urls}))
        .await;
    founder
        .ok(Method::MoveLeader, json!({"targetID": new}))
        .await;

    let successor = Caller::at(&cluster, 1).await;
    let left = successor.ok(Method::MemberRemove, json!({"ID": old})).await;
    assert_eq!(
        left["members"],
        json!([{"ID": new, "name": "n2", "peerURLs": urls, "clientURLs": [cluster.client_url(1)]}])
    );
    cluster.kill(0).unwrap();
    cluster.client_of(&[1]).put("key", "alone").await.unwrap();
}

async fn silent_connections(address: &str, count: usize) -> Vec<TcpStream> {
    tidewater_host::raise_descriptor_limit().unwrap();
    eventually(async || TcpStream::connect(address).await.is_ok()).await;
    let mut streams = Vec::new();
    for _ in 0..count {
        streams.push(soon(TcpStream::connect(address)).await.unwrap());
    }
    streams
}

#[tokio::test]
async fn silent_connections_do_not_keep_probes_from_the_monitoring_port() {
    let mut cluster = TestCluster::stopped(spec(1));
    let monitoring = spare_address(&cluster);
    let flag = format!("--listen-metrics-urls=http://{monitoring}");
    cluster.extra_flags_mut().push(flag.into());
    cluster.start_all().await;
    let mut slow = TcpStream::connect(monitoring).await.unwrap();
    slow.write_all(b"GET /livez HTTP/1.0\r\n").await.unwrap();
    let _silent = silent_connections(&monitoring.to_string(), 500).await;
    assert_eq!(soon(get(monitoring, "/livez")).await.0, 200);

    // One that has begun to speak keeps its place.
    let mut reply = String::new();
    slow.write_all(b"\r\n").await.unwrap();
    soon(slow.read_to_string(&mut reply)).await.unwrap();
    assert!(reply.starts_with("HTTP/1.0 200"), "{reply}");
}

#[tokio::test]
async fn silent_connections_do_not_keep_peers_from_the_peer_port() {
    let mut cluster = TestCluster::stopped(tidewater_cluster::Spec {
        replicas: 1,
        ..spec(1)
    });
    cluster.restart(0).unwrap();
    cluster.wait_for(0).await;
    let _silent = silent_connections(&cluster.peer_url(0)["http://".len()..], 3500).await;
    cluster.restart(1).unwrap();
    cluster.wait_for(1).await;
}

#[tokio::test]
async fn a_node_that_waits_for_its_founders_is_alive_and_keeps_its_callers() {
    let mut cluster = TestCluster::stopped(spec(3));
    let (address, monitoring) = (cluster.client_address(0), spare_address(&cluster));
    let flag = format!("--listen-metrics-urls=http://{monitoring}");
    cluster.extra_flags_mut().push(flag.into());
    cluster.restart(0).unwrap();
    cluster.extra_flags_mut().pop();
    eventually(async || TcpStream::connect(monitoring).await.is_ok()).await;

    let mut early = TcpStream::connect(address).await.unwrap();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    early.write_all(preface).await.unwrap();
    for port in [address, monitoring] {
        assert_eq!(get(port, "/livez").await, (200, "ok\n".into()));
        assert_eq!(get(port, "/readyz").await.0, 503);
        assert_eq!(get(port, "/health").await.0, 503);
    }
    let mut settings = [0; 9];
    assert!(early.try_read(&mut settings).is_err());

    for node in 1..3 {
        cluster.restart(node).unwrap();
    }
    soon(early.read_exact(&mut settings)).await.unwrap();
    assert_eq!(settings[3], 4);
    eventually(async || get(monitoring, "/readyz").await.0 == 200).await;
}

#[tokio::test]
async fn a_starting_node_answers_a_probe_that_is_slow_to_speak() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut cluster = TestCluster::stopped(spec(2));
    cluster.restart(0).unwrap();
    cluster
        .wait_until_listening(crate::support::PATIENCE)
        .unwrap();
    let mut probe = tokio::net::TcpStream::connect(cluster.client_address(0))
        .await
        .unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let (request, mut page) = (b"GET /livez HTTP/1.1\r\nHost: node\r\n\r\n", String::new());
    probe.write_all(request).await.unwrap();
    crate::support::soon(probe.read_to_string(&mut page))
        .await
        .unwrap();
    assert!(page.starts_with("HTTP/1.1 200"), "{page}");
}
