//! Notices that the run is to end early.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use anyhow::{Result, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::threads::runtime;

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Lets SIGINT and SIGTERM end the run in order, so that it leaves no gigabytes of data behind.
pub fn catch_interrupts() -> Result<()> {
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let runtime = runtime()?;
        let mut signals = runtime.block_on(async { signal(kind) })?;
        thread::spawn(move || {
            runtime.block_on(signals.recv());
            INTERRUPTED.store(true, Relaxed);
        });
    }
    Ok(())
}

pub fn ensure_not_interrupted() -> Result<()> {
    ensure!(!INTERRUPTED.load(Relaxed), "interrupted");
    Ok(())
}
