//! How long this machine's packets stand in a queue, as its pings to peers show.
//!
//! A link's quickest recent round trip is the path with no queue, and whatever a ping takes beyond
//! that is waiting. One slow ping may be the peer's doing, or a burst that has already drained, so
//! the figure is the *least* wait of several pings, to any peer. It is above zero only while a
//! queue stands.
//!
//! ```text
//! quickest to A: 2 ms, to B: 40 ms
//! pings   A 9   B 46   A 30      waits 7, 6, 28: the queue is 6 ms
//! pings   A 9   B 40   A 30      waits 7, 0, 28: A is slow, and we are not
//! ```
//!
//! A node without peers measures nothing, and a queue near a client does not show.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A figure covers at least this long, and this many pings.
const WINDOW: Duration = Duration::from_millis(50);
const WINDOW_PINGS: u32 = 3;
/// A node whose peers have gone must not go on believing its last figure.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// A path that has become longer passes for a queue for up to twice this long.
const PATH_MEMORY: Duration = Duration::from_secs(60);

/// Shared by a node's links.
#[derive(Default)]
pub struct Queueing(Mutex<Windows>);

#[derive(Default)]
struct Windows {
    open: Option<Window>,
    last: Option<(Duration, Instant)>,
}

struct Window {
    since: Instant,
    pings: u32,
    least: Duration,
}

/// One link's quickest round trips, in this period and the one before.
pub(super) struct Path {
    quickest: [Duration; 2],
    since: Instant,
}

impl Queueing {
    pub fn standing(&self, now: Instant) -> Duration {
        let fresh = self.0.lock().last.filter(|&(_, at)| now < at + STALE_AFTER);
        fresh.map_or(Duration::ZERO, |(wait, _)| wait)
    }

    pub(super) fn observe(&self, wait: Duration, now: Instant) {
        let windows = &mut *self.0.lock();
        let window = windows.open.get_or_insert(Window {
            since: now,
            pings: 0,
            least: wait,
        });
        window.pings += 1;
        window.least = window.least.min(wait);
        if window.pings >= WINDOW_PINGS && now >= window.since + WINDOW {
            windows.last = Some((window.least, now));
            windows.open = None;
        }
    }
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self {
            quickest: [Duration::MAX; 2],
            since: now,
        }
    }

    /// How much of a round trip was spent waiting.
    pub fn wait_in(&mut self, trip: Duration, now: Instant) -> Duration {
        if now >= self.since + PATH_MEMORY {
            (self.quickest, self.since) = ([Duration::MAX, self.quickest[0]], now);
        }
        self.quickest[0] = self.quickest[0].min(trip);
        trip - self.quickest[0].min(self.quickest[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_wait_that_every_ping_shares_is_a_queue() {
        let (queueing, mut now) = (Queueing::default(), Instant::now());
        let mut standing_after = |waits: [u32; 3]| {
            for wait in waits {
                now += WINDOW / 2;
                queueing.observe(wait * MS, now);
            }
            queueing.standing(now)
        };
        assert_eq!(standing_after([7, 0, 28]), Duration::ZERO);
        assert_eq!(standing_after([7, 6, 28]), 6 * MS);
        assert_eq!(queueing.standing(now + STALE_AFTER), Duration::ZERO);
    }

    #[test]
    fn a_path_that_has_become_longer_stops_passing_for_a_queue() {
        let start = Instant::now();
        let mut path = Path::new(start);
        assert_eq!(path.wait_in(2 * MS, start), Duration::ZERO);
        assert_eq!(path.wait_in(9 * MS, start + PATH_MEMORY), 7 * MS);
        assert_eq!(
            path.wait_in(9 * MS, start + 2 * PATH_MEMORY),
            Duration::ZERO
        );
    }
}
