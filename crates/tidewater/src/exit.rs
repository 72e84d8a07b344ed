//! Exit codes that scripts can act on. 1 is any other failure, and 2 is wrong usage.

use std::{ffi::OsStr, io, os::unix::ffi::OsStrExt, process::ExitCode};

use serde::{Deserialize, Serialize};
use tidewater_client::{Error, wire::errors};

use crate::output::escape;

/// The key or push does not exist, a condition does not hold, or the lock is taken.
pub const NOT_THERE: u8 = 3;
const OUTCOME_UNKNOWN: u8 = 4;
const COMPACTED: u8 = 5;
/// The session, lock or leadership has ended, or may have.
pub const NO_LONGER_HELD: u8 = 6;

/// Why a command did not start.
#[derive(Debug, Serialize, Deserialize)]
pub struct CannotRun {
    is_missing: bool,
    reason: String,
}

impl From<io::Error> for CannotRun {
    fn from(error: io::Error) -> Self {
        Self {
            is_missing: error.kind() == io::ErrorKind::NotFound,
            reason: error.to_string(),
        }
    }
}

/// Says so, and picks the code that a shell would.
pub fn cannot_run(program: &OsStr, why: &CannotRun) -> ExitCode {
    eprintln!(
        "error: cannot run {}: {}",
        escape(program.as_bytes()),
        why.reason
    );
    ExitCode::from(if why.is_missing { 127 } else { 126 })
}

/// What a shell reports for a process that a signal ended.
pub fn signalled(signal: i32) -> ExitCode {
    ExitCode::from(128u8.wrapping_add(signal as u8))
}

/// Explains the error on standard error, and picks its code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    let kind = error.downcast_ref().map(io::Error::kind);
    if kind == Some(io::ErrorKind::BrokenPipe) && error.chain().count() == 1 {
        // The reader has seen enough, as with `| head`.
        return signalled(nix::libc::SIGPIPE);
    }
    eprintln!("error: {error:#}");
    // A refusal is worded for etcd's Go client, and a person would look for a network fault.
    if let Some(Error::Unavailable(status)) = error.downcast_ref()
        && status.is(&errors::REFUSED)
        && status.retry_after.is_some()
    {
        eprintln!(
            "A node answered, but asked to try later: it is busy, has no leader, is read-only or was \
             just restored, or these writes are over a tenant's limit. See `tidewater status` and \
             `tidewater limit list`."
        );
    }
    ExitCode::from(match error.downcast_ref() {
        Some(Error::OutcomeUnknown(_)) => OUTCOME_UNKNOWN,
        Some(Error::Compacted { .. } | Error::Replaced) => COMPACTED,
        Some(Error::SessionLost | Error::Fenced) => NO_LONGER_HELD,
        _ => 1,
    })
}
