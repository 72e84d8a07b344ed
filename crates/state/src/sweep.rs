//! A deletion whose tombstones have not been made yet.
//!
//! Taking two million records out of the tree is quick. Making a tombstone for each takes ten times
//! as long, and every client would wait for it. So a revision that does nothing but delete a range,
//! or end a large lease, is handed out as the records that it removed, and whoever first needs its
//! changes makes them.

use std::ops::Range;

use tidewater_wire::Revision;

use crate::{Change, Record, tree::Tree};

/// All of one revision: the deletion of at least one key.
pub struct Sweep {
    pub revision: Revision,
    /// What they counted against the quota.
    pub bytes: u64,
    pub(crate) removed: Removed,
}

/// Records in key order.
pub(crate) enum Removed {
    Range(Vec<Record>),
    Lease {
        keys: Tree,
        /// The key tree's own references to them. Dropping one reads its record, so that waits too.
        _released: Vec<Record>,
    },
}

impl Sweep {
    pub fn key_count(&self) -> usize {
        match &self.removed {
            Removed::Range(records) => records.len(),
            Removed::Lease { keys, .. } => keys.len(),
        }
    }

    /// The changes at these positions in key order.
    pub fn changes_in(&self, span: Range<usize>) -> impl Iterator<Item = Change> {
        let removed: Box<dyn Iterator<Item = &Record>> = match &self.removed {
            Removed::Range(records) => Box::new(records[span].iter()),
            Removed::Lease { keys, .. } => Box::new(keys.records(span)),
        };
        removed.map(|prev| Change::deletion(prev.clone(), self.revision))
    }

    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.changes_in(0..self.key_count())
    }
}
