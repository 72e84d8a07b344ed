//! What the operating system tells: the time since boot, and facts about processes.

mod process;

use std::time::Duration;

pub use process::ProcessStat;
use rustix::time::{ClockId, clock_gettime};

#[cfg(any(target_os = "linux", target_os = "android"))]
const COUNTS_SUSPEND: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const COUNTS_SUSPEND: ClockId = ClockId::Monotonic;

/// The time since the machine booted, including any for which it was suspended.
///
/// `Instant` stands still in a suspend, though the rest of the cluster does not. It would then pass
/// an old acknowledgement for a fresh one.
pub fn uptime() -> Duration {
    let since_boot = clock_gettime(COUNTS_SUSPEND).try_into();
    since_boot.expect("uptime is not negative")
}
