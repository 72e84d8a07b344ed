//! Real nodes that start from an index, and load their values while they serve.

use std::{fs, path::PathBuf};

use crate::{damage::*, support::*};

/// Several blocks' worth.
const KEYS: usize = 1500;

fn key(number: usize) -> String {
    format!("k/{number:04}")
}

/// A stopped cluster whose values are in its runs, and no longer in the logs that a start replays.
async fn checkpointed(voters: usize) -> TestCluster {
    let mut cluster = TestCluster::stopped(spec(voters));
    cluster
        .extra_flags_mut()
        .push("--snapshot-count=100".into());
    cluster.start_all().await;
    let client = cluster.client();
    let puts = (0..KEYS).map(|number| client.put(key(number), value(number)));
    futures_util::future::try_join_all(puts).await.unwrap();
    for node in cluster.nodes() {
        let folder = cluster.data_dir(node).join("checkpoints");
        eventually(async || {
            let fillers = (0..50).map(|_| client.put("filler", "x"));
            futures_util::future::try_join_all(fillers).await.unwrap();
            [0, 500, 1000]
                .iter()
                .all(|number| find(&folder, *number).is_some())
        })
        .await;
    }
    let all: Vec<_> = cluster.nodes().collect();
    cluster.kill_together(&all).unwrap();
    cluster
}

async fn assert_every_node_has_every_value(cluster: &TestCluster) {
    for node in cluster.nodes() {
        let entries = cluster
            .client_of(&[node])
            .list(prefix("k/"))
            .await
            .unwrap()
            .entries;
        assert!(
            entries
                .iter()
                .map(|kv| &kv.value[..])
                .eq(Vec::from_iter((0..KEYS).map(value))
                    .iter()
                    .map(String::as_bytes))
        );
    }
}

fn runs(cluster: &TestCluster, node: usize) -> Vec<PathBuf> {
    let files = files(&cluster.data_dir(node).join("checkpoints")).into_keys();
    files
        .filter(|path| path.extension().is_some_and(|it| it == "run"))
        .collect()
}

/// In every file that has it, since a merge may have been under way.
fn flip_everywhere(cluster: &TestCluster, node: usize, number: usize) {
    let folder = cluster.data_dir(node).join("checkpoints");
    while find(&folder, number).is_some() {
        flip_value(&folder, number);
    }
}

#[tokio::test]
async fn nodes_that_are_each_damaged_in_a_different_value_repair_each_other() {
    let mut cluster = checkpointed(3).await;
    for node in cluster.nodes() {
        flip_everywhere(&cluster, node, 500 * node);
    }
    cluster.start_all().await;
    assert_every_node_has_every_value(&cluster).await;
    for node in cluster.nodes() {
        let folder = cluster.data_dir(node).join("checkpoints");
        eventually(async || find(&folder, 500 * node).is_some()).await;
    }
}

/// With no node able to load a value, loading lasts for as long as the test likes.
#[tokio::test]
async fn a_cluster_serves_before_it_has_its_values_and_survives_another_cut_meanwhile() {
    let mut cluster = checkpointed(3).await;
    let kept = files(&cluster.data_dir(0).join("checkpoints"));
    for node in cluster.nodes() {
        flip_everywhere(&cluster, node, 0);
    }
    cluster.start_all().await;
    let client = cluster.client();
    let revision = client.put("new", "written while loading").await.unwrap();
    assert_eq!(client.get(key(1)).await.unwrap().unwrap().value, value(1));
    cluster.kill_together(&[0, 1, 2]).unwrap();

    for run in runs(&cluster, 0) {
        if let Some(bytes) = kept.get(&run) {
            fs::write(run, bytes).unwrap();
        }
    }
    cluster.start_all().await;
    assert_every_node_has_every_value(&cluster).await;
    assert_eq!(
        client.get("new").await.unwrap().unwrap().mod_revision,
        revision.0
    );
}
