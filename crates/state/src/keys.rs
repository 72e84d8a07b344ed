//! The live keys, and everything that is derived from them.

use tidewater_wire::{LeaseId, Revision, pb};

use crate::{
    Change, Record, Sweep, costs::cost, leased_keys::LeasedKeys, queue::KeyOwners, tenants::Usage,
    tree::Tree,
};

/// All that a write to a key changes, apart from the store's revision.
#[derive(Clone, Default)]
pub(crate) struct Keyspace {
    pub tree: Tree,
    /// These make the quota and the state hash free to read.
    pub totals: Totals,
    pub leased: LeasedKeys,
    pub usage: Usage,
    pub owners: KeyOwners,
}

/// Sums over a set of records. Neither depends on the order in which they came and went.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub bytes: u64,
    pub digest: u64,
}

impl Keyspace {
    /// The same records, with no leases, limits or owners.
    pub fn only_records(self) -> Self {
        Self {
            tree: self.tree,
            totals: self.totals,
            ..Self::default()
        }
    }

    /// Brings the tenants' usage and the keys' owners up to date after a command or an expiry.
    #[inline]
    pub fn account_for(&mut self, changes: &[Change], sweep: Option<&Sweep>) {
        self.usage.note(changes, sweep);
        self.owners.forget_replaced(changes, sweep, &self.leased);
    }

    /// Stores what `make` returns for the present record of `key`, in the tree and the totals.
    pub fn put(&mut self, key: &[u8], make: impl FnOnce(Option<&Record>) -> Record) -> Change {
        let mut made = None;
        let prev = self.tree.upsert(key, |old| made.insert(make(old)).clone());
        let record = made.expect("upsert makes a record");
        let change = Change { record, prev };
        self.totals.count(&change);
        change
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Record> {
        let removed = self.tree.remove(key)?;
        self.totals.subtract(&removed);
        Some(removed)
    }
}

impl Totals {
    /// Follows the change that a put made.
    pub fn count(&mut self, change: &Change) {
        self.add(&change.record);
        change.prev.iter().for_each(|prev| self.subtract(prev));
    }

    pub fn add(&mut self, record: &Record) {
        self.merge(Self {
            bytes: cost(record.key(), record.value_len()),
            digest: record.digest(),
        });
    }

    pub fn merge(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.digest = self.digest.wrapping_add(other.digest);
    }

    pub fn subtract_all(&mut self, other: Self) {
        self.bytes -= other.bytes;
        self.digest = self.digest.wrapping_sub(other.digest);
    }

    pub fn subtract(&mut self, record: &Record) {
        self.bytes -= cost(record.key(), record.value_len());
        self.digest = self.digest.wrapping_sub(record.digest());
    }
}

/// The record that `put` makes at `revision`, in place of `old`.
#[inline]
pub(crate) fn next_version(
    put: &pb::PutRequest,
    old: Option<&Record>,
    revision: Revision,
) -> Record {
    let value = old
        .filter(|_| put.ignore_value)
        .map_or(&put.value[..], Record::value);
    let lease = old
        .filter(|_| put.ignore_lease)
        .map_or(LeaseId(put.lease), Record::lease);
    let created = old.map_or(revision, Record::create_revision);
    let version = old.map_or(0, Record::version) + 1;
    Record::new(&put.key, value, created, revision, version, lease)
}
