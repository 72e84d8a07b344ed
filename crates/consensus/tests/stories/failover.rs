//! Followers replace a leader that is gone, silent or late before the election timeout, and no other.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_consensus::Event;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

fn settled(voters: u64) -> Cluster {
    let mut cluster = Cluster::new(voters);
    cluster.run(4 * SECOND);
    cluster
}

fn latest_term(cluster: &Cluster) -> u64 {
    let terms = cluster.nodes.keys().map(|id| cluster.status(*id).term.0);
    terms.max().unwrap()
}

fn pause(cluster: &mut Cluster, nodes: &[u64], time: Duration) {
    cluster.paused.extend(nodes);
    cluster.run(time);
    cluster.paused.clear();
}

fn refuse(cluster: &mut Cluster, follower: u64) {
    cluster.core(follower).handle_unreachable(NodeId(1));
    cluster.core(follower).handle_refused(NodeId(1));
}

/// Stops the leader without a sign, and returns how long a write then takes.
fn time_a_failover(cluster: &mut Cluster) -> Duration {
    let leader = cluster.leader().unwrap();
    cluster.stop(leader);
    let last = *cluster.nodes.keys().last().unwrap();
    cluster.write(last, &format!("after {leader}"))
}

#[test]
fn a_leader_whose_port_refuses_is_replaced_at_once() {
    for voters in [3, 5] {
        let mut cluster = Cluster::new(voters);
        cluster.stop(1);
        // The first in turn is the last to find out.
        for id in (2..=voters).rev() {
            cluster.run(2 * MS);
            refuse(&mut cluster, id);
        }
        assert!(cluster.write(3, "a") < 25 * MS);
        assert_eq!(latest_term(&cluster), 2);
    }
}

#[test]
fn a_port_that_refuses_only_a_minority_causes_no_election() {
    let mut cluster = settled(5);
    cluster.separate(&[1], &[2, 3]);
    for _ in 0..50 {
        [2, 3].into_iter().for_each(|id| refuse(&mut cluster, id));
        cluster.run(100 * MS);
    }
    assert_eq!(latest_term(&cluster), 1);
}

#[test]
fn a_proxy_that_resets_every_link_causes_no_election() {
    let mut cluster = settled(5);
    cluster.separate(&[1], &[2, 3, 4, 5]);
    (2..=5).for_each(|id| cluster.core(id).handle_unreachable(NodeId(1)));
    cluster.run(100 * MS);
    cluster.cut.clear();
    cluster.run(3 * SECOND);
    assert_eq!(latest_term(&cluster), 1);
}

#[test]
fn one_silent_leader_after_another_is_replaced_in_under_half_a_second() {
    let mut cluster = settled(5);
    for term in [2, 3] {
        let took = time_a_failover(&mut cluster);
        assert!((300 * MS..450 * MS).contains(&took), "{took:?}");
        assert_eq!(latest_term(&cluster), term);
        cluster.run(SECOND);
    }
}

#[test]
fn voters_that_are_down_get_no_turn_to_stand() {
    let mut cluster = settled(7);
    [2, 3].into_iter().for_each(|id| cluster.stop(id));
    cluster.run(SECOND);
    cluster.stop(1);
    cluster.run(2 * MS);
    (4..=7).for_each(|id| refuse(&mut cluster, id));
    assert!(cluster.write(7, "a") < 25 * MS);
}

#[test]
fn after_a_power_cut_it_does_not_matter_which_voter_stays_dark() {
    for dark in 1..=5 {
        let mut cluster = settled(5);
        (1..=5).for_each(|id| cluster.stop(id));
        cluster.run(SECOND);
        ((1..=5).filter(|id| *id != dark)).for_each(|id| cluster.reboot(id));
        cluster.within(370 * MS, Cluster::all_serve);
    }
}

#[test]
fn an_election_timeout_that_the_operator_set_is_waited_out() {
    let mut cluster = Cluster::with_fixed_timeout(5);
    cluster.run(30 * SECOND);
    pause(&mut cluster, &[1], 850 * MS);
    cluster.run(30 * SECOND);
    assert_eq!(latest_term(&cluster), 1);
    assert!(time_a_failover(&mut cluster) > 900 * MS);
}

#[test]
fn a_follower_that_suspects_the_leader_alone_keeps_it() {
    let mut cluster = settled(5);
    cluster.delayed.extend([(1, 2), (1, 3)]);
    cluster.run(800 * MS);
    assert_eq!(cluster.status(2).leader, Some(NodeId(1)));
}

/// Each machine is first a little late, as when its cores fill up.
#[test]
fn starvation_of_the_leader_or_of_its_followers_lengthens_the_wait_for_a_while() {
    for starved in [&[1][..], &[2, 3], &[1, 2, 3, 4, 5]] {
        let mut cluster = settled(5);
        pause(&mut cluster, starved, 150 * MS);
        cluster.run(5 * SECOND);
        pause(&mut cluster, &[1], 700 * MS);
        cluster.run(21 * SECOND);
        assert_eq!(latest_term(&cluster), 1, "{starved:?}");
        assert!(time_a_failover(&mut cluster) < 450 * MS, "{starved:?}");
    }
}

#[test]
fn followers_that_wake_before_their_leader_wait_for_it() {
    let mut cluster = settled(5);
    pause(&mut cluster, &[1, 2, 3, 4, 5], 5 * SECOND);
    pause(&mut cluster, &[1], 600 * MS);
    cluster.run(5 * SECOND);
    assert_eq!(latest_term(&cluster), 1);
}

#[test]
fn links_that_have_stalled_and_slow_disks_lengthen_the_wait() {
    let stall_links = |cluster: &mut Cluster| {
        cluster.delayed.extend((2..=5).map(|id| (1, id)));
        cluster.run(220 * MS);
        cluster.delayed.clear();
    };
    let slow_disks =
        |cluster: &mut Cluster| (1..=5).for_each(|id| cluster.node(id).sync_time = 300 * MS);
    for trouble in [stall_links, slow_disks] {
        let mut cluster = settled(5);
        trouble(&mut cluster);
        cluster.run(5 * SECOND);
        pause(&mut cluster, &[1], 700 * MS);
        cluster.run(5 * SECOND);
        assert_eq!(latest_term(&cluster), 1);
    }
}

#[test]
fn stalls_that_come_with_the_job_move_it_once() {
    let mut cluster = settled(5);
    for _ in 0..10 {
        let leader = cluster.leader().unwrap();
        pause(&mut cluster, &[leader], 600 * MS);
        cluster.run(4 * SECOND);
    }
    assert_eq!(latest_term(&cluster), 2);
}

#[test]
fn a_stuttering_leader_is_replaced_once_even_if_no_single_pause_is_too_long() {
    for (voters, stall) in [(3, 800 * MS), (5, 800 * MS), (5, 400 * MS)] {
        let mut cluster = Cluster::with_fixed_timeout(voters);
        cluster.run(4 * SECOND);
        let began = cluster.now;
        while cluster.now < began + 40 * SECOND {
            pause(&mut cluster, &[1], stall);
            cluster.run(100 * MS);
            if cluster.now >= began + 2700 * MS {
                assert_eq!(latest_term(&cluster), 2, "{voters} voters, {stall:?}");
                assert!(cluster.leader() > Some(1) && cluster.status(1).badly_linked);
            }
        }
    }
}

#[test]
fn a_stutter_of_followers_or_of_every_node_causes_no_election() {
    for nodes in [&[2][..], &[2, 3], &[1, 2, 3, 4, 5]] {
        let mut cluster = settled(5);
        for _ in 0..20 {
            pause(&mut cluster, nodes, 800 * MS);
            cluster.run(100 * MS);
        }
        assert_eq!(latest_term(&cluster), 1, "{nodes:?}");
    }
}

#[test]
fn followers_replace_a_late_leader_without_waiting_for_its_word() {
    for (mut cluster, limit) in [
        (Cluster::new(5), 450 * MS),
        (Cluster::with_fixed_timeout(5), 1900 * MS),
    ] {
        cluster.run(4 * SECOND);
        let mut pipes = Pipes::new(|from, _| Pipe::Late(850 * MS * u32::from(from == 1)));
        for _ in 0..limit.as_millis() / 2 {
            cluster.propose(1, "");
            pipes.run(&mut cluster, 2 * MS);
        }
        assert!(cluster.leader() > Some(1), "after {limit:?}");
        assert_eq!(
            cluster.saw(2, Event::LateLeaderReplaced),
            cluster.is_election_timeout_fixed
        );
        pipes.run(&mut cluster, 40 * SECOND);
        assert_eq!(latest_term(&cluster), 2);
    }
}

#[test]
fn paths_of_up_to_300_ms_and_steps_either_way_are_no_sickness() {
    type Share = fn(u64, u64) -> f64;
    let shares_of_the_round_trip: [Share; 5] = [
        |_, _| 0.5,
        |from, to| f64::from(from == 1 || to == 1) / 2.0,
        |from, to| f64::from((from <= 2) != (to <= 2)) / 2.0,
        |from, _| f64::from(from == 1),
        |_, to| f64::from(to == 1),
    ];
    for (case, share) in shares_of_the_round_trip.into_iter().enumerate() {
        let (mut cluster, round_trip) = (settled(5), Cell::new(Duration::ZERO));
        let rng = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(0));
        let mut pipes = Pipes::new(|from, to| {
            let jitter = rng.borrow_mut().random_range(Duration::ZERO..=20 * MS);
            Pipe::Late(round_trip.get().mul_f64(share(from, to)) + jitter)
        });
        for (millis, seconds) in [(300, 8), (0, 1), (300, 1), (25, 1), (250, 1), (0, 4)] {
            round_trip.set(millis * MS);
            for _ in 0..seconds * 10 {
                pipes.run(&mut cluster, 100 * MS);
                let is_sick = |id| cluster.status(id).badly_linked || !cluster.status(id).serving;
                assert!(!(1..=5).any(is_sick), "case {case} at {millis} ms");
            }
        }
        assert_eq!(latest_term(&cluster), 1, "case {case}");
    }
}

#[test]
fn a_failover_over_long_paths_takes_one_election() {
    for (voters, one_way) in [3, 5]
        .into_iter()
        .flat_map(|n| [15, 35, 60, 100, 150].map(|ms| (n, ms * MS)))
    {
        let (mut cluster, mut pipes) = (settled(voters), Pipes::new(|_, _| Pipe::Late(one_way)));
        pipes.run(&mut cluster, 21 * SECOND);
        cluster.paused.insert(1);
        pipes.run(&mut cluster, 450 * MS + 6 * one_way);
        assert!(cluster.leader() > Some(1), "{voters} voters, {one_way:?}");
        pipes.run(&mut cluster, 3 * SECOND);
        assert_eq!(latest_term(&cluster), 2, "{voters} voters, {one_way:?}");
    }
}

/// Pauses the nodes for `stall` at a time, with a tenth of a second in between, for about `time`.
fn stutter(
    cluster: &mut Cluster,
    nodes: impl Fn(&Cluster) -> Vec<u64>,
    stall: Duration,
    time: Duration,
) {
    let until = cluster.now + time;
    while cluster.now < until {
        pause(cluster, &nodes(cluster), stall);
        cluster.run(100 * MS);
    }
}

fn stuttering_cases() -> impl Iterator<Item = (Cluster, Duration)> {
    [Cluster::new, Cluster::with_fixed_timeout]
        .into_iter()
        .flat_map(|found| {
            [200 * MS, 400 * MS, 800 * MS].map(|stall| {
                let mut cluster = found(5);
                cluster.run(4 * SECOND);
                (cluster, stall)
            })
        })
}

#[test]
fn a_second_stuttering_leader_is_replaced_at_once_if_the_first_still_stutters() {
    for (mut cluster, stall) in stuttering_cases() {
        stutter(&mut cluster, |_| vec![1], stall, 6 * SECOND);
        let second = cluster.leader().unwrap();
        stutter(&mut cluster, |_| vec![1, second], stall, 5 * SECOND);
        let third = cluster.leader().unwrap();
        assert!(![1, second].contains(&third), "{stall:?}");
    }
}

#[test]
fn a_stutter_that_comes_with_the_job_moves_it_only_a_few_times_a_minute() {
    for (mut cluster, stall) in stuttering_cases() {
        let leader = |it: &Cluster| Vec::from_iter(it.leader());
        stutter(&mut cluster, leader, stall, 60 * SECOND);
        assert!(latest_term(&cluster) <= 4, "{stall:?}");
    }
}
