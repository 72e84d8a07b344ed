//! Whether the state machine moves. A node whose data disk hangs still answers heartbeats.

use std::time::Duration;

use tidewater_wire::LogIndex;

use crate::timing::HealthTiming;

/// The unit in which waits go on the wire. A finer one would make every load report differ.
pub const WAIT_UNIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ApplyMonitor {
    applied: LogIndex,
    /// When apply last moved, or had nothing to do.
    moved_at: Duration,
    /// The longest wait in this period, and in the one before.
    longest_waits: [Duration; 2],
    period_ends: Duration,
}

impl ApplyMonitor {
    pub fn observe(&mut self, now: Duration, applied: LogIndex, committed: LogIndex) {
        if std::mem::replace(&mut self.applied, applied) != applied || applied >= committed {
            self.moved_at = now;
        }
    }

    /// Remembers the present stall, or the wait for history to be sealed if that is longer.
    pub fn remember_waits(&mut self, now: Duration, seal_wait: Duration, timing: &HealthTiming) {
        if now >= self.period_ends {
            self.period_ends = now + timing.apply_stall_memory / 2;
            self.longest_waits = [Duration::ZERO, self.longest_waits[0]];
        }
        self.longest_waits[0] = self.longest_waits[0].max(self.stall(now)).max(seal_wait);
    }

    /// How long committed entries have waited without any being applied.
    pub fn stall(&self, now: Duration) -> Duration {
        now - self.moved_at
    }

    pub fn longest_recent_wait(&self) -> Duration {
        self.longest_waits[0].max(self.longest_waits[1])
    }
}
