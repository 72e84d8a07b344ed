//! What the operating system tells: the time since boot, and facts about processes.

mod process;
mod release;

use std::{io, time::Duration};

pub use process::{ProcessStat, children_of, has_exited};
pub use release::retry_while_held;
use rustix::{
    process::{Resource, Rlimit, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};

#[cfg(any(target_os = "linux", target_os = "android"))]
const COUNTS_SUSPEND: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const COUNTS_SUSPEND: ClockId = ClockId::Monotonic;

/// Lets this process open as many files as its hard limit allows. The usual soft limit is 1,024.
pub fn raise_descriptor_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// The time since the machine booted, including any for which it was suspended.
///
/// `Instant` stands still in a suspend, though the rest of the cluster does not. It would then pass
/// an old acknowledgement for a fresh one.
pub fn uptime() -> Duration {
    let since_boot = clock_gettime(COUNTS_SUSPEND).try_into();
    since_boot.expect("uptime is not negative")
}
