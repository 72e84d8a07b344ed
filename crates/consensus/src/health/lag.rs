//! How late this node's front end, apply thread and link to its upstream are running.

use std::time::Duration;

use super::{Report, Symptom};
use crate::timing::HealthTiming;

/// A node this far behind may be sitting on renewals that are about to be needed. Longer lags are told
/// in steps of this.
pub const LAGGING: Duration = Duration::from_millis(500);
/// A node this many steps behind is about to lose its clients.
pub const FAR_BEHIND: u32 = 4;

#[derive(Default)]
pub struct LagMonitor {
    /// How long requests last waited in the front end.
    pub front_end: Duration,
    /// How long the oldest delivered entry has waited to be applied.
    pub apply: Duration,
    /// How long reads take to be confirmed, or their entries to come.
    pub link: Duration,
    /// The leader has found this replica slow while most others are not.
    pub is_slow_replica: bool,
    /// Until when it counts as one step behind, two steps, and so on.
    lagging_until: [Duration; FAR_BEHIND as usize],
    /// When the node last did not lag.
    kept_up_at: Duration,
    slow_until: Duration,
    strained_until: Duration,
}

impl LagMonitor {
    /// Takes how long a renewal would now be held up at one point on its way through this node.
    pub fn note_renewal_delay(&mut self, now: Duration, delay: Duration, timing: &HealthTiming) {
        let steps = delay.div_duration_f64(LAGGING) as usize;
        for until in self.lagging_until.iter_mut().take(steps) {
            *until = now + timing.silent_after;
        }
    }

    /// How long renewals have lately been held up, up to [`FAR_BEHIND`].
    pub fn steps(&self, now: Duration) -> u32 {
        self.lagging_until.partition_point(|until| now < *until) as u32
    }

    pub fn note_front_end(&mut self, now: Duration, lag: Duration, timing: &HealthTiming) {
        self.front_end = lag;
        self.note_renewal_delay(now, lag, timing);
    }

    /// Judges the three lags as they now stand.
    pub fn observe(&mut self, now: Duration, is_current: bool, timing: &HealthTiming) {
        let lags = self.apply.max(self.front_end).max(self.link) >= LAGGING;
        if lags || self.is_busy() {
            self.strained_until = now + timing.strained_for;
        }
        if !is_current || !lags {
            self.kept_up_at = now;
        } else if now >= self.kept_up_at + timing.slow_after {
            self.slow_until = now + timing.slow_for;
        }
    }

    /// Many nodes lag, so this one's lag is not held against it, now or once the others have recovered.
    pub fn forgive(&mut self, now: Duration) {
        (self.kept_up_at, self.slow_until) = (now, now);
    }

    pub fn symptoms(&self, now: Duration) -> Report {
        Report::default()
            .with(Symptom::Lagging, self.steps(now) > 0)
            .with(Symptom::FarBehind, self.steps(now) == FAR_BEHIND)
            .with(Symptom::SlowReplica, self.is_slow_replica)
    }

    /// Whether it has lately lagged for a long time. The leader compares that between replicas.
    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    /// Whether it has lately lagged at all.
    pub fn is_strained(&self, now: Duration) -> bool {
        now < self.strained_until
    }

    /// Whether its own threads are behind, so that no other source would help.
    pub fn is_busy(&self) -> bool {
        self.apply.max(self.front_end) >= LAGGING / 2
    }
}
