//! The front end's part in renewals, and what each acknowledgement promises.

use std::time::Duration;

use tidewater_flow::{
    freshness::AckDeadline,
    renewals::{Entry, LeaseTerm, Round},
    repeats::Handling,
};
use tidewater_node::Applied;
use tidewater_state::{Op, Proposal};
use tidewater_wire::LeaseId;

use super::{Intent, Session, TTL, proposal};
use crate::world::World;

/// A round of one lease, whose entry is on its way.
pub(super) struct Renewal {
    session: usize,
    lease: LeaseId,
    round: Round<LeaseId>,
    entry: Entry<LeaseId>,
}

impl World {
    pub(super) fn renew(&mut self, machine: usize, session: usize, lease: LeaseId) {
        let window = self.begin_round(machine);
        // A wrong prediction must be safe, so some renewals are looked up against the plan.
        let is_mispredicted = self.dice.one_in(8);
        // Sessions have no packets to lose, so one of them now and then finds its node strained.
        let is_lossy = session == 0 && self.clients.requests.is_multiple_of(8);
        let process = self.process(machine);
        let lengthens = is_lossy || process.strain.lengthens(window.proposed);
        let round_time = process.slack.slowest(window.proposed);
        let round = Round::begin(vec![lease], window, |lease| match is_mispredicted {
            true => Handling::LookUp,
            false => process.repeats.plan(lease, window, round_time),
        });
        let entry = round.entries(LeaseId(0)).remove(0);
        let proposal = Proposal {
            renewals: entry.leases.clone(),
            lengthens,
            ..Proposal::default()
        };
        let window = entry.window;
        let renewal = Box::new(Renewal {
            session,
            lease,
            round,
            entry,
        });
        self.write_in_round(machine, proposal, Intent::Renew(renewal), window);
    }

    /// Grants a lease that no session keeps alive.
    pub fn grant_a_lease(&mut self, machine: usize) -> LeaseId {
        let lease = LeaseId(self.next_grant().id);
        self.abandon_a_lease(machine);
        lease
    }

    /// The same with a TTL of its own.
    pub fn grant_a_lease_of(&mut self, machine: usize, ttl: Duration) -> LeaseId {
        let mut grant = self.next_grant();
        grant.ttl = ttl.as_secs().cast_signed();
        self.write(machine, proposal([Op::LeaseGrant(grant)]), Intent::Other);
        LeaseId(grant.id)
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

    pub(super) fn end_renewal(&mut self, machine: usize, renewal: Renewal, applied: &Applied) {
        let (session, lease, mut round) = (renewal.session, renewal.lease, renewal.round);
        round.note_applied(&renewal.entry, &applied.ttls, applied.lease_clock);
        let now = self.now;
        (self.process(machine).strain).note_round(now - round.window.proposed, now);
        let is_logged = round.to_look_up().is_empty();
        if !is_logged {
            let process = self.process(machine);
            let state = process.store.state();
            let term = (state.lease_ttl(lease).zip(state.lease_deadline(lease)))
                .map(|(ttl, deadline)| LeaseTerm { ttl, deadline });
            round.look_up(&mut process.repeats, lease, term);
        }
        match round.answer(lease) {
            Some(answer) if answer.value > 0 => {
                if !is_logged {
                    self.count("client: a repeated renewal was not logged");
                } else if self.oracle.state().is_read_only() {
                    self.count("client: renewed in read-only mode");
                }
                let told = Duration::from_secs(answer.value.unsigned_abs());
                assert!(
                    (TTL..=3 * TTL).contains(&told),
                    "P7: a holder was told a TTL of {told:?}"
                );
                if told > TTL {
                    self.count("client: a lease was lengthened");
                }
                self.acknowledge(machine, session, lease, told, answer.window);
                self.clients.sessions[session].renewing = false;
            }
            Some(_) => self.lose_session(session, lease),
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
        told: Duration,
        round: AckDeadline,
    ) {
        let promise = round.proposed + round.slack + told;
        self.oracle.note_promise(lease, round.proposed, promise);
        if round.is_fresh(self.now) {
            self.oracle
                .note_promise(lease, round.proposed, self.now + told);
        } else if !self.clients.stopped {
            self.count("client: a stale renewal was made again");
            self.renew(machine, session, lease);
        }
    }
}
