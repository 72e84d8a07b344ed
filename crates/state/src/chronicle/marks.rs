//! A number for every revision, stored only where it changes.
//!
//! A mark is two varints, the steps in revision and in value, so it usually takes two bytes. Each
//! block starts from zero: it is read by itself, and the oldest can be dropped.

use std::sync::Arc;

use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};
use tidewater_wire::Revision;

use crate::zigzag::{unzigzag, zigzag};

/// A look-up decodes one block, in about 2 µs.
const BLOCK_BYTES: usize = 1 << 10;
/// Beyond 2 MiB the oldest marks are forgotten.
const MAX_BLOCKS: usize = 2 << 10;

/// `value` holds from this revision until the next mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Mark {
    pub from: Revision,
    pub value: i64,
}

/// Cloning copies two pointers.
#[derive(Clone, Default)]
pub(super) struct Marks {
    /// Each with the revision of its first mark.
    full: Arc<Vec<(Revision, Bytes)>>,
    filling: Arc<Vec<u8>>,
    /// The last in `filling`.
    encoded: Mark,
    /// It can still be replaced.
    newest: Option<Mark>,
}

impl Marks {
    /// `from` must not be earlier than the last time.
    #[inline]
    pub fn note(&mut self, from: Revision, value: i64) {
        if self.newest.is_none_or(|newest| newest.value != value) {
            self.push(Mark { from, value });
        }
    }

    fn push(&mut self, mark: Mark) {
        let Some(settled) = self.newest.replace(mark).filter(|old| old.from < mark.from) else {
            return;
        };
        let block = Arc::make_mut(&mut self.filling);
        append(
            block,
            std::mem::replace(&mut self.encoded, settled),
            settled,
        );
        if block.len() >= BLOCK_BYTES {
            let first = read(block).next().expect("it has a mark").from;
            let full = Arc::make_mut(&mut self.full);
            full.push((first, Bytes::copy_from_slice(block)));
            full.drain(..full.len().saturating_sub(MAX_BLOCKS));
            block.clear();
            self.encoded = Mark::default();
        }
    }

    pub fn latest(&self) -> Option<i64> {
        self.newest.map(|newest| newest.value)
    }

    /// `None` before the oldest mark.
    pub fn at(&self, revision: Revision) -> Option<i64> {
        let marks = self.starting_near(revision);
        let last = marks.take_while(|mark| mark.from <= revision).last()?;
        Some(last.value)
    }

    /// In order, starting with the one that holds at `revision` or a few before it.
    pub fn starting_near(&self, revision: Revision) -> impl Iterator<Item = Mark> {
        let full = self.full[self.blocks_before(revision)..].iter();
        let blocks = full.map(|(_, block)| &block[..]).chain([&self.filling[..]]);
        blocks.flat_map(read).chain(self.newest)
    }

    /// How many blocks are not needed for `revision` or any later one.
    fn blocks_before(&self, revision: Revision) -> usize {
        let begun = self.full.partition_point(|(first, _)| *first <= revision);
        begun.saturating_sub(1)
    }

    /// Drops what is older than `revision`, but for the newest `kept_bytes`.
    pub fn forget_before(&mut self, revision: Revision, kept_bytes: usize) {
        let spare = self.full.len().saturating_sub(kept_bytes / BLOCK_BYTES);
        let count = self.blocks_before(revision).min(spare);
        Arc::make_mut(&mut self.full).drain(..count);
    }

    pub fn encode(&self) -> Vec<Bytes> {
        let last = self.newest.map(|newest| {
            let mut block = self.filling.to_vec();
            append(&mut block, self.encoded, newest);
            block.into()
        });
        let full = self.full.iter().map(|(_, block)| block.clone());
        full.chain(last).collect()
    }

    /// Marks that are out of order are left out, with all that came before them.
    pub fn decode(blocks: &[Bytes]) -> Self {
        let mut marks = Self::default();
        for mark in blocks.iter().flat_map(|block| read(block)) {
            if marks.newest.is_some_and(|newest| newest.from >= mark.from) {
                marks = Self::default();
            }
            marks.push(mark);
        }
        marks
    }
}

fn append(block: &mut Vec<u8>, before: Mark, mark: Mark) {
    let step = mark.from.0.wrapping_sub(before.from.0);
    encode_varint(step.cast_unsigned(), block);
    encode_varint(zigzag(mark.value.wrapping_sub(before.value)), block);
}

fn read(mut block: &[u8]) -> impl Iterator<Item = Mark> {
    let mut mark = Mark::default();
    std::iter::from_fn(move || {
        let mut number = || decode_varint(&mut block).ok();
        mark = Mark {
            from: Revision(mark.from.0.wrapping_add_unsigned(number()?)),
            value: mark.value.wrapping_add(unzigzag(number()?)),
        };
        Some(mark)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alternating(count: i64) -> Marks {
        let mut marks = Marks::default();
        (1..=count).for_each(|n| marks.note(Revision(2 * n), n % 3));
        marks
    }

    #[test]
    fn a_value_holds_until_the_next_mark_across_blocks_and_encoding() {
        let marks = alternating(3_000);
        let decoded = Marks::decode(&marks.encode());
        assert_eq!(decoded.encode(), marks.encode());
        assert_eq!(decoded.at(Revision(1)), None);
        for revision in 2..=6_001 {
            assert_eq!(decoded.at(Revision(revision)), Some(revision / 2 % 3));
        }
    }

    #[test]
    fn forgetting_keeps_what_is_asked_for() {
        let mut marks = alternating(10_000);
        marks.forget_before(Revision(15_000), 1 << 20);
        assert_eq!(marks.at(Revision(2)), Some(1));
        marks.forget_before(Revision(15_000), 0);
        assert_eq!(marks.at(Revision(2)), None);
        assert_eq!(marks.at(Revision(15_002)), Some(1));
    }

    #[test]
    fn the_oldest_marks_go_when_there_are_too_many() {
        let marks = alternating(1_200_000);
        let bytes: usize = marks.encode().iter().map(Bytes::len).sum();
        assert!(bytes < (MAX_BLOCKS + 8) * BLOCK_BYTES, "{bytes}");
        assert_eq!(marks.at(Revision(2)), None);
        assert_eq!(marks.at(Revision(400_000)), Some(2));
    }
}
