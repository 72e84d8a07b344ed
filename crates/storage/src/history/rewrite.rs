//! Writes history to disk again after it was dropped for lack of room.
//!
//! Evicting a segment does not take its revisions out of the in-memory tail. They are still served,
//! so they are no gap and are not fetched from a peer. Replay will not bring them back, though, so
//! they must be written from memory before the process ends or the tail moves on.

use tidewater_wire::Revision;

use super::{
    Gap, History, View, floor,
    page::{cold_prev, revision},
    segment::{segments_after, uncovered},
    upkeep::changes_in,
};
use crate::{Io, error::Result, files::Pace};

impl History {
    /// The [held](Self::held) revisions that a crash would lose, oldest first: no file has them,
    /// and checkpoints do not wait for them.
    pub fn volatile(&self) -> Vec<Gap> {
        let (head, view) = (self.head(), self.view.load());
        let overdue = self.overdue().map(|span| span.through);
        let through = view.skipped.max(overdue.unwrap_or_default());
        self.only_in_memory(&view, Revision(0), through.min(head))
    }

    /// Writes the dropped revisions later than `after` that are still in memory, as long as that
    /// leaves `spare_bytes` free.
    pub fn rewrite_dropped(&self, after: Revision, spare_bytes: u64) -> Result<()> {
        // The weight in memory overstates the file, and is known without a pass over the changes.
        self.rewrite_while(after, Pace::Steady, |weight| {
            Ok(self.shelf.disk.available_bytes()? >= spare_bytes.saturating_add(weight))
        })
    }

    /// Writes a segment at a time, while `fits` accepts its weight in memory.
    pub(super) fn rewrite_while(
        &self,
        mut after: Revision,
        pace: Pace,
        fits: impl Fn(u64) -> Result<bool>,
    ) -> Result<()> {
        // The usual call has nothing to write, and must not wait for a seal.
        let head = self.head();
        if (self.next_to_rewrite(&self.view.load(), after, head)).is_none() {
            return Ok(());
        }
        let (mut upkeep, _io) = (self.upkeep.lock(), Io::Sealing.enter());
        loop {
            let (head, view) = (self.head(), self.view.load_full());
            let Some(span) = self.next_to_rewrite(&view, after, head) else {
                return Ok(());
            };
            let weight_through = |revision| view.tail.weight_through(revision);
            if !fits(weight_through(span.through) - weight_through(span.after))? {
                return Ok(());
            }
            let is_loading = self.values.is_loading();
            let changes: Vec<_> = changes_in(&view, span).collect();
            if !is_loading && let Some(last) = changes.iter().rfind(|it| cold_prev(it).is_some()) {
                // The loader has given these values up, so their revisions cannot be written.
                after = revision(last);
                continue;
            }
            // Retention by age needs segments' dates to be in the order of their revisions.
            let next = segments_after(&view.segments, span.through).first();
            let sealed_at = next.map(|segment| segment.sealed_at);
            self.add_segment(&mut upkeep, span, sealed_at, &changes, &[], pace)?;
            let (first, last) = (span.after.next(), span.through);
            tracing::info!(%first, %last, "the history of these revisions is on this node's disk again");
        }
    }

    fn next_to_rewrite(&self, view: &View, after: Revision, head: Revision) -> Option<Gap> {
        let dropped = self.only_in_memory(view, after, view.skipped.min(head));
        Some(self.first_segment_of(view, *dropped.first()?))
    }

    /// The retained revisions in `(after, through]` that the tail has and no segment has.
    pub(super) fn only_in_memory(
        &self,
        view: &View,
        after: Revision,
        through: Revision,
    ) -> Vec<Gap> {
        let after = after.max(view.tail.after()).max(floor(self.oldest()));
        uncovered(&view.segments, Gap { after, through })
    }
}
