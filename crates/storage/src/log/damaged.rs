//! A log that has lost frames: what it still holds, what it needs, and how it is made whole.
//!
//! Every frame repeats the hard state and the log's last position. So as long as the last frame is
//! known, no promise is forgotten, and the lost entries are only a [`LogGap`] to fill.
//!
//! Gaps are filled from the top down, by Raft's log matching. The entry above a gap is its
//! *anchor*. Any log that holds the anchor, or an entry of the anchor's term at the top of the gap,
//! equals ours from there down. Our own frames from before the gap must pass that test too, unless
//! their entries were committed, because the lost frames may have replaced them:
//!
//! ```text
//! index        7   8   9   10  11
//! our frames   t2  t2  ?   t3  t3      the anchor is (10, t3), and 8 is in doubt
//! a peer       t2  t3  t3              9 has the anchor's term, so its 7, 8 and 9 are ours
//! ```
//!
//! No file changes until [`DamagedLog::rewrite`], which puts the whole new log in place with one
//! rename. Only then do the old segments go.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use tidewater_wire::{LogIndex, Term};

use super::{
    Entry, HardState, LogOptions, LogReader, Position,
    frame::{ALIGNMENT, FORMAT, Frame, SegmentId, Summary},
    recovery::{Run, SALVAGING, Survey},
};
use crate::{
    Disk,
    codec::PREAMBLE_BYTES,
    error::{Result, StorageError},
    files::{self, NewFile},
};

const READ_BYTES: usize = 4 << 20;
/// Later damage costs a whole frame, and a bad sector costs this much anyway.
const REWRITTEN_FRAME_BYTES: usize = 4096;

pub struct DamagedLog {
    disk: Arc<dyn Disk>,
    damage: Option<StorageError>,
    /// Oldest first.
    remnants: Vec<Remnant>,
    fetched: BTreeMap<LogIndex, Entry>,
    /// What the log is to be.
    summary: Summary,
    tail_is_lost: bool,
    /// Whether the old segments hold entries that the new log will lack and no checkpoint here has.
    keeps_old_files: bool,
    /// The new log's segment, and its first frame's number.
    successor: (SegmentId, u64),
    stride: u64,
    has_failed_to_read: bool,
}

/// Entries that a log lacks: `through`, and perhaps all before it that follow `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogGap {
    pub after: LogIndex,
    pub through: LogIndex,
    /// The position of `through`, or else of the entry after it.
    pub anchor: Position,
}

/// A [`Run`] that can be read.
struct Remnant {
    reader: LogReader,
    summary: Summary,
    lowest: Position,
}

/// Entries of the new log: from this remnant, or else fetched.
type Piece = (Option<usize>, RangeInclusive<LogIndex>);

impl LogGap {
    /// Whether a log with these terms equals the gap's own, up to `through`.
    pub(super) fn is_matched(self, term: impl Fn(LogIndex) -> Option<Term>) -> bool {
        [self.through, self.anchor.index]
            .into_iter()
            .any(|index| term(index) == Some(self.anchor.term))
    }
}

impl Remnant {
    fn term(&self, index: LogIndex) -> Option<Term> {
        let lowest = (index == self.lowest.index).then_some(self.lowest.term);
        self.reader.term(index).or(lowest)
    }

    /// The first entry here, if the gap's top is here too, and is certainly the one that it lacks.
    fn first_for(&self, gap: LogGap) -> Option<LogIndex> {
        let held = self.reader.held()?;
        let is_final = gap.through <= self.summary.hard_state.commit;
        let fits = is_final || gap.is_matched(|index| self.term(index));
        (fits && held.contains(&gap.through)).then_some(*held.start())
    }
}

impl DamagedLog {
    /// Reads a log, damaged or not.
    pub fn open(disk: Arc<dyn Disk>, options: LogOptions) -> Result<Self> {
        Ok(Self::new(Survey::take(&disk)?, disk, options))
    }

    pub(super) fn new(survey: Survey, disk: Arc<dyn Disk>, options: LogOptions) -> Self {
        let segment = SegmentId {
            number: survey.next_segment,
            salt: options.salt,
        };
        let successor = (segment, survey.next_generation());
        let readable = |run: Run| Remnant {
            reader: LogReader::new(disk.clone(), run.index),
            summary: run.summary,
            lowest: run.lowest,
        };
        let remnants: Vec<_> = survey.runs.into_iter().map(readable).collect();
        Self {
            summary: remnants.last().expect("never empty").summary.clone(),
            damage: survey.damage,
            remnants,
            fetched: BTreeMap::new(),
            tail_is_lost: survey.tail_is_lost,
            keeps_old_files: false,
            successor,
            stride: options.stride(),
            has_failed_to_read: survey.newest_unreadable.is_some(),
            disk,
        }
    }

    pub fn damage(&self) -> Option<&StorageError> {
        self.damage.as_ref()
    }

    /// Whether the damage was only reads that failed, and that now succeed.
    pub fn has_healed(&self) -> Result<bool> {
        Ok(self.has_failed_to_read && Survey::take(&self.disk)?.damage.is_none())
    }

    /// The newest that could be read.
    pub fn hard_state(&self) -> &HardState {
        &self.summary.hard_state
    }

    /// From its base to its last entry, as far as that is known.
    pub fn indexes(&self) -> RangeInclusive<LogIndex> {
        self.summary.base.index..=self.summary.last.index
    }

    pub fn last(&self) -> Position {
        self.summary.last
    }

    /// Whether nothing tells how the log ended. Its node has then forgotten what it promised, and
    /// the only way on is to [`give_up`](Self::give_up).
    pub fn tail_is_lost(&self) -> bool {
        self.tail_is_lost
    }

    /// The highest gap that is left.
    pub fn gap(&self) -> Option<LogGap> {
        self.plan().1
    }

    /// Whether it is ready to be rewritten.
    pub fn is_whole(&self) -> bool {
        !self.tail_is_lost && self.gap().is_none()
    }

    /// What [`LogReader::supply`] gives, from whatever frames are intact.
    pub fn supply(&self, gap: LogGap, max_bytes: usize) -> Vec<Entry> {
        let readers = self.remnants.iter().rev().map(|remnant| &remnant.reader);
        let mut offers = readers.map(|reader| reader.supply(gap, max_bytes));
        offers.find(|offer| !offer.is_empty()).unwrap_or_default()
    }

    /// Takes what a peer supplied for the current [`gap`](Self::gap). Returns whether it shrank.
    pub fn fill(&mut self, entries: Vec<Entry>) -> bool {
        let (Some(gap), Some(top)) = (self.gap(), entries.last()) else {
            return false;
        };
        let follows = |[a, b]: &[Entry; 2]| a.index.0.checked_add(1) == Some(b.index.0);
        let meets_anchor = top.index != gap.anchor.index || top.term == gap.anchor.term;
        let fits = top.index == gap.through && meets_anchor && entries.array_windows().all(follows);
        if fits {
            let keyed = entries.into_iter().map(|entry| (entry.index, entry));
            self.fetched.extend(keyed);
        }
        fits
    }

    /// Closes every gap by starting the log after it, if the node's own checkpoint, which must have
    /// been read whole, makes that safe. Returns whether it did.
    pub fn skip_to_checkpoint(&mut self, checkpoint: Position) -> bool {
        let Some(gap) = self.gap() else {
            return false;
        };
        let (last, commit) = (self.summary.last, self.summary.hard_state.commit);
        let ours = self.term_above(gap, checkpoint.index);
        // As when a snapshot is installed: what conflicts with a committed entry can never commit.
        let is_superseded = checkpoint.index >= last.index
            || checkpoint.term > last.term
            || ours.is_some_and(|term| term != checkpoint.term);
        let adjoins = checkpoint.index == gap.through
            && (checkpoint.term == gap.anchor.term || gap.through <= commit);
        if ours == Some(checkpoint.term) {
            self.summary.base = gap.anchor;
        } else if is_superseded {
            (self.summary.base, self.summary.last) = (checkpoint, checkpoint);
        } else if adjoins {
            self.summary.base = checkpoint;
        } else {
            return false;
        }
        let hard_state = &mut self.summary.hard_state;
        hard_state.commit = commit.max(self.summary.base.index);
        if hard_state.term < checkpoint.term {
            (hard_state.term, hard_state.vote) = (checkpoint.term, None);
        }
        true
    }

    /// The same for an entry that a peer has applied. The node then needs a snapshot, so the old
    /// segments are set aside.
    pub fn skip_to_peer(&mut self, applied: Position) -> bool {
        let skipped = self.skip_to_checkpoint(applied);
        self.keeps_old_files |= skipped;
        skipped
    }

    /// Goes back to the newest state of the log that is whole, given the node's own `checkpoint`,
    /// and sets [`HardState::lost_entries`]. The old segments will be set aside.
    pub fn give_up(&mut self, checkpoint: Position) {
        let newest = self.summary.hard_state.clone();
        self.fetched.clear();
        while self.gap().is_some() && !self.skip_to_checkpoint(checkpoint) {
            self.remnants.pop();
            let older = self.remnants.last().map(|remnant| remnant.summary.clone());
            self.summary = older.unwrap_or_default();
        }
        self.summary.hard_state = HardState {
            // A later commit index may vouch for entries that replaced those that are left.
            commit: self.summary.hard_state.commit,
            term: newest.term.max(self.summary.last.term),
            lost_entries: true,
            ..newest
        };
        (self.tail_is_lost, self.keeps_old_files) = (false, true);
    }

    /// Replaces the log, atomically and durably.
    ///
    /// # Panics
    /// Unless it [`is_whole`](Self::is_whole).
    pub fn rewrite(&self) -> Result<()> {
        let (pieces, gap) = self.plan();
        assert!(gap.is_none() && !self.tail_is_lost, "the log is not whole");
        let (segment, mut number) = self.successor;
        let mut file = NewFile::create(&self.disk, &SegmentId::name(segment.number), FORMAT)?;
        file.write(&segment.encode()[PREAMBLE_BYTES..])?;
        let mut write = |entries: Vec<Entry>| {
            let mut summary = self.summary.clone();
            summary.last = entries.last().map_or(summary.base, Entry::position);
            summary.hard_state.commit = summary.hard_state.commit.min(summary.last.index);
            let frame = Frame {
                number,
                summary,
                entries,
                // Nothing here is appended, so nothing needs padding.
                stride: Some(ALIGNMENT as u64),
            };
            number += 1;
            file.write(&frame.encode(segment, file.len()))
        };
        write(Vec::new())?;
        for (source, indexes) in pieces.into_iter().rev() {
            let (mut next, through) = indexes.into_inner();
            while next <= through {
                let entries = match source {
                    Some(number) => {
                        (self.remnants[number].reader).read(next, through, READ_BYTES)?
                    }
                    None => vec![self.fetched[&next].clone()],
                };
                next = entries.last().expect("it holds them").index.next();
                let mut bytes = 0;
                let mut frames = entries.chunk_by(|entry, _| {
                    bytes += entry.data.len();
                    if bytes < REWRITTEN_FRAME_BYTES {
                        return true;
                    }
                    bytes = 0;
                    false
                });
                frames.try_for_each(|entries| write(entries.to_vec()))?;
            }
        }
        let mut summary = self.summary.clone();
        summary.hard_state.commit = summary.hard_state.commit.min(summary.last.index);
        let last = Frame {
            number,
            summary,
            entries: Vec::new(),
            stride: Some(self.stride),
        };
        file.write(&last.encode_as_last(segment, file.len()).0)?;
        file.install()?;

        for name in self.disk.list()? {
            let is_old = SegmentId::number_in(&name).is_some_and(|old| old < segment.number);
            if is_old && self.keeps_old_files {
                files::set_aside(&*self.disk, &name)?;
            } else if is_old || name == SALVAGING {
                self.disk.remove(&name)?;
            }
        }
        self.disk.sync_folder()
    }

    /// Where the log's entries are, from the last one down to the highest gap.
    fn plan(&self) -> (Vec<Piece>, Option<LogGap>) {
        let mut pieces = Vec::new();
        let mut gap = LogGap {
            after: self.summary.base.index,
            through: self.summary.last.index,
            anchor: self.summary.last,
        };
        while gap.through > gap.after {
            let mut remnants = self.remnants.iter().enumerate().rev();
            let own = remnants.find_map(|(n, remnant)| Some((n, remnant.first_for(gap)?)));
            let first = match (own, self.fetched.get(&gap.through)) {
                (Some((number, first)), _) => {
                    let position = |index| {
                        let term = self.remnants[number].term(index)?;
                        Some(Position { index, term })
                    };
                    let lowest = position(LogIndex(first.0 - 1)).or(position(first));
                    gap.anchor = lowest.expect("it holds its first entry");
                    first.max(gap.after.next())
                }
                (None, Some(entry)) => {
                    gap.anchor = entry.position();
                    entry.index
                }
                (None, None) => return (pieces, Some(gap)),
            };
            pieces.push((own.map(|(number, _)| number), first..=gap.through));
            gap.through = LogIndex(first.0 - 1);
        }
        (pieces, None)
    }

    /// The term of an entry from the anchor on.
    fn term_above(&self, gap: LogGap, index: LogIndex) -> Option<Term> {
        if index == gap.anchor.index {
            return Some(gap.anchor.term);
        }
        let mut pieces = self.plan().0.into_iter();
        match pieces.find(|(_, indexes)| indexes.contains(&index))?.0 {
            Some(number) => self.remnants[number].term(index),
            None => Some(self.fetched[&index].term),
        }
    }
}
