//! Whether large messages get through. A link that drops full-sized packets still carries heartbeats.
//!
//! Entries flow down the bulk lane, and a follower says when none has come. Writes flow up it, and the
//! upstream says when a node keeps reporting that it waits for writes of which no byte arrives.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_wire::NodeId;

use crate::Seq;
use crate::timing::LINK_BLOCKED_AFTER;

/// A node whose batches wait reports this often, however long its heartbeat, and checks on them half
/// as often. Its upstream can then tell a blocked link from a gap in all that it sends.
pub const WAITING_REPORT_GAP: Duration = Duration::from_millis(250);
/// A run of reports has ended once three are missing.
const REPORTING_ENDS_AFTER: Duration = WAITING_REPORT_GAP.saturating_mul(3);
/// The gap between the large messages with which a blocked node tries its link.
const PADDING_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct BulkLaneMonitor {
    /// When this node's log last had work, or some was on its way.
    pub fed_at: Duration,
    /// The nodes from which a byte of a batch or of a check has lately come, and when.
    forwarded_at: BTreeMap<NodeId, Duration>,
    /// From when until when each node has been reporting here without a gap.
    reporting: BTreeMap<NodeId, RangeInclusive<Duration>>,
    own_blockage: Option<Blockage>,
}

/// Lasts from when the upstream says that this node's batches do not arrive, until something large has.
struct Blockage {
    oldest_lost: Seq,
    next_padding: Duration,
}

impl BulkLaneMonitor {
    /// Batches have come from a node that reports here, or a check of them.
    pub fn note_forwarded(&mut self, now: Duration, from: NodeId) {
        self.forwarded_at.insert(from, now);
    }

    pub fn note_report(&mut self, now: Duration, from: NodeId) {
        let run = (self.reporting.get(&from)).filter(|run| now < *run.end() + REPORTING_ENDS_AFTER);
        self.reporting
            .insert(from, run.map_or(now, |run| *run.start())..=now);
    }

    pub fn forget_old(&mut self, now: Duration) {
        (self.forwarded_at).retain(|_, at| now < *at + LINK_BLOCKED_AFTER);
        (self.reporting).retain(|_, run| now < *run.end() + REPORTING_ENDS_AFTER);
    }

    /// Whether a node's reports have long kept coming, and no batch or check of its has.
    pub fn hears_only_reports_from(&self, id: NodeId) -> bool {
        let is_long =
            |run: &RangeInclusive<Duration>| *run.start() + LINK_BLOCKED_AFTER <= *run.end();
        !self.forwarded_at.contains_key(&id) && self.reporting.get(&id).is_some_and(is_long)
    }

    pub fn are_own_writes_blocked(&self) -> bool {
        self.own_blockage.is_some()
    }

    pub fn note_own_writes_blocked(&mut self, now: Duration, oldest_lost: Seq) {
        self.own_blockage = Some(Blockage {
            oldest_lost,
            next_padding: now,
        });
    }

    pub fn note_own_writes_pass(&mut self) {
        self.own_blockage = None;
    }

    /// If the very batch that did not get through has committed, it was only late.
    pub fn note_own_commit(&mut self, seq: Seq) {
        self.own_blockage
            .take_if(|blockage| blockage.oldest_lost == seq);
    }

    /// Whether to try the link with a large message now. A blocked node takes no writes, so once the
    /// lost batch is given up it has nothing else to try with.
    pub fn take_padding_turn(&mut self, now: Duration, oldest_pending: Option<Seq>) -> bool {
        match &mut self.own_blockage {
            Some(it) if oldest_pending != Some(it.oldest_lost) && now >= it.next_padding => {
                it.next_padding = now + PADDING_GAP;
                true
            }
            _ => false,
        }
    }
}
