//! Handing committed entries to the state machine, and skipping ahead by snapshot.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::log::{Log, Unreadable, weight};
use crate::proto::{Body, Mark, Trimmed};
use crate::voter::sites::SnapshotSender;
use crate::{Committed, Content, Event, Membership, Output, Position, TermNonces};

/// How often a snapshot is asked of the upstream alone. After that the voters get every other turn.
const REQUESTS_OF_UPSTREAM: usize = 3;

impl Core {
    /// The leader logs empty entries to move the lease clock only while `needs_ticks`.
    pub fn handle_applied(&mut self, through: LogIndex, needs_ticks: bool) {
        self.delivery.note_applied(through);
        self.delivery.needs_ticks = needs_ticks;
    }

    /// How long the oldest entry or snapshot that is not yet applied has waited.
    pub fn apply_lag(&self) -> Duration {
        self.delivery.lag(self.cx.now)
    }

    /// How far this node's own log takes the state machine, with no help from a peer.
    pub fn replayable(&self) -> LogIndex {
        match self.raft.log().base().index > self.delivery.delivered() {
            true => self.delivery.delivered(),
            false => self.committed(),
        }
    }

    /// A pulled checkpoint is durable. If this returns true, install it after everything output so
    /// far and before what follows, then call [`handle_applied`](Self::handle_applied); the core
    /// resets the log by a write. If false, it is not needed.
    pub fn handle_snapshot(
        &mut self,
        position: Position,
        membership: Membership,
        term_nonces: TermNonces,
    ) -> bool {
        if position.index <= self.delivery.delivered() {
            return false;
        }
        self.cx.count(Event::SnapshotInstalled);
        // A log that already holds the entry may go on to others that were acknowledged.
        if !self.raft.log().holds(position) && position.index > self.committed() {
            self.become_follower(self.term().max(position.term));
            self.raft
                .reset_log(Log::empty_after(position, self.cx.config.limits));
            self.durability.reset_to(position);
            self.members.forget_logged();
            self.term_nonces = TermNonces::default();
        }
        self.term_nonces.rebase(term_nonces, position);
        self.raft.commit_to(position.index);
        self.delivery.note_snapshot(position.index, self.cx.now);
        self.members.saved = self.members.saved.max(membership.version);
        self.adopt_members(membership);
        while let Some((seq, fate)) = self.upstream.pending.pop_tagged() {
            self.abandon(seq, fate);
        }
        self.upstream.pending.saw_term(position.term);
        self.settle();
        true
    }

    pub(super) fn handle_trimmed(&mut self, from: NodeId, trimmed: Trimmed) {
        let base = Position {
            term: Term(trimmed.term),
            index: LogIndex(trimmed.index),
        };
        // The message names no term, so it may be a deposed leader's.
        if self.upstream_peer() != Some(from) {
            return;
        }
        self.monitors.bulk_lane.fed_at = self.cx.now;
        if let Some(source) = self.role.source_mut() {
            source.note_snapshot_offer(from, self.cx.now);
        }
        if !self.raft.log().holds(base) && base.index > self.committed() {
            return match self.is_excluded_by(&trimmed.term_nonces.into()) {
                true => self.dispute(),
                false => _ = self.request_snapshot(base.index, Some(from)),
            };
        }
        if self.is_contradicted(Mark::new(base, 0), &[]) {
            return self.dispute();
        }
        self.handle_commit(from, base);
        if self.may_take_part() && self.leader() == Some(from) {
            // Committed entries are the same everywhere, so the leader may go on from here.
            self.raft.acknowledge(from, base.index);
            self.settle();
        }
    }

    /// Says whom it has asked, if it was time to. Without an upstream any member will do, so they
    /// are asked in turn: there may be no leader until this node can stand.
    fn request_snapshot(&mut self, at_least: LogIndex, upstream: Option<NodeId>) -> Option<NodeId> {
        let turn = self.delivery.snapshot_turn(self.cx.now)?;
        let (topology, members) = (self.gossip.topology(), &self.members.current);
        let choose = |upstream| {
            let current_at = self.reads.current_at;
            (self.sites).choose_snapshot_sender(
                &mut self.cx,
                topology,
                members,
                current_at,
                upstream,
            )
        };
        let neighbour = match upstream.map(choose) {
            Some(SnapshotSender::NotYetKnown) => return None,
            Some(SnapshotSender::Neighbour(neighbour)) => Some(neighbour),
            Some(SnapshotSender::Usual) | None => None,
        };
        let nth = |peers: Vec<NodeId>, n: usize| peers.get(n % peers.len().max(1)).copied();
        let usual = match upstream {
            Some(upstream) if turn < REQUESTS_OF_UPSTREAM || turn.is_multiple_of(2) => upstream,
            Some(upstream) => nth(self.other_voters(), turn / 2).unwrap_or(upstream),
            None => nth(self.other_members(), turn)?,
        };
        let from = neighbour.unwrap_or(usual);
        self.delivery
            .note_snapshot_request(self.cx.now + self.cx.timing.recovery.fetch_retry);
        // A node can call only the members that it knows, and these may have changed since.
        self.cx
            .send(from, Body::Members((&self.members.current).into()));
        self.cx.emit(Output::FetchSnapshot { from, at_least });
        Some(from)
    }

    pub(super) fn poll_delivery(&mut self) {
        while self.delivery.delivered() < self.committed()
            && self.delivery.has_room(self.cx.config.limits)
        {
            let entries = match self
                .raft
                .log()
                .read(self.delivery.delivered().next(), self.committed())
            {
                Ok(entries) => entries,
                Err(Unreadable::OnDisk) => return,
                Err(Unreadable::Trimmed) => return self.replace_unreadable_entries(),
            };
            let mut group = Vec::with_capacity(entries.len());
            for entry in &entries {
                let committed = Committed::decode(entry).expect("entries are checked on arrival");
                self.note_delivered(&committed);
                group.push(committed);
            }
            let bytes = entries.iter().map(|entry| weight(&entry.data)).sum();
            self.delivery.end_group(bytes, self.cx.now);
            self.cx.emit(Output::Apply(group));
        }
    }

    fn note_delivered(&mut self, entry: &Committed) {
        self.delivery.note_entry(entry.position.index);
        if self.upstream.pending.saw_term(entry.position.term) {
            self.cx.count(Event::BatchesRetagged);
        }
        for batch in &entry.batches {
            if batch.origin == self.origin() {
                self.upstream.pending.saw_committed(batch.seq, self.cx.now);
                self.monitors.bulk_lane.note_own_commit(batch.seq);
                if let Content::Payload(payload) = &batch.content {
                    self.delivery.note_own_batch(payload.len());
                }
            }
            if let Content::Membership(membership) = &batch.content {
                self.adopt_logged_members(entry.position.index, membership.clone());
            }
        }
    }

    /// This node's own disk lacks its checkpoint, or entries that it has yet to apply.
    fn replace_unreadable_entries(&mut self) {
        let base = self.raft.log().base();
        if !self.divergence.is_disputed() {
            self.request_snapshot_through(base, self.upstream_peer());
        }
    }

    /// Asks for a snapshot that includes `base`, which is committed, even if there is no leader.
    pub(super) fn request_snapshot_through(&mut self, base: Position, upstream: Option<NodeId>) {
        if let Some(peer) = self.request_snapshot(base.index, upstream) {
            // It may hold the entries without knowing that they are committed.
            self.cx.send(peer, Body::Commit(base.into()));
        }
    }
}
