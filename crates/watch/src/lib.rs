//! Watches as cursors into shared history.
//!
//! A watch holds no events. It holds a position: every matching change up to that revision is
//! already on its stream. Watches on the same range form a group, which is matched once per change
//! and keeps its latest changes, encoded. A [`Hub`] does two separate things, so that a slow reader costs
//! the others nothing:
//!
//! 1. [`Hub::follow`] reads new changes from history and marks the watches that are owed something.
//! 2. [`Hub::fill`] writes what one stream is owed, when that stream has room for it.
//!
//! A cursor reads from the nearest place that reaches back to it: its group's latest changes, the
//! part of history that is in memory, or the disk. The hub does no I/O, so for the disk it hands
//! out a [`Fetch`] and is given the answer.
//!
//! ```text
//! revision     10      11      12      13   <- the hub's head
//! group /a/            put             put     keeps everything after 10, its floor
//! watch 0      at 13: current, waiting in the group
//! watch 1      at 11: owed 13, which the group has
//! watch 2      at  4: owed (4, 10] from history first
//! ```
//!
//! Each front-end thread has a hub of its own, and shares only its [`WatchedRanges`].

mod audiences;
mod event;
mod groups;
mod hub;
mod index;
mod interest;
mod large_records;
mod latest;
mod long;
mod output;
mod spec;
mod views;

pub use hub::{Fetch, Hub, Lane, QuietWatches, StreamId, Tally};
pub use interest::{Scope, WatchedRanges};
pub use long::{LongRevision, Selection};
pub use output::Output;
pub use spec::{Resumption, WatchSpec};
pub use views::{Pace, ViewSpec, Views};
