//! Finds the requests that may have waited out a long pause of their shard.
//!
//! Their clients have probably given up and written again elsewhere, and a late write would undo that.
//! A request that sat in a socket or the listen queue looks new, so all that are read just after the
//! pause count as well. Times are by [`Node::write_clock`].

use std::{cell::Cell, time::Duration};

use tidewater_node::Node;
use tokio::time::sleep;

use super::scheduling::work_line::WorkLine;

/// Shorter than the time-outs that clients commonly have.
const LONG_PAUSE: Duration = Duration::from_secs(3);
/// How often the shard notes that it runs. It also lets the listener wake after a pause.
const TICK: Duration = Duration::from_millis(200);

/// When a shard began to read a connection, and how long that had waited to be accepted and read.
pub(crate) struct Arrival {
    opened_at: Duration,
    waited: Duration,
}

impl Arrival {
    pub fn new(opened_at: Duration, waited: Duration) -> Self {
        Self { opened_at, waited }
    }

    /// When a request that is read `now` counts as having come. The first ones may have waited with
    /// their connection, and a long queue of connections takes more than a tick to work through.
    pub fn date(&self, now: Duration) -> Duration {
        match now < self.opened_at + TICK {
            true => self.opened_at.saturating_sub(self.waited),
            false => now,
        }
    }
}

pub(crate) struct Pauses {
    ran_at: Cell<Duration>,
    /// By this time the shard had read everything that came during its last long pause.
    drained_at: Cell<Duration>,
}

impl Pauses {
    pub fn new(now: Duration) -> Self {
        Self {
            ran_at: Cell::new(now),
            drained_at: Cell::default(),
        }
    }

    /// Whether a request that came at `came_at` may have been sent before the end of a long pause.
    pub fn may_have_delayed(&self, came_at: Duration, now: Duration) -> bool {
        self.has_just_woken(now) || came_at < self.drained_at.get()
    }

    fn has_just_woken(&self, now: Duration) -> bool {
        now >= self.ran_at.get() + LONG_PAUSE
    }

    /// Runs for ever. `reads` is the line of the shard's readable sockets.
    pub async fn watch(&self, node: &Node, reads: &WorkLine) {
        loop {
            sleep(TICK).await;
            let is_draining = self.drained_at.get() == Duration::MAX;
            if is_draining {
                // An overloaded shard always has a backlog, and must not go on refusing writes.
                let _ = tokio::time::timeout(LONG_PAUSE / 2, reads.backlog()).await;
            }
            let now = node.write_clock();
            if self.has_just_woken(now) {
                self.drained_at.set(Duration::MAX);
            } else if is_draining {
                self.drained_at.set(now);
            }
            self.ran_at.set(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_requests_of_a_connection_that_queued_in_a_pause_count_as_delayed() {
        let seconds = Duration::from_secs;
        let pauses = Pauses::new(seconds(12));
        pauses.drained_at.set(seconds(10));
        let is_delayed = |waited, now| {
            let arrival = Arrival::new(seconds(12), seconds(waited));
            pauses.may_have_delayed(arrival.date(seconds(now)), seconds(now))
        };
        assert!(is_delayed(3, 12));
        assert!(!is_delayed(1, 12));
        assert!(!is_delayed(3, 13));
    }
}
