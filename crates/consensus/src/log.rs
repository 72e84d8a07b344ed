//! The log as Raft sees it: the term of every entry, and the contents of the newest.
//!
//! ```text
//!   base          on disk only              in memory too        last
//!    |----------------------------------|=========================|
//!                                         committed ^  synced ^
//! ```
//!
//! Only entries that are both committed and synced leave memory. A read of one that has left
//! fails for the moment and is remembered; the node fetches it, and the reader tries again.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use tidewater_wire::LogIndex;

use crate::{Entry, Limits, Position};

/// What an entry costs beyond its data, so that a limit in bytes also limits empty entries.
const ENTRY_OVERHEAD_BYTES: usize = 64;
/// Reads from disk under way, and finished ones kept: about one for each reader that is behind.
const MAX_FETCHES: usize = 16;

pub struct Log {
    /// The entry before the first one held.
    base: Position,
    /// The last entry of each term after `base`.
    terms: Vec<Position>,
    /// The end of the log.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    fetched: VecDeque<Vec<Entry>>,
    /// In a cell because raft-rs reads through a shared reference.
    wanted: RefCell<BTreeSet<LogIndex>>,
    fetching: BTreeSet<LogIndex>,
    limits: Limits,
}

pub enum Unreadable {
    Trimmed,
    /// A fetch has been asked for. Try again in a later poll.
    OnDisk,
}

/// What an entry counts against the limits in bytes.
pub fn weight(data: &[u8]) -> usize {
    data.len() + ENTRY_OVERHEAD_BYTES
}

impl Log {
    pub fn empty_after(base: Position, limits: Limits) -> Self {
        Self {
            base,
            terms: Vec::new(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            fetched: VecDeque::new(),
            wanted: RefCell::default(),
            fetching: BTreeSet::new(),
            limits,
        }
    }

    /// The log found on disk.
    pub fn resume(base: Position, terms: Vec<Position>, tail: Vec<Entry>, limits: Limits) -> Self {
        let mut log = Self::empty_after(base, limits);
        log.terms = terms;
        log.recent_bytes = tail.iter().map(|entry| weight(&entry.data)).sum();
        log.recent = tail.into();
        log
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.terms.last().copied().unwrap_or(self.base)
    }

    pub fn position(&self, index: LogIndex) -> Option<Position> {
        if index <= self.base.index {
            return (index == self.base.index).then_some(self.base);
        }
        let run = self
            .terms
            .get(self.terms.partition_point(|last| last.index < index))?;
        Some(Position {
            term: run.term,
            index,
        })
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// Adds an entry, in place of any at or after its index.
    pub fn append(&mut self, entry: Entry) {
        if entry.index <= self.last().index {
            let kept = self.position(LogIndex(entry.index.0 - 1));
            let kept = kept.expect("only uncommitted entries are replaced");
            self.terms.retain(|last| last.index < kept.index);
            self.terms.push(kept);
            while let Some(old) = self.recent.pop_back_if(|old| old.index > kept.index) {
                self.recent_bytes -= weight(&old.data);
            }
        }
        self.terms.pop_if(|last| last.term == entry.term);
        self.terms.push(Position {
            term: entry.term,
            index: entry.index,
        });
        self.recent_bytes += weight(&entry.data);
        self.recent.push_back(entry);
    }

    pub fn trim(&mut self, through: LogIndex) {
        if let Some(base) = self.position(through) {
            self.base = base;
            self.terms.retain(|last| last.index > through);
        }
    }

    /// Frees memory over the limit, as far as `through`.
    pub fn evict(&mut self, through: LogIndex) {
        while self.recent_bytes > self.limits.cache
            && let Some(old) = self.recent.pop_front_if(|old| old.index <= through)
        {
            self.recent_bytes -= weight(&old.data);
        }
    }

    fn first_recent(&self) -> LogIndex {
        self.recent
            .front()
            .map_or(self.last().index.next(), |entry| entry.index)
    }

    /// The entries from `from` on, which must not have left memory.
    pub fn suffix(&self, from: LogIndex) -> impl Iterator<Item = &Entry> {
        self.recent
            .range((from.0 - self.first_recent().0) as usize..)
    }

    /// About one message's worth of the entries in `from..=through`.
    pub fn read(&self, from: LogIndex, through: LogIndex) -> Result<Vec<Entry>, Unreadable> {
        if from <= self.base.index {
            return Err(Unreadable::Trimmed);
        }
        if from >= self.first_recent() {
            return Ok(self.one_message(self.suffix(from), through));
        }
        for chunk in &self.fetched {
            if let Ok(at) = chunk.binary_search_by_key(&from, |entry| entry.index) {
                return Ok(self.one_message(chunk[at..].iter(), through));
            }
        }
        self.wanted.borrow_mut().insert(from);
        Err(Unreadable::OnDisk)
    }

    fn one_message<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        through: LogIndex,
    ) -> Vec<Entry> {
        let mut bytes = 0;
        let fitting = entries.take_while(|entry| {
            let first = bytes == 0;
            bytes += weight(&entry.data);
            entry.index <= through && (first || bytes <= self.limits.message)
        });
        fitting.cloned().collect()
    }

    /// The next range to read from disk.
    pub fn next_fetch(&mut self) -> Option<(LogIndex, LogIndex)> {
        while let Some(from) = self.wanted.get_mut().pop_first() {
            let on_disk = self.base.index < from && from < self.first_recent();
            if on_disk && self.fetching.len() < MAX_FETCHES && self.fetching.insert(from) {
                return Some((from, LogIndex(self.first_recent().0 - 1)));
            }
        }
        None
    }

    /// Takes the result of a fetch, and says whether it was of any use.
    pub fn keep_fetched(&mut self, from: LogIndex, entries: Vec<Entry>) -> bool {
        self.fetching.remove(&from);
        if entries.first().is_none_or(|first| first.index != from) {
            return false;
        }
        if self.fetched.len() == MAX_FETCHES {
            self.fetched.pop_front();
        }
        self.fetched.push_back(entries);
        true
    }
}
