//! Reads a log back, and tells a torn tail from damage.
//!
//! A frame is written only after the one before it was synced. So at most one frame is ever
//! unsynced, and a bad frame was durable if anything shows that its sync finished. There are two
//! witnesses: the header of any later frame, and the [mark](super::mark). A blank after the last
//! good frame shows the opposite: no other was ever synced.
//!
//! | What is found | Verdict | Test in `tests/log.rs` or `tests/log_repair.rs` |
//! |---|---|---|
//! | No segments and no mark | A new log | `an_empty_folder_is_a_new_log` |
//! | A bad last frame, no witness | Torn: ignored | `a_torn_tail_heals` |
//! | A good last frame, maybe only in the cache | Written and synced again | `a_failed_sync_is_never_retried_into_a_success` |
//! | Bad frames or a missing segment, then a good frame | A gap | `damage_before_a_later_frame_is_reported`, `a_missing_segment_is_reported` |
//! | A bad last frame that the mark describes | A gap | `a_damaged_last_frame_is_a_gap_if_the_mark_describes_it` |
//! | Any other end before a witness | A lost tail | `a_zeroed_last_block_is_a_lost_tail` |
//! | No blank after the last good frame, and no mark | A lost tail | `damage_to_the_mark_does_not_hide_a_lost_tail` |
//! | No blank, a failed read, and a mark that may lag | A lost tail | `a_frame_that_cannot_be_read_is_not_taken_for_torn` |
//! | A bad header, spare or mark; a bad frame with nothing needed | Harmless | `damage_that_nothing_needs_is_harmless` |
//! | An unreadable sector | As if it held zeroes | `an_unreadable_sector_is_damage_like_any_other` |
//! | An interrupted repair | The old log or the new | `a_crash_during_repair_loses_nothing` |
//! | A newer format | Refused | `a_newer_format_is_refused` |
//!
//! One case has no witness: the power fails, *and* the frames since the mark was last synced are
//! all damaged. It looks like a disk that was rolled back, and consensus catches it as one. A log
//! that has no peers to do that keeps its mark exact.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Position,
    frame::{ALIGNMENT, FIRST_FRAME_OFFSET, Frame, Header, SegmentId, Summary},
    index::Index,
    mark::Marked,
};
use crate::{
    Disk,
    error::{Result, StorageError},
    files::{self, Extent, SET_ASIDE_SUFFIX},
};

/// Format 1 cut a damaged log in place, and kept its hard state in this file meanwhile.
pub(super) const SALVAGING: &str = "salvaging";
/// A rewritten log numbers its frames from the next multiple of this, which no log reaches by
/// counting. Such a frame makes all earlier segments obsolete.
const GENERATION_FRAMES: u64 = 1 << 40;

/// What reading the folder found. Reading changes no segment.
#[derive(Default)]
pub(super) struct Survey {
    /// Oldest first. Frames are lost between each two.
    pub runs: Vec<Run>,
    pub last_frame: Option<LastFrame>,
    pub segments: Vec<SegmentId>,
    /// Segments that a rewritten log has replaced.
    pub obsolete: Vec<u64>,
    /// Those before `segments`, if only the tail was read.
    pub unread: Vec<u64>,
    pub next_segment: u64,
    /// The first sign that the files are not as they were written.
    pub damage: Option<StorageError>,
    /// Frames were synced after the last run, and nothing tells what they said.
    pub tail_is_lost: bool,
    /// Something that may have been a frame follows the last good one.
    pub dropped_frame: bool,
    /// The highest number in any header, or in the mark.
    highest_frame: u64,
    /// The number in the mark, or zero.
    pub marked: u64,
    /// The newest segment in which a read failed.
    pub newest_unreadable: Option<u64>,
}

/// Consecutive good frames.
#[derive(Default)]
pub(super) struct Run {
    pub index: Index,
    pub summary: Summary,
    /// The lowest entry that these frames name, even if they do not hold it.
    pub lowest: Position,
    frames: u64,
}

#[derive(Clone, Copy)]
pub(super) struct LastFrame {
    pub number: u64,
    pub segment: SegmentId,
    pub extent: Extent,
    /// Where it was given a blank, and whether that is still there.
    pub blank: Option<(u64, bool)>,
}

impl Run {
    /// A run that says what the log was, and holds none of it.
    fn without_entries(summary: Summary) -> Self {
        Self {
            index: Index::without_entries(&summary),
            lowest: summary.last,
            frames: 0,
            summary,
        }
    }

    fn apply(&mut self, frame: Frame, segment: SegmentId, extent: Extent) {
        let first = frame.entries.first();
        let lowest = first.map_or(frame.summary.last, super::Entry::position);
        if lowest.index <= self.lowest.index {
            self.lowest = lowest;
        }
        self.index.apply(&frame, segment, extent);
        self.summary = frame.summary;
        self.frames += 1;
    }
}

impl Survey {
    pub fn take(disk: &Arc<dyn Disk>) -> Result<Self> {
        let names = files::tidy_and_list(&**disk)?;
        let all: Vec<_> = (names.iter().filter_map(|n| SegmentId::number_in(n))).collect();
        let mut survey = Self::of_tail(disk, &names, &all, 0)?;
        if survey.runs.last().is_some_and(|run| !run.index.is_whole()) {
            survey.report(about_log("its oldest frames are lost".into()));
        }
        Ok(survey)
    }

    /// Reads the segments in `tail`, which begin with `first_frame` or a later one.
    pub fn of_tail(
        disk: &Arc<dyn Disk>,
        names: &[String],
        tail: &[u64],
        first_frame: u64,
    ) -> Result<Self> {
        let mut survey = Self {
            highest_frame: first_frame.saturating_sub(1),
            ..Self::default()
        };
        let numbers = || names.iter().filter_map(|name| SegmentId::number_in(name));
        let mut newest_damaged = None;
        // One buffer for all: faulting in a fresh one costs more than reading into it.
        let mut buffer = Vec::new();
        for &number in tail {
            let file = disk.open(&SegmentId::name(number))?;
            let (offset, len) = (0, file.size()?);
            let mut damage = files::read_what_is_left(&*file, Extent { offset, len }, &mut buffer)?;
            let is_unreadable = damage.as_ref().is_some_and(StorageError::may_pass);
            let bytes = Bytes::from(buffer);
            let segment = match SegmentId::decode(file.path(), number, &bytes) {
                Err(error @ StorageError::Damaged { .. }) => {
                    damage.get_or_insert(error);
                    guess_salt(&**disk, numbers(), number, &bytes)
                }
                decoded => Some(decoded?),
            };
            if let Some(segment) = segment
                && survey.read_segment(file.path(), segment, &bytes)
            {
                survey.obsolete = numbers().filter(|&older| older < number).collect();
            }
            if let Some(damage) = damage {
                survey.report(damage);
                newest_damaged = Some(number);
            }
            if is_unreadable {
                survey.newest_unreadable = Some(number);
            }
            buffer = bytes.into();
        }
        let set_aside = names
            .iter()
            .filter_map(|n| n.strip_suffix(SET_ASIDE_SUFFIX));
        let every_number = set_aside.filter_map(SegmentId::number_in).chain(numbers());
        survey.next_segment = every_number.max().unwrap_or(0).saturating_add(1);

        survey.judge_tail(Marked::read(&**disk)?, newest_damaged);
        if names.iter().any(|name| name == SALVAGING) {
            survey.lose_tail("its repair was interrupted".into());
            if let Ok(Some(saved)) = files::read_small_file(disk, SALVAGING)
                && let Some((frame, _)) = Frame::decode(&saved.into(), SegmentId::NONE, 0)
            {
                survey.runs.push(Run::without_entries(frame.summary));
            }
        }
        if survey.runs.is_empty() {
            survey.runs.push(Run::default());
        }
        Ok(survey)
    }

    /// The good frames that end a segment, and the first one's number, if `next_frame` follows them.
    pub fn of_older(disk: &dyn Disk, number: u64, next_frame: u64) -> Result<Option<(Index, u64)>> {
        let (path, bytes) = read_in_pieces(disk, number)?;
        let mut survey = Self {
            highest_frame: next_frame,
            ..Self::default()
        };
        survey.read_segment(&path, SegmentId::decode(&path, number, &bytes)?, &bytes);
        let adjoins = survey.frame_count() + 1 == next_frame;
        let run = survey.runs.pop().filter(|_| adjoins);
        Ok(run.map(|run| (run.index, next_frame - run.frames)))
    }

    pub fn frame_count(&self) -> u64 {
        self.last_frame.map_or(0, |frame| frame.number)
    }

    /// The number of the first frame of a log that replaces this one.
    pub fn next_generation(&self) -> u64 {
        (self.highest_frame / GENERATION_FRAMES + 1).saturating_mul(GENERATION_FRAMES)
    }

    fn report(&mut self, damage: StorageError) {
        self.damage.get_or_insert(damage);
    }

    fn lose_tail(&mut self, reason: String) {
        self.damage = Some(about_log(reason));
        self.tail_is_lost = true;
    }

    /// Looks at every aligned offset that no good frame covers, to find frames beyond a bad one.
    /// Returns whether a new generation starts in this segment.
    fn read_segment(&mut self, path: &str, segment: SegmentId, bytes: &Bytes) -> bool {
        let mut is_new_generation = false;
        let mut at = FIRST_FRAME_OFFSET;
        while at < bytes.len() {
            let offset = at as u64;
            let Some(Header { number, .. }) = Header::decode(&bytes[at..], segment, offset) else {
                at += ALIGNMENT;
                continue;
            };
            if number >= self.next_generation() {
                (*self, is_new_generation) = (Self::default(), true);
            }
            self.highest_frame = self.highest_frame.max(number);
            let frame = Frame::decode(&bytes.slice(at..), segment, offset);
            let Some((frame, len)) = frame.filter(|_| number > self.frame_count()) else {
                at += ALIGNMENT;
                continue;
            };
            // Trimming removes whole segments, so the oldest may start with any number.
            let follows_loss = self.last_frame.is_some_and(|last| number > last.number + 1);
            if follows_loss {
                let reason = format!("synced frames are lost before offset {offset}");
                self.report(StorageError::damaged(path, reason));
            }
            if follows_loss || self.runs.is_empty() {
                self.runs.push(Run::without_entries(frame.summary.clone()));
            }
            let len = len.next_multiple_of(ALIGNMENT).min(bytes.len() - at);
            at += len;
            let len = len as u64;
            let extent = Extent { offset, len };
            let blank = frame.stride.map(|_| {
                let next = frame.next_offset(extent.end());
                let rest = bytes.get(next as usize..).unwrap_or_default();
                (next, rest.starts_with(&segment.blank(next)))
            });
            let run = self.runs.last_mut().expect("one was just made");
            run.apply(frame, segment, extent);
            self.last_frame = Some(LastFrame {
                number,
                segment,
                extent,
                blank,
            });
        }
        self.segments.push(segment);
        is_new_generation
    }

    fn judge_tail(&mut self, mark: Option<Marked>, newest_damaged: Option<u64>) {
        let (found, begun) = (self.frame_count(), self.highest_frame);
        let marked = mark.as_ref().map_or(0, |mark| mark.number);
        let synced = marked.max(begun.saturating_sub(1));
        (self.highest_frame, self.marked) = (begun.max(marked), marked);
        let blank = self.last_frame.and_then(|frame| frame.blank);
        let may_go_on = blank.is_some_and(|(_, is_there)| !is_there);
        self.dropped_frame = found < begun || may_go_on;
        let is_exact = mark.as_ref().is_some_and(|mark| mark.is_exact);
        let last_segment = self.last_frame.map_or(0, |frame| frame.segment.number);
        let reason = format!("{synced} frames were synced, and it ends after {found}");
        match mark {
            // Without that frame's header, whatever hit it may have hit later frames too.
            Some(Marked {
                summary: Some(summary),
                ..
            }) if found < marked && marked == begun => {
                self.report(about_log(reason));
                self.runs.push(Run::without_entries(summary));
            }
            _ if found < synced => self.lose_tail(reason),
            None if newest_damaged >= Some(last_segment) => {
                self.lose_tail("its end cannot be read, and neither can its mark".into());
            }
            None if may_go_on => self.lose_tail("its end is damaged, and so is its mark".into()),
            _ if may_go_on && !is_exact && self.newest_unreadable >= Some(last_segment) => {
                self.lose_tail("its end cannot be read".into());
            }
            _ if found < begun => tracing::warn!("dropping a log frame that was never finished"),
            _ => {}
        }
    }
}

fn about_log(reason: String) -> StorageError {
    StorageError::damaged("the log", reason)
}

/// For a segment with a bad header. Its salt may be unharmed, and is otherwise likely to be that
/// of a neighbour, since a process uses only one. A frame's checksum confirms the guess.
fn guess_salt(
    disk: &dyn Disk,
    numbers: impl Iterator<Item = u64>,
    number: u64,
    bytes: &[u8],
) -> Option<SegmentId> {
    let salt_of = |number| {
        let file = disk.open(&SegmentId::name(number)).ok()?;
        SegmentId::unchecked_salt(&file.read(0, FIRST_FRAME_OFFSET).ok()?)
    };
    let mut salts: Vec<_> = numbers.filter_map(salt_of).collect();
    salts.sort_unstable();
    salts.dedup();
    let mut guesses = salts.into_iter().map(|salt| SegmentId { number, salt });
    guesses.find(|&guess| {
        let mut offsets = (FIRST_FRAME_OFFSET..bytes.len()).step_by(ALIGNMENT);
        offsets.any(|at| Header::decode(&bytes[at..], guess, at as u64).is_some())
    })
}

/// A whole segment, in pieces that the disk's budget can pace.
fn read_in_pieces(disk: &dyn Disk, number: u64) -> Result<(String, Bytes)> {
    const PIECE_BYTES: u64 = 1 << 20;
    let file = disk.open(&SegmentId::name(number))?;
    let size = file.size()?;
    let (mut bytes, mut piece) = (Vec::with_capacity(size as usize), Vec::new());
    for offset in (0..size).step_by(PIECE_BYTES as usize) {
        let len = PIECE_BYTES.min(size - offset);
        if let Some(damage) = files::read_what_is_left(&*file, Extent { offset, len }, &mut piece)?
        {
            return Err(damage);
        }
        bytes.extend_from_slice(&piece);
    }
    Ok((file.path().to_owned(), bytes.into()))
}
