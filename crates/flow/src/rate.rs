//! A limit on a tenant's writes a second: a leaky bucket that holds one second's worth.
//!
//! A write that finds the bucket full is charged at once and told how long to wait, so writes leave
//! in order, and no more than a second's worth ever wait. One that would wait longer is refused, and
//! costs nothing. A transaction needs room for one put and is charged for all, so none is too large.

use std::time::{Duration, Instant};

/// Well within the 5 s that clients usually give a call.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

const SECOND: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Bucket {
    /// In writes.
    level: f64,
    /// At which it has been draining.
    rate: f64,
    drained_at: Instant,
    second_began: Instant,
    this_second: u64,
    last_second: u64,
}

impl Bucket {
    pub fn new(now: Instant) -> Self {
        Self {
            level: 0.0,
            rate: 0.0,
            drained_at: now,
            second_began: now,
            this_second: 0,
            last_second: 0,
        }
    }

    /// How long the next write must wait. `per_second` must not be zero.
    pub fn wait(&mut self, per_second: u64, now: Instant) -> Duration {
        let (rate, elapsed) = (per_second as f64, now.duration_since(self.drained_at));
        // What a higher rate let in must take no longer to drain than it would have.
        self.level *= rate / std::mem::replace(&mut self.rate, rate).max(rate);
        self.level = (self.level - rate * elapsed.as_secs_f64()).max(0.0);
        self.drained_at += elapsed;
        Duration::from_secs_f64((self.level + 1.0 - rate).max(0.0) / rate)
    }

    /// As [`Bucket::wait`], and gives that turn to a request that makes this many writes.
    pub fn charge(&mut self, per_second: u64, writes: u64, now: Instant) -> Duration {
        let wait = self.wait(per_second, now);
        self.level += writes as f64;
        self.last_second(now);
        self.this_second += writes;
        wait
    }

    /// The writes that were charged in the last whole second.
    pub fn last_second(&mut self, now: Instant) -> u64 {
        let seconds = now.duration_since(self.second_began).as_secs();
        if seconds > 0 {
            let ended = std::mem::take(&mut self.this_second);
            self.last_second = if seconds == 1 { ended } else { 0 };
            self.second_began += SECOND.mul_f64(seconds as f64);
        }
        self.last_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_flood_gets_a_burst_and_then_the_rate() {
        let start = Instant::now();
        let (mut bucket, mut left) = (Bucket::new(start), Vec::new());
        for now in (0..10_000).map(|tick| start + tick * MS) {
            if bucket.wait(50, now) <= LONGEST_WAIT {
                left.push(now + bucket.charge(50, 1, now) - start);
            }
        }
        assert!(left.is_sorted() && left[49] == 49 * MS);
        let within = |seconds| left.partition_point(|at| *at < seconds * SECOND - MS);
        assert_eq!([within(1), within(5), within(10)], [99, 299, 549]);
        assert_eq!(bucket.last_second(start + 10 * SECOND), 50);
        assert_eq!(bucket.last_second(start + 11 * SECOND), 0);
    }

    #[test]
    fn a_lowered_rate_is_not_charged_for_what_the_old_one_allowed() {
        let now = Instant::now();
        let mut bucket = Bucket::new(now);
        bucket.charge(2000, 4000, now);
        assert_eq!(bucket.wait(10, now + SECOND), 100 * MS);
        assert_eq!(bucket.wait(10, now + 2 * SECOND), Duration::ZERO);
    }

    #[test]
    fn a_large_transaction_passes_and_is_paid_off_at_the_rate_of_the_day() {
        let now = Instant::now();
        let mut bucket = Bucket::new(now);
        assert_eq!(bucket.charge(1, 128, now), Duration::ZERO);
        assert_eq!(bucket.wait(1, now + 28 * SECOND), 100 * SECOND);
        assert_eq!(bucket.wait(1000, now + 28 * SECOND), Duration::ZERO);
    }
}
