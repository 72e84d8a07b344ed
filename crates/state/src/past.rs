//! How a read at an old revision reaches history, which lives outside the state machine.

use bytes::Bytes;
use tidewater_wire::{KeyRange, Revision, Status, errors};

use crate::Record;

/// Retained history. An old view is the live keys with the later changes undone.
pub trait Past {
    /// The first keys in `range` that changed in `(after, through]`, each as it was at `after`.
    /// There are at most `max_keys`, and may be fewer if their values are large.
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status>;

    /// How many more keys `range` has at `through` than at `after`.
    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status>;

    /// Asks leave for the reply to hold `more` bytes of old records, or tells that it holds fewer.
    fn keep(&self, _more: isize) -> Result<(), Status> {
        Ok(())
    }

    /// Fills these stubs, blocking on the disk. A failure must not look like a refusal, since the
    /// request may have written already.
    fn load(&self, stubs: &[Record]) -> Result<(), Status> {
        crate::requests::require(!stubs.iter().any(Record::is_cold), errors::TIMED_OUT)
    }
}

/// Keys as they were.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Undone {
    /// In key order, each once. One that did not exist has no record.
    pub keys: Vec<(Bytes, Option<Record>)>,
    /// Whether keys after the last of these may have changed too. If so, there is a last.
    pub more: bool,
}

impl Undone {
    /// The first key that this does not speak for, if there is more.
    pub(crate) fn resume_at(&self) -> Option<Bytes> {
        let (last, _) = self.keys.last().filter(|_| self.more)?;
        Some([last, &[0][..]].concat().into())
    }
}
