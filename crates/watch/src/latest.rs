//! A range's latest changes, and their events side by side in one buffer.
//!
//! Records lie all over the heap, so encoding an event misses the cache. Here that happens once, and
//! what an ordinary watch is owed is one slice.

use std::{collections::VecDeque, ops::Range};

use tidewater_state::{
    Change, Record,
    prefetch::{prefetch, prefetch_at},
};
use tidewater_wire::Revision;

use crate::{event::encode_event, large_records::LARGE_RECORD_BYTES, spec::Options};

#[derive(Debug, Default)]
pub(crate) struct Latest {
    kept: VecDeque<Kept>,
    /// The events of the last few in `kept`, as a watch with [`Options::PLAIN`] gets them.
    events: Vec<u8>,
    /// The position of the first byte of `events`. Positions never repeat.
    base: usize,
}

#[derive(Debug)]
struct Kept {
    /// Beside the change, since its record is seldom still in the cache.
    revision: Revision,
    /// Where its event starts. One before the base is not encoded.
    position: usize,
    change: Change,
}

/// The events of some changes.
pub(crate) struct Encoded<'a> {
    pub bytes: &'a [u8],
    pub count: usize,
    pub last: Revision,
}

impl Latest {
    pub fn len(&self) -> usize {
        self.kept.len()
    }

    pub fn revision(&self, index: usize) -> Revision {
        self.kept[index].revision
    }

    pub fn change(&self, index: usize) -> &Change {
        &self.kept[index].change
    }

    pub fn changes(&self, indexes: Range<usize>) -> impl Iterator<Item = &Change> + Clone {
        self.kept.range(indexes).map(|kept| &kept.change)
    }

    /// The index of the first change after `revision`.
    pub fn first_after(&self, revision: Revision) -> usize {
        // A cursor is nearly always within a few changes of the end, and the middle is not cached.
        let mut step = 1;
        while step < self.len() && self.revision(self.len() - step) > revision {
            step *= 2;
        }
        self.search(self.len().saturating_sub(step), |kept| {
            kept.revision <= revision
        })
    }

    /// Whole revisions from `start` on, up to the one that passes `bytes`. `None` if there are none,
    /// or they are not encoded.
    pub fn encoded(&self, start: usize, bytes: usize) -> Option<Encoded<'_>> {
        let from = self.kept.get(start)?.position.checked_sub(self.base)?;
        let mut end = self.len();
        if self.events.len() - from > bytes {
            let passing = self.search(start, |kept| kept.position <= self.base + from + bytes) - 1;
            let last = self.revision(passing);
            end = self.search(passing, |kept| kept.revision <= last);
        }
        let to = (self.kept.get(end)).map_or(self.events.len(), |next| next.position - self.base);
        Some(Encoded {
            bytes: &self.events[from..to],
            count: end - start,
            last: self.revision(end - 1),
        })
    }

    /// The first index from `low` on whose change is not `before`.
    fn search(&self, mut low: usize, before: impl Fn(&Kept) -> bool) -> usize {
        let mut high = self.len();
        while low < high {
            let middle = low.midpoint(high);
            match before(&self.kept[middle]) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    /// Asks for what [`Latest::push`] writes.
    pub fn prefetch_end(&self) {
        prefetch_at(self.events.as_ptr_range().end, 64);
        if let Some(last) = self.kept.back() {
            prefetch_at(std::ptr::from_ref(last).wrapping_add(1), size_of::<Kept>());
        }
    }

    /// Asks for what [`Latest::pop`] reads.
    pub fn prefetch_oldest(&self) {
        self.kept.iter().take(2).for_each(prefetch);
    }

    pub fn prefetch_oldest_records(&self) {
        if let Some(Kept { change, .. }) = self.kept.front() {
            (change.prev.iter().chain([&change.record])).for_each(Record::prefetch_count);
        }
    }

    /// Returns the bytes that were encoded.
    pub fn push(&mut self, change: &Change) -> usize {
        let before = self.events.len();
        self.kept.push_back(Kept {
            revision: change.record.mod_revision(),
            position: self.base + before,
            change: change.clone(),
        });
        if change.record.wire().len() >= LARGE_RECORD_BYTES {
            self.forget_events();
            return 0;
        }
        encode_event(change, Options::PLAIN, &mut self.events);
        self.events.len() - before
    }

    /// Keeps the changes, which a cursor that still needs them must then encode for itself.
    pub fn forget_events(&mut self) {
        self.base += self.events.len() + 1;
        let used = self.events.len();
        self.events.clear();
        self.trim(used);
    }

    /// Drops the oldest change, and returns its revision.
    pub fn pop(&mut self) -> Option<Revision> {
        let oldest = self.kept.pop_front()?;
        if self.len() < self.kept.capacity() / 4 {
            self.kept.shrink_to(self.len() * 2);
        }
        let unused = (self.kept.front()).map_or(self.events.len(), |next| {
            next.position.saturating_sub(self.base)
        });
        if unused >= self.events.len() / 2 {
            self.events.drain(..unused);
            self.base += unused;
            self.trim(self.events.len());
        }
        Some(oldest.revision)
    }

    fn trim(&mut self, needed: usize) {
        if needed < self.events.capacity() / 4 || needed == 0 {
            self.events.shrink_to(needed * 2);
        }
    }
}
