//! Ends the sessions that a new cluster inherits, so that no lock has two holders.
//!
//! A backup or a survivor knows nothing of the *lost period*, from its last entry to its cluster's end.
//! Clients still hold tokens and locks from then. So:
//!
//! - **Every lease gets a new id.** Otherwise a client that took a lock in the lost period, under
//!   an older lease, would renew happily for ever while someone else held its lock. Now it hears
//!   that its lease is gone.
//! - **Every leased key is created again**, after the jump. Its old create revision may be the
//!   token of a lock that was released in the lost period, and must not match again.
//! - **Nothing is granted for a while**, until holders that cannot be told have timed out. The
//!   leased keys stay for one TTL beyond that, so that their owners have time to replace them.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_wire::{KeyRange, LeaseId};

use crate::{Builder, Change, Record, State};

/// The bits of a lease's id that its successors keep. A lock's key is named after its first lease, and
/// is known by them under any later one.
const KEPT_ID_BITS: i64 = (1 << 20) - 1;

/// The id that the lease `former` gets in a new cluster. `digest` is a hash of both.
pub fn renamed_lease(former: LeaseId, digest: u64) -> LeaseId {
    let fresh = (digest >> 1).cast_signed() & !KEPT_ID_BITS;
    LeaseId((fresh | (former.0 & KEPT_ID_BITS)).max(1))
}

impl State {
    /// Whether `lease` stands for `former`. One other lease in a million passes too.
    pub(crate) fn is_renamed(&self, lease: LeaseId, former: LeaseId) -> bool {
        self.grants_from_ms > 0 && (lease.0 ^ former.0) & KEPT_ID_BITS == 0
    }
}

impl Builder {
    /// Gives each leased key of `state` a new revision, in the order of their creation, which is the
    /// order of a lock's queue. Returns the changes, and the leases that the keys now name, with their
    /// TTLs in seconds.
    pub fn recreate_leased_keys(
        &mut self,
        state: &State,
        new_id: impl Fn(LeaseId) -> LeaseId,
    ) -> (Vec<Change>, BTreeMap<LeaseId, i64>) {
        let every_key = state.records(&KeyRange::From(Bytes::new()));
        let mut leased: Vec<_> = every_key
            .filter_map(|record| Some((record, state.lease_ttl(record.lease())?)))
            .collect();
        leased.sort_by_key(|(record, _)| record.create_revision());
        let (mut changes, mut leases) = (Vec::new(), BTreeMap::new());
        for together in leased.chunk_by(|a, b| a.0.create_revision() == b.0.create_revision()) {
            let revision = self.revision().next();
            for &(record, ttl) in together {
                let (key, value, id) = (record.key(), record.value(), new_id(record.lease()));
                changes.push(self.replay(Record::new(key, value, revision, revision, 1, id)));
                self.note_former_id(id, record.lease());
                leases.insert(id, ttl);
            }
        }
        (changes, leases)
    }

    /// Creates the leased keys of `state` again, under leases with new ids.
    pub fn end_sessions(
        &mut self,
        state: &State,
        new_id: impl Fn(LeaseId) -> LeaseId,
    ) -> Vec<Change> {
        let (changes, leases) = self.recreate_leased_keys(state, new_id);
        // Leases without keys are left out, since nobody could learn their new ids.
        self.set_leases(leases);
        changes
    }
}
