//! The one kind of signal: how long a queue stands, over its own baseline.
//!
//! A path's quickest recent trip is the path with no queue, and whatever a trip takes beyond that
//! is waiting. So distance and a slow disk are not taken for load. One slow trip may be a burst that
//! has already drained, so the figure is the *least* wait of the last few, as in CoDel. It is above
//! zero only while a queue stands.
//!
//! ```text
//! quickest to A: 2 ms, to B: 40 ms
//! pings   A 9   B 46   A 30      waits 7, 6, 28: the queue is 6 ms
//! pings   A 9   B 40   A 30      waits 7, 0, 28: A is slow, and we are not
//! ```

use std::time::{Duration, Instant};

use crate::Tuning;

/// A path that has become longer keeps its old baseline for up to twice this long. Until then it
/// passes for a queue, since a full one that drops packets is just as level.
const BASELINE_MEMORY: Duration = Duration::from_secs(60);

/// The least of a queue's recent waits.
#[derive(Debug)]
pub struct StandingDelay {
    tuning: Tuning,
    open: Option<Window>,
    last: Option<(Duration, Instant)>,
}

#[derive(Debug)]
struct Window {
    since: Instant,
    waits: u32,
    least: Duration,
}

impl Default for StandingDelay {
    fn default() -> Self {
        Self::new(Tuning::DEFAULT)
    }
}

impl StandingDelay {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            open: None,
            last: None,
        }
    }

    pub fn get(&self, now: Instant) -> Duration {
        let fresh = self
            .last
            .filter(|&(_, at)| now < at + self.tuning.stale_after);
        fresh.map_or(Duration::ZERO, |(wait, _)| wait)
    }

    pub fn observe(&mut self, wait: Duration, now: Instant) {
        let window = self.open.get_or_insert(Window {
            since: now,
            waits: 0,
            least: wait,
        });
        window.waits += 1;
        window.least = window.least.min(wait);
        if window.waits >= self.tuning.standing_waits
            && now >= window.since + self.tuning.standing()
        {
            self.last = Some((window.least, now));
            self.open = None;
        }
    }
}

/// One path's quickest trips, in this period and the one before.
#[derive(Debug)]
pub struct Baseline {
    quickest: [Duration; 2],
    since: Instant,
}

impl Baseline {
    pub fn new(now: Instant) -> Self {
        Self {
            quickest: [Duration::MAX; 2],
            since: now,
        }
    }

    /// How much of a trip was spent waiting.
    pub fn wait_in(&mut self, trip: Duration, now: Instant) -> Duration {
        if now >= self.since + BASELINE_MEMORY {
            (self.quickest, self.since) = ([Duration::MAX, self.quickest[0]], now);
        }
        self.quickest[0] = self.quickest[0].min(trip);
        trip - self.quickest[0].min(self.quickest[1])
    }
}

/// The queues that a client's call passes through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delays {
    /// The machine's network, as pings to peers show it. A queue near a client does not show.
    pub link: Duration,
    /// The shard's tasks, as the lateness of its ticks shows it.
    pub shard: Duration,
    /// Committed entries.
    pub apply: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_wait_that_every_trip_shares_is_a_queue() {
        let (mut delay, mut now) = (StandingDelay::default(), Instant::now());
        let mut standing_after = |waits: [u32; 3]| {
            for wait in waits {
                now += Tuning::DEFAULT.standing() / 2;
                delay.observe(wait * MS, now);
            }
            delay.get(now)
        };
        assert_eq!(standing_after([7, 0, 28]), Duration::ZERO);
        assert_eq!(standing_after([7, 6, 28]), 6 * MS);
        assert_eq!(delay.get(now + Tuning::DEFAULT.stale_after), Duration::ZERO);
    }

    #[test]
    fn a_path_that_has_become_longer_stops_passing_for_a_queue() {
        let start = Instant::now();
        let mut path = Baseline::new(start);
        assert_eq!(path.wait_in(2 * MS, start), Duration::ZERO);
        assert_eq!(path.wait_in(9 * MS, start + BASELINE_MEMORY), 7 * MS);
        assert_eq!(
            path.wait_in(9 * MS, start + 2 * BASELINE_MEMORY),
            Duration::ZERO
        );
    }
}
