//! Fits the allocator to a node with little memory.
//!
//! jemalloc makes four arenas for each core, and each keeps the most that its threads have needed.
//! Their number is fixed before `main` runs, so only a new start of the program can change it.

use std::{
    convert::Infallible,
    env,
    ffi::{CString, NulError, OsString},
    os::unix::ffi::OsStringExt,
};

use nix::unistd::execve;

const OPTIONS: &str = "_RJEM_MALLOC_CONF";
const SMALL_BYTES: u64 = 4 << 30;
const MEMORY_PER_ARENA: u64 = 256 << 20;

/// Returns if the node is not small, its allocator has been given options, or the start fails.
pub fn restart_with_fewer_arenas() {
    let memory = tidewater_server::available_memory();
    if memory >= SMALL_BYTES || env::var_os(OPTIONS).is_some() {
        return;
    }
    let arenas = (memory / MEMORY_PER_ARENA).max(1);
    let options = format!("narenas:{arenas}");
    let Err(error) = restart(&options);
    eprintln!(
        "warning: cannot restart with fewer allocator arenas, so set {OPTIONS}={options}: {error}"
    );
}

/// A failed `Command::exec` would leave SIGPIPE fatal.
fn restart(options: &str) -> anyhow::Result<Infallible> {
    let variables = env::vars_os()
        .chain([(OPTIONS.into(), options.into())])
        .map(|(name, value)| [name, value].join("=".as_ref()));
    let (args, variables) = (c_strings(env::args_os())?, c_strings(variables)?);
    Ok(execve(tidewater_server::started_as(), &args, &variables)?)
}

fn c_strings(texts: impl Iterator<Item = OsString>) -> Result<Vec<CString>, NulError> {
    texts.map(|text| CString::new(text.into_vec())).collect()
}
