//! The grace after a fault goes to the leases that were being renewed, and not to those already abandoned.

use std::time::Duration;

use tidewater_consensus::ApplyTime;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

const LOOK_AHEAD: Duration = Duration::from_millis(500);
/// The node whose lease clock is read. No story harms it.
const WITNESS: u64 = 5;

/// Five voters with clients, and leases that nobody renews. It stands in for the apply threads.
struct Leases {
    cluster: Cluster,
    began: Duration,
    /// The deadline on the lease clock, and the TTL.
    leases: Vec<(Duration, Duration)>,
    ended_after: Vec<Option<Duration>>,
    /// For each voter: how many entries have been reported as applied, and its lease clock.
    reported: [(usize, Duration); 5],
}

impl Leases {
    fn new() -> Self {
        let mut leases = Self {
            cluster: Cluster::new(5),
            began: Duration::ZERO,
            leases: Vec::new(),
            ended_after: Vec::new(),
            reported: Default::default(),
        };
        leases.run(4 * SECOND);
        leases.began = leases.cluster.now;
        leases
    }

    fn add(&mut self, left: Duration, ttl: Duration) {
        self.leases
            .push((self.cluster.lease_clock(WITNESS) + left, ttl));
        self.ended_after.push(None);
    }

    fn run(&mut self, time: Duration) {
        self.run_with(time, |cluster| cluster.run(MS));
    }

    /// `step` runs the cluster for a millisecond.
    fn run_with(&mut self, time: Duration, mut step: impl FnMut(&mut Cluster)) {
        for _ in 0..time.as_millis() {
            step(&mut self.cluster);
            for id in Vec::from_iter(self.cluster.nodes.keys().copied()) {
                if !self.cluster.paused.contains(&id) {
                    self.report(id);
                }
            }
            let clock = self.reported[WITNESS as usize - 1].1;
            for ((deadline, _), ended) in self.leases.iter().zip(&mut self.ended_after) {
                if clock > *deadline {
                    ended.get_or_insert(self.cluster.now - self.began);
                }
            }
        }
    }

    fn report(&mut self, id: u64) {
        let (now, node) = (self.cluster.now, self.cluster.node(id));
        node.core.report_front_end(Duration::ZERO, true);
        let (count, clock) = &mut self.reported[id as usize - 1];
        let new = &node.applied[std::mem::replace(count, node.applied.len())..];
        let Some(last) = new.last() else { return };
        let advance = new.iter().map(|entry| entry.advance).sum();
        *clock += advance;
        let grace_due_in = last.trouble.map(|trouble| {
            let live = (self.leases.iter())
                .filter_map(|(deadline, ttl)| Some((deadline.checked_sub(*clock)?, *ttl)));
            let owed = live.filter(|&(ends_in, ttl)| trouble.covers(ends_in, ttl));
            owed.map(|(ends_in, _)| ends_in)
                .fold(LOOK_AHEAD, Duration::min)
        });
        let time = ApplyTime {
            advance,
            grace_due_in,
            ..ApplyTime::default()
        };
        node.core.report_apply(time, now);
    }

    #[track_caller]
    fn assert_ended_after(&self, millis: &[u32]) {
        let is_near = |(ended, millis): (&Option<Duration>, &u32)| {
            ended.is_some_and(|ended| ended.abs_diff(*millis * MS) <= 150 * MS)
        };
        let ended = &self.ended_after;
        assert!(ended.iter().zip(millis).all(is_near), "{ended:?}");
    }
}

/// Two leases of 8 s: the first was abandoned 6 s ago, and the second was about to be renewed.
fn dead_and_live() -> Leases {
    let mut leases = Leases::new();
    leases.add(2150 * MS, 8 * SECOND);
    leases.add(5500 * MS, 8 * SECOND);
    leases
}

#[test]
fn a_killed_leader_delays_only_the_live_lease() {
    let mut leases = dead_and_live();
    leases.cluster.stop(1);
    leases.run(2 * MS);
    for id in 2..=5 {
        leases.cluster.core(id).handle_unreachable(NodeId(1));
        leases.cluster.core(id).handle_refused(NodeId(1));
    }
    leases.run(10 * SECOND);
    leases.assert_ended_after(&[2150 + 100, 5500 + 1300]);
}

#[test]
fn a_silent_leader_delays_the_live_lease_as_a_whole_election_timeout_would() {
    let mut leases = dead_and_live();
    leases.cluster.stop(1);
    leases.run(10 * SECOND);
    leases.assert_ended_after(&[2150 + 450, 5500 + 2000]);
}

#[test]
fn silent_followers_delay_only_the_live_lease() {
    for (silent, grace) in [(&[2][..], 1000), (&[2, 3], 3000)] {
        let mut leases = dead_and_live();
        silent.iter().for_each(|&id| leases.cluster.stop(id));
        leases.run(10 * SECOND);
        leases.assert_ended_after(&[2150 + 50, 5500 + grace]);
    }
}

#[test]
fn a_leader_with_a_bad_link_delays_the_dead_lease_only_by_its_replacement() {
    let mut leases = dead_and_live();
    let mut pipes = Pipes::new(|from, _| Pipe::Late(850 * MS * u32::from(from == 1)));
    leases.run_with(10 * SECOND, |cluster| {
        if cluster.now.as_millis().is_multiple_of(30) {
            cluster.propose(1, "renewals");
        }
        pipes.run(cluster, MS);
    });
    leases.assert_ended_after(&[2150 + 450, 5500 + 2400]);
}

#[test]
fn a_lease_with_the_shortest_ttl_gets_all_of_its_grace() {
    for (silent, grace) in [(&[1][..], 2000), (&[2], 1000), (&[2, 3], 3000)] {
        let mut leases = Leases::new();
        leases.add(700 * MS, 2 * SECOND);
        silent.iter().for_each(|&id| leases.cluster.stop(id));
        leases.run(5 * SECOND);
        leases.assert_ended_after(&[700 + grace]);
    }
}

#[test]
fn a_lease_that_was_renewed_after_the_trouble_ends_on_time() {
    let mut leases = Leases::new();
    leases.cluster.stop(1);
    leases.run(4 * SECOND);
    leases.add(8 * SECOND, 8 * SECOND);
    leases.run(10 * SECOND);
    leases.assert_ended_after(&[4000 + 8000]);
}

/// By then the lease is so old that the second fault alone would take its holder for dead.
#[test]
fn a_new_leader_gives_the_grace_that_the_last_one_owed() {
    let mut leases = dead_and_live();
    leases.cluster.stop(2);
    leases.run(4 * SECOND);
    leases.cluster.stop(1);
    leases.run(6 * SECOND);
    leases.assert_ended_after(&[2150 + 50, 5500 + 1000 + 2000]);
}

#[test]
fn beside_a_stuttering_voter_an_abandoned_lease_of_8_s_lasts_under_11() {
    for stuttering in [1, 2] {
        let stutter = |cluster: &mut Cluster| {
            cluster.paused.clear();
            (cluster.paused).extend((cluster.now.as_millis() % 900 >= 100).then_some(stuttering));
            cluster.run(MS);
        };
        let mut leases = Leases::new();
        leases.run_with(3 * SECOND, stutter);
        leases.add(8150 * MS, 8 * SECOND);
        leases.run_with(10_700 * MS, stutter);
        assert!(leases.ended_after[0].is_some(), "node {stuttering}");
    }
}
