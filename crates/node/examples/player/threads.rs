//! How the player's and the voters' threads are placed, and how they wait.

use std::{io, time::Duration};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_setaffinity};

/// The gap between looks at a condition that is awaited.
pub const POLL: Duration = Duration::from_millis(20);

/// Keeps the calling thread, and the threads that it starts, on `cores`.
pub fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

pub fn runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}
