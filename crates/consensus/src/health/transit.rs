//! How long this machine holds up a message that passes through it.
//!
//! Unlike a replica's lag, that does not depend on its source. So it tells which replicas would make
//! good relays, wherever they now are in the tiers.

use std::time::Duration;

use super::recent_max::RecentMax;

/// Delays are averaged over this long, so that one short pause counts for little.
const AVERAGED_OVER: Duration = Duration::from_secs(1);
/// The worst average is kept for between once and twice this long. A relay recovers once it is
/// relieved, and must not get its job back for that.
const MEMORY: Duration = Duration::from_secs(10);
/// A link whose packets stand in a queue for this long has no room for another copy of the log.
const FULL_LINK_QUEUE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct TransitMonitor {
    /// How long this machine's packets now stand in a queue.
    pub network_queue: Duration,
    average: Duration,
    worst: RecentMax,
}

impl TransitMonitor {
    /// Takes the time that has `passed` since the last call, and how late the thread was for this one.
    pub fn observe(&mut self, now: Duration, passed: Duration, lateness: Duration) {
        let weight = passed.div_duration_f64(AVERAGED_OVER).min(1.0);
        let delay = self.network_queue + lateness;
        self.average = self.average.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        self.worst.record(now, self.average, MEMORY);
    }

    pub fn is_link_full(&self) -> bool {
        self.network_queue >= FULL_LINK_QUEUE
    }

    pub fn delay_ms(&self) -> u32 {
        self.worst.get().as_millis().try_into().unwrap_or(u32::MAX)
    }
}
