//! How far apart a shard's deliveries leave.
//!
//! One event for every client is written in a few milliseconds, and has overflowed the link before any
//! queue shows. So a shard learns from one such burst how slowly to send the next, and forgets over minutes.

use std::time::{Duration, Instant};

use crate::Tuning;

/// A queue shows within this time of the deliveries that made it.
const ECHO: Duration = Duration::from_millis(200);
/// After one queue a burst is spread over this time, and after each further one over more.
const FIRST_SPREAD: Duration = Duration::from_millis(400);
const SLOWDOWN: f64 = 1.25;
/// Deliveries are a burst only beyond what this time has had. To spread a steady flow would throttle it.
const USUAL_OVER: Duration = Duration::from_secs(5);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Spacing {
    tuning: Tuning,
    learnt: Duration,
    since_lesson: Duration,
    /// The deliveries of the last [`ECHO`], and the most that have lately waited. Both fade.
    recent: f64,
    audience: f64,
    /// What `recent` has been on average.
    usual: f64,
    /// The time up to which deliveries have been paid for.
    spent_until: Instant,
}

impl Spacing {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            tuning,
            learnt: Duration::ZERO,
            since_lesson: ECHO,
            recent: 0.0,
            audience: 0.0,
            usual: 0.0,
            spent_until: now,
        }
    }

    pub fn tick(&mut self, passed: Duration, link: Duration, waiting: usize) {
        let kept = |memory| (-passed.div_duration_f64(memory)).exp();
        self.learnt = self.learnt.mul_f64(kept(REMEMBERED_FOR));
        self.audience = (self.audience * kept(self.tuning.stale_after)).max(waiting as f64);
        self.recent *= kept(ECHO);
        self.usual += (self.recent - self.usual) * (1.0 - kept(USUAL_OVER));
        self.since_lesson += passed;
        let is_burst = self.recent > 1.5 * self.usual + f64::from(2 * self.tuning.early_deliveries);
        if is_burst && link > self.tuning.crowded / 2 && self.since_lesson >= ECHO {
            let first = FIRST_SPREAD.div_f64(self.audience.max(self.recent));
            self.learnt = self.gap().mul_f64(SLOWDOWN).max(first);
            (self.recent, self.since_lesson) = (0.0, Duration::ZERO);
        }
    }

    /// However slow the link has been, all who wait are served within [`Tuning::patience`].
    fn gap(&self) -> Duration {
        (self.learnt).min(self.tuning.patience.div_f64(self.audience.max(1.0)))
    }

    /// No delivery leaves before this.
    pub fn due(&self) -> Instant {
        self.spent_until
    }

    /// For one that has been `due` since then. A shard that is late may catch up a little.
    pub fn note_delivery(&mut self, due: Instant, now: Instant) {
        let late = (now - due.max(self.spent_until)).min(self.tuning.quiet);
        self.spent_until = now - late + self.gap();
        self.recent += 1.0;
    }
}
