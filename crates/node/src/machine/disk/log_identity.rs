//! Records which cluster and Raft id own this log, so that a copied or foreign log is detected.
//!
//! The [`LogOwner`] is in the file `stamp`, which can be read without opening the log, and again in
//! every frame, which ties them to the entries. The file is written first. It also records the
//! birthmark of an empty file that is never replaced, and that a copy of the folder does not share.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use prost::Message;
use tidewater_storage::{
    Birthmark, Disk, HardState, Log, StorageError, read_small_file, write_small_file,
};
use tidewater_wire::planted::Bug;
use tidewater_wire::{ClusterId, NodeId, Term};

use super::identity::Identity;
use crate::Fatal;

pub(crate) const FILE: &str = "stamp";
pub(crate) const WITNESS: &str = "birthmark";
/// What comes before the names in a frame's opaque bytes.
pub(crate) const POLLED_BYTES: usize = size_of::<u64>();
/// Where the names end. The count of writes and the survey's state follow, from format 4 on.
pub(crate) const NAMES_END: usize = POLLED_BYTES + 4 * size_of::<u64>();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogOwner {
    pub incarnation: NodeId,
    pub member: NodeId,
    /// These two are zero until the log has become part of a cluster.
    pub cluster: ClusterId,
    pub lineage: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogIdentity {
    pub names: LogOwner,
    pub birthmark: Birthmark,
    /// The same file's [change time](tidewater_storage::DiskFile::change_time).
    pub changed: Option<u64>,
    /// The one founding record that this log has agreed to, while that founding is unfinished.
    pub record: Option<Identity>,
}

#[derive(Message)]
struct Encoded {
    #[prost(bytes, tag = "1")]
    names: Vec<u8>,
    #[prost(uint64, tag = "2")]
    inode: u64,
    #[prost(uint64, tag = "3")]
    born: u64,
    #[prost(bytes, optional, tag = "4")]
    record: Option<Vec<u8>>,
    #[prost(uint64, optional, tag = "5")]
    changed: Option<u64>,
}

impl LogOwner {
    pub fn of(identity: &Identity, incarnation: NodeId) -> Self {
        Self {
            incarnation,
            member: identity.id,
            cluster: identity.cluster,
            lineage: identity.membership.lineage,
        }
    }

    /// `None` for a new log, and for one of format 1.
    pub fn in_frames(log: &Log) -> Option<Self> {
        Self::in_state(log.hard_state())
    }

    pub fn in_state(state: &HardState) -> Option<Self> {
        Self::decode(state.floor.get(POLLED_BYTES..)?)
    }

    /// Puts them in this and every later frame. A new incarnation has lost nothing.
    pub fn write_to(self, log: &mut Log) -> Result<(), StorageError> {
        let polled = polled_term(log.hard_state()).0.to_le_bytes();
        let is_same = Self::in_frames(log).is_some_and(|old| old.incarnation == self.incarnation);
        let kept = log.hard_state().floor.get(NAMES_END..).filter(|_| is_same);
        let floor = [&polled[..], &self.encode(), kept.unwrap_or_default()].concat();
        log.set_hard_state(HardState {
            floor: Bytes::from(floor),
            lost_entries: false,
            ..log.hard_state().clone()
        });
        log.sync()
    }

    pub fn is_enrolled(self) -> bool {
        self.cluster != ClusterId::default()
    }

    pub fn is_foreign_to(self, identity: &Identity) -> bool {
        self.is_enrolled()
            && !Bug::IgnoredLineage.is_planted()
            && (self.cluster != identity.cluster || identity.membership.is_foreign(self.lineage))
    }

    fn encode(self) -> Vec<u8> {
        let numbers = [
            self.incarnation.0,
            self.member.0,
            self.cluster.0,
            self.lineage,
        ];
        numbers.into_iter().flat_map(u64::to_le_bytes).collect()
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut next = || bytes.try_get_u64_le().ok();
        Some(Self {
            incarnation: NodeId(next()?),
            member: NodeId(next()?),
            cluster: ClusterId(next()?),
            lineage: next()?,
        })
    }
}

impl LogIdentity {
    /// For the log that is in this folder now.
    pub fn new(names: LogOwner, disk: &Arc<dyn Disk>) -> Result<Self, StorageError> {
        let witness = match disk.open(WITNESS) {
            Err(StorageError::NotFound(_)) => {
                let file = disk.create(WITNESS)?;
                file.sync()?;
                disk.sync_folder()?;
                file
            }
            opened => opened?,
        };
        Ok(Self {
            names,
            birthmark: witness.birthmark()?,
            changed: witness.settle_change_time()?,
            record: None,
        })
    }

    /// Whether another folder may hold this log too, or a later state of it.
    pub fn is_copied(&self, disk: &Arc<dyn Disk>) -> Result<bool, StorageError> {
        let Some(found) = log_birthmark(disk)? else {
            return Ok(true);
        };
        let is_unchanged =
            self.changed.is_some() && self.changed == disk.open(WITNESS)?.change_time()?;
        Ok(!(found.matches(self.birthmark) || is_unchanged))
    }

    /// `None` if the file is missing or damaged.
    pub fn load(disk: &Arc<dyn Disk>) -> Result<Option<Self>, Fatal> {
        let bytes = match read_small_file(disk, FILE) {
            Ok(Some(bytes)) => bytes,
            Ok(None) | Err(StorageError::Damaged { .. }) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let encoded =
            Encoded::decode(&bytes[..]).map_err(|error| Fatal::unreadable(FILE, error))?;
        Ok(Some(Self {
            names: LogOwner::decode(&encoded.names)
                .ok_or(Fatal::unreadable(FILE, "it is short"))?,
            birthmark: Birthmark {
                inode: encoded.inode,
                born: encoded.born,
            },
            changed: encoded.changed,
            record: encoded
                .record
                .as_deref()
                .map(Identity::decode)
                .transpose()?,
        }))
    }

    pub fn save(&self, disk: &Arc<dyn Disk>) -> Result<(), StorageError> {
        let encoded = Encoded {
            names: self.names.encode(),
            inode: self.birthmark.inode,
            born: self.birthmark.born,
            changed: self.changed,
            record: self.record.as_ref().map(Identity::encode),
        };
        write_small_file(disk, FILE, &encoded.encode_to_vec())
    }
}

/// The pre-vote term, which a frame's opaque bytes begin with.
pub(crate) fn polled_term(state: &HardState) -> Term {
    Term((&state.floor[..]).try_get_u64_le().unwrap_or(0))
}

/// The birthmark that tells the log in this folder from its copies. `None` if it was never stamped.
pub(super) fn log_birthmark(disk: &Arc<dyn Disk>) -> Result<Option<Birthmark>, StorageError> {
    match disk.open(WITNESS) {
        Err(StorageError::NotFound(_)) => Ok(None),
        opened => opened?.birthmark().map(Some),
    }
}
