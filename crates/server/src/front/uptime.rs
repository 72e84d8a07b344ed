//! A clock that goes on while the machine is suspended.
//!
//! `Instant` stands still then, though the rest of the cluster does not. After a suspend it would
//! pass an old acknowledgement for a fresh one.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The time since the machine booted.
pub(super) fn uptime() -> Duration {
    let since_boot = clock_gettime(ClockId::Boottime).try_into();
    since_boot.expect("uptime is not negative")
}
