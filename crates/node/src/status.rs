//! What a node says about itself.

use std::time::Duration;

use tidewater_consensus::{Role, Shedding};
use tidewater_wire::{LogIndex, NodeId, Revision, Term};

/// The facts that the front end acts on. They change rarely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    pub leader: Option<NodeId>,
    /// The term in which `leader` leads. The node's own term may already be later.
    pub leader_term: Option<Term>,
    pub role: Role,
    /// The node has caught up since it started, and has lately been in touch with a leader.
    /// While this is false the front end ends its streams and refuses calls.
    pub serving: bool,
    /// It has caught up since it started, but has lost its leader. It answers serializable reads.
    pub cut_off: bool,
    /// The others cannot yet count on it for a majority, so none of them should be taken away.
    pub recovering: bool,
    pub shedding: Shedding,
    /// Its log has long not synced, or, if it leads, nothing has committed.
    pub stalled: bool,
    /// It names a `leader`, and is not a replica that has long had no word from one.
    pub has_leader: bool,
}

/// A node's positions and sizes at one moment.
#[derive(Clone, Debug, Default)]
pub struct NodeStatus {
    pub health: Health,
    /// The term of the leader that `health` names, or the node's own if it names none.
    pub term: Term,
    pub committed: LogIndex,
    pub applied: LogIndex,
    /// The last entry that the newest checkpoint covers.
    pub checkpointed: LogIndex,
    /// The last entry that has been dropped from the log.
    pub trimmed: LogIndex,
    /// Writes taken from the front end and not yet answered.
    pub proposals_pending: u64,
    pub quota_bytes: u64,
    /// The voter whose small quota has nearly been reached, while most voters allow more.
    pub limiting_voter: Option<NodeId>,
    pub log_bytes: u64,
    pub checkpoint_bytes: u64,
    pub history_bytes: u64,
    /// The oldest revision that a watch may start from.
    pub oldest_revision: Revision,
    /// Part of the retained history is still being fetched from peers.
    pub backfilling: bool,
    /// Some values cannot be read here until they have been repaired.
    pub values_damaged: bool,
    /// Writes are refused until there is room on the disk.
    pub disk_full: bool,
    /// How long the latest group of committed entries waited to be applied.
    pub apply_lag: Duration,
    /// The members that are up, but do not answer this one at their peer URLs.
    pub undialled: Vec<NodeId>,
}
