//! What the operating system tells: the time since boot, and facts about processes.
//! Also the one parser of lengths of time.

mod duration;
#[cfg(target_os = "linux")]
mod generation;
mod process;
mod release;
#[cfg(target_os = "linux")]
mod subvolume;
#[cfg(target_os = "linux")]
mod tcp;

use std::{io, time::Duration};

pub use duration::parse_duration;
#[cfg(target_os = "linux")]
pub use generation::inode_generation;
pub use process::{ProcessStat, children_of, has_exited};
pub use release::retry_while_held;
use rustix::{
    process::{Resource, Rlimit, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};
#[cfg(target_os = "linux")]
pub use subvolume::btrfs_subvolume;
#[cfg(target_os = "linux")]
pub use tcp::{set_keepalive, tcp_info, tcp_packets};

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

/// Grows the kernel's table of this process's descriptors now, up to the limit or 65,536 (0.5 MiB).
///
/// Linux doubles the table as it fills. In a process with several threads, each doubling stops every
/// `accept` and `open` for an RCU grace period, which takes tens of milliseconds on a busy machine.
pub fn reserve_descriptors() -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = limit.min(65_536) as i32 - 1;
    let (any_descriptor, _) = io::pipe()?;
    rustix::io::fcntl_dupfd_cloexec(any_descriptor, highest)?;
    Ok(())
}

/// The time since the machine booted, including any for which it was suspended.
///
/// `Instant` stands still in a suspend, though the rest of the cluster does not. It would then pass
/// an old acknowledgement for a fresh one.
pub fn uptime() -> Duration {
    let since_boot = clock_gettime(COUNTS_SUSPEND).try_into();
    since_boot.expect("uptime is not negative")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_descriptor_table_has_its_full_size_once_reserved() {
        reserve_descriptors().unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:"));
        let size: u64 = size.unwrap().trim().parse().unwrap();
        assert!(size >= getrlimit(Resource::Nofile).current.unwrap().min(65_536));
    }
}
