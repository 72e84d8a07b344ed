//! What a node's jobs share.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use tidewater_consensus::{Entry, Membership, Position};
use tidewater_state::{Auth, Record, State};
use tidewater_storage::{History, HistoryOptions, LogOptions, LogReader, StorageError};
use tidewater_wire::{ClusterId, LogIndex, NodeId};

use super::{
    boot::{identity::Identity, recovery::Disks},
    checkpoint::{
        files::{Contents, Shelf},
        image::{Image, Point},
    },
    commit::log,
};

/// Longer than an ordinary entry takes.
const CAPTURE_PATIENCE: Duration = Duration::from_millis(20);

/// Locks are taken in the order of the fields.
pub struct Store {
    /// The incarnation, by which peers and the membership know this node.
    pub id: NodeId,
    /// The id that operators and clients see.
    pub member: NodeId,
    pub cluster: ClusterId,
    pub tuning: Tuning,
    /// A peer's checkpoint that is the newest on the shelf, and that consensus has delivered or
    /// passed. Apply may skip to it, and holds this meanwhile so that no other takes its place.
    pub(crate) shortcut: Mutex<Option<Position>>,
    /// Held for the whole of an entry, so that whoever holds it sees the state between two.
    pub(crate) point: Mutex<Point>,
    pub(crate) state: RwLock<State>,
    /// A copy of the state's access rules, replaced before anything that follows a change to them
    /// can be seen.
    pub auth: ArcSwap<Auth>,
    /// As it is on disk. Held while it is being replaced there.
    pub(crate) saved_identity: Mutex<Identity>,
    pub(crate) notes: Mutex<Notes>,
    pub history: Arc<History>,
    pub log: LogReader,
    pub(crate) shelf: Shelf,
    pub(crate) disks: Disks,
    pub(crate) short_of_space: AtomicBool,
}

/// Small facts, behind a lock that is never held for long.
#[derive(Default)]
pub(crate) struct Notes {
    pub withdrawals: super::commit::withdrawals::Withdrawals,
    pub applied: LogIndex,
    pub work: u64,
    /// The newest heard of, which may be ahead of what has been applied.
    pub membership: Membership,
    /// The state's hash after each of the latest entries, ending with `applied`.
    pub hashes: VecDeque<u64>,
    pub checkpointed: LogIndex,
    /// The work that the newest checkpoint covers.
    pub covered_work: u64,
    /// Whether one is due, and has had its turn.
    pub checkpoint_is_late: bool,
    pub(crate) fleet_size: super::checkpoint::schedule::FleetSize,
    pub checkpoint_bytes: u64,
    pub(crate) room: super::space::ballast::Room,
    pub(crate) contents: Contents,
    /// Until every value has been written anew.
    pub checkpoint_is_damaged: bool,
    /// It was set aside at the start, only because a read failed.
    pub checkpoint_is_unreadable: bool,
    /// A damaged value that apply cannot go on without.
    pub apply_awaits: Option<Record>,
    /// Peers have compacted that value away, so only a snapshot gets apply past it.
    pub needs_snapshot: bool,
    /// How far this node's own log could take apply, when consensus last asked for a snapshot.
    pub replayable: LogIndex,
    /// The oldest snapshot of which a chunk was sent since the trimmer last looked.
    pub snapshot_served: Option<LogIndex>,
    /// Whether a caller is fetching history.
    pub history_is_lent: bool,
    pub(crate) arrival: super::history::arrival::Arrival,
    pub status: Option<tidewater_consensus::Status>,
    /// As of the log's last sync.
    pub reach: super::boot::split_disks::Reach,
    /// See [`Identity::provisional`].
    pub holds_log: bool,
    /// Another cluster has dialled this node as one of its members.
    pub is_claimed: bool,
    /// Of a copied log that has kept its incarnation.
    pub stamp_once_sound: Option<super::boot::log_identity::Stamp>,
}

/// Sizes that no operator needs to change. Tests shrink them to reach them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The replay work between checkpoints, in the nanoseconds that reading the log from an
    /// ordinary disk and applying it are reckoned to take.
    pub checkpoint_work: u64,
    /// Counts each write as this share of `checkpoint_work`, at least.
    pub checkpoint_writes: Option<u64>,
    /// The least log kept for a peer that is briefly away.
    pub log_bytes: u64,
    /// With less free space than this, writes that add data are refused.
    pub reserve_bytes: u64,
    /// Leases and keys whose end may be in the log at once. The default is about 35 ms of a quick core.
    pub expiry_window: usize,
    pub load_threads: usize,
    /// At a start. A sync of a file that needs none still waits for the device, and those waits overlap.
    pub sync_threads: usize,
    pub log: LogOptions,
    pub history: HistoryOptions,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            checkpoint_work: 400_000_000,
            checkpoint_writes: None,
            log_bytes: 64 << 20,
            reserve_bytes: 32 << 20,
            expiry_window: 32_768,
            load_threads: std::thread::available_parallelism()
                .map_or(1, |cores| cores.get().min(8)),
            sync_threads: 32,
            log: LogOptions::default(),
            history: HistoryOptions::default(),
        }
    }
}

impl Store {
    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    pub fn try_state(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.state.try_read()
    }

    /// The state as of the last whole entry. It shares its memory with the live one.
    pub fn capture(&self) -> Image {
        self.capture_at(&self.point.lock())
    }

    /// The same, unless it may hold values that are not loaded yet.
    pub fn capture_whole(&self) -> Option<Image> {
        self.capture_whole_at(&self.point.lock())
    }

    /// The same, unless apply is in the middle of a long entry.
    pub fn try_capture_whole(&self) -> Option<Image> {
        let point = self.point.try_lock_for(CAPTURE_PATIENCE)?;
        self.capture_whole_at(&point)
    }

    fn capture_whole_at(&self, point: &Point) -> Option<Image> {
        (!self.history.values().is_loading()).then(|| self.capture_at(point))
    }

    fn capture_at(&self, point: &Point) -> Image {
        Image {
            state: self.state().clone(),
            point: point.clone(),
        }
    }

    pub(crate) fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    pub fn applied(&self) -> LogIndex {
        self.notes().applied
    }

    pub fn membership(&self) -> Membership {
        self.notes().membership.clone()
    }

    /// Adopts a committed membership, unless a newer one is known.
    pub fn learn(&self, membership: &Membership) {
        let known = &mut self.notes().membership;
        if membership.version > known.version {
            known.clone_from(membership);
        }
    }

    /// The other voters, starting at a different one on each node.
    pub(crate) fn other_voters(&self) -> Vec<NodeId> {
        let mut voters: Vec<_> = self
            .notes()
            .membership
            .voters()
            .filter(|id| *id != self.id)
            .collect();
        let after_us = voters.partition_point(|id| *id < self.id);
        voters.rotate_left(after_us);
        voters
    }

    pub fn identity(&self) -> Identity {
        let saved = self.saved_identity.lock().clone();
        Identity {
            membership: self.membership(),
            ..saved
        }
    }

    /// Saves the identity with the newest membership and with `change`, if either is news.
    pub(crate) fn save_identity(
        &self,
        change: impl FnOnce(&mut Identity),
    ) -> Result<(), StorageError> {
        let mut saved = self.saved_identity.lock();
        let mut identity = Identity {
            membership: self.membership(),
            ..saved.clone()
        };
        change(&mut identity);
        if identity != *saved {
            identity.save(&self.disks.data)?;
            *saved = identity;
        }
        Ok(())
    }

    /// Answers [`Output::Fetch`](tidewater_consensus::Output::Fetch). Entries that have gone bad
    /// since start-up are as good as trimmed if they were for a peer, which then gets a snapshot.
    pub fn fetch(
        &self,
        from: LogIndex,
        through: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, StorageError> {
        match log::read(&self.log, from, through, max_bytes) {
            Err(error) if from <= self.applied() => {
                tracing::warn!(%error, "cannot read old log entries for a peer");
                Ok(Vec::new())
            }
            result => result,
        }
    }

    /// As of the last [`measure_space`](Self::measure_space).
    pub fn is_short_of_space(&self) -> bool {
        self.short_of_space.load(Relaxed)
    }

    /// Call a few times a second.
    pub fn measure_space(&self) -> Result<(), StorageError> {
        let for_data = self.disks.data.available_bytes()?;
        let free = for_data.min(self.disks.log.available_bytes()?);
        let short = for_data < self.claim_room()? || free < self.tuning.reserve_bytes;
        match (self.short_of_space.swap(short, Relaxed), short) {
            (false, true) => tracing::error!(
                free,
                "the disk is full: refusing writes until there is room"
            ),
            (true, false) => tracing::info!(free, "the disk has room again: accepting writes"),
            _ => {}
        }
        Ok(())
    }
}
