//! Forgetting the segments that are ahead of the checkpoint, for a log that may be an old one.
//!
//! Replay trusts such segments to hold the changes that it is about to make. An old log may go on with
//! other changes at those revisions, once the operator has accepted a loss.

use super::{Gap, History, segment::Segment};
use crate::{error::Result, files};

impl History {
    /// Sets aside all that is sealed beyond the head. Call it before replay.
    pub fn cut_at_head(&self) -> Result<()> {
        let (mut upkeep, head) = (self.upkeep.lock(), self.head());
        let is_ahead = |segment: &Segment| segment.through > head;
        let segments = self.view.load().segments.clone();
        let (mut ahead, kept): (Vec<_>, Vec<_>) = segments.iter().copied().partition(is_ahead);
        self.update(|view| view.segments = kept[..].into());
        let mut condemned = self.condemned.lock();
        let replaced = condemned.extract_if(.., |file| is_ahead(&file.segment));
        ahead.extend(replaced.map(|file| file.segment));
        drop(condemned);
        for segment in ahead {
            if segment.after < head {
                let (after, mut changes) = (segment.after, Vec::new());
                let (span, date) = (
                    Gap {
                        after,
                        through: head,
                    },
                    Some(segment.sealed_at),
                );
                let kept = (self.read_whole(&segment, &mut changes))
                    .and_then(|()| self.fill(&mut upkeep, span, date, &changes));
                if let Err(error) = kept {
                    tracing::warn!(%error, "the start of a history segment is left as a gap");
                }
            }
            self.shelf.close(&segment);
            files::set_aside(&*self.shelf.disk, &segment.name())?;
        }
        self.shelf.disk.sync_folder()
    }

    /// Removes what [`cut_at_head`](Self::cut_at_head) has set aside. Call it once the log has caught up.
    pub fn remove_what_was_cut(&self) -> Result<()> {
        files::remove_set_aside(&*self.shelf.disk)
    }
}
