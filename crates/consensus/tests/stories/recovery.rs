use std::time::Duration;

use tidewater_consensus::{Event, Grounds, MemberChange, Role};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::{add, change, remove};

/// Commits "a" on nodes 1 to 3 only, and returns node 3's disk from before.
pub fn write_on_a_bare_majority(cluster: &mut Cluster) -> Disk {
    let old = cluster.disks[&3].clone();
    cluster.separate(&[1, 2, 3], &[4, 5]);
    cluster.write(1, "a");
    cluster.run(5 * MS);
    old
}

#[test]
fn a_rolling_restart_of_followers_causes_no_election() {
    let mut cluster = Cluster::new(5);
    for id in 2..=5 {
        cluster.reboot(id);
        cluster.within(500 * MS, Cluster::all_serve);
    }
    assert_eq!(cluster.status(5).term.0, 1);
}

#[test]
fn all_five_restart_and_serve_within_half_a_second() {
    let mut cluster = Cluster::new(5);
    write_on_a_bare_majority(&mut cluster);
    cluster.cut.clear();
    (1..=5).for_each(|id| cluster.reboot(id));
    cluster.within(500 * MS, Cluster::all_serve);
    assert_eq!(cluster.payloads(5), ["a"]);
}

#[test]
fn three_processes_restart_while_two_stay_down() {
    let mut cluster = Cluster::new(5);
    cluster.write(1, "a");
    (4..=5).for_each(|id| cluster.stop(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.within(SECOND, Cluster::all_serve);
    assert!(cluster.saw(1, Event::Passed(Grounds::RestartNote)));
    assert_eq!(cluster.payloads(3), ["a"]);
}

#[test]
fn an_old_or_empty_disk_does_not_elect_a_node_that_missed_a_write() {
    for wiped in [false, true] {
        let mut cluster = Cluster::new(5);
        let old = write_on_a_bare_majority(&mut cluster);
        cluster.stop(1);
        cluster.restart_with(3, if wiped { Disk::empty() } else { old });
        cluster.cut.clear();
        // Node 2 has the write. It can tell only node 3 of it, and cannot send it.
        cluster.loses_entries.insert(2);
        cluster.separate(&[2], &[4, 5]);
        cluster.run(10 * SECOND);
        assert!(wiped || cluster.saw(3, Event::VoteWithheld));
        assert!(!cluster.status(3).serving);
        cluster.cut.clear();
        cluster.loses_entries.clear();
        cluster.within(3 * SECOND, Cluster::all_serve);
        assert_eq!(cluster.payloads(3), ["a"]);
    }
}

#[test]
fn an_empty_node_never_gives_up_waiting() {
    let mut cluster = Cluster::new(5);
    write_on_a_bare_majority(&mut cluster);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.restart_with(3, Disk::empty());
    cluster.cut.clear();
    cluster.run(30 * SECOND);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn time_spent_alone_does_not_count_as_waiting() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.separate(&[3], &[1, 2]);
    cluster.trusts_disks = true;
    cluster.restart_with(3, old);
    cluster.run(30 * SECOND);
    assert!(cluster.status(3).recovering);
    cluster.cut.retain(|(from, to)| *from < 3 || *to < 3);
    cluster.run(2 * SECOND);
    assert!(cluster.status(3).recovering);
}

#[test]
fn the_leader_sends_again_what_a_follower_has_lost() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.cut.clear();
    cluster.restart_with(3, old);
    cluster.within(SECOND, |cluster| cluster.status(3).serving);
    assert!(cluster.saw(1, Event::FollowerWentBackwards));
    assert_eq!(
        (cluster.payloads(3), cluster.status(3).term.0),
        (vec!["a".into()], 1)
    );
}

#[test]
fn an_acknowledgement_from_before_a_rollback_cannot_complete_a_majority() {
    let mut cluster = Cluster::new(5);
    let old = cluster.disks[&3].clone();
    // Node 3 acknowledges "a", and the copy for node 2 is slow.
    cluster.separate(&[1], &[4, 5]);
    cluster.delayed.insert((1, 2));
    cluster.propose(1, "a");
    cluster.run(10 * MS);
    // Node 3 forgets, and asks three nodes that have not seen "a".
    cluster.separate(&[1], &[3]);
    cluster.restart_with(3, old);
    cluster.run(500 * MS);
    cluster.delayed.clear();
    cluster.run(10 * MS);
    assert_eq!(
        cluster.payloads(1),
        ["a"],
        "committed on the strength of the lost copy"
    );
    cluster.stop(1);
    cluster.separate(&[2], &[4, 5]);
    cluster.run(10 * SECOND);
    cluster.cut.clear();
    cluster.write(4, "b");
    assert_eq!(cluster.payloads(4), ["a", "b"]);
}

#[test]
fn a_floor_that_only_a_dead_node_reaches_is_given_up() {
    let mut cluster = Cluster::new(5);
    cluster.separate(&[1], &[2, 3, 4, 5]);
    cluster.propose(1, "never committed");
    cluster.run(5 * MS);
    cluster.cut.clear();
    (1..=5).for_each(|id| cluster.reboot(id));
    cluster.run(20 * MS);
    cluster.stop(1);
    cluster.within(8 * SECOND, Cluster::all_serve);
}

#[test]
fn a_copy_that_kept_its_incarnation_never_goes_ahead_with_a_bare_majority() {
    let mut cluster = Cluster::new(5);
    let old = write_on_a_bare_majority(&mut cluster);
    (1..=2).for_each(|id| cluster.stop(id));
    cluster.trusts_disks = true;
    cluster.restart_with(
        3,
        Disk {
            copied: true,
            ..old
        },
    );
    cluster.core(3).vouch();
    cluster.cut.clear();
    cluster.run(10 * SECOND);
    assert_eq!(cluster.leader(), None);
    (1..=2).for_each(|id| cluster.start(id));
    cluster.within(3 * SECOND, |cluster| cluster.payloads(3) == ["a"]);
}

#[test]
fn a_log_without_its_checkpoint_keeps_its_entries_and_its_vote() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    cluster.run(5 * MS);
    cluster.trim(2);
    cluster.stop(3);
    cluster.write(1, "b");
    cluster.stop(1);
    // Node 2 has the only log with "b", and node 3 the only state to put under it.
    cluster.disks.get_mut(&2).unwrap().lacks_checkpoint = true;
    cluster.snapshots_stalled = true;
    (2..=3).for_each(|id| cluster.start(id));
    cluster.run(6 * SECOND);
    assert_eq!(cluster.leader(), None);
    cluster.snapshots_stalled = false;
    cluster.within(5 * SECOND, Cluster::all_serve);
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn logs_that_all_lack_their_checkpoints_wait_for_them() {
    let mut cluster = Cluster::new(3);
    cluster.write(1, "a");
    cluster.run(5 * MS);
    (1..=3).for_each(|id| cluster.trim(id));
    cluster.write(1, "b");
    for lacking in [true, false] {
        for id in 1..=3 {
            cluster.disks.get_mut(&id).unwrap().lacks_checkpoint = lacking;
            cluster.start(id);
        }
        cluster.run(10 * SECOND);
        assert_eq!(cluster.leader().is_none(), lacking);
    }
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn a_disk_from_an_earlier_cluster_with_the_same_ids_is_kept_out() {
    let mut earlier = Cluster::new(3);
    (0..50).for_each(|n| _ = earlier.write(1, &format!("earlier {n}")));
    let mut cluster = Cluster {
        starts: 1000,
        ..Cluster::stopped(3)
    };
    cluster.membership.lineage = 2;
    (1..=3).for_each(|id| cluster.start(id));
    cluster.write(1, "a");

    let ours = std::mem::replace(&mut cluster.membership, earlier.membership);
    cluster.restart_with(3, earlier.disks[&3].clone());
    cluster.membership = ours;
    cluster.run(5 * SECOND);
    assert_eq!(
        (cluster.status(3).role, cluster.status(3).serving),
        (Role::Foreign, false)
    );
    cluster.write(1, "b");
    assert_eq!(
        (cluster.payloads(1), cluster.status(1).term.0),
        (vec!["a".into(), "b".into()], 1)
    );
}

#[test]
fn two_old_disks_on_running_machines_do_not_vouch_for_each_other() {
    let mut cluster = Cluster::new(5);
    let second = cluster.disks[&2].clone();
    let third = write_on_a_bare_majority(&mut cluster);
    cluster.cut.clear();
    cluster.separate(&[1], &[2, 3, 4, 5]);
    cluster.disks.extend([(2, second), (3, third)]);
    (2..=3).for_each(|id| cluster.start(id));
    cluster.run(10 * SECOND);
    assert_eq!(cluster.leader(), None);
    cluster.cut.clear();
    cluster.within(3 * SECOND, |cluster| cluster.payloads(2) == ["a"]);
}

#[test]
fn answers_to_an_earlier_start_do_not_count() {
    let mut cluster = Cluster::new(5);
    cluster.reboot(3);
    cluster.delayed.extend([1, 2, 4, 5].map(|peer| (peer, 3)));
    cluster.run(20 * MS);
    let answers = cluster.in_flight.clone();
    cluster.delayed.clear();
    cluster.run(MS);
    assert!(cluster.saw(3, Event::Passed(Grounds::Everyone)));
    cluster.within(SECOND, Cluster::all_serve);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.cut.clear();
    cluster.cut.extend([1, 2, 4, 5].map(|peer| (3, peer)));
    cluster.restart_with(3, old);
    cluster.in_flight = answers;
    cluster.run(SECOND);
    assert!(!cluster.saw(3, Event::Passed(Grounds::Everyone)));
    assert!(cluster.status(3).recovering);
}

/// Node 2 stands in term 2, unheard by all but node 3, which votes for it and then forgets.
fn forget_a_vote(cluster: &mut Cluster) {
    let old = cluster.disks[&3].clone();
    cluster.separate(&[1], &[2, 3, 4]);
    (2..=4).for_each(|id| cluster.core(id).handle_unreachable(NodeId(1)));
    cluster.within(2 * SECOND, |cluster| cluster.status(2).term.0 == 2);
    cluster.separate(&[2], &[5]);
    cluster.delayed.insert((2, 4));
    cluster.within(10 * MS, |cluster| cluster.disks[&3].state.term.0 == 2);
    cluster.run(2 * MS);
    cluster.cut.clear();
    cluster.separate(&[2], &[1, 3, 5]);
    cluster.restart_with(3, old);
}

#[test]
fn a_forgotten_vote_for_an_unheard_candidate_is_not_cast_again() {
    let mut cluster = Cluster::new(5);
    forget_a_vote(&mut cluster);
    cluster.within(SECOND, |cluster| {
        cluster.saw(3, Event::Passed(Grounds::Leader))
    });
    cluster.run(MS);
    let state = cluster.disks[&3].state;
    assert_eq!(
        (state.term.0, state.vote),
        (2, Some(NodeId(3))),
        "it abstains in term 2"
    );
}

#[test]
fn witnesses_also_meet_the_majority_that_committed_the_last_change() {
    let mut cluster = Cluster::new(5);
    cluster.run(200 * MS);
    let (old, before) = (cluster.disks[&3].clone(), cluster.core(1).last_index().0);
    cluster.core(1).propose_change(remove(2)).unwrap();
    cluster.propose(1, "a");
    // Everyone answers the roll call. The change and the write then commit together, without 4 and 5.
    cluster.within(10 * MS, |cluster| {
        cluster.nodes[&1].core.last_index().0 == before + 2
    });
    cluster.separate(&[1, 2, 3], &[4, 5]);
    (2..=3).for_each(|id| cluster.node(id).disk_stalled = true);
    cluster.run(10 * MS);
    (2..=3).for_each(|id| cluster.node(id).disk_stalled = false);
    cluster.within(10 * MS, |cluster| cluster.status(2).role != Role::Follower);
    assert_eq!(cluster.payloads(1), ["a"]);
    // The leader's heartbeats reach everyone, and must not say that the change has settled.
    cluster.loses_entries.insert(1);
    cluster.run(5 * MS);
    cluster.cut.clear();
    cluster.run(200 * MS);
    cluster.loses_entries.clear();
    // Of the four voters that are left, only node 1 still has the write.
    cluster.restart_with(3, old);
    cluster.cut.clear();
    cluster.separate(&[1], &[2, 3, 4, 5]);
    cluster.run(12 * SECOND);
    assert_eq!(cluster.leader(), None);
    cluster.cut.clear();
    cluster.within(3 * SECOND, |cluster| cluster.payloads(4) == ["a"]);
}

/// Has node 1 find strangers at these voters' URLs for that long. Returns whether it ever takes
/// itself for the stranger.
fn meet_strangers_at(cluster: &mut Cluster, voters: &[u64], time: Duration) -> bool {
    (0..time.as_millis() / 50).any(|_| {
        for &voter in voters {
            let stranger = tidewater_consensus::Occupant {
                id: NodeId(99),
                member: NodeId(voter),
                lineage: 99,
            };
            cluster.core(1).handle_occupant(stranger.member, stranger);
        }
        cluster.run(50 * MS);
        cluster.status(1).role == Role::Foreign
    })
}

#[test]
fn strangers_that_come_and_go_in_turn_outnumber_nobody() {
    for gap in [Duration::ZERO, 3 * SECOND] {
        let mut cluster = Cluster::new(3);
        cluster.stop(2);
        cluster.stop(3);
        assert!(!meet_strangers_at(&mut cluster, &[2], 3 * SECOND));
        cluster.run(gap);
        assert!(!meet_strangers_at(&mut cluster, &[3], 3 * SECOND));
        assert!(meet_strangers_at(&mut cluster, &[2, 3], 3 * SECOND));
    }
}

#[test]
fn a_restored_clusters_only_voter_on_the_wrong_disk_outnumbers_nobody() {
    let mut cluster = Cluster::stopped(5);
    for (id, seat) in &mut cluster.membership.members {
        (seat.learner, seat.awaits_vote) = (id.0 != 5, id.0 != 5);
    }
    cluster.start(1);
    assert!(!meet_strangers_at(&mut cluster, &[5], 5 * SECOND));
    assert!(!meet_strangers_at(&mut cluster, &[4, 5], 5 * SECOND));
    assert!(meet_strangers_at(&mut cluster, &[3, 4, 5], 3 * SECOND));
}

#[test]
fn a_node_that_was_down_while_the_voters_changed_is_not_outnumbered_at_their_old_urls() {
    let mut cluster = Cluster::new(3);
    let founders = cluster.membership.clone();
    cluster.stop(1);
    cluster.write(2, "a");
    for id in 4..=7 {
        change(&mut cluster, 2, add(id, true)).unwrap();
        cluster.start(id);
        cluster.within(3 * SECOND, Cluster::is_whole);
        change(&mut cluster, 2, MemberChange::Promote { id: NodeId(id) }).unwrap();
    }
    for id in [3, 2] {
        cluster.run(SECOND);
        let removal = MemberChange::Remove {
            id: NodeId(id),
            checked: None,
        };
        change(&mut cluster, 4, removal).unwrap();
        cluster.run(SECOND);
        cluster.stop(id);
    }
    let current = std::mem::replace(&mut cluster.membership, founders);
    cluster.start(1);
    cluster.membership = current;
    // Its own dialling finds the strangers before the voters have dialled it again.
    cluster.separate(&[1], &[4, 5, 6, 7]);
    assert!(!meet_strangers_at(&mut cluster, &[2, 3], SECOND));
    cluster.cut.clear();
    assert!(!meet_strangers_at(&mut cluster, &[2, 3], 5 * SECOND));
    assert!(cluster.status(1).serving);
}

/// Node 1 logs a write that reaches only `holders`, and steps down.
fn strand_a_write(cluster: &mut Cluster, holders: &[u64]) {
    let others = Vec::from_iter((2..=5).filter(|id| !holders.contains(id)));
    cluster.write(1, "a");
    cluster.run(5 * MS);
    cluster.separate(&[1], &others);
    cluster.propose(1, "never committed");
    cluster.run(2 * SECOND);
}

#[test]
fn what_a_leader_failed_to_commit_sets_no_floor() {
    for holders in [&[][..], &[5]] {
        let mut cluster = Cluster::new(5);
        cluster.stop(2);
        cluster.separate(&[5], &[3, 4]);
        strand_a_write(&mut cluster, holders);
        cluster.cut.retain(|(from, to)| *from != 2 && *to != 2);
        // Node 2 hears those who hold the write, and is their only way to a majority.
        cluster.separate(&[1], &[5]);
        cluster.loses_entries.extend([1, 5]);
        cluster.reboot(2);
        cluster.write(3, "b");
        assert_eq!(cluster.payloads(3), ["a", "b"]);
    }
}

#[test]
fn what_only_a_stalled_disks_memory_holds_sets_no_floor() {
    for stalled in [1, 3] {
        let mut cluster = Cluster::new(3);
        cluster.write(1, "a");
        cluster.run(5 * MS);
        (1..=3).for_each(|id| cluster.node(id).disk_stalled = true);
        cluster.propose(1, "never committed");
        cluster.run(5 * MS);
        (1..=3)
            .filter(|id| *id != stalled)
            .for_each(|id| cluster.stop(id));
        cluster.run(2 * SECOND);
        (1..=3)
            .filter(|id| *id != stalled)
            .for_each(|id| cluster.reboot(id));
        cluster.write(2, "b");
        assert_eq!(cluster.payloads(2), ["a", "b"]);
    }
}

#[test]
fn a_write_that_a_stalled_node_shares_with_a_rolled_back_one_is_waited_for() {
    for (stalled, rolled_back) in [(1, 2), (2, 1)] {
        let mut cluster = Cluster::new(3);
        cluster.run(5 * MS);
        let old = cluster.disks[&rolled_back].clone();
        cluster.stop(3);
        cluster.write(1, "a");
        cluster.node(stalled).disk_stalled = true;
        cluster.propose(1, "may commit");
        cluster.cut.insert((2, 1));
        cluster.run(5 * MS);
        cluster.stop(rolled_back);
        cluster.run(2 * SECOND);
        cluster.cut.clear();
        cluster.loses_entries.insert(stalled);
        cluster.restart_with(rolled_back, old);
        cluster.reboot(3);
        cluster.run(15 * SECOND);
        assert_eq!(cluster.leader(), None);
        cluster.loses_entries.clear();
        cluster.node(stalled).disk_stalled = false;
        cluster.within(25 * SECOND, Cluster::all_serve);
        assert_eq!(cluster.payloads(3)[0], "a");
    }
}

/// Node 2 cannot tell this from a write that it committed with nodes 1 and 5, and has forgotten.
#[test]
fn a_write_that_its_only_holder_cannot_send_is_waited_for_until_that_node_stops() {
    let mut cluster = Cluster::new(5);
    cluster.stop(2);
    cluster.separate(&[5], &[3, 4]);
    strand_a_write(&mut cluster, &[5]);
    cluster.stop(1);
    let copy = Disk {
        copied: true,
        ..cluster.disks[&5].clone()
    };
    cluster.restart_with(5, copy);
    cluster.loses_entries.insert(5);
    cluster.cut.clear();
    cluster.reboot(2);
    cluster.run(15 * SECOND);
    assert_eq!(cluster.leader(), None);
    cluster.stop(5);
    cluster.run(2 * SECOND);
    assert!(cluster.core(2).survey_wait().is_some());
    cluster.core(2).vouch();
    cluster.write(3, "b");
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}
