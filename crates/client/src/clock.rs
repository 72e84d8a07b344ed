//! Time that goes on while the machine is suspended.
//!
//! A lease runs out whether or not its holder's machine is awake, but Linux's monotonic clock,
//! and so every tokio timer, stands still in a suspend. The boot clock does not.

use std::time::Duration;

use tidewater_host::uptime;
use tokio::time::{Instant, sleep};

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
        Self {
            since_boot: uptime(),
            awake: Instant::now(),
        }
    }

    pub fn elapsed(self) -> Duration {
        Self::now().since(self)
    }

    pub fn since(self, earlier: Self) -> Duration {
        self.since_boot.saturating_sub(earlier.since_boot)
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
