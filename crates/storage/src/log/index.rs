//! Where each durable entry is. Recovery and the writer both build this by applying frames.

use std::{collections::VecDeque, ops::RangeInclusive};

use tidewater_wire::{LogIndex, Term};

use super::{
    Position,
    frame::{Frame, SegmentId, Summary},
};
use crate::files::Extent;

/// A frame that holds live entries: from `first` up to the next span's `first`.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub first: LogIndex,
    pub segment: SegmentId,
    pub extent: Extent,
    /// What the frame takes on the disk, with its padding.
    pub padded_len: u64,
    /// The size of every frame before this one. It wraps, since older frames can be added later.
    bytes_before: u64,
}

/// The segments before the indexed ones that may hold live entries.
#[derive(Default)]
pub(super) struct Older {
    /// Oldest first.
    pub segments: VecDeque<u64>,
    /// The number of the frame that follows them.
    pub next_frame: u64,
    /// An estimate, until they are read.
    pub bytes_per_entry: u64,
    /// The base from which the oldest is not needed, once that has been looked up.
    pub oldest_goes_at: Option<LogIndex>,
    pub is_damaged: bool,
}

/// Takes 56 bytes for each sync since the last trim.
#[derive(Default)]
pub(super) struct Index {
    pub base: Position,
    pub last: Position,
    /// The end of the last stretch that could not be read back.
    pub damaged_through: LogIndex,
    /// The segment in which it ends.
    pub damaged_segment: u64,
    /// Segments with live entries that have no spans yet.
    pub older: Option<Older>,
    /// See [`LogReader::leave_free`](super::LogReader::leave_free).
    pub claimed_bytes: u64,
    /// See [`LogReader::keep_spares_off`](super::LogReader::keep_spares_off).
    pub claimed_from_spares_bytes: u64,
    spans: VecDeque<Span>,
    /// The first entry of each term.
    terms: Vec<Position>,
    bytes: u64,
}

impl Index {
    pub fn without_entries(summary: &Summary) -> Self {
        Self {
            base: summary.base,
            last: summary.last,
            ..Self::default()
        }
    }

    pub fn apply(&mut self, frame: &Frame, segment: SegmentId, extent: Extent) {
        (self.base, self.last) = (frame.summary.base, frame.summary.last);
        let replaced = match frame.entries.first() {
            Some(entry) => entry.index,
            None => self.last.index.next(),
        };
        self.spans
            .truncate(self.spans.partition_point(|span| span.first < replaced));
        self.terms.retain(|start| start.index < replaced);
        let padded_len = frame.next_offset(extent.end()) - extent.offset;
        if !frame.entries.is_empty() {
            self.spans.push_back(Span {
                first: replaced,
                segment,
                extent,
                padded_len,
                bytes_before: self.bytes,
            });
        }
        for entry in &frame.entries {
            if self.terms.last().is_none_or(|run| run.term != entry.term) {
                self.terms.push(entry.position());
            }
        }
        self.bytes += padded_len;

        if self.base.index == self.last.index {
            self.spans.clear();
            self.terms.clear();
        }
        let first = self.base.index.next();
        self.spans.drain(..self.span_number(first));
        let older_terms = self.terms.partition_point(|start| start.index <= first);
        self.terms.drain(..older_terms.saturating_sub(1));
        if self.is_whole() {
            self.older = None;
        }
    }

    /// Takes the terms of the entries before the indexed ones from `starts`, if they reach back.
    pub fn learn_older_terms(&mut self, starts: &[Position]) -> bool {
        let (first, indexed) = (self.base.index.next(), self.terms[0]);
        if self.base.term == indexed.term {
            self.terms[0].index = first;
            return true;
        }
        let up_to = |index| starts.partition_point(|start| start.index <= index);
        let (from, to) = (up_to(first), up_to(indexed.index));
        let reaches = from > 0 && starts[to - 1].term == indexed.term;
        if reaches {
            self.terms.splice(..1, starts[from - 1..to].iter().copied());
        }
        reaches
    }

    /// Whether the frames just before the indexed ones have the terms that were learned for them.
    pub fn agrees_with(&self, older: &Self) -> bool {
        let (live, first) = (self.base.index.next(), self.first_indexed());
        let Some(held) = older.held() else {
            return true;
        };
        let starts = older
            .terms
            .iter()
            .chain(&self.terms)
            .map(|start| start.index);
        let mut telling = starts.chain([*held.start(), LogIndex(first.0 - 1)]);
        telling.all(|at| {
            at < live.max(*held.start()) || at >= first || older.term(at) == self.term(at)
        })
    }

    /// Adds the frames just before the indexed ones.
    pub fn prepend(&mut self, older: &Self) {
        for &span in older.spans.iter().rev() {
            let next = self.spans[0];
            if span.first < next.first && !self.is_whole() {
                let bytes_before = next.bytes_before.wrapping_sub(span.padded_len);
                self.spans.push_front(Span {
                    bytes_before,
                    ..span
                });
            }
        }
    }

    /// The first entry that can be read without indexing more, or else the one after the last.
    pub fn first_indexed(&self) -> LogIndex {
        (self.held()).map_or(self.last.index.next(), |held| *held.start())
    }

    /// The span that holds `index`, or else the first one.
    fn span_number(&self, index: LogIndex) -> usize {
        let later = self.spans.partition_point(|span| span.first <= index);
        later.saturating_sub(1)
    }

    /// The spans from the one that holds `index`, each with its last live entry.
    pub fn spans_from(&self, index: LogIndex) -> impl Iterator<Item = (Span, LogIndex)> {
        (self.span_number(index)..self.spans.len()).map(|number| {
            let next = self.spans.get(number + 1);
            let last = next.map_or(self.last.index, |next| LogIndex(next.first.0 - 1));
            (self.spans[number], last)
        })
    }

    pub fn term(&self, index: LogIndex) -> Option<Term> {
        if index == self.base.index {
            return Some(self.base.term);
        }
        if index < self.base.index || index > self.last.index {
            return None;
        }
        let later = self.terms.partition_point(|start| start.index <= index);
        Some(self.terms[later.checked_sub(1)?].term)
    }

    pub fn bytes_after(&self, index: LogIndex) -> u64 {
        let unread = self.older.as_ref().map_or(0, |older| {
            let first = index.max(self.base.index).next();
            self.first_indexed().0.saturating_sub(first.0) * older.bytes_per_entry
        });
        match self.spans.get(self.span_number(index.next())) {
            Some(span) if index < self.last.index => {
                unread + self.bytes.wrapping_sub(span.bytes_before)
            }
            _ => 0,
        }
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        let unread = (self.older.as_ref()).and_then(|older| older.segments.front().copied());
        unread.or(self.spans.front().map(|span| span.segment.number))
    }

    /// The entries whose frames have been applied.
    pub fn held(&self) -> Option<RangeInclusive<LogIndex>> {
        let first = self.spans.front()?.first.max(self.base.index.next());
        Some(first..=self.last.index).filter(|held| !held.is_empty())
    }

    /// Whether that is all of them.
    pub fn is_whole(&self) -> bool {
        self.first_indexed() == self.base.index.next()
    }
}
