//! Handing committed entries to the state machine, and skipping ahead by snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use super::sites::SnapshotSender;
use crate::flow::Window;
use crate::log::{Log, Unreadable, weight};
use crate::proto::{Body, Mark, Trimmed};
use crate::{Committed, Content, Event, Membership, Output, Position, TermNonces};

/// How often a snapshot is asked of the upstream alone. After that the voters get every other turn.
const REQUESTS_OF_UPSTREAM: usize = 3;

pub struct Delivery {
    pub delivered: LogIndex,
    pub applied: LogIndex,
    /// The state has something that waits for the lease clock, such as a lease.
    pub needs_ticks: bool,
    /// The commit index at start. Changes of membership up to it are known only once delivered.
    replay_through: LogIndex,
    unapplied: Window,
    /// Where each unapplied group of entries, or snapshot, ends, and when it was delivered.
    delivered_at: VecDeque<(LogIndex, Duration)>,
    next_snapshot_request: Duration,
    snapshot_requests: usize,
}

impl Delivery {
    pub fn new(applied: LogIndex, replay_through: LogIndex) -> Self {
        Self {
            delivered: applied,
            applied,
            // Until the node says otherwise: the checkpoint may hold leases.
            needs_ticks: true,
            replay_through,
            unapplied: Window::default(),
            delivered_at: VecDeque::new(),
            next_snapshot_request: Duration::ZERO,
            snapshot_requests: 0,
        }
    }

    pub fn has_replayed(&self) -> bool {
        self.delivered >= self.replay_through
    }
}

impl Core {
    /// The leader logs empty entries to move the lease clock only while `needs_ticks`.
    pub fn handle_applied(&mut self, through: LogIndex, needs_ticks: bool) {
        self.delivery.applied = through;
        self.delivery.needs_ticks = needs_ticks;
        self.delivery.unapplied.release(through);
        (self.delivery.delivered_at).retain(|(last, _)| *last > through);
    }

    /// How long the oldest entry or snapshot that is not yet applied has waited.
    pub fn apply_lag(&self) -> Duration {
        let oldest = self.delivery.delivered_at.front();
        oldest.map_or(Duration::ZERO, |(_, at)| self.now - *at)
    }

    /// How far this node's own log takes the state machine, with no help from a peer.
    pub fn replayable(&self) -> LogIndex {
        match self.raft.log().base().index > self.delivery.delivered {
            true => self.delivery.delivered,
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
        if position.index <= self.delivery.delivered {
            return false;
        }
        self.count(Event::SnapshotInstalled);
        // A log that already holds the entry may go on to others that were acknowledged.
        if !self.raft.log().holds(position) && position.index > self.committed() {
            self.become_follower(self.term().max(position.term));
            self.raft
                .reset_log(Log::empty_after(position, self.config.limits));
            self.durability.reset_to(position);
            self.members.forget_logged();
            self.term_nonces = TermNonces::default();
        }
        self.term_nonces.rebase(term_nonces, position);
        self.raft.commit_to(position.index);
        self.delivery.delivered = position.index;
        (self.delivery.delivered_at).push_back((position.index, self.now));
        (
            self.delivery.next_snapshot_request,
            self.delivery.snapshot_requests,
        ) = (self.now, 0);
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
        self.monitors.bulk_lane.fed_at = self.now;
        if let Some(source) = self.role.source_mut() {
            source.note_snapshot_offer(from, self.now);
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
        if self.now < self.delivery.next_snapshot_request {
            return None;
        }
        let neighbour = match upstream.map(|upstream| self.choose_snapshot_sender(upstream)) {
            Some(SnapshotSender::NotYetKnown) => return None,
            Some(SnapshotSender::Neighbour(neighbour)) => Some(neighbour),
            Some(SnapshotSender::Usual) | None => None,
        };
        let turn = self.delivery.snapshot_requests;
        let nth = |peers: Vec<NodeId>, n: usize| peers.get(n % peers.len().max(1)).copied();
        let usual = match upstream {
            Some(upstream) if turn < REQUESTS_OF_UPSTREAM || turn.is_multiple_of(2) => upstream,
            Some(upstream) => nth(self.other_voters(), turn / 2).unwrap_or(upstream),
            None => nth(self.other_members(), turn)?,
        };
        let from = neighbour.unwrap_or(usual);
        self.delivery.next_snapshot_request = self.now + self.timing.recovery.fetch_retry;
        self.delivery.snapshot_requests += 1;
        // A node can call only the members that it knows, and these may have changed since.
        self.send(from, Body::Members((&self.members.current).into()));
        self.out.push(Output::FetchSnapshot { from, at_least });
        Some(from)
    }

    pub(super) fn poll_delivery(&mut self) {
        while self.delivery.delivered < self.committed()
            && self.delivery.unapplied.bytes() < self.config.limits.queue
        {
            let entries = match self
                .raft
                .log()
                .read(self.delivery.delivered.next(), self.committed())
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
            self.delivery.unapplied.push(self.delivery.delivered, bytes);
            (self.delivery.delivered_at).push_back((self.delivery.delivered, self.now));
            self.out.push(Output::Apply(group));
        }
    }

    fn note_delivered(&mut self, entry: &Committed) {
        self.delivery.delivered = entry.position.index;
        if self.upstream.pending.saw_term(entry.position.term) {
            self.count(Event::BatchesRetagged);
        }
        for batch in &entry.batches {
            if batch.origin == self.origin() {
                self.upstream.pending.saw_committed(batch.seq, self.now);
                self.monitors.bulk_lane.note_own_commit(batch.seq);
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
            self.send(peer, Body::Commit(base.into()));
        }
    }
}
