//! Whether the state machine moves. A node whose data disk hangs still answers heartbeats.

use std::time::Duration;

use tidewater_wire::LogIndex;

use super::recent_max::RecentMax;
use crate::timing::HealthTiming;

/// The unit in which waits go on the wire. A finer one would make every load report differ.
pub const WAIT_UNIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ApplyMonitor {
    applied: LogIndex,
    /// When apply last moved, or had nothing to do.
    moved_at: Duration,
    longest_wait: RecentMax,
}

impl ApplyMonitor {
    pub fn observe(&mut self, now: Duration, applied: LogIndex, committed: LogIndex) {
        if std::mem::replace(&mut self.applied, applied) != applied || applied >= committed {
            self.moved_at = now;
        }
    }

    /// Remembers the present stall, or the wait for history to be sealed if that is longer.
    pub fn remember_waits(&mut self, now: Duration, seal_wait: Duration, timing: &HealthTiming) {
        let wait = self.stall(now).max(seal_wait);
        (self.longest_wait).record(now, wait, timing.apply_stall_memory / 2);
    }

    /// How long committed entries have waited without any being applied.
    pub fn stall(&self, now: Duration) -> Duration {
        now - self.moved_at
    }

    pub fn longest_recent_wait(&self) -> Duration {
        self.longest_wait.get()
    }
}
