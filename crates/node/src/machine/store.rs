//! The handles through which a node's jobs reach each other.
//!
//! Each handle is defined in the folder of the job that owns it, has locks of its own, and does not
//! import the store. Two handles are never read atomically: where the order of two reads matters, a
//! comment beside them says so.

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLockReadGuard};
use tidewater_consensus::Membership;
use tidewater_state::State;
use tidewater_storage::{History, LogReader, StorageError};
use tidewater_wire::{ClusterId, LogIndex, NodeId};

use super::{
    apply::applied_state::AppliedState,
    boot::log_facts::LogFacts,
    checkpoint::{
        files::CheckpointStore,
        image::{Image, Point},
        newest::NewestCheckpoint,
    },
    commit::{log_holds::LogHolds, pending_withdrawals::PendingWithdrawals},
    disk::{folders::Disks, identity::Identity},
    history::{retention_poll::RetentionPoll, transfers::HistoryTransfers},
    membership::view::ClusterView,
    protocol::description::{Description, Stage},
    space::disk_space::DiskSpace,
    tuning::Tuning,
};

/// Longer than an ordinary entry takes.
const CAPTURE_PATIENCE: Duration = Duration::from_millis(20);

/// The long locks are taken in this order: those of `apply`, then `saved_identity`. No lock is taken
/// while one of the other handles is locked.
pub struct Store {
    /// The incarnation, by which peers and the membership know this node.
    pub id: NodeId,
    /// The id that operators and clients see.
    pub member: NodeId,
    pub cluster: ClusterId,
    pub tuning: Tuning,
    pub history: Arc<History>,
    pub log: LogReader,
    pub(crate) disks: Disks,
    pub(crate) checkpoint_store: CheckpointStore,
    /// The identity as it is on disk. Locked while it is being replaced there.
    pub(crate) saved_identity: Mutex<Identity>,
    pub apply: AppliedState,
    pub(crate) checkpoint: NewestCheckpoint,
    pub view: ClusterView,
    pub(crate) space: DiskSpace,
    pub(crate) log_facts: LogFacts,
    pub(crate) log_holds: LogHolds,
    pub(crate) withdrawals: PendingWithdrawals,
    pub(crate) transfers: HistoryTransfers,
    pub(crate) retention: RetentionPoll,
}

impl Store {
    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.apply.state.read()
    }

    pub fn try_state(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.apply.state.try_read()
    }

    /// The state as of the last whole entry. It shares its memory with the live one.
    pub fn capture(&self) -> Image {
        self.capture_at(&self.apply.point.lock())
    }

    /// The same, unless it may hold values that are not loaded yet.
    pub fn capture_whole(&self) -> Option<Image> {
        self.capture_whole_at(&self.apply.point.lock())
    }

    /// The same, unless apply is in the middle of a long entry.
    pub fn try_capture_whole(&self) -> Option<Image> {
        let point = self.apply.point.try_lock_for(CAPTURE_PATIENCE)?;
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

    pub fn applied(&self) -> LogIndex {
        self.apply.index()
    }

    /// The state's hash as of a recent entry.
    pub fn hash_at(&self, index: LogIndex) -> Option<u64> {
        self.apply.hash_at(index)
    }

    pub fn membership(&self) -> Membership {
        self.view.with_membership(Membership::clone)
    }

    /// The format that every member and connected replica knows. It never falls. It runs ahead of
    /// apply, so nothing that apply decides may depend on it.
    pub fn format(&self) -> u8 {
        self.view.with_membership(|it| it.format)
    }

    /// Whether this node is outside the newest known membership.
    pub(crate) fn is_replica(&self) -> bool {
        !self.view.with_membership(|it| it.has_member(self.member))
    }

    /// False while the folders have yet to record something that must precede the first answer.
    pub(crate) fn may_answer_clients(&self) -> bool {
        !self.log_facts.is_marked_as_behind() && !self.view.is_unopened()
    }

    pub fn description(&self) -> Description {
        let identity = self.identity();
        // A replica that loses every source at once never learns that its leader has gone.
        let is_led = (self.view.status())
            .is_some_and(|status| status.leader.is_some() && (status.serving || !identity.replica));
        Description {
            has_whole_log: !identity.incomplete,
            identity,
            incarnation: self.id,
            stage: match is_led && !self.view.is_unopened() {
                true => Stage::Led,
                false => Stage::Leaderless,
            },
            copied: self.log_facts.is_unproven_copy() || self.log_facts.may_be_old(),
            is_unopened: self.view.is_unopened(),
            ..Description::default()
        }
    }

    /// The other voters, starting at a different one on each node.
    pub(crate) fn other_voters(&self) -> Vec<NodeId> {
        let mut voters: Vec<_> = self.view.with_membership(|it| it.voters().collect());
        voters.retain(|id| *id != self.id);
        let after_us = voters.partition_point(|id| *id < self.id);
        voters.rotate_left(after_us);
        voters.sort_by_cached_key(|id| !self.view.is_neighbour(*id));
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

    /// As of the last [`measure_space`](Self::measure_space).
    pub fn is_short_of_space(&self) -> bool {
        self.space.is_short()
    }
}
