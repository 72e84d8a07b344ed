//! A log and a data folder on different disks, of which one alone may go back in time.
//!
//! | What goes back | How | What is done about it |
//! |---|---|---|
//! | The log | Its disk is rolled back in place, or an old copy is put there | The data folder notes how far the log has been synced, which shows it |
//! | The data folder | The node ran on a bare mount point, and the volume is then mounted | Meanwhile the log keeps what that volume's checkpoint needs |

use tidewater_storage::StorageError;
use tidewater_wire::LogIndex;

use super::recovery::Recovery;
use crate::{
    Fatal,
    machine::{
        disk::log_reach::{Reach, is_note_original},
        store::Store,
    },
};

/// A data folder that so much has been written beside is taken for the real one.
const MOST_HELD_BYTES: u64 = 2 << 30;
pub(crate) const GONE_BACK: &str =
    "the log has gone back in time: the data folder has seen it longer";

impl Recovery {
    /// Sets up what the table above needs. A log that was rolled back is as doubtful as a copy.
    pub(crate) fn weigh_folders(&mut self) -> Result<(), Fatal> {
        let (store, identity) = (&self.store, self.store.identity());
        store.log_holds.hold_whole_log(identity.provisional);
        store.log_facts.record_sync(Reach::of(&self.log));
        let (term, last) = (self.log.hard_state().term, self.log.last());
        let (data, is_copy) = (&store.disks.data, self.recovered.copied);
        if identity.replica || !Reach::noted(data, store.id)?.shows_rollback(term, last) {
            return Ok(());
        }
        if identity.is_alone() && (!is_copy || is_note_original(data)?) {
            return Err(Fatal::NoPeerToRepair(GONE_BACK.into()));
        }
        if is_copy {
            return Ok(());
        }
        tracing::warn!("{GONE_BACK}, so a bare majority's word will not do");
        self.recovered.copied = true;
        Ok(Reach::BEYOND_ANY.save(data, store.id)?)
    }
}

impl Store {
    /// A copied log that has caught up is as good as its original.
    fn adopt_copy(&self) -> Result<(), Fatal> {
        let is_sound = self.view.status().is_some_and(|status| !status.recovering);
        if let Some(stamp) = self.log_facts.stamp_once_sound().filter(|_| is_sound) {
            stamp.save(&self.disks.log)?;
            self.log_facts.set_stamp_once_sound(None);
        }
        Ok(())
    }
}

/// Keeps the note of the log and the other small files up to date, and ends a hold on the log.
///
/// It must never wait for a peer: the note matters most while one is silent.
#[derive(Default)]
pub struct Notary {
    /// Without `--wal-dir`, the log is seldom on a disk of its own, and each checkpoint is enough.
    is_eager: bool,
    noted: Reach,
    checkpointed: LogIndex,
}

impl Notary {
    pub fn new(has_wal_dir: bool) -> Self {
        Self {
            is_eager: has_wal_dir,
            ..Self::default()
        }
    }

    /// Call about twice a second.
    pub fn step(&mut self, store: &Store) -> Result<(), Fatal> {
        // First, since a copy's note of its log may be from later than the log.
        self.note_log(store)?;
        store.adopt_copy()?;
        let is_current = store.view.status().is_some_and(|status| status.serving);
        Ok(store.save_identity(|identity| identity.incomplete &= !is_current)?)
    }

    fn note_log(&mut self, store: &Store) -> Result<(), StorageError> {
        // The status is read first, so that the reach is from no earlier than the end of recovery.
        let is_sound = store.view.status().is_some_and(|status| !status.recovering);
        let (reach, checkpointed) = (store.log_facts.reach(), store.checkpoint.index());
        let holds_log = store.log_holds.is_whole_log_held();
        let is_due =
            self.is_eager || self.noted == Reach::default() || checkpointed != self.checkpointed;
        if is_sound && is_due && reach != self.noted {
            reach.save(&store.disks.data, store.id)?;
            (self.noted, self.checkpointed) = (reach, checkpointed);
        }
        let held = store.log.bytes_after(store.log.base().index);
        if holds_log && held > MOST_HELD_BYTES.min(store.disks.log.available_bytes()?) {
            store.save_identity(|identity| identity.provisional = false)?;
            store.log_holds.hold_whole_log(false);
        }
        Ok(())
    }
}
