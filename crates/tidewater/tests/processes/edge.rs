//! Replicas that run themselves.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tidewater_client::{SessionState, WatchOptions};
use tidewater_cluster::Spec;

use crate::support::*;

async fn start(voters: usize, replicas: usize) -> TestCluster {
    let mut cluster = TestCluster::stopped(Spec {
        replicas,
        ..spec(voters)
    });
    cluster.start_all().await;
    cluster
}

/// Each replica's source, as `status` shows them when it is given only one node.
fn sources(cluster: &TestCluster, asked: usize) -> BTreeMap<String, String> {
    let args = [
        "status",
        "--json",
        "--endpoints",
        &cluster.client_url(asked),
    ];
    let output = tidewater(args).output().unwrap();
    let rows = json_lines(&String::from_utf8(output.stdout).unwrap());
    let pairs = (rows.iter()).filter_map(|row| row["name"].as_str().zip(row["source"].as_str()));
    pairs.map(|(a, b)| (a.into(), b.into())).collect()
}

fn fed_by(sources: &BTreeMap<String, String>, source: &str) -> usize {
    sources.values().filter(|name| *name == source).count()
}

#[tokio::test]
async fn any_node_shows_the_replicas_and_the_rest_go_on_when_one_dies() {
    let mut cluster = start(1, 6).await;
    eventually(async || fed_by(&sources(&cluster, 6), "n1") == 6).await;
    cluster.kill(1).unwrap();
    eventually(async || {
        let shown = sources(&cluster, 0);
        shown.len() == 5 && fed_by(&shown, "n1") == 5
    })
    .await;
    let written = cluster.client_of(&[0]).put("k", "v").await.unwrap();
    for node in 2..=6 {
        let read = cluster.client_of(&[node]).list(prefix("k")).await.unwrap();
        assert_eq!(read.entries[0].mod_revision, written.0);
    }
}

#[tokio::test]
async fn clients_move_to_a_replica_that_is_back_and_lose_no_session_or_event() {
    let mut cluster = start(1, 2).await;
    cluster.kill(2).unwrap();
    let join = async |_| {
        let client = cluster.client_of(&[1, 2]);
        let watch = client.watch(prefix("k"), WatchOptions::default()).await;
        let session = client.session(LONG_TTL / 10).await.unwrap();
        (client, session, watch.unwrap())
    };
    let mut fleet = join_all((0..100).map(join)).await;
    cluster.restart(2).unwrap();
    cluster.wait_for(2).await;

    let (writer, returned) = (cluster.client_of(&[0]), cluster.client_of(&[2]));
    let mut written = Vec::new();
    eventually(async || {
        written.push(writer.put("k", "v").await.unwrap());
        // One is that of this call.
        status(&returned).await.node.unwrap().connections >= 3
    })
    .await;
    for (_, session, watch) in &mut fleet {
        let seen = crate::shortcuts::next_revisions(watch, written.len()).await;
        assert_eq!(seen, written);
        assert_ne!(session.state(), SessionState::Lost);
    }
}
