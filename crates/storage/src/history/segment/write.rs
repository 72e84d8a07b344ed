//! Writes a segment, syncing in small steps.

use std::sync::Arc;

use tidewater_state::{
    Change, Record,
    prefetch::{ahead, prefetch},
};

use super::{FORMAT, Segment, item::ItemEncoder};
use crate::{
    Disk,
    codec::Encode,
    error::Result,
    files::{Extent, NewFile, Pace},
    history::{key_index::KeyIndex, page::revision},
};

/// A probe reads, checks and walks one leaf.
const LEAF_BYTES: usize = 2048;
/// The footer has two keys for each leaf, and must stay small enough to be cached.
const LEAF_BYTES_PER_KEY_BYTE: usize = 32;
/// A read that starts inside a segment passes over at most this much.
const MARK_EVERY_BYTES: u64 = 16 << 10;
const PAUSE_EVERY_BYTES: u64 = 512 << 10;
/// Changes grouped by key between two pauses, which is about half a millisecond's work.
const INDEX_SLICE: usize = 2048;

/// Makes `segment` durable with these changes, which are in revision order, and returns it with
/// its size. Calls `pause` after each few changes, for work that cannot wait for the whole file.
/// It answers how fast to go on.
pub(in crate::history) fn write_segment(
    disk: &Arc<dyn Disk>,
    segment: Segment,
    changes: &[&Change],
    pause: &dyn Fn() -> Pace,
) -> Result<Segment> {
    let keys = ahead(changes.iter(), |change| change.record.prefetch())
        .enumerate()
        .map(|(number, change)| {
            if (number + 1) % INDEX_SLICE == 0 {
                pause();
            }
            change.record.key()
        });
    let index = KeyIndex::build(keys.zip(0..));
    let mut writer = Writer {
        file: NewFile::create(disk, &segment.name(), FORMAT)?,
        seed: segment.seed(),
        encoder: ItemEncoder::default(),
        footer: vec![0],
        next_pause: 0,
        pause,
    };
    let (extents, marks) = writer.write_items(changes, &index)?;
    let leaves = writer.write_leaves(&index, &extents)?;
    let marks = writer.file.write_block(&marks, writer.seed)?;
    writer.footer.varint(marks.offset);
    writer.footer.varint(marks.len);
    writer.footer.extend(leaves);
    writer.file.write_footer(&writer.footer, writer.seed)?;
    let bytes = writer.file.len();
    writer.file.install()?;
    Ok(Segment { bytes, ..segment })
}

/// Where a change is, and its growth.
type Written = (Extent, i8);

struct Writer<'a> {
    file: NewFile,
    seed: u64,
    encoder: ItemEncoder,
    footer: Vec<u8>,
    /// The file's length at which to pause next.
    next_pause: u64,
    pause: &'a dyn Fn() -> Pace,
}

impl Writer<'_> {
    /// Returns where each change went, and the encoded marks.
    fn write_items(
        &mut self,
        changes: &[&Change],
        index: &KeyIndex<usize>,
    ) -> Result<(Vec<Written>, Vec<u8>)> {
        let mut predecessors = vec![None; changes.len()];
        for pair in index.iter().flat_map(|(_, numbers)| numbers.windows(2)) {
            predecessors[pair[1]] = Some(pair[0]);
        }
        // These come first and apart, so that a scan that wants no previous values reads none.
        let mut carried = Vec::with_capacity(changes.len());
        let coming = ahead(changes.iter(), |change| {
            change.prev.iter().for_each(Record::prefetch_value)
        });
        for (change, predecessor) in coming.zip(&mut predecessors) {
            // After a deletion, the key's last change is not a previous value.
            predecessor.take_if(|earlier| {
                change.prev.as_ref().map(Record::mod_revision) != Some(revision(changes[*earlier]))
            });
            let prev = change.prev.as_ref().filter(|_| predecessor.is_none());
            carried.push(prev.map(|prev| self.write_item(prev, None)).transpose()?);
        }

        self.footer.varint(self.file.len());
        let mut extents: Vec<Written> = Vec::with_capacity(changes.len());
        let mut marks = Vec::new();
        let mut next_mark = 0;
        let coming = ahead(changes.iter(), |change| change.record.prefetch_value());
        for (number, change) in coming.enumerate() {
            if self.file.len() >= next_mark {
                marks.varint(revision(change).0.cast_unsigned());
                marks.varint(self.file.len());
                next_mark = self.file.len() + MARK_EVERY_BYTES;
            }
            let prev = predecessors[number].map(|earlier| extents[earlier].0);
            let extent = self.write_item(&change.record, prev.or(carried[number]))?;
            extents.push((extent, change.growth()));
        }
        self.footer.varint(self.file.len());
        Ok((extents, marks))
    }

    fn write_item(&mut self, record: &Record, prev: Option<Extent>) -> Result<Extent> {
        let offset = self.file.len();
        if offset >= self.next_pause {
            self.next_pause = offset + PAUSE_EVERY_BYTES;
            self.file.pace = (self.pause)();
        }
        let item = self.encoder.encode(record, prev, offset, self.seed);
        self.file.write(item)?;
        let len = item.len() as u64;
        Ok(Extent { offset, len })
    }

    /// An entry is: how much of the previous key it shares, the rest of the key, and its items as
    /// gaps, and lengths with their growth. Returns the footer's line for each leaf.
    fn write_leaves(&mut self, index: &KeyIndex<usize>, extents: &[Written]) -> Result<Vec<u8>> {
        let mut lines = Vec::new();
        let mut leaf = Leaf::default();
        let mut items = Vec::new();
        let coming = ahead(index.iter(), |(_, numbers)| prefetch(&extents[numbers[0]]));
        for (key, numbers) in coming {
            items.clear();
            let (mut end, mut created, mut deleted) = (0, 0, 0);
            for (extent, growth) in numbers.iter().map(|&number| extents[number]) {
                items.varint(extent.offset - end);
                items.varint(3 * extent.len + (growth + 1) as u64);
                created += u64::from(growth > 0);
                deleted += u64::from(growth < 0);
                end = extent.end();
            }
            // A busy key gets a leaf to itself, so that its quiet neighbours stay cheap.
            let longest = key.len().max(leaf.first_key.len());
            if leaf.entries.len() + items.len() > LEAF_BYTES.max(LEAF_BYTES_PER_KEY_BYTE * longest)
            {
                self.write_leaf(std::mem::take(&mut leaf), &mut lines)?;
            }
            if leaf.entries.is_empty() {
                leaf.first_key = key;
            }
            let pairs = key.iter().zip(leaf.last_key);
            let shared = pairs.take_while(|(a, b)| a == b).count();
            leaf.entries.varint(shared as u64);
            leaf.entries.sized(&key[shared..]);
            leaf.entries.sized(&items);
            leaf.last_key = key;
            leaf.changes += numbers.len() as u64;
            leaf.created += created;
            leaf.deleted += deleted;
        }
        self.write_leaf(leaf, &mut lines)?;
        Ok(lines)
    }

    fn write_leaf(&mut self, leaf: Leaf, lines: &mut Vec<u8>) -> Result<()> {
        if !leaf.entries.is_empty() {
            lines.varint(self.file.write_block(&leaf.entries, self.seed)?.len);
            lines.varint(leaf.changes);
            lines.varint(leaf.created);
            lines.varint(leaf.deleted);
            lines.sized(leaf.first_key);
            lines.sized(leaf.last_key);
        }
        Ok(())
    }
}

#[derive(Default)]
struct Leaf<'a> {
    entries: Vec<u8>,
    changes: u64,
    created: u64,
    deleted: u64,
    first_key: &'a [u8],
    last_key: &'a [u8],
}
