//! Write admission: which commands a node proposes, and under which quota and rules.
//!
//! A full disk is judged here, before the log. The quota is only written into the proposal, and is
//! enforced when that is applied, so that every node decides alike.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use tidewater_consensus::Bounds;
use tidewater_state::{Capacity, NO_LEASED_TXNS, Op, Proposal, Reply, Rules, Terms};
use tidewater_storage::StorageError;
use tidewater_wire::{NodeId, Revision, Status, errors};

use crate::{
    NodeConfig,
    machine::{
        space::{needs::KeptRoom, quota_terms::Quotas},
        store::Store,
    },
};

const NOT_LOADED: usize = usize::MAX;

/// The limits in force on this node. Every front-end thread reads them, so they take no lock.
pub struct WriteAdmission {
    store: Arc<Store>,
    pub(super) config: NodeConfig,
    /// The number of live keys, or [`NOT_LOADED`].
    keys: AtomicUsize,
    /// Memory for live data. It counts only if the configuration has such a figure.
    data_memory_bytes: AtomicU64,
    /// The smallest quota among the other voters.
    voters_quota_bytes: AtomicU64,
    /// See [`Quotas::usual`].
    usual_quota_bytes: AtomicU64,
    /// The member id of a voter whose quota is well below the usual one, or zero.
    small_voter: AtomicU64,
    live_bytes: AtomicU64,
    /// See [`Quotas::live_when_exceeded`].
    live_bytes_when_exceeded: AtomicU64,
    /// The cluster's format, as of the last entries applied.
    format: AtomicU8,
    /// See [`Store::half_retention`]. Zero if there is none.
    own_half_retention: AtomicI64,
    /// The revision where history would start under half of the voters' retention, or zero.
    voters_half_retention: AtomicI64,
    /// Whether the store itself has filled this node's disk. See [`Store::relieve_disk`].
    is_outgrown: AtomicBool,
    /// Whether the other voters' disks are a reason to refuse puts here.
    is_full_elsewhere: AtomicBool,
    /// Whether a disk is full, here or there, and sessions may go on all the same.
    takes_only_sessions: AtomicBool,
}

/// The commands that [`WriteAdmission::admit`] took out of a proposal. Keep it until the rest have
/// been applied, since it also holds their room on the disk.
#[derive(Default)]
#[must_use]
pub struct RefusedCommands {
    positions: Vec<(usize, Status)>,
    room_of_the_rest: Vec<KeptRoom>,
}

impl RefusedCommands {
    /// Inserts the refusal of each, so that `replies` match the commands as the caller gave them.
    pub fn add_replies(self, replies: &mut Vec<Result<Reply, Status>>) {
        for (at, refusal) in self.positions {
            replies.insert(at, Err(refusal));
        }
    }
}

impl WriteAdmission {
    pub fn new(store: Arc<Store>, config: NodeConfig) -> Self {
        Self {
            store,
            keys: NOT_LOADED.into(),
            data_memory_bytes: config.data_memory_bytes.unwrap_or_default().into(),
            config,
            voters_quota_bytes: u64::MAX.into(),
            usual_quota_bytes: 0.into(),
            small_voter: 0.into(),
            live_bytes: 0.into(),
            live_bytes_when_exceeded: 0.into(),
            format: 0.into(),
            own_half_retention: 0.into(),
            voters_half_retention: 0.into(),
            is_outgrown: false.into(),
            is_full_elsewhere: false.into(),
            takes_only_sessions: false.into(),
        }
    }

    /// Takes out the commands that a full disk or the format forbids, and fills in the quota and the rules.
    /// Deletes, compactions and renewals always stay: they are the way out of a full disk.
    pub fn admit(&self, proposal: &mut Proposal) -> RefusedCommands {
        let (store, mut refused, mut places) = (&*self.store, RefusedCommands::default(), 0..);
        let is_full = store.is_short_of_space() || self.is_full_elsewhere.load(Relaxed);
        let takes_sessions = is_full && self.takes_only_sessions.load(Relaxed);
        let mut fits = |op: &Op| {
            if is_full {
                return (takes_sessions && op.looks_like_a_session(|| store.state()))
                    || !store.needs_room(op);
            }
            // A few short requests can keep more than the disk has, before it is next measured.
            let kept_bytes = op.kept_bytes(|| store.state()) as u64;
            if kept_bytes == 0 {
                return true;
            }
            let room = KeptRoom::take(store, kept_bytes);
            let fits = room.is_some() || !store.needs_room(op);
            refused.room_of_the_rest.extend(room);
            fits
        };
        let terms = self.terms_for(takes_sessions);
        proposal.commands.retain(|command| {
            let refusal = match &command.op {
                Op::LeasedTxn(_) if terms.rules < Rules::Format7 => Some(NO_LEASED_TXNS),
                op => (!fits(op)).then_some(errors::NO_SPACE),
            };
            let is_kept = refusal.is_none();
            refused.positions.extend(places.next().zip(refusal));
            is_kept
        });
        (proposal.quota_bytes, proposal.reserve_bytes) = (terms.quota_bytes, terms.reserve_bytes);
        proposal.rules = terms.rules;
        proposal.lengthens &= terms.rules >= Rules::Format7;
        refused
    }

    /// What a proposal would get now, here and at a node that has room of its own.
    pub fn capacity(&self) -> Capacity {
        let is_store_full = self.is_outgrown() || self.is_full_elsewhere.load(Relaxed);
        Capacity {
            own_terms: self.terms_for(self.takes_only_sessions.load(Relaxed)),
            shared_quota_bytes: match self.config.replica_of.is_empty() {
                _ if is_store_full => 1,
                true => self.quota_bytes(),
                false => self.voters_quota_bytes.load(Relaxed),
            },
        }
    }

    fn terms_for(&self, takes_only_sessions: bool) -> Terms {
        let quotas = Quotas {
            least: self.least_quota_bytes(takes_only_sessions),
            usual: self.usual_quota_bytes.load(Relaxed),
            live: self.live_bytes.load(Relaxed),
            live_when_exceeded: self.live_bytes_when_exceeded.load(Relaxed),
        };
        let (quota_bytes, reserve_bytes) = quotas.terms();
        Terms {
            quota_bytes,
            reserve_bytes,
            rules: self.rules(),
            ..Terms::default()
        }
    }

    /// The quota in force for writes that this node takes.
    pub fn quota_bytes(&self) -> u64 {
        self.own_quota_bytes()
            .min(self.voters_quota_bytes.load(Relaxed))
    }

    /// A full disk counts as a quota of nothing, which leaves sessions their bounded reserve.
    fn least_quota_bytes(&self, takes_only_sessions: bool) -> u64 {
        // Zero would mean no quota.
        (self.quota_bytes()).min(if takes_only_sessions { 1 } else { u64::MAX })
    }

    /// The voter whose small quota has nearly been reached, while most voters allow more.
    pub fn limiting_voter(&self) -> Option<NodeId> {
        let (member, quota) = (self.small_voter.load(Relaxed), self.quota_bytes());
        let is_nearly_full = self.live_bytes.load(Relaxed) >= quota - quota / 10;
        (member != 0 && is_nearly_full).then_some(NodeId(member))
    }

    /// See [`NodeConfig::quota_with`]. Zero until the state is loaded.
    fn own_quota_bytes(&self) -> u64 {
        let memory = (self.config.data_memory_bytes).map(|_| self.data_memory_bytes.load(Relaxed));
        match self.keys.load(Relaxed) {
            NOT_LOADED => 0,
            keys => self.config.quota_within(memory, keys),
        }
    }

    pub fn set_data_memory(&self, bytes: u64) {
        self.data_memory_bytes.store(bytes, Relaxed);
    }

    /// The newest rules that every member and connected replica knows. They never go back.
    pub fn rules(&self) -> Rules {
        Rules::of_format(self.format.load(Relaxed))
    }

    /// Where history would start under half of the retention, this node's or the voters'. It asks
    /// the disk how full it is.
    pub fn half_retention(&self) -> Option<Revision> {
        let own = self.store.half_retention(self.config.retention);
        let voters = self.voters_half_retention.load(Relaxed);
        own.max((voters > 0).then_some(Revision(voters)))
    }

    /// Call with the live keys and bytes once the state is loaded, and after entries are applied.
    pub fn handle_applied(&self, keys: usize, live_bytes: u64) {
        self.live_bytes.store(live_bytes, Relaxed);
        self.keys.store(keys, Relaxed);
        self.format.store(self.store.format(), Relaxed);
    }

    /// Measures this node's disks. Call it a few times a second.
    pub fn measure_disks(&self) -> Result<(), StorageError> {
        self.store.measure_space()?;
        if let Some(half) = self.store.half_retention(self.config.retention) {
            self.own_half_retention.store(half.0, Relaxed);
        }
        Ok(())
    }

    /// Drops history from a full disk, and finds out what has filled it. Call it as often as history
    /// is maintained.
    pub fn relieve_disk(&self) -> Result<(), StorageError> {
        let is_outgrown = self.store.relieve_disk()?;
        // Refusing puts cannot help a node that has been left behind already.
        let is_serving = self.store.view.status().is_some_and(|it| it.serving);
        self.is_outgrown.store(is_outgrown && is_serving, Relaxed);
        Ok(())
    }

    pub(super) fn is_outgrown(&self) -> bool {
        self.is_outgrown.load(Relaxed)
    }

    pub(super) fn own_bounds(&self) -> Bounds {
        Bounds {
            quota_bytes: self.own_quota_bytes(),
            half_retention: self.own_half_retention.load(Relaxed),
        }
    }

    pub(super) fn set_voters_bounds(&self, bounds: Bounds) {
        self.voters_quota_bytes.store(bounds.quota_bytes, Relaxed);
        (self.voters_half_retention).store(bounds.half_retention, Relaxed);
    }

    /// A node that is not serving has yet to learn how much data there is.
    pub(super) fn set_usual_quota(
        &self,
        bytes: u64,
        small_voter: Option<NodeId>,
        is_serving: bool,
    ) {
        self.usual_quota_bytes.store(bytes, Relaxed);
        self.small_voter
            .store(small_voter.unwrap_or_default().0, Relaxed);
        let (live, when_exceeded) = (
            self.live_bytes.load(Relaxed),
            &self.live_bytes_when_exceeded,
        );
        if live <= self.least_quota_bytes(self.takes_only_sessions.load(Relaxed)) {
            when_exceeded.store(0, Relaxed);
        } else if is_serving && when_exceeded.load(Relaxed) == 0 {
            when_exceeded.store(live, Relaxed);
        }
    }

    pub(super) fn set_full_disks(&self, is_full_elsewhere: bool, takes_only_sessions: bool) {
        self.takes_only_sessions.store(takes_only_sessions, Relaxed);
        self.is_full_elsewhere.store(is_full_elsewhere, Relaxed);
    }
}
