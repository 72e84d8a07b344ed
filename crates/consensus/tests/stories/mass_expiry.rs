//! A dead fleet's leases run out over 2.7 s of the lease clock, and ending them takes the replicas
//! several times that. Each replica also has a live session.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidewater_consensus::{ApplyTime, Content};
use tidewater_wire::LogIndex;

use crate::cluster::*;

const TTL: Duration = Duration::from_secs(8);
const DYING: Duration = Duration::from_millis(2700);
/// Leases end in clumps, as they were renewed.
const ROUND: Duration = Duration::from_millis(6);

/// A replica's apply thread, and its session.
#[derive(Default)]
struct Replica {
    /// Milliseconds of work for each millisecond of the clock in which leases end.
    cost: f64,
    applied: usize,
    clock: Duration,
    /// When each unapplied entry arrived, and the time spent on the first.
    queue: VecDeque<Duration>,
    spent: Duration,
    next_renewal: Duration,
    /// Like a stock client, the session sends no renewal until the last one is answered.
    renewing: bool,
    deadline: Duration,
    /// The node sent it elsewhere, with half of its TTL left.
    has_moved: bool,
}

#[derive(Debug, Default)]
struct Outcome {
    sessions_lost: usize,
    /// How much later than by real time the last dead lease ended.
    late: Duration,
    /// For how long the slowest replica was over 100 ms behind.
    behind_for: Duration,
    stopped_serving: bool,
}

impl Replica {
    /// Spends a millisecond on the entries that wait.
    fn apply(&mut self, node: &mut Node, now: Duration, dying: &Range<Duration>) {
        self.queue.resize(node.applied.len() - self.applied, now);
        if !self.queue.is_empty() {
            self.spent += MS;
        }
        while let Some(entry) = node.applied.get(self.applied) {
            let rounds_by = |clock: Duration| {
                let into = clock.clamp(dying.start, dying.end) - dying.start;
                into.as_millis() / ROUND.as_millis()
            };
            let rounds = rounds_by(self.clock + entry.advance) - rounds_by(self.clock);
            let work = ROUND.mul_f64(rounds as f64 * self.cost);
            if self.spent < work {
                return;
            }
            self.spent -= work;
            self.clock += entry.advance;
            self.applied += 1;
            let own = |batch: &tidewater_consensus::Batch| batch.origin == node.core.origin();
            self.renewing &= !entry.batches.iter().any(own);
            self.queue.pop_front();
            let time = ApplyTime {
                advance: entry.advance,
                busy: work,
                expiring: work,
                ..ApplyTime::default()
            };
            node.core.report_apply(time, now);
            node.core
                .handle_applied(LogIndex(self.applied as u64), true);
        }
        self.spent = Duration::ZERO;
    }
}

fn blip(costs: &[f64]) -> Outcome {
    blip_on(&mut Cluster::with_two_tiers(costs.len() as u64), costs)
}

fn blip_on(cluster: &mut Cluster, costs: &[f64]) -> Outcome {
    let (mut clock, mut logged) = (cluster.lease_clock(1), cluster.node(1).applied.len());
    let dying = clock + SECOND..clock + SECOND + DYING;
    let due_at = cluster.now + SECOND + DYING;
    let mut replicas = BTreeMap::new();
    for (id, &cost) in (REPLICA..).zip(costs) {
        cluster.node(id).apply_stalled = true;
        let replica = Replica {
            cost,
            applied: cluster.node(id).applied.len(),
            clock: cluster.lease_clock(id),
            deadline: clock + TTL,
            ..Replica::default()
        };
        replicas.insert(id, replica);
    }

    let mut outcome = Outcome::default();
    while clock < dying.end + 2 * TTL {
        assert!(cluster.now < 200 * SECOND, "the leases never ended");
        // Other clients' writes keep entries coming.
        if cluster.now.as_millis().is_multiple_of(5) {
            cluster.propose(1, "");
        }
        cluster.run(MS);
        let now = cluster.now;
        for (&id, replica) in &mut replicas {
            let serving = cluster.status(id).serving;
            outcome.stopped_serving |= !serving;
            let was_renewing = replica.renewing;
            replica.apply(cluster.node(id), now, &dying);
            // Its stream ends after an answer, or when the node stops serving.
            let may_end = was_renewing && !replica.renewing || !serving;
            replica.has_moved |=
                may_end && cluster.status(id).badly_linked && clock + TTL / 2 <= replica.deadline;
            cluster.core(id).report_front_end(Duration::ZERO, serving);
            if serving && !replica.renewing && now >= replica.next_renewal {
                (replica.renewing, replica.next_renewal) = (true, now + TTL / 3);
                cluster.propose(id, "renew");
            }
        }
        let mut oldest = replicas
            .values()
            .filter_map(|replica| replica.queue.front());
        if oldest.any(|&since| now - since > 100 * MS) {
            outcome.behind_for += MS;
        }
        for entry in &cluster.nodes[&1].applied[logged..] {
            (clock, logged) = (clock + entry.advance, logged + 1);
            for batch in &entry.batches {
                if let Some(replica) = replicas.get_mut(&batch.origin.node.0)
                    && matches!(batch.content, Content::Payload(_))
                    && clock <= replica.deadline
                {
                    replica.deadline = clock + TTL;
                }
            }
        }
        if clock < dying.end {
            outcome.late = now.saturating_sub(due_at);
        }
    }
    let lost = replicas
        .values()
        .filter(|replica| replica.deadline < clock && !replica.has_moved);
    outcome.sessions_lost = lost.count();
    outcome
}

#[test]
fn it_goes_at_the_pace_of_the_slowest_and_costs_no_session() {
    for fastest in [1.0, 3.0, 6.0] {
        let costs = [1.0, 1.1, 1.3, 1.4, 1.5, 1.7, 1.8, 2.0].map(|factor| factor * fastest);
        let outcome = blip(&costs);
        assert_eq!(outcome.sessions_lost, 0, "{outcome:?}");
        assert!(!outcome.stopped_serving, "{outcome:?}");
        let work = DYING.mul_f64(2.0 * fastest);
        assert!(outcome.behind_for < work / 10, "{outcome:?}");
        assert!(DYING + outcome.late < work.mul_f64(1.2), "{outcome:?}");
    }
}

#[test]
fn it_is_not_slowed_while_apply_keeps_up() {
    let outcome = blip(&[0.3, 0.4, 0.5, 0.6, 0.7, 0.8]);
    assert!(outcome.late < 20 * MS, "{outcome:?}");
}

#[test]
fn a_slow_minority_delays_it_only_within_the_budget() {
    let bound = 3 * SECOND + (SECOND + DYING) / 4 + 20 * MS;
    for costs in [
        &[50.0][..],
        &[0.7, 0.7, 50.0],
        &[0.7, 0.7, 0.7, 5.0, 50.0, 5.0],
    ] {
        let outcome = blip(costs);
        assert!(outcome.late < bound, "{outcome:?}");
    }
}

#[test]
fn one_sick_replica_does_not_set_the_pace_for_busy_ones() {
    let outcome = blip(&[2.0, 2.0, 2.0, 2.0, 2.0, 100.0]);
    assert!(DYING + outcome.late < DYING * 7, "{outcome:?}");
}

#[test]
fn a_few_slow_replicas_are_left_behind_and_lose_their_work() {
    let late = |slow| {
        let mut cluster = Cluster::with_edge(20);
        cluster.run(10 * SECOND);
        let mut costs = [2.0; 20];
        costs[..2].fill(slow);
        let outcome = blip_on(&mut cluster, &costs);
        assert_eq!(outcome.sessions_lost, 0, "{outcome:?}");
        (outcome.late, cluster)
    };
    let ((usual, _), (with_slow, cluster)) = (late(2.0), late(6.0));
    assert!(with_slow < usual + 2 * SECOND, "{usual:?}, {with_slow:?}");
    let sheds = |id: &u64| cluster.status(*id).badly_linked;
    let shedding = (REPLICA..REPLICA + 20).filter(sheds);
    assert!(shedding.eq([REPLICA, REPLICA + 1]));
}
