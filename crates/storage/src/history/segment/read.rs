//! Reads a segment, by its index or by a scan, whichever costs less.
//!
//! The footer knows how many changes each leaf has, so the choice needs no I/O. Either way the
//! cost is within a constant of what is delivered, plus one probe.

use std::{cell::OnceCell, ops::Range, sync::Arc};

use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

use super::{
    FORMAT, Segment, Shelf,
    buffered::Buffered,
    cache::{CachedItem, Marks},
    footer::Footer,
    item::Item,
};
use crate::{
    DiskFile,
    codec::{Decoder, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::{self, Extent},
    history::{Gap, page::Pager},
};

/// A scan reads one stretch between marks at first, and doubles that up to this many.
const MAX_STRETCHES_PER_READ: usize = 16;
/// One read takes this much, or one item if that is longer.
const MAX_READ_BYTES: u64 = 1 << 20;
// Efforts, in the pager's unit.
const PROBE_EFFORT: usize = 400;
const SCANNED_ITEM_EFFORT: usize = 4;

/// One call's use of one segment. It opens the file only if the caches fall short.
pub(in crate::history) struct SegmentReader<'a> {
    shelf: &'a Shelf,
    pub(super) segment: &'a Segment,
    file: OnceCell<Arc<dyn DiskFile>>,
    /// Where the items and leaves end, once the footer has been seen.
    indexed_bytes: OnceCell<u64>,
    wants_all: bool,
}

impl<'a> SegmentReader<'a> {
    pub fn new(shelf: &'a Shelf, segment: &'a Segment) -> Self {
        Self {
            shelf,
            segment,
            file: OnceCell::new(),
            indexed_bytes: OnceCell::new(),
            wants_all: false,
        }
    }

    /// For a job that reads the whole file. Its items stay out of the cache that clients need.
    pub fn of_all(shelf: &'a Shelf, segment: &'a Segment) -> Self {
        Self {
            wants_all: true,
            ..Self::new(shelf, segment)
        }
    }

    /// Offers the pager the changes that it asks for.
    pub fn read(&self, pager: &mut Pager) -> Result<()> {
        pager.spend(PROBE_EFFORT);
        let query = pager.query;
        let footer = self.footer()?;
        let leaves = footer.leaves(&query.range);
        if leaves.is_empty() {
            return Ok(());
        }
        let (after, through) = (pager.after(), pager.through());
        let window = self.window(&footer, Gap { after, through })?;
        if footer.is_dense(&query.range, &leaves) {
            return self.scan(&footer, window, |item| {
                if !pager.reach(item.revision) {
                    return Ok(false);
                }
                pager.spend(SCANNED_ITEM_EFFORT);
                if item.revision > after && query.range.contains(item.key) {
                    self.push(pager, item.record(), item.prev)?;
                }
                Ok(true)
            });
        }

        let mut extents = Vec::new();
        self.visit_keys(&footer, leaves, &query.range, |_, items| {
            extents.extend(items.within(&window).map(|(extent, _)| extent));
            Ok(true)
        })?;
        extents.sort_unstable();
        for &extent in &extents {
            let (record, prev) = self.item(extent)?;
            if !pager.reach(record.mod_revision()) {
                break;
            }
            if record.mod_revision() > after {
                self.push(pager, record, prev)?;
            }
        }
        // Only now, or a long list would end the page before any of it was delivered.
        pager.spend(extents.len());
        Ok(())
    }

    /// Fails if this build cannot read the file.
    pub fn check_format(&self) -> Result<()> {
        let file = self.file()?;
        FORMAT.check(file.path(), &file.read(0, PREAMBLE_BYTES)?)?;
        Ok(())
    }

    /// Checks every byte of the file, without trusting or filling the caches.
    pub fn verify(&self) -> Result<()> {
        let (file, seed) = (self.file()?, self.segment.seed());
        let footer = files::read_footer(file, FORMAT, seed, Footer::decode)?;
        files::read_block(file, footer.marks, seed)?;
        for number in 0..footer.leaf_count() {
            files::read_block(file, footer.leaf(number), seed)?;
        }
        // The carried items have no marks, so they are one stretch.
        let marks = self.marks(&footer)?;
        let ends = marks
            .iter()
            .step_by(MAX_STRETCHES_PER_READ)
            .map(|mark| mark.1);
        let mut start = PREAMBLE_BYTES as u64;
        for end in ends.chain([footer.changes.end]) {
            self.visit_items(start..end, |_| Ok(true))?;
            start = end;
        }
        Ok(())
    }

    /// Visits the changes in `window`, until `visit` returns false.
    pub(super) fn scan(
        &self,
        footer: &Footer,
        window: Range<u64>,
        mut visit: impl FnMut(Item) -> Result<bool>,
    ) -> Result<()> {
        let marks = self.marks(footer)?;
        let mut mark = marks.partition_point(|mark| mark.1 < window.start);
        let (mut start, mut stretches) = (window.start, 1);
        while start < window.end {
            mark += stretches;
            let end = marks.get(mark).map_or(window.end, |mark| mark.1);
            if !self.visit_items(start..end, &mut visit)? {
                break;
            }
            (start, stretches) = (end, MAX_STRETCHES_PER_READ.min(stretches * 2));
        }
        Ok(())
    }

    /// Visits whole items, until `visit` returns false. Returns whether it never did.
    pub(super) fn visit_items(
        &self,
        offsets: Range<u64>,
        mut visit: impl FnMut(Item) -> Result<bool>,
    ) -> Result<bool> {
        let (mut offset, mut wanted) = (offsets.start, MAX_READ_BYTES);
        while offset < offsets.end {
            let len = wanted.min(offsets.end - offset);
            let (bytes, is_last) = (
                self.file()?.read(offset, len as usize)?,
                offset + len == offsets.end,
            );
            let mut rest = &bytes[..];
            wanted = MAX_READ_BYTES;
            while !rest.is_empty() {
                // Only a checked item says truly how long it is, so the reads grow step by step.
                if !is_last && Item::is_cut_short(rest) {
                    wanted = wanted.max(2 * rest.len() as u64);
                    break;
                }
                let item = self.decode(rest, offset)?;
                (offset, rest) = (offset + item.len, &rest[item.len as usize..]);
                if !visit(item)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Gives `take` the changes of `revision` until it returns false. It passes over the first
    /// `skipped`, unless it is told the offset that follows them. Returns that of the next, if any.
    pub fn read_revision(
        &self,
        revision: Revision,
        (mut skipped, resumed): (usize, Option<u64>),
        mut take: impl FnMut(Change) -> bool,
    ) -> Result<Option<u64>> {
        let (footer, after) = (self.footer()?, revision.previous());
        let mut window = self.window(
            &footer,
            Gap {
                after,
                through: revision,
            },
        )?;
        if let Some(offset) = resumed {
            (window.start, skipped) = (offset, 0);
        }
        let (mut offset, mut has_room, mut next) = (window.start, true, None);
        self.visit_items(window, |item| {
            if item.revision == revision {
                if !has_room {
                    next = Some(offset);
                } else if skipped > 0 {
                    skipped -= 1;
                } else {
                    let (record, prev) = (item.record(), self.prev(item.prev)?);
                    has_room = take(Change { record, prev });
                }
            }
            offset += item.len;
            Ok(item.revision <= revision && next.is_none())
        })?;
        Ok(next)
    }

    /// Visits the keys of `range` in these leaves, in order, until `visit` returns false.
    pub(super) fn visit_keys(
        &self,
        footer: &Footer,
        leaves: impl IntoIterator<Item = usize>,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], Items) -> Result<bool>,
    ) -> Result<()> {
        for number in leaves {
            let visit = |key: &[u8], items: Items| match range.contains(key) {
                true => visit(key, items),
                false => Ok(key < range.start()),
            };
            if !self.visit_leaf(footer, number, visit)? {
                break;
            }
        }
        Ok(())
    }

    /// Visits one leaf's keys, until `visit` returns false. Returns whether it never did.
    pub(super) fn visit_leaf(
        &self,
        footer: &Footer,
        number: usize,
        mut visit: impl FnMut(&[u8], Items) -> Result<bool>,
    ) -> Result<bool> {
        let extent = footer.leaf(number);
        let load = || {
            self.read_around(extent);
            Ok(files::read_block(self.file()?, extent, self.segment.seed())?.into())
        };
        let cache_key = (self.segment.serial, extent.offset);
        let leaf = self.shelf.leaves.get_or_load(cache_key, load)?;
        let (mut entries, mut key) = (Decoder(&leaf), Vec::new());
        while !entries.is_empty() {
            let mut next = || Some((entries.varint()?, entries.sized()?, entries.sized()?));
            let (shared, suffix, items) = next().ok_or_else(|| self.damaged(extent.offset))?;
            key.truncate(shared as usize);
            key.extend_from_slice(suffix);
            let items = Items {
                encoded: Decoder(items),
                end: 0,
                tells_growth: footer.tells_growth,
            };
            if !visit(&key, items)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Offsets that take in every change during `span`, and a few more on each side.
    pub(super) fn window(&self, footer: &Footer, span: Gap) -> Result<Range<u64>> {
        let mut window = footer.changes.clone();
        if self.segment.after < span.after || span.through < self.segment.through {
            let marks = self.marks(footer)?;
            let first_later = |revision| marks.partition_point(|mark| mark.0 <= revision);
            if let Some(mark) = marks[..first_later(span.after)].last() {
                window.start = mark.1;
            }
            if let Some(mark) = marks.get(first_later(span.through)) {
                window.end = mark.1;
            }
        }
        Ok(window)
    }

    fn push(&self, pager: &mut Pager, record: Record, prev: Option<Extent>) -> Result<()> {
        let prev = self.prev(prev.filter(|_| pager.query.want_prev))?;
        pager.push(Change { record, prev });
        Ok(())
    }

    pub(super) fn prev(&self, extent: Option<Extent>) -> Result<Option<Record>> {
        extent.map(|extent| Ok(self.item(extent)?.0)).transpose()
    }

    pub(super) fn item(&self, extent: Extent) -> Result<CachedItem> {
        let load = || {
            self.read_around(extent);
            let bytes = self.file()?.read(extent.offset, extent.len as usize)?;
            let item = self.decode(&bytes, extent.offset)?;
            Ok((item.record(), item.prev))
        };
        match self.wants_all {
            true => load(),
            false => (self.shelf.items).get_or_load((self.segment.serial, extent.offset), load),
        }
    }

    /// Call before a small read. It may fail on bytes that the read does not need, so it says nothing.
    fn read_around(&self, wanted: Extent) {
        if !self.wants_all
            && let (Some(&size), Ok(file)) = (self.indexed_bytes.get(), self.file())
            && let Some(block) =
                (self.shelf.read_around).block_for(self.segment.serial, size, wanted)
        {
            _ = file.read(block.offset, block.len as usize);
        }
    }

    pub(super) fn decode<'b>(&self, bytes: &'b [u8], offset: u64) -> Result<Item<'b>> {
        let is_borrowed = |item: &Item, stub: &Record| {
            self.segment.borrows && item.revision.max(stub.mod_revision()) <= self.segment.after
        };
        Item::decode(bytes, offset, self.segment.seed())
            .filter(|item| {
                item.stub
                    .as_ref()
                    .is_none_or(|stub| is_borrowed(item, stub))
            })
            .ok_or_else(|| self.damaged(offset))
    }

    pub(super) fn footer(&self) -> Result<Arc<Footer>> {
        self.shelf
            .footers
            .get_or_load((self.segment.serial, 0), || {
                files::read_footer(self.file()?, FORMAT, self.segment.seed(), Footer::decode)
                    .map(Arc::new)
            })
            .inspect(|footer| _ = self.indexed_bytes.set(footer.marks.offset))
    }

    pub(super) fn marks(&self, footer: &Footer) -> Result<Arc<Marks>> {
        self.shelf.marks.get_or_load((self.segment.serial, 0), || {
            let block = files::read_block(self.file()?, footer.marks, self.segment.seed())?;
            let mut encoded = Decoder(&block);
            let next = || Some((Revision(encoded.varint()?.cast_signed()), encoded.varint()?));
            Ok(std::iter::from_fn(next).collect())
        })
    }

    pub(super) fn file(&self) -> Result<&dyn DiskFile> {
        if let Some(file) = self.file.get() {
            return Ok(&**file);
        }
        let mut file = self.shelf.file(self.segment)?;
        if self.wants_all {
            file = Arc::new(Buffered::new(file)?);
        }
        Ok(&**self.file.get_or_init(|| file))
    }

    fn damaged(&self, offset: u64) -> StorageError {
        let reason = format!("the bytes at offset {offset} are wrong");
        StorageError::damaged(&self.segment.name(), reason)
    }
}

/// Where one key's changes are, oldest first, each with its growth if the index tells that.
pub(super) struct Items<'a> {
    encoded: Decoder<'a>,
    end: u64,
    tells_growth: bool,
}

impl Items<'_> {
    pub fn within(self, window: &Range<u64>) -> impl Iterator<Item = (Extent, Option<i8>)> {
        self.skip_while(|(extent, _)| extent.offset < window.start)
            .take_while(|(extent, _)| extent.offset < window.end)
    }
}

impl Iterator for Items<'_> {
    type Item = (Extent, Option<i8>);

    fn next(&mut self) -> Option<Self::Item> {
        let offset = self.end.saturating_add(self.encoded.varint()?);
        let (len, growth) = match self.encoded.varint()? {
            both if self.tells_growth => (both / 3, Some((both % 3) as i8 - 1)),
            len => (len, None),
        };
        // An absurd extent fails when it is read. Ending here would pass for a shorter history.
        self.end = offset.saturating_add(len);
        Some((Extent { offset, len }, growth))
    }
}
