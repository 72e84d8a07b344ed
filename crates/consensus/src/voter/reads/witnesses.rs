//! A follower confirms its reads in one round trip, by asking a majority itself.
//!
//! ReadIndex needs two facts, both from after the read began: the leader's commit index, and that a
//! majority is still in the leader's term. It does not matter who collects them, or in which order. So
//! a follower asks the leader and other voters, its *witnesses*, at the same time, and counts itself.
//!
//! ```text
//! through the leader   follower -> leader -> two followers -> leader -> follower
//! here                 follower -> leader and one witness -> follower
//! ```
//!
//! The rounds that carry the node's own probe still go through the leader. They also ask all other
//! followers, and the quickest become the witnesses. If an answer is late, rounds go through the leader
//! until it comes or the next probe picks other witnesses.
//!
//! A witness vouches for the term, and not for the leader's run. That is enough for a voter: a clone of
//! the leader passes its survey only once most voters have left the term, or all know of it. No survey
//! waits for a learner, so a learner's reads go through the leader.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Reads;
use crate::context::Context;
use crate::proto::{Body, Runs, TermCheck, TermReply};
use crate::raft::Raft;
use crate::{Membership, RunId, Ticket};

/// All that a follower needs to confirm its own reads.
pub struct Witnessing<'a> {
    pub reads: &'a mut Reads,
    pub cx: &'a mut Context,
    pub raft: &'a Raft,
    pub members: &'a Membership,
    pub run: RunId,
}

#[derive(Default)]
pub struct FollowerReads {
    /// The leader, the term and the version of the membership, for which alone the rest holds.
    context: (Option<NodeId>, Term, u64),
    /// The last ticket that the leader has answered for, its commit index, and the runs that it knows.
    leader: Option<(Ticket, LogIndex, Runs)>,
    /// The followers that have answered since `canvassed`, quickest first.
    witnesses: Vec<Witness>,
    /// The last round in which all followers were asked.
    canvassed: Ticket,
    /// Whether there has been a round without a probe since then.
    has_readers: bool,
    /// The oldest unconfirmed round that was asked of witnesses, and when it will be late.
    timed: Option<(Ticket, Duration)>,
    is_late: bool,
}

struct Witness {
    id: NodeId,
    run: RunId,
    /// It was in this term after this ticket was issued.
    through: Ticket,
}

impl Witnessing<'_> {
    /// Asks the leader and the witnesses about the reads up to `through`. Returns false if the round
    /// must go through the leader instead.
    pub fn ask(&mut self, leader: NodeId, through: Ticket, has_probe: bool) -> bool {
        assert!(
            self.members.is_voter(self.cx.config.id),
            "a learner makes no majority"
        );
        let (needed, late_at) = (
            self.witnesses_needed(),
            self.cx.now + self.witness_timeout(),
        );
        let state = self.state();
        if has_probe {
            if std::mem::take(&mut state.has_readers) {
                state.witnesses.clear();
                (state.canvassed, state.timed, state.is_late) = (through, None, false);
                let mut followers = self.members.voters_but(self.cx.config.id);
                followers.retain(|id| *id != leader && needed > 0);
                self.send_term_checks(followers, through);
            }
            return false;
        }
        state.has_readers = true;
        let Some(witnesses) = state.witnesses.get(..needed).filter(|_| !state.is_late) else {
            return false;
        };
        let witnesses = witnesses.iter().map(|witness| witness.id);
        let asked = [leader].into_iter().chain(witnesses).collect();
        state.timed.get_or_insert((through, late_at));
        self.send_term_checks(asked, through);
        true
    }

    /// Has a late round asked again, through the leader.
    pub fn poll(&mut self) {
        let (asked, confirmed) = (self.reads.asked, self.reads.confirmed);
        let late_at = self.reads.asked_at + self.witness_timeout();
        let timed = &mut self.state().timed;
        if timed.take_if(|(round, _)| *round <= confirmed).is_some() && asked > confirmed {
            *timed = Some((asked, late_at));
        }
        if let Some((_, late_at)) = *timed
            && self.cx.is_due(late_at)
        {
            let state = self.state();
            (state.timed, state.is_late) = (None, true);
            self.reads.asked = confirmed;
        }
    }

    fn send_term_checks(&mut self, voters: Vec<NodeId>, through: Ticket) {
        let check = TermCheck {
            boot: self.cx.config.boot,
            through: through.0,
            term: self.raft.term().0,
            members: self.members.version,
            run: self.run.0,
        };
        for voter in voters {
            self.cx.send(voter, Body::TermCheck(check));
        }
    }

    /// Takes a voter's reply to a check of this run, term and membership.
    pub fn take_reply(&mut self, from: NodeId, reply: TermReply) {
        let (check, run) = (reply.check, RunId(reply.run));
        let (through, is_leader) = (Ticket(check.through), self.raft.leader() == Some(from));
        let state = self.state();
        if is_leader {
            if let Some((commit, runs)) = reply.commit.zip(reply.runs)
                && (state.leader.as_ref()).is_none_or(|(last, ..)| *last < through)
            {
                state.leader = Some((through, LogIndex(commit), runs));
            }
        } else if through >= state.canvassed {
            let witness = Witness {
                id: from,
                run,
                through,
            };
            match state.witnesses.iter_mut().find(|known| known.id == from) {
                Some(known) if known.through < through => *known = witness,
                Some(_) => {}
                None => state.witnesses.push(witness),
            }
        }
        if let Some((through, index)) = self.confirmed_by_majority() {
            self.state().is_late = false;
            self.reads.confirm(self.cx, through, index);
        }
    }

    /// The last ticket that the leader and enough witnesses have answered for, and what to apply first.
    fn confirmed_by_majority(&mut self) -> Option<(Ticket, LogIndex)> {
        let needed = self.witnesses_needed();
        let state = self.state();
        let (through, index, runs) = state.leader.as_ref()?;
        let witnesses = state.witnesses.get(..needed)?;
        // The leader may be the only one of this majority to know that a witness has a clone.
        let is_displaced = |witness: &Witness| {
            (runs.latest.get(&witness.id.0)).is_some_and(|run| RunId(*run).displaces(witness.run))
        };
        let through = (witnesses.iter().map(|it| it.through)).fold(*through, Ticket::min);
        (!witnesses.iter().any(is_displaced)).then_some((through, *index))
    }

    /// How many voters make a majority together with the leader and this node.
    fn witnesses_needed(&self) -> usize {
        self.members.majority().saturating_sub(2)
    }

    fn witness_timeout(&self) -> Duration {
        super::ASK_THE_REST_AFTER + self.reads.round_trip()
    }

    /// The state for the present leader, term and membership. What was known under others is dropped.
    fn state(&mut self) -> &mut FollowerReads {
        let context = (self.raft.leader(), self.raft.term(), self.members.version);
        let state = &mut self.reads.as_follower;
        if state.context != context {
            *state = FollowerReads {
                context,
                ..FollowerReads::default()
            };
        }
        state
    }
}
