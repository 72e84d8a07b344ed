//! Putting a state together, one chunk at a time.

use tidewater_wire::LeaseId;

use super::{
    CheckpointError::{self, Malformed},
    Chunk, Decoded, SavedLease, Stretch,
};
use crate::{
    MAX_TTL, MIN_TTL, Record, State,
    keys::Totals,
    lease::{Habit, Lease},
    tree::{Child, Tree},
};

/// A state whose chunks are coming in, in the order in which they were made.
pub struct Assembly {
    state: State,
    hash: u64,
    leaves: Vec<Child>,
    last: Option<Record>,
    /// Of the records that the hash covers and the state will not have.
    left_out: Totals,
}

impl Assembly {
    pub fn begin(first: Option<Chunk>) -> Result<Self, CheckpointError> {
        let Some(Chunk(Decoded::Head(head))) = first else {
            return Err(Malformed("it does not start with a head"));
        };
        Ok(Self {
            hash: head.hash,
            state: State::from_head(*head),
            leaves: Vec::new(),
            last: None,
            left_out: Totals::default(),
        })
    }

    /// It has no keys yet. All else is there once the first of them comes.
    pub fn so_far(&self) -> &State {
        &self.state
    }

    /// As [`Assembly::add`], but of the chunk's records the state gets only those that are `wanted`. So
    /// a state of any size can be checked in little memory.
    pub fn add_only(
        &mut self,
        chunk: Chunk,
        wanted: impl Fn(&State, &Record) -> bool,
    ) -> Result<(), CheckpointError> {
        let Decoded::Records(all) = &chunk.0 else {
            return self.add(chunk);
        };
        self.left_out.merge(all.totals);
        let records = chunk.records().filter(|it| wanted(&self.state, it));
        Stretch::new(records.cloned().collect()).map_or(Ok(()), |kept| {
            self.left_out.subtract_all(kept.totals);
            self.add(Chunk(Decoded::Records(kept)))
        })
    }

    pub fn add(&mut self, Chunk(chunk): Chunk) -> Result<(), CheckpointError> {
        let keys = &mut self.state.keys;
        match chunk {
            Decoded::Head(_) => return Err(Malformed("it has two heads")),
            Decoded::Leases(list) => {
                (list.leases.into_iter()).try_for_each(|lease| self.add_lease(lease))?;
            }
            Decoded::Owners(list) => {
                (list.owners.into_iter()).for_each(|owner| keys.owners.insert(owner));
            }
            Decoded::Records(stretch) => {
                if (self.last.as_ref()).is_some_and(|last| last.key() >= stretch.first.key()) {
                    return Err(Malformed("chunks are out of order"));
                }
                if !(stretch.leased.iter()).all(|record| keys.leased.attach(record)) {
                    return Err(Malformed("a key names a lease that is missing"));
                }
                keys.totals.merge(stretch.totals);
                self.leaves.extend(stretch.leaves);
                self.last = Some(stretch.last);
            }
            Decoded::Changes(_) => return Err(Malformed("it is only a delta")),
        }
        Ok(())
    }

    fn add_lease(&mut self, lease: SavedLease) -> Result<(), CheckpointError> {
        let (id, leases) = (LeaseId(lease.id), &mut self.state.leases);
        let fresh = id.0 != 0 && leases.get(id).is_none();
        if !fresh || !(MIN_TTL..=MAX_TTL).contains(&lease.ttl) {
            return Err(Malformed("a lease is repeated or out of range"));
        }
        let loaded = Lease {
            ttl: lease.ttl,
            deadline_ms: lease.deadline_ms,
            habit: Habit {
                heard_ms: lease.heard_ms.try_into().ok(),
                is_punctual: lease.is_punctual,
                settled_ms: lease.settled_ms,
            },
        };
        leases.insert(id, loaded);
        self.state.keys.leased.add_lease(id);
        if let Some(user) = lease.owner {
            leases.owners.note(id, &user);
        }
        if let Some(grantee) = lease.grantee {
            leases.grantees.set(id, grantee);
        }
        Ok(())
    }

    pub fn finish(self) -> Result<State, CheckpointError> {
        let mut state = self.state;
        state.keys.tree = Tree::from_leaves(self.leaves);
        state.keys.totals.merge(self.left_out);
        if state.hash() != self.hash {
            return Err(CheckpointError::HashMismatch);
        }
        state.keys.totals.subtract_all(self.left_out);
        state.count_usage();
        Ok(state)
    }
}
