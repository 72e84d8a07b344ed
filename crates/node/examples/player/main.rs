//! Plays a fleet's writes through a blip against real voters, with no client sockets.
//!
//! `cargo run --release --example player -- --instances 400000`.
//! `docs/internals/testing.md` is the manual.
//!
//! ```text
//! player process                                      one process for each voter
//! instances -> edges (write credit) -> worker ==Unix socket==> relay thread -> Node::write
//! ```
//!
//! [`run`] directs the phases and the faults, [`checks`] judges what was recorded, and [`report`]
//! prints it. There are no connections, lists or watches, so the figures are those of the core.

#[path = "../../../tidewater/src/allocator_options.rs"]
mod allocator_options;
mod checks;
mod cluster;
mod edge;
mod expiry_watch;
mod fleet;
mod interrupts;
mod link;
mod options;
mod protocol;
mod report;
mod run;
mod setup;
mod tenants;
#[cfg(test)]
mod tests;
mod threads;
mod usage;
mod voter;
mod worker;
mod workload;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> ExitCode {
    voter::serve_if_child();
    let options = options::Options::parse();
    match interrupts::catch_interrupts().and_then(|()| run::play(&options, &[])) {
        Ok(outcome) => {
            let failures = checks::judge(&outcome.evidence);
            report::print(&report::summarize(&options, &outcome, &failures));
            ExitCode::from(u8::from(!failures.is_empty()))
        }
        Err(error) => {
            eprintln!("player: {error:#}");
            println!("{}", report::of_error(&error));
            ExitCode::from(2)
        }
    }
}
