//! How history gives way on a full disk.
//!
//! A deletion needs room, for the values that it removes, and so does the checkpoint that frees
//! the log. So history is the one file that may be left unwritten:
//!
//! | Free space | History |
//! |---|---|
//! | Under two segments | Compacted files go at once, with no grace |
//! | Too little for the next checkpoint, after the write | Is not written, unless the node is stopped |
//! | Under a third of one, after the write | Is not written. The rest is for the log and checkpoints |
//! | The same, and the log needs a checkpoint | Is written first, if it fits in half of that third. Otherwise it follows as soon as it does, and until then a crash makes it a gap |
//! | The same, and the node is stopped | Is written, if it fits in seven eighths of that third |
//! | The same, and writes would have to wait | The oldest unsealed changes become a gap |
//! | None, and the log or the live data needs it | The oldest segment is removed, and becomes a gap |
//!
//! Dropped revisions become a gap only once they have left memory. Until then [`super::rewrite`]
//! can save them.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_state::Change;
use tidewater_wire::Revision;

use super::{
    Gap, History,
    segment::{Segment, segments_after},
    upkeep::{Upkeep, unsealed},
};
use crate::{
    error::{Result, StorageError},
    files::{self, Pace},
};

const TIGHT_SEGMENTS: u64 = 2;
const RESERVE_DIVISOR: u64 = 3;
/// History that replay will not bring back leaves this part of the reserve, a segment of the log.
const OVERDUE_RESERVE_DIVISOR: u64 = 2;
/// This part of the reserve is left even at a stop, for the next start.
const LAST_RESERVE_DIVISOR: u64 = 8;
/// A file smaller than this part of a segment is not worth a revision.
const WORTH_DROPPING_DIVISOR: u64 = 8;

impl History {
    /// Has every write leave this much free, for the next checkpoint, unless the node is stopping.
    pub fn leave_free(&self, bytes: u64) {
        self.claimed_bytes.store(bytes, Relaxed);
    }

    /// Call when [`maintain`](Self::maintain) has found the disk full. Apply would otherwise stop,
    /// with the compaction that frees the disk still to come.
    pub fn shed(&self) {
        let _no_seal_meanwhile = self.upkeep.lock();
        while let Some(span) = self.next_to_seal(&self.view.load(), self.head())
            && (span.through <= self.oldest() || self.backlog().is_behind())
        {
            let (first, last) = (span.after.next(), span.through);
            tracing::warn!(%first, %last, "the history of these revisions cannot be written, so it becomes a gap");
            self.skip_through(last);
        }
    }

    /// Call before finishing a checkpoint at `through` whose seal did not fit. Replay will not bring
    /// those changes back, so they may take half of the reserve. If that is too little, they must
    /// not wait for a whole segment, which may take days.
    pub fn seal_when_it_fits(&self, through: Revision) -> Result<()> {
        self.overdue.fetch_max(through.0, Relaxed);
        match self.seal_at(Pace::Steady, through) {
            Err(StorageError::Full(_)) => {
                tracing::warn!(%through, "history up to this revision does not fit on the disk, and a crash before it does would make it a gap");
                Ok(())
            }
            sealed => sealed,
        }
    }

    /// Call when the node stops. [Volatile](Self::volatile) revisions would then be gone, so they may
    /// take most of the reserve. Should the log need that room later, the oldest history goes.
    pub fn seal_before_stop(&self) -> Result<()> {
        if self.volatile().is_empty() {
            return Ok(());
        }
        self.upkeep.lock().is_stopping = true;
        if let Some(Gap { through, .. }) = self.overdue() {
            self.seal_at(Pace::Hurried, through)?;
        }
        self.rewrite_while(Revision(0), Pace::Hurried, |_| Ok(true))
    }

    /// The revisions that a checkpoint has gone ahead of, until they are sealed or dropped.
    pub fn overdue(&self) -> Option<Gap> {
        let through = Revision(self.overdue.load(Relaxed)).min(self.head());
        let Gap { after, .. } = unsealed(&self.view.load(), through)?;
        Some(Gap { after, through })
    }

    /// Call while writes are refused for lack of room. A compaction keeps its own revision, which
    /// may be the very deletion that was to free the disk, and no later one can be written.
    ///
    /// Only this node's copy goes, as with [`evict`](Self::evict): the others may have room for theirs.
    pub fn drop_compaction_point(&self) -> Result<()> {
        let worth = self.options.segment_bytes / WORTH_DROPPING_DIVISOR;
        self.evict_if(|file| file.through == self.oldest() && file.bytes > worth)
            .map(drop)
    }

    /// Frees a full disk at once. The log must go on, or the compaction could never arrive.
    pub fn evict_oldest(&self) -> Result<()> {
        // The log may be on another disk.
        if self.shelf.disk.available_bytes()? >= self.reserve_bytes() {
            return Ok(());
        }
        self.evict().map(drop)
    }

    /// Makes a gap of the oldest segment. Returns its last revision and its size, if there is one.
    pub fn evict(&self) -> Result<Option<(Revision, u64)>> {
        self.evict_if(|_| true)
    }

    fn evict_if(&self, may_go: impl Fn(&Segment) -> bool) -> Result<Option<(Revision, u64)>> {
        let _no_merge_meanwhile = self.upkeep.lock();
        let Some(segment) = self.view.load().segments.first().copied().filter(may_go) else {
            return Ok(None);
        };
        let (first, last) = (segment.after.next(), segment.through);
        tracing::warn!(%first, %last, "dropping the history of these revisions from this node, to make room");
        self.skip_through(last);
        self.update(|view| view.segments = segments_after(&view.segments, last).into());
        self.shelf.close(&segment);
        files::remove_gently(&*self.shelf.disk, &segment.name())?;
        Ok(Some((last, segment.bytes)))
    }

    fn reserve_bytes(&self) -> u64 {
        self.options.segment_bytes / RESERVE_DIVISOR
    }

    pub(super) fn skip_through(&self, revision: Revision) {
        self.update(|view| view.skipped = view.skipped.max(revision));
    }

    /// Whether the disk has less than two segments free.
    pub fn is_tight(&self) -> bool {
        let free = self.shelf.disk.available_bytes();
        free.is_ok_and(|free| free < TIGHT_SEGMENTS * self.options.segment_bytes)
    }

    /// Refuses before the write. One that failed would take the log's room each time it was tried.
    pub(super) fn require_room(
        &self,
        upkeep: &Upkeep,
        segment: &Segment,
        changes: &[&Change],
    ) -> Result<()> {
        let bytes = changes.iter().map(|Change { record, prev }| {
            let carried = prev.as_ref().filter(|p| p.mod_revision() <= segment.after);
            (record.wire_len() + carried.map_or(0, |prev| prev.wire_len())) as u64
        });
        let is_overdue = self.overdue().is_some_and(|it| it.overlaps(segment.span()));
        let claimed = self.claimed_bytes.load(Relaxed);
        let reserve = match upkeep.is_stopping {
            true => self.reserve_bytes() / LAST_RESERVE_DIVISOR,
            false if is_overdue => claimed.max(self.reserve_bytes() / OVERDUE_RESERVE_DIVISOR),
            false => claimed.max(self.reserve_bytes()),
        };
        let needed = bytes.sum::<u64>() + reserve;
        match self.shelf.disk.available_bytes()? < needed {
            true => Err(StorageError::Full(segment.name())),
            false => Ok(()),
        }
    }
}
