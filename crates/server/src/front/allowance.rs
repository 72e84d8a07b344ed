//! How many deliveries a shard may make without holding them back.
//!
//! A quiet shard has time to write each event as it comes. Requests take from that time. So do
//! new watchers, out of all proportion: several a second mean that a fleet is starting, and its
//! registrations are about to go to everyone.

use std::time::{Duration, Instant};

/// About two thirds of a core.
const WRITES_PER_SECOND: f64 = 28_000.0;
/// So few cost neither the shard nor the network anything. Without them, a flood of requests on a
/// slow disk would hold back a lone watcher's events for seconds.
const LEAST_WRITES_PER_SECOND: f64 = 100.0;
/// What reading a socket, doing what it asks and replying costs, in writes.
const WRITES_PER_READ: f64 = 3.5;
/// Writes that a quiet shard saves up, so that a rare change to everyone goes out unhindered.
const SAVED_WRITES: f64 = 10_000.0;
/// One recent new watcher halves the allowance, two leave a third, and so on up to this many.
const MAX_NEWCOMERS: f64 = 31.0;
/// A new watcher counts for less by a factor of e in each of these.
const NEWCOMER_MEMORY: Duration = Duration::from_secs(1);

/// What has happened on a shard since its allowance was last brought up to date.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Activity {
    socket_reads: u32,
    /// Connections that opened their first watch stream.
    newcomers: u32,
}

impl Activity {
    pub fn with_read(mut self) -> Self {
        self.socket_reads = self.socket_reads.saturating_add(1);
        self
    }

    pub fn with_newcomer(mut self) -> Self {
        self.newcomers = self.newcomers.saturating_add(1);
        self
    }
}

pub(super) struct Allowance {
    writes: f64,
    newcomers: f64,
    counted_at: Instant,
}

impl Allowance {
    pub fn new(now: Instant) -> Self {
        Self {
            writes: SAVED_WRITES,
            newcomers: 0.0,
            counted_at: now,
        }
    }

    /// `scale` is the part of the usual rate that the network can take.
    pub fn update(&mut self, now: Instant, activity: Activity, scale: f64) {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let fading = (-passed.div_duration_f64(NEWCOMER_MEMORY)).exp();
        self.newcomers =
            (self.newcomers + f64::from(activity.newcomers)).min(MAX_NEWCOMERS) * fading;
        let share = 1.0 / (1.0 + self.newcomers);
        let earned = passed.as_secs_f64() * WRITES_PER_SECOND * scale;
        let spent = f64::from(activity.socket_reads) * WRITES_PER_READ;
        let least = self.writes.clamp(0.0, 1.0) + passed.as_secs_f64() * LEAST_WRITES_PER_SECOND;
        let writes = self.writes + (earned - spent) * share;
        self.writes = writes.max(least).min(SAVED_WRITES * share);
    }

    pub fn has_write(&self) -> bool {
        self.writes >= 1.0
    }

    /// An overdue delivery spends what there is not, and the next update forgives it.
    pub fn spend_write(&mut self) {
        self.writes -= 1.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends all it can for a second in which `activity` happens every 10 ms.
    fn writes_in_a_second(allowance: &mut Allowance, activity: Activity) -> u32 {
        let mut writes = 0;
        for _ in 0..100 {
            let now = allowance.counted_at + Duration::from_millis(10);
            allowance.update(now, activity, 1.0);
            while allowance.has_write() {
                allowance.spend_write();
                writes += 1;
            }
        }
        writes
    }

    #[test]
    fn requests_and_new_watchers_shrink_it_until_they_stop() {
        let (allowance, quiet) = (&mut Allowance::new(Instant::now()), Activity::default());
        assert!(writes_in_a_second(allowance, quiet) > 37_000);
        let busy = Activity {
            socket_reads: 100,
            ..quiet
        };
        assert!((90..110).contains(&writes_in_a_second(allowance, busy)));
        let starting = Activity {
            newcomers: 1,
            ..quiet
        };
        assert!((800..2_000).contains(&writes_in_a_second(allowance, starting)));
        for _ in 0..8 {
            writes_in_a_second(allowance, quiet);
        }
        assert!(writes_in_a_second(allowance, quiet) > 27_000);
    }
}
