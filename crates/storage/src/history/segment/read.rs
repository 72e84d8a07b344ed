//! Reads a segment, by its index or by a scan, whichever costs less.
//!
//! The footer knows how many changes each leaf has, so the choice needs no I/O. Either way the
//! cost is within a constant of what is delivered, plus one probe.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

use super::{FORMAT, Segment, Shelf, cache::CachedItem, item::Item};
use crate::{
    DiskFile,
    codec::{Decoder, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::{self, Extent},
    history::{Gap, key_index::partition_point, page::Pager},
};

/// Reading one item by itself costs about as much as scanning past this many.
const SCAN_RATIO: u64 = 24;
/// A scan reads one stretch between marks at first, and doubles that up to this many.
const MAX_STRETCHES_PER_READ: usize = 16;
// Efforts, in the pager's unit.
const PROBE_EFFORT: usize = 400;
const SCANNED_ITEM_EFFORT: usize = 4;

/// The revision of the item at an offset. The first mark is at the first change.
pub(super) type Marks = [(Revision, u64)];

pub(super) struct Footer {
    pub changes: Range<u64>,
    marks: Extent,
    /// Each leaf's first and last key, back to back.
    keys: Vec<u8>,
    /// Where each leaf starts, and then where the last one ends.
    edges: Vec<Edge>,
}

#[derive(Clone, Copy)]
struct Edge {
    offset: u64,
    changes_before: u64,
    first_key: usize,
    /// Where the previous leaf's last key starts. It ends at `first_key`.
    previous_key: usize,
}

impl Footer {
    fn decode(mut footer: Decoder) -> Option<Self> {
        let changes = footer.varint()?..footer.varint()?;
        let (offset, len) = (footer.varint()?, footer.varint()?);
        let mut keys = Vec::with_capacity(footer.0.len());
        let mut edge = Edge {
            offset: changes.end,
            changes_before: 0,
            first_key: 0,
            previous_key: 0,
        };
        let mut edges = vec![edge];
        while !footer.is_empty() {
            edge.offset = edge.offset.checked_add(footer.varint()?)?;
            edge.changes_before = edge.changes_before.checked_add(footer.varint()?)?;
            keys.extend_from_slice(footer.sized()?);
            edge.previous_key = keys.len();
            keys.extend_from_slice(footer.sized()?);
            edge.first_key = keys.len();
            edges.push(edge);
        }
        edges.shrink_to_fit();
        Some(Self {
            changes,
            marks: Extent { offset, len },
            keys,
            edges,
        })
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.capacity() + size_of_val(&self.edges[..])
    }

    pub fn leaf_count(&self) -> usize {
        self.edges.len() - 1
    }

    /// The leaves that can hold a key in `range`.
    fn leaves(&self, range: &KeyRange) -> Range<usize> {
        let edges = &self.edges;
        let first_key = |n: usize| &self.keys[edges[n].first_key..edges[n + 1].previous_key];
        let last_key = |n: usize| &self.keys[edges[n + 1].previous_key..edges[n + 1].first_key];
        let start = partition_point(0..self.leaf_count(), |n| last_key(n) < range.start());
        let reaches = |n| first_key(n) < range.start() || range.contains(first_key(n));
        start..partition_point(start..self.leaf_count(), reaches)
    }

    /// Whether these leaves have so many of the changes that a scan beats the index.
    fn is_dense(&self, leaves: &Range<usize>) -> bool {
        // The leaves at either end may hold mostly other keys.
        let matches = match leaves.len() {
            ..=2 => 0,
            _ => self.changes_in(&(leaves.start + 1..leaves.end - 1)),
        };
        matches.saturating_mul(SCAN_RATIO) > self.changes_in(&(0..self.leaf_count()))
    }

    fn changes_in(&self, leaves: &Range<usize>) -> u64 {
        self.edges[leaves.end].changes_before - self.edges[leaves.start].changes_before
    }

    pub fn leaf(&self, number: usize) -> Extent {
        let offset = self.edges[number].offset;
        let len = self.edges[number + 1].offset - offset;
        Extent { offset, len }
    }
}

/// One call's use of one segment. It opens the file only if the caches fall short.
pub(in crate::history) struct SegmentReader<'a> {
    shelf: &'a Shelf,
    pub(super) segment: &'a Segment,
    file: OnceCell<Arc<dyn DiskFile>>,
    /// Where the items and leaves end, once the footer has been seen.
    indexed_bytes: OnceCell<u64>,
}

impl<'a> SegmentReader<'a> {
    pub fn new(shelf: &'a Shelf, segment: &'a Segment) -> Self {
        Self {
            shelf,
            segment,
            file: OnceCell::new(),
            indexed_bytes: OnceCell::new(),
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
        if footer.is_dense(&leaves) {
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
        self.visit_keys(&footer, &query.range, |_, items| {
            extents.extend(items.filter(|extent| window.contains(&extent.offset)));
            Ok(())
        })?;
        extents.sort_unstable();
        pager.spend(extents.len());
        for extent in extents {
            let (record, prev) = self.item(extent)?;
            if !pager.reach(record.mod_revision()) {
                break;
            }
            if record.mod_revision() > after {
                self.push(pager, record, prev)?;
            }
        }
        Ok(())
    }

    /// For each key in `range` that changed during `span` and is not in `found` yet, adds the
    /// record that its first such change replaced.
    pub fn undo(
        &self,
        range: &KeyRange,
        span: Gap,
        found: &mut BTreeMap<Bytes, Option<Record>>,
    ) -> Result<()> {
        let footer = self.footer()?;
        let window = self.window(&footer, span)?;
        if footer.is_dense(&footer.leaves(range)) {
            return self.scan(&footer, window, |item| {
                let is_due = span.after < item.revision && item.revision <= span.through;
                if is_due
                    && range.contains(item.key)
                    && let Entry::Vacant(entry) = found.entry(Bytes::copy_from_slice(item.key))
                {
                    entry.insert(self.prev(item.prev)?);
                }
                Ok(item.revision <= span.through)
            });
        }
        self.visit_keys(&footer, range, |key, items| {
            if found.contains_key(key) {
                return Ok(());
            }
            for extent in items.filter(|extent| window.contains(&extent.offset)) {
                let (record, prev) = self.item(extent)?;
                if record.mod_revision() > span.after {
                    if record.mod_revision() <= span.through {
                        found.insert(Bytes::copy_from_slice(key), self.prev(prev)?);
                    }
                    break;
                }
            }
            Ok(())
        })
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
    fn scan(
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

    /// Visits whole items with one read, until `visit` returns false. Returns whether it never did.
    fn visit_items(
        &self,
        offsets: Range<u64>,
        mut visit: impl FnMut(Item) -> Result<bool>,
    ) -> Result<bool> {
        let len = offsets.end.saturating_sub(offsets.start);
        let bytes = self.file()?.read(offsets.start, len as usize)?;
        let mut offset = offsets.start;
        while offset < offsets.end {
            let item = self.decode(&bytes[(offset - offsets.start) as usize..], offset)?;
            offset += item.len;
            if !visit(item)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits the keys in `range`, in order, each with where its changes are.
    fn visit_keys(
        &self,
        footer: &Footer,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], Items) -> Result<()>,
    ) -> Result<()> {
        for number in footer.leaves(range) {
            self.visit_leaf(footer.leaf(number), |key, items| {
                match range.contains(key) {
                    true => visit(key, items).map(|()| true),
                    false => Ok(key < range.start()),
                }
            })?;
        }
        Ok(())
    }

    /// Visits one leaf's keys, until `visit` returns false.
    pub(super) fn visit_leaf(
        &self,
        extent: Extent,
        mut visit: impl FnMut(&[u8], Items) -> Result<bool>,
    ) -> Result<()> {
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
            let encoded = Decoder(items);
            if !visit(&key, Items { encoded, end: 0 })? {
                break;
            }
        }
        Ok(())
    }

    /// Offsets that take in every change during `span`, and a few more on each side.
    fn window(&self, footer: &Footer, span: Gap) -> Result<Range<u64>> {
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

    fn item(&self, extent: Extent) -> Result<CachedItem> {
        let cache_key = (self.segment.serial, extent.offset);
        self.shelf.items.get_or_load(cache_key, || {
            self.read_around(extent);
            let bytes = self.file()?.read(extent.offset, extent.len as usize)?;
            let item = self.decode(&bytes, extent.offset)?;
            Ok((item.record(), item.prev))
        })
    }

    /// Call before a small read. It may fail on bytes that the read does not need, so it says nothing.
    fn read_around(&self, wanted: Extent) {
        if let (Some(&size), Ok(file)) = (self.indexed_bytes.get(), self.file())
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
        let file = self.shelf.file(self.segment)?;
        Ok(&**self.file.get_or_init(|| file))
    }

    fn damaged(&self, offset: u64) -> StorageError {
        let reason = format!("the bytes at offset {offset} are wrong");
        StorageError::damaged(&self.segment.name(), reason)
    }
}

/// Where one key's changes are, oldest first.
pub(super) struct Items<'a> {
    encoded: Decoder<'a>,
    end: u64,
}

impl Iterator for Items<'_> {
    type Item = Extent;

    fn next(&mut self) -> Option<Extent> {
        let offset = self.end.saturating_add(self.encoded.varint()?);
        let len = self.encoded.varint()?;
        // An absurd extent fails when it is read. Ending here would pass for a shorter history.
        self.end = offset.saturating_add(len);
        Some(Extent { offset, len })
    }
}
