//! How long a [`MemDisk`](super::MemDisk) takes, as a cloud volume would: no time to speak of
//! until its allowance of bytes or of operations runs out, and then first come, first served.

use std::time::Duration;

use super::budget::{Budget, Io, Work};

/// An allowance that is not used is kept for this long.
const BURST: Duration = Duration::from_millis(100);
const LATENCY: Duration = Duration::from_micros(200);

/// The limits of a simulated disk, in each second.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpeed {
    pub bytes: u64,
    pub operations: u64,
}

#[derive(Clone)]
pub(super) struct SlowDevice {
    speed: DiskSpeed,
    budget: Budget,
    /// When the bytes and the operations so far will have been earned.
    earned_at: [Duration; 2],
    /// The time for the thread that is using the disk.
    pub now: Duration,
}

impl SlowDevice {
    pub fn new(speed: DiskSpeed) -> Self {
        Self {
            speed,
            budget: Budget::default(),
            earned_at: Default::default(),
            now: Duration::ZERO,
        }
    }

    /// Moves `now` past the budget's delay and the device's own, for this many bytes to or from it.
    pub fn perform(&mut self, work: Work, bytes: u64) {
        let io = Io::current();
        let began = self.now + self.budget.delay(io, work, self.now, self.now);
        self.now = began;
        if !matches!(work, Work::Write(_)) {
            let costs = [(bytes, self.speed.bytes), (1, self.speed.operations)];
            for (earned_at, (count, rate)) in self.earned_at.iter_mut().zip(costs) {
                let cost = Duration::from_secs_f64(count as f64 / rate as f64);
                *earned_at = began.saturating_sub(BURST).max(*earned_at) + cost;
                self.now = self.now.max(*earned_at);
            }
            self.now += LATENCY;
        }
        self.budget.charge(io, work, began, self.now);
    }
}
