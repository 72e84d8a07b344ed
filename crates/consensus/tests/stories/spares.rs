//! On a quick network, only a majority syncs each busy entry at once.

use std::time::Duration;

use crate::cluster::*;

const TICK: Duration = Duration::from_micros(200);

/// Makes a busy round on `id`, checks that a majority has it on disk once it shows, and returns how
/// long that took.
#[track_caller]
fn write(cluster: &mut Cluster, id: u64) -> Duration {
    let (started, text) = (cluster.now, format!("{:?}", cluster.now));
    (0..3).for_each(|_| _ = cluster.propose(id, &text));
    while cluster.payloads(id).last() != Some(&text) {
        assert!(cluster.now < started + SECOND);
        cluster.step(TICK);
    }
    let applied = cluster.nodes[&id].applied.len();
    let holders = (1..=5).filter(|id| cluster.disks[id].entries.len() >= applied);
    assert!(holders.count() >= 3);
    cluster.now - started
}

/// How often each of `ids` syncs during a hundred writes.
fn syncs_in_writes(cluster: &mut Cluster, ids: &[u64]) -> Vec<usize> {
    cluster.nodes.values_mut().for_each(|node| node.syncs = 0);
    (0..100).for_each(|_| _ = write(cluster, 1));
    ids.iter().map(|id| cluster.nodes[id].syncs).collect()
}

#[test]
fn spares_apply_at_once_and_sync_rarely_but_soon() {
    let mut cluster = Cluster::new(5);
    let syncs = syncs_in_writes(&mut cluster, &[1, 2, 3, 4, 5]);
    assert!(syncs[..3].iter().all(|&syncs| syncs >= 100), "{syncs:?}");
    assert!(syncs[3..].iter().all(|&syncs| syncs <= 6), "{syncs:?}");
    assert_eq!(write(&mut cluster, 5), write(&mut cluster, 2));

    let logged = cluster.disks[&1].entries.len();
    cluster.run(25 * MS);
    assert!((cluster.disks.values()).all(|disk| disk.entries.len() >= logged));
}

#[test]
fn a_follower_that_stalls_delays_one_write_a_little_and_is_replaced() {
    let mut cluster = Cluster::new(5);
    syncs_in_writes(&mut cluster, &[]);
    let usual = write(&mut cluster, 1);
    cluster.node(2).disk_stalled = true;
    assert!(write(&mut cluster, 1) <= usual + 2 * MS);
    assert!((0..10).all(|_| write(&mut cluster, 1) == usual));
    let syncs = syncs_in_writes(&mut cluster, &[4, 5]);
    assert!(syncs[0] >= 100 && syncs[1] <= 6, "{syncs:?}");
}

#[test]
fn a_lone_write_is_synced_everywhere_at_once() {
    let mut cluster = Cluster::new(5);
    syncs_in_writes(&mut cluster, &[]);
    cluster.propose(1, "alone");
    (0..5).for_each(|_| cluster.step(TICK));
    let logged = cluster.core(1).last_index().0 as usize;
    assert!((cluster.disks.values()).all(|disk| disk.entries.len() == logged));
}

#[test]
fn a_spare_that_is_about_to_stop_writes_what_it_has_gathered() {
    let mut cluster = Cluster::new(5);
    syncs_in_writes(&mut cluster, &[]);
    assert!(cluster.disks[&5].entries.len() < cluster.disks[&1].entries.len());
    cluster.core(5).flush();
    (0..2).for_each(|_| cluster.step(TICK));
    assert_eq!(cluster.disks[&5].entries, cluster.disks[&1].entries);
}

#[test]
fn nobody_is_spare_where_commits_are_slow() {
    let mut cluster = Cluster::new(5);
    (1..=5).for_each(|id| cluster.node(id).sync_time = 2 * MS);
    let syncs = syncs_in_writes(&mut cluster, &[2, 3, 4, 5]);
    assert!(syncs.iter().all(|&syncs| syncs >= 99), "{syncs:?}");
}

#[test]
fn a_commit_that_is_a_little_slower_than_usual_calls_on_no_spare() {
    let mut cluster = Cluster::new(5);
    (1..=5).for_each(|id| cluster.node(id).sync_time = 3 * TICK);
    syncs_in_writes(&mut cluster, &[]);
    cluster.node(2).sync_time = 6 * TICK;
    let before = cluster.core(1).events().clone();
    write(&mut cluster, 1);
    assert_eq!(*cluster.core(1).events(), before);

    // If it stays so, a quicker follower takes its place.
    syncs_in_writes(&mut cluster, &[]);
    let syncs = syncs_in_writes(&mut cluster, &[2, 4]);
    assert!(syncs[0] <= 10 && syncs[1] >= 100, "{syncs:?}");
}
