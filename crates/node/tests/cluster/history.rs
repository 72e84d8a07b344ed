//! History that is damaged, or not yet where it should be.

use std::time::Duration;

use tidewater_node::Node;
use tidewater_storage::{Disk, HistoryError, Query};
use tidewater_wire::{KeyRange, NodeId, Revision, errors};

use crate::support::*;

/// Room for a small state and its log, but not for the history of [`with_cramped_newcomer`].
const CRAMPED_BYTES: u64 = 700 << 10;

/// One node with a long history, and a second that serves but has no room for it.
async fn with_cramped_newcomer(learner: bool) -> (Cluster, NodeId) {
    let mut cluster = with_long_history(1).await;
    let id = add_cramped(&mut cluster, "newcomer", learner).await;
    (cluster, id)
}

async fn with_long_history(size: usize) -> Cluster {
    let cluster = Cluster::start(size).await;
    for _ in 0..100 {
        let puts = proposal((0..100).map(|_| put_op("key")));
        cluster.node(0).write(puts).await.unwrap();
    }
    cluster.fill("last", 5).await;
    cluster
}

async fn add_cramped(cluster: &mut Cluster, name: &str, learner: bool) -> NodeId {
    let mut member = Member::new(name);
    let all = cluster.members.iter().chain([&member]);
    member.config.initial_cluster = all
        .map(|one| (one.config.name.clone(), one.urls()))
        .collect();
    member.config.cluster_state_existing = true;
    member.disk.set_capacity(Some(CRAMPED_BYTES));
    let id = cluster.node(0).add_member(member.urls(), learner).await;
    member.start();
    eventually("it serves", || member.node().status().health.serving).await;
    cluster.members.push(member);
    // Until its vote counts.
    tokio::time::sleep(Duration::from_secs(1)).await;
    id.unwrap()
}

fn history_files(member: &Member) -> Vec<(String, u64)> {
    let files = member.disk.files().into_iter();
    files
        .filter(|(path, _)| path.ends_with(".history"))
        .collect()
}

/// What a watch from `start` is told, if that is "compacted".
fn compacted_at(node: &Node, start: Revision) -> Option<Revision> {
    let read = node.history().read(&Query {
        range: KeyRange::Key("quiet".into()),
        after: start.previous(),
        through: Revision::MAX,
        max_bytes: 1,
        want_prev: false,
    });
    match read {
        Err(HistoryError::Compacted { oldest }) => Some(oldest),
        _ => None,
    }
}

#[tokio::test]
async fn a_learner_is_promoted_only_once_it_has_the_history() {
    let (cluster, id) = with_cramped_newcomer(true).await;
    let early = cluster.node(0).promote_member(id).await;
    assert_eq!(early, Err(errors::LEARNER_NOT_READY));

    cluster.members[1].disk.set_capacity(None);
    cluster.converge().await;
    cluster.node(0).promote_member(id).await.unwrap();
}

#[tokio::test]
async fn the_only_holder_of_a_revision_is_not_removed() {
    let (mut cluster, _) = with_cramped_newcomer(false).await;
    let holder = cluster.node(0).id();
    for node in cluster.running() {
        let refusal = node.remove_member(holder).await.unwrap_err();
        assert!(refusal.message.contains("revisions 2 to"), "{refusal}");
    }

    cluster.members[1].disk.set_capacity(None);
    cluster.converge().await;
    cluster.node(1).remove_member(holder).await.unwrap();
    cluster.members[0].stop().await;
    cluster.assert_holds("last", 5).await;
}

#[tokio::test]
async fn two_removals_at_once_do_not_count_on_each_others_history() {
    let mut cluster = with_long_history(2).await;
    add_cramped(&mut cluster, "newcomer", false).await;
    let leader = cluster.leader().await;
    let (leader, follower) = (cluster.node(leader), cluster.node(1 - leader));
    // The leader's check waits for nobody, so it goes first. A newcomer that came to lead would
    // compact for lack of room, and leave no history to protect.
    let (second, first) = tokio::join!(
        cluster.node(2).remove_member(leader.id()),
        leader.remove_member(follower.id()),
    );
    first.unwrap();
    let refusal = second.unwrap_err();
    assert!(refusal.message.contains("revisions 2 to"), "{refusal}");
}

#[tokio::test]
async fn five_nodes_each_damaged_in_another_change_repair_each_other() {
    // Every node cuts its first segment elsewhere, and all of them well after these changes.
    const EARLY: usize = 5;
    let mut cluster = Cluster::start(5).await;
    let puts = proposal((0..90).map(|n| put_op(&format!("early{n:02}"))));
    cluster.node(0).write(puts).await.unwrap();
    cluster.fill("key", 300).await;
    for (n, member) in cluster.members.iter_mut().enumerate() {
        member.stop().await;
        let (path, size) = history_files(member).remove(0);
        let bytes = member.disk.open(&path).unwrap().read(0, size as usize);
        let key = format!("early{:02}", EARLY + n);
        let at = (bytes.unwrap().windows(key.len())).position(|found| found == key.as_bytes());
        member.disk.damage(&path, at.unwrap() as u64, 1);
    }
    cluster.members.iter_mut().for_each(Member::start);
    cluster.assert_holds("early", 90).await;
}

#[tokio::test]
async fn history_that_no_member_has_is_compacted_once_all_have_said_so() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", 300).await;
    for member in &mut cluster.members {
        member.stop().await;
        member.disk.remove(&history_files(member)[0].0).unwrap();
    }
    cluster.members[..2].iter_mut().for_each(Member::start);
    put(cluster.node(0), "while one is silent").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(cluster.node(0).status().backfilling);
    assert_eq!(compacted_at(cluster.node(0), Revision(2)), None);

    cluster.members[2].start();
    cluster.converge().await;
    for node in cluster.running() {
        let oldest = compacted_at(node, Revision(2)).unwrap();
        assert_eq!(oldest, node.state().compact_revision());
        assert!(oldest < node.revision(), "only the gap is given up");
    }
}

#[tokio::test]
async fn a_lone_node_serves_without_its_history_even_of_the_newest_revision() {
    let mut cluster = Cluster::start(1).await;
    let member = &mut cluster.members[0];
    let bulk = proposal((0..500).map(|n| put_op(&format!("key{n}"))));
    let newest = member.node().write(bulk).await.unwrap().revision;
    let applied = member.node().status().applied;
    eventually("a checkpoint has it all", || {
        member.node().status().checkpointed >= applied
    })
    .await;
    member.stop().await;
    for (path, _) in history_files(member) {
        member.disk.remove(&path).unwrap();
    }
    member.start();
    eventually("a watch is told", || {
        compacted_at(member.node(), newest) == Some(newest.next())
    })
    .await;
    assert_eq!(member.node().state().key_count(), 500);
    assert_eq!(put(member.node(), "next").await, newest.next());
    assert_eq!(compacted_at(member.node(), newest.next()), None);
}
