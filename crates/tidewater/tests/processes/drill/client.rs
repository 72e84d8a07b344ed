//! How the drill's own client behaves when its connection breaks. A client that answers trouble
//! with more load would have the drill measure itself.

use std::{fs, net::SocketAddr, process::Command};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_wire::{Method, errors, pb};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{JoinHandle, JoinSet},
};

use super::drill;
use crate::support::{Background, TestCluster, eventually, prefix, spec, status, succeed};

/// Each of 20 instances watches the global key, 2 services and 11 config keys.
const VIEWS: u64 = 20 * 14;

/// A drill whose fleet, but not its coordinator, reaches a node through a relay.
struct Relayed {
    hang_up: watch::Sender<()>,
    coordinator: JoinHandle<()>,
    folder: TempDir,
    _generator: Background,
    _relay: JoinSet<()>,
}

impl Relayed {
    /// The relay changes each answered TTL of 6 s to `ttl`.
    async fn start(cluster: &TestCluster, options: &str, lead: &str, ttl: u8) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (relayed, node) = (listener.local_addr().unwrap(), cluster.client_address(0));
        let (hang_up, mut relay) = (watch::Sender::new(()), JoinSet::new());
        let hang_ups = hang_up.clone();
        relay.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward(client, node, ttl, hang_ups.subscribe()));
            }
        });
        // A node that is never started lends its free address.
        let meeting = TestCluster::stopped(spec(1)).client_address(0);
        let folder = tempfile::tempdir().unwrap();
        let mut command: Command = drill(&format!(
            "{options} {lead} --prefix /d --endpoints {node} --listen {meeting} --generators 1"
        ));
        command.arg("--json").arg(folder.path().join("report.json"));
        Self {
            hang_up,
            coordinator: tokio::task::spawn_blocking(move || drop(command.output().unwrap())),
            folder,
            _generator: Background::start(drill(&format!(
                "{options} --endpoints {relayed} --join {meeting} --part 1/1"
            ))),
            _relay: relay,
        }
    }

    async fn report(self) -> Value {
        self.coordinator.await.unwrap();
        let text = fs::read(self.folder.path().join("report.json")).unwrap();
        serde_json::from_slice::<Value>(&text).unwrap()[0].take()
    }
}

async fn forward(
    mut client: TcpStream,
    node: SocketAddr,
    ttl: u8,
    mut hang_up: watch::Receiver<()>,
) -> Option<()> {
    let mut node = TcpStream::connect(node).await.ok()?;
    client.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let frames = async {
        let mut frame = vec![0; 9];
        while from_node.read_exact(&mut frame[..9]).await.is_ok() {
            let length = u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize;
            frame.resize(9 + length, 0);
            from_node.read_exact(&mut frame[9..]).await.ok()?;
            // The TTL is the last field of a renewal's answer.
            if let [_, _, _, 0, .., 0x18, answered @ 6] = &mut frame[..]
                && length < 64
            {
                *answered = ttl;
            }
            to_client.write_all(&frame).await.ok()?;
        }
        None
    };
    tokio::select! {
        ended = frames => ended,
        _ = copy(&mut from_client, &mut to_node) => None,
        _ = hang_up.changed() => None,
    }
}

fn check<'a>(report: &'a Value, name: &str) -> &'a Value {
    let checks = report["checks"].as_array().unwrap();
    checks.iter().find(|check| check["name"] == name).unwrap()
}

/// Breaks every connection once history has lost the revision at which the whole fleet was up.
async fn hang_up_after_a_compaction(cluster: &TestCluster, run: Relayed) -> Value {
    let (client, connection) = (cluster.client(), cluster.connection(0).await);
    let candidates = async || client.list(prefix("/d/fleet/election/")).await.unwrap();
    eventually(async || candidates().await.entries.len() == 20).await;
    let old_read = pb::RangeRequest {
        key: "any".into(),
        revision: status(&client).await.header.unwrap().revision + 1,
        ..Default::default()
    };
    eventually(async || {
        let reply: Result<pb::RangeResponse, _> =
            (connection.unary(Method::Range, &old_read, &Default::default())).await;
        reply.is_err_and(|status| status.is(&errors::COMPACTED))
    })
    .await;
    run.hang_up.send_replace(());
    let report = run.report().await;
    assert_eq!(report["passed"], true, "{report:#}");
    assert_ne!(report["retried"], serde_json::json!({}), "it ended early");
    report
}

#[tokio::test]
async fn a_compacted_watch_is_listed_again_on_the_same_connection() {
    let cluster = TestCluster::start(1).await;
    let options = "steady --duration 5 --config-keys 10000";
    let run = Relayed::start(&cluster, options, "--allow-compaction", 6).await;
    let report = hang_up_after_a_compaction(&cluster, run).await;
    let lists = &check(&report, "lists match the history")["examined"];
    assert!(lists.as_u64().unwrap() > VIEWS, "nothing was compacted");
    let moves = report["retried"].to_string();
    assert!(!moves.contains("compacted"), "{moves}");
}

#[tokio::test]
async fn a_quiet_watch_resumes_from_its_last_progress_notice() {
    let play = async |start| {
        let mut spec = spec(1);
        spec.extra_flags = vec!["--auto-compaction-retention=6s".into()];
        let mut cluster = TestCluster::stopped(spec);
        cluster.start_all().await;
        let options = format!("steady --duration 10 --config-keys 10000 --start {start}");
        let run = Relayed::start(&cluster, &options, "", 6).await;
        let report = hang_up_after_a_compaction(&cluster, run).await;
        let lists = &check(&report, "lists match the history")["examined"];
        assert_eq!(lists, VIEWS, "{start}");
    };
    tokio::join!(play("stock"), play("quick"));
}

#[tokio::test]
async fn the_clients_of_dead_neighbours_spread_over_all_other_nodes() {
    let (cluster, spare) = (TestCluster::start(1).await, TestCluster::stopped(spec(1)));
    let endpoints = [vec![spare.client_url(0); 6], vec![cluster.client_url(0); 3]].concat();
    let starts = tempfile::NamedTempFile::new().unwrap();
    let mut command = drill(&format!(
        "steady --instances 120 --endpoints {}",
        endpoints.join(",")
    ));
    succeed(command.arg("--starts").arg(starts.path()));
    let starts = fs::read_to_string(starts).unwrap();
    let clients = [6, 7, 8].map(|endpoint| starts.matches(&format!("steady,{endpoint},")).count());
    assert!(clients.iter().all(|&count| count < 55), "{clients:?}");
}

#[tokio::test]
async fn a_lease_must_last_for_the_ttl_that_its_renewal_was_told() {
    let cluster = TestCluster::start(1).await;
    let run = Relayed::start(&cluster, "blip", "", 12).await;
    let report = run.report().await;
    assert_ne!(check(&report, "no lease expired early")["failed"], 0);
}
