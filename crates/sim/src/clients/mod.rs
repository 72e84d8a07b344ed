//! The load: puts, reads and compactions, and sessions that queue for one lock.

mod admission;
mod checks;
mod crowd;
mod dead_waiters;
mod lock_calls;
mod read_only;
mod renewals;
mod sharing;
mod successor;
mod tenant;

use std::time::Duration;

use bytes::Bytes;
use tidewater_flow::freshness::AckDeadline;
use tidewater_node::machine::RefusedCommands;
use tidewater_state::{Caller, Op, Proposal};
use tidewater_wire::pb::compare::{CompareTarget, TargetUnion};
use tidewater_wire::{LeaseId, Revision, pb};

use crate::dice::MS;
use crate::process::Input;
use crate::world::{Event, World};

pub const DATA: &str = "/data/";
const LOCK: &str = "/lock/";
const KEYS: usize = 8;
const SESSIONS: usize = 3;
pub const TTL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Clients {
    stopped: bool,
    /// Only the sessions run, since a successor's oracle knows no inherited keys but the leased ones.
    are_only_sessions: bool,
    ballast_due: bool,
    requests: u64,
    sessions: [Session; SESSIONS],
    /// The machine that each session is connected to.
    homes: [Option<usize>; SESSIONS],
    /// The last holder of the lock that a fenced write has proved: its revision and token.
    last_fenced: (Revision, Revision),
    lost_sessions: u64,
    /// Whether the last probe found room, once it has been answered.
    probe: Option<bool>,
    lock_calls: lock_calls::LockCalls,
    sharing: sharing::Sharing,
    last_switch: read_only::LastSwitch,
}

#[derive(Clone, Copy, Default)]
struct Session {
    lease: Option<LeaseId>,
    renewing: bool,
    /// Its fencing token, once it has been told that it holds the lock.
    token: Option<Revision>,
}

/// A write on its way.
pub struct Request {
    pub proposal: Proposal,
    number: u64,
    refused: RefusedCommands,
    intent: Intent,
    round: AckDeadline,
    seen: Revision,
}

enum Intent {
    /// Puts this key and value, if the key's last change is still the given one.
    Put(pb::PutRequest, Option<Revision>),
    Grant(usize, LeaseId),
    Renew(Box<renewals::Renewal>),
    Fenced(Revision),
    /// Finds out whether a node has room for a write.
    Probe,
    LockCall(lock_calls::Step),
    Other,
}

/// A read on its way.
pub struct Read {
    kind: ReadKind,
    /// The answer must be at least this new.
    seen: Revision,
}

enum ReadKind {
    /// At this revision, or at the newest for zero.
    List(Revision),
    Holder(usize),
}

impl Clients {
    pub fn stop(&mut self) {
        self.stopped = true;
    }
}

pub fn key(number: usize) -> Bytes {
    format!("{DATA}{number}").into()
}

fn lock_key(lease: LeaseId) -> Bytes {
    format!("{LOCK}{lease}").into()
}

fn proposal(ops: impl IntoIterator<Item = Op>) -> Proposal {
    Proposal::of(Caller::Anonymous, ops)
}

fn put_if(key: Bytes, target: CompareTarget, value: TargetUnion, put: pb::PutRequest) -> Op {
    let compare = pb::Compare {
        key,
        target: target.into(),
        target_union: Some(value),
        ..Default::default()
    };
    let put = pb::RequestOp {
        request: Some(pb::request_op::Request::RequestPut(put)),
    };
    Op::Txn(pb::TxnRequest {
        compare: vec![compare],
        success: vec![put],
        failure: Vec::new(),
    })
}

impl World {
    pub fn start_clients(&mut self) {
        self.clients.ballast_due = self.dice.one_in(2);
        self.schedule(Duration::ZERO, Event::Client);
        (0..SESSIONS).for_each(|session| self.schedule(Duration::ZERO, Event::Renew(session)));
    }

    /// Any node that takes requests. It may be paused or cut off, and not know it.
    pub fn pick_server(&mut self) -> Option<usize> {
        let serving: Vec<_> = (0..self.machines.len())
            .filter(|index| self.machines[*index].is_serving() && self.old_site.is_in_view(*index))
            .collect();
        (!serving.is_empty()).then(|| self.dice.pick(&serving))
    }

    pub fn run_client(&mut self) {
        if self.clients.stopped || self.clients.are_only_sessions {
            return;
        }
        let pause = self.dice.time(MS..=200 * MS);
        self.schedule(self.now + pause, Event::Client);
        for machine in 0..self.machines.len() {
            if self.machines[machine].is_cut_off() {
                self.count("client: stale read answered");
                self.read_serializably(machine);
            }
        }
        let Some(machine) = self.pick_server() else {
            return;
        };
        self.run_lock_calls(machine);
        if self.scenario == crate::Scenario::Sharing {
            self.run_sharing(machine);
        }
        if self.scenario == crate::Scenario::ReadOnly {
            self.switch_read_only(machine);
        }
        if self.scenario == crate::Scenario::Crowds && self.dice.one_in(4) {
            self.start_a_crowd(machine);
        }
        let seen = self.oracle.seen();
        let old = Revision((seen.0 - self.dice.size(1..=200) as i64).max(1));
        match self.dice.below(100) {
            // Data that stays as it is keeps an old run alive beside the new ones.
            _ if std::mem::take(&mut self.clients.ballast_due) => {
                let value = vec![0; self.dice.size(4000..=40_000) as usize].into();
                let put = pb::PutRequest {
                    key: "ballast".into(),
                    value,
                    ..Default::default()
                };
                self.write(machine, proposal([Op::Put(put)]), Intent::Other);
            }
            0 => (0..self.dice.size(8..=64)).for_each(|_| self.put(machine)),
            1 => self.compact(machine, old),
            2..6 => {
                let (key, range_end) = (key(self.dice.below(KEYS)), key(self.dice.below(KEYS)));
                let delete = Op::DeleteRange(pb::DeleteRangeRequest {
                    key,
                    range_end,
                    prev_kv: false,
                });
                let tenants = tenant::step(self.clients.requests);
                self.write(machine, proposal([delete, tenants]), Intent::Other);
            }
            // A node that has yet to load these values must decide as the others do.
            6..12 => {
                let keep = pb::PutRequest {
                    key: key(self.dice.below(KEYS)),
                    ignore_value: true,
                    ..Default::default()
                };
                let compared = key(self.dice.below(KEYS));
                let seen = self
                    .record_at(&compared, seen)
                    .map(|it| it.value().to_vec());
                let operand = TargetUnion::Value(seen.unwrap_or_default().into());
                let op = put_if(compared, CompareTarget::Value, operand, keep);
                let tenants = tenant::step(self.clients.requests);
                self.write(machine, proposal([op, tenants]), Intent::Other);
            }
            12..55 => self.put(machine),
            55..65 => self.give(
                machine,
                Input::Read(Read {
                    kind: ReadKind::List(old),
                    seen,
                }),
            ),
            65..90 => self.give(
                machine,
                Input::Read(Read {
                    kind: ReadKind::List(Revision(0)),
                    seen,
                }),
            ),
            _ => self.read_serializably(machine),
        }
    }

    /// Such a read may be stale, but not from before the node last started.
    fn read_serializably(&mut self, machine: usize) {
        let process = self.process(machine);
        let (at, seen) = (process.store.state().revision(), process.seen_at_start);
        assert!(
            at >= seen,
            "P9: a node served revision {at} after a start that followed {seen}"
        );
        self.answer_read(
            machine,
            Read {
                kind: ReadKind::List(Revision(0)),
                seen,
            },
        );
    }

    fn write(&mut self, machine: usize, proposal: Proposal, intent: Intent) {
        let round = self.begin_round(machine);
        self.write_in_round(machine, proposal, intent, round);
    }

    fn write_in_round(
        &mut self,
        machine: usize,
        mut proposal: Proposal,
        intent: Intent,
        round: AckDeadline,
    ) {
        self.clients.requests += 1;
        proposal.slack = round.slack;
        let request = Request {
            proposal,
            number: self.clients.requests,
            refused: RefusedCommands::default(),
            intent,
            round,
            seen: self.oracle.seen(),
        };
        self.give(machine, Input::Write(request));
    }

    /// The front end times its rounds by a clock that goes on while the machine stands still.
    fn begin_round(&mut self, machine: usize) -> AckDeadline {
        let now = self.now;
        self.process(machine).slack.begin_round(now)
    }

    fn put(&mut self, machine: usize) {
        let is_conditional = self.dice.one_in(3);
        self.put_a_value(machine, is_conditional);
    }

    pub fn put_a_value(&mut self, machine: usize, is_conditional: bool) {
        let width = self.dice.size(4..=400) as usize;
        let value = format!("{:width$}", self.clients.requests).into();
        let put = pb::PutRequest {
            key: key(self.dice.below(KEYS)),
            value,
            ..Default::default()
        };
        let expected = is_conditional.then(|| self.last_change(&put.key, self.oracle.seen()));
        let op = match expected {
            Some(at) => put_if(
                put.key.clone(),
                CompareTarget::Mod,
                TargetUnion::ModRevision(at.0),
                put.clone(),
            ),
            None => Op::Put(put.clone()),
        };
        self.write(machine, proposal([op]), Intent::Put(put, expected));
    }

    pub fn compact(&mut self, machine: usize, revision: Revision) {
        let compact = Op::Compact(pb::CompactionRequest {
            revision: revision.0,
            physical: false,
        });
        self.write(machine, proposal([compact]), Intent::Other);
    }

    /// Asks for a lease that nobody will renew, and returns its slack.
    pub fn abandon_a_lease(&mut self, machine: usize) -> Duration {
        let grant = Op::LeaseGrant(self.next_grant());
        self.write(machine, proposal([grant]), Intent::Other);
        self.begin_round(machine).slack
    }

    /// Asks for a lease of so many seconds, and for a lock of its own under it.
    pub fn take_a_long_lock(&mut self, machine: usize, ttl: i64) -> LeaseId {
        let grant = pb::LeaseGrantRequest {
            ttl,
            ..self.next_grant()
        };
        let (key, lease) = (Bytes::from("/long lock"), grant.id);
        let put = pb::PutRequest {
            key: key.clone(),
            lease,
            ..Default::default()
        };
        let lock = put_if(
            key,
            CompareTarget::Create,
            TargetUnion::CreateRevision(0),
            put,
        );
        self.write(
            machine,
            proposal([Op::LeaseGrant(grant), lock]),
            Intent::Other,
        );
        LeaseId(lease)
    }

    fn next_grant(&self) -> pb::LeaseGrantRequest {
        pb::LeaseGrantRequest {
            id: self.clients.requests as i64 + 1,
            ttl: TTL.as_secs() as i64,
        }
    }

    /// A session renews its lease, queues for the lock, and writes under it. Now and then it
    /// resigns, or dies without a word.
    pub fn run_session(&mut self, index: usize) {
        if self.clients.stopped {
            return;
        }
        let pause = self.dice.time(TTL / 8..=TTL / 3);
        let next = match self.clients.are_only_sessions {
            true => Event::RenewInSuccessor(index),
            false => Event::Renew(index),
        };
        self.schedule(self.now + pause, next);
        // Like a real client, it stays with a node that is paused or cut off, and so puts its lease at risk.
        let home = self.clients.homes[index]
            .filter(|home| self.old_site.is_in_view(*home))
            .filter(|home| self.machines[*home].is_serving() && !self.dice.one_in(16));
        self.clients.homes[index] = home.or_else(|| self.pick_server());
        let Some(machine) = self.clients.homes[index] else {
            return;
        };
        let session = self.clients.sessions[index];
        let Some(lease) = session.lease else {
            let grant = self.next_grant();
            let (lease, grant) = (LeaseId(grant.id), Op::LeaseGrant(grant));
            let join = Op::Put(pb::PutRequest {
                key: lock_key(lease),
                lease: lease.0,
                ..Default::default()
            });
            return self.write(
                machine,
                proposal([grant, join]),
                Intent::Grant(index, lease),
            );
        };
        self.give(machine, Input::Lag(Duration::ZERO));
        self.renew(machine, index, lease);
        // It does nothing else until its renewals are answered again.
        if std::mem::replace(&mut self.clients.sessions[index].renewing, true) {
            return;
        }
        match (self.dice.below(16), session.token) {
            (0, _) => self.clients.sessions[index] = Session::default(),
            (1..3, token) => {
                self.clients.sessions[index] = Session::default();
                let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id: lease.0 });
                self.write(machine, proposal([revoke]), Intent::Other);
                // A write of the former holder's that was held up on its way.
                if let Some(token) = token {
                    self.write_fenced(machine, lease, token);
                }
            }
            (_, None) => {
                let read = Read {
                    kind: ReadKind::Holder(index),
                    seen: self.oracle.seen(),
                };
                self.give(machine, Input::Read(read));
            }
            (_, Some(token)) => self.write_fenced(machine, lease, token),
        }
    }

    fn write_fenced(&mut self, machine: usize, lease: LeaseId, token: Revision) {
        let put = pb::PutRequest {
            key: "/fenced".into(),
            ..Default::default()
        };
        let op = put_if(
            lock_key(lease),
            CompareTarget::Create,
            TargetUnion::CreateRevision(token.0),
            put,
        );
        self.write(machine, proposal([op]), Intent::Fenced(token));
    }
}
