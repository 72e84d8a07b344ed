//! Keeps compacted history for the lists that are still being read from it.

use std::{sync::Arc, time::Duration};

use tidewater_wire::Revision;

use super::{History, floor};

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
        let mut holds = self.holds.lock();
        // An edge's history has no upkeep that would forget those that were dropped.
        if holds.len() == holds.capacity() {
            holds.retain(|hold| hold.strong_count() > 0);
        }
        holds.push(Arc::downgrade(&after));
        Hold { _after: after }
    }

    /// Says whether the changes up to a floor may go, so long after their compaction.
    pub(super) fn grace_rule(&self) -> impl Fn(Revision, Duration) -> bool + use<> {
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        let held = holds.iter().filter_map(|hold| Some(*hold.upgrade()?)).min();
        drop(holds);
        let held = held.filter(|_| self.can_afford_holds());
        let grace = self.options.compaction_grace;
        move |floor, age| match held.is_some_and(|after| after < floor) {
            true => age >= grace.saturating_mul(MOST_GRACES),
            false => age >= grace,
        }
    }

    /// Compacted history is outside the budget, so it may take only as much as it leaves free.
    fn can_afford_holds(&self) -> bool {
        let (view, floor) = (self.view.load(), floor(self.oldest()));
        let compacted = view.segments.iter().take_while(|it| it.through <= floor);
        let bytes: u64 = compacted.map(|segment| segment.bytes).sum();
        bytes == 0 || (self.shelf.disk.available_bytes()).is_ok_and(|free| bytes <= free)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_forgets_the_holds_of_finished_lists() {
        let history = History::partial(1 << 20, Arc::default());
        let _running = history.hold(Revision(1));
        (2..1000).for_each(|after| drop(history.hold(Revision(after))));
        assert!(history.holds.lock().len() < 10);
        assert!(!history.grace_rule()(
            Revision(2),
            history.options.compaction_grace
        ));
    }
}
