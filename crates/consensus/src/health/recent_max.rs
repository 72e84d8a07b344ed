//! The longest of the durations that were recorded lately.

use std::time::Duration;

/// Remembers each duration for between one and two periods.
#[derive(Default)]
pub struct RecentMax {
    /// The longest duration of the present period, and of the one before.
    longest: [Duration; 2],
    period_ends: Duration,
}

impl RecentMax {
    /// Call it at least once in each `period`, with zero if there is nothing to record.
    pub fn record(&mut self, now: Duration, duration: Duration, period: Duration) {
        if now >= self.period_ends {
            self.period_ends = now + period;
            self.longest = [Duration::ZERO, self.longest[0]];
        }
        self.longest[0] = self.longest[0].max(duration);
    }

    pub fn get(&self) -> Duration {
        self.longest[0].max(self.longest[1])
    }
}
