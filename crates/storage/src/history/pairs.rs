//! Seals two segments at once, while that many are due.
//!
//! One thread seals about a million changes a second, and a large fleet's expiry makes more. Either
//! file may become durable first. If only the later one does, the earlier revisions are still in the
//! tail or come back with replay, and they are the next to be sealed.

use tidewater_state::Change;
use tidewater_wire::Revision;

use super::{
    Gap, History,
    page::cold_prev,
    segment::Segment,
    upkeep::{Upkeep, changes_in, unsealed},
};
use crate::{Io, error::Result, files::Pace};

/// Runs two jobs, at once or in any order, and returns when both have ended.
pub type RunBoth = fn(&mut (dyn FnMut() + Send), &mut (dyn FnMut() + Send));

/// Free space that a pair must leave, in segments. A fuller disk gets one careful seal at a time.
const SPARE_SEGMENTS: u64 = 2;

impl History {
    /// Writes the oldest unsealed changes up to `through` as two segments. False if they do not make
    /// two, or need the care of a single seal.
    pub(super) fn seal_pair(
        &self,
        upkeep: &mut Upkeep,
        through: Revision,
        pace: Pace,
    ) -> Result<bool> {
        let Some(run_both) = self.options.run_both else {
            return Ok(false);
        };
        let Some(spans) = self.next_pair(through)? else {
            return Ok(false);
        };
        let view = self.view.load_full();
        let write = |segment: Segment| {
            let _io = Io::Sealing.enter();
            let changes: Vec<&Change> = changes_in(&view, segment.span()).collect();
            // A stub that is left after the load has lost its value.
            if changes.iter().any(|change| cold_prev(change).is_some()) {
                return Ok(None);
            }
            self.write_segment(segment, &changes, pace).map(Some)
        };
        let [earlier, later] = spans.map(|span| {
            let segment = self.next_segment(upkeep, span, None);
            upkeep.next_serial += 1;
            segment
        });
        let (mut first, mut second) = (Ok(None), Ok(None));
        run_both(&mut || first = write(earlier), &mut || {
            second = write(later)
        });
        for written in [&first, &second] {
            if let Ok(Some(segment)) = written {
                self.condemn(&[], Some(*segment));
            }
        }
        let has_advanced = first?.is_some();
        second.map(|_| has_advanced)
    }

    fn next_pair(&self, through: Revision) -> Result<Option<[Gap; 2]>> {
        let unsealed_weight = self.unsealed_weight();
        let (head, view) = (self.head(), self.view.load_full());
        let Some(all) = unsealed(&view, through.min(head)) else {
            return Ok(None);
        };
        let earlier = self.first_segment_of(&view, all);
        let later = self.first_segment_of(
            &view,
            Gap {
                after: earlier.through,
                ..all
            },
        );
        let segment_bytes = self.options.segment_bytes;
        let is_due = unsealed_weight >= 2 * segment_bytes && later.after < later.through;
        let is_possible = is_due
            && !self.values.is_loading()
            && self.shelf.disk.available_bytes()?
                >= unsealed_weight + SPARE_SEGMENTS * segment_bytes;
        Ok(is_possible.then_some([earlier, later]))
    }
}
