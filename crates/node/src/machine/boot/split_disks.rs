//! A log and a data folder on different disks, of which one alone may go back in time.
//!
//! | What goes back | How | What is done about it |
//! |---|---|---|
//! | The log | Its disk is rolled back in place, or an old copy is put there | The data folder notes how far the log has been synced, which shows it |
//! | The data folder | The node ran on a bare mount point, and the volume is then mounted | Meanwhile the log keeps what that volume's checkpoint needs |

use std::sync::Arc;

use bytes::Buf;
use tidewater_storage::{
    Birthmark, Disk, Log, Position, StorageError, read_small_file, write_birthmarked_file,
};
use tidewater_wire::{LogIndex, NodeId, Term};

use super::recovery::Recovery;
use crate::Fatal;
use crate::machine::store::Store;

const FILE: &str = "log-reach";
/// A data folder that so much has been written beside is taken for the real one.
const MOST_HELD_BYTES: u64 = 2 << 30;
pub(crate) const GONE_BACK: &str =
    "the log has gone back in time: the data folder has seen it longer";

/// What a log never goes back on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Reach {
    pub(crate) term: Term,
    committed: LogIndex,
    /// The last entry, if it is of `term`. Only a later term's leader can take it away, and it may be
    /// committed long before a quiet log says so.
    tip: LogIndex,
}

/// The incarnation, its [`Reach`], and the birthmark of the file itself. Zeroes for what is missing.
fn read_note(data: &Arc<dyn Disk>) -> Result<[u64; 6], StorageError> {
    let bytes = match read_small_file(data, FILE) {
        Err(StorageError::Damaged { .. }) => Vec::new(),
        read => read?.unwrap_or_default(),
    };
    let mut fields = &bytes[..];
    Ok([(); 6].map(|()| fields.try_get_u64_le().unwrap_or(0)))
}

/// A copy of the note may have been made later than a copy of the log.
fn is_note_original(data: &Arc<dyn Disk>) -> Result<bool, StorageError> {
    let [.., inode, born] = read_note(data)?;
    let written = Birthmark { inode, born };
    Ok(written != Birthmark::default() && data.open(FILE)?.birthmark()?.matches(written))
}

impl Reach {
    /// Keeps a log that was rolled back from passing for sound at a later start, half repaired.
    const BEYOND_ANY: Self = Self {
        term: Term(u64::MAX),
        committed: LogIndex(u64::MAX),
        tip: LogIndex(u64::MAX),
    };

    pub(crate) fn of(log: &Log) -> Self {
        let (state, last) = (log.hard_state(), log.last());
        Self {
            term: state.term,
            committed: state.commit.min(last.index),
            tip: Some(last.index)
                .filter(|_| last.term == state.term)
                .unwrap_or_default(),
        }
    }

    /// The default, unless the data folder has a note of this incarnation.
    pub(crate) fn noted(data: &Arc<dyn Disk>, incarnation: NodeId) -> Result<Self, StorageError> {
        let [id, term, committed, tip, ..] = read_note(data)?;
        let noted = (NodeId(id) == incarnation).then_some(Self {
            term: Term(term),
            committed: LogIndex(committed),
            tip: LogIndex(tip),
        });
        Ok(noted.unwrap_or_default())
    }

    /// Whether the log that this is a note of has gone back, if it now ends there.
    pub(crate) fn shows_rollback(self, term: Term, last: Position) -> bool {
        let lacks_tip = self.tip.0 > 0 && (last.term, last.index) < (self.term, self.tip);
        term < self.term || last.index < self.committed || (term == self.term && lacks_tip)
    }
}

impl Recovery {
    /// Sets up what the table above needs. A log that was rolled back is as doubtful as a copy.
    pub(crate) fn weigh_folders(&mut self) -> Result<(), Fatal> {
        let (store, identity) = (&self.store, self.store.identity());
        store.notes().holds_log = identity.provisional;
        store.notes().reach = Reach::of(&self.log);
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
        Ok(store.note_reach(Reach::BEYOND_ANY)?)
    }
}

impl Store {
    /// A copied log that has caught up is as good as its original.
    fn adopt_copy(&self) -> Result<(), Fatal> {
        let notes = self.notes();
        let is_sound = notes.status.is_some_and(|status| !status.recovering);
        if let Some(stamp) = notes.stamp_once_sound.clone().filter(|_| is_sound) {
            drop(notes);
            stamp.save(&self.disks.log)?;
            self.notes().stamp_once_sound = None;
        }
        Ok(())
    }

    fn note_reach(&self, reach: Reach) -> Result<(), StorageError> {
        let (term, committed, tip) = (reach.term.0, reach.committed.0, reach.tip.0);
        write_birthmarked_file(&self.disks.data, FILE, |Birthmark { inode, born }| {
            let fields = [self.id.0, term, committed, tip, inode, born];
            fields.map(u64::to_le_bytes).concat()
        })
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
        let is_current = store.notes().status.is_some_and(|status| status.serving);
        Ok(store.save_identity(|identity| identity.incomplete &= !is_current)?)
    }

    fn note_log(&mut self, store: &Store) -> Result<(), StorageError> {
        let notes = store.notes();
        let is_sound = notes.status.is_some_and(|status| !status.recovering);
        let (reach, checkpointed, holds_log) = (notes.reach, notes.checkpointed, notes.holds_log);
        drop(notes);
        let is_due =
            self.is_eager || self.noted == Reach::default() || checkpointed != self.checkpointed;
        if is_sound && is_due && reach != self.noted {
            store.note_reach(reach)?;
            (self.noted, self.checkpointed) = (reach, checkpointed);
        }
        let held = store.log.bytes_after(store.log.base().index);
        if holds_log && held > MOST_HELD_BYTES.min(store.disks.log.available_bytes()?) {
            store.save_identity(|identity| identity.provisional = false)?;
            store.notes().holds_log = false;
        }
        Ok(())
    }
}
