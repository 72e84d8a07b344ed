//! Disks that are small, or that something else has filled. Sizes are a 256th of the real ones.

use std::time::{Duration, Instant};

use tidewater_node::{Node, machine::Tuning};
use tidewater_state::Op;
use tidewater_storage::{Disk, HistoryOptions, LogOptions};
use tidewater_wire::{KeyRange, errors, pb};

use crate::support::*;

const SCALE: u64 = 256;
const MIB: u64 = (1 << 20) / SCALE;

async fn start(size: usize, disk_bytes: Option<u64>) -> Cluster {
    Cluster::start_members(size, |member| {
        let real = Tuning::default();
        member.tuning = Tuning {
            checkpoint_work: real.checkpoint_work / SCALE,
            log_bytes: real.log_bytes / SCALE,
            reserve_bytes: real.reserve_bytes / SCALE,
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
