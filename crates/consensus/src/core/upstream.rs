//! Taking batches, and passing them [towards the leader](crate::voter::upstream) or into its log.

use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::{NodeId, Revision, Term};

use super::Core;
use crate::flow::Cue;
use crate::proto::{Body, Check, Content, Forward, Load, Run};
use crate::timing::LINK_BLOCKED_AFTER;
use crate::{Event, Fate, Gathering, MemberChange, Output, Overloaded, Seq, Urgency};

/// The first format whose nodes all know a hail.
const HAIL_FORMAT: u8 = 7;

impl Core {
    /// The batch comes back, in order, in [`Output::Apply`] with this node's origin and the
    /// returned number, or 7 s after `now` as [`Output::Abandoned`].
    pub fn propose(&mut self, payload: Bytes, now: Duration) -> Result<Seq, Overloaded> {
        self.propose_as(payload, Urgency::Prompt, now)
    }

    /// As [`propose`](Self::propose), for a caller that knows who waits for the batch.
    pub fn propose_as(
        &mut self,
        payload: Bytes,
        urgency: Urgency,
        now: Duration,
    ) -> Result<Seq, Overloaded> {
        self.push_batch(Content::Payload(payload), urgency, now)
    }

    /// Has the node of `member` output [`Output::Hailed`], unless the message is lost. Returns false
    /// if that node is no voter, or may not know hails.
    pub fn hail(&mut self, member: NodeId, token: Revision) -> bool {
        let (members, config) = (&self.members.current, &self.cx.config);
        match members.voter_of(member) {
            _ if members.format < HAIL_FORMAT => return false,
            _ if member == config.member => self.cx.emit(Output::Hailed(token)),
            Some(voter) => self.cx.send(voter, Body::Hail(token.0)),
            None => return false,
        }
        true
    }

    /// From any node. It comes back like a batch, as the new membership or a refusal.
    pub fn propose_change(&mut self, change: MemberChange) -> Result<Seq, Overloaded> {
        let content = Content::Change(change.into());
        self.push_batch(content, Urgency::Prompt, self.cx.callers_now)
    }

    fn push_batch(
        &mut self,
        content: Content,
        urgency: Urgency,
        now: Duration,
    ) -> Result<Seq, Overloaded> {
        let write_clock = now + self.missed_time();
        self.upstream
            .pending
            .push(content, urgency, self.cx.now, write_clock)
    }

    /// The time that the caller's clock is known to have missed, as while the machine was suspended.
    pub fn missed_time(&self) -> Duration {
        self.upstream.leader_clock.missed()
    }

    /// Only on the leader.
    pub(super) fn read_leader_clock(&mut self) -> Duration {
        let term = self.term();
        self.upstream.leader_clock.read(term, self.cx.callers_now)
    }

    fn observe_leader_clock(&mut self) {
        if let Some(grant) = self.grants.latest {
            let time = Duration::from_millis(grant.clock_ms);
            (self.upstream.leader_clock).observe(Term(grant.term), time, self.cx.callers_now);
        }
    }

    /// As of the last poll.
    pub fn gathering(&self) -> Gathering {
        self.cx.gathering
    }

    /// The beat for this poll's forwards and reads. Their company is an entry or its acknowledgement.
    pub(super) fn cue(&self) -> Cue {
        let beat_us = self.grants.latest.map_or(0, |grant| grant.beat_us);
        Cue {
            beat: Duration::from_micros(beat_us.into()),
            has_company: match self.role.leading() {
                Some(leading) => leading.fresh_entry.is_some(),
                None => self.durability.has_just_synced,
            },
        }
    }

    /// The next node towards the leader; `None` on the leader itself.
    pub(super) fn upstream_peer(&self) -> Option<NodeId> {
        match self.role.source() {
            Some(source) => source.peer(),
            None => self.leader().filter(|leader| *leader != self.cx.config.id),
        }
    }

    pub(super) fn abandon(&mut self, seq: Seq, fate: Fate) {
        self.cx.count(Event::BatchAbandoned);
        self.cx.emit(Output::Abandoned { seq, fate });
    }

    pub(super) fn handle_forward(&mut self, from: NodeId, forward: Forward) {
        if !forward.padding.is_empty() {
            self.monitors.bulk_lane.note_forwarded(self.cx.now, from);
            self.cx.send(from, Body::Passed(()));
        }
        for run in forward.runs {
            self.monitors.bulk_lane.note_run(self.cx.now, from, &run);
            if let Some(leading) = self.role.leading_mut() {
                leading.last_forwarder = Some(from);
                self.take_run(from, run);
            } else if self.upstream_peer().is_some() {
                self.upstream.relay_run(run, self.cx.config.limits);
            }
        }
        for check in forward.checks {
            self.monitors
                .bulk_lane
                .note_check(self.cx.now, from, &check);
            if let Some(leading) = self.role.leading() {
                if check.term == self.term().0 && !leading.intake.has_taken(&check) {
                    self.cx.send(from, Body::Missing(check));
                }
            } else if self.upstream_peer().is_some() {
                (self.upstream).relay_check(from, check, self.cx.config.limits);
            }
        }
    }

    /// Whether batches that this node has sent, its own or its replicas', have long been overdue.
    pub(super) fn has_stalled_batches(&self) -> bool {
        let relayed = self.monitors.bulk_lane.relay_stall().unwrap_or_default();
        self.upstream.pending.stall(self.cx.now).max(relayed) >= LINK_BLOCKED_AFTER
    }

    pub(super) fn handle_missing(&mut self, mut check: Check) {
        match check.route.pop() {
            Some(next) => self.cx.send(NodeId(next), Body::Missing(check)),
            None => self.upstream.pending.saw_missing(&check),
        }
    }

    fn take_run(&mut self, from: NodeId, run: Run) {
        let (in_term, max_bytes) = (run.term == self.term().0, self.cx.config.limits.queue);
        let leader_clock = self.read_leader_clock();
        let in_time = (run.deadline_ms).is_none_or(|ms| leader_clock < Duration::from_millis(ms));
        if !(in_term
            && in_time
            && self.role.leading_mut().is_some_and(|leading| {
                leading.audience.note_batches(from, run.urgency());
                leading.trips.note_run(&run);
                leading.intake.take(run, max_bytes, self.cx.now)
            }))
        {
            self.cx.count(Event::BatchDropped);
        }
    }

    pub(super) fn poll_upstream(&mut self) {
        let (now, term, peer) = (self.cx.now, self.term(), self.upstream_peer());
        self.observe_leader_clock();
        let write_clock = self.upstream.write_clock(&self.cx);
        while let Some((seq, fate)) = self.upstream.pending.pop_expired(write_clock) {
            self.abandon(seq, fate);
        }
        let former = self.upstream.move_to(peer);
        let moved = former.is_some();
        if let Some(former) = former.flatten().filter(|_| self.role.source().is_some()) {
            self.loads.note_moved(now);
            // Or the former source would take the silence for a death, and hold the lease clock.
            self.send_load(former, Load::default());
        }
        self.upstream.follow_up(&self.cx, moved);
        self.measure_lag();
        let Some(peer) = peer else {
            self.upstream.drop_relayed();
            while self.role.is_leader() && self.upstream.pending.can_send(term) {
                let run = self.upstream.pending.next_run(now, |_| None);
                self.take_run(self.cx.config.id, run);
            }
            return;
        };
        let cue = self.cue();
        self.upstream.forward(&mut self.cx, term, peer, cue);
        self.try_blocked_link(peer);
        self.report_load(peer, moved);
    }

    fn report_load(&mut self, peer: NodeId, moved: bool) {
        let recovering = self.role.is_recovering();
        let lane = &self.monitors.bulk_lane;
        let is_waiting = self.upstream.pending.in_flight()
            || lane.relay_stall().is_some()
            || lane.are_own_writes_blocked();
        let turn = (self.upstream).report_turn(&mut self.cx, is_waiting, recovering, moved);
        let Some(is_owed) = turn else {
            return;
        };
        let load = self.own_load();
        if is_owed || self.upstream.is_news(&load) {
            self.upstream.note_reported(&load, self.cx.now);
            self.send_load(peer, load);
        }
    }

    fn send_load(&mut self, peer: NodeId, load: Load) {
        let (sent_ms, boot) = (self.cx.now.as_millis() as u64, self.cx.config.boot);
        self.cx.send(
            peer,
            Body::Load(Load {
                sent_ms,
                format: self.members.format_to_report(&self.cx),
                boot,
                applied: self.delivery.applied().0,
                ..load
            }),
        );
    }
}
