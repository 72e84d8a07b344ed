//! Time that goes on while the machine is suspended.
//!
//! A lease runs out whether or not its holder's machine is awake, but Linux's monotonic clock,
//! and so every tokio timer, stands still in a suspend. The boot clock does not.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

#[cfg(any(target_os = "linux", target_os = "android"))]
const COUNTS_SUSPEND: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const COUNTS_SUSPEND: ClockId = ClockId::Monotonic;

/// A wait notices a suspend within this long of waking.
const LONGEST_NAP: Duration = Duration::from_millis(250);
/// The two clocks are not read at one instant, so they may differ by this much with no suspend.
const READING_ERROR: Duration = Duration::from_millis(10);

/// A point in time, by both clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Moment {
    awake: Instant,
    since_boot: Duration,
}

impl Moment {
    pub fn now() -> Self {
        let since_boot = clock_gettime(COUNTS_SUSPEND).try_into();
        Self {
            since_boot: since_boot.expect("the clock is not negative"),
            awake: Instant::now(),
        }
    }

    pub fn elapsed(self) -> Duration {
        Self::now().since_boot.saturating_sub(self.since_boot)
    }

    /// When `span` will have elapsed, on tokio's clock, unless the machine is suspended again.
    pub fn instant_after(self, span: Duration) -> Instant {
        let suspended = self.elapsed().saturating_sub(self.awake.elapsed());
        if suspended <= READING_ERROR {
            return self.awake + span;
        }
        self.awake + span.saturating_sub(suspended)
    }

    /// Waits until `span` has elapsed.
    pub async fn sleep_for(self, span: Duration) {
        while let Some(left) = span.checked_sub(self.elapsed()) {
            sleep(left.min(LONGEST_NAP)).await;
        }
    }
}
