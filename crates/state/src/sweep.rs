//! A range deletion whose tombstones have not been made yet.
//!
//! Taking two million records out of the tree is quick. Making a tombstone for each takes ten times
//! as long, and every client would wait for it. So a revision that does nothing but delete a range
//! is handed out as the records that it removed, and whoever first needs its changes makes them.

use tidewater_wire::Revision;

use crate::{Change, Record};

/// All of one revision: the deletion of some adjacent keys.
pub struct Sweep {
    pub revision: Revision,
    /// In key order, and never empty.
    pub removed: Vec<Record>,
    /// What they counted against the quota.
    pub bytes: u64,
}

impl Sweep {
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let removed = self.removed.iter().cloned();
        removed.map(|prev| Change::deletion(prev, self.revision))
    }
}
