//! What `status`, the metrics and the log tell an operator when something is wrong.

use std::{fs, net::SocketAddr};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tidewater_cluster::Spec;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::{
    certificates::{Authority, named},
    support::*,
    web_client::get,
};

pub async fn metric(address: SocketAddr, series: &str) -> f64 {
    let (_, page) = get(address, "/metrics").await;
    let value = page
        .lines()
        .find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value
        .unwrap_or_else(|| panic!("no {series} in {page}"))
        .parse()
        .unwrap()
}

/// Whether `status` passed, and all that it said.
fn ask(cluster: &TestCluster, more: &[&str]) -> (bool, String) {
    let output = cluster.tidewater(&["status"]).args(more).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.success(), said.unwrap())
}

#[tokio::test]
async fn a_watcher_that_stops_reading_shows_in_status_and_in_the_metrics() {
    let cluster = TestCluster::start(1).await;
    let (client, address) = (cluster.client(), cluster.client_address(0));
    client.put("key", "first").await.unwrap();
    for _ in 0..48 {
        client.put("key", vec![b'x'; 1 << 20]).await.unwrap();
    }
    let watcher = Background::stalled_watcher(cluster.tidewater(&["watch", "key", "--rev=1"]));
    eventually(async || metric(address, "tidewater_watch_lag_seconds").await >= 2.0).await;
    assert_eq!(metric(address, "tidewater_lagging_watches").await, 1.0);
    assert!(ask(&cluster, &[]).1.contains("(1 behind)"));

    drop(watcher);
    for series in ["tidewater_watch_lag_seconds", "tidewater_lagging_watches"] {
        eventually(async || metric(address, series).await == 0.0).await;
    }
}

#[tokio::test]
async fn status_fails_while_the_quota_is_full() {
    let mut cluster = TestCluster::stopped(spec(1));
    (cluster.extra_flags_mut()).push("--quota-backend-bytes=2000000".into());
    cluster.start_all().await;
    let (client, mut keys) = (cluster.client(), 0);
    while (client.put(format!("fill/{keys}"), vec![0; 100_000]).await).is_ok() {
        keys += 1;
    }
    let (passed, said) = ask(&cluster, &[]);
    assert!(!passed && said.contains("the quota is full"), "{said}");
    cluster.run(&["del", "fill/", "--prefix"]);
    eventually(async || ask(&cluster, &[]).0).await;
}

#[tokio::test]
async fn status_names_a_member_that_is_down_and_tells_lost_disks_from_an_outage() {
    let mut cluster = TestCluster::start(3).await;
    let survivor = ["--json", "--endpoints", &cluster.client_url(0)];
    eventually(async || ask(&cluster, &survivor).0).await;
    let id = format!("{:x}", member_id(&cluster.client_of(&[2])).await);

    cluster.kill_together(&[1, 2]).unwrap();
    eventually(async || ask(&cluster, &survivor).1.contains("no leader")).await;
    for args in [&survivor[..], &[]] {
        let (passed, said) = ask(&cluster, args);
        assert!(
            !passed && said.contains(&id) && said.contains("1 of 3 voters answer"),
            "{said}"
        );
    }

    for node in [1, 2] {
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
    }
    let has_diagnosed = |node| {
        cluster
            .log_tail(node)
            .contains("2 of 3 voters have empty disks")
    };
    eventually(async || has_diagnosed(1) || has_diagnosed(2)).await;
}

#[tokio::test]
async fn the_metrics_have_the_version_certificates_expiry_and_failed_handshakes() {
    let mut cluster = TestCluster::stopped(Spec {
        client_tls: true,
        ..spec(1)
    });
    let files = cluster.require_certificates();
    let secured = cluster.client_address(0);
    let address = SocketAddr::new(secured.ip(), 12_381);
    (cluster.extra_flags_mut()).push(format!("--listen-metrics-urls=http://{address}").into());
    cluster.restart(0).unwrap();
    let node = status(&cluster.client_with(&files)).await.node.unwrap();
    assert_eq!(node.version, env!("CARGO_PKG_VERSION"));
    let build = format!(
        r#"tidewater_build_info{{version="{}",format="{}"}}"#,
        node.version, node.format
    );
    assert_eq!(metric(address, &build).await, 1.0);

    let mut renewed = named("server", &[]);
    renewed.not_after = rcgen::date_time_ymd(2100, 1, 1);
    Authority::new(cluster.dir(), "next").sign("server", &renewed);
    let expiry = r#"tidewater_certificate_expiry_timestamp_seconds{flag="cert-file"}"#;
    eventually(async || metric(address, expiry).await == 4_102_444_800.0).await;

    let peer_port = cluster.peer_url(0).replace("http://", "");
    for (port, series) in [
        (
            secured.to_string(),
            "tidewater_client_handshakes_failed_total",
        ),
        (peer_port, "tidewater_peer_handshakes_failed_total"),
    ] {
        assert_eq!(metric(address, series).await, 0.0);
        let mut plain = TcpStream::connect(port).await.unwrap();
        plain
            .write_all(b"GET /health HTTP/1.1\r\n\r\n")
            .await
            .unwrap();
        eventually(async || metric(address, series).await == 1.0).await;
    }
}

#[tokio::test]
async fn sighup_reopens_a_log_that_was_moved_away() {
    let mut cluster = TestCluster::stopped(spec(1));
    let log = cluster.dir().join("node.log");
    (cluster.extra_flags_mut()).push(format!("--log-outputs={}", log.display()).into());
    cluster.start_all().await;
    let node = Pid::from_raw(cluster.pid(0).unwrap().cast_signed());
    let rotated = log.with_extension("1");
    let says = |path, words| fs::read_to_string(path).is_ok_and(|text| text.contains(words));

    fs::rename(&log, &rotated).unwrap();
    fs::create_dir(&log).unwrap();
    kill(node, Signal::SIGHUP).unwrap();
    eventually(async || says(&rotated, "keeping the previous log file")).await;

    fs::remove_dir(&log).unwrap();
    kill(node, Signal::SIGHUP).unwrap();
    eventually(async || says(&log, "reopened")).await;
    cluster.run(&["put", "still", "serving"]);
}
