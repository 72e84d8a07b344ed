//! Real nodes that start from an index, and load their values while they serve.

use std::{fs, path::PathBuf, time::Duration};

use tidewater_client::{Condition, KeyRange, Operation, Txn, WatchOptions};
use tokio::time::timeout;

use crate::{damage::*, shortcuts::*, support::*};

/// Several blocks' worth.
const KEYS: usize = 1500;

fn key(number: usize) -> String {
    format!("k/{number:04}/of-an-ordinary-length")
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
        let fill = async || {
            let fillers = (0..50).map(|_| client.put("filler", "x"));
            futures_util::future::try_join_all(fillers).await.unwrap();
        };
        let is_written = |number: &usize| find(&folder, *number).is_some();
        eventually(async || {
            fill().await;
            [0, 500, 1000].iter().all(is_written)
        })
        .await;
        // The checkpoint that has them may not be finished yet.
        let newest = || with_extension(&cluster, node, "checkpoint").pop();
        let before = newest();
        eventually(async || {
            fill().await;
            newest() > before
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

fn with_extension(cluster: &TestCluster, node: usize, extension: &str) -> Vec<PathBuf> {
    let files = files(&cluster.data_dir(node).join("checkpoints")).into_keys();
    files
        .filter(|path| path.extension().is_some_and(|it| it == extension))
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

/// Each question to a peer then names hundreds of keys.
#[tokio::test]
async fn a_node_that_has_lost_its_runs_fetches_every_value() {
    let mut cluster = checkpointed(3).await;
    for run in with_extension(&cluster, 0, "run") {
        fs::remove_file(run).unwrap();
    }
    cluster.start_all().await;
    assert_every_node_has_every_value(&cluster).await;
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

    for run in with_extension(&cluster, 0, "run") {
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

#[tokio::test]
async fn a_value_that_no_node_has_holds_up_only_those_who_need_it_until_it_is_replaced() {
    const A_WHILE: Duration = Duration::from_millis(500);
    let mut cluster = checkpointed(3).await;
    for node in cluster.nodes() {
        flip_everywhere(&cluster, node, 0);
    }
    cluster.start_all().await;
    let client = cluster.client();
    let compare = |number| Txn::new().when(Condition::holds(key(number), value(number)));
    let swap = |number| compare(number).then(Operation::put(key(number), "swapped"));
    let watch = async |number| {
        let options = WatchOptions {
            from: None,
            previous_values: true,
        };
        client
            .watch(KeyRange::Key(key(number).into()), options)
            .await
            .unwrap()
    };
    let (mut lost, mut intact) = (watch(0).await, watch(1000).await);

    assert!(timeout(A_WHILE, client.get(key(0))).await.is_err());
    assert!(timeout(A_WHILE, client.txn(compare(0))).await.is_err());
    assert!(timeout(A_WHILE, client.txn(swap(0))).await.is_err());
    assert!(client.txn(swap(1000)).await.unwrap().succeeded);
    let event = intact.next().await.unwrap().events.remove(0);
    assert_eq!(event.prev_kv.unwrap().value, value(1000));

    client.put(key(0), "replaced").await.unwrap();
    assert!(timeout(A_WHILE, lost.next()).await.is_err());
    compact(&client, client.put("later", "write").await.unwrap()).await;
    cluster.run(&[
        "backup",
        &cluster.dir().join("backup").display().to_string(),
    ]);
    cluster.check_alive().unwrap();
}
