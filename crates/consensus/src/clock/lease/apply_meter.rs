//! How fast this node could end leases, from where its apply thread's time has lately gone.
//!
//! ```text
//! ending the leases of 1 ms of the clock takes   2 ms
//! of the thread, other work leaves               0.9 - 0.4
//! so 1 ms of the clock needs                     4 ms
//! ```
//!
//! Unlike a lag, that figure does not depend on how fast the clock now runs. So it holds steady
//! however late it reaches the leader, and no queue has to stand to keep it up. It is next to
//! nothing while few leases end, so a flood of writes alone slows no expiry.

use std::time::Duration;

use crate::ApplyTime;

/// Leases end in clumps, so a thread that was always busy would always have a queue.
const FULL_USE: f64 = 0.9;
/// Expiry gets this much of the thread however much else there is to do.
const LEAST_SHARE: f64 = 0.25;
/// Each this much of queue doubles the need. That also covers a thread that gets only a small part
/// of a core, long before it is so far behind that its clients leave.
const CATCH_UP: Duration = Duration::from_millis(250);
/// A queue that a flood of writes made must not turn a few leases into a heavy load.
const MOST_DOUBLINGS: f64 = 4.0;
/// The cost of expiry is averaged over this much of the lease clock. Leases that were renewed in one
/// round end together, and a shorter view would take the gap between two rounds for the end.
const EXPIRY_MEMORY: Duration = Duration::from_millis(30);
/// Other work is averaged over this much real time.
const WORK_MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct ApplyMeter {
    expiring: Average,
    other_work: Average,
    reported_at: Duration,
}

/// Seconds of work for each second, with the past fading.
#[derive(Default)]
struct Average(f64);

impl ApplyMeter {
    pub fn record(&mut self, now: Duration, time: ApplyTime) {
        let passed = now - std::mem::replace(&mut self.reported_at, now);
        let other_work = time.busy.saturating_sub(time.expiring);
        self.other_work.add(other_work, passed, WORK_MEMORY);
        self.expiring
            .add(time.expiring, time.advance, EXPIRY_MEMORY);
    }

    /// The seconds that this node needs for each second of the lease clock.
    pub fn need(&self, lag: Duration) -> f64 {
        let share = LEAST_SHARE.max(FULL_USE - self.other_work.0);
        let doublings = lag.div_duration_f64(CATCH_UP).min(MOST_DOUBLINGS);
        self.expiring.0 / share * doublings.exp2()
    }
}

impl Average {
    fn add(&mut self, work: Duration, span: Duration, memory: Duration) {
        self.0 =
            (self.0 * memory.as_secs_f64() + work.as_secs_f64()) / (memory + span).as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_multiplies_the_need_but_only_so_far() {
        let need = |expiring_micros, waited_millis| {
            let (mut meter, expiring) = (
                ApplyMeter::default(),
                Duration::from_micros(expiring_micros),
            );
            let time = ApplyTime {
                advance: Duration::from_millis(50),
                busy: expiring,
                expiring,
                ..ApplyTime::default()
            };
            meter.record(time.advance, time);
            meter.need(Duration::from_millis(waited_millis))
        };
        assert_eq!(need(50_000, 750), 8.0 * need(50_000, 0));
        assert!(need(500, 60_000) < 1.0);
    }
}
