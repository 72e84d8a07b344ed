//! The live keys by lease, which is the index that a revocation or an expiry deletes from.

use tidewater_wire::{KeyRange, LeaseId};

use crate::{Change, Record, lease_map::LeaseMap, tree::Tree};

/// Has an entry for each lease that exists, with or without keys.
#[derive(Clone, Default)]
pub(crate) struct LeasedKeys(LeaseMap<Tree>);

impl LeasedKeys {
    /// The keys attached to a lease that exists.
    pub fn of(&self, id: LeaseId) -> Option<&Tree> {
        self.0.get(id)
    }

    pub fn of_each(&self) -> impl Iterator<Item = &Tree> {
        self.0.iter().map(|(_, keys)| keys)
    }

    /// The keys of those of `ids` that exist, found with the cache misses overlapping.
    pub fn of_all(&self, ids: impl Iterator<Item = LeaseId>) -> impl Iterator<Item = &Tree> {
        self.0.get_all(ids)
    }

    /// Brings into the cache what a look at these leases' keys, or a new key for each, will read.
    pub fn warm(&self, ids: impl Iterator<Item = LeaseId>) {
        let trees: Vec<_> = self.of_all(ids.filter(|id| id.0 != 0)).collect();
        Tree::warm_small(trees.iter().copied());
    }

    /// Follows the change that a put made.
    pub fn follow(&mut self, change: &Change) {
        change.prev.iter().for_each(|prev| self.detach(prev));
        assert!(self.attach(&change.record), "the lease was checked");
    }

    pub fn add_lease(&mut self, id: LeaseId) {
        self.0.insert(id, Tree::default());
    }

    /// Returns the lease's keys, which are still in the key tree.
    pub fn remove_lease(&mut self, id: LeaseId) -> Option<Tree> {
        self.0.remove(id)
    }

    /// Files `record` under its lease. Returns false if it names one that does not exist.
    pub fn attach(&mut self, record: &Record) -> bool {
        record.lease().0 == 0
            || (self.0.get_mut(record.lease()))
                .map(|keys| keys.insert(record.clone()))
                .is_some()
    }

    pub fn detach(&mut self, record: &Record) {
        if record.lease().0 != 0
            && let Some(keys) = self.0.get_mut(record.lease())
        {
            keys.remove(record.key());
        }
    }

    pub fn detach_range(&mut self, id: LeaseId, range: &KeyRange) {
        if let Some(keys) = self.0.get_mut(id) {
            keys.remove_span(keys.span(range));
        }
    }
}
