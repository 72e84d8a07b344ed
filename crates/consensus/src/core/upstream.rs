//! What flows towards the leader: this node's batches, its replicas' batches, and load reports.
//!
//! A follower's upstream is the leader and a replica's is its source. Everything that waits
//! travels in one message a round, so the leader hears from four followers however many
//! replicas stand behind them.
//!
//! A batch that is overdue may be lost, or only queued on a slow link, which a second copy would make
//! slower still. So a small check follows it, and it is sent again if the leader says that it lacks it.

use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use tidewater_wire::{NodeId, Term};

use super::Core;
use crate::batches::Pending;
use crate::flow::{FULL_ROUND_BYTES, Pacer, ROUND_PATIENCE};
use crate::health::WAITING_REPORT_GAP;
use crate::leader_clock::LeaderClock;
use crate::proto::{Body, Check, Content, Forward, Load, Run};
use crate::tiers::MAX_TIERS;
use crate::timing::LINK_BLOCKED_AFTER;
use crate::{Event, Fate, Limits, MemberChange, Origin, Output, Overloaded, Seq};

/// Batches that have seen no progress for this many heartbeats are overdue.
const RESEND_HEARTBEATS: u32 = 3;
/// A load that has changed is reported this soon, since the leader paces an expiry by it.
const REPORT_GAP: Duration = Duration::from_millis(10);

pub struct Upstream {
    pub pending: Pending,
    leader_clock: LeaderClock,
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
}

impl Core {
    /// The batch comes back, in order, in [`Output::Apply`] with this node's origin and the
    /// returned number, or 7 s after `now` as [`Output::Abandoned`].
    pub fn propose(&mut self, payload: Bytes, now: Duration) -> Result<Seq, Overloaded> {
        self.push_batch(Content::Payload(payload), now)
    }

    /// From any node. It comes back like a batch, as the new membership or a refusal.
    pub fn propose_change(&mut self, change: MemberChange) -> Result<Seq, Overloaded> {
        self.push_batch(Content::Change(change.into()), self.callers_now)
    }

    fn push_batch(&mut self, content: Content, now: Duration) -> Result<Seq, Overloaded> {
        let write_clock = now + self.missed_time();
        self.upstream.pending.push(content, self.now, write_clock)
    }

    /// The time that the caller's clock is known to have missed, as while the machine was suspended.
    pub fn missed_time(&self) -> Duration {
        self.upstream.leader_clock.missed()
    }

    /// The clock by which writes time out. Their clients' clocks run on while this node is paused.
    fn write_clock(&self) -> Duration {
        self.callers_now + self.missed_time()
    }

    /// Only on the leader.
    pub(super) fn read_leader_clock(&mut self) -> Duration {
        let term = self.term();
        self.upstream.leader_clock.read(term, self.callers_now)
    }

    fn observe_leader_clock(&mut self) {
        if let Some(grant) = self.grants.latest {
            let time = Duration::from_millis(grant.clock_ms);
            (self.upstream.leader_clock).observe(Term(grant.term), time, self.callers_now);
        }
    }

    /// The next node towards the leader; `None` on the leader itself.
    pub(super) fn upstream_peer(&self) -> Option<NodeId> {
        match self.role.source() {
            Some(source) => source.peer(),
            None => self.leader().filter(|leader| *leader != self.config.id),
        }
    }

    pub(super) fn abandon(&mut self, seq: Seq, fate: Fate) {
        self.count(Event::BatchAbandoned);
        self.out.push(Output::Abandoned { seq, fate });
    }

    pub(super) fn handle_forward(&mut self, from: NodeId, forward: Forward) {
        if !forward.padding.is_empty() {
            self.monitors.bulk_lane.note_forwarded(self.now, from);
            self.send(from, Body::Passed(()));
        }
        for mut run in forward.runs {
            self.monitors.bulk_lane.note_run(self.now, from, &run);
            if let Some(leading) = self.role.leading_mut() {
                leading.last_forwarder = Some(from);
                self.take_run(run);
            } else if self.may_relay(run.hops as usize) {
                run.hops += 1;
                self.upstream.relayed_bytes += run.encoded_len();
                self.upstream.relayed.push(run);
            }
        }
        for mut check in forward.checks {
            self.monitors.bulk_lane.note_check(self.now, from, &check);
            if let Some(leading) = self.role.leading() {
                if check.term == self.term().0 && !leading.intake.has_taken(&check) {
                    self.send(from, Body::Missing(check));
                }
            } else if self.may_relay(check.route.len()) {
                check.route.push(from.0);
                self.upstream.relayed_bytes += check.encoded_len();
                self.upstream.checks.push(check);
            }
        }
    }

    /// Whether batches that this node has sent, its own or its replicas', have long been overdue.
    pub(super) fn has_stalled_batches(&self) -> bool {
        let relayed = self.monitors.bulk_lane.relay_stall().unwrap_or_default();
        self.upstream.pending.stall(self.now).max(relayed) >= LINK_BLOCKED_AFTER
    }

    fn may_relay(&self, hops: usize) -> bool {
        self.upstream_peer().is_some()
            && hops < MAX_TIERS
            && self.upstream.relayed_bytes < self.config.limits.queue
    }

    pub(super) fn handle_missing(&mut self, mut check: Check) {
        match check.route.pop() {
            Some(next) => self.send(NodeId(next), Body::Missing(check)),
            None => self.upstream.pending.saw_missing(&check),
        }
    }

    fn take_run(&mut self, run: Run) {
        let (in_term, max_bytes) = (run.term == self.term().0, self.config.limits.queue);
        let leader_clock = self.read_leader_clock();
        let in_time = (run.deadline_ms).is_none_or(|ms| leader_clock < Duration::from_millis(ms));
        if !(in_term
            && in_time
            && self
                .role
                .leading_mut()
                .is_some_and(|leading| leading.intake.take(run, max_bytes)))
        {
            self.count(Event::BatchDropped);
        }
    }

    pub(super) fn poll_upstream(&mut self) {
        let (now, term, peer) = (self.now, self.term(), self.upstream_peer());
        self.observe_leader_clock();
        let write_clock = self.write_clock();
        while let Some((seq, fate)) = self.upstream.pending.pop_expired(write_clock) {
            self.abandon(seq, fate);
        }
        let former = std::mem::replace(&mut self.upstream.peer, peer);
        let moved = former != peer;
        if let Some(former) = former.filter(|_| moved && self.role.source().is_some()) {
            self.loads.note_moved(now);
            // Or the former source would take the silence for a death, and hold the lease clock.
            self.send_load(former, Load::default());
        }
        let patience = (self.config.heartbeat * RESEND_HEARTBEATS).min(WAITING_REPORT_GAP * 2);
        let is_overdue = self.upstream.pending.is_overdue(now, patience);
        if is_overdue && !moved && peer.is_some() {
            let check = self.upstream.pending.check(now);
            self.upstream.checks.push(check);
        } else if is_overdue || moved {
            self.upstream.pending.send_again();
        }
        self.measure_lag();
        let Some(peer) = peer else {
            (self.upstream.relayed, self.upstream.relayed_bytes) = (Vec::new(), 0);
            self.upstream.checks.clear();
            while self.role.is_leader() && self.upstream.pending.can_send(term) {
                let run = self.upstream.pending.next_run(now, |_| None);
                self.take_run(run);
            }
            return;
        };
        self.forward(peer);
        self.try_blocked_link(peer);
        self.report_load(peer, moved);
    }

    fn report_load(&mut self, peer: NodeId, moved: bool) {
        let (recovering, age) = (
            self.role.is_recovering(),
            self.now - self.upstream.reported_at,
        );
        let lane = &self.monitors.bulk_lane;
        let is_waiting = self.upstream.pending.in_flight()
            || lane.relay_stall().is_some()
            || lane.are_own_writes_blocked();
        if is_waiting {
            self.deadline = self.deadline.min(self.now + WAITING_REPORT_GAP / 2);
        }
        let is_owed = moved
            || (is_waiting && age >= WAITING_REPORT_GAP)
            || recovering != self.upstream.reported.recovering
            || age >= self.config.heartbeat;
        if !is_owed && age < REPORT_GAP {
            return;
        }
        let load = self.own_load();
        if is_owed || load != self.upstream.reported {
            (self.upstream.reported, self.upstream.reported_at) = (load.clone(), self.now);
            self.send_load(peer, load);
        }
    }

    fn send_load(&mut self, peer: NodeId, load: Load) {
        let (sent_ms, boot) = (self.now.as_millis() as u64, self.config.boot);
        self.send(
            peer,
            Body::Load(Load {
                sent_ms,
                boot,
                applied: self.delivery.applied.0,
                ..load
            }),
        );
    }

    fn forward(&mut self, peer: NodeId) {
        // The leader's round gathers a voter's writes anyway. Replicas may be many, and keep the pace.
        let only_a_voters = self.role.source().is_none() && self.upstream.relayed.is_empty();
        if only_a_voters || self.upstream.pending.unsent_bytes() >= FULL_ROUND_BYTES {
            self.upstream.pacer.hurry();
        }
        let (term, upstream) = (self.term(), &self.upstream);
        let waiting = upstream.pending.can_send(term)
            || !(upstream.relayed.is_empty() && upstream.checks.is_empty());
        // While commits are quick, even a short gap would make a write miss its entry.
        let is_quick = only_a_voters && upstream.pending.lag(self.now) < ROUND_PATIENCE;
        let next_round = upstream.pacer.next_round(upstream.pending.in_flight());
        if !(waiting && (is_quick || self.is_due(next_round))) {
            return;
        }
        let write_clock = self.write_clock();
        let upstream = &mut self.upstream;
        let leader_clock = upstream.leader_clock.estimate(term, self.callers_now);
        let for_leader = |time: Duration| Some(leader_clock? + time.saturating_sub(write_clock));
        upstream.relayed_bytes = 0;
        let mut runs = std::mem::take(&mut upstream.relayed);
        // A relay cannot see whether what it sent has committed, so it always keeps the pace.
        let mut served = if runs.is_empty() { 0 } else { usize::MAX };
        while upstream.pending.can_send(term) {
            let run = upstream.pending.next_run(self.now, for_leader);
            served = served.saturating_add(run.batches.len());
            runs.push(run);
        }
        upstream.pacer.start_round(self.now, served);
        let (mut message, mut bytes) = (Forward::default(), 0);
        let mut runs = runs.into_iter().peekable();
        while let Some(run) = runs.next() {
            bytes += run.encoded_len();
            message.runs.push(run);
            if bytes >= self.config.limits.message || runs.peek().is_none() {
                bytes = 0;
                self.send(peer, Body::Forward(std::mem::take(&mut message)));
            }
        }
        message.checks = std::mem::take(&mut self.upstream.checks);
        if !message.checks.is_empty() {
            self.send(peer, Body::Forward(message));
        }
    }
}
