//! Nodes that answer heartbeats, and whose work does not move.

use std::time::Duration;

use tidewater_consensus::{Limits, MemberChange, Refusal};
use tidewater_flow::sealing::Unsealed;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::{add, remove, verdict};
use crate::pipes::{Pipe, Pipes};

fn settled(voters: u64) -> Cluster {
    let limits = Limits {
        queue: 2 << 20,
        ..Limits::default()
    };
    let mut cluster = Cluster::with_limits(voters, limits);
    cluster.run(4 * SECOND);
    cluster
}

fn stall_apply(cluster: &mut Cluster, id: u64, is_stalled: bool) {
    cluster.node(id).apply_stalled = is_stalled;
    cluster.node(id).report_applied();
}

#[test]
fn a_leader_that_cannot_apply_gives_way_to_one_that_can() {
    let mut cluster = settled(5);
    for id in [1, 4, 5] {
        stall_apply(&mut cluster, id, true);
    }
    for n in 0..60 {
        cluster.write(2, &format!("{n:60000}"));
        cluster.run(100 * MS);
    }
    assert!(matches!(cluster.leader(), Some(2 | 3)));
    assert_eq!(cluster.status(2).term.0, 2);
}

#[test]
fn leadership_does_not_go_round_if_every_node_applies_as_slowly() {
    // Each waits for 6 s in every 9, the leader first. Far apart, the first time looks like a fault.
    for (apart, terms) in [(4, 1), (25, 2)] {
        let mut cluster = settled(3);
        for tenth in 0..900 {
            for id in 1..=3 {
                let since = u64::checked_sub(tenth, id * apart);
                stall_apply(&mut cluster, id, since.is_some_and(|since| since % 90 < 60));
            }
            cluster.run(100 * MS);
        }
        assert!(cluster.status(2).term.0 <= terms);
    }
}

#[test]
fn a_leader_stays_if_the_others_wait_as_long_for_their_seals() {
    let mut cluster = settled(3);
    stall_apply(&mut cluster, 1, true);
    for _ in 0..500 {
        for id in 1..=3 {
            cluster.core(id).observe_sealing(|| Unsealed {
                is_due: true,
                ..Unsealed::default()
            });
        }
        cluster.run(20 * MS);
    }
    assert_eq!(cluster.status(2).term.0, 1);
}

#[test]
fn a_voter_that_cannot_apply_is_the_last_to_succeed() {
    for is_planned in [true, false] {
        for (stuck, sound) in [(2, 3), (3, 2)] {
            let mut cluster = settled(3);
            stall_apply(&mut cluster, stuck, true);
            cluster.run(2500 * MS);
            match is_planned {
                true => cluster.core(1).transfer_leadership(None).unwrap(),
                false => cluster.stop(1),
            }
            cluster.within(2 * SECOND, |cluster| cluster.leader() > Some(1));
            assert_eq!(cluster.leader(), Some(sound));
        }
    }
}

#[test]
fn a_voter_that_cannot_apply_is_elected_if_only_it_can_be() {
    let mut cluster = settled(3);
    stall_apply(&mut cluster, 2, true);
    cluster.run(2500 * MS);
    cluster.separate(&[1], &[3]);
    cluster.write(1, "a");
    cluster.stop(1);
    cluster.write(3, "b");
    assert_eq!(cluster.payloads(3), ["a", "b"]);
}

#[test]
fn a_leader_whose_links_lose_only_large_messages_gives_way() {
    for (voters, largest) in [(3, 1400), (5, 1400), (3, 100_000)] {
        for (is_outbound, via) in [(true, vec![1]), (false, Vec::from_iter(2..=voters))] {
            let mut cluster = settled(voters);
            let mut pipes = Pipes::new(|from, to| match if is_outbound { from } else { to } {
                1 => Pipe::Narrow(largest),
                _ => Pipe::Perfect,
            });
            for id in via {
                cluster.propose(id, &"x".repeat(largest));
            }
            pipes.run(&mut cluster, 4 * SECOND);
            cluster.propose(2, "small");
            pipes.run(&mut cluster, 100 * MS);
            assert!(cluster.payloads(3).contains(&"small".into()));
        }
    }
}

#[test]
fn a_leader_gives_way_if_its_followers_large_writes_are_lost_in_turn() {
    let mut cluster = settled(3);
    let mut pipes = Pipes::new(|_, to| match to {
        1 => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    for id in 2..=3 {
        cluster.propose(id, &"x".repeat(4000));
        pipes.run(&mut cluster, 1800 * MS);
    }
    pipes.run(&mut cluster, SECOND);
    assert_eq!(cluster.payloads(2).len(), 2);
}

#[test]
fn a_leader_stays_if_a_minority_loses_large_messages() {
    let mut cluster = settled(5);
    let mut pipes = Pipes::new(|from, to| match from.max(to) {
        4.. => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    (1..=5).for_each(|id| _ = cluster.propose(id, &"x".repeat(4000)));
    pipes.run(&mut cluster, 15 * SECOND);
    assert_eq!(
        (cluster.status(2).term.0, cluster.payloads(2).len()),
        (1, 3)
    );
}

#[test]
fn a_leader_stays_on_links_that_are_slow_but_move() {
    let mut cluster = settled(3);
    let mut pipes = Pipes::new(|_, _| Pipe::BytesPerSecond(20_000));
    (1..=3).for_each(|id| _ = cluster.propose(id, &"x".repeat(120_000)));
    pipes.run(&mut cluster, 25 * SECOND);
    assert_eq!(
        (cluster.status(2).term.0, cluster.payloads(2).len()),
        (1, 3)
    );
}

#[test]
fn a_voter_that_cannot_write_or_apply_does_not_count_towards_the_quorum() {
    for (can_write, since) in [
        (false, Duration::ZERO),
        (false, 3 * SECOND),
        (true, 3 * SECOND),
    ] {
        let mut cluster = settled(3);
        cluster.node(3).disk_stalled = !can_write;
        stall_apply(&mut cluster, 3, can_write);
        cluster.run(since);
        let refused = verdict(&mut cluster, 1, remove(2), 2 * SECOND);
        assert_eq!(refused, Err(Refusal::WouldLoseQuorum));
        verdict(&mut cluster, 1, remove(3), SECOND).unwrap();
        cluster.write(1, "a");
    }
}

#[test]
fn members_change_on_disks_that_are_all_slow() {
    let mut cluster = settled(3);
    (1..=3).for_each(|id| cluster.node(id).sync_time = (1000 + 200 * id as u32) * MS);
    cluster.run(5 * SECOND);
    verdict(&mut cluster, 1, remove(2), 7 * SECOND).unwrap();
}

#[test]
fn a_learner_that_cannot_write_is_not_promoted() {
    let mut cluster = settled(1);
    verdict(&mut cluster, 1, add(2, true), SECOND).unwrap();
    cluster.start(2);
    cluster.within(SECOND, Cluster::is_whole);
    cluster.run(100 * MS);
    cluster.node(2).disk_stalled = true;
    let refused = verdict(
        &mut cluster,
        1,
        MemberChange::Promote { id: NodeId(2) },
        2 * SECOND,
    );
    assert_eq!(refused, Err(Refusal::LearnerBehind));
}

#[test]
fn a_leader_is_not_removed_while_the_others_cannot_reach_each_other() {
    let mut cluster = settled(3);
    cluster.separate(&[2], &[3]);
    let refused = verdict(&mut cluster, 2, remove(1), 2 * SECOND);
    assert_eq!(refused, Err(Refusal::WouldLoseQuorum));
    cluster.cut.clear();
    verdict(&mut cluster, 2, remove(1), SECOND).unwrap();
    cluster.write(2, "a");
}

#[test]
fn a_node_whose_large_writes_are_lost_serves_nobody_while_they_are() {
    for muted in [2, REPLICA] {
        let mut cluster = settled(3);
        cluster.start(REPLICA);
        cluster.core(REPLICA).set_sources(vec![NodeId(3)]);
        cluster.run(3 * SECOND);
        let mut pipes = Pipes::new(|from, _| match from == muted {
            true => Pipe::Narrow(1400),
            false => Pipe::Perfect,
        });
        cluster.propose(muted, &"x".repeat(4000));
        pipes.run(&mut cluster, 2500 * MS);
        for _ in 0..50 {
            assert!((cluster.nodes.keys()).all(|id| cluster.status(*id).serving == (*id != muted)));
            pipes.run(&mut cluster, 100 * MS);
        }
        cluster.within(8 * SECOND, Cluster::all_serve);
        assert_eq!(cluster.status(3).term.0, 1);
    }
}

#[test]
fn writes_that_wait_for_disks_mute_nobody_and_show_as_a_stall() {
    let mut cluster = settled(3);
    let stalled = |cluster: &Cluster| [1, 2, 3].map(|id| cluster.status(id).stalled);
    cluster.node(3).disk_stalled = true;
    cluster.run(6 * SECOND);
    assert_eq!(stalled(&cluster), [false, false, true]);

    cluster.node(2).disk_stalled = true;
    cluster.propose(2, "a");
    cluster.run(6 * SECOND);
    assert_eq!(stalled(&cluster), [true; 3]);
    assert!(cluster.all_serve());
    (2..=3).for_each(|id| cluster.node(id).disk_stalled = false);
    cluster.within(SECOND, |cluster| stalled(cluster) == [false; 3]);
}

#[test]
fn with_long_timeouts_one_slow_commit_mutes_nobody() {
    let mut cluster = Cluster::stopped(3);
    cluster.heartbeat = SECOND;
    (1..=3).for_each(|id| cluster.start(id));
    cluster.run(40 * SECOND);
    (1..=3).for_each(|id| cluster.node(id).sync_time = 2800 * MS);
    (2..=3).for_each(|id| _ = cluster.propose(id, "a"));
    for _ in 0..80 {
        cluster.run(100 * MS);
        assert!(cluster.all_serve());
    }
    assert_eq!((cluster.leader(), cluster.status(2).term.0), (Some(1), 1));
}

#[test]
fn a_node_serves_again_once_the_write_that_it_waited_for_commits() {
    let mut cluster = settled(3);
    let mut pipes = Pipes::new(|from, _| match from {
        2 => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    cluster.propose(2, &"x".repeat(4000));
    pipes.run(&mut cluster, 2500 * MS);
    assert!(!cluster.status(2).serving);
    cluster.within(SECOND, Cluster::all_serve);
}

#[test]
fn a_muted_node_stays_out_for_as_long_as_its_fault_lasts_whatever_its_timeouts() {
    for heartbeat in [100, 200, 500, 1000] {
        for muted in [2, REPLICA] {
            let mut cluster = Cluster::stopped(3);
            cluster.heartbeat = heartbeat * MS;
            (1..=3).chain([REPLICA]).for_each(|id| cluster.start(id));
            cluster.core(REPLICA).set_sources(vec![NodeId(3)]);
            cluster.run(cluster.heartbeat * 40);
            let mut pipes = Pipes::new(|from, _| match from == muted {
                true => Pipe::Narrow(1400),
                false => Pipe::Perfect,
            });
            cluster.propose(muted, &"x".repeat(4000));
            pipes.run(&mut cluster, 3500 * MS);
            for _ in 0..200 {
                let serves = |id: &u64| cluster.status(*id).serving;
                assert!((cluster.nodes.keys()).all(|id| serves(id) == (*id != muted)));
                pipes.run(&mut cluster, 100 * MS);
            }
            cluster.within(cluster.heartbeat * 10 + SECOND, Cluster::all_serve);
            assert_eq!(cluster.status(3).term.0, 1);
        }
    }
}

#[test]
fn with_long_timeouts_a_gap_that_small_messages_leave_first_mutes_nobody() {
    let mut cluster = Cluster::stopped(3);
    cluster.heartbeat = 500 * MS;
    (1..=3).for_each(|id| cluster.start(id));
    cluster.run(20 * SECOND);
    let mut pipes = Pipes::new(|_, to| match to {
        1 => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    // The bulk connections are back after 3.5 s, and the others 1.3 s sooner.
    (2..=3).for_each(|id| _ = cluster.propose(id, &"x".repeat(4000)));
    cluster.cut.extend([(2, 1), (3, 1)]);
    for tenth in 0..80 {
        if tenth == 22 {
            cluster.cut.clear();
        }
        match tenth < 35 {
            true => pipes.run(&mut cluster, 100 * MS),
            false => cluster.run(100 * MS),
        }
        assert!(cluster.all_serve());
    }
    assert_eq!(
        (cluster.payloads(2).len(), cluster.status(2).term.0),
        (2, 1)
    );
}

#[test]
fn with_long_timeouts_a_leader_that_gets_no_large_writes_gives_way_too() {
    let mut cluster = Cluster::stopped(3);
    cluster.heartbeat = 300 * MS;
    (1..=3).for_each(|id| cluster.start(id));
    cluster.run(15 * SECOND);
    let mut pipes = Pipes::new(|_, to| match to {
        1 => Pipe::Narrow(1400),
        _ => Pipe::Perfect,
    });
    (2..=3).for_each(|id| _ = cluster.propose(id, &"x".repeat(4000)));
    pipes.run(&mut cluster, 4 * SECOND);
    assert_eq!(cluster.payloads(2).len(), 2);
}
