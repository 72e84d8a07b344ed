//! The leader's clock as the other nodes know it, by which a forwarded batch expires.
//!
//! A batch can be held up anywhere on its way: in a paused origin or relay, or in the network. So it
//! names a deadline by the leader's clock, and the leader drops it after that. Each grant carries a
//! reading of that clock, and a new leader goes on from its own estimate of the last one's.
//!
//! A wrong clock can only make a batch time out early, or be logged late. Both are unknown outcomes.

use std::time::Duration;

use tidewater_wire::Term;

/// An estimate loses one part in this many, so that it stays behind a leader whose clock is slower.
const DRIFT_PARTS: u32 = 64;

/// What the leader's clock showed, no later than `seen_at` by this node's.
#[derive(Clone, Copy, Default)]
struct Reading {
    time: Duration,
    seen_at: Duration,
}

impl Reading {
    fn age(self, now: Duration) -> Duration {
        now - self.seen_at
    }
}

/// `now` is the caller's clock throughout, which runs on while the process is paused.
#[derive(Default)]
pub struct LeaderClock {
    /// Of the leader whose clock this is.
    term: Option<Term>,
    /// The reading that gives the latest estimate.
    best: Reading,
    /// The reading that was furthest ahead of this node's clock.
    furthest: Reading,
    missed: Duration,
}

impl LeaderClock {
    /// Reads the clock of this node, which leads `term`.
    pub fn read(&mut self, term: Term, now: Duration) -> Duration {
        if self.term != Some(term) {
            let inherited = self.term.and_then(|former| self.estimate(former, now));
            self.observe(term, inherited.unwrap_or_default(), now);
        }
        let time = self.furthest.time + self.furthest.age(now);
        self.observe(term, time, now);
        time
    }

    /// Notes that the clock of `term`'s leader has shown `time`.
    pub fn observe(&mut self, term: Term, time: Duration, now: Duration) {
        if Some(term) < self.term {
            return;
        }
        let reading = Reading { time, seen_at: now };
        let gain = time.saturating_sub(self.furthest.time + self.furthest.age(now));
        if self.term.is_some() {
            self.missed = self.missed.saturating_add(gain);
        }
        if self.term != Some(term) || !gain.is_zero() {
            self.furthest = reading;
        }
        if self.estimate(term, now) < Some(time) {
            self.best = reading;
        }
        self.term = Some(term);
    }

    /// A time that the clock of `term`'s leader has reached. `None` if that leader has sent no reading.
    pub fn estimate(&self, term: Term, now: Duration) -> Option<Duration> {
        let age = self.best.age(now);
        (self.term == Some(term)).then(|| self.best.time + age - age / DRIFT_PARTS)
    }

    /// How much the leaders' clocks have gained on this node's, as while its machine was suspended.
    pub fn missed(&self) -> Duration {
        self.missed
    }
}
