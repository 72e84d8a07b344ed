//! After a write has been lost, the node that still has it neither serves it nor loses it.

use tidewater_consensus::{Event, Role};

use crate::cluster::*;

/// Nodes 1 and 2 commit "lost" after so many more elections. Then node 2 is rolled back while
/// node 1 is down, and goes on with node 3, since the operator trusts its disk.
fn lose_a_write(cluster: &mut Cluster, elections: usize) {
    cluster.run(5 * MS);
    let old = cluster.disks[&2].clone();
    cluster.stop(3);
    for _ in 0..elections {
        (1..=2).for_each(|id| cluster.start(id));
        cluster.within(5 * SECOND, |cluster| cluster.leader().is_some());
    }
    cluster.write(1, "lost");
    cluster.run(500 * MS);
    cluster.stop(1);
    cluster.stop(REPLICA);
    cluster.in_flight.clear();
    cluster.trusts_disks = true;
    cluster.restart_with(2, old);
    cluster.start(3);
    cluster.write(2, "kept");
}

fn assert_stops_unheard(cluster: &mut Cluster, id: u64) {
    let before = cluster.disks[&id].entries.clone();
    cluster.start(id);
    cluster.within(10 * SECOND, |cluster| {
        assert!(!cluster.status(id).serving);
        cluster.status(id).role == Role::Diverged
    });
    assert_eq!(cluster.disks[&id].entries, before);
    cluster.stop(id);
    cluster.write(2, "later");
    assert_eq!(cluster.payloads(2), ["kept", "later"]);
}

#[test]
fn a_node_with_a_lost_write_stops_whether_its_term_is_lower_repeated_or_higher() {
    for elections in 0..3 {
        for trimmed in [false, true] {
            let mut cluster = Cluster::new(3);
            lose_a_write(&mut cluster, elections);
            if trimmed {
                cluster.run(3 * SECOND);
                (2..=3).for_each(|id| cluster.trim(id));
            }
            assert_stops_unheard(&mut cluster, 1);
        }
    }
}

/// The leader can then name no entry that this node has, and must not take its word for any.
#[test]
fn a_node_that_has_trimmed_past_the_end_of_the_leaders_log_stops() {
    let mut cluster = Cluster::new(3);
    cluster.run(5 * MS);
    let old = cluster.disks[&2].clone();
    cluster.stop(3);
    for number in 0..300 {
        cluster.write(1, &format!("lost {number}"));
    }
    cluster.run(500 * MS);
    cluster.trim(1);
    cluster.run(5 * MS);
    cluster.stop(1);
    cluster.in_flight.clear();
    cluster.trusts_disks = true;
    cluster.restart_with(2, old);
    cluster.start(3);
    cluster.write(2, "kept");
    assert_stops_unheard(&mut cluster, 1);
}

#[test]
fn a_replica_with_a_lost_write_stops() {
    for elections in 0..3 {
        let mut cluster = Cluster::new(3);
        cluster.start(REPLICA);
        cluster.within(SECOND, Cluster::all_serve);
        lose_a_write(&mut cluster, elections);
        assert_stops_unheard(&mut cluster, REPLICA);
    }
}

#[test]
fn a_node_with_entries_that_never_committed_just_follows() {
    let mut cluster = Cluster::new(3);
    cluster.separate(&[1], &[2, 3]);
    cluster.propose(1, "never committed");
    cluster.run(5 * MS);
    cluster.stop(1);
    cluster.write(2, "a");
    (2..=3).for_each(|id| cluster.trim(id));
    cluster.cut.clear();
    cluster.start(1);
    cluster.within(3 * SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(1), ["a"]);
}

#[test]
fn an_abandoned_history_in_a_later_term_sets_no_floor_after_a_blackout() {
    let mut cluster = Cluster::new(3);
    lose_a_write(&mut cluster, 3);
    cluster.run(500 * MS);
    (1..=3).for_each(|id| cluster.reboot(id));
    cluster.write(2, "later");
    assert_eq!(cluster.payloads(2), ["kept", "later"]);
    cluster.within(SECOND, |cluster| cluster.status(1).role == Role::Diverged);
}

/// Only node 3 knows that the kept history committed, which is too few to lower node 2's floor.
#[test]
fn an_abandoned_history_is_not_copied_over_the_kept_one() {
    let mut cluster = Cluster::new(3);
    lose_a_write(&mut cluster, 3);
    cluster.run(500 * MS);
    (2..=3).for_each(|id| cluster.stop(id));
    let kept = cluster.disks[&2].entries.clone();
    cluster.disks.get_mut(&2).unwrap().state.commit.0 = 1;
    // Node 1 lacks its checkpoint, and so cannot stand.
    let abandoned = cluster.disks.get_mut(&1).unwrap();
    (abandoned.trimmed, abandoned.lacks_checkpoint) = (1, true);
    cluster.snapshots_stalled = true;
    (1..=2).for_each(|id| cluster.reboot(id));
    cluster.start(3);
    cluster.run(10 * SECOND);
    assert_eq!(cluster.disks[&2].entries, kept);
    assert!(cluster.saw(2, Event::VoteWithheld));
}
