//! When to stand for election, and whom to listen to.
//!
//! Followers take turns rather than draw lots: once they have given up on the leader, the voter
//! next after it stands first, and the others that are up follow at short gaps, so votes rarely split.
//! Voters in a preferred [site](crate::sites) take their turns before the rest.
//! A follower gives up when a majority [suspects](super::suspicion) the leader. By itself it does so
//! after an election timeout of silence, or three heartbeats if the leader's connection was reset.
//!
//! Every election starts with a pre-vote, which nodes in touch with a leader ignore. A node that
//! is cut off, in either direction, therefore cannot unseat a leader that a majority still hears.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::Event;
use crate::raft::{Kind, Message, State};

/// An election waits for a sync of the pre-votes, then of the candidate's vote, then of the others.
const SYNCS_PER_ELECTION: u32 = 3;
/// The turns, of half a heartbeat each, that are left empty after those of a preferred site.
const TURNS_BETWEEN_SITES: u32 = 2;

#[derive(Default)]
pub struct Election {
    heard_leader_at: Duration,
    /// Its connection was reset or it has restarted, so the wait for it is shorter.
    leader_doubted: bool,
    /// Its port has refused a connection since it was last heard.
    pub is_leader_gone: bool,
    /// How long before its timeout this node gave up on the leader.
    pub wait_skipped: Duration,
    /// When each other voter last sent a probe or answered a survey.
    voters_heard_at: BTreeMap<NodeId, Duration>,
    /// When to stand, while there is no leader.
    stand_at: Duration,
    /// Rounds since a leader was last heard. Each doubles the wait.
    rounds: u32,
    /// This node has stood, or backed another, since a leader was last heard.
    under_way: bool,
    /// This node has voted, and backs no new election until then. The winner's first message is a round
    /// trip away, and on a long path each winner could otherwise be deposed before it was heard.
    winner_awaited_until: Duration,
    /// The term that its leader has asked this node to end, and until when that holds.
    taking_over: Option<(Term, Duration)>,
    /// Until it has stood for that: the end of the leader's log, and until when to wait for it.
    awaited: Option<(LogIndex, Duration)>,
}

impl Core {
    pub(super) fn hear_leader(&mut self) {
        self.election = Election {
            heard_leader_at: self.now,
            taking_over: self.election.taking_over,
            awaited: self.election.awaited,
            voters_heard_at: std::mem::take(&mut self.election.voters_heard_at),
            ..Election::default()
        };
        // In case a message of a later term makes this node forget its leader.
        self.election.stand_at = self.now + self.timing.election.leader_timeout;
    }

    pub(super) fn doubt_leader(&mut self, peer: NodeId) {
        self.election.leader_doubted |= self.leader() == Some(peer);
    }

    pub(super) fn note_voter_is_up(&mut self, peer: NodeId) {
        let heard_at = &mut self.election.voters_heard_at;
        heard_at.insert(peer, self.now);
        heard_at.retain(|id, _| self.members.current.is_voter(*id));
    }

    /// When the leader's silence becomes a symptom, unless it is heard before.
    pub(super) fn leader_is_silent_at(&self) -> Duration {
        let election_time = self.durability.sync_time * SYNCS_PER_ELECTION;
        self.election.heard_leader_at
            + (self.monitors.leader).silence_limit(self.now, election_time, &self.timing.election)
    }

    pub(super) fn give_up_on(&mut self, leader: NodeId) {
        self.election.wait_skipped = self.leader_times_out_at().saturating_sub(self.now);
        self.become_follower(self.term());
        self.take_turn_after(self.now, leader);
    }

    fn leader_times_out_at(&self) -> Duration {
        let timeout = match self.election.leader_doubted {
            true => self.timing.election.doubted_leader_timeout,
            false => self.timing.election.leader_timeout,
        };
        self.election.heard_leader_at + timeout
    }

    /// Ends a heartbeat early, so that the first to stand is not ignored by those who heard the
    /// leader a moment after it did.
    pub(super) fn is_in_touch_with_leader(&self) -> bool {
        self.role.is_leader()
            || (self.leader().is_some()
                && self.now + self.config.heartbeat < self.leader_times_out_at())
    }

    pub(super) fn become_follower(&mut self, term: Term) {
        self.raft.become_follower(term, None);
        self.follow_role();
    }

    /// Puts this node's turn to stand after `start`, counting turns from the voter after `first`.
    /// Voters that have fallen silent get no turn.
    pub(super) fn take_turn_after(&mut self, start: Duration, first: NodeId) {
        let priority = |id: NodeId| self.sites.voters.priority(id);
        let place = |id: NodeId| (id == first, Reverse(priority(id)), id <= first, id);
        let is_up = |id: &NodeId| {
            let heard_at = self.election.voters_heard_at.get(id);
            heard_at.is_some_and(|at| self.now < *at + self.timing.health.silent_after)
        };
        let (own, voters) = (self.config.id, self.members.current.voters());
        let ahead = Vec::from_iter(voters.filter(|id| place(*id) < place(own) && is_up(id)));
        // A request for a vote takes longer to come from another site.
        let follows_better_site = ahead.iter().any(|id| priority(*id) > priority(own));
        let turns = ahead.len() as u32 + TURNS_BETWEEN_SITES * u32::from(follows_better_site);
        self.election.stand_at = start + self.config.heartbeat * turns / 2;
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
            if !self.is_due(self.leader_times_out_at()) {
                return;
            }
            tracing::info!(%leader, "lost touch with the leader");
            self.give_up_on(leader);
        }
        self.adopt_promotion_that_both_hold();
        if !self.is_due(self.election.stand_at + self.wait_for_syncs() + self.reluctance()) {
            return;
        }
        if !self.raft.is_voter() {
            self.back_off();
            self.ask_for_members();
        } else if self.may_stand() {
            self.stand();
        }
    }

    /// On slow disks each election would otherwise be cut short by the next, for ever.
    fn wait_for_syncs(&self) -> Duration {
        if !self.election.under_way {
            return Duration::ZERO;
        }
        (self.durability.sync_time * SYNCS_PER_ELECTION).min(self.timing.health.max_wait_for_syncs)
    }

    /// A voter that would have to give way lets the others go first.
    /// It may have the only log that can win.
    fn reluctance(&self) -> Duration {
        let is_unfit =
            self.has_failed_as_leader() || self.own_health().reasons_to_give_way().next().is_some();
        self.timing.give_way.unfit_candidate_delay * u32::from(is_unfit)
    }

    /// A node whose disk is stalled would make a poor leader, and Raft needs its log synced.
    fn may_stand(&self) -> bool {
        self.raft.is_voter()
            && !self.role.is_recovering()
            && self.durability.is_idle()
            && self.delivery.has_replayed()
    }

    fn stand(&mut self) {
        self.election.under_way = true;
        self.back_off();
        self.raft.campaign();
        self.settle();
    }

    fn back_off(&mut self) {
        let doubled = self
            .config
            .heartbeat
            .saturating_mul(2u32.saturating_pow(self.election.rounds + 1));
        let wait = doubled.min(self.timing.election.max_backoff);
        self.election.rounds = self.election.rounds.saturating_add(1).min(u32::BITS);
        self.election.stand_at = self.now + self.rng.random_range(wait..=wait * 2);
    }

    /// The leader hands over. Even this goes through a pre-vote, which recovery relies on.
    /// Two voters that both fail at the job must not hand it to each other while others could do it.
    pub(super) fn take_over(&mut self, term: Term, last: LogIndex) {
        if term == self.term()
            && self.raft.state() == State::Follower
            && !self.has_failed_as_leader()
        {
            self.election.taking_over =
                Some((term, self.now + self.timing.give_way.transfer_timeout));
            self.election.awaited = Some((last, self.now + self.config.heartbeat));
            self.poll_take_over();
        }
    }

    /// A leader that gives way asks only once, while its last entries may be on their way or unsynced.
    fn poll_take_over(&mut self) {
        let Some((last, waits_until)) = self.election.awaited else {
            return;
        };
        if !self.is_taking_over(self.term()) || self.raft.state() != State::Follower {
            self.election.awaited = None;
        } else if (self.last_index() >= last || self.is_due(waits_until)) && self.may_stand() {
            self.election.awaited = None;
            self.stand();
        }
    }

    fn is_taking_over(&self, term: Term) -> bool {
        self.election
            .taking_over
            .is_some_and(|(from, until)| from == term && self.now < until)
    }

    /// The mark makes nodes that are in touch with the leader listen all the same.
    pub(super) fn mark_if_taking_over(&self, request: &mut Message) {
        if self.is_taking_over(Term(request.term.0 - 1)) {
            request.mark_as_transfer();
        }
    }

    /// Hearing the old leader would turn its successor back into a follower in mid-election.
    pub(super) fn ignores_leader_of(&self, term: Term) -> bool {
        (self.raft.state() == State::PreCandidate && self.is_taking_over(term))
            || self.is_boycotting(term)
    }

    pub(super) fn handle_vote_request(&mut self, from: NodeId, request: Message) {
        if self.is_below_floor(request.log) {
            return self.count(Event::VoteWithheld);
        }
        if request.kind == Kind::PreVoteRequest && self.now < self.election.winner_awaited_until {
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
        let own = (self.raft.log().last(), Reverse(self.config.id));
        self.raft.state() == State::PreCandidate
            && self.election.rounds == 1
            && !self.is_taking_over(self.term())
            && request.kind == Kind::PreVoteRequest
            && request.term.0 == self.term().0 + 1
            && (request.log, Reverse(candidate)) > own
    }

    pub(super) fn note_vote_cast(&mut self, candidate: NodeId, vote: &Message) {
        if vote.reject {
            return;
        }
        self.election.under_way = true;
        if vote.kind == Kind::Vote {
            self.back_off();
            let awaited_until = self.now + self.timing.election.winner_awaited_for;
            self.election.winner_awaited_until = awaited_until;
            return self.stand_no_sooner_than(awaited_until, candidate);
        }
        self.durability.polled = self.durability.polled.max(vote.term);
        // Standing now would split the vote.
        self.stand_no_sooner_than(self.now + self.config.heartbeat, candidate);
    }

    fn stand_no_sooner_than(&mut self, start: Duration, candidate: NodeId) {
        let planned = self.election.stand_at;
        self.take_turn_after(start, candidate);
        self.election.stand_at = self.election.stand_at.max(planned);
    }

    pub(super) fn handle_vote(&mut self, from: NodeId, vote: Message) {
        let before = self.raft.state();
        self.step(from, vote);
        if before == State::PreCandidate && self.raft.state() == State::Candidate {
            self.back_off();
        }
    }
}
