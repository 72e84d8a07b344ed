//! History that is damaged, or not yet where it should be.

use std::{
    io,
    time::{Duration, Instant},
};

use tidewater_node::{
    Node, NodeConfig,
    machine::{Backfiller, Call, Peers, Progress, compaction_due},
};
use tidewater_storage::{Disk, Gap, HistoryError, Query};
use tidewater_wire::{KeyRange, NodeId, Revision, Status, errors};

use crate::{manual::*, support::*};

/// Room for a small state and its log, but not for the history of [`with_cramped_newcomer`].
const CRAMPED_BYTES: u64 = 700 << 10;

/// One node with a long history, and a second that serves but has no room for it.
async fn with_cramped_newcomer(learner: bool) -> (Cluster, NodeId) {
    let mut cluster = with_long_history(Cluster::start(1).await).await;
    let id = add_cramped(&mut cluster, "newcomer", learner).await;
    (cluster, id)
}

async fn with_long_history(cluster: Cluster) -> Cluster {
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
    member.config.heartbeat = cluster.members[0].config.heartbeat;
    member.config.election_timeout = cluster.members[0].config.election_timeout;
    member.disk.set_capacity(Some(CRAMPED_BYTES));
    let id = cluster.node(0).add_member(member.urls(), learner).await;
    member.start();
    eventually("it serves", || member.node().status().health.serving).await;
    let seated_by = member.node().status().committed;
    cluster.members.push(member);
    let all_know = || cluster.running().all(|it| it.status().applied >= seated_by);
    eventually("every node has applied the newcomer's seat", all_know).await;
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

fn gap_named_by(refusal: &Status) -> Gap {
    let message = &refusal.message;
    let (_, rest) = message.split_once("history of revisions ").expect(message);
    let (first, last) = rest.split_once(';').unwrap().0.split_once(" to ").unwrap();
    let [first, through] = [first, last].map(|number| Revision(number.parse().unwrap()));
    assert!(Revision(2) <= first && first <= through, "{message}");
    let after = first.previous();
    Gap { after, through }
}

/// The removal is refused every time. Once the newcomer answers in time, and has stopped fetching
/// and dropping history, the refusal names exactly the newest revisions that it lacks.
async fn assert_is_kept_for_its_history(holder: &Node, asked: &Node, newcomer: &Node) {
    let began = Instant::now();
    loop {
        let named = gap_named_by(&asked.remove_member(holder.id()).await.unwrap_err());
        assert_eq!(named.without(&holder.history().held()), []);
        let gaps = newcomer.history().gaps();
        if gaps.last() == Some(&named) {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "{named:?}, but {gaps:?}");
    }
}

#[tokio::test]
async fn the_only_holder_of_a_revision_is_not_removed() {
    let (mut cluster, _) = with_cramped_newcomer(false).await;
    let holder = cluster.node(0).id();
    for node in cluster.running() {
        assert_is_kept_for_its_history(cluster.node(0), node, cluster.node(1)).await;
    }
    let held = cluster.node(1).history().held();
    assert!(held.iter().all(|span| span.after.0 >= 2), "{held:?}");

    cluster.members[1].disk.set_capacity(None);
    cluster.converge().await;
    cluster.node(1).remove_member(holder).await.unwrap();
    cluster.members[0].stop().await;
    cluster.assert_holds("last", 5).await;
}

#[tokio::test]
async fn two_removals_at_once_do_not_count_on_each_others_history() {
    // A removal is rightly refused if a member that stays is silent for three heartbeats.
    let patient = Cluster::start_with(2, |config| {
        config.heartbeat = Duration::from_secs(1);
        config.election_timeout = Duration::from_secs(10);
    });
    let mut cluster = with_long_history(patient.await).await;
    add_cramped(&mut cluster, "newcomer", false).await;
    let leads = cluster.leader().await;
    let (leader, follower) = (cluster.node(leads), cluster.node(1 - leads));
    let newcomer = cluster.node(2);
    let held_before = newcomer.history().held();
    let outcomes = tokio::join!(
        leader.remove_member(follower.id()),
        newcomer.remove_member(leader.id()),
    );
    let kept = match outcomes {
        (Ok(()), Err(refusal)) => {
            for part in gap_named_by(&refusal).within(&held_before) {
                assert_eq!(part.within(&newcomer.history().held()), []);
            }
            leads
        }
        // The leader's check waits for nobody, so this is rare. It may stop before it answers.
        (Err(_), Ok(())) => 1 - leads,
        _ => panic!("exactly one must be made: {outcomes:?}"),
    };
    assert_is_kept_for_its_history(cluster.node(kept), newcomer, newcomer).await;

    cluster.members[1 - kept].stop().await;
    cluster.members[2].disk.set_capacity(None);
    cluster.assert_holds("last", 5).await;
}

/// Damages the next of 90 changes on each node. They are written `per_revision` at a time.
async fn repair_each_other(size: usize, per_revision: usize) {
    // Every node cuts its first segment elsewhere, and all of them well after these changes.
    const EARLY: usize = 5;
    let mut cluster = Cluster::start(size).await;
    let puts = Vec::from_iter((0..90).map(|n| put_op(&format!("early{n:02}"))));
    let ops = puts.chunks(per_revision).map(|puts| match puts {
        [put] => put.clone(),
        puts => txn_op(puts.to_vec()),
    });
    cluster.node(0).write(proposal(ops)).await.unwrap();
    cluster.fill("key", 300).await;
    cluster.converge().await;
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
async fn five_nodes_each_damaged_in_another_change_repair_each_other() {
    repair_each_other(5, 1).await;
}

#[tokio::test]
async fn three_nodes_damaged_in_adjacent_changes_repair_each_other() {
    repair_each_other(3, 1).await;
}

#[tokio::test]
async fn three_nodes_each_damaged_in_another_key_of_one_revision_repair_each_other() {
    repair_each_other(3, 10).await;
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

#[tokio::test]
async fn a_snapshot_is_taken_only_once_its_sender_has_sealed_what_it_skips() {
    let mut node = Manual::filled(3).await;
    let mut sender = node.restarted(0);
    assert!(sender.load(&Peer(None)).unwrap());
    sender.overwrite(0..1);
    let (history, peer) = (&sender.store.history, sender.peer());
    (node.checkpointer).want_snapshot(NodeId(1), sender.store.applied());
    let mut is_fetched = || {
        let mut steps = (0..20).map(|_| node.checkpointer.step(&peer, node.now).unwrap());
        steps.any(|step| matches!(step, Progress::Fetched(_)))
    };
    assert!(!is_fetched());
    history.maintain(Duration::ZERO).unwrap();
    assert!(history.is_sealed_through(history.head()));
    assert!(is_fetched());
}

/// The other two members of three.
struct Others(Vec<(NodeId, Peer)>);

impl Peers for Others {
    fn open(&self, id: NodeId) -> io::Result<Box<dyn Call>> {
        let (_, peer) = self.0.iter().find(|(other, _)| *other == id).unwrap();
        peer.open(id)
    }
}

impl Manual {
    fn without_history(&self) -> Self {
        let disk = self.disk.image();
        for (path, _) in disk.files() {
            if path.ends_with(".history") {
                disk.remove(&path).unwrap();
            }
        }
        Self::open(disk, self.store.tuning.clone())
    }

    fn among(&self, peers: [Peer; 2]) -> Others {
        let members = self.store.membership().members.into_keys();
        Others(
            members
                .filter(|id| *id != self.store.id)
                .zip(peers)
                .collect(),
        )
    }

    /// Whether it awaits its history after one more step.
    fn awaits_after(&self, backfiller: &mut Backfiller, peers: &dyn Peers, seconds: u64) -> bool {
        let now = Duration::from_secs(seconds);
        backfiller.step(&self.store, peers, now).unwrap();
        self.store.awaits_history()
    }
}

#[tokio::test]
async fn history_is_never_given_up_while_a_member_is_silent() {
    let holder = Manual::filled(3).await;
    let [node, second, third] = [(); 3].map(|()| holder.without_history());
    let (gaps, backfiller) = (node.store.history.gaps(), &mut Backfiller::default());
    let mut is_given_up_after = |seconds: std::ops::Range<u64>, last: Peer| {
        let peers = node.among([second.peer(), last]);
        for second in seconds {
            node.awaits_after(backfiller, &peers, second);
        }
        let compaction = compaction_due(&node.store, NodeConfig::default().retention);
        compaction.unwrap().is_some() || node.store.history.gaps() != gaps
    };
    assert!(!is_given_up_after(0..3600, Peer(None)));
    assert!(is_given_up_after(3600..3700, third.peer()));
}

#[tokio::test]
async fn a_member_is_not_ready_until_it_has_the_history_that_others_offer() {
    let holder = Manual::filled(3).await;
    let (node, backfiller) = (holder.without_history(), &mut Backfiller::default());
    assert!(node.store.awaits_history() && !holder.store.awaits_history());
    let peers = node.among([holder.peer(), Peer(None)]);
    let steps = (0..1000).find(|&step| !node.awaits_after(backfiller, &peers, step));
    assert!(steps > Some(0) && node.store.history.gaps().is_empty());

    // A later gap does not take it out of service.
    node.awaits_after(backfiller, &peers, 1000);
    node.store.history.jump(node.store.history.head().next());
    assert!(!node.store.history.gaps().is_empty() && !node.store.awaits_history());
    assert!(node.store.has_been_complete());
}

#[tokio::test]
async fn most_members_never_wait_for_history_and_none_waits_long_for_a_silent_one() {
    let holder = Manual::filled(3).await;
    let [first, second, third] = [(); 3].map(|()| holder.without_history());
    let peers = first.among([holder.peer(), second.peer()]);
    assert!(first.awaits_after(&mut Backfiller::default(), &peers, 0));
    let peers = second.among([holder.peer(), first.peer()]);
    assert!(!second.awaits_after(&mut Backfiller::default(), &peers, 0));

    let peers = third.among([Peer(None), second.peer()]);
    let backfiller = &mut Backfiller::default();
    let seconds = (0..100).find(|&second| !third.awaits_after(backfiller, &peers, second));
    assert!(seconds >= Some(5), "{seconds:?}");
    assert!(!second.store.has_been_complete() && !third.store.has_been_complete());
}

#[tokio::test]
async fn a_member_does_not_wait_for_history_that_cannot_be_sent() {
    let holder = Manual::filled(3).await;
    let node = holder.without_history();
    let (peers, mut backfiller) = (Withholding(holder.store), Backfiller::default());
    let seconds = (0..10_000).find(|&second| !node.awaits_after(&mut backfiller, &peers, second));
    assert!(seconds >= Some(10) && !node.store.history.gaps().is_empty());
    assert!(!node.store.has_been_complete());
}

#[tokio::test]
async fn a_member_does_not_wait_for_history_that_it_has_no_room_for() {
    let holder = Manual::filled(3).await;
    let disk = holder.disk.image();
    let mut files = disk.files();
    files.retain(|(path, _)| path.ends_with(".history"));
    // The oldest stays, since a tight disk does not even ask for that.
    (files[1..].iter()).for_each(|(path, _)| disk.remove(path).unwrap());
    let node = Manual::open(disk, holder.store.tuning.clone());
    node.disk.set_capacity(Some(node.disk.used_bytes()));
    let (peers, mut backfiller) = (holder.peer(), Backfiller::default());
    assert!(node.awaits_after(&mut backfiller, &peers, 0));
    assert!((0..1000).any(|_| !node.awaits_after(&mut backfiller, &peers, 0)));
}
