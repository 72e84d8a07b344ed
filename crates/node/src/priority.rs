//! How a node's threads share its few cores.
//!
//! A write passes through eight threads on three nodes, each busy for microseconds. Niceness alone
//! does not get them onto a core: Linux lets the running thread finish its time slice first, which
//! costs milliseconds at every step. Since 6.12 a thread that asks for a shorter slice than the
//! running one's takes over as soon as it wakes. Older kernels ignore the slice.

use std::{io, time::Duration};

/// From the most urgent to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Consensus, the log and apply, which every request waits for.
    Commit,
    /// Brief upkeep that apply waits for if it falls behind.
    Upkeep,
    /// Serving connections.
    Clients,
    /// Checkpoints, transfers, catch-ups and password checks.
    Background,
}

impl Priority {
    /// Gives the calling thread this priority. Failing costs only latency.
    pub fn apply(self) {
        let (niceness, slice) = match self {
            Self::Commit => (0, Duration::from_micros(500)),
            Self::Upkeep => (2, Duration::from_millis(8)),
            // Longer than the kernel's own threads have, since a sync waits for those too.
            Self::Clients => (5, Duration::from_millis(4)),
            Self::Background => (12, Duration::from_millis(8)),
        };
        if let Err(error) = schedule(niceness, slice) {
            tracing::debug!(%error, "cannot set a thread's priority");
        }
    }
}

#[allow(unsafe_code, reason = "no library wraps this call")]
fn schedule(niceness: i32, slice: Duration) -> io::Result<()> {
    // A new thread inherits from its parent, and the process's first thread is never changed.
    let base = rustix::process::getpriority_process(Some(rustix::process::getpid()))?;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: base + niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call and states its own size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
