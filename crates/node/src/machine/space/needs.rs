//! The one measure of a full data disk: the size of the next checkpoint.
//!
//! Only a checkpoint frees the log or a deleted value, so whatever else writes stops short of its room:
//!
//! ```text
//! free   0 ...... the checkpoint ...... + a quarter of the reserve ...... + another quarter
//!                                       the log and history stop          puts and merges stop
//! ```
//!
//! All but the log also leave the room of a ballast that is yet to be written.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::AcqRel},
};

use crate::machine::{checkpoint::growth::Growth, store::Store};

/// All figures are in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// Of the last checkpoint.
    index: u64,
    pub growth: Growth,
    /// The log that apply has yet to count.
    unapplied: u64,
    missing_ballast: u64,
    reserve: u64,
}

impl Needs {
    /// The most that a checkpoint of the applied entries should take.
    pub fn checkpoint(self) -> u64 {
        self.index + self.growth.index_bytes + self.growth.run_bytes
    }

    pub fn left_by_log(self) -> u64 {
        self.index + self.growth.room_bytes() + self.unapplied + self.reserve / 4
    }

    pub fn left_by_history(self) -> u64 {
        self.left_by_log() + self.missing_ballast
    }

    pub fn left_by_puts(self) -> u64 {
        self.reserve.max(self.left_by_history() + self.reserve / 4)
    }

    /// Without what a checkpoint is about to settle. Up to `lasting` bytes make none due.
    pub fn at_rest(self, lasting: u64) -> Self {
        Self {
            growth: Growth::default(),
            unapplied: lasting.min(self.growth.room_bytes() + self.unapplied),
            ..self
        }
    }
}

/// Room for the values that a proposal keeps, held until apply has counted them.
pub(crate) struct KeptRoom {
    all_held: Arc<AtomicU64>,
    bytes: u64,
}

impl KeptRoom {
    /// Every member admits such puts by itself, so each may give out only its share of the room.
    pub fn take(store: &Store, bytes: u64) -> Option<Self> {
        // Read first: apply counts a proposal's values before their room is given back.
        let held = store.space.kept_bytes.fetch_add(bytes, AcqRel) + bytes;
        let room = Self {
            all_held: store.space.kept_bytes.clone(),
            bytes,
        };
        let members = store.view.with_membership(|it| it.members.len().max(1));
        let needed = store.needs().left_by_puts() + held * members as u64;
        // Read last, and afresh: a checkpoint that has just ended is no longer among the needs.
        let free = store.disks.data.available_bytes().ok()?;
        (needed <= free).then_some(room)
    }
}

impl Drop for KeptRoom {
    fn drop(&mut self) {
        self.all_held.fetch_sub(self.bytes, AcqRel);
    }
}

impl Store {
    /// It waits neither for the disk nor for apply.
    pub(crate) fn needs(&self) -> Needs {
        let live = self.try_state().map(|state| state.live_bytes());
        let mut usage = self.space.usage.lock();
        usage.live_bytes = live.unwrap_or(usage.live_bytes);
        let (live, missing_ballast) = (usage.live_bytes, usage.missing_ballast_bytes);
        drop(usage);
        // Bytes pass from each of these figures to the next, so in this order none are missed.
        let counted = self.applied().max(self.checkpoint.index());
        let unapplied = self.log.bytes_after(counted).min(live);
        let growth = self.apply.growth();
        Needs {
            index: self.checkpoint.summary().index_bytes,
            growth: Growth {
                run_bytes: growth.run_bytes.min(live),
                index_bytes: growth.index_bytes.min(live),
            },
            unapplied,
            missing_ballast,
            reserve: self.tuning.reserve_bytes,
        }
    }
}
