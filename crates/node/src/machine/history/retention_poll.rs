//! The leader's poll of how much history each voter's disk can afford.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_wire::{NodeId, Revision};

#[derive(Default)]
pub(crate) struct RetentionPoll {
    /// The limit on history's size in bytes, which the poll asks about. It is set once this node leads.
    pub(super) limit: Mutex<Option<u64>>,
    /// The oldest revision that each other voter can keep.
    pub(super) answers: Mutex<BTreeMap<NodeId, Revision>>,
}
