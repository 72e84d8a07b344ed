//! Facts about the Raft log that wait in memory until they are saved to a small file.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::machine::disk::{
    log_identity::LogIdentity, log_reach::LogReach, whereabouts::Whereabouts,
};

#[derive(Default)]
pub(crate) struct LogFacts {
    reach: Mutex<LogReach>,
    stamp_once_sound: Mutex<Option<LogIdentity>>,
    is_marked_as_behind: AtomicBool,
    may_be_old: AtomicBool,
    new_whereabouts: Mutex<Option<Whereabouts>>,
}

impl LogFacts {
    /// How far the log reached at its last sync.
    pub fn reach(&self) -> LogReach {
        *self.reach.lock()
    }

    pub fn record_sync(&self, reach: LogReach) {
        *self.reach.lock() = reach;
    }

    /// Whether the log is a copy that has kept its incarnation, and has no stamp of its own yet.
    pub fn is_unproven_copy(&self) -> bool {
        self.stamp_once_sound.lock().is_some()
    }

    /// Whether the survey takes the log for an old copy, as it does beside a copied data folder.
    pub fn may_be_old(&self) -> bool {
        self.may_be_old.load(SeqCst)
    }

    pub(super) fn set_may_be_old(&self, may_be_old: bool) {
        self.may_be_old.store(may_be_old, SeqCst);
    }

    /// Whether the folders say that the log is incomplete, a copy or rolled back. The node answers no
    /// client until the [`Notary`](crate::machine::Notary) has recorded that it has caught up.
    pub fn is_marked_as_behind(&self) -> bool {
        self.is_marked_as_behind.load(SeqCst)
    }

    pub(super) fn set_marked_as_behind(&self, is_marked: bool) {
        self.is_marked_as_behind.store(is_marked, SeqCst);
    }

    /// Where the node runs, unless its folders already say that it has served there.
    pub fn new_whereabouts(&self) -> Option<Whereabouts> {
        self.new_whereabouts.lock().clone()
    }

    pub(super) fn set_new_whereabouts(&self, whereabouts: Option<Whereabouts>) {
        *self.new_whereabouts.lock() = whereabouts;
    }

    /// The stamp to save for a copied log, once this node may vote again.
    pub(super) fn stamp_once_sound(&self) -> Option<LogIdentity> {
        self.stamp_once_sound.lock().clone()
    }

    pub(super) fn set_stamp_once_sound(&self, stamp: Option<LogIdentity>) {
        *self.stamp_once_sound.lock() = stamp;
    }
}
