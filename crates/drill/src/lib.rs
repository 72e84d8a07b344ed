//! `tidewater drill`: rehearses a fleet's restart against any etcd-compatible cluster, measures
//! it, and checks every answer.
//!
//! ```text
//!  generators (one thread each)        coordinator
//!  ┌───────────────────────────┐ cues  ┌───────────────────────────────────────────┐
//!  │ thousands of instances:   │◄──────│ starts and breaks the cluster, loads data │
//!  │ session, keys, 20 watches,│       │ background writes                         │
//!  │ campaign                  │──────►│ auditor: one watch of everything → record │
//!  └───────────────────────────┘evidence└──────────────────────────────────────────┘
//!                                        check(evidence, record) → report
//! ```
//!
//! Generators keep digests, never events, so that checking costs far less than serving. The load
//! is open loop: every latency counts from when the work was due, so a slow generator makes the
//! figures worse and never better, and the report says when that happened.

mod access;
mod args;
mod check;
mod clock;
mod coordinator;
mod evidence;
mod fleet;
mod generator;
mod keys;
mod latency;
mod meeting;
#[doc(hidden)]
pub mod parts;
pub mod profile;
mod report;
mod requests;
mod scan;
mod values;
mod workload;

use std::process::ExitCode;

use anyhow::Context;

pub use args::DrillArgs;
pub use coordinator::slow_disk::{DiskSpeed, SlowDisk};

/// Runs the drill, and returns the exit code of its worst verdict.
///
/// Call it outside any async runtime, from a program whose `drill` subcommand leads here: it pins
/// the calling thread, and starts copies of the program as generators.
pub fn run(mut args: DrillArgs) -> anyhow::Result<ExitCode> {
    args.read_profile()?;
    tidewater_host::raise_descriptor_limit().context("cannot raise the limit on open files")?;
    let assignments = args.assignments()?;
    if assignments.is_empty() {
        return coordinator::run(args);
    }
    assignments.into_iter().try_for_each(generator::run)?;
    Ok(ExitCode::SUCCESS)
}
