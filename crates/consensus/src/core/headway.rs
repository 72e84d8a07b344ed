//! Whether this node's own work moves. Answering heartbeats takes neither a disk nor a large packet,
//! so a follower tells its leader this too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::timing::LINK_BLOCKED_AFTER;
use crate::{Seq, proto};

/// A node whose batches wait reports this often, however long its heartbeat, and checks on them half
/// as often. Its upstream can then tell a blocked link from a gap in all that it sends.
pub const WAITING_GAP: Duration = Duration::from_millis(250);
/// Three reports are then missing.
const REPORTING_ENDS_AFTER: Duration = WAITING_GAP.saturating_mul(3);
/// More than a jumbo frame holds.
static PADDING: [u8; 16 << 10] = [0; _];
const PADDING_GAP: Duration = Duration::from_millis(500);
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
    /// From when until when each node has been reporting here without a gap.
    reporting: BTreeMap<NodeId, RangeInclusive<Duration>>,
    mute: Option<Mute>,
}

/// From when its upstream says that a node's batches do not arrive, until something large has.
struct Mute {
    /// The oldest of them.
    lost: Seq,
    next_padding: Duration,
}

impl Core {
    /// Another piece has come of a message on the bulk lane that is taking long.
    pub fn handle_trickle(&mut self, from: NodeId) {
        if self.upstream_peer() == Some(from) {
            self.note_fed();
        }
        if let Some(source) = self.role.source_mut() {
            source.note_trickle(from, self.now);
        }
        self.note_forwarded(from);
    }

    /// Batches have come from a node that reports here, or a check of them.
    pub(super) fn note_forwarded(&mut self, from: NodeId) {
        self.headway.forwarded_at.insert(from, self.now);
    }

    pub(super) fn note_report(&mut self, from: NodeId) {
        let (now, reporting) = (self.now, &mut self.headway.reporting);
        let run = (reporting.get(&from)).filter(|run| now < *run.end() + REPORTING_ENDS_AFTER);
        reporting.insert(from, run.map_or(now, |run| *run.start())..=now);
    }

    /// Whether a node has long waited for its batches, while its reports have kept coming and nothing
    /// has come of them or of their checks.
    pub(super) fn is_unheard(&self, id: NodeId) -> bool {
        let reporting = self.headway.reporting.get(&id);
        !self.headway.forwarded_at.contains_key(&id)
            && reporting.is_some_and(|run| *run.start() + LINK_BLOCKED_AFTER <= *run.end())
            && self.loads.awaits_commit(self.now, id)
    }

    pub(super) fn note_unheard_by(&mut self, upstream: NodeId) {
        // The news may have crossed the commit.
        let pending = &self.upstream.pending;
        let has_waited = pending.stall(self.now) >= LINK_BLOCKED_AFTER;
        if let Some(lost) = pending.oldest().filter(|_| has_waited && !self.is_muted()) {
            tracing::warn!(peer = %upstream, "this node's writes do not get through: is its link dropping large packets?");
            self.headway.mute = Some(Mute {
                lost,
                next_padding: self.now,
            });
        }
    }

    /// Its renewals wait behind its writes, so its clients are better off anywhere else.
    pub(super) fn is_muted(&self) -> bool {
        self.headway.mute.is_some()
    }

    /// A muted node takes no writes, so once the lost one is given up it has nothing else to try with.
    pub(super) fn send_padding(&mut self, upstream: NodeId) {
        let (now, oldest) = (self.now, self.upstream.pending.oldest());
        let is_due = |mute: &&mut Mute| oldest != Some(mute.lost) && now >= mute.next_padding;
        if let Some(mute) = self.headway.mute.as_mut().filter(is_due) {
            mute.next_padding = now + PADDING_GAP;
            let forward = proto::Forward {
                padding: Bytes::from_static(&PADDING),
                ..proto::Forward::default()
            };
            self.send(upstream, proto::Body::Forward(forward));
        }
    }

    pub(super) fn handle_passed(&mut self, from: NodeId) {
        if self.upstream_peer() == Some(from) {
            self.headway.mute = None;
        }
    }

    /// Whether its log has long not synced, or, if it leads, nothing has committed.
    pub(super) fn is_stalled(&self) -> bool {
        let stall = self.durability.stall(self.now).max(self.commit_stall());
        stall >= self.timing.health.stall_reported_after
    }

    /// Longer timeouts ask for patience with gaps.
    pub(super) fn blocked_after(&self) -> Duration {
        self.timing.health.entries_blocked_after
    }

    /// If the very batch that did not get through has committed, it was only late.
    pub(super) fn note_own_commit(&mut self, seq: Seq) {
        self.headway.mute.take_if(|mute| mute.lost == seq);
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
        let headway = &mut self.headway;
        (headway.forwarded_at).retain(|_, at| now < *at + LINK_BLOCKED_AFTER);
        (headway.reporting).retain(|_, run| now < *run.end() + REPORTING_ENDS_AFTER);
        headway.mute.take_if(|_| self.role.is_leader());
        if now >= headway.period_ends {
            headway.period_ends = now + self.timing.health.apply_stall_memory / 2;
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
        self.apply_stall() >= self.timing.health.apply_stuck_after
    }

    pub(super) fn headway(&self) -> proto::Headway {
        let ([recent, earlier], pending) = (self.headway.longest_waits, &self.upstream.pending);
        proto::Headway {
            is_stuck: self.is_stuck(),
            longest_wait: recent.max(earlier).div_duration_f64(WAIT_UNIT) as u32,
            gets_nothing: self.now >= self.headway.fed_at + self.blocked_after(),
            awaits_commit: self.is_muted() || pending.stall(self.now) >= LINK_BLOCKED_AFTER,
        }
    }
}
