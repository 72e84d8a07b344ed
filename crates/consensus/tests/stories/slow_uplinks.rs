//! Some uplinks turn slow, behind queues so short that probes stay prompt.

use std::collections::BTreeSet;

use tidewater_consensus::Event;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const MEGABIT: u32 = 125_000;

/// Node 1 leads at first. For 40 s, the leader is given about `offered` bytes a second to send to all its
/// followers, while under 2 s of that is uncommitted. It also sends clients `to_clients` a second.
/// Returns how often a leader was elected since, and after how many tenths of a second it first did.
fn moves(
    voters: u64,
    offered: u32,
    to_clients: u64,
    between: impl Fn(u64, u64) -> Pipe,
) -> (usize, Option<u64>) {
    let mut cluster = Cluster::new(voters);
    cluster.run(4 * SECOND);
    let (mut pipes, mut first, mut proposed) = (Pipes::new(between), None, 0);
    let mut led_terms = BTreeSet::from([cluster.status(1).term]);
    let text = "x".repeat((offered / (voters as u32 - 1) / 2) as usize);
    for tenth in 0..400 {
        if let Some(leader) = cluster.leader() {
            let committed = cluster.payloads(leader).len();
            if led_terms.insert(cluster.status(leader).term) {
                proposed = committed;
            }
            cluster.core(leader).report_sent(to_clients * tenth / 10);
            if tenth % 5 == 0 && proposed < committed + 4 {
                proposed += 1;
                cluster.propose(leader, &text);
            }
        }
        pipes.run(&mut cluster, 100 * MS);
        first = first.or(cluster.saw(1, Event::LinkBlocked).then_some(tenth));
    }
    (led_terms.len() - 1, first)
}

#[test]
fn a_leader_whose_uplink_alone_is_slow_gives_way_once() {
    for voters in [3, 5] {
        for rate in [MEGABIT, 10 * MEGABIT] {
            let (count, first) = moves(voters, rate * 2, 0, |from, _| match from {
                1 => Pipe::Shared(rate),
                _ => Pipe::Shared(1000 * MEGABIT),
            });
            assert!(
                count == 1 && first < Some(60),
                "{voters} at {rate}: {count}, {first:?}"
            );
        }
    }
}

#[test]
fn a_leader_stays_if_the_other_uplinks_are_not_much_faster() {
    for voters in [3, 5] {
        for (rate, factor) in [(MEGABIT, 1), (10 * MEGABIT, 1), (10 * MEGABIT, 2)] {
            // The link is idle at times, and then never.
            for offered in [rate * 2 / 3, rate * 2] {
                let between = |from, _| Pipe::Shared(if from == 1 { rate } else { rate * factor });
                assert_eq!(moves(voters, offered, 0, between), (0, None));
            }
        }
    }
}

#[test]
fn a_leader_stays_if_its_slow_uplink_has_room_or_its_clients_have_filled_a_fast_one() {
    let between = |from, _| Pipe::Shared(if from == 1 { MEGABIT } else { 1000 * MEGABIT });
    assert_eq!(moves(5, MEGABIT / 3, 0, between), (0, None));
    assert_eq!(moves(5, MEGABIT * 2, 12_000_000, between), (0, None));
}

#[test]
fn a_leader_stays_if_the_downlinks_of_some_or_all_of_its_followers_are_slow() {
    for first_slow in [2, 3, 4] {
        let between = |_, to| match to >= first_slow {
            true => Pipe::BytesPerSecond(MEGABIT),
            false => Pipe::Perfect,
        };
        assert_eq!(moves(5, MEGABIT * 6, 0, between), (0, None));
    }
}

#[test]
#[should_panic = "the open bug 0.4/core6-5"]
fn a_leader_whose_uplink_is_slow_gives_way_to_followers_that_are_far_apart() {
    let (count, _) = moves(5, 20 * MEGABIT, 0, |from, _| match from {
        1 => Pipe::Shared(10 * MEGABIT),
        _ => Pipe::Late(25 * MS),
    });
    assert!(count == 1, "the open bug 0.4/core6-5");
}
