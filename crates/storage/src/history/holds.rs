//! Keeps compacted history for the lists that are still being read from it.

use std::{sync::Arc, time::Duration};

use tidewater_wire::Revision;

use super::History;

/// Holds lengthen a compaction's grace at most so many times: to ten minutes by default.
const MOST_GRACES: u32 = 40;

/// Keeps the changes after a revision until it is dropped, unless the disk needs the room.
#[derive(Debug)]
#[must_use]
pub struct Hold {
    _after: Arc<Revision>,
}

impl History {
    /// It does not bring back what a compaction has already taken.
    pub fn hold(&self, after: Revision) -> Hold {
        let after = Arc::new(after);
        self.holds.lock().push(Arc::downgrade(&after));
        Hold { _after: after }
    }

    /// Says whether the changes up to a floor may go, so long after their compaction.
    pub(super) fn grace_rule(&self) -> impl Fn(Revision, Duration) -> bool + use<> {
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        let held = holds.iter().filter_map(|hold| Some(*hold.upgrade()?)).min();
        let grace = self.options.compaction_grace;
        move |floor, age| match held.is_some_and(|after| after < floor) {
            true => age >= grace.saturating_mul(MOST_GRACES),
            false => age >= grace,
        }
    }
}
