//! A whole cluster on one thread, from one seed.
//!
//! Each simulated machine runs the shipping consensus core, recovery, apply, checkpoint, snapshot
//! and backfill code, state machine, log, history and watch cursors, on a disk in memory. The
//! simulator stands in for the threads, the sockets and the clocks, and nothing else is random,
//! so a seed always replays the same run.
//!
//! | Module | Part |
//! |---|---|
//! | `world` | the event loop, and the three stages of a run |
//! | `machine`, `clock`, `process` | one computer, and the node that runs on it |
//! | `network` | messages and calls between them |
//! | `nemesis`, `operator` | faults, and changes of membership |
//! | `clients`, `watchers` | the load, and the checks on each answer |
//! | `oracle` | the one true log and history, which every answer must agree with |
//!
//! A broken promise panics with its number, as does a broken invariant in the code under test.

mod clients;
mod clock;
mod dice;
mod machine;
mod nemesis;
mod network;
mod operator;
mod oracle;
mod process;
mod report;
mod watchers;
mod world;

pub use report::{Coverage, Report, run_seed, run_seeds};
