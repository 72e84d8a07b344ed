//! Whether this node's own work moves. Answering heartbeats takes neither a disk nor a large packet,
//! so a follower tells its leader this too.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::{Seq, proto};

/// For how many election timeouts apply must stand still for the node to be stuck.
const STUCK_TIMEOUTS: u32 = 2;
/// For how many a long wait is remembered.
const MEMORY_TIMEOUTS: u32 = 30;
/// A link that brings no byte of a message for this long may be blocked, and not merely slow. It is
/// less than it takes for a silent connection to be closed and dialled again.
const BLOCKED_AFTER: Duration = Duration::from_secs(2);
/// For how many election timeouts a node whose writes have not got through serves nobody.
pub const UNHEARD_TIMEOUTS: u32 = 5;
/// For how many a sync or a commit must be awaited before the node reports it as a problem.
const STALLED_TIMEOUTS: u32 = 5;
/// The unit of [`proto::Headway::longest_wait`]. A finer one would make every report differ.
pub const WAIT_UNIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Headway {
    applied: LogIndex,
    /// When apply last moved, or had nothing to do.
    applied_at: Duration,
    /// In this period of memory and in the one before.
    longest_waits: [Duration; 2],
    period_ends: Duration,
    /// When the log last had work, or some was on its way.
    fed_at: Duration,
    /// The nodes from which a byte of a batch or a check has lately come, and when.
    forwarded_at: BTreeMap<NodeId, Duration>,
    /// The upstream that last said that this node's batches do not arrive, when, and the oldest.
    unheard_by: Option<(NodeId, Duration, Seq)>,
}

impl Core {
    /// Another piece has come of a message on the bulk lane that is taking long.
    pub fn handle_trickle(&mut self, from: NodeId) {
        if self.upstream_peer() == Some(from) {
            self.note_fed();
        }
        if let Some(source) = &mut self.source {
            source.note_trickle(from, self.now);
        }
        self.note_forwarded(from);
    }

    /// Batches have come from a node that reports here, or a check of them.
    pub(super) fn note_forwarded(&mut self, from: NodeId) {
        self.headway.forwarded_at.insert(from, self.now);
    }

    /// Whether a node that reports here has long waited for its batches, while nothing has come of
    /// them or of their checks. Before format 3 it sends no checks.
    pub(super) fn is_unheard(&self, id: NodeId) -> bool {
        self.checks_batches()
            && !self.headway.forwarded_at.contains_key(&id)
            && self.loads.awaits_commit(self.now, id)
    }

    pub(super) fn note_unheard_by(&mut self, upstream: NodeId) {
        // The news may have crossed the commit.
        let oldest = self.upstream.pending.oldest();
        let Some(oldest) = oldest.filter(|_| self.headway().awaits_commit) else {
            return;
        };
        if !self.is_muted() {
            tracing::warn!(peer = %upstream, "this node's writes do not get through: is its link dropping large packets?");
        }
        self.headway.unheard_by = Some((upstream, self.now, oldest));
    }

    /// Its renewals wait behind its writes, so its clients are better off anywhere else. A new leader
    /// may well hear it. A replica leaves each source that does not, so that proves nothing.
    pub(super) fn is_muted(&self) -> bool {
        self.headway.unheard_by.is_some_and(|(by, at, _)| {
            self.now < at + self.config.election_timeout * UNHEARD_TIMEOUTS
                && (self.config.replica || self.leader() == Some(by))
        })
    }

    /// Whether its log has long not synced, or, if it leads, nothing has committed.
    pub(super) fn is_stalled(&self) -> bool {
        let stall = self.durability.stall(self.now).max(self.commit_stall());
        stall >= self.config.election_timeout * STALLED_TIMEOUTS
    }

    /// Longer timeouts ask for patience with gaps, and space the checks of batches further apart.
    pub(super) fn blocked_after(&self) -> Duration {
        BLOCKED_AFTER.max(self.config.election_timeout * STUCK_TIMEOUTS)
    }

    /// If the very batch that did not get through has committed, it was only late.
    pub(super) fn note_own_commit(&mut self, seq: Seq) {
        self.headway
            .unheard_by
            .take_if(|(.., oldest)| *oldest == seq);
    }

    pub(super) fn note_fed(&mut self) {
        self.headway.fed_at = self.now;
    }

    pub(super) fn poll_headway(&mut self) {
        let (now, applied) = (self.now, self.delivery.applied);
        let has_moved = std::mem::replace(&mut self.headway.applied, applied) != applied;
        if has_moved || applied >= self.committed() {
            self.headway.applied_at = now;
        }
        let wait = self.apply_stall().max(self.grants.sealing.wait());
        let blocked_after = self.blocked_after();
        let headway = &mut self.headway;
        (headway.forwarded_at).retain(|_, at| now < *at + blocked_after);
        if now >= headway.period_ends {
            headway.period_ends = now + self.config.election_timeout * MEMORY_TIMEOUTS / 2;
            headway.longest_waits = [Duration::ZERO, headway.longest_waits[0]];
        }
        headway.longest_waits[0] = headway.longest_waits[0].max(wait);
        if self.upstream_peer().is_none() || !self.durability.is_idle() {
            self.note_fed();
        }
    }

    /// How long committed entries have waited without any being applied.
    pub(super) fn apply_stall(&self) -> Duration {
        self.now - self.headway.applied_at
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.apply_stall() >= self.config.election_timeout * STUCK_TIMEOUTS
    }

    pub(super) fn headway(&self) -> proto::Headway {
        let ([recent, earlier], pending) = (self.headway.longest_waits, &self.upstream.pending);
        proto::Headway {
            is_stuck: self.is_stuck(),
            longest_wait: recent.max(earlier).div_duration_f64(WAIT_UNIT) as u32,
            gets_nothing: self.now >= self.headway.fed_at + self.blocked_after(),
            awaits_commit: pending.stall(self.now) >= self.blocked_after(),
        }
    }
}
