//! Ends the sessions that a file holds, so that no lock has two holders.
//!
//! A file knows nothing of the *lost period*, between its making and the end of its cluster.
//! Clients still hold tokens and locks from then. So:
//!
//! - **Every lease gets a new id.** Otherwise a client that took a lock in the lost period, under
//!   an older lease, would renew happily for ever while someone else held its lock. Now it hears
//!   that its lease is gone.
//! - **Every leased key is created again**, after the jump. Its old create revision may be the
//!   token of a lock that was released in the lost period, and must not match again.
//! - **Nothing is granted for a while**, until holders that cannot be told have timed out. The
//!   leased keys stay for one TTL beyond that, so that their owners have time to replace them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tidewater_state::{Builder, Change, Record, State};
use tidewater_wire::{KeyRange, LeaseId};

use crate::{Error, derive_number};

/// The lost period may have had longer leases than the file. This is the TTL that etcd's clients
/// give their sessions by default.
const LEAST_HOLD: Duration = Duration::from_secs(60);
/// Leases longer than this are more likely to time data out than to hold locks.
const LONGEST_UNASKED_HOLD: Duration = Duration::from_mins(10);

/// How long to grant nothing: what the operator `asked` for, or else the file's longest TTL.
pub(crate) fn hold(asked: Option<Duration>, builder: &Builder) -> Result<Duration, Error> {
    let longest_ttl = Duration::from_secs(builder.longest_ttl().unsigned_abs());
    match asked {
        Some(hold) => Ok(hold),
        None if longest_ttl <= LONGEST_UNASKED_HOLD => Ok(longest_ttl.max(LEAST_HOLD)),
        None => Err(Error::Unsafe(format!(
            "the file has a lease of {} s, and no lease or lock could be granted for that \
             long. Set --hold-grants to the longest TTL under which your clients hold locks",
            longest_ttl.as_secs()
        ))),
    }
}

/// Gives each leased key of `state` a new revision in `builder`, in the order of their creation,
/// which is the order of a lock's queue. Returns the changes, and the leases that the keys now
/// name, with their TTLs in seconds.
pub(crate) fn recreate_leased_keys(
    state: &State,
    builder: &mut Builder,
    new_id: impl Fn(LeaseId) -> LeaseId,
) -> (Vec<Change>, BTreeMap<LeaseId, i64>) {
    let every_key = state.records(&KeyRange::From(Bytes::new()));
    let mut leased: Vec<_> = every_key
        .filter_map(|record| Some((record, state.lease_ttl(record.lease())?)))
        .collect();
    leased.sort_by_key(|(record, _)| record.create_revision());
    let (mut changes, mut leases) = (Vec::new(), BTreeMap::new());
    for together in leased.chunk_by(|a, b| a.0.create_revision() == b.0.create_revision()) {
        let revision = builder.revision().next();
        for &(record, ttl) in together {
            let (key, value, id) = (record.key(), record.value(), new_id(record.lease()));
            changes.push(builder.replay(Record::new(key, value, revision, revision, 1, id)));
            builder.note_former_id(id, record.lease());
            leases.insert(id, ttl);
        }
    }
    (changes, leases)
}

/// Creates the leased keys again under leases with new ids, which follow from `lineage`.
pub(crate) fn end_all(state: &State, builder: &mut Builder, lineage: u64) -> Vec<Change> {
    let (changes, leases) = recreate_leased_keys(state, builder, |id| renamed(id, lineage));
    // Leases without keys are left out, since nobody could learn their new ids.
    builder.set_leases(leases);
    changes
}

fn renamed(id: LeaseId, lineage: u64) -> LeaseId {
    let inputs = [lineage.to_le_bytes(), id.0.to_le_bytes()];
    let number = derive_number("lease", inputs.iter().map(|input| &input[..]));
    LeaseId((number >> 1).max(1).cast_signed())
}
