//! A whole cluster on one thread, from one seed.
//!
//! Each simulated machine runs the shipping consensus core, recovery, apply, checkpoint, snapshot
//! and backfill code, state machine, log, history and watch cursors, on a disk in memory. The
//! simulator stands in for the threads, the sockets and the clocks, and nothing else is random,
//! so a seed always replays the same run.
//!
//! | Module | Part |
//! |---|---|
//! | `world`, `fork` | the event loop, and the stages of a run |
//! | `machine`, `volumes`, `clock`, `boot`, `process` | one computer, and the node that runs on it |
//! | `network`, `dialling` | messages and calls between them |
//! | `nemesis`, `leftovers`, `operator` | faults, and changes of membership |
//! | `scenario` | fixed layouts and kinds of fault, which make a rare path likely |
//! | `space`, `member_checks` | the checks on quotas, on full disks and on changes of members |
//! | `successor` | a cluster that was restored from this one, at some members' addresses |
//! | `old_site` | the site that a takeover leaves behind, with its own oracle and sessions |
//! | `takeover` | the loss of the majority's site, and the successor that the survivors found |
//! | `backup`, `uploaders` | the export and replay of the log, and uploaders that share a bucket |
//! | `copies` | the check that no node destroys the only copy of a write |
//! | `clients`, `watchers` | the load, and the checks on each answer |
//! | `feeds` | a smaller world of its own, with an edge and its sources |
//! | `oracle` | the one true log and history, which every answer must agree with |
//!
//! A broken promise panics with its number, as does a broken invariant in the code under test.

mod backup;
mod boot;
mod clients;
mod clock;
mod copies;
mod dialling;
mod dice;
mod dropped_history;
mod edge;
mod feeds;
mod fork;
mod leftovers;
mod machine;
mod member_checks;
mod nemesis;
mod network;
mod old_site;
mod operator;
mod oracle;
mod permits;
mod process;
mod report;
mod scenario;
mod space;
mod successor;
mod takeover;
mod uploaders;
mod volumes;
mod vouching;
mod watchers;
mod world;

pub use feeds::{FeedPaths, run_feed_seed};
pub use report::{Coverage, Report, run_seed, run_seeds};
pub use scenario::Scenario;
