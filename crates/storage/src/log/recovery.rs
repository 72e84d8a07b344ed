//! Reads a log back, and tells a torn tail from damage.
//!
//! A frame is written only after the one before it was synced. So at most one frame is ever
//! unsynced, and a bad frame was durable if anything shows that its sync finished. There are two
//! witnesses: the header of any later frame, and the *mark*, a small file that is overwritten
//! with the frame's number after each sync. The mark is never synced and may lag, but it is
//! never ahead.
//!
//! | What is found | Verdict | Test in `tests/log.rs` |
//! |---|---|---|
//! | No segments and no mark | A new log | `an_empty_folder_is_a_new_log` |
//! | A bad last frame, no witness | Torn: ignored | `a_torn_tail_heals` |
//! | A good last frame, maybe only in the cache | Written and synced again | `a_failed_sync_is_never_retried_into_a_success` |
//! | A bad frame, then a later one | Damage | `damage_before_a_later_frame_is_reported` |
//! | Fewer frames than the mark | Damage | `damage_to_the_last_frame_is_reported` |
//! | A segment is missing | Damage | `a_missing_segment_is_reported` |
//! | A bad segment header | Damage | `damage_to_any_byte_is_reported_or_harmless` |
//! | A bad or missing mark | Ignored | `damage_to_any_byte_is_reported_or_harmless` |
//! | An interrupted salvage | Still damage | `a_crash_during_salvage_does_not_hide_the_loss` |
//! | A newer format | Refused | `a_newer_format_is_refused` |
//!
//! One case has no witness: the power fails right after a sync, *and* that last frame is damaged.
//! It looks like a disk that was rolled back, and consensus catches it as one.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    HardState,
    frame::{ALIGNMENT, FIRST_FRAME_OFFSET, Frame, Header, SegmentId, Summary},
    index::Index,
};
use crate::{
    Disk, DiskFile,
    codec::{self, Decoder},
    error::{Result, StorageError},
    files::{self, Extent},
};

const MARK: &str = "synced";
/// Exists from before a salvage destroys the evidence until the log itself records the loss.
const SALVAGING: &str = "salvaging";
/// Seeds the one frame that the file above holds.
const SALVAGING_ID: SegmentId = SegmentId { number: 0, salt: 0 };

/// What reading the whole folder found. Reading changes no segment.
#[derive(Default)]
pub(super) struct Survey {
    /// These three describe the intact prefix.
    pub index: Index,
    pub summary: Summary,
    pub last_frame: Option<LastFrame>,
    pub segments: Vec<SegmentId>,
    pub damage: Option<StorageError>,
    /// From the newest readable frame, which may lie beyond the damage.
    newest_hard_state: HardState,
}

#[derive(Clone, Copy)]
pub(super) struct LastFrame {
    pub number: u64,
    pub segment: SegmentId,
    pub extent: Extent,
}

impl Survey {
    pub fn take(disk: &Arc<dyn Disk>) -> Result<Self> {
        let mut survey = Self::default();
        let names = files::tidy_and_list(&**disk)?;
        // One buffer for all: faulting in a fresh one costs more than reading into it.
        let mut buffer = Vec::new();
        for number in names.iter().filter_map(|name| SegmentId::number_in(name)) {
            let file = disk.open(&SegmentId::name(number))?;
            file.read_into(0, file.size()? as usize, &mut buffer)?;
            let bytes = Bytes::from(buffer);
            match SegmentId::decode(file.path(), number, &bytes) {
                Ok(segment) => survey.read_segment(file.path(), segment, &bytes),
                Err(damage @ StorageError::Damaged { .. }) => survey.report(damage),
                Err(error) => return Err(error),
            }
            buffer = bytes.into();
        }

        let mark = Mark::open(&**disk)?;
        let (found, synced) = (survey.frame_count(), mark.read()?);
        let about_log = |reason: String| StorageError::damaged(mark.log_path(), reason);
        if found < synced {
            let reason = format!("{synced} frames were synced, and it ends after {found}");
            survey.report(about_log(reason));
        }
        if let Some(base) = survey.index.base_after_missing_entries() {
            survey.report(about_log("its oldest segment is missing".into()));
            survey.summary.base = base;
        }
        if names.iter().any(|name| name == SALVAGING) {
            survey.report(about_log("its repair was interrupted".into()));
            if let Ok(Some(saved)) = files::read_small_file(disk, SALVAGING)
                && let Some((frame, _)) = Frame::decode(&saved.into(), SALVAGING_ID, 0)
            {
                survey.newest_hard_state = frame.summary.hard_state;
            }
        }
        Ok(survey)
    }

    pub fn frame_count(&self) -> u64 {
        self.last_frame.map_or(0, |frame| frame.number)
    }

    fn report(&mut self, damage: StorageError) {
        self.damage.get_or_insert(damage);
    }

    /// Looks at every aligned offset that no good frame covers, to find frames beyond a bad one.
    fn read_segment(&mut self, path: &str, segment: SegmentId, bytes: &Bytes) {
        self.segments.push(segment);
        let mut at = FIRST_FRAME_OFFSET;
        while at < bytes.len() {
            let offset = at as u64;
            let Some(Header { number, .. }) = Header::decode(&bytes[at..], segment, offset) else {
                at += ALIGNMENT;
                continue;
            };
            let expected = match self.last_frame {
                Some(last) => last.number + 1,
                // Trimming removes whole segments, so the oldest may start with any number.
                None if self.segments.len() == 1 && at == FIRST_FRAME_OFFSET => number,
                None => 1,
            };
            if number > expected {
                let reason = format!("synced frames are lost before offset {offset}");
                self.report(StorageError::damaged(path, reason));
            }
            let frame = Frame::decode(&bytes.slice(at..), segment, offset);
            let Some((frame, len)) = frame.filter(|_| number >= expected) else {
                at += ALIGNMENT;
                continue;
            };
            let len = len.next_multiple_of(ALIGNMENT).min(bytes.len() - at);
            at += len;
            self.newest_hard_state = frame.summary.hard_state.clone();
            if self.damage.is_none() {
                let len = len as u64;
                let extent = Extent { offset, len };
                self.index.apply(&frame, segment, extent);
                self.summary = frame.summary;
                self.last_frame = Some(LastFrame {
                    number,
                    segment,
                    extent,
                });
            }
        }
    }

    /// Cuts the files back to the intact prefix. Call [`finish_salvage`] once `summary` is synced.
    pub fn salvage(&mut self, disk: &Arc<dyn Disk>) -> Result<()> {
        self.summary.hard_state = HardState {
            // A later commit index may vouch for entries that replaced those in the prefix.
            commit: self.summary.hard_state.commit,
            lost_entries: true,
            ..self.newest_hard_state.clone()
        };
        let saved = Frame {
            summary: self.summary.clone(),
            ..Frame::default()
        };
        files::write_small_file(disk, SALVAGING, &saved.encode(SALVAGING_ID, 0))?;

        let kept = self.last_frame.map(|frame| frame.segment.number);
        self.segments.retain(|id| Some(id.number) <= kept);
        for name in disk.list()? {
            if name == MARK || SegmentId::number_in(&name) > kept {
                disk.remove(&name)?;
            }
        }
        if let Some(last) = self.last_frame {
            let file = disk.open(&SegmentId::name(last.segment.number))?;
            file.truncate(last.extent.end())?;
            file.sync()?;
        }
        disk.sync_folder()
    }
}

pub(super) fn finish_salvage(disk: &dyn Disk) -> Result<()> {
    disk.remove(SALVAGING)?;
    disk.sync_folder()
}

/// The number of the newest frame that is known to have been synced.
pub(super) struct Mark(Arc<dyn DiskFile>);

impl Mark {
    pub fn open(disk: &dyn Disk) -> Result<Self> {
        match disk.open(MARK) {
            Err(StorageError::NotFound(_)) => disk.create(MARK),
            opened => opened,
        }
        .map(Self)
    }

    /// The log's folder, for messages.
    pub fn log_path(&self) -> &str {
        self.0.path().trim_end_matches(MARK)
    }

    fn read(&self) -> Result<u64> {
        let block = self.0.read(0, self.0.size()? as usize)?;
        let number = codec::open_block(&block, 0).and_then(|number| Decoder(number).fixed());
        Ok(number.unwrap_or(0))
    }

    /// A failure costs a witness, not data, so it does not fail the sync.
    pub fn write(&self, number: u64) {
        let mut block = number.to_le_bytes().to_vec();
        codec::close_block(&mut block, 0, 0);
        if let Err(error) = self.0.write(0, &block) {
            tracing::debug!(%error, "could not note how far the log is synced");
        }
    }
}
