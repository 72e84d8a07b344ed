//! Replicas: nodes outside the membership that copy committed entries from one source.
//!
//! ```text
//!   leader ── follower ─┬─ replica ── replica      entries and confirmations flow right;
//!                       └─ replica                 batches, reads and load reports flow left
//! ```
//!
//! A replica pulls about once a heartbeat, and in between its source pushes entries as they
//! commit, within a window. Committed entries are the same everywhere, so any source will do and
//! nobody waits for a replica. [`source`] says which it takes.

pub mod feeds;
pub mod gossip;
pub mod source;

use tidewater_wire::NodeId;

use crate::{Limits, proto};

/// An operator may have replicas feed each other. A batch is relayed only so often, which ends its travels
/// if they have made a loop. A replica further down could write nothing.
pub const MAX_HOPS: usize = 8;
/// A new feed has one part in this many of the window, and gains whatever is acknowledged. What was
/// sent to a replica that moves or rewinds still crosses both links, and holds up its next feed.
const FIRST_WINDOW_DIVISOR: usize = 64;

pub fn first_window(limits: Limits) -> usize {
    limits.window.div_ceil(FIRST_WINDOW_DIVISOR)
}

impl proto::Feed {
    /// The leader that the sender knows of. Zero on the wire stands for none.
    pub(crate) fn leader(&self) -> Option<NodeId> {
        (self.leader != 0).then_some(NodeId(self.leader))
    }
}
