//! A deletion whose tombstones have not been made yet.
//!
//! Taking two million records out of the tree is quick. Making a tombstone for each takes ten times
//! as long, and every client would wait for it. So a revision that does nothing but delete a range,
//! or end a large lease, is handed out as the records that it removed, and whoever first needs its
//! changes makes them.

use tidewater_wire::Revision;

use crate::{Change, Record, tree::Tree};

/// All of one revision: the deletion of some keys.
pub struct Sweep {
    pub revision: Revision,
    /// In key order, and never empty.
    pub removed: Vec<Record>,
    /// What they counted against the quota.
    pub bytes: u64,
    /// The ended lease's own tree of them. Freeing that is left to the same thread.
    pub(crate) _leased: Option<Tree>,
}

impl Sweep {
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let removed = self.removed.iter().cloned();
        removed.map(|prev| Change::deletion(prev, self.revision))
    }
}
