//! Sessions that contend for one name through the Lock and Campaign calls and etcd's recipe.
//!
//! They repeat calls on other nodes, give up, take a call's key over, and send Unlocks that arrive
//! tenures late. Nodes withdraw the keys of calls that ended, and sometimes misjudge a live node as
//! down. Through all that, a session that was told it won must hold the name until it releases it or
//! its lease ends.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tidewater_state::{
    CallId, Caller, Join, NodeRun, Op, Orphans, Place, Proposal, Record, Release, Reply, Rules,
    RunVerdict, State,
};
use tidewater_wire::pb::compare::{CompareTarget, TargetUnion};
use tidewater_wire::planted::Bug;
use tidewater_wire::{KeyRange, LeaseId, Revision, pb};

use super::{Intent, SESSIONS, lock_key, proposal, put_if};
use crate::world::World;

const LINE: &str = "/calls/";
/// Shorter than a real node's grace, since simulated sessions last only seconds.
const GRACE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LockCalls {
    contenders: BTreeMap<LeaseId, Stage>,
    calls: Vec<Call>,
    /// Tenures whose first Unlock or Resign has yet to reach a node.
    delayed_releases: Vec<Place>,
    orphans: BTreeMap<NodeRun, Orphans>,
}

#[derive(Clone, Default)]
enum Stage {
    #[default]
    Contending,
    Holding(Place),
    Releasing(Place),
}

/// A call that is open on a node, or a recipe that reads from that node.
struct Call {
    machine: usize,
    join: Join,
    place: Option<Place>,
    is_recipe: bool,
    is_cancelled: bool,
}

/// The write that a reply answers.
pub enum Step {
    Join(CallId),
    Release(LeaseId, Place, Release),
}

fn release_of(place: &Place) -> Release {
    match place.key.contains(&b'.') {
        true => Release::unlock(place.key.clone()),
        false => Release::resign(place.key.clone(), place.token),
    }
}

impl World {
    /// Lets every open call look at its node's state, and one session act through `machine`.
    pub(super) fn run_lock_calls(&mut self, machine: usize) {
        let leases = self.clients.sessions.map(|session| session.lease);
        let locks = &mut self.clients.lock_calls;
        (locks.contenders).retain(|lease, _| leases.contains(&Some(*lease)));
        (locks.calls).retain(|call| leases.contains(&Some(LeaseId(call.join.lease))));
        let mut calls = std::mem::take(&mut locks.calls);
        calls.retain_mut(|call| self.poll_call(call));
        self.clients.lock_calls.calls = calls;
        self.check_holders();
        if self.dice.one_in(4) {
            self.withdraw_orphans(machine);
        }
        if let Some(lease) = leases[self.dice.below(SESSIONS)]
            && self.dice.one_in(3)
        {
            self.contend(machine, lease);
        }
    }

    fn contend(&mut self, machine: usize, lease: LeaseId) {
        let locks = &mut self.clients.lock_calls;
        match locks.contenders.entry(lease).or_default().clone() {
            Stage::Contending => {
                if self.dice.one_in(2) {
                    self.cancel_calls(lease);
                }
                if !self.dice.one_in(3) {
                    self.open_call(machine, lease);
                }
            }
            Stage::Holding(_) if !locks.delayed_releases.is_empty() && self.dice.one_in(2) => {
                let mut release = release_of(&locks.delayed_releases.remove(0));
                let op = release.attempt(&self.state_of(machine));
                self.count("lock call: a release arrived late");
                self.write(machine, proposal([op]), Intent::Other);
            }
            Stage::Holding(place) => {
                locks.delayed_releases.push(place.clone());
                locks.contenders.insert(lease, Stage::Releasing(place));
                self.cancel_calls(lease);
                self.contend(machine, lease);
            }
            Stage::Releasing(place) => {
                let mut release = release_of(&place);
                let op = release.attempt(&self.state_of(machine));
                let step = Step::Release(lease, place, release);
                self.write(machine, proposal([op]), Intent::LockCall(step));
            }
        }
    }

    fn cancel_calls(&mut self, lease: LeaseId) {
        for call in &mut self.clients.lock_calls.calls {
            call.is_cancelled |= call.join.lease == lease.0;
        }
    }

    fn open_call(&mut self, machine: usize, lease: LeaseId) {
        let (is_lock, is_recipe) =
            (self.dice).pick(&[(true, false), (false, false), (false, true)]);
        let join = Join {
            prefix: LINE.into(),
            lease: lease.0,
            value: Bytes::from(if is_lock { "" } else { "up" }),
            names_token: is_lock,
            will_claim: true,
            call: CallId {
                run: self.run_of(machine).expect("it serves"),
                number: self.clients.requests,
            },
            ..Join::default()
        };
        let op = if is_recipe {
            let put = pb::PutRequest {
                key: join.lease_key(),
                value: join.value.clone(),
                lease: lease.0,
                ..Default::default()
            };
            let absent = TargetUnion::CreateRevision(0);
            put_if(join.lease_key(), CompareTarget::Create, absent, put)
        } else {
            Op::Join(Box::new(join.clone()))
        };
        let intent = Intent::LockCall(Step::Join(join.call));
        self.write(machine, proposal([op]), intent);
        self.clients.lock_calls.calls.push(Call {
            machine,
            join,
            place: None,
            is_recipe,
            is_cancelled: self.dice.one_in(3) && !is_recipe,
        });
    }

    pub(super) fn answer_lock_call(&mut self, machine: usize, step: Step, reply: Reply) {
        let store = self.process(machine).store.clone();
        let locks = &mut self.clients.lock_calls;
        match step {
            Step::Join(id) => match locks.calls.iter_mut().find(|call| call.join.call == id) {
                Some(call) if call.is_recipe => {
                    let key = KeyRange::Key(call.join.lease_key());
                    let own = self.oracle.records_at(&key, reply.revision).next();
                    call.place = own.map(|own| Place {
                        lease: LeaseId(call.join.lease),
                        prefix: LINE.into(),
                        key: call.join.lease_key(),
                        token: own.create_revision(),
                        modified: reply.revision,
                    });
                }
                Some(call) => {
                    let joined = call.join.place(reply, &*store.history);
                    call.place = Some(joined.expect("the reply has the key").0);
                }
                None => {}
            },
            Step::Release(lease, place, release) => {
                if let Some(stage) = locks.contenders.get_mut(&lease)
                    && matches!(stage, Stage::Releasing(tenure) if *tenure == place)
                    && release.is_done(&reply, &store.state())
                {
                    *stage = Stage::Contending;
                    let left = self.record_at(&place.key, self.oracle.revision());
                    assert!(
                        left.is_none_or(|left| left.create_revision() != place.token),
                        "P6: a release was acknowledged, and left its key"
                    );
                }
            }
        }
    }

    /// The call on `machine` with this token, if there is one, claims its key at once.
    pub fn hail_call(&mut self, machine: usize, token: Revision) {
        let (run, locks) = (self.run_of(machine), &mut self.clients.lock_calls);
        let is_open = |call: &&Call| Some(call.join.call.run) == run && !call.is_cancelled;
        let mut places = (locks.calls.iter().filter(is_open)).filter_map(|call| call.place.clone());
        let Some(place) = places.find(|place| place.token == token) else {
            return;
        };
        if Bug::TrustedHail.is_planted() {
            locks.contenders.insert(place.lease, Stage::Holding(place));
        } else if self.machines[machine].is_serving()
            && self.process(machine).admission.rules() >= Rules::Format7
        {
            self.count("lock call: hailed");
            let claim = Proposal::of(Caller::Server, [place.claim_if_first()]);
            self.write(machine, claim, Intent::Other);
        }
    }

    /// Does what the call's node would. Returns whether the call is still open.
    fn poll_call(&mut self, call: &mut Call) -> bool {
        if self.run_of(call.machine) != Some(call.join.call.run) {
            return false;
        }
        if !self.machines[call.machine].is_serving() {
            return true;
        }
        let state = self.state_of(call.machine);
        let place = call.place.clone().or_else(|| call.join.place_in(&state));
        let Some(place) = place else {
            return true;
        };
        if call.is_cancelled {
            if let Some(op) = place
                .into_withdrawal()
                .op(&state)
                .filter(|_| !call.is_recipe)
            {
                self.count("lock call: withdrawn");
                self.write(
                    call.machine,
                    Proposal::of(Caller::Server, [op]),
                    Intent::Other,
                );
            }
            return false;
        }
        let Ok(Some(position)) = place.position(&state, &Caller::Anonymous) else {
            return false;
        };
        let is_waiting = position.predecessor.is_some();
        if position.is_unclaimed || is_waiting {
            // A claim is made early, given back, and repeated, and any of those may land late.
            if self.dice.one_in(if is_waiting { 16 } else { 2 }) {
                let op = match position.is_unclaimed {
                    true => place.claim(),
                    false => place.give_claim_back(),
                };
                self.write(
                    call.machine,
                    Proposal::of(Caller::Server, [op]),
                    Intent::Other,
                );
            }
            return true;
        }
        let stage = (self.clients.lock_calls.contenders).get_mut(&LeaseId(call.join.lease));
        if let Some(stage @ Stage::Contending) = stage {
            *stage = Stage::Holding(place);
            self.count("lock call: granted");
        }
        false
    }

    fn withdraw_orphans(&mut self, machine: usize) {
        let machines = 0..self.machines.len();
        let running: Vec<_> = machines.filter_map(|it| self.run_of(it)).collect();
        let own = self.run_of(machine).expect("it serves");
        let state = self.state_of(machine);
        let due = if self.dice.one_in(16) {
            // This node takes every other for down.
            Orphans::default().due(
                &state,
                |run, _| match run == own {
                    true => RunVerdict::Running,
                    false => RunVerdict::Ended,
                },
                self.now,
                Duration::ZERO,
                SESSIONS,
            )
        } else {
            let orphans = self.clients.lock_calls.orphans.entry(own).or_default();
            let due = orphans.due(
                &state,
                |run, _| match running.contains(&run) {
                    true => RunVerdict::Watched,
                    false => RunVerdict::Silent,
                },
                self.now,
                GRACE,
                SESSIONS,
            );
            (self.coverage).add("lock call: withdrawn after a crash", due.len() as u64);
            due
        };
        if !due.is_empty() {
            self.write(machine, Proposal::of(Caller::Server, due), Intent::Other);
        }
    }

    fn check_holders(&self) {
        let (now, line) = (self.oracle.revision(), KeyRange::prefix(LINE.into()));
        let first = (self
            .oracle
            .records_at(&line, now)
            .map(Record::create_revision))
        .min();
        for (lease, stage) in &self.clients.lock_calls.contenders {
            // A session has its key in the other lock's queue for as long as its lease lives.
            if let Stage::Holding(place) = stage
                && self.record_at(&lock_key(*lease), now).is_some()
            {
                assert_eq!(
                    first,
                    Some(place.token),
                    "P6: a live holder has lost its lock"
                );
            }
        }
    }

    pub(super) fn run_of(&self, machine: usize) -> Option<NodeRun> {
        let process = self.machines[machine].process.as_ref()?;
        Some(NodeRun {
            member: process.store.member.0,
            boot: process.driver.core.origin().boot,
        })
    }

    fn state_of(&mut self, machine: usize) -> State {
        self.process(machine).store.state().clone()
    }
}
