//! A deletion whose tombstones have not been made yet.
//!
//! Taking two million records out of the tree is quick. Making a tombstone for each takes ten times
//! as long, and every client would wait for it. So a revision that deletes a range, or ends a large
//! lease, is handed out as the records that it removed, and whoever first needs its changes makes them.

use tidewater_wire::Revision;

use crate::{Change, Record, tree::Tree};

/// All of one revision: the deletion of some keys, and whatever else its transaction changed.
pub struct Sweep {
    pub revision: Revision,
    /// The changes that came before the deletion, and after it.
    pub(crate) earlier: Vec<Change>,
    pub(crate) later: Vec<Change>,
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
        let deletions = removed.map(|prev| Change::deletion(prev, self.revision));
        (self.earlier.iter().cloned().chain(deletions)).chain(self.later.iter().cloned())
    }

    /// The changes that have been made already.
    pub fn others(&self) -> impl Iterator<Item = &Change> + Clone {
        self.earlier.iter().chain(&self.later)
    }

    pub fn change_count(&self) -> usize {
        self.earlier.len() + self.removed.len() + self.later.len()
    }
}
