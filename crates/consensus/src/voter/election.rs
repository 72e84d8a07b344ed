//! When to stand for election, and when to give up on a leader.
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

use crate::Membership;
use crate::context::Context;
use crate::health::LeaderMonitor;
use crate::sites::VoterSites;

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
    pub awaited: Option<(LogIndex, Duration)>,
}

/// The voters, and their sites, which decide the order of their turns.
#[derive(Clone, Copy)]
pub struct Electorate<'a> {
    pub members: &'a Membership,
    pub sites: &'a VoterSites,
}

impl Election {
    pub fn hear_leader(&mut self, cx: &Context) {
        *self = Self {
            heard_leader_at: cx.now,
            taking_over: self.taking_over,
            awaited: self.awaited,
            voters_heard_at: std::mem::take(&mut self.voters_heard_at),
            ..Self::default()
        };
        // In case a message of a later term makes this node forget its leader.
        self.stand_at = cx.now + cx.timing.election.leader_timeout;
    }

    pub fn doubt_leader(&mut self) {
        self.leader_doubted = true;
    }

    pub fn note_voter_is_up(&mut self, cx: &Context, members: &Membership, peer: NodeId) {
        let heard_at = &mut self.voters_heard_at;
        heard_at.insert(peer, cx.now);
        heard_at.retain(|id, _| members.is_voter(*id));
    }

    /// When the leader's silence becomes a symptom, unless it is heard before.
    pub fn leader_is_silent_at(
        &self,
        cx: &Context,
        monitor: &LeaderMonitor,
        sync_time: Duration,
    ) -> Duration {
        let election_time = sync_time * SYNCS_PER_ELECTION;
        self.heard_leader_at + monitor.silence_limit(cx.now, election_time, &cx.timing.election)
    }

    pub fn leader_times_out_at(&self, cx: &Context) -> Duration {
        let timeout = match self.leader_doubted {
            true => cx.timing.election.doubted_leader_timeout,
            false => cx.timing.election.leader_timeout,
        };
        self.heard_leader_at + timeout
    }

    /// Puts this node's turn to stand after `start`, counting turns from the voter after `first`.
    /// Voters that have fallen silent get no turn.
    pub fn take_turn_after(
        &mut self,
        cx: &Context,
        electorate: Electorate,
        start: Duration,
        first: NodeId,
    ) {
        let priority = |id: NodeId| electorate.sites.priority(id);
        let place = |id: NodeId| (id == first, Reverse(priority(id)), id <= first, id);
        let is_up = |id: &NodeId| {
            let heard_at = self.voters_heard_at.get(id);
            heard_at.is_some_and(|at| cx.now < *at + cx.timing.health.silent_after)
        };
        let (own, voters) = (cx.config.id, electorate.members.voters());
        let ahead = Vec::from_iter(voters.filter(|id| place(*id) < place(own) && is_up(id)));
        // A request for a vote takes longer to come from another site.
        let follows_better_site = ahead.iter().any(|id| priority(*id) > priority(own));
        let turns = ahead.len() as u32 + TURNS_BETWEEN_SITES * u32::from(follows_better_site);
        self.stand_at = start + cx.config.heartbeat * turns / 2;
    }

    /// When to stand. On slow disks each election would be cut short by the next, for ever, if it did
    /// not wait for their syncs.
    pub fn turn_at(&self, cx: &Context, sync_time: Duration) -> Duration {
        let syncs = (sync_time * SYNCS_PER_ELECTION).min(cx.timing.health.max_wait_for_syncs);
        self.stand_at + syncs * u32::from(self.under_way)
    }

    pub fn note_standing(&mut self, cx: &mut Context) {
        self.under_way = true;
        self.back_off(cx);
    }

    pub fn is_in_first_round(&self) -> bool {
        self.rounds == 1
    }

    pub fn back_off(&mut self, cx: &mut Context) {
        let doubled = cx
            .config
            .heartbeat
            .saturating_mul(2u32.saturating_pow(self.rounds + 1));
        let wait = doubled.min(cx.timing.election.max_backoff);
        self.rounds = self.rounds.saturating_add(1).min(u32::BITS);
        self.stand_at = cx.now + cx.rng.random_range(wait..=wait * 2);
    }

    pub fn note_pre_vote(&mut self, cx: &Context, electorate: Electorate, candidate: NodeId) {
        // Standing now would split the vote.
        self.stand_no_sooner_than(cx, electorate, cx.now + cx.config.heartbeat, candidate);
    }

    pub fn note_vote(&mut self, cx: &mut Context, electorate: Electorate, candidate: NodeId) {
        self.back_off(cx);
        self.winner_awaited_until = cx.now + cx.timing.election.winner_awaited_for;
        self.stand_no_sooner_than(cx, electorate, self.winner_awaited_until, candidate);
    }

    pub fn awaits_winner(&self, now: Duration) -> bool {
        now < self.winner_awaited_until
    }

    fn stand_no_sooner_than(
        &mut self,
        cx: &Context,
        electorate: Electorate,
        start: Duration,
        candidate: NodeId,
    ) {
        self.under_way = true;
        let planned = self.stand_at;
        self.take_turn_after(cx, electorate, start, candidate);
        self.stand_at = self.stand_at.max(planned);
    }

    /// The leader of `term`, whose log ends at `last`, has asked this node to succeed it.
    pub fn begin_take_over(&mut self, cx: &Context, term: Term, last: LogIndex) {
        self.taking_over = Some((term, cx.now + cx.timing.give_way.transfer_timeout));
        self.awaited = Some((last, cx.now + cx.config.heartbeat));
    }

    pub fn is_taking_over(&self, cx: &Context, term: Term) -> bool {
        self.taking_over
            .is_some_and(|(from, until)| from == term && cx.now < until)
    }
}
