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
/// How often the shard notes that it runs. It also lets the listen queue empty after a pause.
const TICK: Duration = Duration::from_millis(200);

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

    /// Whether a request that was read at `read_at` may have been sent before the end of a long pause.
    pub fn may_have_delayed(&self, read_at: Duration, now: Duration) -> bool {
        self.has_just_woken(now) || read_at < self.drained_at.get()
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
