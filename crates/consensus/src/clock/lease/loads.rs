//! What the nodes need of the lease clock, summed on the way to the leader.
//!
//! Each node with clients names a [`Stretch`], and a report counts the nodes that named each.
//!
//! ```text
//! the nodes need            most need   the clock runs at
//! 0.3  0.3  0.4  0.5  0.6      0.4      full speed
//! 0.5  0.6  0.8  1.0  1.5      0.8      1/1.5, while the budget lasts
//! 2    2    3    4    4        3        1/4
//! 2    2    3    4    50       3        1/9
//! 2    2    3    4    stop     3        1/4
//! 0    0    stop stop stop     stop     a standstill
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::NodeId;

use super::apply_meter::ApplyMeter;
use super::{Hold, Move, Stretch};
use crate::ApplyTime;
use crate::health::{FAR_BEHIND, LAGGING, LagMonitor, LeaseHold, Report};
use crate::proto::{Census, Load};
use crate::timing::{LeaseClockTiming, Timing};

/// A node that is far behind asks for this many times as long, and not for a stop: slow disks may keep
/// every node that far behind for ever, and locks must still pass on. If clients have waited in its front
/// end for more seconds than this, it asks for that many times as long, so that their leases outlast the wait.
const LAGGING_STRETCH: f64 = 4.0;
/// A node that needs more than this many times what most do is sick, and does not set the pace.
const SPREAD: u32 = 3;
/// The slowest one in this many does not set the pace either. If it then lags, its clients move.
const LEFT_BEHIND_ONE_IN: u64 = 10;
/// Idle nodes could take a slow one's clients, so they are counted too until there are this many.
const LEAST_COUNTED: u32 = 5;

/// A lag matters once it is this share of the shortest TTL. Among many nodes one always lags a little,
/// and the budget buys a holder as much time if it is spent later.
const LAG_DIVISOR: u32 = 4;

/// Sums up this node and the nodes that report to it.
#[derive(Default)]
pub struct Loads {
    has_clients_until: Duration,
    /// Until when this node counts, if it is not serving.
    shed_until: Duration,
    /// Whether it had clients when it was last current.
    had_clients: bool,
    /// Until then it has lately applied something.
    advances_until: Duration,
    /// Until then, the source that this replica has left may still be counting it.
    counted_elsewhere_until: Duration,
    apply: ApplyMeter,
    apply_lag: Duration,
    front_end_lag: Duration,
    lag_steps: u32,
    /// The longest lag that costs no holder its lease. Only the leader learns it.
    harmless_lag: Duration,
    below: BTreeMap<NodeId, ReceivedLoad>,
    /// The replicas that the topology shows at other sources, and when each went there.
    elsewhere: BTreeMap<NodeId, Move>,
    /// A report older than this means that its sender has fallen silent.
    silence: Duration,
    timing: LeaseClockTiming,
}

struct ReceivedLoad {
    load: Load,
    at: Duration,
    /// When its sender's reports began.
    since: Duration,
}

impl Loads {
    pub fn new(timing: &Timing) -> Self {
        Self {
            silence: timing.health.silent_after,
            timing: timing.lease_clock,

            ..Self::default()
        }
    }

    pub fn note_clients(&mut self, now: Duration) {
        self.has_clients_until = now + self.timing.grace;
    }

    pub fn report_apply(&mut self, now: Duration, time: ApplyTime) {
        self.apply.record(now, time);
        self.harmless_lag = match time.awaits_late_renewal {
            true => Duration::ZERO,
            false => time.shortest_ttl / LAG_DIVISOR,
        };
        if !time.busy.is_zero() {
            self.advances_until = now + self.timing.long_grace;
        }
    }

    /// Whether this node cannot end leases as fast as they come due.
    pub fn is_expiry_paced(&self) -> bool {
        self.apply.need(self.apply_lag) > 1.0
    }

    /// Call it in each poll, before the loads are summed.
    pub fn observe(&mut self, now: Duration, lag: &LagMonitor, is_current: bool) {
        (self.apply_lag, self.front_end_lag) = (lag.apply, lag.front_end);
        self.lag_steps = lag.steps(now);
        if is_current {
            self.had_clients = now < self.has_clients_until;
            self.shed_until =
                now + self.timing.shed_clients_count_for * u32::from(self.had_clients);
        }
    }

    /// Counted at two sources, one slow replica could pass for several. Not counted, it could make
    /// a few others pass for most. So for a while it abstains.
    pub fn note_moved(&mut self, now: Duration) {
        self.counted_elsewhere_until = now + self.silence + self.timing.grace;
    }

    /// This node's clock has left out `time`, in which its former source's ran on.
    pub fn note_pause(&mut self, time: Duration) {
        self.counted_elsewhere_until = self.counted_elsewhere_until.saturating_sub(time);
    }

    /// Takes the replicas that a new topology shows at other sources. One that has left is counted
    /// there, and the link that it left may delay or lose its farewell.
    pub fn note_elsewhere(&mut self, elsewhere: BTreeMap<NodeId, Move>) {
        self.below
            .retain(|node, report| !report.load.precedes(elsewhere.get(node)));
        self.elsewhere = elsewhere;
    }

    pub fn report(&mut self, now: Duration, from: NodeId, mut load: Load) {
        let moved = self.elsewhere.get(&from);
        let last = self.below.get(&from);
        let is_recent = |last: &ReceivedLoad| now < last.at + self.silence;
        // Two runs' times cannot be compared. A report from an earlier run could look the newest, and
        // make a live node seem to fall silent, so another run counts only once the last is silent.
        let is_overtaken = |last: &ReceivedLoad| match load.boot == last.load.boot {
            true => load.sent_ms < last.load.sent_ms,
            false => is_recent(last),
        };
        if last.is_some_and(is_overtaken) || load.precedes(moved) {
            return;
        }
        // Stray reports may be late ones, from a node now counted elsewhere. A starved node reports
        // only in bursts. It counts if it once reported steadily, or has run on since the last burst.
        let is_steady = |since: Duration, until: Duration| until >= since + self.silence / 4;
        let sent = |load: &Load| Duration::from_millis(load.sent_ms);
        let has_run_on = |last: &Load| load.boot == last.boot && is_steady(sent(last), sent(&load));
        let since = last
            .filter(|it| is_recent(it) || is_steady(it.since, it.at) || has_run_on(&it.load))
            .map_or(now, |last| last.since);
        // If another run is listed elsewhere, the next topology will show which of the two is alive.
        if !is_steady(since, now) || moved.is_some_and(|moved| moved.boot != load.boot) {
            load.census.abstain();
        }
        let at = now;
        self.below.insert(from, ReceivedLoad { load, at, since });
    }

    /// Whether `node` says that it waits for its batches.
    pub fn awaits_commit(&self, now: Duration, node: NodeId) -> bool {
        self.below.get(&node).is_some_and(|report| {
            now < report.at + self.silence
                && report
                    .load
                    .headway
                    .is_some_and(|headway| headway.awaits_commit)
        })
    }

    /// Whether a node with clients has lately fallen silent, anywhere behind this one.
    pub fn is_any_silent(&self, now: Duration) -> bool {
        let mut reports = self.below.values();
        reports.any(|report| report.load.census.silent > 0 || self.is_missed(now, report))
    }

    fn is_missed(&self, now: Duration, report: &ReceivedLoad) -> bool {
        report.load.has_clients && now >= report.at + self.silence
    }

    pub fn forget(&mut self, node: NodeId) {
        self.below.remove(&node);
    }

    /// The report for the next node up.
    pub fn sum(&mut self, now: Duration, own: Report) -> Load {
        self.below
            .retain(|_, report| now < report.at + self.silence + self.timing.long_grace);
        let mut sum = Load {
            has_clients: now < self.has_clients_until,
            lagging: own.needs(LeaseHold::StopOnBudget) && !own.needs(LeaseHold::Ignore),
            ..Load::default()
        };
        let mut lag_steps = self.lag_steps.max(1) * u32::from(sum.lagging);
        let mut census = Census::default();
        match (!own.needs(LeaseHold::StopIfMost), now < self.shed_until) {
            (_, true) => census.count(self.own_stretch(own), 1),
            (true, false) => census.idle += 1,
            (false, false) if self.is_outrun_and_sought(now) => {
                census.count(Stretch::of(LAGGING_STRETCH), 1);
            }
            (false, false) => {}
        }
        for report @ ReceivedLoad { load, at, .. } in self.below.values() {
            let is_missed = self.is_missed(now, report);
            census.silent = census.silent.saturating_add(is_missed.into());
            if now < *at + self.silence + self.timing.grace {
                sum.has_clients |= load.has_clients;
                if is_missed || load.lagging && now < *at + self.silence {
                    let told = load.lag_steps.filter(|_| !is_missed);
                    (sum.lagging, lag_steps) = (true, lag_steps.max(told.unwrap_or(FAR_BEHIND)));
                }
                sum.misses_idle_node |= match now < *at + self.silence {
                    true => load.misses_idle_node,
                    false => !load.has_clients && !load.is_farewell(),
                };
                census.add(&load.census, is_missed);
            }
        }
        sum.lagging |= census.silent > 1;
        sum.lag_steps = sum.lagging.then_some(lag_steps);
        if now < self.counted_elsewhere_until {
            census.abstain();
        }
        sum.census = census;
        sum
    }

    /// How many nodes answer clients, or lately did: this one and all that are behind it.
    pub fn nodes(&self) -> u32 {
        let below = self.below.values().map(|report| &report.load.census);
        below.map(Census::nodes).fold(1, u32::saturating_add)
    }

    /// How many of those behind it write much.
    pub fn writers_below(&self) -> u32 {
        let below = self.below.values().map(|report| &report.load);
        let writers = below.map(|load| load.writers);
        writers.fold(0, u32::saturating_add)
    }

    /// On the leader: what to do about it all.
    pub fn hold(&mut self, now: Duration, own: Report) -> Hold {
        let sum = self.sum(now, own);
        let census = &sum.census;
        let most = census.what_most_need();
        // Clients or none, a leader that falls far enough behind stops logging.
        let slowest = census.slowest().max(self.own_stretch(own));
        // That pace gives a lagging node's clients time enough, so the budget is kept for a death.
        let is_slow = most >= Stretch::of(LAGGING_STRETCH);
        let is_free = most > Stretch::REAL_TIME;
        let matters = |steps| steps >= FAR_BEHIND || LAGGING * (steps + 1) > self.harmless_lag;
        Hold {
            pace: slowest.clamp(most, most.times(SPREAD)),
            is_free,
            misses_idle_node: sum.misses_idle_node && !is_free,
            misses_node: census.silent > 0,
            rescue: sum.lagging
                && (census.silent > 0 || !is_slow && sum.lag_steps.is_some_and(matters)),
            keeps_runway: !own.needs(LeaseHold::StopIfMost),
        }
    }

    /// For a node that has long sent its clients away: whether it is not hung, and some still come
    /// to it as they look for one that serves.
    fn is_outrun_and_sought(&self, now: Duration) -> bool {
        self.had_clients
            && now < self.advances_until
            && now < self.has_clients_until + self.timing.long_grace
    }

    fn own_stretch(&self, own: Report) -> Stretch {
        if own.needs(LeaseHold::StopIfMost) {
            Stretch::STOPPED
        } else if own.needs(LeaseHold::Ignore) {
            Stretch::AT_EASE
        } else if own.needs(LeaseHold::SlowDown) {
            let for_apply = self.apply.need(self.apply_lag).max(1.0) * LAGGING_STRETCH;
            Stretch::of(for_apply.max(self.front_end_lag.as_secs_f64()))
        } else {
            Stretch::of(self.apply.need(self.apply_lag))
        }
    }
}

impl Load {
    /// A node that takes another source sends the former one an empty report, and then no more.
    fn is_farewell(&self) -> bool {
        self.census.nodes() == 0 && self.headway.is_none()
    }

    fn precedes(&self, moved: Option<&Move>) -> bool {
        moved.is_some_and(|moved| moved.is_after(self.boot, self.sent_ms))
    }
}

impl Census {
    fn count(&mut self, stretch: Stretch, nodes: u32) {
        let count = self.stretches.entry(stretch.0).or_default();
        *count = count.saturating_add(nodes);
    }

    fn abstain(&mut self) {
        let counts = std::mem::take(&mut self.stretches).into_values();
        self.abstaining = counts.fold(self.abstaining, u32::saturating_add);
    }

    fn add(&mut self, census: &Self, is_missed: bool) {
        self.idle = self.idle.saturating_add(census.idle);
        self.abstaining = self.abstaining.saturating_add(census.abstaining);
        self.silent = self.silent.saturating_add(census.silent);
        // Silence speaks for one node. Those behind it will find another source.
        let mut stopped = u32::from(is_missed);
        for (&stretch, &nodes) in &census.stretches {
            let taken = std::mem::take(&mut stopped).min(nodes);
            for (stretch, nodes) in [(Stretch::STOPPED, taken), (Stretch(stretch), nodes - taken)] {
                if nodes > 0 {
                    self.count(stretch, nodes);
                }
            }
        }
    }

    /// Of those that still serve, but for a few. The clients of the others have gone, or are going.
    fn slowest(&self) -> Stretch {
        let (few, mut slower) = (self.with_clients() / LEFT_BEHIND_ONE_IN, 0);
        let mut serving = self.stretches.range(..Stretch::STOPPED.0).rev();
        let last = serving.find(|&(_, &nodes)| {
            slower += u64::from(nodes);
            slower > few
        });
        last.map_or(Stretch::AT_EASE, |(&stretch, _)| Stretch(stretch))
    }

    fn nodes(&self) -> u32 {
        let nodes = self.with_clients() + u64::from(self.idle);
        nodes.try_into().unwrap_or(u32::MAX)
    }

    fn with_clients(&self) -> u64 {
        let counts = self.stretches.values().chain([&self.abstaining]);
        counts.map(|&nodes| u64::from(nodes)).sum()
    }

    /// The stretch that more than half need at least.
    fn what_most_need(&self) -> Stretch {
        let with_clients = self.with_clients();
        let all = with_clients + u64::from(self.idle);
        let counted = with_clients.max(all.min(LEAST_COUNTED.into()));
        let mut slower = 0;
        let mut stretches = self.stretches.iter().rev();
        let found = stretches.find(|&(_, &nodes)| {
            slower += u64::from(nodes);
            slower > counted / 2
        });
        found.map_or(Stretch::AT_EASE, |(&stretch, _)| Stretch(stretch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::Symptom;

    /// Whether a slow node counts, after reports that were sent and came at these milliseconds.
    fn counts(reports: &[(u64, u64, Stretch)]) -> bool {
        let millis = Duration::from_millis;
        let mut loads = Loads::new(&Timing::new(millis(100), millis(1000)));
        let mut now = Duration::ZERO;
        for &(sent_ms, came_ms, stretch) in reports {
            let mut census = Census::default();
            census.count(stretch, 1);
            let load = Load {
                census,
                sent_ms,
                ..Load::default()
            };
            now = millis(came_ms);
            loads.report(now, NodeId(2), load);
        }
        loads
            .hold(now, Report::default().with(Symptom::NotCurrent, true))
            .is_free
    }

    #[test]
    fn a_node_counts_once_it_has_reported_steadily_and_by_its_newest_report() {
        let (slow, quick) = (Stretch::of(4.0), Stretch::AT_EASE);
        assert!(!counts(&[(0, 0, slow), (0, 1, slow), (9, 1000, slow)]));
        assert!(counts(&[(0, 0, quick), (100, 100, slow)]));
        assert!(counts(&[
            (0, 0, quick),
            (100, 100, quick),
            (900, 900, slow)
        ]));
        assert!(!counts(&[(0, 0, slow), (100, 100, quick), (50, 110, slow)]));
    }

    #[test]
    fn a_node_that_has_always_been_starved_counts_from_its_second_burst() {
        let slow = Stretch::of(4.0);
        assert!(counts(&[(0, 0, slow), (200, 1300, slow)]));
    }

    #[test]
    fn an_overtaken_report_does_not_bring_back_a_node_that_has_left() {
        let (slow, quick) = (Stretch::of(4.0), Stretch::AT_EASE);
        assert!(!counts(&[
            (500, 500, quick),
            (600, 600, quick),
            (400, 3000, slow)
        ]));
    }

    /// How many nodes count as stopped, after run 1 of a replica has reported from 100 to 300 ms and
    /// fallen silent. A topology shows `moved` before those reports come, or after.
    fn stopped_despite(moved: Move, is_known_first: bool) -> u32 {
        let millis = Duration::from_millis;
        let mut loads = Loads::new(&Timing::new(millis(100), millis(1000)));
        let elsewhere = BTreeMap::from([(NodeId(2), moved)]);
        if is_known_first {
            loads.note_elsewhere(elsewhere.clone());
        }
        for sent_ms in [100, 200, 300] {
            let mut load = Load {
                has_clients: true,
                sent_ms,
                boot: 1,
                ..Load::default()
            };
            load.census.count(Stretch::AT_EASE, 1);
            loads.report(millis(sent_ms), NodeId(2), load);
        }
        if !is_known_first {
            loads.note_elsewhere(elsewhere);
        }
        let stretches = loads.sum(millis(700), Report::default()).census.stretches;
        stretches.get(&Stretch::STOPPED.0).copied().unwrap_or(0)
    }

    #[test]
    fn a_silent_replica_stops_counting_only_if_it_has_moved_since() {
        for is_known_first in [true, false] {
            let stopped = |at_ms| stopped_despite(Move { boot: 1, at_ms }, is_known_first);
            assert_eq!((stopped(50), stopped(350)), (1, 0));
        }
    }

    #[test]
    fn a_run_that_was_replaced_counts_as_stopped_only_if_its_reports_came_in_time() {
        let next_run = Move {
            boot: 2,
            at_ms: 900,
        };
        assert_eq!(stopped_despite(next_run, false), 1);
        assert_eq!(stopped_despite(next_run, true), 0);
    }

    #[test]
    fn a_late_report_from_an_earlier_run_does_not_silence_a_node() {
        let millis = Duration::from_millis;
        let mut loads = Loads::new(&Timing::new(millis(100), millis(1000)));
        let report = |boot, sent_ms| Load {
            has_clients: true,
            sent_ms,
            boot,
            ..Load::default()
        };
        loads.report(millis(0), NodeId(2), report(2, 0));
        loads.report(millis(10), NodeId(2), report(1, 9000));
        for at in [100, 200, 300] {
            loads.report(millis(at), NodeId(2), report(2, at));
        }
        assert!(!loads.sum(millis(350), Report::default()).lagging);
    }
}
