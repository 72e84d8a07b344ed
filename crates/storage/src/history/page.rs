//! A question to history, and the bounded answer that memory and disk fill in turn.

use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

/// Effort is counted in changes looked at in memory, about 10 ns each. This much ends a page, so
/// that a quiet range in a long history cannot hold a thread for more than a few milliseconds.
const MAX_EFFORT: usize = 200_000;

/// What a record takes in memory beyond its encoding.
const RECORD_OVERHEAD_BYTES: usize = 80;

/// Asks for the changes to `range` in the revisions `(after, through]`.
#[derive(Clone, Debug)]
pub struct Query {
    pub range: KeyRange,
    pub after: Revision,
    /// May be later than the head.
    pub through: Revision,
    /// The page ends with the revision that takes it to this size.
    pub max_bytes: usize,
    /// Without this, every change's `prev` is `None`.
    pub want_prev: bool,
}

/// Every matching change up to `through`, in order. It never splits a revision, and advances
/// whenever there is a revision to advance to, though perhaps without any change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub changes: Vec<Change>,
    pub through: Revision,
}

impl Page {
    /// What it takes if it shares no record with anything else.
    pub fn memory_bytes(&self) -> usize {
        self.changes.iter().map(memory_bytes).sum()
    }
}

/// A revision is *long* for a reader if what that wants of it exceeds either of these. A page ends
/// before such a revision, since nothing else would bound it.
#[derive(Clone, Copy, Debug)]
pub struct Long {
    pub changes: usize,
    pub memory_bytes: usize,
}

impl Long {
    /// A thread with other work goes through no more for one reader.
    pub const USUAL: Self = Self {
        changes: 2048,
        memory_bytes: 4 << 20,
    };
    pub(super) const NEVER: Self = Self::from_bytes(usize::MAX);

    pub(super) const fn from_bytes(memory_bytes: usize) -> Self {
        Self {
            changes: usize::MAX,
            memory_bytes,
        }
    }

    pub fn is_passed_by(self, changes: usize, memory_bytes: usize) -> bool {
        changes > self.changes || memory_bytes > self.memory_bytes
    }
}

/// Builds a page from candidates offered in revision order.
pub(super) struct Pager<'a> {
    pub query: &'a Query,
    /// Changes up to here are not wanted, or have been pushed.
    after: Revision,
    /// Falls to the last complete revision when the page fills up.
    through: Revision,
    reached: Revision,
    changes: Vec<Change>,
    bytes: usize,
    effort: usize,
    is_hurried: bool,
    long: Long,
    /// Where the last revision that was pushed starts in `changes`, and the memory that it takes.
    last_revision: (usize, usize),
    /// If it only adds up the memory that the page would take.
    measured: Option<usize>,
}

impl<'a> Pager<'a> {
    pub fn new(query: &'a Query, head: Revision) -> Self {
        Self {
            query,
            after: query.after,
            through: query.through.min(head).max(query.after),
            reached: query.after,
            changes: Vec::new(),
            bytes: 0,
            effort: 0,
            is_hurried: false,
            long: Long::NEVER,
            last_revision: (0, 0),
            measured: None,
        }
    }

    /// For a thread that has other work. Its page may end without having advanced.
    pub fn hurried(query: &'a Query, head: Revision) -> Self {
        Self {
            is_hurried: true,
            ..Self::new(query, head).stopping_before(Long::USUAL)
        }
    }

    /// Its page too may end without having advanced.
    pub fn stopping_before(self, long: Long) -> Self {
        Self { long, ..self }
    }

    /// It keeps no change.
    pub fn measuring(self) -> Self {
        let measured = Some(0);
        Self { measured, ..self }
    }

    pub fn measured(&self) -> usize {
        self.measured.unwrap_or(0)
    }

    /// Says that the revision just reached is slow to read. False if the page ends before it.
    pub fn may_take_long(&mut self) -> bool {
        if self.is_hurried {
            self.stop_at(self.reached.previous());
        }
        !self.is_hurried
    }

    pub fn after(&self) -> Revision {
        self.after
    }

    /// Says that every match up to `revision` has been offered, and must not be offered again.
    pub fn skip_through(&mut self, revision: Revision) {
        self.after = self.after.max(revision);
    }

    pub fn through(&self) -> Revision {
        self.through
    }

    /// Says that every match before `revision` has been pushed. False if the page ends there.
    pub fn reach(&mut self, revision: Revision) -> bool {
        if revision > self.reached && revision <= self.through {
            let is_full = self.bytes >= self.query.max_bytes || self.effort >= MAX_EFFORT;
            if is_full && revision.previous() > self.query.after {
                self.through = revision.previous();
            }
            self.reached = revision;
        }
        revision <= self.through
    }

    /// Ends the page early.
    pub fn stop_at(&mut self, through: Revision) {
        self.through = self.through.min(through);
    }

    pub fn spend(&mut self, effort: usize) {
        self.effort += effort;
    }

    pub fn effort(&self) -> usize {
        self.effort
    }

    pub fn push(&mut self, change: Change) {
        self.bytes += wire_bytes(&change);
        if let Some(measured) = &mut self.measured {
            return *measured += memory_bytes(&change);
        }
        let (start, bytes) = &mut self.last_revision;
        if self.changes.last().map(revision) != Some(revision(&change)) {
            (*start, *bytes) = (self.changes.len(), 0);
        }
        *bytes += memory_bytes(&change);
        if self
            .long
            .is_passed_by(self.changes.len() + 1 - *start, *bytes)
        {
            self.changes.truncate(*start);
            return self.stop_at(revision(&change).previous());
        }
        self.changes.push(change);
    }

    pub fn finish(self) -> Page {
        Page {
            changes: self.changes,
            through: self.through,
        }
    }
}

pub(super) fn wire_bytes(change: &Change) -> usize {
    change.record.wire_len() + change.prev.as_ref().map_or(0, Record::wire_len)
}

pub(super) fn memory_bytes(change: &Change) -> usize {
    let records = 1 + usize::from(change.prev.is_some());
    size_of::<Change>() + records * RECORD_OVERHEAD_BYTES + wire_bytes(change)
}

/// The previous value, if it is not loaded yet.
pub(super) fn cold_prev(change: &Change) -> Option<&Record> {
    change.prev.as_ref().filter(|prev| prev.is_cold())
}

pub(super) fn revision(change: &Change) -> Revision {
    change.record.mod_revision()
}
