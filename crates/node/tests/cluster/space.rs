//! Disks that are small, or that something else has filled. Sizes are a 256th of the real ones.

use std::time::{Duration, Instant};

use tidewater_node::{
    Node, NodeConfig, Retention,
    machine::{
        Backfiller, Call, HistoryCheck, Peers, Point, Progress, RetentionPoller, Tuning,
        WriteAdmission, compaction_due,
    },
};
use tidewater_state::{Op, Push};
use tidewater_storage::{Disk, HistoryOptions, LogOptions};
use tidewater_wire::{KeyRange, NodeId, Status, errors, operatorpb::Edit, pb};

use crate::{manual::*, support::*};

const SCALE: u64 = 256;
const MIB: u64 = (1 << 20) / SCALE;

async fn start(size: usize, disk_bytes: Option<u64>) -> Cluster {
    start_with_reserve(size, disk_bytes, Tuning::default().reserve_bytes / SCALE).await
}

async fn start_with_reserve(size: usize, disk_bytes: Option<u64>, reserve_bytes: u64) -> Cluster {
    Cluster::start_members(size, |member| {
        let real = Tuning::default();
        member.tuning = Tuning {
            checkpoint_work: real.checkpoint_work / SCALE,
            log_bytes: real.log_bytes / SCALE,
            reserve_bytes,
            log: LogOptions {
                segment_bytes: real.log.segment_bytes / SCALE,
                ..real.log
            },
            history: HistoryOptions {
                segment_bytes: real.history.segment_bytes / SCALE,
                recent_bytes: real.history.recent_bytes / SCALE,
                ..real.history
            },
            ..real
        };
        member.disk.set_capacity(disk_bytes);
    })
    .await
}

/// At most a MiB in a hundredth of a second, as scaled. False if it is refused for lack of room.
async fn put_large(node: &Node, number: usize) -> bool {
    tokio::time::sleep(Duration::from_millis(10)).await;
    let put = Op::Put(pb::PutRequest {
        key: format!("bulk{number}").into(),
        value: vec![b'v'; MIB as usize].into(),
        ..Default::default()
    });
    match run(node, put).await {
        Err(error) if error == errors::NO_SPACE => false,
        outcome => outcome.map(|_| true).unwrap(),
    }
}

async fn fill_until_refused(node: &Node) {
    let mut refused_since = None;
    for number in 0.. {
        assert!(number < 5000, "puts are never refused");
        match put_large(node, number).await {
            true => refused_since = None,
            false
                if refused_since
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    .as_secs()
                    > 1 =>
            {
                break;
            }
            false => {}
        }
    }
}

/// Leaves this much free, on a disk that is mostly another program's.
fn crowd(member: &Member, free: u64) {
    let other = member.disk.folder("other").unwrap().create("file").unwrap();
    other.write(0, &vec![0; (4096 * MIB) as usize]).unwrap();
    member
        .disk
        .set_capacity(Some(member.disk.used_bytes() + free));
}

async fn delete_and_compact(node: &Node) {
    let (key, range_end) = KeyRange::prefix("bulk".into()).into_wire();
    let delete = Op::DeleteRange(pb::DeleteRangeRequest {
        key,
        range_end,
        prev_kv: false,
    });
    let compact = Op::Compact(pb::CompactionRequest {
        revision: run(node, delete).await.unwrap().0,
        physical: false,
    });
    // The leader may have compacted that far already.
    let outcome = run(node, compact).await;
    assert!(outcome.is_ok() || node.state().compact_revision() == node.revision());
}

#[tokio::test]
async fn an_archive_holds_at_most_half_of_the_logs_room() {
    let cluster = start(1, Some(900 * MIB)).await;
    let node = cluster.node(0);
    put(node, "first").await;
    let start = node.export_log(None, &node.export_end(), 0).unwrap();
    let archived = start.last.unwrap();
    node.hold_log_for(1, archived);
    // Less than the 512 MiB that a roomy disk would keep.
    for number in 0..460 {
        put_large(node, 0).await;
        if number % 20 == 0 {
            delete_and_compact(node).await;
        }
    }
    eventually("the archive is given up", || {
        node.status().trimmed.0 > archived.index
    })
    .await;
}

async fn assert_all_have_room(cluster: &Cluster) {
    for node in cluster.running() {
        eventually("it has room", || !node.status().disk_full).await;
        put(node, "after").await;
    }
    cluster.converge().await;
}

#[tokio::test]
async fn deleting_and_compacting_bring_back_disks_that_puts_have_filled() {
    let cluster = start(3, Some(1024 * MIB)).await;
    fill_until_refused(cluster.node(0)).await;
    delete_and_compact(cluster.node(0)).await;
    assert_all_have_room(&cluster).await;
}

#[tokio::test]
async fn deleting_and_compacting_bring_back_a_disk_with_no_byte_free() {
    let cluster = start(1, None).await;
    let (node, disk) = (cluster.node(0), &cluster.members[0].disk);
    for number in 0..700 {
        assert!(put_large(node, number).await);
    }
    let compact = Op::Compact(pb::CompactionRequest {
        revision: node.revision().0,
        physical: false,
    });
    run(node, compact).await.unwrap();
    // Whatever the node can free without the deletion is taken as well.
    for _ in 0..300 {
        disk.set_capacity(Some(disk.used_bytes()));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(node.status().disk_full);
    delete_and_compact(node).await;
    assert_all_have_room(&cluster).await;
}

/// A transaction of puts that keep the values of these keys.
fn keep_values(keys: impl Iterator<Item = String>) -> Op {
    let keep = |key: String| pb::RequestOp {
        request: Some(pb::request_op::Request::RequestPut(pb::PutRequest {
            key: key.into(),
            ignore_value: true,
            ..Default::default()
        })),
    };
    Op::Txn(pb::TxnRequest {
        success: keys.map(keep).collect(),
        ..Default::default()
    })
}

/// Writes this much log with commands that a full disk must take, as it must renewals. It has the
/// pace of [`put_large`].
async fn write_only_log(node: &Node, mib: usize) {
    let (mut written, mut last_written) = (0, Instant::now());
    while written < mib {
        let delete = Op::DeleteRange(pb::DeleteRangeRequest {
            key: vec![b'k'; MIB as usize].into(),
            ..Default::default()
        });
        // It may have to wait for a checkpoint.
        match run(node, delete).await {
            Ok(_) => (written, last_written) = (written + 1, Instant::now()),
            Err(error) => assert!(last_written.elapsed() < PATIENCE, "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn values_that_puts_keep_leave_a_way_out_of_a_full_disk() {
    for size in [1, 3] {
        let mut cluster = start(size, Some(700 * MIB)).await;
        let node = cluster.node(0);
        for number in 0..440 {
            let began = Instant::now();
            while !put_large(node, number).await {
                assert!(began.elapsed() < PATIENCE, "stuck after {number}");
            }
        }
        let keys = |first| (first..440).step_by(110).map(|it| format!("bulk{it}"));
        let nodes: Vec<_> = cluster.running().collect();
        let keep = |first: usize| nodes[first % size].write(proposal([keep_values(keys(first))]));
        // All are admitted before any is applied. Each may be refused.
        for outcome in Vec::from_iter((0..110).map(keep)) {
            let _ = outcome.await;
        }
        write_only_log(node, 400).await;
        for member in &mut cluster.members {
            member.stop().await;
            member.start();
        }
        let is_serving = |node: &Node| node.status().health.serving;
        eventually("all serve", || cluster.running().all(is_serving)).await;
        delete_and_compact(cluster.node(0)).await;
        assert_all_have_room(&cluster).await;
    }
}

#[tokio::test]
async fn room_that_a_checkpoint_has_just_taken_is_not_promised_to_kept_values() {
    let filled = Manual::filled(1).await;
    let disk = filled.disk.image();
    let tuning = Tuning {
        reserve_bytes: 4096,
        ..filled.store.tuning.clone()
    };
    let mut node = Manual::open(disk.clone(), tuning);
    node.store.load_all().unwrap();
    let admission = WriteAdmission::new(node.store.clone(), NodeConfig::default());
    let admits = |keys| {
        let mut proposal = proposal((0..keys).map(keep_value));
        drop(admission.admit(&mut proposal));
        proposal.commands.len() == keys
    };
    node.apply((0..2000).map(|number| put_value(number, 1)));
    admission.measure_disks().unwrap();
    assert!(node.checkpoint().unwrap() > 0);
    // The checkpoint has left too little for a second copy of the values, and nothing has measured that.
    let live_bytes = node.store.state().live_bytes();
    disk.set_capacity(Some(disk.used_bytes() + live_bytes / 2));
    assert!(admits(1));
    assert!(!admits(2000));
    // A push's record has a copy of each value that it deletes.
    let admits_push = |keys| {
        let delete = |number| Edit {
            key: key(number).into(),
            value: None,
        };
        let mut push = Push::default();
        push.request.edits = (0..keys).map(delete).collect();
        let mut proposal = proposal([Op::Push(Box::new(push))]);
        drop(admission.admit(&mut proposal));
        !proposal.commands.is_empty()
    };
    assert!(admits_push(1));
    assert!(!admits_push(2000));
}

#[tokio::test]
async fn a_small_disk_takes_updates_for_ever() {
    let cluster = start(1, Some(512 * MIB)).await;
    let (mut written, mut last_written) = (0, Instant::now());
    while written < 800 {
        if put_large(cluster.node(0), written % 4).await {
            (written, last_written) = (written + 1, Instant::now());
        }
        assert!(last_written.elapsed() < PATIENCE, "stuck after {written}");
    }
}

#[tokio::test]
async fn a_young_log_lives_on_its_spares() {
    let cluster = start(1, None).await;
    let (node, disk) = (cluster.node(0), &cluster.members[0].disk);
    let whole = cluster.members[0].tuning.log.segment_bytes;
    eventually("there are spares", || {
        let files = disk.files().into_iter();
        files
            .filter(|(path, size)| path.ends_with(".log") && *size == whole)
            .count()
            >= 2
    })
    .await;
    disk.set_capacity(Some(disk.used_bytes()));
    eventually("the node notices", || node.status().disk_full).await;
    for _ in 0..10 {
        let delete = Op::DeleteRange(pb::DeleteRangeRequest {
            key: vec![b'k'; 1000].into(),
            ..Default::default()
        });
        run(node, delete).await.unwrap();
    }
}

#[tokio::test]
async fn deleting_a_few_large_keys_holds_up_no_other_write() {
    let cluster = start(1, None).await;
    let (node, disk) = (cluster.node(0), &cluster.members[0].disk);
    for number in 0..500 {
        assert!(put_large(node, number).await);
    }
    // A disk that cannot take the deleted values stands for one that takes long over them.
    disk.set_capacity(Some(disk.used_bytes() + 200 * MIB));
    let (key, range_end) = KeyRange::prefix("bulk".into()).into_wire();
    let delete = Op::DeleteRange(pb::DeleteRangeRequest {
        key,
        range_end,
        prev_kv: false,
    });
    run(node, delete).await.unwrap();
    run(node, put_op("next")).await.unwrap();
}

#[tokio::test]
async fn puts_stop_before_they_fill_the_log_of_the_smallest_disk() {
    let cluster = start(3, None).await;
    let leader = cluster.leader().await;
    cluster.members[(leader + 1) % 3]
        .disk
        .set_capacity(Some(512 * MIB));
    fill_until_refused(cluster.node(leader)).await;
    delete_and_compact(cluster.node(leader)).await;
    assert_all_have_room(&cluster).await;
}

#[tokio::test]
async fn sessions_start_on_every_node_while_the_voters_with_room_are_a_majority() {
    // A disk that is smaller than the reserve is full whatever it frees, and has room for sessions.
    let cluster = start_with_reserve(5, None, 1100 * MIB).await;
    let (roomy, small) = (cluster.node(0), &cluster.members[1]);
    let repeat_until = async |node, op: Op, wanted: Result<(), Status>| {
        let began = Instant::now();
        while run(node, op.clone()).await.map(drop) != wanted {
            assert!(began.elapsed() < PATIENCE, "{op:?} never gave {wanted:?}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let lasting = 100;
    run(roomy, grant_op(lasting, 100_000)).await.unwrap();
    small.disk.set_capacity(Some(1024 * MIB));
    eventually("it is full", || small.node().status().disk_full).await;
    for (lease, node) in (1..).zip(cluster.running()) {
        repeat_until(node, grant_op(lease, 600), Ok(())).await;
        repeat_until(
            node,
            leased_put_op(&format!("instance{lease}"), lease),
            Ok(()),
        )
        .await;
    }
    let data = [
        put_op("data"),
        grant_op(0, 601),
        leased_put_op("data", lasting),
    ];
    for op in data {
        assert_eq!(run(small.node(), op).await, Err(errors::NO_SPACE));
    }

    for other in &cluster.members[3..] {
        other.disk.set_capacity(Some(1024 * MIB));
    }
    let session = leased_put_op("instance1", 1);
    repeat_until(roomy, session, Err(errors::NO_SPACE)).await;
}

#[tokio::test]
async fn a_follower_that_other_files_have_left_almost_no_room_takes_sessions() {
    let cluster = start_with_reserve(3, None, 1100 * MIB).await;
    let crowded = &cluster.members[(cluster.leader().await + 1) % 3];
    crowd(crowded, 200 * MIB);
    eventually("it is full", || crowded.node().status().disk_full).await;
    let began = Instant::now();
    while run(crowded.node(), grant_op(0, 600)).await.is_err() {
        assert!(began.elapsed() < PATIENCE, "it refuses sessions");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(
        run(crowded.node(), put_op("data")).await,
        Err(errors::NO_SPACE)
    );
}

#[tokio::test]
async fn disks_that_something_else_fills_stop_puts_only_on_a_majority() {
    let cluster = start(3, None).await;
    let leader = cluster.leader().await;
    let [first, second] = [1, 2].map(|n| &cluster.members[(leader + n) % 3]);
    for number in 0..350 {
        assert!(put_large(cluster.node(leader), number % 4).await);
    }
    crowd(first, 0);
    // Trimming its log can free a whole reserve before anybody looks, so that is taken as well.
    eventually("it notices", || {
        let is_noticed = first.node().status().disk_full;
        if !is_noticed {
            first.disk.set_capacity(Some(first.disk.used_bytes()));
        }
        is_noticed
    })
    .await;
    for number in 0..100 {
        assert!(put_large(cluster.node(leader), number % 4).await);
    }
    // Its log has had the room of its history.
    let applied = cluster.node(leader).status().applied;
    eventually("it keeps up", || first.node().status().applied >= applied).await;

    crowd(second, 200 * MIB);
    fill_until_refused(cluster.node(leader)).await;
    delete_and_compact(cluster.node(leader)).await;
    put(cluster.node(leader), "after").await;
}

#[tokio::test]
async fn a_node_that_is_stopped_on_a_full_disk_writes_the_history_that_it_cannot_replay() {
    let mut cluster = start(1, None).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    member.tuning.checkpoint_work = u64::MAX / 4;
    member.start();
    put(member.node(), "first").await;
    for _ in 0..20 {
        assert!(put_large(member.node(), 0).await);
    }
    let (whole, applied) = (history(member.node()), member.node().status().applied);
    crowd(member, 31 * MIB);
    let is_covered = || member.node().status().checkpointed >= applied;
    eventually("a checkpoint has not waited for history", is_covered).await;
    assert!(member.node().history().overdue().is_some());

    // The log may yet take a spare segment. History and the whole reserve still do not fit.
    (member.disk).set_capacity(Some(member.disk.used_bytes() + 47 * MIB));
    member.stop().await;
    member.start();
    cluster.converge().await;
    assert!(whole.is_some() && history(cluster.node(0)) == whole);
}

impl Manual {
    pub fn leave_free(&self, bytes: u64) {
        self.disk.set_capacity(Some(self.disk.used_bytes() + bytes));
    }

    /// Does all the upkeep that is due. Returns whether the store has outgrown its disk.
    pub fn tend(&mut self) -> bool {
        let mut is_outgrown = false;
        for _ in 0..4 {
            for _ in 0..40 {
                self.now += Duration::from_millis(20);
                // A full disk is tried again.
                let _ = self.store.history.maintain(self.now);
                self.store.measure_space().unwrap();
                is_outgrown = self.store.relieve_disk().unwrap();
            }
            self.checkpoint().unwrap();
        }
        is_outgrown
    }

    pub fn delete(&mut self, numbers: impl Iterator<Item = usize>) {
        self.apply(numbers.map(|number| {
            Op::DeleteRange(pb::DeleteRangeRequest {
                key: key(number).into(),
                ..Default::default()
            })
        }));
    }

    fn delete_all(&mut self) {
        let (key, range_end) = KeyRange::prefix("key".into()).into_wire();
        self.apply([Op::DeleteRange(pb::DeleteRangeRequest {
            key,
            range_end,
            prev_kv: false,
        })]);
    }

    /// As the first entry after an import does.
    fn skip_revisions(&self) {
        let mut entry = self.entry([]);
        entry.seed = Some(tidewater_consensus::Seed {
            secret: [0; 32],
            time: Duration::from_secs(1000),
        });
        (self
            .applier
            .apply(entry, &mut Vec::new(), Duration::default, || ()))
        .unwrap();
    }

    pub fn forget_history(&mut self) {
        self.apply([put_op("last")]);
        self.compact();
    }
}

#[tokio::test]
async fn history_is_compacted_only_by_what_a_majority_of_disks_can_afford() {
    let mut leader = Manual::filled(3).await;
    leader.overwrite(0..KEYS);
    leader.tend();
    let mut followers = leader.restarted(0);
    followers.tend();
    let retention = Retention {
        age: None,
        revisions: None,
        disk_bytes: Some(1 << 30),
    };
    let is_due = |leader: &Manual| {
        compaction_due(&leader.store, retention).unwrap();
        RetentionPoller::default().step(&leader.store, &followers.peer(), leader.now);
        compaction_due(&leader.store, retention).unwrap().is_some()
    };
    leader.leave_free(0);
    assert!(!is_due(&leader));
    followers.leave_free(0);
    assert!(is_due(&leader));
    leader.disk.set_capacity(None);
    assert!(is_due(&leader));
}

#[tokio::test]
async fn a_small_disk_drops_its_own_history_and_goes_on_merging() {
    let mut node = Manual::filled(3).await;
    node.leave_free(2 << 20);
    for round in 0..40 {
        let numbers = (0..KEYS).filter(|number| number % 7 == round % 7);
        node.apply(numbers.map(|number| put_value(number, round)));
        assert!(!node.tend(), "round {round}");
    }
    let bytes: u64 = node.runs().iter().map(|(_, bytes)| bytes).sum();
    assert!(bytes < 2 * node.store.state().live_bytes(), "{bytes}");
    assert!(!node.store.history.gaps().is_empty());
}

#[tokio::test]
async fn an_ordinary_checkpoint_gets_the_ballast() {
    let mut node = Manual::filled(1).await;
    node.forget_history();
    node.tend();
    node.leave_free(0);
    node.store.measure_space().unwrap();
    node.delete(0..50);
    assert!(node.checkpoint().unwrap() > 0);
    assert_eq!(node.restarted(0).store.applied(), node.store.applied());
}

#[tokio::test]
async fn a_full_disk_gets_back_the_room_of_deleted_keys_one_run_at_a_time() {
    const ALL: usize = KEYS * 3 / 2;
    let mut node = Manual::filled(1).await;
    node.apply((KEYS..ALL).map(|number| put_value(number, 0)));
    node.forget_history();
    node.tend();
    node.leave_free(150 << 10);
    node.delete((0..ALL).step_by(2));
    node.forget_history();
    node.store.measure_space().unwrap();
    assert!(node.store.is_short_of_space());
    node.tend();
    assert!(!node.store.is_short_of_space());

    let node = node.restarted(0);
    node.store.load_all().unwrap();
    for number in (1..ALL).step_by(2) {
        assert!(node.record(number).value() == value(number, 0).as_bytes());
    }
}

#[tokio::test]
async fn a_full_disk_gets_back_the_room_of_a_few_keys_all_over_one_large_run() {
    let mut node = Manual::filled(1).await;
    node.forget_history();
    node.tend();
    let run_bytes = |node: &Manual| node.runs().iter().map(|(_, bytes)| bytes).sum::<u64>();
    let before = run_bytes(&node);
    node.delete((0..KEYS).step_by(6));
    node.forget_history();
    let _ = node.disk.remove("ballast");
    node.leave_free(150 << 10);
    node.tend();
    assert!(run_bytes(&node) < before - before / 7);

    let node = node.restarted(0);
    node.store.load_all().unwrap();
    for number in (0..KEYS).filter(|number| number % 6 > 0) {
        assert!(node.record(number).value() == value(number, 0).as_bytes());
    }
}

impl Manual {
    fn keep_fetching(&mut self, peer: &Self) -> Option<Point> {
        (0..100).find_map(|_| {
            self.now += Duration::from_secs(1);
            (self.checkpointer).want_snapshot(NodeId(1), peer.store.applied());
            match self.checkpointer.step(&peer.peer(), self.now).unwrap() {
                Progress::Fetched(point) => Some(point),
                _ => None,
            }
        })
    }
}

#[tokio::test]
async fn a_snapshot_gets_the_room_of_history_if_the_store_fills_the_disk() {
    for is_crowded in [false, true] {
        let mut peer = Manual::filled(3).await;
        let mut node = peer.restarted(0);
        node.store.load_all().unwrap();
        for member in [&mut peer, &mut node] {
            for round in 1..4 {
                member.apply((0..KEYS).map(|number| put_value(number, round)));
                member.tend();
            }
        }
        peer.overwrite(0..KEYS);
        if is_crowded {
            let other = node.disk.create("other").unwrap();
            other.write(0, &vec![0; 8 << 20]).unwrap();
        }
        let history_bytes = node.store.history.disk_bytes();
        node.leave_free(100 << 10);
        assert_eq!(node.keep_fetching(&peer).is_none(), is_crowded);
        assert_eq!(node.store.history.disk_bytes() == history_bytes, is_crowded);
    }
}

#[tokio::test]
async fn a_snapshot_that_does_not_fit_reuses_the_values_that_the_node_has_and_no_others() {
    for has_diverged in [false, true] {
        let mut peer = Manual::filled(3).await;
        let mut node = peer.restarted(0);
        node.store.load_all().unwrap();
        for (member, round) in [(&mut peer, 0), (&mut node, 2 * usize::from(has_diverged))] {
            member.apply((0..KEYS).map(|number| put_value(number, round)));
            member.tend();
        }
        peer.overwrite(0..10);
        let _ = node.disk.remove("ballast");
        node.leave_free(100 << 10);
        let fetched = node.keep_fetching(&peer);
        assert_eq!(fetched.is_none(), has_diverged);
        let Some(point) = fetched else { continue };
        node.applier.install(point.position).unwrap();
        for mut node in [node.restarted(0), node] {
            assert_eq!(node.store.state().hash(), peer.store.state().hash());
            node.assert_holds(|number| usize::from(number < 10));
        }
    }
}

#[tokio::test]
async fn history_keeps_its_age_through_a_restart() {
    const AGE: Duration = Duration::from_secs(100);
    let mut node = Manual::filled(1).await;
    node.overwrite(0..1);
    let revision = node.store.state().revision();
    for now in [Duration::ZERO, Duration::from_secs(1), 2 * AGE] {
        node.store.history.maintain(now).unwrap();
    }
    node.checkpoint().unwrap();
    let mut node = node.restarted(0);
    // As replay would, unless a checkpoint has it.
    if node.store.state().revision() < revision {
        node.overwrite(0..1);
    }
    node.store.history.maintain(Duration::ZERO).unwrap();
    assert_eq!(node.store.history.revision_aged(AGE), Some(revision));
}

#[tokio::test]
async fn half_of_a_retention_by_count_leaves_out_skipped_revisions() {
    let node = Manual::filled(1).await;
    let before = node.store.state().revision();
    node.skip_revisions();
    let retention = Retention {
        age: None,
        revisions: Some(100),
        disk_bytes: None,
    };
    assert!(node.store.state().revision().0 > before.0 + 100);
    assert!(node.store.half_retention(retention).unwrap() < before);
}

#[tokio::test]
async fn one_full_disk_takes_a_compactions_own_revision_from_no_other_node() {
    let mut node = Manual::filled(3).await;
    node.delete_all();
    node.compact();
    let (store, deletion) = (node.store.clone(), node.store.state().revision());
    store.history.seal_through(deletion).unwrap();
    let bytes = store.history.disk_bytes();
    node.leave_free(0);
    store.measure_space().unwrap();
    for second in 0..3 {
        store.history.maintain(Duration::from_secs(second)).unwrap();
        store.relieve_disk().unwrap();
    }
    assert!(bytes > 0 && store.history.disk_bytes() == 0);
    assert_eq!(store.history.oldest(), deletion);
    assert_eq!(compaction_due(&store, Retention::default()).unwrap(), None);
}

/// A node on a full disk that has evicted all its segments, and still serves them from memory.
async fn node_with_evicted_history(size: usize) -> Manual {
    let mut node = Manual::filled(size).await;
    node.forget_history();
    node.overwrite(0..1);
    let history = &node.store.history;
    history.seal_through(history.head()).unwrap();
    while history.evict().unwrap().is_some() {}
    node.leave_free(0);
    node.store.measure_space().unwrap();
    node.store.relieve_disk().unwrap();
    assert_eq!((history.disk_bytes(), history.gaps()), (0, vec![]));
    node
}

#[tokio::test]
async fn evicted_history_is_written_again_when_the_disk_has_room() {
    let node = node_with_evicted_history(1).await;
    node.disk.set_capacity(None);
    node.store.measure_space().unwrap();
    node.store.relieve_disk().unwrap();
    node.store.history.forget_recent();
    assert_eq!(node.store.history.gaps(), []);
}

#[tokio::test]
async fn a_removal_does_not_count_on_history_that_is_only_in_memory() {
    let node = node_with_evicted_history(3).await;
    let store = &node.store;
    let others = Vec::from_iter(store.membership().voters().filter(|id| *id != store.id));
    let [leaving, staying] = others[..] else {
        panic!("there are three voters");
    };
    let is_allowed = || {
        let leaving = store.membership().member_of(leaving).unwrap();
        let mut check = HistoryCheck::for_removal(store, leaving);
        // The node also answers for the member that stays, so that the answer is encoded.
        check.handle_answer(HistoryCheck::ask(store, &node.peer(), staying));
        check.verdict(store).is_ok()
    };
    assert!(!is_allowed());
    node.disk.set_capacity(None);
    store.measure_space().unwrap();
    store.relieve_disk().unwrap();
    assert!(is_allowed());
}

#[tokio::test]
async fn a_start_on_a_disk_that_something_else_has_filled_drops_no_history() {
    let mut node = Manual::filled(3).await;
    node.overwrite(0..KEYS);
    node.tend();
    let node = node.restarted(0);
    node.leave_free(0);
    for _ in 0..2 {
        node.store.relieve_disk().unwrap();
        node.store.history.maintain(Duration::ZERO).unwrap();
    }
    assert!(node.store.history.gaps().is_empty());
}

#[tokio::test]
async fn a_run_may_lose_its_last_key_while_it_is_written_anew() {
    // Writing the second run takes longer than a checkpoint, and the first leaves no room for a whole one.
    const SECOND: std::ops::Range<usize> = 12_000..19_000;
    let mut node = Manual::filled(1).await;
    for numbers in [0..SECOND.start, SECOND] {
        node.apply(numbers.map(|number| put_value(number, 0)));
        node.forget_history();
        node.tend();
    }
    node.leave_free(0);
    node.store.measure_space().unwrap();
    node.leave_free(10 << 20);
    node.delete(SECOND.step_by(5));
    let step = |node: &mut Manual| {
        node.now += Duration::from_secs(10);
        node.checkpointer.step(&Peer(None), node.now).unwrap();
    };
    assert!((0..100).any(|_| {
        step(&mut node);
        node.checkpointer.is_merging()
    }));
    node.delete(SECOND);
    node.forget_history();
    node.store.history.maintain(node.now).unwrap();
    node.checkpoint().unwrap();
    assert_eq!(node.restarted(0).store.applied(), node.store.applied());
}

/// A lone node with no ballast or history, a log that is worth trimming, and a checkpoint of 0.4 MB under way.
async fn node_in_mid_checkpoint() -> Manual {
    let node = Manual::filled(1).await;
    let mut tuning = node.store.tuning.clone();
    tuning.log.segment_bytes = 1;
    let mut node = Manual::open(node.restarted(0).disk, tuning);
    node.store.load_all().unwrap();
    let _ = node.disk.remove("ballast");
    node.overwrite(0..KEYS);
    let history = &node.store.history;
    history.seal_through(history.head()).unwrap();
    while history.evict().unwrap().is_some() {}
    assert!(matches!(node.step_after(10), Progress::Busy));
    node
}

impl Manual {
    pub fn step_after(&mut self, seconds: u64) -> Progress {
        self.now += Duration::from_secs(seconds);
        let progress = self.checkpointer.step(&Peer(None), self.now).unwrap();
        self.store.measure_space().unwrap();
        progress
    }
}

#[tokio::test]
async fn the_log_has_a_checkpoints_room_only_while_that_would_not_fit() {
    // It runs out of room in its first write, or in its last.
    for free in [0, 400_000] {
        let mut node = node_in_mid_checkpoint().await;
        node.leave_free(free);
        while !matches!(node.step_after(0), Progress::Idle) {}
        assert!(!node.store.log.is_leaving_free(), "with {free} bytes");

        // As when a merge or history gives back what it took.
        node.leave_free(600_000);
        node.store.measure_space().unwrap();
        assert!(node.store.log.is_leaving_free(), "after {free} bytes");
        assert!((0..5).any(|_| matches!(node.step_after(1), Progress::Written(_))));
    }
}

#[tokio::test]
async fn a_checkpoint_that_fails_in_enough_room_keeps_that_until_the_log_waits() {
    for is_waiting in [false, true] {
        let mut node = node_in_mid_checkpoint().await;
        node.store.relieve_log(is_waiting).unwrap();
        // As when each try finds its room taken, and that is given back before the node looks.
        node.leave_free(0);
        node.disk.overstate_room(600_000);
        assert!(!(0..20).any(|_| matches!(node.step_after(20), Progress::Written(_))));
        assert_eq!(node.store.log.is_leaving_free(), !is_waiting);
    }
}

#[tokio::test]
async fn a_checkpoint_that_fails_in_its_index_leaves_no_run_behind() {
    let mut node = node_in_mid_checkpoint().await;
    let before = node.runs();
    // The new run is no larger than the one that it replaces.
    node.leave_free(before[0].1);
    assert!(!(0..5).any(|_| matches!(node.step_after(0), Progress::Written(_))));
    assert_eq!(node.runs()[..], before[..1]);
}

/// About the size of the index of [`node_with_a_large_index`]. It is four reserves.
const LARGE_INDEX: u64 = 1 << 20;

impl Manual {
    /// Adds a KiB to the index for each number, and no value.
    fn put_long_keys(&mut self, numbers: std::ops::Range<usize>) {
        self.apply(numbers.map(|number| {
            Op::Put(pb::PutRequest {
                key: format!("long{number:04}").repeat(128).into(),
                ..Default::default()
            })
        }));
    }

    fn refuses_puts_with(&self, free: u64) -> bool {
        self.leave_free(free);
        self.store.measure_space().unwrap();
        self.store.is_short_of_space()
    }
}

async fn node_with_a_large_index() -> Manual {
    let mut node = Manual::filled(1).await;
    node.put_long_keys(0..1024);
    node.tend();
    node
}

#[tokio::test]
async fn puts_leave_room_for_kept_values_and_for_the_growth_of_the_index() {
    let mut node = node_with_a_large_index().await;
    assert!(!node.refuses_puts_with(LARGE_INDEX * 5 / 4));
    node.apply((0..KEYS).map(keep_value));
    assert!(node.refuses_puts_with(LARGE_INDEX * 5 / 4));
    assert!(!node.refuses_puts_with(2 * LARGE_INDEX));
    node.put_long_keys(1024..1536);
    assert!(node.refuses_puts_with(2 * LARGE_INDEX));
}

#[tokio::test]
async fn history_leaves_room_for_a_large_index() {
    let mut node = node_with_a_large_index().await;
    node.delete(0..KEYS);
    let history = &node.store.history;
    assert!(!node.refuses_puts_with(LARGE_INDEX * 5 / 4));
    assert!(history.seal_through(history.head()).is_err());
    assert!(node.disk.available_bytes().unwrap() > LARGE_INDEX);
}

#[tokio::test]
async fn a_checkpoint_that_the_log_waits_for_goes_ahead_of_history_while_puts_still_fit() {
    let mut node = node_with_a_large_index().await;
    node.delete(0..KEYS);
    assert!(!node.refuses_puts_with(LARGE_INDEX * 5 / 4));
    // For a frame that is larger than the room that puts leave.
    node.store.relieve_log(true).unwrap();
    assert!((0..20).any(|_| {
        node.now += Duration::from_secs(10);
        let step = node.checkpointer.step(&Peer(None), node.now);
        matches!(step.unwrap(), Progress::Written(_))
    }));
}

#[tokio::test]
async fn puts_are_refused_until_the_ballast_fits_again() {
    let mut node = node_with_a_large_index().await;
    node.disk.remove("ballast").unwrap();
    assert!(node.refuses_puts_with(2 * LARGE_INDEX));
    assert!(!node.refuses_puts_with(LARGE_INDEX * 11 / 4));
    node.tend();
    assert!(node.disk.open("ballast").is_ok() && !node.store.is_short_of_space());
}

#[tokio::test]
async fn a_checkpoint_gets_the_room_of_history_if_the_store_fills_the_disk_or_the_log_waits() {
    for is_crowded in [false, true] {
        let mut node = node_with_a_large_index().await;
        node.disk.remove("ballast").unwrap();
        node.delete(0..KEYS);
        let history_bytes = node.store.history.disk_bytes();
        let writes = |node: &mut Manual| {
            assert!(node.refuses_puts_with(LARGE_INDEX * 3 / 4));
            (0..50).any(|_| matches!(node.step_after(10), Progress::Written(_)))
        };
        if is_crowded {
            let other = node.disk.create("other").unwrap();
            other.write(0, &vec![0; 8 << 20]).unwrap();
            assert!(!writes(&mut node));
            assert_eq!(node.store.history.disk_bytes(), history_bytes);
            node.store.relieve_log(true).unwrap();
        }
        assert!(writes(&mut node));
        assert!(node.store.history.disk_bytes() > history_bytes / 2);
    }
}

#[tokio::test]
async fn a_run_shrinks_in_place_beside_an_index_that_is_larger_than_the_reserve() {
    let mut node = node_with_a_large_index().await;
    let run_bytes = |node: &Manual| node.runs().iter().map(|(_, bytes)| bytes).sum::<u64>();
    let before = run_bytes(&node);
    node.delete((0..KEYS).step_by(6));
    node.forget_history();
    node.tend();
    assert!(run_bytes(&node) >= before);
    node.disk.remove("ballast").unwrap();
    assert!(node.refuses_puts_with(LARGE_INDEX + (100 << 10)));
    node.checkpoint().unwrap();
    assert!(run_bytes(&node) < before - before / 7);
}

#[tokio::test]
async fn what_an_older_build_has_sealed_is_not_aged_by_the_saved_clock() {
    const IDLE: Duration = Duration::from_secs(1000);
    let mut node = Manual::filled(1).await;
    for now in [Duration::ZERO, IDLE] {
        node.store.history.maintain(now).unwrap();
    }
    let saved = node.store.history.dates().unwrap();
    // Like an older build, it reads no dates.
    let _ = node.disk.remove("dates");
    node = node.restarted(0);
    assert!(node.load(&Peer(None)).unwrap());
    node.overwrite(0..KEYS);
    node.store
        .history
        .seal_through(node.store.history.head())
        .unwrap();
    let revision = node.store.history.head();

    let history = &node.restarted(0).store.history.clone();
    history.resume_dates(&saved);
    history.maintain(Duration::ZERO).unwrap();
    assert!(history.age_of(revision).unwrap() < IDLE / 2);
}

#[tokio::test]
async fn checkpoints_come_to_rest_while_only_the_logs_disk_is_full() {
    let mut node = Manual::filled(1).await;
    node.leave_free(0);
    node.store.measure_space().unwrap();
    // The node is still short of space, and the data folder has room.
    node.disk.set_capacity(None);
    node.delete(0..KEYS * 22 / 100);
    let written = (0..200).filter(|_| {
        node.now += Duration::from_secs(10);
        let step = node.checkpointer.step(&Peer(None), node.now);
        matches!(step.unwrap(), Progress::Written(_))
    });
    assert!((1..10).contains(&written.count()));
}

#[tokio::test]
async fn a_leader_fetches_history_without_asking_about_disks() {
    /// Each would last as long as a silent voter's time-out.
    struct NoCalls;
    impl Peers for NoCalls {
        fn open(&self, _: NodeId) -> std::io::Result<Box<dyn Call>> {
            panic!("a peer was called, though no history is missing");
        }
    }
    let mut leader = Manual::filled(3).await;
    leader.tend();
    compaction_due(&leader.store, Retention::default()).unwrap();
    (Backfiller::default().step(&leader.store, &NoCalls, leader.now)).unwrap();
}

#[tokio::test]
async fn compaction_by_count_waits_until_quiet_watches_can_have_been_told() {
    let mut node = Manual::filled(1).await;
    let retention = Retention {
        age: None,
        revisions: Some(10),
        disk_bytes: None,
    };
    let due_at = |node: &Manual, second| {
        (node.store.history.maintain(Duration::from_secs(second))).unwrap();
        let due = compaction_due(&node.store, retention).unwrap();
        due.map(|due| due.revision.0)
    };
    due_at(&node, 0);
    let told = node.store.half_retention(retention).unwrap().0;
    node.overwrite(0..100);
    assert!(due_at(&node, 2) <= Some(told));
    assert_eq!(due_at(&node, 6), Some(told));
    assert_eq!(due_at(&node, 8), Some(node.store.state().revision().0 - 10));
}

#[tokio::test]
async fn a_compaction_to_a_skipped_revision_names_one_that_can_be_watched_from() {
    let mut node = Manual::filled(1).await;
    let last = node.store.state().revision().0;
    node.skip_revisions();
    let resumed = node.store.state().revision();
    for (revision, start) in [(last + 1, last + 1), (last + 5, resumed.0)] {
        node.apply([Op::Compact(pb::CompactionRequest {
            revision,
            physical: false,
        })]);
        assert_eq!(node.store.history.oldest().0, start);
    }
}
