//! How followers replace a leader before the election timeout, and without its help.
//!
//! A voter that finds its leader gone, silent or late *suspects* it. It tells the other voters so, and
//! would grant them a pre-vote, but it goes on following. Only when a majority suspects the leader do
//! those voters give it up, and stand in their usual turns.
//!
//! ```text
//!   follower 2   suspects ──▶ tells 3, 4, 5 ─┐
//!   follower 3   suspects ──▶ tells 2, 4, 5 ─┼─▶ three of five: 2 stands, and 3 and 4 grant its pre-vote
//!   follower 4   suspects ──▶ tells 2, 3, 5 ─┘
//! ```
//!
//! A wrong suspicion by a minority therefore costs a few small messages, and no client notices it.
//! Suspicions decide only when an election begins, so no promise depends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{NodeId, Term};

use super::Core;
use crate::health::Replacement;
use crate::proto::{Body, Suspicion};

/// A suspicion is repeated twice in a heartbeat, and lapses after this many heartbeats.
const LAPSE_HEARTBEATS: u32 = 2;

#[derive(Default)]
pub struct Suspicions {
    /// By voter: the term whose leader it suspects, and until when that counts.
    of_peers: BTreeMap<NodeId, (Term, Duration)>,
    next_announcement: Duration,
    /// The term of a leader that is being replaced although it is still heard, and until when its
    /// messages are dropped. They would make a candidate follow again, and the others' logs outgrow its own.
    boycott: Option<(Term, Duration)>,
    /// Lets writes flow between boycotts that elect nobody.
    next_boycott: Duration,
}

impl Core {
    pub(super) fn handle_suspicion(&mut self, from: NodeId, suspicion: Suspicion) {
        if self.members.current.is_voter(from) && Term(suspicion.term) == self.term() {
            let (now, term) = (self.now, self.term());
            let of_peers = &mut self.suspicions.of_peers;
            of_peers.retain(|_, (_, lapses_at)| now < *lapses_at);
            of_peers.insert(from, (term, now + self.config.heartbeat * LAPSE_HEARTBEATS));
        }
    }

    /// Why this voter would have its leader replaced, if it would.
    pub(super) fn suspicion(&self) -> Option<Replacement> {
        // Lateness may come with the job, so it shares the cooldown of a leader's own step-down.
        let may_boycott = self.now >= self.suspicions.next_boycott
            && self.cooldowns.allows_step_down_in(self.term(), self.now);
        (self.health_of_leader().reasons_to_replace())
            .find(|reason| !reason.is_heard || may_boycott)
    }

    pub(super) fn is_boycotting(&self, term: Term) -> bool {
        (self.suspicions.boycott).is_some_and(|(of, until)| of == term && self.now < until)
    }

    pub(super) fn poll_suspicion(&mut self) {
        let (now, term) = (self.now, self.term());
        let is_over = |(of, until): &mut (Term, Duration)| *of != term || now >= *until;
        if let Some((of, _)) = self.suspicions.boycott.take_if(is_over)
            && of != term
        {
            self.cooldowns.note_step_down(now, &self.timing.give_way);
        }
        if self.is_boycotting(term) {
            return self.announce_suspicion();
        }
        let Some(leader) = self.upstream_peer().filter(|_| self.raft.is_voter()) else {
            return;
        };
        let Some(reason) = self.suspicion() else {
            self.is_due(self.leader_is_silent_at());
            return;
        };
        self.announce_suspicion();
        let agrees = |id: &NodeId| {
            *id == self.config.id
                || (self.suspicions.of_peers.get(id))
                    .is_some_and(|&(of, lapses_at)| of == term && now < lapses_at)
        };
        let members = &self.members.current;
        if members.voters().filter(agrees).count() >= members.majority() {
            self.replace_leader(leader, reason);
        }
    }

    fn announce_suspicion(&mut self) {
        if self.is_due(self.suspicions.next_announcement) {
            self.suspicions.next_announcement = self.now + self.config.heartbeat / 2;
            let suspicion = Suspicion {
                term: self.term().0,
            };
            for voter in self.other_voters() {
                self.send(voter, Body::Suspicion(suspicion));
            }
        }
    }

    fn replace_leader(&mut self, leader: NodeId, reason: Replacement) {
        tracing::warn!(%leader, "a majority has given up on the leader: {}", reason.reason);
        self.count(reason.event);
        self.monitors.leader.note_replaced();
        if reason.is_heard {
            let timing = &self.timing.give_way;
            self.suspicions.boycott = Some((self.term(), self.now + timing.transfer_timeout));
            self.suspicions.next_boycott = self.now + timing.transfer_cooldown;
        }
        self.give_up_on(leader);
    }
}
