//! Fits the allocator to a node with little memory.
//!
//! jemalloc makes four arenas for each core, and each keeps the most that its threads have needed.
//! Their number is fixed before `main` runs, so only a new start of the program can change it.

use std::{env, os::unix::process::CommandExt, process::Command};

use anyhow::Context;

const OPTIONS: &str = "_RJEM_MALLOC_CONF";
const SMALL_BYTES: u64 = 4 << 30;
const MEMORY_PER_ARENA: u64 = 256 << 20;

/// Returns if the node is not small, or its allocator has been given options.
pub fn restart_with_fewer_arenas() -> anyhow::Result<()> {
    let memory = tidewater_server::available_memory();
    if memory >= SMALL_BYTES || env::var_os(OPTIONS).is_some() {
        return Ok(());
    }
    let arenas = (memory / MEMORY_PER_ARENA).max(1);
    let mut args = env::args_os();
    let error = Command::new(env::current_exe()?)
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .env(OPTIONS, format!("narenas:{arenas}"))
        .exec();
    Err(error).context("cannot restart with fewer allocator arenas")
}
