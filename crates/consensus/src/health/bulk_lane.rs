//! Whether large messages get through. A link that drops full-sized packets still carries heartbeats.
//!
//! Entries flow down the bulk lane, and a follower says when none has come. Writes flow up it, and the
//! upstream says when a node keeps reporting that it waits for writes of which no byte arrives.
//! A relay waits too, while the checks of its replicas' batches keep passing through it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use prost::Message as _;
use tidewater_wire::NodeId;

use crate::Seq;
use crate::proto::{Check, Origin, Run};
use crate::timing::LINK_BLOCKED_AFTER;

/// A node whose batches wait reports this often, however long its heartbeat, and checks on them half
/// as often. Its upstream can then tell a blocked link from a gap in all that it sends.
pub const WAITING_REPORT_GAP: Duration = Duration::from_millis(250);
/// A run of reports has ended once three are missing.
const REPORTING_ENDS_AFTER: Duration = WAITING_REPORT_GAP.saturating_mul(3);
/// A longer message needs a full-sized packet.
const PACKET_BYTES: usize = 1500;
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
    /// From when until when this node has been relaying checks of batches that have reached it.
    relaying_checks: Option<RangeInclusive<Duration>>,
    /// The origins whose batches are overdue.
    checking: BTreeMap<Origin, Checking>,
    own_blockage: Option<Blockage>,
}

/// Where large packets reset a connection, small messages get through between the resets. Only the
/// count of attempts then shows that the batches are sent again and again, and do not come.
struct Checking {
    from: NodeId,
    at: Duration,
    attempt: u64,
    /// Whether its oldest batch has come since that check.
    has_oldest_come: bool,
    is_lost_below: bool,
}

/// Lasts from when the upstream says that this node's batches do not arrive, until something large has.
struct Blockage {
    /// `None` if only relayed batches were lost.
    oldest_lost: Option<Seq>,
    next_padding: Duration,
}

impl BulkLaneMonitor {
    /// Something has come that shows a sound link from a node that reports here.
    pub fn note_forwarded(&mut self, now: Duration, from: NodeId) {
        self.forwarded_at.insert(from, now);
    }

    pub fn note_run(&mut self, now: Duration, from: NodeId, run: &Run) {
        if let Some(first) = run.batches.first()
            && let Some(checking) = self.checking.get_mut(&first.origin)
        {
            checking.has_oldest_come |= first.seq == run.oldest;
        }
        if !self.loses_batches_by(from) || run.encoded_len() > PACKET_BYTES {
            self.note_forwarded(now, from);
        }
    }

    /// Whether some origin's checks come from that node, and its batches do not. Small messages of
    /// other origins then say nothing about the link.
    fn loses_batches_by(&self, from: NodeId) -> bool {
        (self.checking.values())
            .any(|it| it.from == from && it.is_lost_below && !it.has_oldest_come)
    }

    pub fn note_check(&mut self, now: Duration, from: NodeId, check: &Check) {
        let last = self.checking.get(&check.origin);
        let is_lost_below = last.is_some_and(|last| {
            !last.has_oldest_come && (last.is_lost_below || last.attempt < check.attempt)
        });
        let checking = Checking {
            from,
            at: now,
            // A check may come late, by way of a former source.
            attempt: check.attempt.max(last.map_or(0, |last| last.attempt)),
            has_oldest_come: false,
            is_lost_below,
        };
        self.checking.insert(check.origin, checking);
        if !self.loses_batches_by(from) {
            self.note_forwarded(now, from);
        }
        if !is_lost_below {
            self.relaying_checks = Some(extend(self.relaying_checks.as_ref(), now));
        }
    }

    pub fn note_report(&mut self, now: Duration, from: NodeId) {
        (self.reporting).insert(from, extend(self.reporting.get(&from), now));
    }

    /// For how long batches that this node has relayed have been overdue. `None` if none is.
    pub fn relay_stall(&self) -> Option<Duration> {
        (self.relaying_checks.as_ref()).map(|run| *run.end() - *run.start())
    }

    pub fn forget_old(&mut self, now: Duration) {
        (self.forwarded_at).retain(|_, at| now < *at + LINK_BLOCKED_AFTER);
        (self.reporting).retain(|_, run| goes_on(run, now));
        self.relaying_checks.take_if(|run| !goes_on(run, now));
        (self.checking).retain(|_, it| now < it.at + LINK_BLOCKED_AFTER);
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

    pub fn note_own_writes_blocked(&mut self, now: Duration, oldest_lost: Option<Seq>) {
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
            .take_if(|blockage| blockage.oldest_lost == Some(seq));
    }

    /// Whether to try the link with a large message now. A blocked node takes no writes, so once the
    /// lost batch is given up it has nothing else to try with.
    pub fn take_padding_turn(&mut self, now: Duration, oldest_pending: Option<Seq>) -> bool {
        match &mut self.own_blockage {
            Some(it)
                if it
                    .oldest_lost
                    .is_none_or(|lost| oldest_pending != Some(lost))
                    && now >= it.next_padding =>
            {
                it.next_padding = now + PADDING_GAP;
                true
            }
            _ => false,
        }
    }
}

fn goes_on(run: &RangeInclusive<Duration>, now: Duration) -> bool {
    now < *run.end() + REPORTING_ENDS_AFTER
}

/// The run that reaches until `now`: this one, or a new one after a gap.
fn extend(run: Option<&RangeInclusive<Duration>>, now: Duration) -> RangeInclusive<Duration> {
    (run.filter(|run| goes_on(run, now))).map_or(now, |run| *run.start())..=now
}
