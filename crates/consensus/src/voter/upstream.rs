//! What flows towards the leader: this node's batches, its replicas' batches, and load reports.
//!
//! A follower's upstream is the leader and a replica's is its source. Everything that waits
//! travels in one message a round, so the leader hears from four followers however many
//! replicas stand behind them.
//!
//! A batch that is overdue may be lost, or only queued on a slow link, which a second copy would make
//! slower still. So a small check follows it, and it is sent again if the leader says that it lacks it.

use std::time::Duration;

use prost::Message as _;
use tidewater_wire::{NodeId, Term};

use super::beat::FULL_BEAT_BYTES;
use crate::batches::Pending;
use crate::clock::LeaderClock;
use crate::context::Context;
use crate::feed::MAX_HOPS;
use crate::flow::{Cue, FULL_ROUND_BYTES, Pacer, ROUND_PATIENCE};
use crate::health::WAITING_REPORT_GAP;
use crate::proto::{Body, Check, Forward, Load, Run};
use crate::{Limits, Origin};

/// Batches that have seen no progress for this many heartbeats are overdue.
const RESEND_HEARTBEATS: u32 = 3;
/// A load that has changed is reported this soon, since the leader paces an expiry by it.
const REPORT_GAP: Duration = Duration::from_millis(10);

pub struct Upstream {
    pub pending: Pending,
    pub leader_clock: LeaderClock,
    /// Replicas' batches. More than a queue's worth is dropped, and their origins send again.
    relayed: Vec<Run>,
    relayed_bytes: usize,
    /// Its own and its replicas'. They leave after the batches, and count among the bytes.
    checks: Vec<Check>,
    pacer: Pacer,
    peer: Option<NodeId>,
    /// The last report of load, and when it was sent.
    reported: Load,
    reported_at: Duration,
}

impl Upstream {
    pub fn new(origin: Origin, term: Term, limits: Limits) -> Self {
        Self {
            pending: Pending::new(origin.into(), term, limits),
            leader_clock: LeaderClock::default(),
            relayed: Vec::new(),
            relayed_bytes: 0,
            checks: Vec::new(),
            pacer: Pacer::default(),
            peer: None,
            reported: Load::default(),
            reported_at: Duration::ZERO,
        }
    }

    /// The clock by which writes time out. Their clients' clocks run on while this node is paused.
    pub fn write_clock(&self, cx: &Context) -> Duration {
        cx.callers_now + self.leader_clock.missed()
    }

    /// Returns the former upstream, if it is another.
    pub fn move_to(&mut self, peer: Option<NodeId>) -> Option<Option<NodeId>> {
        Some(std::mem::replace(&mut self.peer, peer)).filter(|former| *former != peer)
    }

    /// Sends again what a former upstream may have lost, and checks on what is overdue at this one.
    pub fn follow_up(&mut self, cx: &Context, has_moved: bool) {
        let patience = (cx.config.heartbeat * RESEND_HEARTBEATS).min(WAITING_REPORT_GAP * 2);
        let is_overdue = self.pending.is_overdue(cx.now, patience);
        if is_overdue && !has_moved && self.peer.is_some() {
            self.checks.push(self.pending.check(cx.now));
        } else if is_overdue || has_moved {
            self.pending.send_again();
        }
    }

    pub fn relay_run(&mut self, mut run: Run, limits: Limits) {
        if self.may_relay(run.hops as usize, limits) {
            run.hops += 1;
            self.relayed_bytes += run.encoded_len();
            self.relayed.push(run);
        }
    }

    pub fn relay_check(&mut self, from: NodeId, mut check: Check, limits: Limits) {
        if self.may_relay(check.route.len(), limits) {
            check.route.push(from.0);
            self.relayed_bytes += check.encoded_len();
            self.checks.push(check);
        }
    }

    fn may_relay(&self, hops: usize, limits: Limits) -> bool {
        hops < MAX_HOPS && self.relayed_bytes < limits.queue
    }

    /// For a node without an upstream. The origins send again.
    pub fn drop_relayed(&mut self) {
        (self.relayed, self.relayed_bytes) = (Vec::new(), 0);
        self.checks.clear();
    }

    /// `None` if no report may be sent yet. Otherwise, whether one is owed even if it has no news.
    pub fn report_turn(
        &self,
        cx: &mut Context,
        is_waiting: bool,
        recovering: bool,
        has_moved: bool,
    ) -> Option<bool> {
        let age = cx.now - self.reported_at;
        if is_waiting {
            cx.wake_by(cx.now + WAITING_REPORT_GAP / 2);
        }
        let is_owed = has_moved
            || (is_waiting && age >= WAITING_REPORT_GAP)
            || recovering != self.reported.recovering
            || age >= cx.config.heartbeat;
        (is_owed || age >= REPORT_GAP).then_some(is_owed)
    }

    pub fn is_news(&self, load: &Load) -> bool {
        *load != self.reported
    }

    pub fn note_reported(&mut self, load: &Load, now: Duration) {
        (self.reported, self.reported_at) = (load.clone(), now);
    }

    pub fn forward(&mut self, cx: &mut Context, term: Term, peer: NodeId, cue: Cue) {
        // The leader's round gathers a voter's writes anyway. Replicas may be many, and keep the pace.
        let only_a_voters = !cx.config.replica && self.relayed.is_empty();
        if only_a_voters || self.pending.unsent_bytes() >= FULL_ROUND_BYTES {
            self.pacer.hurry();
        }
        let waiting =
            self.pending.can_send(term) || !(self.relayed.is_empty() && self.checks.is_empty());
        // While commits are quick, even a short gap would make a write miss its entry.
        let is_quick = only_a_voters && self.pending.lag(cx.now) < ROUND_PATIENCE;
        let next_round = self.pacer.next_round(self.pending.in_flight());
        let is_full = self.pending.unsent_bytes() + self.relayed_bytes >= FULL_BEAT_BYTES;
        let start_at = match cue.is_on() && !is_full {
            true => self.pacer.next_beat(cue),
            false if is_quick => Duration::ZERO,
            false => next_round,
        };
        if !(waiting && cx.is_due(start_at)) {
            cx.gathering.writes = waiting;
            return;
        }
        let write_clock = self.write_clock(cx);
        let leader_clock = self.leader_clock.estimate(term, cx.callers_now);
        let for_leader = |time: Duration| Some(leader_clock? + time.saturating_sub(write_clock));
        self.relayed_bytes = 0;
        let mut runs = std::mem::take(&mut self.relayed);
        // A relay cannot see whether what it sent has committed, so it always keeps the pace.
        let mut served = if runs.is_empty() { 0 } else { usize::MAX };
        while self.pending.can_send(term) {
            let run = self.pending.next_run(cx.now, for_leader);
            served = served.saturating_add(run.batches.len());
            runs.push(run);
        }
        self.pacer.start_round(cx.now, served);
        let (mut message, mut bytes) = (Forward::default(), 0);
        let mut runs = runs.into_iter().peekable();
        while let Some(run) = runs.next() {
            bytes += run.encoded_len();
            message.runs.push(run);
            if bytes >= cx.config.limits.message || runs.peek().is_none() {
                bytes = 0;
                cx.send(peer, Body::Forward(std::mem::take(&mut message)));
            }
        }
        message.checks = std::mem::take(&mut self.checks);
        if !message.checks.is_empty() {
            cx.send(peer, Body::Forward(message));
        }
    }
}
