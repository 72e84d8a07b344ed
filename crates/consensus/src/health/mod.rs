//! One model of a node's health: signals become symptoms, and a table says what follows from each.
//!
//! ```text
//!   apply, lag, links, bulk lane ─┐                       ┌─▶ serve?
//!   log syncs, confirmed reads   ─┼─▶ Report ─▶ table ────┼─▶ lead?
//!   a follower's load report     ─┘   (symptoms)          ├─▶ count for a membership change?
//!                                                         └─▶ hold the lease clock?
//! ```
//!
//! The monitors here only measure. The core turns their readings into a [`Report`], on itself, on its
//! leader or on a follower (`core/checkup.rs`). Whoever has a decision to make asks the report, which
//! looks in `table.rs`. The durations are in [`HealthTiming`](crate::timing::HealthTiming).
//!
//! To act on a new kind of trouble, add a [`Symptom`], its row in the table, and the line in
//! `core/checkup.rs` that detects it. Load slows every node and must cause no election, so a symptom
//! that moves the leader must compare it with another voter.

mod apply;
mod bulk_lane;
mod inflow;
mod lag;
mod leader;
mod links;
mod reach;
mod recent_max;
mod report;
mod table;

pub use self::apply::{ApplyMonitor, WAIT_UNIT};
pub use self::bulk_lane::{BulkLaneMonitor, WAITING_REPORT_GAP};
pub use self::inflow::{ENTRIES_LATE_AFTER, InflowMonitor, MOST_PADDING};
pub use self::lag::{FAR_BEHIND, LAGGING, LagMonitor};
pub use self::leader::LeaderMonitor;
pub use self::links::LinkMonitor;
pub use self::reach::{Findings, ReachMonitor};
pub use self::report::Report;
pub use self::table::{Condition, LeaseHold, Method, Replacement, Serve, Successor, Symptom};

/// All that a node measures about itself, beside the waits of its log and of its reads.
#[derive(Default)]
pub struct Monitors {
    pub apply: ApplyMonitor,
    pub bulk_lane: BulkLaneMonitor,
    pub inflow: InflowMonitor,
    pub lag: LagMonitor,
    pub leader: LeaderMonitor,
    pub links: LinkMonitor,
    pub reach: ReachMonitor,
}
