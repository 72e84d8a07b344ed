//! Reads durable entries from any thread, without holding up the writer.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use parking_lot::RwLock;
use tidewater_wire::{LogIndex, Term};

use super::{
    Entry, LogGap, Position,
    frame::{FIRST_FRAME_OFFSET, Frame, SegmentId},
    index::{Index, Span},
};
use crate::{
    Disk, DiskFile,
    error::{Result, StorageError},
    files,
};

/// Bounds how long one read holds the index's lock, which the writer needs after each sync.
const MAX_FRAMES_PER_READ: usize = 4096;

/// The log as of its last successful sync.
#[derive(Clone)]
pub struct LogReader {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) index: Arc<RwLock<Index>>,
}

impl LogReader {
    pub(super) fn new(disk: Arc<dyn Disk>, index: Index) -> Self {
        let index = Arc::new(RwLock::new(index));
        Self { disk, index }
    }

    pub(super) fn held(&self) -> Option<RangeInclusive<LogIndex>> {
        self.index.read().held()
    }

    /// The entry just before the first one kept.
    pub fn base(&self) -> Position {
        self.index.read().base
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> Position {
        self.index.read().last
    }

    /// The term of the base or of an entry. Needs no I/O.
    pub fn term(&self, index: LogIndex) -> Option<Term> {
        self.index.read().term(index)
    }

    /// Roughly what the entries after `index` take on disk.
    pub fn bytes_after(&self, index: LogIndex) -> u64 {
        self.index.read().bytes_after(index)
    }

    /// Consecutive entries that start at `from` and end at `through` or sooner: about `max_bytes`
    /// of them, and at least one. Empty only if `from` is trimmed, not yet synced, or past
    /// `through`.
    pub fn read(&self, from: LogIndex, through: LogIndex, max_bytes: usize) -> Result<Vec<Entry>> {
        self.index_back_to(from)?;
        let spans = self.plan(from, through, max_bytes);
        match self.read_spans(&spans, from, through, max_bytes) {
            // The segment was recycled under us, which is not damage.
            Err(_) if !self.still_has(&spans[0].0, from) => self.read(from, through, max_bytes),
            result => self.note_damage(&spans, result),
        }
    }

    /// Has the log stop growing while less than this is free, as if the disk were
    /// full. It is the room for the checkpoint that lets the log be trimmed.
    pub fn leave_free(&self, bytes: u64) {
        self.index.write().claimed_bytes = bytes;
    }

    /// Has new spare segments leave this much free, even while entries need not.
    pub fn keep_spares_off(&self, bytes: u64) {
        self.index.write().claimed_from_spares_bytes = bytes;
    }

    /// Whether it waits for that checkpoint, and not for room.
    pub fn is_leaving_free(&self) -> bool {
        self.index.read().claimed_bytes > 0
    }

    pub(super) fn require_room_to_grow(&self, bytes: u64) -> Result<()> {
        let claimed = self.index.read().claimed_bytes;
        self.require_room(bytes.saturating_add(claimed))
    }

    pub(super) fn require_room_for_spare(&self, bytes: u64) -> Result<()> {
        let index = self.index.read();
        let claimed = index.claimed_bytes.max(index.claimed_from_spares_bytes);
        drop(index);
        self.require_room(bytes.saturating_add(claimed))
    }

    fn require_room(&self, bytes: u64) -> Result<()> {
        match self.disk.available_bytes()? < bytes {
            true => Err(StorageError::Full("the log".into())),
            false => Ok(()),
        }
    }

    /// Entries up to here may be damaged, so the log should be trimmed past them.
    pub fn damaged_through(&self) -> LogIndex {
        self.index.read().damaged_through
    }

    fn note_damage<T>(&self, spans: &[(Span, LogIndex)], read: Result<T>) -> Result<T> {
        if let (
            Err(StorageError::Damaged { .. } | StorageError::NotFound(_)),
            Some(&(span, last)),
        ) = (&read, spans.last())
        {
            let mut index = self.index.write();
            index.damaged_through = index.damaged_through.max(last);
            index.damaged_segment = index.damaged_segment.max(span.segment.number);
        }
        read
    }

    /// The top of another log's gap: consecutive entries that end at `gap.through`, and about
    /// `max_bytes` of them. Empty unless they are here, intact, and certainly the right ones.
    pub fn supply(&self, gap: LogGap, max_bytes: usize) -> Vec<Entry> {
        if self.index_back_to(gap.through).is_err() {
            return Vec::new();
        }
        let spans = {
            // One view for the match and the plan: the writer may replace entries at any time.
            let index = self.index.read();
            let held = index.held().filter(|held| held.contains(&gap.through));
            let Some(held) = held.filter(|_| gap.is_matched(|at| index.term(at))) else {
                return Vec::new();
            };
            let (mut spans, mut through, mut bytes) = (Vec::new(), gap.through, 0);
            let is_wanted = |through| through > gap.after && held.contains(&through);
            while is_wanted(through) && bytes < max_bytes && spans.len() < MAX_FRAMES_PER_READ {
                let (span, _) = index.spans_from(through).next().expect("it is held");
                let from = span.first.max(gap.after.next()).max(*held.start());
                spans.push((span, from, through));
                (through, bytes) = (LogIndex(from.0 - 1), bytes + span.extent.len as usize);
            }
            spans
        };
        let read = |(span, from, through)| {
            let entries = self.read_spans(&[(span, through)], from, through, usize::MAX);
            entries.ok()
        };
        let newest_first = spans.into_iter().map_while(read);
        let mut room = max_bytes;
        let mut entries: Vec<_> = (newest_first.flat_map(|entries| entries.into_iter().rev()))
            .take_while(|entry| {
                let left = room.saturating_sub(entry.data.len());
                std::mem::replace(&mut room, left) > 0
            })
            .collect();
        entries.reverse();
        entries
    }

    /// Checks about `max_bytes` of the entries after `after`, as the device has them. Returns the
    /// last that it looked at and the verdict, or `None` at the log's end.
    pub fn scrub(&self, after: LogIndex, max_bytes: usize) -> Option<(LogIndex, Result<()>)> {
        let from = after.max(self.base().index).next();
        // Older segments come first, one a call.
        match self.index_one_more(from) {
            Ok(false) => {}
            Ok(true) => return Some((after, Ok(()))),
            Err(error) => {
                return Some((
                    LogIndex(self.index.read().first_indexed().0 - 1),
                    Err(error),
                ));
            }
        }
        let mut spans = self.plan(from, LogIndex(u64::MAX), max_bytes);
        let (first, _) = *spans.first()?;
        spans.retain(|(span, _)| span.segment.number == first.segment.number);
        let (last, through) = *spans.last()?;
        let check = || {
            let file = self.disk.open(&SegmentId::name(first.segment.number))?;
            file.distrust_cache(0, FIRST_FRAME_OFFSET as u64);
            let header = file.read(0, FIRST_FRAME_OFFSET)?;
            SegmentId::decode(file.path(), first.segment.number, &header)?;
            let (offset, len) = (first.extent.offset, last.extent.end() - first.extent.offset);
            file.distrust_cache(offset, len);
            // One read, since each waits for the disk's budget while no checkpoint can be written.
            let bytes = Bytes::from(file.read(offset, len as usize)?);
            spans.iter().try_for_each(|(span, _)| {
                let (start, end) = (span.extent.offset - offset, span.extent.end() - offset);
                decode(&*file, span, &bytes.slice(start as usize..end as usize)).map(drop)
            })
        };
        // A segment that was recycled under us is not damaged.
        let verdict = check().or_else(|error| match self.still_has(&first, from) {
            true => Err(error),
            false => Ok(()),
        });
        Some((through, self.note_damage(&spans, verdict)))
    }

    /// Removes the segments that a repair set aside. This takes a while, so as not to stall the log.
    pub fn remove_set_aside(&self) -> Result<()> {
        files::remove_set_aside(&*self.disk)
    }

    fn plan(&self, from: LogIndex, through: LogIndex, max_bytes: usize) -> Vec<(Span, LogIndex)> {
        let index = self.index.read();
        let mut spans = Vec::new();
        if index.base.index < from && from <= through.min(index.last.index) {
            let mut bytes = 0;
            for (span, last) in index.spans_from(from).take(MAX_FRAMES_PER_READ) {
                spans.push((span, last));
                bytes += span.padded_len;
                if last >= through || bytes >= max_bytes as u64 {
                    break;
                }
            }
        }
        spans
    }

    fn still_has(&self, span: &Span, from: LogIndex) -> bool {
        let current = self.plan(from, from, 0);
        (current.first()).is_some_and(|(now, _)| now.segment.number == span.segment.number)
    }

    fn read_spans(
        &self,
        spans: &[(Span, LogIndex)],
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut bytes_read = 0;
        for spans in spans.chunk_by(|(a, _), (b, _)| a.segment.number == b.segment.number) {
            let file = self
                .disk
                .open(&SegmentId::name(spans[0].0.segment.number))?;
            for &(span, last) in spans {
                let mut bytes = Vec::new();
                files::read_what_is_left(&*file, span.extent, &mut bytes)?;
                let frame = decode(&*file, &span, &bytes.into())?;
                let wanted = from..=last.min(through);
                for entry in frame.entries {
                    if wanted.contains(&entry.index) {
                        bytes_read += entry.data.len();
                        entries.push(entry);
                        if bytes_read >= max_bytes {
                            return Ok(entries);
                        }
                    }
                }
            }
        }
        Ok(entries)
    }
}

fn decode(file: &dyn DiskFile, span: &Span, bytes: &Bytes) -> Result<Frame> {
    let offset = span.extent.offset;
    let Some((frame, _)) = Frame::decode(bytes, span.segment, offset) else {
        let reason = format!("the frame at offset {offset} is wrong");
        return Err(StorageError::damaged(file.path(), reason));
    };
    Ok(frame)
}
