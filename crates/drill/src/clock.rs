//! One time line for every process of a run.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch, by the coordinator's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    /// Seconds from `origin`; negative before it.
    pub fn seconds_after(self, origin: Self) -> f64 {
        (self.0 as f64 - origin.0 as f64) / 1e6
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl Sub<Duration> for Moment {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }
}

/// Zero if the second moment is the later one, as it can be between machines.
impl Sub for Moment {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Runs on the monotonic clock, so that a step of the system's cannot disturb a run.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    set_at: Instant,
    set_to: Moment,
}

impl Clock {
    pub fn system() -> Self {
        Self::reading(Moment(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    /// A clock that shows `now` at this instant.
    pub fn reading(now: Moment) -> Self {
        Self {
            set_at: Instant::now(),
            set_to: now,
        }
    }

    pub fn now(&self) -> Moment {
        self.set_to + self.set_at.elapsed()
    }

    pub fn instant(&self, moment: Moment) -> tokio::time::Instant {
        (self.set_at + (moment - self.set_to)).into()
    }

    /// Returns at once, without yielding, if the moment has passed.
    pub async fn sleep_until(&self, moment: Moment) {
        if self.now() < moment {
            tokio::time::sleep_until(self.instant(moment)).await;
        }
    }
}
