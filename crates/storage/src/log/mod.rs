//! The Raft log: opaque entries and the hard state, made durable a group at a time.
//!
//! Changes collect in memory, and [`Log::sync`] writes them as one *frame* with one write and one
//! `fdatasync`. A frame takes effect whole or not at all. Nothing is rewritten, not even the block
//! that a frame ends in: a conflicting suffix is replaced by a later frame that starts at a lower index.
//!
//! ```text
//! frame 7: entries 10-12 (term 2)     the log ends 10 11 12
//! frame 8: a vote in term 3           the log ends 10 11 12
//! frame 9: entries 11-11 (term 3)     the log ends 10 11'
//! ```
//!
//! [`recovery`] has the table of what can be found at start-up, and [`damaged`] repairs it.
//! A node with a checkpoint reads only the [`tail`].

mod damaged;
mod frame;
mod index;
mod keeper;
mod mark;
mod reader;
mod recovery;
mod tail;

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use bytes::Bytes;
use tidewater_wire::{LogIndex, NodeId, Term};

pub use self::{
    damaged::{DamagedLog, LogGap},
    keeper::LogKeeper,
    reader::LogReader,
};
use self::{
    frame::{ALIGNMENT, BLANK_BYTES, FIRST_FRAME_OFFSET, Frame, SegmentId, Summary},
    keeper::{Lists, OpenSegment, Segments},
    mark::Mark,
    recovery::{Run, Survey},
};
use crate::{
    Disk,
    error::{Result, StorageError},
    files::{self, Extent, PAGE_BYTES},
};

/// The writing end of the log. Its accessors include changes that are not yet synced.
pub struct Log {
    /// What the next sync will write.
    pending: Frame,
    /// That of the last frame on the disk.
    synced: HardState,
    is_dirty: bool,
    has_failed: bool,
    dropped_frame: bool,
    /// The segment being written, and where its next frame goes.
    active: Option<(OpenSegment, u64)>,
    mark: Arc<Mark>,
    is_only_copy: bool,
    /// Whether the disk may hold a mark that says so.
    has_exact_mark: bool,
    reader: LogReader,
    keeper: LogKeeper,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: LogIndex,
    pub term: Term,
    pub data: Bytes,
}

impl Entry {
    pub fn position(&self) -> Position {
        Position {
            index: self.index,
            term: self.term,
        }
    }
}

/// Identifies an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub index: LogIndex,
    pub term: Term,
}

/// What consensus must remember besides the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HardState {
    pub term: Term,
    pub vote: Option<NodeId>,
    /// Entries up to here are known to be committed. It may lag.
    pub commit: LogIndex,
    /// Opaque to storage, and repeated in every frame: the mark has room for 380 bytes.
    pub floor: Bytes,
    /// Set by [`DamagedLog::give_up`]: entries or votes that this node acknowledged may be gone. It
    /// stays set, across restarts, until the caller stores a hard state without it.
    pub lost_entries: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// A new segment starts when a frame would pass this size. Up to six more are kept as spares.
    pub segment_bytes: u64,
    /// Seeds the checksums of new segments. Clients must not be able to guess it.
    pub salt: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 16 << 20,
            salt: RandomState::new().hash_one(()),
        }
    }
}

impl LogOptions {
    /// What each frame is padded to: a block of the device, or less in scale with small segments.
    fn stride(self) -> u64 {
        const FRAMES_PER_SEGMENT: u64 = 4096;
        let stride = (self.segment_bytes / FRAMES_PER_SEGMENT).next_power_of_two();
        stride.clamp(ALIGNMENT as u64, PAGE_BYTES)
    }
}

impl Log {
    /// Opens or creates the log, healing a torn tail and any damage that cost it nothing. Other
    /// damage is [`StorageError::Damaged`], and leaves the segments as they are for [`DamagedLog`].
    pub fn open(disk: Arc<dyn Disk>, options: LogOptions) -> Result<Self> {
        let mut survey = Survey::take(&disk)?;
        if let Some(damage) = survey.damage.take() {
            let damaged = DamagedLog::new(survey, disk.clone(), options);
            if !damaged.is_whole() {
                return Err(damage);
            }
            tracing::warn!(%damage, "nothing that is needed was lost: rewriting the log");
            damaged.rewrite()?;
            survey = Survey::take(&disk)?;
        }
        match survey.damage.take() {
            Some(damage) => Err(damage),
            None => Self::resume(disk, options, survey),
        }
    }

    /// Opens a log that may be damaged, giving up what cannot be read; see [`DamagedLog::give_up`].
    pub fn salvage(disk: Arc<dyn Disk>, options: LogOptions) -> Result<Self> {
        let mut damaged = DamagedLog::open(disk.clone(), options)?;
        if !damaged.is_whole() {
            damaged.give_up(Position::default());
            damaged.rewrite()?;
        }
        Self::open(disk, options)
    }

    fn resume(disk: Arc<dyn Disk>, options: LogOptions, mut survey: Survey) -> Result<Self> {
        let open = |id: SegmentId| {
            let file = disk.open(&SegmentId::name(id.number))?;
            Ok::<_, StorageError>(OpenSegment { id, file })
        };
        // A crash came between a rewrite and its tidying.
        for &number in &survey.obsolete {
            files::set_aside(&*disk, &SegmentId::name(number))?;
            disk.sync_folder()?;
        }
        let Run { index, summary, .. } = survey.runs.pop().expect("never empty");
        let mut active = None;
        if let Some(last) = survey.last_frame {
            let segment = open(last.segment)?;
            let (file, Extent { offset, len }) = (&segment.file, last.extent);
            // The frame may be only in the page cache, even marked clean by a failed sync.
            if survey.marked < last.number {
                file.write(offset, &file.read(offset, len as usize)?)?;
            }
            let next_offset = match last.blank {
                // A dropped frame stays until the next one replaces it, so every opening reports it.
                Some((at, false)) => at,
                Some((at, true)) => match file.write(at, &last.segment.blank(at)) {
                    Ok(()) | Err(StorageError::Full(_)) => at,
                    Err(error) => return Err(error),
                },
                None => last.extent.end().next_multiple_of(options.stride()),
            };
            file.sync()?;
            active = Some((segment, next_offset));
        }
        // From here on a torn frame must find a mark, or it would pass for a lost tail.
        let mark = Arc::new(Mark::open(&*disk)?);
        mark.write(survey.frame_count(), &summary, false);
        mark.sync()?;

        let newest_used = survey.last_frame.map(|frame| frame.segment.number);
        let mut lists = Lists::default();
        lists.used.extend(&survey.unread);
        for &id in &survey.segments {
            if Some(id.number) <= newest_used {
                lists.used.push_back(id.number);
            } else {
                lists.spares.push_back(open(id)?);
            }
        }
        let segments = Segments::new(
            disk.clone(),
            options,
            lists,
            survey.next_segment,
            mark.clone(),
        );
        let reader = LogReader::new(disk, index);
        Ok(Self {
            synced: summary.hard_state.clone(),
            pending: Frame {
                number: survey.frame_count() + 1,
                summary,
                entries: Vec::new(),
                stride: Some(options.stride()),
            },
            is_dirty: false,
            has_failed: false,
            dropped_frame: survey.dropped_frame,
            active,
            mark,
            is_only_copy: false,
            has_exact_mark: false,
            keeper: LogKeeper(Arc::new(segments), reader.clone()),
            reader,
        })
    }

    /// Whether a file of this name in a log's folder is part of the log, or was set aside from it.
    pub fn owns_file(name: &str) -> bool {
        let name = name.strip_suffix(files::SET_ASIDE_SUFFIX).unwrap_or(name);
        SegmentId::number_in(name).is_some() || [mark::NAME, recovery::SALVAGING].contains(&name)
    }

    pub fn reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Whether opening it dropped a bad last frame. Nothing tells a torn one from one that was synced,
    /// and damaged before the mark was.
    pub fn dropped_frame(&self) -> bool {
        self.dropped_frame
    }

    pub fn keeper(&self) -> LogKeeper {
        self.keeper.clone()
    }

    pub fn hard_state(&self) -> &HardState {
        &self.pending.summary.hard_state
    }

    /// The entry just before the first one kept. Index 0 in a new log.
    pub fn base(&self) -> Position {
        self.pending.summary.base
    }

    /// The last entry, or the base if there is none.
    pub fn last(&self) -> Position {
        self.pending.summary.last
    }

    /// The term of the base or of an entry.
    pub fn term(&self, index: LogIndex) -> Option<Term> {
        if index == self.base().index {
            return Some(self.base().term);
        }
        if index < self.base().index || index > self.last().index {
            return None;
        }
        let entries = &self.pending.entries;
        match entries.binary_search_by_key(&index, |entry| entry.index) {
            Ok(found) => Some(entries[found].term),
            Err(_) => self.reader.term(index),
        }
    }

    pub fn set_hard_state(&mut self, hard_state: HardState) {
        self.is_dirty |= hard_state != *self.hard_state();
        self.pending.summary.hard_state = hard_state;
    }

    /// Adds an entry, dropping any that have its index or a later one.
    ///
    /// # Panics
    /// If it would leave a hole, or is not after the base.
    pub fn append(&mut self, entry: Entry) {
        let (base, last) = (self.base().index, self.last().index);
        assert!(
            base < entry.index && entry.index <= last.next(),
            "entry {} does not fit a log of ({base}, {last}]",
            entry.index
        );
        let entries = &mut self.pending.entries;
        entries.truncate(entries.partition_point(|kept| kept.index < entry.index));
        self.pending.summary.last = entry.position();
        entries.push(entry);
        self.is_dirty = true;
    }

    /// Drops the entries up to `through`, or all of them if the log ends sooner. A durable
    /// checkpoint must cover them.
    pub fn trim(&mut self, through: LogIndex) {
        let index = through.min(self.last().index);
        if index > self.base().index {
            let term = self.term(index).expect("the index is inside the log");
            self.pending.summary.base = Position { index, term };
            self.is_dirty = true;
        }
    }

    /// Drops every entry and continues after `base`, for a checkpoint that came from a peer.
    pub fn reset(&mut self, base: Position) {
        self.pending.entries.clear();
        (self.pending.summary.base, self.pending.summary.last) = (base, base);
        self.is_dirty = true;
    }

    /// Says whether no other node would notice if this log lost its end. Each sync then takes two,
    /// so that damage to the last frame can never pass for a torn write.
    pub fn set_only_copy(&mut self, is_only_copy: bool) {
        self.is_only_copy = is_only_copy;
    }

    /// Makes every change so far durable, atomically.
    ///
    /// After [`StorageError::Full`] the changes are still pending, and the call can be repeated.
    /// Only a trim may have taken effect, since that is what makes room for the rest.
    /// After [`StorageError::SyncFailed`] every later call fails too.
    pub fn sync(&mut self) -> Result<()> {
        if self.has_failed {
            return Err(StorageError::earlier_failure(self.mark.log_path()));
        }
        if !self.is_dirty {
            return Ok(());
        }
        let mut result = self.write_pending();
        if matches!(result, Err(StorageError::Full(_))) {
            result = self.write_trim_alone().and(result);
        }
        self.has_failed = matches!(result, Err(StorageError::SyncFailed(..)));
        result
    }

    /// If a trim of entries that are on the disk is waiting with new ones.
    fn write_trim_alone(&mut self) -> Result<()> {
        let (base, reader) = (self.base(), &self.reader);
        if self.pending.entries.is_empty()
            || base.index <= reader.base().index
            || reader.term(base.index) != Some(base.term)
        {
            return Ok(());
        }
        let trim = Frame {
            summary: Summary {
                hard_state: self.synced.clone(),
                base,
                last: reader.last(),
            },
            entries: Vec::new(),
            ..self.pending
        };
        let waiting = std::mem::replace(&mut self.pending, trim);
        let result = self.write_pending();
        (self.pending.summary, self.pending.entries) = (waiting.summary, waiting.entries);
        self.is_dirty = true;
        result
    }

    fn write_pending(&mut self) -> Result<()> {
        let segments = &*self.keeper.0;
        let first_offset = FIRST_FRAME_OFFSET as u64;
        let room = segments.room();
        let end = |offset| self.pending.next_offset(offset + self.pending.max_len());
        let fits = |offset| offset == first_offset || end(offset) + BLANK_BYTES as u64 <= room;
        let (segment, offset) = match &mut self.active {
            Some(active) if fits(active.1) => active,
            active => {
                // Its blank would go on saying that the log ends there.
                if let Some((full, blank)) = active
                    && full.file.size()? >= *blank + BLANK_BYTES as u64
                {
                    full.file.write(*blank, &[0; BLANK_BYTES])?;
                    full.file.sync()?;
                }
                active.insert((segments.take_next()?, first_offset))
            }
        };
        let (bytes, len) = self.pending.encode_as_last(segment.id, *offset);
        // A trim is what the room is kept for, and a vote must not wait for one.
        if self.reader.is_leaving_free()
            && self.reader.base() == self.pending.summary.base
            && !self.pending.entries.is_empty()
        {
            let end = *offset + bytes.len() as u64;
            let growth = end.saturating_sub(segment.file.size()?);
            if growth > 0 {
                self.reader.require_room_to_grow(growth)?;
            }
        }
        segment.file.write(*offset, &bytes)?;
        segment.file.sync()?;
        let Frame {
            number, summary, ..
        } = &self.pending;
        self.mark.write(*number, summary, self.is_only_copy);
        if std::mem::replace(&mut self.has_exact_mark, self.is_only_copy) || self.is_only_copy {
            self.mark.sync()?;
        }

        let extent = Extent {
            offset: *offset,
            len,
        };
        *offset = self.pending.next_offset(extent.end());
        let mut index = self.reader.index.write();
        index.apply(&self.pending, segment.id, extent);
        let oldest_needed = index.oldest_segment().unwrap_or(segment.id.number);
        segments.release_before(oldest_needed, index.damaged_segment);
        drop(index);
        self.synced = self.hard_state().clone();
        self.pending.number += 1;
        self.pending.entries.clear();
        self.is_dirty = false;
        Ok(())
    }
}
