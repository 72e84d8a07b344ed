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

use crate::Membership;
use crate::context::Context;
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

impl Suspicions {
    pub fn note(&mut self, cx: &Context, voter: NodeId, term: Term) {
        (self.of_peers).retain(|_, (_, lapses_at)| cx.now < *lapses_at);
        let lapses_at = cx.now + cx.config.heartbeat * LAPSE_HEARTBEATS;
        self.of_peers.insert(voter, (term, lapses_at));
    }

    /// Whether this node and those that agree with it are a majority.
    pub fn have_majority(&self, cx: &Context, members: &Membership, term: Term) -> bool {
        let stands = |&(of, lapses_at): &(Term, Duration)| of == term && cx.now < lapses_at;
        let agrees = |id: &NodeId| *id == cx.config.id || self.of_peers.get(id).is_some_and(stands);
        members.voters().filter(agrees).count() >= members.majority()
    }

    pub fn announce(&mut self, cx: &mut Context, members: &Membership, term: Term) {
        if cx.is_due(self.next_announcement) {
            self.next_announcement = cx.now + cx.config.heartbeat / 2;
            for voter in members.voters_but(cx.config.id) {
                cx.send(voter, Body::Suspicion(Suspicion { term: term.0 }));
            }
        }
    }

    pub fn may_boycott(&self, now: Duration) -> bool {
        now >= self.next_boycott
    }

    pub fn begin_boycott(&mut self, cx: &Context, term: Term) {
        assert!(
            self.may_boycott(cx.now),
            "writes must flow between boycotts"
        );
        self.boycott = Some((term, cx.now + cx.timing.give_way.transfer_timeout));
        self.next_boycott = cx.now + cx.timing.give_way.transfer_cooldown;
    }

    pub fn is_boycotting(&self, cx: &Context, term: Term) -> bool {
        (self.boycott).is_some_and(|(of, until)| of == term && cx.now < until)
    }

    /// Ends a boycott that is over. Returns whether it has ended its term.
    pub fn end_boycott(&mut self, now: Duration, term: Term) -> bool {
        let is_over = |(of, until): &mut (Term, Duration)| *of != term || now >= *until;
        (self.boycott.take_if(is_over)).is_some_and(|(of, _)| of != term)
    }
}
