//! The front end's part in renewals, and what each acknowledgement promises.

use std::time::Duration;

use tidewater_flow::{
    freshness::AckDeadline,
    repeats::{Handling, doubled},
};
use tidewater_state::Proposal;
use tidewater_wire::LeaseId;

use super::{Intent, Session, TTL};
use crate::world::World;

impl World {
    pub(super) fn renew(&mut self, machine: usize, session: usize, lease: LeaseId) {
        let round = self.begin_round(machine);
        // A wrong prediction must be safe, so some renewals are looked up against the plan.
        let is_mispredicted = self.dice.one_in(8);
        let process = self.process(machine);
        let round_time = process.slack.slowest(round.proposed);
        let handling = match is_mispredicted {
            true => Handling::LookUp,
            false => process.repeats.plan(lease, round, round_time),
        };
        let (logged, round, intent) = match handling {
            Handling::Log => (lease, round, Intent::Renew(session, lease)),
            Handling::LogWithDoubleSlack => (lease, doubled(round), Intent::Renew(session, lease)),
            Handling::LookUp => (LeaseId(0), round, Intent::LookUp(session, lease)),
        };
        let proposal = Proposal {
            renewals: vec![logged],
            ..Proposal::default()
        };
        self.write_in_round(machine, proposal, intent, round);
    }

    /// Grants a lease that no session keeps alive.
    pub fn grant_a_lease(&mut self, machine: usize) -> LeaseId {
        let lease = LeaseId(self.next_grant().id);
        self.abandon_a_lease(machine);
        lease
    }

    /// Renews such a lease once, and returns the renewal's slack.
    pub fn renew_once(&mut self, machine: usize, lease: LeaseId) -> Duration {
        let proposal = Proposal {
            renewals: vec![lease],
            ..Proposal::default()
        };
        let round = self.begin_round(machine);
        self.write_in_round(machine, proposal, Intent::Other, round);
        round.slack
    }

    /// Answers a renewal that was left out of `round`, which the node has applied. `clock` is the
    /// lease clock at the round's entry.
    pub(super) fn look_up(
        &mut self,
        machine: usize,
        session: usize,
        lease: LeaseId,
        round: AckDeadline,
        clock: Duration,
    ) {
        let process = self.process(machine);
        let Some(ends_at) = process.store.state().lease_deadline(lease) else {
            return self.lose_session(session, lease);
        };
        match process
            .repeats
            .look_up(&lease, round, TTL, ends_at.saturating_sub(clock))
        {
            Some(deadline) => {
                self.count("client: a repeated renewal was not logged");
                self.acknowledge(machine, session, lease, deadline);
                self.clients.sessions[session].renewing = false;
            }
            None if self.clients.stopped => {}
            None => self.renew(machine, session, lease),
        }
    }

    pub(super) fn lose_session(&mut self, session: usize, lease: LeaseId) {
        if self.clients.sessions[session].lease == Some(lease) {
            self.count("client: session lost");
            self.clients.lost_sessions += 1;
            self.clients.sessions[session] = Session::default();
        }
    }

    /// The client counts the TTL from now, so an answer that is no longer fresh is not given.
    /// Given or not, the lease must last for its TTL and slack from when it was asked for.
    pub(super) fn acknowledge(
        &mut self,
        machine: usize,
        session: usize,
        lease: LeaseId,
        round: AckDeadline,
    ) {
        let promise = round.proposed + round.slack + TTL;
        self.oracle.note_promise(lease, round.proposed, promise);
        if round.is_fresh(self.now) {
            self.oracle
                .note_promise(lease, round.proposed, self.now + TTL);
        } else if !self.clients.stopped {
            self.count("client: a stale renewal was made again");
            self.renew(machine, session, lease);
        }
    }
}
