//! Reads durable entries from any thread, without holding up the writer.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewater_wire::{LogIndex, Term};

use super::{
    Entry, Position,
    frame::{Frame, SegmentId},
    index::{Index, Span},
};
use crate::{
    Disk,
    error::{Result, StorageError},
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
        let spans = self.plan(from, through, max_bytes);
        match self.read_spans(&spans, from, through, max_bytes) {
            // The segment was recycled under us, which is not damage.
            Err(_) if !self.still_has(&spans[0].0, from) => self.read(from, through, max_bytes),
            result => result,
        }
    }

    fn plan(&self, from: LogIndex, through: LogIndex, max_bytes: usize) -> Vec<(Span, LogIndex)> {
        let index = self.index.read();
        let mut spans = Vec::new();
        if index.base.index < from && from <= through.min(index.last.index) {
            let mut bytes = 0;
            for (span, last) in index.spans_from(from).take(MAX_FRAMES_PER_READ) {
                spans.push((span, last));
                bytes += span.extent.len;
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
                let offset = span.extent.offset;
                let bytes = Bytes::from(file.read(offset, span.extent.len as usize)?);
                let Some((frame, _)) = Frame::decode(&bytes, span.segment, offset) else {
                    let reason = format!("the frame at offset {offset} is wrong");
                    return Err(StorageError::damaged(file.path(), reason));
                };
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
