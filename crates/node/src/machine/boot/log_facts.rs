//! Facts about the Raft log that wait in memory until they are saved to a small file.

use parking_lot::Mutex;

use crate::machine::disk::{log_identity::Stamp, log_reach::Reach};

#[derive(Default)]
pub(crate) struct LogFacts {
    reach: Mutex<Reach>,
    stamp_once_sound: Mutex<Option<Stamp>>,
}

impl LogFacts {
    /// How far the log reached at its last sync.
    pub fn reach(&self) -> Reach {
        *self.reach.lock()
    }

    pub fn record_sync(&self, reach: Reach) {
        *self.reach.lock() = reach;
    }

    /// Whether the log is a copy that has kept its incarnation, and has no stamp of its own yet.
    pub fn is_unproven_copy(&self) -> bool {
        self.stamp_once_sound.lock().is_some()
    }

    /// The stamp to save for a copied log, once this node may vote again.
    pub(super) fn stamp_once_sound(&self) -> Option<Stamp> {
        self.stamp_once_sound.lock().clone()
    }

    pub(super) fn set_stamp_once_sound(&self, stamp: Option<Stamp>) {
        *self.stamp_once_sound.lock() = stamp;
    }
}
