//! Standing for election when it is this node's [turn](crate::voter::election), and whom to listen to.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::Event;
use crate::raft::{Kind, Message, State};
use crate::voter::election::Electorate;

impl Core {
    pub(super) fn doubt_leader(&mut self, peer: NodeId) {
        if self.leader() == Some(peer) {
            self.election.doubt_leader();
        }
    }

    pub(super) fn give_up_on(&mut self, leader: NodeId) {
        self.election.wait_skipped = self
            .election
            .leader_times_out_at(&self.cx)
            .saturating_sub(self.cx.now);
        self.become_follower(self.term());
        self.take_turn_after(self.cx.now, leader);
    }

    /// Ends a heartbeat early, so that the first to stand is not ignored by those who heard the
    /// leader a moment after it did.
    pub(super) fn is_in_touch_with_leader(&self) -> bool {
        self.role.is_leader()
            || (self.leader().is_some()
                && self.cx.now + self.cx.config.heartbeat
                    < self.election.leader_times_out_at(&self.cx))
    }

    pub(super) fn become_follower(&mut self, term: Term) {
        self.raft.become_follower(term, None);
        self.follow_role();
    }

    pub(super) fn poll_election(&mut self) {
        if !self.may_take_part() {
            return;
        }
        self.poll_suspicion();
        if self.role.is_leader() {
            return;
        }
        self.poll_take_over();
        if let Some(leader) = self.leader() {
            if !self.cx.is_due(self.election.leader_times_out_at(&self.cx)) {
                return;
            }
            tracing::info!(%leader, "lost touch with the leader");
            self.give_up_on(leader);
        }
        self.adopt_promotion_that_both_hold();
        let turn_at = self.election.turn_at(&self.cx, self.durability.sync_time);
        if !self.cx.is_due(turn_at + self.reluctance()) {
            return;
        }
        if !self.raft.is_voter() {
            self.election.back_off(&mut self.cx);
            self.ask_for_members();
        } else if self.may_stand() {
            self.stand();
        }
    }

    /// A voter that would have to give way lets the others go first.
    /// It may have the only log that can win.
    fn reluctance(&self) -> Duration {
        let is_unfit = self.has_failed_as_leader()
            || self
                .checkup()
                .own_health()
                .reasons_to_give_way()
                .next()
                .is_some();
        self.cx.timing.give_way.unfit_candidate_delay * u32::from(is_unfit)
    }

    /// A node whose disk is stalled would make a poor leader, and Raft needs its log synced.
    fn may_stand(&self) -> bool {
        self.raft.is_voter()
            && !self.role.is_recovering()
            && self.durability.is_idle()
            && self.delivery.has_replayed()
    }

    fn stand(&mut self) {
        self.election.note_standing(&mut self.cx);
        self.raft.campaign();
        self.settle();
    }

    /// The leader hands over. Even this goes through a pre-vote, which recovery relies on.
    /// Two voters that both fail at the job must not hand it to each other while others could do it.
    pub(super) fn take_over(&mut self, term: Term, last: LogIndex) {
        if term == self.term()
            && self.raft.state() == State::Follower
            && !self.has_failed_as_leader()
        {
            self.election.begin_take_over(&self.cx, term, last);
            self.poll_take_over();
        }
    }

    /// A leader that gives way asks only once, while its last entries may be on their way or unsynced.
    fn poll_take_over(&mut self) {
        let Some((last, waits_until)) = self.election.awaited else {
            return;
        };
        if !self.election.is_taking_over(&self.cx, self.term())
            || self.raft.state() != State::Follower
        {
            self.election.awaited = None;
        } else if (self.last_index() >= last || self.cx.is_due(waits_until)) && self.may_stand() {
            self.election.awaited = None;
            self.stand();
        }
    }

    /// The mark makes nodes that are in touch with the leader listen all the same.
    pub(super) fn mark_if_taking_over(&self, request: &mut Message) {
        if self
            .election
            .is_taking_over(&self.cx, Term(request.term.0 - 1))
        {
            request.mark_as_transfer();
        }
    }

    /// Hearing the old leader would turn its successor back into a follower in mid-election.
    pub(super) fn ignores_leader_of(&self, term: Term) -> bool {
        (self.raft.state() == State::PreCandidate && self.election.is_taking_over(&self.cx, term))
            || self.suspicions.is_boycotting(&self.cx, term)
    }

    pub(super) fn handle_vote_request(&mut self, from: NodeId, request: Message) {
        if self.is_below_floor(request.log) {
            return self.cx.count(Event::VoteWithheld);
        }
        if request.kind == Kind::PreVoteRequest && self.election.awaits_winner(self.cx.now) {
            return;
        }
        if self.yields_to(from, &request) {
            self.become_follower(self.term());
        }
        let has_leader = self.is_in_touch_with_leader() && self.suspicion().is_none();
        self.raft.step_vote_request(from, request, has_leader);
        self.settle();
    }

    /// Voters whose slow syncs end together stand together, whatever their turns, and would each win
    /// the pre-vote. Only in the first round, since the one that is yielded to may be unable to win.
    fn yields_to(&self, candidate: NodeId, request: &Message) -> bool {
        let own = (self.raft.log().last(), Reverse(self.cx.config.id));
        self.raft.state() == State::PreCandidate
            && self.election.is_in_first_round()
            && !self.election.is_taking_over(&self.cx, self.term())
            && request.kind == Kind::PreVoteRequest
            && request.term.0 == self.term().0 + 1
            && (request.log, Reverse(candidate)) > own
    }

    pub(super) fn note_vote_cast(&mut self, candidate: NodeId, vote: &Message) {
        if vote.reject {
            return;
        }
        let electorate = Electorate {
            members: &self.members.current,
            sites: &self.sites.voters,
        };
        if vote.kind == Kind::Vote {
            return self.election.note_vote(&mut self.cx, electorate, candidate);
        }
        self.durability.polled = self.durability.polled.max(vote.term);
        self.election.note_pre_vote(&self.cx, electorate, candidate);
    }

    /// See [`Election::take_turn_after`](crate::voter::election::Election::take_turn_after).
    pub(super) fn take_turn_after(&mut self, start: Duration, first: NodeId) {
        let electorate = Electorate {
            members: &self.members.current,
            sites: &self.sites.voters,
        };
        (self.election).take_turn_after(&self.cx, electorate, start, first);
    }

    pub(super) fn handle_vote(&mut self, from: NodeId, vote: Message) {
        let before = self.raft.state();
        self.step(from, vote);
        if before == State::PreCandidate && self.raft.state() == State::Candidate {
            self.election.back_off(&mut self.cx);
        }
    }
}
