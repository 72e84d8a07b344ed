//! How a read at an old revision reaches history, which lives outside the state machine.

use bytes::Bytes;
use tidewater_wire::{KeyRange, Revision, Status, errors};

use crate::{Listings, Record};

/// Retained history. An old view is the live keys with the later changes undone.
pub trait Past {
    /// For each key in `range` that changed in `(after, through]`, its record as of `after`, or
    /// `None` if it did not exist then. Sorted by key, each key once.
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
    ) -> Result<Vec<(Bytes, Option<Record>)>, Status>;

    /// Fills these stubs, blocking on the disk. A failure must not look like a refusal, since the
    /// request may have written already.
    fn load(&self, stubs: &[Record]) -> Result<(), Status> {
        crate::validate::require(!stubs.iter().any(Record::is_cold), errors::TIMED_OUT)
    }

    /// Where old ranges may be kept from one page to the next.
    fn listings(&self) -> Option<&Listings> {
        None
    }
}
