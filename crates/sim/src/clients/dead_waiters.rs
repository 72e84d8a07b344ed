//! The bound on how long a waiter that never takes its turn holds up its line.
//!
//! The nodes search for such keys with the code that ships. They are all crowded throughout, and the
//! fault of the waiter's node does not heal.

use std::{collections::BTreeMap, time::Duration};

use tidewater_node::{
    Health,
    machine::{Circumstances, withdrawals_due},
};
use tidewater_state::{CallId, Caller, Join, NodeRun, Op, Orphans, Proposal};
use tidewater_wire::{KeyRange, pb};

use super::{Intent, proposal};
use crate::{dice::SECOND, world::World};

const LINE: &str = "/dead waiters/";
/// By the lease clock, under one leader: a round of chores before the turn and one after, and a commit.
const BOUND: Duration = Orphans::TURN.saturating_add(Duration::from_secs(3));
/// In seconds. It also covers an election, and a lease clock that is held.
const PATIENCE: usize = 60;

impl World {
    /// Every machine must be healed.
    pub fn check_a_dead_waiter_is_passed_over(&mut self) {
        let members: Vec<_> = self.members().map(|(index, _)| index).collect();
        self.await_whole(&members);
        let victim = self.dice.pick(&members);
        let holder = self.join_for_good(victim, 1);
        self.join_for_good(victim, 2);
        let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id: holder });
        self.write(victim, proposal([revoke]), Intent::Other);
        self.demand("P8: a lock was not released", |it| it.line_length() == 1);
        self.ail_for_good(victim);

        let mut searches = BTreeMap::new();
        // The number of elections, and the lease clock when the turn was first seen after the last.
        let mut turn = None;
        for _ in 0..PATIENCE {
            for &machine in &members {
                self.search_in_a_crowd(machine, &mut searches);
            }
            self.run_until(self.now + SECOND);
            if self.line_length() == 0 {
                return self.count("run: a dead waiter was passed over");
            }
            if let Some(leader) = self.leader().filter(|it| self.machines[*it].is_serving()) {
                let clock = self.process(leader).store.state().lease_clock();
                let elections = self.oracle.elections();
                turn = turn.filter(|(at, _)| *at == elections);
                let (_, began) = *turn.get_or_insert((elections, clock));
                assert!(
                    clock <= began + BOUND,
                    "P6: an unclaimed key headed its line for over {BOUND:?} of the lease clock"
                );
            }
        }
        panic!("P6: a dead waiter blocked its name for {PATIENCE} s");
    }

    /// Puts a Lock call's key at this place in the line, and returns its lease, which outlasts the run.
    fn join_for_good(&mut self, machine: usize, place: usize) -> i64 {
        let grant = pb::LeaseGrantRequest {
            ttl: 1000,
            ..self.next_grant()
        };
        let join = Join {
            prefix: LINE.into(),
            lease: grant.id,
            names_token: true,
            will_claim: true,
            call: CallId {
                run: self.run_of(machine).expect("it is whole"),
                number: self.clients.requests,
            },
            ..Join::default()
        };
        let ops = [Op::LeaseGrant(grant), Op::Join(Box::new(join))];
        self.write(machine, proposal(ops), Intent::Other);
        self.demand("P8: a call did not join", |it| it.line_length() == place);
        grant.id
    }

    fn ail_for_good(&mut self, victim: usize) {
        let for_ever = self.now + 1000 * SECOND;
        let ailments = &mut self.machines[victim].ailments;
        match self.dice.below(5) {
            0 => ailments.disk_stalled_until = for_ever,
            1 => ailments.data_stalled_until = for_ever,
            2 => ailments.apply_stalled_until = for_ever,
            3 => ailments.overloaded_until = for_ever,
            _ => self.count("run: a dead waiter's node was healthy"),
        }
    }

    fn search_in_a_crowd(&mut self, machine: usize, searches: &mut BTreeMap<NodeRun, Orphans>) {
        let host = &self.machines[machine];
        let (Some(process), Some(own_run)) = (host.loaded(), self.run_of(machine)) else {
            return;
        };
        let status = process.driver.status();
        let node = Circumstances {
            own_run,
            health: Health {
                role: status.role,
                serving: status.serving,
                ..Health::default()
            },
            is_crowded: true,
            topology: process.driver.core.topology(),
            gone_after: 3 * host.config.election_timeout,
        };
        let (search, now) = (
            searches.entry(own_run).or_default(),
            host.clock.read(self.now),
        );
        let due = withdrawals_due(&process.store, search, &node, now);
        if !due.is_empty() {
            self.write(machine, Proposal::of(Caller::Server, due), Intent::Other);
        }
    }

    fn line_length(&self) -> usize {
        let line = KeyRange::prefix(LINE.into());
        self.oracle
            .records_at(&line, self.oracle.revision())
            .count()
    }
}
