//! Old values and old counts, for reads at an old revision.
//!
//! Both come from the indexes alone, oldest part of history first. Only then are values read, and
//! only those of the keys that were asked for.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use tidewater_state::{Past, Record, Undone};
use tidewater_wire::{KeyRange, Revision, Status, errors};

use super::{
    EMPTY_STORE, Gap, History, View,
    read::Failure,
    segment::{self, Segment, SegmentReader},
};
use crate::files::Extent;

/// One call reads no further value from the disk once it has this much.
const MAX_READ_BYTES: usize = 8 << 20;

/// What a key's first change replaced.
pub(super) enum Replaced {
    Known(Option<Record>),
    /// Whatever the change at this place did.
    By(Segment, Extent),
}

/// The lowest keys that have changed, out of those offered so far. Offer older changes first.
///
/// Each index offers its keys in rising order, so this merges them in. A key out of order starts a
/// new pass, which costs as much as all the keys so far.
pub(super) struct FirstChanges {
    /// Those that this pass has reached.
    passed: Vec<(Bytes, Replaced)>,
    /// Later keys, from earlier passes.
    ahead: VecDeque<(Bytes, Replaced)>,
    max_keys: usize,
}

impl FirstChanges {
    fn new(max_keys: usize) -> Self {
        Self {
            passed: Vec::new(),
            ahead: VecDeque::new(),
            max_keys: max_keys.max(1),
        }
    }

    fn len(&self) -> usize {
        (self.passed.len() + self.ahead.len()).min(self.max_keys)
    }

    fn take_all(&mut self) -> Vec<(Bytes, Replaced)> {
        self.passed.extend(self.ahead.drain(..));
        self.passed.truncate(self.max_keys);
        mem::take(&mut self.passed)
    }

    /// If not, it has none for any later key either.
    pub fn has_room_for(&mut self, key: &[u8]) -> bool {
        if self.passed.last().is_some_and(|(last, _)| key < last) {
            self.ahead = self.take_all().into();
        }
        while self.ahead.front().is_some_and(|(next, _)| next <= key) {
            self.passed.extend(self.ahead.pop_front());
        }
        self.passed.len() < self.max_keys
    }

    pub fn offer(&mut self, key: &[u8], replaced: impl FnOnce() -> Replaced) {
        if self.has_room_for(key) && self.passed.last().is_none_or(|(last, _)| last != key) {
            self.passed.push((Bytes::copy_from_slice(key), replaced()));
        }
    }
}

impl History {
    /// Gives `visit` each segment that holds some of `span`, with that part, until it returns false.
    /// Returns the part that is left to the tail.
    fn visit_segments(
        &self,
        view: &View,
        mut span: Gap,
        mut visit: impl FnMut(SegmentReader, Gap) -> crate::error::Result<bool>,
    ) -> Result<Option<Gap>, Failure> {
        while span.after < span.through.min(view.tail.after()) {
            let next = segment::segments_after(&view.segments, span.after).first();
            let segment = next.filter(|segment| segment.after <= span.after);
            let segment = segment.ok_or(Failure::Absent(span.after))?;
            let reader = SegmentReader::new(&self.shelf, segment);
            if !visit(reader, span).map_err(|error| (*segment, error))? {
                return Ok(None);
            }
            span.after = segment.through;
        }
        Ok((span.after < span.through).then_some(span))
    }
}

fn span_of(after: Revision, through: Revision, head: Revision) -> Gap {
    let (after, through) = (after.max(EMPTY_STORE), through.min(head));
    Gap { after, through }
}

impl Past for History {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status> {
        let is_one_key = matches!(range, KeyRange::Key(_));
        let undone = self.with_view(|view, head| {
            let mut first = FirstChanges::new(max_keys);
            let span = span_of(after, through, head);
            let rest = self.visit_segments(view, span, |reader, span| {
                reader.find_first_changes(range, span, &mut first)?;
                Ok(!is_one_key || first.len() == 0)
            })?;
            if let Some(span) = rest {
                view.tail.find_first_changes(range, span, &mut first);
            }

            let (mut keys, mut bytes) = (Vec::new(), 0);
            let (is_full, count) = (first.len() == first.max_keys, first.len());
            for (key, replaced) in first.take_all() {
                let old = match replaced {
                    Replaced::Known(old) => old,
                    Replaced::By(..) if bytes >= MAX_READ_BYTES => break,
                    Replaced::By(segment, change) => SegmentReader::new(&self.shelf, &segment)
                        .replaced_by(change)
                        .map_err(|error| (segment, error))?
                        .inspect(|old| bytes += old.wire_len()),
                };
                keys.push((key, old));
            }
            let more = !is_one_key && (is_full || keys.len() < count);
            Ok(Undone { keys, more })
        });
        Ok(undone?)
    }

    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status> {
        let growth = self.with_view(|view, head| {
            let mut growth = 0;
            let span = span_of(after, through, head);
            let rest = self.visit_segments(view, span, |reader, span| {
                growth += reader.growth(range, span)?;
                Ok(true)
            })?;
            Ok(growth + rest.map_or(0, |span| view.tail.growth(range, span)))
        });
        Ok(growth?)
    }

    fn load(&self, stubs: &[Record]) -> Result<(), Status> {
        match self.values.fill_all(stubs) {
            Ok(true) => Ok(()),
            Ok(false) | Err(_) => Err(errors::TIMED_OUT),
        }
    }
}
