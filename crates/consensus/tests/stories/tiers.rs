//! Replicas that are given only the voters.

use tidewater_consensus::{Event, Profile};
use tidewater_wire::NodeId;

use crate::cluster::*;
use crate::pipes::{Pipe, Pipes};

impl Cluster {
    /// Five voters, and replicas that have all just started.
    pub fn with_edge(replicas: u64) -> Self {
        let mut cluster = Self::new(5);
        for id in REPLICA..REPLICA + replicas {
            cluster.start(id);
            cluster.core(id).set_sources((1..=5).map(NodeId).collect());
        }
        for node in cluster.nodes.values_mut() {
            node.core.set_profile(Profile::default());
        }
        cluster
    }

    pub fn source(&self, id: u64) -> Option<u64> {
        Some(self.nodes.get(&id)?.core.source()?.0)
    }

    pub fn replicas(&self) -> impl Iterator<Item = u64> {
        self.nodes.range(REPLICA..).map(|(id, _)| *id)
    }

    pub fn fed_by(&self, source: u64) -> usize {
        let fed = |id: &u64| self.source(*id) == Some(source);
        self.replicas().filter(fed).count()
    }

    /// Whether every replica copies from a follower.
    pub fn are_all_on_followers(&self) -> bool {
        let is_follower = |id| id < REPLICA && Some(id) != self.leader();
        (self.replicas()).all(|id| self.source(id).is_some_and(is_follower))
    }

    pub fn moves(&self) -> u64 {
        let events = self.nodes.values().map(|node| node.core.events());
        events.flat_map(|all| all.get(&Event::SourceChanged)).sum()
    }
}

#[test]
fn a_hundred_replicas_find_followers_also_when_the_leader_and_a_fifth_die() {
    let mut cluster = Cluster::with_edge(100);
    cluster.run(2 * SECOND);
    assert!(cluster.are_all_on_followers());
    let moves = cluster.moves();
    cluster.run(2 * SECOND);
    assert_eq!(cluster.moves(), moves);
    let has_all = |node: &Node| node.core.topology().len() == 105;
    assert!(cluster.nodes.values().all(has_all));

    let dead: Vec<_> = cluster.replicas().step_by(5).chain([1]).collect();
    dead.iter().for_each(|&id| cluster.stop(id));
    for node in cluster.nodes.values_mut() {
        (dead.iter()).for_each(|&id| node.core.handle_unreachable(NodeId(id)));
    }
    cluster.propose(2, "a");
    cluster.within(SECOND, |cluster| {
        cluster.replicas().all(|id| cluster.payloads(id) == ["a"])
    });
    cluster.run(3 * SECOND);
    assert!(cluster.are_all_on_followers());
    assert!((cluster.replicas()).all(|id| !cluster.saw(id, Event::SnapshotInstalled)));
    assert_eq!(cluster.core(REPLICA + 1).topology().len(), 84);
}

#[test]
fn writes_do_not_stall_while_replicas_settle() {
    let mut cluster = Cluster::with_edge(25);
    cluster.within(SECOND, Cluster::all_serve);
    for round in 0..100 {
        let text = round.to_string();
        assert!(cluster.write(REPLICA + round % 25, &text) < 30 * MS);
        cluster.run(10 * MS);
    }
    assert!(cluster.are_all_on_followers());
}

#[test]
fn a_replica_that_names_another_stays_with_it_and_is_listed() {
    let (mut cluster, pinned) = (Cluster::with_edge(2), REPLICA + 2);
    cluster.start(pinned);
    cluster.core(pinned).set_profile(Profile::default());
    cluster.core(pinned).set_sources(vec![NodeId(REPLICA)]);
    cluster.separate(&[pinned], &[1, 2, 3, 4, 5]);
    cluster.run(3 * SECOND);
    assert_eq!(cluster.source(pinned), Some(REPLICA));
    assert_eq!(cluster.core(REPLICA + 1).topology().len(), 8);
}

#[test]
fn replicas_need_not_reach_each_other() {
    let mut cluster = Cluster::with_edge(17);
    let replicas: Vec<_> = cluster.replicas().collect();
    cluster.separate(&replicas, &replicas);
    cluster.run(3 * SECOND);
    let moves = cluster.moves();
    cluster.run(3 * SECOND);
    assert!(cluster.all_serve() && cluster.moves() == moves);
}

/// Writes 400 KB a second, and checks something after each write.
fn write_much(cluster: &mut Cluster, between: impl Fn(u64, u64) -> Pipe, check: impl Fn(&Cluster)) {
    let mut pipes = Pipes::new(between);
    for _ in 0..300 {
        cluster.propose(1, &"x".repeat(40_000));
        pipes.run(cluster, 100 * MS);
        check(cluster);
    }
}

#[test]
fn a_replica_leaves_a_source_that_feeds_it_too_slowly() {
    let mut cluster = Cluster::with_edge(1);
    cluster.run(3 * SECOND);
    let slow = cluster.source(REPLICA).unwrap();
    let between = |from, _| match from == slow {
        true => Pipe::BytesPerSecond(100_000),
        false => Pipe::Perfect,
    };
    write_much(&mut cluster, between, |cluster| {
        assert!(cluster.status(REPLICA).serving)
    });
    assert_ne!(cluster.source(REPLICA), Some(slow));
}

#[test]
fn a_replica_whose_own_link_is_too_slow_moves_seldom_and_spares_the_leader() {
    let mut cluster = Cluster::with_edge(1);
    cluster.run(3 * SECOND);
    let moves = cluster.moves();
    let between = |_, to| match to {
        REPLICA => Pipe::BytesPerSecond(100_000),
        _ => Pipe::Perfect,
    };
    write_much(&mut cluster, between, |cluster| {
        assert_ne!(cluster.source(REPLICA), Some(1))
    });
    assert!(cluster.moves() - moves <= 2 * 4, "twice for each follower");
}

fn shedding(cluster: &Cluster) -> Vec<u64> {
    Vec::from_iter(
        cluster
            .replicas()
            .filter(|id| cluster.status(*id).badly_linked),
    )
}

#[test]
fn a_replica_behind_a_late_link_sends_its_sessions_away_unless_all_are() {
    for (late, sheds) in [
        (REPLICA..=REPLICA, vec![REPLICA]),
        (REPLICA..=REPLICA + 3, vec![]),
    ] {
        let mut cluster = Cluster::with_edge(4);
        cluster.run(3 * SECOND);
        // A link that is silent for long is given up, so it slows by degrees.
        let delay = std::cell::Cell::new(MS);
        let mut pipes = Pipes::new(|from: u64, to| match late.contains(&from.max(to)) {
            true => Pipe::Late(delay.get()),
            false => Pipe::Perfect,
        });
        for step in 1..=20 {
            delay.set(step.min(10) * 100 * MS);
            pipes.run(&mut cluster, 400 * MS);
        }
        assert_eq!(shedding(&cluster), sheds);
    }
}

#[test]
fn no_replica_counts_as_slow_while_most_lag_or_once_they_have_recovered() {
    let mut cluster = Cluster::with_edge(8);
    cluster.run(3 * SECOND);
    for tenth in 0..400 {
        for id in REPLICA..REPLICA + 8 {
            // The first lags on end and for longer, the others in bursts and then too far to serve.
            let lags = tenth < 100 && (id == REPLICA || tenth % 10 < 8 || tenth > 50);
            cluster.node(id).apply_stalled = lags && id != REPLICA;
            cluster.node(id).report_applied();
            cluster
                .core(id)
                .report_front_end(u32::from(lags && id == REPLICA) * SECOND, true);
        }
        cluster.run(100 * MS);
        assert_eq!(shedding(&cluster), [0; 0], "at {tenth}");
    }
}
