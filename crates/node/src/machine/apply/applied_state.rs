//! The replicated state, how far apply has come, and what it is waiting for.
//!
//! Only apply changes the state's contents. Other jobs signal it here when a damaged value holds it up:
//!
//! | Step | Job | Calls |
//! |---|---|---|
//! | An entry needs the value | apply | `set_awaited_value` |
//! | Peers have compacted it away | loader | `request_snapshot` |
//! | A snapshot is fetched | checkpointer | `take_snapshot_request` |
//! | Consensus has seen the snapshot | driver | `allow_skip_to` |

use std::{collections::VecDeque, sync::Arc};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidewater_consensus::Position;
use tidewater_state::{Auth, Record, State, coverage::Bearings};
use tidewater_wire::LogIndex;

use super::state_lock::StateLock;
use crate::machine::checkpoint::{
    fleet_size::FleetSize,
    growth::Growth,
    image::{Image, Point},
};

/// How many state hashes are kept for peers to compare: over ten seconds' worth at the busiest.
const HASHES_KEPT: usize = 1 << 15;

/// Locks are taken in the order of the fields.
pub struct AppliedState {
    /// A peer's snapshot that is the newest checkpoint, and that consensus has delivered or passed.
    /// Apply may skip to it, and holds this lock meanwhile so that no other takes its place.
    pub(super) skip_target: Mutex<Option<Position>>,
    /// Locked for the whole of an entry, so that whoever holds it sees the state between two.
    pub(crate) point: Mutex<Point>,
    pub(crate) state: StateLock,
    /// A copy of the state's access rules, replaced before anything that follows a change to them
    /// can be seen.
    pub auth: ArcSwap<Auth>,
    progress: Mutex<Progress>,
}

/// What other threads may read without waiting for a long entry.
#[derive(Default)]
struct Progress {
    index: LogIndex,
    bearings: Arc<Bearings>,
    work: u64,
    /// The state's hash after each of the latest entries, ending with `index`.
    hashes: VecDeque<u64>,
    fleet_size: FleetSize,
    /// Since the newest checkpoint.
    growth: Growth,
    awaited_value: Option<Record>,
    needs_snapshot: bool,
    /// How far this node's own log could take apply, when consensus last asked for a snapshot.
    replayable: LogIndex,
}

impl AppliedState {
    pub fn new(Image { point, state }: Image) -> Self {
        let mut progress = Progress::default();
        progress.jump_to(&point, &state);
        Self {
            skip_target: Mutex::default(),
            point: Mutex::new(point),
            auth: Arc::new(state.auth().clone()).into(),
            state: StateLock::new(state),
            progress: Mutex::new(progress),
        }
    }

    /// The index of the last entry applied.
    pub fn index(&self) -> LogIndex {
        self.progress.lock().index
    }

    /// That index, and the state's bearings after it.
    pub fn bearings(&self) -> (LogIndex, Arc<Bearings>) {
        let progress = self.progress.lock();
        (progress.index, Arc::clone(&progress.bearings))
    }

    /// The replay work of all the entries applied, in reckoned nanoseconds.
    pub fn work(&self) -> u64 {
        self.progress.lock().work
    }

    /// What the entries after the newest checkpoint add to the next.
    pub(crate) fn growth(&self) -> Growth {
        self.progress.lock().growth
    }

    /// Call once a checkpoint at `index` is published, with the growth from just before it began.
    pub(crate) fn cover(&self, index: LogIndex, covered: Growth) {
        let mut progress = self.progress.lock();
        progress.growth = match progress.index <= index {
            true => Growth::default(),
            false => progress.growth.minus(covered),
        };
    }

    /// The most leases that the state has lately held.
    pub fn fleet_size(&self) -> u64 {
        self.progress.lock().fleet_size.leases()
    }

    /// The state's hash as of a recent entry.
    pub fn hash_at(&self, index: LogIndex) -> Option<u64> {
        let progress = self.progress.lock();
        let age = usize::try_from(progress.index.0.checked_sub(index.0)?).ok()?;
        progress.hashes.iter().nth_back(age).copied()
    }

    /// Publishes that the next entry has been applied. The caller still holds the lock on `point`.
    pub(super) fn record_entry(&self, point: &Point, state: &State, growth: Growth) {
        let (hash, bearings) = (state.hash(), Arc::new(state.bearings()));
        let mut progress = self.progress.lock();
        progress.bearings = bearings;
        (progress.index, progress.work) = (point.position.index, point.work);
        progress.growth = progress.growth.plus(growth);
        progress.fleet_size.note(state.lease_count(), point.work);
        if progress.hashes.len() == HASHES_KEPT {
            progress.hashes.pop_front();
        }
        progress.hashes.push_back(hash);
    }

    /// Publishes that the whole state has been replaced, which ends any wait for a value.
    pub(super) fn record_install(&self, point: &Point, state: &State) {
        self.progress.lock().jump_to(point, state);
    }

    /// A damaged value that apply cannot go on without.
    pub fn awaited_value(&self) -> Option<Record> {
        self.progress.lock().awaited_value.clone()
    }

    pub(super) fn set_awaited_value(&self, value: Option<Record>) {
        self.progress.lock().awaited_value = value;
    }

    /// Says that peers have compacted the awaited value away, so only a snapshot gets apply past it.
    pub fn request_snapshot(&self) {
        self.progress.lock().needs_snapshot = true;
    }

    /// Clears any request for a snapshot. Returns whether there was one that no fetched snapshot meets.
    pub fn take_snapshot_request(&self) -> bool {
        if !self.progress.lock().needs_snapshot {
            return false;
        }
        // This lock waits out an install, which clears the request.
        let target = *self.skip_target.lock();
        let mut progress = self.progress.lock();
        std::mem::take(&mut progress.needs_snapshot)
            && target.is_none_or(|snapshot| snapshot.index <= progress.index)
    }

    /// Lets apply skip to the snapshot that was just fetched, if it is held up. Consensus must have seen it.
    pub fn allow_skip_to(&self, snapshot: Position) {
        *self.skip_target.lock() = Some(snapshot);
    }

    /// Call before fetching another snapshot. Waits for a skip that is under way.
    pub fn forbid_skip(&self) {
        *self.skip_target.lock() = None;
    }

    /// Says how far this node's own log can take apply without a snapshot.
    pub fn set_replayable(&self, through: LogIndex) {
        self.progress.lock().replayable = through;
    }

    /// Whether apply has replayable entries left, and no damaged value holds it up.
    pub fn is_replaying(&self) -> bool {
        let progress = self.progress.lock();
        progress.index < progress.replayable && progress.awaited_value.is_none()
    }
}

impl Progress {
    fn jump_to(&mut self, point: &Point, state: &State) {
        (self.index, self.work) = (point.position.index, point.work);
        self.growth = Growth::default();
        self.bearings = Arc::new(state.bearings());
        self.hashes = [state.hash()].into();
        (self.awaited_value, self.needs_snapshot) = (None, false);
    }
}
