//! The state as what has changed since an earlier checkpoint, its *base*.
//!
//! A delta has a head and leases of its own, which replace the base's, and then the records that
//! were put or deleted. These are merged into each chunk of the base as it is decoded, so loading
//! still scales with cores and costs about the same with a delta as without.

use std::ops::Range;

use tidewater_wire::Revision;

use super::{CHANGES, CheckpointError, Chunk, Decoded, Malformed, encode_records};
use crate::{Record, State};

/// A decoded delta. The default changes nothing.
#[derive(Default)]
pub struct Delta {
    /// The head and the leases.
    pub(super) preface: Vec<Chunk>,
    /// In key order, with tombstones.
    pub(super) records: Vec<Record>,
}

impl State {
    /// Encodes this snapshot lazily, given a base at revision `base`. `deleted` must hold a
    /// tombstone for each key of the base that is gone, in key order. Any others do no harm.
    pub fn into_delta_chunks(
        self,
        base: Revision,
        mut deleted: Vec<Record>,
    ) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        deleted.retain(|tombstone| self.get(tombstone.key()).is_none());
        let mut written = 0;
        let tombstones = std::iter::from_fn(move || {
            encode_records(CHANGES, deleted[written..].iter().inspect(|_| written += 1))
        });
        let (preface, tree) = (self.preface_chunks(), self.keys.tree);
        let mut position = 0;
        let puts = std::iter::from_fn(move || {
            let rest = tree
                .records(position..tree.len())
                .inspect(|_| position += 1);
            encode_records(CHANGES, rest.filter(|record| record.mod_revision() > base))
        });
        preface.chain(tombstones).chain(puts)
    }
}

impl Delta {
    /// Takes what [`State::into_delta_chunks`] made, decoded and in order.
    pub fn from_chunks(chunks: impl IntoIterator<Item = Chunk>) -> Result<Self, CheckpointError> {
        let mut delta = Self::default();
        for chunk in chunks {
            match chunk.0 {
                Decoded::Head(_) | Decoded::Leases(_) => delta.preface.push(chunk),
                Decoded::Changes(records) => delta.records.extend(records),
                Decoded::Records(_) => return Err(Malformed("a delta holds plain records")),
            }
        }
        // Two sorted runs, which a stable sort merges in one pass.
        delta.records.sort_by(|a, b| a.key().cmp(b.key()));
        if delta.preface.is_empty() || !delta.records.is_sorted_by(|a, b| a.key() < b.key()) {
            return Err(Malformed("a delta has no head, or has a key twice"));
        }
        Ok(delta)
    }

    /// A tombstone for each key that may have been deleted since the base at revision `base`, which
    /// later deltas must name again. A key that was deleted and made again looks like a new one.
    pub fn tombstones(&self, base: Revision) -> impl Iterator<Item = Record> {
        let deleted = self
            .records
            .iter()
            .filter(move |record| record.is_tombstone() || record.create_revision() > base);
        deleted.map(|record| Record::tombstone(record.key(), record.mod_revision()))
    }

    /// The positions of the records from the key `first` to the key `last`.
    pub(super) fn covering(&self, first: &[u8], last: &[u8]) -> Range<usize> {
        let start = self.records.partition_point(|record| record.key() < first);
        start..self.records.partition_point(|record| record.key() <= last)
    }

    /// The live records that result from applying those at `positions` to `base`.
    pub(super) fn merge(&self, positions: Range<usize>, base: Vec<Record>) -> Vec<Record> {
        let mut merged = Vec::with_capacity(base.len() + positions.len());
        let mut base = base.into_iter().peekable();
        for change in &self.records[positions] {
            merged.extend(std::iter::from_fn(|| {
                base.next_if(|old| old.key() < change.key())
            }));
            base.next_if(|old| old.key() == change.key());
            if !change.is_tombstone() {
                merged.push(change.clone());
            }
        }
        merged.extend(base);
        merged
    }
}
