//! What a segment's index says of the keys at an old revision.

use std::ops::Range;

use tidewater_state::Record;
use tidewater_wire::{KeyRange, Revision};

use super::{SegmentReader, footer::Footer};
use crate::{
    error::Result,
    files::Extent,
    history::{
        Gap,
        undo::{FirstChanges, Replaced},
    },
};

impl SegmentReader<'_> {
    /// Offers each key in `range` with its first change during `span`.
    pub fn find_first_changes(
        &self,
        range: &KeyRange,
        span: Gap,
        first: &mut FirstChanges,
    ) -> Result<()> {
        let footer = self.footer()?;
        let leaves = footer.leaves(range);
        if leaves.is_empty() {
            return Ok(());
        }
        let during = self.offsets(&footer, span)?;
        self.visit_keys(&footer, leaves, range, |key, items| {
            match items.within(&during).next() {
                Some((_, Some(1))) => first.offer(key, || Replaced::Known(None)),
                Some((change, _)) => first.offer(key, || Replaced::By(*self.segment, change)),
                None => {}
            }
            Ok(first.has_room_for(key))
        })
    }

    /// The record that the change at this place replaced.
    pub fn replaced_by(&self, change: Extent) -> Result<Option<Record>> {
        self.prev(self.item(change)?.1)
    }

    /// How many keys `range` gained during `span`.
    pub fn growth(&self, range: &KeyRange, span: Gap) -> Result<i64> {
        let footer = self.footer()?;
        let leaves = footer.leaves(range);
        let has_turnover = |leaves: &Range<usize>| {
            !leaves.is_empty() && (!footer.tells_growth || footer.turnover(leaves) != (0, 0))
        };
        if !has_turnover(&leaves) {
            return Ok(0);
        }
        let (during, mut growth) = (self.offsets(&footer, span)?, 0);
        if !footer.tells_growth && footer.is_dense(range, &leaves) {
            let window = self.window(&footer, span)?;
            self.scan(&footer, window, |item| {
                let is_during = span.after < item.revision && item.revision <= span.through;
                if is_during && range.contains(item.key) {
                    growth += i64::from(item.growth());
                }
                Ok(true)
            })?;
            return Ok(growth);
        }
        let mut summed = leaves.start..leaves.start;
        if footer.tells_growth && during == footer.changes {
            summed = footer.inner(range, &leaves);
            let (created, deleted) = footer.turnover(&summed);
            growth = created.wrapping_sub(deleted).cast_signed();
        }
        let rest = (leaves.start..summed.start).chain(summed.end..leaves.end);
        let rest = rest.filter(|&leaf| has_turnover(&(leaf..leaf + 1)));
        self.visit_keys(&footer, rest, range, |_, items| {
            for (change, told) in items.within(&during) {
                growth += i64::from(told.map_or_else(|| self.growth_of(change), Ok)?);
            }
            Ok(true)
        })?;
        Ok(growth)
    }

    fn growth_of(&self, change: Extent) -> Result<i8> {
        let bytes = self.file()?.read(change.offset, change.len as usize)?;
        Ok(self.decode(&bytes, change.offset)?.growth())
    }

    /// The offsets of exactly the changes during `span`.
    fn offsets(&self, footer: &Footer, span: Gap) -> Result<Range<u64>> {
        Ok(self.offset_after(footer, span.after)?..self.offset_after(footer, span.through)?)
    }

    fn offset_after(&self, footer: &Footer, revision: Revision) -> Result<u64> {
        if revision <= self.segment.after {
            return Ok(footer.changes.start);
        } else if revision >= self.segment.through {
            return Ok(footer.changes.end);
        }
        let (after, through) = (revision, revision);
        let stretch = self.window(footer, Gap { after, through })?;
        let mut offset = stretch.start;
        self.visit_items(stretch, |item| {
            offset += if item.revision <= revision {
                item.len
            } else {
                0
            };
            Ok(item.revision <= revision)
        })?;
        Ok(offset)
    }
}
