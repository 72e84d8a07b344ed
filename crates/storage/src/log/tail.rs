//! Opens a log from the segment that holds its checkpoint's entry, and indexes older ones on demand.
//!
//! ```text
//!  base                              checkpoint            last
//!   [ older ][ older ][ older ][ ......^........ ][ .......^  ][ blank ][ blank ]
//!     read when a peer or the scrub asks   read now              only the first page is read
//! ```
//!
//! The node itself never needs the older entries again. They are committed, so the checkpoint knows
//! their terms, and damage to them is like damage that a running node finds: it trims past it.
//! Anything unusual in the part that is read, or in how it meets the checkpoint, means that the
//! whole log is read and judged by [`recovery`](super::recovery).

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tidewater_wire::LogIndex;

use super::{
    Log, LogOptions, LogReader, Position,
    frame::{FIRST_FRAME_OFFSET, Frame, Header, SegmentId},
    index::Older,
    recovery::Survey,
};
use crate::{
    Disk,
    error::{Result, StorageError},
    files::{self, PAGE_BYTES},
};

/// How a segment begins.
enum Opening {
    /// No frame has ever been synced to it.
    Blank(SegmentId),
    /// Its first frame's number, and the entry after which that replaces whatever came before.
    Frame(u64, LogIndex),
    /// A torn or damaged frame, or a spare of format 1.
    Unknown,
}

impl Opening {
    fn read(disk: &dyn Disk, number: u64) -> Result<Self> {
        let file = disk.open(&SegmentId::name(number))?;
        let size = file.size()?;
        let mut bytes = file.read(0, size.min(PAGE_BYTES) as usize)?;
        let segment = SegmentId::decode(file.path(), number, &bytes)?;
        let (first, offset) = (&bytes[FIRST_FRAME_OFFSET..], FIRST_FRAME_OFFSET as u64);
        if first.starts_with(&segment.blank(offset)) {
            return Ok(Self::Blank(segment));
        }
        let Some(header) = Header::decode(first, segment, offset) else {
            return Ok(Self::Unknown);
        };
        let end = offset.saturating_add(header.frame_len()).min(size);
        if end > bytes.len() as u64 {
            bytes = file.read(0, end as usize)?;
        }
        let first = Bytes::from(bytes).slice(FIRST_FRAME_OFFSET..);
        Ok(match Frame::decode(&first, segment, offset) {
            Some((frame, _)) => {
                let kept = frame.summary.last.index.0 - frame.entries.len() as u64;
                Self::Frame(frame.number, LogIndex(kept))
            }
            None => Self::Unknown,
        })
    }
}

impl Log {
    /// Like [`open`](Self::open), for a node whose `checkpoint` is intact, in a time that does not
    /// depend on how much log lies before it. `term_starts` are the first entries of the latest
    /// terms up to the checkpoint, oldest first, with none left out between them.
    pub fn open_from(
        disk: Arc<dyn Disk>,
        options: LogOptions,
        checkpoint: Position,
        term_starts: &[Position],
    ) -> Result<Self> {
        match survey_tail(&disk, options, checkpoint, term_starts) {
            Ok(Some(survey)) => Self::resume(disk, options, survey),
            Ok(None) | Err(StorageError::Damaged { .. }) => Self::open(disk, options),
            Err(error) => Err(error),
        }
    }
}

/// `None` if it takes the whole log to tell.
fn survey_tail(
    disk: &Arc<dyn Disk>,
    options: LogOptions,
    checkpoint: Position,
    term_starts: &[Position],
) -> Result<Option<Survey>> {
    let names = files::tidy_and_list(&**disk)?;
    let mut older: Vec<_> = (names.iter().filter_map(|n| SegmentId::number_in(n))).collect();
    let (mut tail, mut blank) = (VecDeque::new(), VecDeque::new());
    let next_frame = loop {
        let Some(number) = older.pop() else {
            return Ok(None);
        };
        match Opening::read(&**disk, number)? {
            Opening::Blank(segment) if tail.is_empty() => blank.push_front(segment),
            Opening::Frame(first, kept) if kept < checkpoint.index => {
                tail.push_front(number);
                break first;
            }
            _ => tail.push_front(number),
        }
    };
    let mut survey = Survey::of_tail(disk, &names, tail.make_contiguous(), next_frame)?;
    survey.segments.extend(blank);
    if survey.damage.is_some() || !survey.obsolete.is_empty() {
        return Ok(None);
    }
    let index = &mut survey.runs.last_mut().expect("never empty").index;
    let Some(held) = index.held().filter(|held| held.contains(&checkpoint.index)) else {
        return Ok(None);
    };
    if index.term(checkpoint.index) != Some(checkpoint.term) {
        return Ok(None);
    }
    if !index.is_whole() {
        if older.is_empty() || !index.learn_older_terms(term_starts) {
            return Ok(None);
        }
        let entries = held.start().0 - index.base.index.next().0;
        index.older = Some(Older {
            segments: older.iter().copied().collect(),
            next_frame,
            bytes_per_entry: options.segment_bytes * older.len() as u64 / entries,
            ..Older::default()
        });
    }
    survey.unread = older;
    Ok(Some(survey))
}

impl LogReader {
    /// Reads older segments, newest first, until `from` is indexed or trimmed.
    pub(super) fn index_back_to(&self, from: LogIndex) -> Result<()> {
        while self.index_one_more(from)? {}
        Ok(())
    }

    /// False if there is no need.
    pub(super) fn index_one_more(&self, from: LogIndex) -> Result<bool> {
        let (number, next_frame) = {
            let index = self.index.read();
            let is_unread = index.base.index < from && from < index.first_indexed();
            match index.older.as_ref().filter(|_| is_unread) {
                None => return Ok(false),
                Some(older) if older.is_damaged => return Err(lost()),
                Some(older) => (older.segments.back().copied(), older.next_frame),
            }
        };
        let read = number.map(|number| Survey::of_older(&*self.disk, number, next_frame));
        let mut index = self.index.write();
        let is_still_next = |older: &mut Older| older.segments.back().copied() == number;
        let Some(mut older) = index.older.take_if(is_still_next) else {
            // Another reader was quicker, or the segment was recycled under us.
            return Ok(true);
        };
        match read {
            Some(Ok(Some((run, first_frame)))) if index.agrees_with(&run) => {
                index.prepend(&run);
                older.segments.pop_back();
                older.next_frame = first_frame;
            }
            Some(Err(error @ (StorageError::Io(..) | StorageError::NewerFormat { .. }))) => {
                index.older = Some(older);
                return Err(error);
            }
            _ => {
                older.is_damaged = true;
                let through = LogIndex(index.first_indexed().0 - 1);
                index.damaged_through = index.damaged_through.max(through);
                index.damaged_segment = index.damaged_segment.max(number.unwrap_or(0));
            }
        }
        index.older = Some(older).filter(|_| !index.is_whole());
        Ok(true)
    }

    /// Lets go of older segments that trimming has passed, by the first frame of each one's successor.
    pub(super) fn forget_trimmed(&self) {
        let second = |older: &Older| older.segments.get(1).copied();
        loop {
            let (next, known) = match &self.index.read().older {
                Some(older) if !older.is_damaged => (second(older), older.oldest_goes_at),
                _ => return,
            };
            let Some(next) = next else { return };
            // One that cannot be read goes with the rest, and the scrub reports it.
            let goes_at = known.unwrap_or_else(|| match Opening::read(&*self.disk, next) {
                Ok(Opening::Frame(_, kept)) => kept,
                _ => LogIndex(u64::MAX),
            });
            let mut index = self.index.write();
            let base = index.base.index;
            match &mut index.older {
                Some(older) if second(older) == Some(next) && goes_at <= base => {
                    older.segments.pop_front();
                    older.oldest_goes_at = None;
                }
                Some(older) if second(older) == Some(next) => {
                    older.oldest_goes_at = Some(goes_at);
                    return;
                }
                _ => return,
            }
        }
    }
}

fn lost() -> StorageError {
    StorageError::damaged("the log", "frames from before its checkpoint are lost")
}
