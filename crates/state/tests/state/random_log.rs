//! Random log entries whose commands depend on each other as much as they can.
//!
//! Each seed draws its own mixture. Keys repeat and move between leases, users with different rights
//! share leases, and the quota and the tenants' limits are kept close to what is in use.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_state::{
    AuthOp, CallId, Caller, Command, Join, LeasedTxn, Op, Proposal, Rules, State, has,
};
use tidewater_wire::{
    LeaseId,
    attach::OF_THE_GRANT,
    authpb::permission::Type,
    operatorpb::Resource,
    pb::{self, compare::TargetUnion, request_op::Request},
};

use crate::{
    access::{credentials, grant_role, permit},
    store::{put, range, txn},
    tenants::{grant, on_prefix, on_user, revoke, set},
};

/// Each user, and the range that the user may read and write.
const USERS: [(&str, &str, &str); 3] = [("all", "a", "e"), ("ann", "a", "c"), ("bob", "c", "e")];
const PREFIXES: [&str; 4] = ["a/", "b/", "c/", "d/"];

pub struct Entry {
    pub advance: Duration,
    pub proposal: Proposal,
}

pub struct RandomLog {
    random: Xoshiro256PlusPlus,
    keys_per_prefix: u32,
    /// Commands name one of this many of the latest leases.
    recent_leases: i64,
    /// One command in this many is of a kind, or from a caller, that a fleet's start does not have.
    odd_one_in: u32,
    has_auth: bool,
    has_limits: bool,
    has_quota: bool,
    rules: Rules,
    last_lease: i64,
}

impl RandomLog {
    pub fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            keys_per_prefix: 1 << random.random_range(1..14),
            recent_leases: 1 << random.random_range(1..8),
            odd_one_in: 1 << random.random_range(2..9),
            has_auth: random.random(),
            has_limits: random.random_ratio(1, 3),
            has_quota: random.random_ratio(1, 3),
            rules: [
                Rules::Original,
                Rules::Format3,
                Rules::Format4,
                Rules::Format5,
                Rules::Format6,
                Rules::Format7,
            ][random.random_range(0..6)],
            last_lease: 1 << 60,
            random,
        }
    }

    pub fn with_auth(self) -> Self {
        Self {
            has_auth: true,
            ..self
        }
    }

    /// The first entry, which makes the users and the limits.
    pub fn setup(&self) -> Entry {
        let mut rules = vec![
            AuthOp::UserAdd(credentials("root")),
            grant_role("root", "root"),
        ];
        for (name, start, end) in USERS {
            rules.extend([
                AuthOp::UserAdd(credentials(name)),
                AuthOp::RoleAdd(pb::AuthRoleAddRequest { name: name.into() }),
                permit(name, Type::Readwrite, start, end),
                grant_role(name, name),
            ]);
        }
        rules.extend(self.has_auth.then(|| AuthOp::Enable("secret".into())));
        let limits = [Resource::Bytes, Resource::Leases].map(|resource| {
            set(&[
                on_prefix("b/", resource, 1 << 30),
                on_prefix("b/1", resource, 1 << 30),
                on_user("all", resource, 1 << 30),
                on_user("bob", resource, 1 << 30),
            ])
        });
        let limits = limits.into_iter().filter(|_| self.has_limits);
        Entry {
            advance: Duration::ZERO,
            proposal: Proposal::of(
                Caller::Server,
                rules.into_iter().map(Op::auth).chain(limits),
            ),
        }
    }

    /// An entry to follow those that led to `state`.
    pub fn next(&mut self, state: &State) -> Entry {
        let mut proposal = Proposal::of(Caller::Server, self.move_a_limit(state));
        let count = 1 << self.random.random_range(0..9);
        (proposal.commands).extend((0..count).map(|_| self.command(state)));
        proposal.renewals = (0..count / 4).map(|_| LeaseId(self.lease())).collect();
        proposal.slack = Duration::from_millis(self.random.random_range(0..100));
        proposal.rules = self.rules;
        if self.has_quota && self.random.random() {
            proposal.quota_bytes = state.live_bytes() + self.random.random_range(1..4000);
            proposal.reserve_bytes = self.random.random_range(0..2000);
        }
        let advance = Duration::from_millis(1 << self.random.random_range(0..12));
        Entry { advance, proposal }
    }

    /// Makes later commands name the leases that were really granted.
    pub fn note_granted(&mut self, lease: i64) {
        self.last_lease = lease;
    }

    fn move_a_limit(&mut self, state: &State) -> Option<Op> {
        let uses = Some(state.limit_uses()).filter(|uses| !uses.is_empty())?;
        let tight = self.random.random_range(0..uses.len());
        let limits = uses.into_iter().enumerate().map(|(at, limit_use)| {
            let mut limit = limit_use.limit.unwrap();
            let room = match limit.resource() {
                _ if at != tight => 1 << 30,
                Resource::Bytes => 2000,
                _ => 8,
            };
            limit.max = limit_use.used + self.random.random_range(0..room);
            limit
        });
        Some(set(&limits.collect::<Vec<_>>()))
    }

    fn command(&mut self, state: &State) -> Command {
        let user = self.random.random_range(0..USERS.len());
        let user = if self.is_odd() { user } else { 0 };
        let prefix = PREFIXES[self.random.random_range([0..4, 0..2, 2..4][user].clone())];
        let caller = match self.is_odd() && self.random.random() {
            true => Caller::Server,
            false => Caller::Certificate {
                user: USERS[user].0.into(),
            },
        };
        let op = match self.random.random_range(0..10) {
            _ if self.is_odd() && self.random.random() => self.odd_op(prefix),
            0..2 => {
                self.last_lease += 1;
                grant(0, self.random.random_range(2..6))
            }
            2..5 => self.transaction(prefix, state),
            _ => Op::Put(self.put(prefix)),
        };
        Command { caller, op }
    }

    /// Mostly one whose comparison held before this entry.
    fn transaction(&mut self, prefix: &str, state: &State) -> Op {
        let put = self.put(prefix);
        let key = match self.random.random_ratio(1, 4) {
            true => self.put(prefix).key,
            false => put.key.clone(),
        };
        let expected = match state.get(&key) {
            Some(old) if !self.is_odd() => TargetUnion::ModRevision(old.mod_revision().0),
            _ => TargetUnion::CreateRevision(0),
        };
        let mut compare = has(key, expected);
        let mut success = vec![Request::RequestPut(put)];
        let mut failure = Request::RequestRange(range("a/0", ""));
        match self.random.random_range(0..12) {
            0 | 1 => success.push(Request::RequestPut(self.put("d/more/"))),
            2 => success.push(Request::RequestRange(range("a/0", "a/11"))),
            3 if self.is_odd() => compare.range_end = "b/2".into(),
            4 if self.is_odd() => failure = success[0].clone(),
            _ => {}
        }
        Op::Txn(pb::TxnRequest {
            compare: vec![compare],
            ..txn(success, [failure])
        })
    }

    fn odd_op(&mut self, prefix: &'static str) -> Op {
        let mut put = self.put(prefix);
        match self.random.random_range(0..9) {
            8 if self.rules >= Rules::Format7 => {
                let first = Request::RequestPut(pb::PutRequest {
                    lease: OF_THE_GRANT,
                    ..put
                });
                let txn = txn([first, Request::RequestPut(self.put("d/more/"))], []);
                return Op::LeasedTxn(Box::new(LeasedTxn {
                    ttl: 3,
                    txn,
                    id: self.random.random_range(0..8),
                    attempt: self.random.random_range(0..8),
                    witnesses: vec![self.put(prefix).key],
                }));
            }
            0 => put.prev_kv = true,
            1 => (put.ignore_value, put.value) = (true, "".into()),
            2 => (put.ignore_lease, put.lease) = (true, 0),
            3 => return revoke(self.lease()),
            4 => {
                return Op::DeleteRange(pb::DeleteRangeRequest {
                    range_end: [&put.key[..], b"5"].concat().into(),
                    key: put.key,
                    prev_kv: true,
                });
            }
            5 if self.random.random_ratio(1, 8) => {
                let key_of_large_lease = |number| {
                    let key = format!("{prefix}{number}/large").into();
                    Request::RequestPut(pb::PutRequest { key, ..put.clone() })
                };
                return Op::Txn(txn((0..140).map(key_of_large_lease), []));
            }
            _ => {
                return Op::Join(Box::new(Join {
                    prefix: prefix.into(),
                    lease: self.lease(),
                    call: CallId {
                        number: self.random.random(),
                        ..CallId::default()
                    },
                    ..Join::default()
                }));
            }
        }
        Op::Put(put)
    }

    fn put(&mut self, prefix: &str) -> pb::PutRequest {
        let lease = match self.random.random_ratio(2, 3) {
            true => self.lease(),
            false => 0,
        };
        let key = match self.random.random_ratio(1, 8) {
            true => format!("{prefix}{lease:x}"),
            false => format!(
                "{prefix}{}",
                self.random.random_range(0..self.keys_per_prefix)
            ),
        };
        put(&key, &"v".repeat(self.random.random_range(0..40)), lease)
    }

    fn lease(&mut self) -> i64 {
        (self.last_lease - self.random.random_range(0..self.recent_leases)).max((1 << 60) + 1)
    }

    fn is_odd(&mut self) -> bool {
        self.random.random_ratio(1, self.odd_one_in)
    }
}
