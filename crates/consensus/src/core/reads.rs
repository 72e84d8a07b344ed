//! Confirming reads, one round for all who wait, and deciding whether this node is current.
//!
//! Every read takes the next ticket, whether it is a client's or a request from a node further
//! from the leader. A node asks its upstream about all its tickets at once. The leader confirms
//! its own by Raft's ReadIndex, with a context that it mints and never uses twice, so a
//! repeated request can only cause a new round and never ride on an old one. A follower
//! usually saves a round trip, by [asking a majority itself](follower_reads).
//!
//! A node also reads a few times a second for itself. It serves clients only while it has lately
//! applied what such a read confirmed, which tests the whole path in both directions.

mod follower_reads;

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Term};

use self::follower_reads::FollowerReads;
use super::Core;
use crate::flow::{FULL_ROUND_READS, Pacer};
use crate::proto::{Body, Read};
use crate::{Output, Ticket};

/// Requests from other nodes that wait here. The oldest is dropped, and its sender asks again.
const MAX_RELAYED_READS: usize = 4096;
/// Confirmed probes that wait for apply. Older ones would be too old to count.
const MAX_UNAPPLIED_PROBES: usize = 32;
/// What a follower that has stopped answering costs one round.
const ASK_THE_REST_AFTER: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Reads {
    issued: Ticket,
    /// The last ticket given to this node's own clients.
    own: Ticket,
    /// The latest request: the last ticket that it covers, when it left, and for whom.
    asked: Ticket,
    asked_at: Duration,
    asked_of: (Option<NodeId>, Term),
    confirmed: Ticket,
    pub confirmed_at: Duration,
    /// The highest index that a confirmation has named.
    pub confirmed_index: LogIndex,
    /// How long the last two probes took to be confirmed.
    trips: [Duration; 2],
    relayed: VecDeque<(Ticket, NodeId, Read)>,
    pacer: Pacer,
    /// Clients' reads that wait for the next round.
    gathered: usize,
    /// On the leader: the voters who have answered the latest round, quickest first.
    answered: Vec<NodeId>,
    ask_the_rest_at: Option<Duration>,
    as_follower: FollowerReads,
    /// The read that this node makes for itself, while it is unconfirmed, and when it began.
    probe: Option<(Ticket, Duration)>,
    next_probe: Duration,
    unapplied_probes: VecDeque<ConfirmedProbe>,
    complete_at: Duration,
    /// When the newest applied probe was confirmed.
    pub current_at: Option<Duration>,
}

struct ConfirmedProbe {
    needs_applied: LogIndex,
    began: Duration,
    confirmed: Duration,
}

impl Reads {
    pub fn issue(&mut self) -> Ticket {
        self.issued.0 += 1;
        self.issued
    }
}

impl Core {
    /// Retried until confirmed, so the caller keeps its own time limit.
    pub fn read(&mut self) -> Ticket {
        self.read_for(1)
    }

    /// One [`read`](Self::read) that stands for several clients'.
    pub fn read_for(&mut self, reads: usize) -> Ticket {
        self.reads.gathered += reads;
        self.reads.own = self.reads.issue();
        self.reads.own
    }

    /// Everything that was committed before this time, by the caller's clock, has been applied here.
    pub fn complete_at(&self) -> Duration {
        self.reads.complete_at
    }

    /// How long it now takes to hear from a majority. One late answer, as in an election, does not count.
    pub fn round_trip(&self) -> Duration {
        self.reads.trips[0].min(self.reads.trips[1])
    }

    pub(super) fn is_current(&self) -> bool {
        self.reads
            .current_at
            .is_some_and(|at| self.now < at + self.timing.health.current_for)
    }

    /// How long a confirmed read has waited for its entries to come and be applied. Zero once this
    /// node's clients have been sent elsewhere.
    pub(super) fn read_lag(&self) -> Duration {
        let oldest = self.reads.unapplied_probes.front();
        oldest
            .filter(|_| self.is_current())
            .map_or(Duration::ZERO, |probe| self.now - probe.confirmed)
    }

    pub(super) fn handle_read(&mut self, from: NodeId, request: Read) {
        if self.reads.relayed.len() == MAX_RELAYED_READS {
            self.reads.relayed.pop_front();
        }
        if request.full {
            self.reads.gathered += FULL_ROUND_READS;
        }
        let ticket = self.reads.issue();
        self.reads.relayed.push_back((ticket, from, request));
    }

    pub(super) fn handle_read_reply(&mut self, reply: Read) {
        if reply.boot == self.config.boot && self.accepts_confirmation(Ticket(reply.through)) {
            self.confirm(Ticket(reply.through), LogIndex(reply.index));
        }
    }

    pub(super) fn collect_confirmed_reads(&mut self) {
        for (through, index) in self.raft.take_confirmed_reads() {
            self.confirm(through, index);
        }
    }

    fn confirm(&mut self, through: Ticket, index: LogIndex) {
        let reads = &mut self.reads;
        if through <= reads.confirmed {
            return;
        }
        reads.confirmed_at = self.now;
        reads.confirmed_index = reads.confirmed_index.max(index);
        if reads.own > std::mem::replace(&mut reads.confirmed, through) {
            self.out.push(Output::ReadReady { through, index });
        }
        if let Some((_, began)) = reads.probe.take_if(|(probe, _)| *probe <= through) {
            reads.trips = [self.callers_now - began, reads.trips[0]];
            if reads.unapplied_probes.len() == MAX_UNAPPLIED_PROBES {
                reads.unapplied_probes.pop_front();
            }
            reads.unapplied_probes.push_back(ConfirmedProbe {
                needs_applied: index,
                began,
                confirmed: self.now,
            });
        }
        let mut replies: Vec<(NodeId, Read)> = Vec::new();
        while let Some((_, to, request)) = reads
            .relayed
            .pop_front_if(|(ticket, ..)| *ticket <= through)
        {
            replies.retain(|(other, earlier)| *other != to || earlier.through > request.through);
            replies.push((
                to,
                Read {
                    index: index.0,
                    ..request
                },
            ));
        }
        for (to, reply) in replies {
            self.send(to, Body::ReadReply(reply));
        }
    }

    pub(super) fn poll_reads(&mut self) {
        let gap = self.timing.health.read_probe_gap;
        if self.reads.probe.is_none() && self.now >= self.reads.next_probe {
            self.reads.probe = Some((self.reads.issue(), self.callers_now));
            self.reads.next_probe = self.now + gap;
        }
        self.poll_witnesses();
        self.start_read_round(gap);
        if let Some(at) = self.reads.ask_the_rest_at
            && self.reads.asked > self.reads.confirmed
            && self.is_due(at)
        {
            self.reads.ask_the_rest_at = None;
            self.raft.send_heartbeats();
            self.settle();
        }
        let (reads, applied) = (&mut self.reads, self.delivery.applied);
        while let Some(probe) = reads
            .unapplied_probes
            .pop_front_if(|probe| probe.needs_applied <= applied)
        {
            let (now, timing) = (self.now, &self.timing.health);
            let lapsed_for =
                (reads.current_at).and_then(|at| now.checked_sub(at + timing.current_for));
            if !self.config.replica || timing.lets_replica_serve(now - probe.confirmed, lapsed_for)
            {
                reads.current_at = Some(probe.confirmed);
            }
            reads.complete_at = probe.began;
        }
    }

    fn start_read_round(&mut self, timeout: Duration) {
        let target = (self.upstream_peer(), self.term());
        // A new leader does not know the commit index until an entry of its own has committed.
        let confirms_here = self.role.is_leader() && self.raft.has_committed_in_term();
        if !confirms_here && (target.0.is_none() || !self.has_verdict()) {
            return;
        }
        let reads = &mut self.reads;
        if std::mem::replace(&mut reads.asked_of, target) != target
            || self.now >= reads.asked_at + timeout
        {
            reads.asked = reads.confirmed;
        }
        let full = reads.gathered >= FULL_ROUND_READS;
        if full {
            reads.pacer.hurry();
        }
        // Replicas may be many, so they and the nodes that relay for them keep the longer gap.
        let unfinished = reads.asked > reads.confirmed;
        let start_at = match self.config.replica || !reads.relayed.is_empty() {
            true => reads.pacer.next_round(unfinished),
            false => reads.pacer.next_read_round(unfinished),
        };
        let waiting = reads.issued.0 - reads.asked.max(reads.confirmed).0;
        if waiting == 0 || !self.is_due(start_at) {
            return;
        }
        let has_probe = (self.reads.probe).is_some_and(|(probe, _)| probe > self.reads.asked);
        let through = self.reads.issue();
        (self.reads.asked, self.reads.asked_at) = (through, self.now);
        self.reads.gathered = 0;
        self.reads.pacer.start_round(self.now, waiting as usize);
        if let Some(peer) = target.0 {
            if self.ask_witnesses(peer, through, has_probe) {
                return;
            }
            let request = Read {
                boot: self.config.boot,
                through: through.0,
                index: 0,
                full,
            };
            self.send(peer, Body::Read(request));
        } else if Bug::UnconfirmedRead.is_planted() {
            self.confirm(through, self.committed());
        } else {
            self.ask_followers(through);
        }
    }

    /// Asks only those who made the last round's majority, which halves the messages.
    fn ask_followers(&mut self, through: Ticket) {
        let answered = std::mem::take(&mut self.reads.answered);
        let quickest = answered.get(..self.members.current.majority() - 1);
        self.raft.read_index(through, quickest);
        self.reads.ask_the_rest_at = quickest.map(|_| self.now + ASK_THE_REST_AFTER);
        self.settle();
    }

    pub(super) fn note_read_answer(&mut self, from: NodeId, round: Option<Ticket>) {
        let reads = &mut self.reads;
        if round == Some(reads.asked)
            && self.members.current.is_voter(from)
            && !reads.answered.contains(&from)
        {
            reads.answered.push(from);
        }
    }
}
