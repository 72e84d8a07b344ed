//! Whether this node's own work moves. Answering heartbeats takes neither a disk nor a large packet,
//! so a follower tells its leader this too.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::Core;
use crate::proto;

/// For how many election timeouts apply must stand still for the node to be stuck.
pub const STUCK_TIMEOUTS: u32 = 2;
/// For how many a long wait is remembered.
const MEMORY_TIMEOUTS: u32 = 30;
/// A link that brings no byte of a message for this long is blocked, and not merely slow. It is less
/// than it takes for a silent connection to be closed and dialled again.
pub const BLOCKED_AFTER: Duration = Duration::from_secs(2);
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
            gets_nothing: self.now >= self.headway.fed_at + BLOCKED_AFTER,
            awaits_commit: pending.in_flight() && pending.lag(self.now) >= BLOCKED_AFTER,
        }
    }
}
