//! Sending one connection's client to another node. [`tidewater_flow::starts::shedding`] has the rules
//! for new clients.
//!
//! As a rule the connection stays open. So a client that knows no other node needs no new handshake, and
//! nor does etcd's Go client, which has a connection to every node already.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use tidewater_flow::{
    Tuning,
    starts::shedding::{Newcomer, Told, Trouble},
};
use tokio::sync::Notify;

use super::Connection;

/// The retry hint for a client that would wait it out before it tried another node.
const SHORT_HINT_MS: std::ops::Range<u64> = 10..40;
/// A client with more calls in flight is at work, and would lose more by their unknown outcomes than by waiting.
const CALLS_OF_A_START: usize = 32;

#[derive(Default)]
pub(crate) struct ShedState {
    /// Ends the unary calls that wait for the cluster.
    pub calls_ended: Notify,
    pub watches_ended: Notify,
    pub renewals_ended: Notify,
    told: Cell<Told>,
    /// The last [`Sweep::began`] at which its calls, its renewals and its watches were dealt with.
    swept: [Cell<Option<Instant>>; 3],
}

/// What a shard asks of the connections that it had when its trouble began.
#[derive(Clone, Copy)]
pub(crate) struct Sweep {
    pub trouble: Trouble,
    pub began: Instant,
    /// Another node is known to be better off, so clients that are up should move too.
    pub moves_everyone: bool,
}

impl Connection {
    pub fn moves_unnoticed(&self) -> bool {
        self.client.get().is_some_and(|client| client.moves)
    }

    /// The node's trouble, if this client is to be sent elsewhere for it.
    pub fn trouble(&self) -> Option<Trouble> {
        let trouble = self.shard.scheduling.flow().starts.shedder.trouble();
        trouble.filter(|_| self.moves_unnoticed())
    }

    /// Whether to refuse a call that has no admission, so that its client tries another node.
    pub fn turns_away(&self) -> bool {
        if self.trouble().is_none() {
            return false;
        }
        let newcomer = if self.start.has_no_choice() {
            Newcomer::WithoutChoice
        } else if self.start.has_tested_node() {
            Newcomer::Careful
        } else {
            Newcomer::Hasty {
                random: rand::random(),
            }
        };
        let mut told = self.shedding.told.get();
        let shedder = &mut self.shard.scheduling.flow().starts.shedder;
        let refuses = shedder.refuses(&mut told, newcomer, Instant::now());
        self.shedding.told.set(told);
        refuses
    }

    /// The retry hint for a refusal that should send its client to another node now.
    pub fn hint_to_move(&self) -> Option<Duration> {
        self.trouble()?;
        let (mut told, mut flow) = (self.shedding.told.get(), self.shard.scheduling.flow());
        let hurries = flow.starts.shedder.hurries(&mut told, Instant::now());
        self.shedding.told.set(told);
        hurries.then(|| self.hint_to_leave())
    }

    /// The same for a renewal that a node refuses because it is behind. The usual hold and hint take
    /// up to 2.5 s, so a few such nodes in a row would use up the session's TTL.
    pub fn hint_to_move_session(&self) -> Option<Duration> {
        let shedder = &mut self.shard.scheduling.flow().starts.shedder;
        (self.moves_unnoticed() && shedder.allows_departure(Instant::now()))
            .then(|| self.hint_to_leave())
    }

    /// Has the client dial again, and [wait](crate::resources::shunned_hosts) for its greeting.
    pub fn leave_rotation(&self) {
        let shedder = &mut self.shard.scheduling.flow().starts.shedder;
        if shedder.allows_departure(Instant::now()) {
            (self.shard.server.shunned_hosts).add(self.credentials.address.ip());
            self.wind_down();
        }
    }

    fn hint_to_leave(&self) -> Duration {
        // A client that tests a node before it calls takes a long hint as a reason to choose another.
        match self.start.has_tested_node() {
            true => Tuning::DEFAULT.patience,
            false => Duration::from_millis(rand::random_range(SHORT_HINT_MS)),
        }
    }

    /// Ends what had better go on at another node, each kind once at most. Says whether it ended streams.
    pub fn shed(&self, sweep: Sweep) -> bool {
        let (state, is_cut_off) = (&self.shedding, sweep.trouble == Trouble::CutOff);
        if !self.start.has_queued_before(sweep.began) {
            return false;
        }
        let [calls, renewals, watches] = &state.swept;
        let is_first = |kind: &Cell<_>| kind.replace(Some(sweep.began)) != Some(sweep.began);
        let mut is_starting = false;
        if is_first(calls) {
            is_starting =
                self.passing_calls() <= CALLS_OF_A_START && self.start.withdraw_if_starting();
            if is_starting {
                let (mut told, flow) = (state.told.get(), self.shard.scheduling.flow());
                flow.starts.shedder.dismiss(&mut told, Instant::now());
                state.told.set(told);
            }
            if (is_starting || is_cut_off) && self.moves_unnoticed() {
                state.calls_ended.notify_waiters();
            }
        }
        if !self.moves_unnoticed() {
            return false;
        }
        // A late node ends a stream of renewals only just after an answer, and the watches follow it.
        let is_session_stuck = is_cut_off && (sweep.moves_everyone || self.renewals.get() > 0);
        let has_session_left = sweep.moves_everyone && self.outbox.streams_of_renewals.get() == 0;
        let ends_renewals = is_session_stuck && is_first(renewals);
        let ends_watches =
            (is_starting || is_session_stuck || has_session_left) && is_first(watches);
        if ends_renewals {
            state.renewals_ended.notify_waiters();
        }
        if ends_watches {
            state.watches_ended.notify_waiters();
        }
        (ends_renewals || ends_watches) && !is_starting && self.open_calls.get() > 0
    }
}
