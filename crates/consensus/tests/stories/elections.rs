use std::time::Duration;

use tidewater_consensus::{Event, Role, TransferError};
use tidewater_wire::NodeId;

use crate::cluster::*;

#[test]
fn a_lone_voter_serves_at_once() {
    let mut cluster = Cluster::stopped(1);
    cluster.start(1);
    cluster.within(10 * MS, Cluster::all_serve);
    cluster.write(1, "a");
}

#[test]
fn writes_resume_just_after_one_election_timeout() {
    let mut cluster = Cluster::new(5);
    cluster.stop(1);
    assert!(cluster.write(4, "a") < 1100 * MS);
    assert_eq!(cluster.status(4).term.0, 2, "the first election succeeded");
}

#[test]
fn a_reset_connection_shortens_the_wait() {
    let mut cluster = Cluster::new(5);
    cluster.stop(1);
    cluster.run(MS);
    (2..=5).for_each(|id| cluster.core(id).handle_unreachable(NodeId(1)));
    assert!(cluster.write(4, "a") < 400 * MS);
}

#[test]
fn the_next_in_turn_stands_if_the_first_is_behind() {
    let mut cluster = Cluster::new(5);
    cluster.separate(&[1], &[2]);
    cluster.write(1, "a");
    cluster.stop(1);
    assert!(cluster.write(4, "b") < 1500 * MS);
}

#[test]
fn a_follower_cut_off_in_either_direction_causes_no_election() {
    for cut in [
        vec![(1, 2)],
        vec![(2, 1)],
        vec![(1, 2), (2, 1), (1, 3), (3, 1)],
    ] {
        let mut cluster = Cluster::new(5);
        cluster.cut.extend(cut);
        cluster.run(10 * SECOND);
        assert!(!cluster.status(2).serving, "its clients must move");
        cluster.cut.clear();
        cluster.within(SECOND, Cluster::all_serve);
        assert_eq!((cluster.leader(), cluster.status(2).term.0), (Some(1), 1));
    }
}

#[test]
fn a_leader_that_hears_nothing_is_replaced_once() {
    let mut cluster = Cluster::new(5);
    cluster.cut.extend((2..=5).map(|id| (id, 1)));
    cluster.run(20 * SECOND);
    assert!(cluster.saw(1, Event::MajorityLost));
    assert_eq!(cluster.status(3).term.0, 2);
    cluster.write(3, "a");
}

#[test]
fn a_leader_with_a_stalled_disk_gives_way_and_writes_go_on() {
    let mut cluster = Cluster::new(5);
    cluster.node(1).disk_stalled = true;
    for n in 0..400 {
        assert!(cluster.write(3, &n.to_string()) < 50 * MS);
    }
    assert_eq!(cluster.status(1).role, Role::Follower);
}

#[test]
fn a_stall_of_every_disk_causes_no_election() {
    let mut cluster = Cluster::new(5);
    (1..=5).for_each(|id| cluster.node(id).disk_stalled = true);
    cluster.run(5 * SECOND);
    (1..=5).for_each(|id| cluster.node(id).disk_stalled = false);
    cluster.write(2, "a");
    assert_eq!(cluster.status(2).term.0, 1);
}

/// Five voters after 20 s of writes. Their syncs take nearly the same time, so they drift apart.
fn busy_on_slow_disks(sync_time: Duration) -> Cluster {
    let mut cluster = Cluster::new(5);
    for id in 1..=5 {
        cluster.node(id).sync_time = sync_time - 7 * MS * id as u32;
    }
    for n in 0..400 {
        cluster.propose(3, &n.to_string());
        cluster.run(50 * MS);
    }
    cluster
}

#[test]
fn disks_that_are_all_slow_cause_no_election() {
    for sync_time in [600 * MS, 800 * MS, 2 * SECOND] {
        let cluster = busy_on_slow_disks(sync_time);
        assert!(!cluster.saw(1, Event::DiskStalled), "at {sync_time:?}");
        assert_eq!(cluster.status(3).term.0, 1, "at {sync_time:?}");
    }
}

#[test]
fn a_leader_whose_log_begins_a_segment_on_a_disk_like_the_others_stays() {
    let sync_time = 200 * MS;
    let mut cluster = busy_on_slow_disks(sync_time);
    cluster.node(1).disk_stalled = true;
    for n in 0..6 {
        cluster.propose(3, &n.to_string());
        cluster.run(sync_time);
    }
    assert!(!cluster.saw(1, Event::DiskStalled));
    cluster.propose(3, "more");
    cluster.within(2 * SECOND, |cluster| cluster.saw(1, Event::DiskStalled));
}

#[test]
fn a_leader_stays_if_the_other_disks_stall_one_entry_after_its_own() {
    let mut cluster = Cluster::new(5);
    cluster.node(1).disk_stalled = true;
    cluster.write(3, "a");
    cluster.run(150 * MS);
    (2..=5).for_each(|id| cluster.node(id).disk_stalled = true);
    cluster.propose(3, "b");
    cluster.run(3 * SECOND);
    (1..=5).for_each(|id| cluster.node(id).disk_stalled = false);
    cluster.write(3, "c");
    assert!(!cluster.saw(1, Event::DiskStalled));
    assert_eq!((cluster.leader(), cluster.status(3).term.0), (Some(1), 1));
}

#[test]
fn a_leader_whose_disk_alone_is_slow_gives_way() {
    let mut cluster = Cluster::new(5);
    cluster.node(1).sync_time = 1200 * MS;
    cluster.write(3, "a");
    cluster.within(1100 * MS, |cluster| cluster.leader() > Some(1));
}

#[test]
fn a_failover_on_slow_disks_takes_one_election() {
    for sync_time in [300 * MS, SECOND, 2 * SECOND, 4 * SECOND] {
        let mut cluster = busy_on_slow_disks(sync_time);
        cluster.stop(1);
        cluster.within(SECOND + 5 * sync_time, |cluster| cluster.leader().is_some());
        cluster.run(5 * sync_time);
        assert_eq!(cluster.status(4).term.0, 2, "at {sync_time:?}");
    }
}

#[test]
fn voters_whose_slow_syncs_end_together_do_not_split_the_vote() {
    for (voters, sync_time) in [(3, SECOND), (5, SECOND), (5, 2 * SECOND)] {
        let mut cluster = Cluster::new(voters);
        (1..=voters).for_each(|id| cluster.node(id).sync_time = sync_time);
        for n in 0..200 {
            cluster.propose(1, &n.to_string());
            cluster.run(50 * MS);
        }
        cluster.stop(1);
        cluster.within(SECOND + 5 * sync_time, |cluster| cluster.leader().is_some());
        assert_eq!(cluster.status(2).term.0, 2, "{voters} at {sync_time:?}");
    }
}

#[test]
fn a_pause_of_every_node_causes_no_election() {
    let mut cluster = Cluster::new(5);
    cluster.now += 60 * SECOND;
    cluster.write(2, "a");
    assert_eq!(cluster.status(2).term.0, 1);
}

#[test]
fn leadership_moves_to_the_voter_asked_for() {
    let mut cluster = Cluster::new(5);
    assert_eq!(
        cluster.core(2).transfer_leadership(Some(NodeId(3))),
        Err(TransferError::NotLeader)
    );
    assert_eq!(
        cluster.core(1).transfer_leadership(Some(NodeId(9))),
        Err(TransferError::NotAVoter)
    );
    cluster
        .core(1)
        .transfer_leadership(Some(NodeId(4)))
        .unwrap();
    assert!(cluster.write(2, "a") < 50 * MS);
    assert_eq!(cluster.leader(), Some(4));
}

#[test]
fn a_vote_counts_only_once_it_is_synced() {
    let mut cluster = Cluster::new(3);
    cluster.stop(1);
    cluster.within(2 * SECOND, |cluster| cluster.status(2).term.0 == 2);
    cluster.node(3).disk_stalled = true;
    cluster.run(100 * MS);
    assert_eq!(cluster.leader(), None);
    cluster.node(3).disk_stalled = false;
    cluster.within(10 * MS, |cluster| cluster.leader() == Some(2));
}
