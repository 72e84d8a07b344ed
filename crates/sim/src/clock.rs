//! A machine's monotonic clock, which runs at its own rate and can be stepped.
//!
//! Nothing that the simulator runs reads a wall clock, so there is none.

use std::time::Duration;

use crate::dice::Dice;

const MILLION: u32 = 1_000_000;

pub struct Clock {
    /// Microseconds in each real second.
    rate: u32,
    /// It read this much until that real time, and has run since.
    reading: Duration,
    since: Duration,
}

impl Clock {
    pub fn new(dice: &mut Dice) -> Self {
        // From a tenth slow to as fast as the promise on expiry allows.
        let rate = dice.pick(&[900_000, 999_000, MILLION, MILLION, 1_001_000]);
        Self {
            rate,
            reading: Duration::ZERO,
            since: Duration::ZERO,
        }
    }

    pub fn read(&self, now: Duration) -> Duration {
        self.reading + now.saturating_sub(self.since) * self.rate / MILLION
    }

    /// The real time by which it will have reached `reading`, if left alone.
    pub fn time_of(&self, reading: Duration) -> Duration {
        self.since
            + reading.saturating_sub(self.reading) * MILLION / self.rate
            + Duration::from_micros(1)
    }

    pub fn step_forward(&mut self, now: Duration, by: Duration) {
        (self.reading, self.since) = (self.read(now) + by, now);
    }

    /// A program sees this as the clock standing still until it has made up the step.
    pub fn step_back(&mut self, now: Duration, by: Duration) {
        (self.reading, self.since) = (self.read(now), now + by);
    }

    pub fn resume(&mut self, now: Duration) {
        self.step_forward(now, Duration::ZERO);
    }
}
