//! Links that deliver everything, but late.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_consensus::{Event, Lane, Message, Shedding};

use crate::cluster::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Delay(Duration),
    /// As under TCP: a lost packet holds up its connection for 200 ms, and twice as long each time.
    Loss(f64),
}

const FAULTS: [Fault; 2] = [Fault::Delay(Duration::from_millis(850)), Fault::Loss(0.35)];

struct Network {
    fault: Fault,
    /// What a delay adds for entries.
    bulk_delay: Duration,
    rng: Xoshiro256PlusPlus,
    /// When each connection's last message arrives.
    busy_until: BTreeMap<(u64, u64, Lane), Duration>,
    on_the_way: BTreeMap<Duration, Vec<(u64, u64, Bytes)>>,
}

impl Network {
    fn new(fault: Fault, seed: u64) -> Self {
        Self {
            fault,
            bulk_delay: Duration::ZERO,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            busy_until: BTreeMap::new(),
            on_the_way: BTreeMap::new(),
        }
    }

    /// Runs under a trickle of writes. The fault is in what the senders that `is_bad` picks send.
    fn run(
        &mut self,
        cluster: &mut Cluster,
        time: Duration,
        is_bad: impl Fn(&Cluster, u64) -> bool,
    ) {
        for _ in 0..time.as_millis() {
            if cluster.now.as_millis().is_multiple_of(20) {
                cluster.propose(3, "");
            }
            cluster.run(MS);
            let now = cluster.now;
            for (from, to, bytes) in std::mem::take(&mut cluster.in_flight) {
                let lane = Message::decode(bytes.clone()).unwrap().lane();
                let busy_until = self.busy_until.entry((from, to, lane)).or_default();
                let mut arrives = now;
                match self.fault {
                    _ if !is_bad(cluster, from) => {}
                    Fault::Delay(delay) if lane == Lane::Bulk => arrives += delay + self.bulk_delay,
                    Fault::Delay(delay) => arrives += delay,
                    // It shares the packet that is being sent again.
                    Fault::Loss(_) if now < *busy_until => {}
                    Fault::Loss(share) => {
                        while self.rng.random_bool(share) && arrives < now + 3 * SECOND {
                            arrives += arrives - now + 200 * MS;
                        }
                    }
                }
                *busy_until = arrives.max(*busy_until);
                let together = self.on_the_way.entry(*busy_until).or_default();
                together.push((from, to, bytes));
            }
            cluster.in_flight = self.on_the_way.remove(&now).unwrap_or_default();
        }
    }
}

fn settled(voters: u64) -> Cluster {
    let mut cluster = Cluster::new(voters);
    cluster.run(4 * SECOND);
    cluster
}

/// A sudden delay begins with a silence. This cluster waits that out, so only lateness moves its leader.
fn settled_with_fixed_timeout() -> Cluster {
    let mut cluster = Cluster::with_fixed_timeout(5);
    cluster.run(4 * SECOND);
    cluster
}

/// Default timing, and a leader whose messages were once 150 ms late. It waits out a silence too.
fn settled_after_a_short_stall() -> Cluster {
    let mut cluster = settled(5);
    cluster.delayed.extend((2..=5).map(|id| (1, id)));
    cluster.run(250 * MS);
    cluster.delayed.clear();
    cluster.run(4 * SECOND);
    cluster
}

/// Each way of waiting for a leader, and how many elections a first silence of 0.4 to 1 s may cause.
/// Until such a silence ends, the followers have received just what they would from a leader that had
/// lost power, and with no warning they must replace that one within 0.4 s.
fn with_each_wait() -> [(Cluster, u64); 3] {
    [
        (settled_with_fixed_timeout(), 0),
        (settled_after_a_short_stall(), 0),
        (settled(5), 1),
    ]
}

/// How often a node has stepped down for its late links, or given up on a late leader.
fn times_given_way(cluster: &Cluster) -> u64 {
    let events = cluster.nodes.values().flat_map(|node| node.core.events());
    let for_lateness =
        events.filter(|(event, _)| matches!(event, Event::BadLink | Event::LateLeaderReplaced));
    for_lateness.map(|(_, count)| count).sum()
}

#[test]
fn a_leader_whose_link_alone_is_bad_gives_way_for_good() {
    for (fault, voters, seed) in FAULTS
        .into_iter()
        .flat_map(|fault| (0..6).map(move |seed| (fault, 3 + seed % 2 * 2, seed)))
    {
        let (mut cluster, mut network) = (settled(voters), Network::new(fault, seed));
        network.run(&mut cluster, 5 * SECOND, |_, from| from == 1);
        let (leader, term) = (cluster.leader(), cluster.status(3).term);
        assert!(leader > Some(1), "{fault:?}, seed {seed}");
        network.run(&mut cluster, 10 * SECOND, |_, from| from == 1);
        assert_eq!((cluster.leader(), cluster.status(3).term), (leader, term));
        assert!((2..=voters).all(|id| cluster.status(id).serving));
    }
}

#[test]
fn followers_that_are_away_in_turn_cause_no_election() {
    for (voters, millis) in [3, 5]
        .into_iter()
        .flat_map(|voters| [1000, 1150, 1400, 2500].map(|it| (voters, it)))
    {
        let mut cluster = settled(voters);
        for id in (2..=voters).cycle().take(8) {
            cluster.separate(&[1], &[id]);
            cluster.run(millis * MS);
            cluster.cut.clear();
            cluster.run(200 * MS);
        }
        assert_eq!(cluster.status(1).term.0, 1, "{voters} voters, {millis} ms");
    }
}

/// The request to take over finds the successor syncing, or overtakes the leader's last entries.
#[test]
fn a_busy_successor_takes_over_without_waiting_for_an_election_timeout() {
    let delay = 850 * MS;
    for (sync_time, bulk_delay) in [(30 * MS, Duration::ZERO), (Duration::ZERO, 30 * MS)] {
        for (mut cluster, _) in with_each_wait() {
            let mut network = Network::new(Fault::Delay(delay), 0);
            network.bulk_delay = bulk_delay;
            (1..=5).for_each(|id| cluster.node(id).sync_time = sync_time);
            let deadline = cluster.now + 6 * SECOND;
            let is_followed = |cluster: &Cluster| {
                (cluster.nodes.values()).all(|node| {
                    !node
                        .core
                        .events()
                        .contains_key(&Event::SilentLeaderReplaced)
                })
            };
            while times_given_way(&cluster) == 0 && is_followed(&cluster) && cluster.now < deadline
            {
                network.run(&mut cluster, MS, |_, from| from == 1);
            }
            network.run(&mut cluster, delay + 400 * MS, |_, from| from == 1);
            assert!(cluster.leader() > Some(1), "{sync_time:?}, {bulk_delay:?}");
        }
    }
}

#[test]
fn a_badly_linked_voter_is_listed_as_such() {
    let (mut cluster, mut network) = (Cluster::with_edge(0), Network::new(FAULTS[0], 0));
    cluster.run(4 * SECOND);
    network.run(&mut cluster, 6 * SECOND, |_, from| from == 4);
    let topology = cluster.core(2).topology();
    let bad = topology.iter().filter(|listing| listing.is_badly_linked);
    assert_eq!(Vec::from_iter(bad.map(|listing| listing.id)), [4]);
}

#[test]
fn nobody_gives_way_when_every_link_is_bad() {
    for fault in [Fault::Delay(300 * MS), FAULTS[0], FAULTS[1]] {
        let mut cluster = settled(5);
        Network::new(fault, 0).run(&mut cluster, 40 * SECOND, |_, _| true);
        assert_eq!(times_given_way(&cluster), 0, "{fault:?}");
    }
}

#[test]
fn trouble_that_comes_with_the_job_moves_it_only_once_in_half_a_minute() {
    for (mut cluster, false_alarms) in with_each_wait() {
        let leads = |cluster: &Cluster, from| cluster.leader() == Some(from);
        Network::new(Fault::Delay(400 * MS), 0).run(&mut cluster, 30 * SECOND, leads);
        assert_eq!(cluster.status(5).term.0, 2 + false_alarms);
    }
}

/// Node 1 leads and sends `rate` bytes a second, while all its messages are `delay` late.
fn run_sending(cluster: &mut Cluster, sent: &mut u64, rate: u64, delay: Duration, time: Duration) {
    let mut network = Network::new(Fault::Delay(delay), 0);
    for _ in 0..time.as_millis() / 50 {
        *sent += rate / 20;
        cluster.core(1).report_sent(*sent);
        network.run(cluster, 50 * MS, |_, from| from == 1);
    }
    let late = network.on_the_way.into_values().flatten();
    cluster.in_flight.extend(late);
}

#[test]
fn a_leader_whose_own_traffic_fills_its_link_stays() {
    for capacity in [12_500_000, 70_000_000, 1_250_000_000] {
        for share_before in [0.0, 0.5, 1.0] {
            for (mut cluster, false_alarms) in with_each_wait() {
                let sent = &mut 0;
                let before = (capacity as f64 * share_before) as u64;
                run_sending(&mut cluster, sent, before, Duration::ZERO, 4 * SECOND);
                run_sending(&mut cluster, sent, capacity, 400 * MS, 8 * SECOND);
                let term = cluster.status(2).term.0;
                assert!(term <= 1 + false_alarms, "{before}, then {capacity}");
            }
        }
    }
}

/// The leader offers five times what its link carries, so the queue grows by 200 ms in each 50.
#[test]
fn a_leader_whose_queue_builds_up_quickly_is_not_taken_for_silent_or_late() {
    for capacity in [12_500_000, 1_250_000_000] {
        for before in [0, capacity] {
            let (mut cluster, sent) = (settled(5), &mut 0);
            run_sending(&mut cluster, sent, before, Duration::ZERO, 4 * SECOND);
            let mut network = Network::new(Fault::Delay(200 * MS), 0);
            for _ in 0..160 {
                *sent += capacity / 20;
                cluster.core(1).report_sent(*sent);
                network.run(&mut cluster, 50 * MS, |_, from| from == 1);
                network.fault = Fault::Delay(400 * MS);
            }
            assert_eq!(cluster.status(2).term.0, 1, "{before}, then {capacity}");
        }
    }
}

/// As in a storm on a crowded host, whose link carries less at some moments than at its best.
#[test]
fn a_busy_leader_whose_link_is_late_half_of_the_time_stays() {
    for (mut cluster, false_alarms) in with_each_wait() {
        let sent = &mut 0;
        run_sending(&mut cluster, sent, 90_000_000, Duration::ZERO, 4 * SECOND);
        for _ in 0..5 {
            run_sending(&mut cluster, sent, 40_000_000, 500 * MS, 1200 * MS);
            run_sending(&mut cluster, sent, 90_000_000, Duration::ZERO, 800 * MS);
        }
        assert_eq!(cluster.status(2).term.0, 1 + false_alarms);
    }
}

#[test]
fn a_busy_leader_gives_way_if_its_link_is_late_with_less_than_it_has_carried() {
    for (mut cluster, _) in with_each_wait() {
        let sent = &mut 0;
        run_sending(&mut cluster, sent, 90_000_000, Duration::ZERO, 4 * SECOND);
        run_sending(&mut cluster, sent, 65_000_000, 850 * MS, 4 * SECOND);
        assert!(cluster.leader() > Some(1) && cluster.status(2).term.0 == 2);
    }
}

#[test]
fn bad_links_of_a_minority_of_followers_cause_no_election() {
    for fault in FAULTS {
        let mut cluster = settled(5);
        Network::new(fault, 0).run(&mut cluster, 10 * SECOND, |_, from| from >= 4);
        assert_eq!(cluster.status(2).term.0, 1, "{fault:?}");
    }
}

#[test]
fn only_a_voter_that_is_worse_linked_than_another_says_so_and_only_while_it_is() {
    let saying =
        |cluster: &Cluster| Vec::from_iter((1..=5).filter(|&id| cluster.status(id).badly_linked));
    for fault in FAULTS {
        let (mut cluster, mut network) = (settled(5), Network::new(fault, 0));
        network.run(&mut cluster, 5 * SECOND, |_, from| from == 4);
        assert_eq!(saying(&cluster), [4], "{fault:?}");
        network.run(&mut cluster, 8 * SECOND, |_, _| false);
        assert_eq!(saying(&cluster), [0; 0], "{fault:?}");
        network.run(&mut cluster, 8 * SECOND, |_, _| true);
        assert_eq!(saying(&cluster), [0; 0], "{fault:?}");
    }
}

fn shedding(cluster: &Cluster) -> Vec<(u64, Shedding)> {
    let each = (cluster.nodes.keys()).map(|&id| (id, cluster.status(id).shedding));
    each.filter(|(_, whom)| *whom != Shedding::Nobody).collect()
}

#[test]
fn a_very_late_voter_sheds_starts_at_once_and_then_all_clients_until_it_recovers() {
    let (mut cluster, mut network) = (settled(5), Network::new(FAULTS[0], 0));
    network.run(&mut cluster, 600 * MS, |_, from| from == 4);
    assert_eq!(shedding(&cluster), [(4, Shedding::Starts)]);
    network.run(&mut cluster, SECOND, |_, from| from == 4);
    assert_eq!(shedding(&cluster), [(4, Shedding::Clients)]);
    network.run(&mut cluster, 5 * SECOND, |_, _| false);
    assert_eq!(shedding(&cluster), []);
    network.run(&mut cluster, 5 * SECOND, |_, _| true);
    assert_eq!(shedding(&cluster), [], "no node is better than another");
}

/// A round trip takes 250 ms with one full link in it, and 500 ms with two.
#[test]
fn voters_whose_links_are_all_full_but_one_shed_nobody() {
    let (mut cluster, mut network) = (settled(5), Network::new(Fault::Delay(250 * MS), 0));
    network.run(&mut cluster, SECOND, |_, from| from != 1);
    for _ in 0..100 {
        network.run(&mut cluster, 50 * MS, |_, from| from != 1);
        assert_eq!(shedding(&cluster), []);
    }
}

#[test]
fn a_distant_voter_sheds_no_start() {
    let (mut cluster, mut network) = (settled(5), Network::new(Fault::Delay(300 * MS), 0));
    for _ in 0..100 {
        network.run(&mut cluster, 50 * MS, |_, from| from == 4);
        assert_eq!(shedding(&cluster), []);
    }
}

#[test]
fn a_minority_that_hears_nobody_else_sheds_only_starts() {
    let mut cluster = settled(5);
    cluster.separate(&[1, 2, 3], &[4, 5]);
    for time in [700 * MS, 10 * SECOND] {
        cluster.run(time);
        assert_eq!(shedding(&cluster), [4, 5].map(|id| (id, Shedding::Starts)));
    }
    cluster.cut.clear();
    cluster.run(300 * MS);
    assert_eq!(shedding(&cluster), []);
}

#[test]
fn voters_that_hear_all_but_the_leader_shed_all_clients() {
    let mut cluster = settled(5);
    cluster.separate(&[1], &[4, 5]);
    cluster.run(1500 * MS);
    assert_eq!(shedding(&cluster), [4, 5].map(|id| (id, Shedding::Clients)));
    cluster.cut.clear();
    cluster.run(500 * MS);
    assert_eq!(shedding(&cluster), []);
}

#[test]
fn an_ordinary_election_sheds_nobody() {
    for voters in [3, 5] {
        let mut cluster = settled(voters);
        cluster.stop(1);
        for _ in 0..400 {
            cluster.run(10 * MS);
            assert_eq!(shedding(&cluster), []);
        }
        assert!(cluster.leader().is_some());
    }
}

#[test]
fn one_gap_shorter_than_the_wait_for_a_leader_causes_no_election() {
    for (mut cluster, gap) in [
        (settled_with_fixed_timeout(), 850 * MS),
        (settled(5), 300 * MS),
    ] {
        cluster.delayed.extend((2..=5).map(|id| (1, id)));
        cluster.run(gap);
        cluster.delayed.clear();
        cluster.run(5 * SECOND);
        assert_eq!(cluster.status(2).term.0, 1);
    }
}

/// The followers run together, for a moment in each half second, and so answer each other at once.
#[test]
fn a_leader_does_not_give_way_to_starved_followers() {
    let mut cluster = settled(3);
    for _ in 0..40 {
        let starved = [2, 3].map(|id| (id, cluster.nodes.remove(&id).unwrap()));
        cluster.delayed.extend([(1, 2), (1, 3), (2, 3), (3, 2)]);
        cluster.run(500 * MS);
        cluster.nodes.extend(starved);
        cluster.delayed.clear();
        cluster.run(20 * MS);
    }
    assert_eq!(cluster.status(2).term.0, 1);
}

/// As `docs/guarantees.md` states it, for a clock that is to advance by 10 s.
#[test]
fn slow_links_hold_the_lease_clock_only_within_the_budget() {
    for delay in [75 * MS, 150 * MS, 270 * MS] {
        let (mut cluster, mut network) = (settled(5), Network::new(Fault::Delay(delay), 0));
        let (before, started) = (cluster.lease_clock(1), cluster.now);
        while cluster.lease_clock(3) < before + 10 * SECOND {
            (1..=5).for_each(|id| cluster.core(id).report_front_end(Duration::ZERO, true));
            network.run(&mut cluster, 50 * MS, |_, _| true);
        }
        let (took, commit) = (cluster.now - started, 3 * delay);
        let bound = 10 * SECOND + 3 * SECOND + 10 * SECOND / 4 + 50 * MS + commit;
        assert!(took <= bound, "{took:?} at {delay:?}");
    }
}
