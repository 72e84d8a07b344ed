//! How late a lease can expire while nodes are in trouble. `tests/go/faults/expiry_test.go` plays
//! the same faults on real processes, where it must allow 3 s more for the machine.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::members::{remove, verdict};

/// An 8 s lease with the least slack.
const LEASE: Duration = Duration::from_millis(8150);
const LEADER: u64 = 1;
/// The follower that both replicas copy from.
const SOURCE: u64 = 2;
/// Three of the five nodes in a cluster of three voters.
const MOST_NODES: [u64; 3] = [3, REPLICA, REPLICA + 1];

/// The bound in `docs/guarantees.md` on how long the lease lasts while most nodes keep up.
fn longest_life(commit_time: Duration) -> Duration {
    LEASE + 3 * SECOND + LEASE / 4 + 50 * MS + commit_time
}

/// Voters and two replicas, which all have clients. The leader's clients write 50 times a second.
struct Scene {
    cluster: Cluster,
    paused: BTreeMap<u64, Node>,
    /// The one-way delay on the links of these nodes.
    delays: BTreeMap<u64, Duration>,
    /// Messages on their way, each with the time at which it arrives.
    in_transit: Vec<(Duration, (u64, u64, Bytes))>,
}

impl Scene {
    fn new(voters: u64) -> Self {
        let mut cluster = Cluster::new(voters);
        for id in [REPLICA, REPLICA + 1] {
            cluster.start(id);
            cluster.core(id).set_sources(vec![NodeId(SOURCE)]);
        }
        let mut scene = Self {
            cluster,
            paused: BTreeMap::new(),
            delays: BTreeMap::new(),
            in_transit: Vec::new(),
        };
        scene.run(10 * SECOND, nobody);
        scene
    }

    /// Runs for `time`. `is_paused` is asked about each node and moment.
    fn run(&mut self, time: Duration, is_paused: fn(u64, Duration) -> bool) {
        let (cluster, paused) = (&mut self.cluster, &mut self.paused);
        for _ in 0..time.as_millis() {
            let now = cluster.now;
            cluster.nodes.append(paused);
            paused.extend(cluster.nodes.extract_if(.., |&id, _| is_paused(id, now)));
            if now.as_millis().is_multiple_of(20) {
                cluster.propose(LEADER, "");
                for node in cluster.nodes.values_mut() {
                    node.core.report_front_end(Duration::ZERO, true);
                }
            }
            for (from, to, bytes) in cluster.in_flight.drain(..) {
                let delay = self.delays.get(&from).or(self.delays.get(&to));
                let arrives = now + delay.copied().unwrap_or_default();
                self.in_transit.push((arrives, (from, to, bytes)));
            }
            let arrived = self.in_transit.extract_if(.., |(arrives, (_, to, _))| {
                *arrives <= now && !paused.contains_key(to)
            });
            cluster.in_flight = arrived.map(|(_, message)| message).collect();
            cluster.run(MS);
        }
    }

    /// Runs until a lease that is abandoned now would expire, and returns how long that took.
    fn life_of_a_lease(&mut self, is_paused: fn(u64, Duration) -> bool) -> Duration {
        let (granted, deadline) = (self.cluster.now, self.cluster.lease_clock(LEADER) + LEASE);
        while self.cluster.lease_clock(LEADER) < deadline {
            assert!(self.cluster.now < granted + 60 * SECOND, "it never expired");
            self.run(10 * MS, is_paused);
        }
        let term = self.cluster.status(LEADER).term;
        assert_eq!(term.0, 1, "there was an election");
        self.cluster.now - granted
    }
}

fn nobody(_: u64, _: Duration) -> bool {
    false
}

/// Most nodes run together for 100 ms in every 1.3 s.
fn most_are_starved(id: u64, now: Duration) -> bool {
    MOST_NODES.contains(&id) && now.as_millis() % 1300 >= 100
}

/// A cluster in which starved nodes have just held an expiry back past the usual bound.
fn starved() -> Scene {
    let mut scene = Scene::new(3);
    let life = scene.life_of_a_lease(most_are_starved);
    assert!(life > longest_life(SECOND), "{life:?}");
    scene
}

#[test]
fn nodes_that_pause_in_turn_beside_a_stalled_disk_delay_expiry_only_within_the_bound() {
    let mut scene = Scene::new(5);
    scene.cluster.node(4).disk_stalled = true;
    let life = scene.life_of_a_lease(|id, now| {
        id == [5, REPLICA, REPLICA + 1][now.as_millis() as usize / 600 % 3]
    });
    assert!(life <= longest_life(10 * MS), "{life:?}");
}

#[test]
fn slow_links_cause_no_election_and_delay_expiry_only_within_the_bound() {
    for (nodes, delay) in [
        (&[LEADER][..], 75 * MS),
        (&[SOURCE], 75 * MS),
        (&[1, 2, 3], 150 * MS),
    ] {
        let mut scene = Scene::new(3);
        scene.delays.extend(nodes.iter().map(|&id| (id, delay)));
        let life = scene.life_of_a_lease(nobody);
        assert!(
            life <= longest_life(2 * delay + 10 * MS),
            "{nodes:?}: {life:?}"
        );
    }
}

#[test]
fn a_replica_that_moves_as_it_starves_is_soon_counted_again() {
    let unmoved = Scene::new(3).life_of_a_lease(most_are_starved);
    let mut scene = Scene::new(3);
    scene.cluster.cut.extend([(REPLICA, SOURCE), (REPLICA, 3)]);
    while scene.cluster.core(REPLICA).source() != Some(NodeId(LEADER)) {
        scene.run(10 * MS, nobody);
    }
    let moved = scene.life_of_a_lease(most_are_starved);
    assert!(
        moved > unmoved - 3 * SECOND,
        "{moved:?} against {unmoved:?}"
    );
}

#[test]
fn expiry_resumes_when_starved_nodes_recover() {
    let life = starved().life_of_a_lease(nobody);
    assert!(life <= longest_life(10 * MS), "{life:?}");
}

#[test]
fn expiry_resumes_when_starved_nodes_die() {
    let mut scene = starved();
    for id in MOST_NODES {
        scene.paused.remove(&id);
        scene.cluster.stop(id);
    }
    let life = scene.life_of_a_lease(nobody);
    assert!(life <= longest_life(10 * MS), "{life:?}");
}

#[test]
fn expiry_resumes_when_a_removal_leaves_only_half_of_the_nodes_starved() {
    let mut scene = starved();
    verdict(&mut scene.cluster, LEADER, remove(3), SECOND).unwrap();
    let life = scene.life_of_a_lease(most_are_starved);
    // The removed node counts as silent, and the clock stands still, until its last report lapses.
    let report_lasts = 1300 * MS;
    assert!(life <= report_lasts + longest_life(10 * MS), "{life:?}");
}
