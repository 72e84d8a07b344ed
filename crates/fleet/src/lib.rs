//! Reports how many instances are back after an outage, which services are empty, and which
//! elections have no live leader.
//!
//! The keys alone cannot say. A dead instance keeps its keys until its lease runs out, and a dead
//! service then leaves no key at all. So a report joins two sources:
//!
//! ```text
//! the store's history -> follow -> ledger (who was there) --+
//!                                                           +-> report -> site
//! every node -> nodes -> liveness (who is heard from) ------+
//! ```
//!
//! Nothing is saved or written. The baseline comes from the store's history, so it survives a power
//! cut, and an observer that starts after the cut has it too.
//!
//! `ledger`, `liveness` and `report` take the time as an argument and do no I/O.

mod follow;
mod ledger;
mod liveness;
mod metrics;
mod nodes;
mod observer;
mod report;
mod site;
#[cfg(test)]
mod tests;

pub use ledger::CRASHED;
pub use observer::{Config, Observer};
pub use report::{ElectionCounts, ElectionState, InstanceCounts, Report};
pub use site::Site;
