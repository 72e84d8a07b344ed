//! A clock that goes on while the machine is suspended.
//!
//! `Instant` stands still then, though the rest of the cluster does not. After a suspend it would
//! pass an old acknowledgement for a fresh one.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A moment, as the time since the machine booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Uptime(Duration);

impl Uptime {
    pub fn now() -> Self {
        let since_boot = clock_gettime(ClockId::Boottime).try_into();
        Self(since_boot.expect("uptime is not negative"))
    }

    pub fn elapsed(self) -> Duration {
        Self::now().0.saturating_sub(self.0)
    }
}
