//! Random requests against a model that keeps a whole copy of the keys for every revision.
//!
//! A second state takes the same commands through the log's encoding, without replies, and is
//! rebuilt from a checkpoint now and then. It must not drift from the first.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::select};
use tidewater_state::{
    Caller, Command, Join, Limits, Op, Proposal, Rules, Terms, has, is_read_only, validate,
};
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status, errors,
    mvccpb::KeyValue,
    pb::{
        self,
        compare::{CompareResult, TargetUnion},
        range_request::{SortOrder, SortTarget},
        request_op::Request,
        response_op::Response,
    },
};

use crate::store::{Store, reload, txn};

/// The prefix of the Lock and Campaign calls, which random ranges also cover.
const LINE: &str = "a/";

type Keys = BTreeMap<Bytes, KeyValue>;

#[derive(Clone)]
struct Model {
    /// The keys as of each revision, which is the index.
    versions: Vec<Keys>,
    compacted: i64,
    /// TTL and deadline by id.
    leases: BTreeMap<i64, (i64, i64)>,
    clock_ms: i64,
    /// The mod revisions of the keys that a call wrote as its own, and no client has taken over.
    written_by_calls: BTreeSet<i64>,
}

#[derive(Clone, Debug)]
enum Action {
    Request(Request),
    Grant(i64, i64),
    Renew(i64),
    Revoke(i64),
    Compact(i64),
    Pass(i64),
    Reload,
    /// A Lock call with this lease, or else a Campaign call.
    Join(i64, bool),
    /// The withdrawal of one of the earlier calls lands.
    Withdraw(usize),
    /// etcd's `Mutex` joins the line with this lease.
    Recipe(i64),
}

fn within<'a>(keys: &'a Keys, key: &Bytes, end: &Bytes) -> Vec<&'a KeyValue> {
    let range = KeyRange::new(key.clone(), end.clone());
    keys.values().filter(|kv| range.contains(&kv.key)).collect()
}

impl Model {
    fn revision(&self) -> i64 {
        self.versions.len() as i64 - 1
    }

    fn live(&self) -> &Keys {
        self.versions.last().unwrap()
    }

    fn commit(&mut self, draft: Keys) {
        if draft != *self.live() {
            self.versions.push(draft);
        }
    }

    fn run(&self, request: &Request, draft: &mut Keys) -> Result<Response, Status> {
        let header = |draft: &Keys| {
            Some(pb::ResponseHeader {
                revision: self.revision() + i64::from(draft != self.live()),
                ..Default::default()
            })
        };
        Ok(match request {
            Request::RequestRange(range) => Response::ResponseRange(pb::RangeResponse {
                header: header(draft),
                ..self.range(range, draft)?
            }),
            Request::RequestPut(put) => Response::ResponsePut(pb::PutResponse {
                prev_kv: self.put(put, draft)?.filter(|_| put.prev_kv),
                header: header(draft),
            }),
            Request::RequestDeleteRange(delete) => {
                let gone: Vec<_> = within(draft, &delete.key, &delete.range_end)
                    .into_iter()
                    .cloned()
                    .collect();
                draft.retain(|_, kv| !gone.contains(kv));
                Response::ResponseDeleteRange(pb::DeleteRangeResponse {
                    header: header(draft),
                    deleted: gone.len() as i64,
                    prev_kvs: if delete.prev_kv { gone } else { Vec::new() },
                })
            }
            Request::RequestTxn(txn) => {
                let succeeded = txn.compare.iter().all(|compare| self.holds(compare));
                let mut responses = Vec::new();
                for op in if succeeded {
                    &txn.success
                } else {
                    &txn.failure
                } {
                    let response = Some(self.run(op.request.as_ref().unwrap(), draft)?);
                    responses.push(pb::ResponseOp { response });
                }
                Response::ResponseTxn(pb::TxnResponse {
                    header: Some(Default::default()),
                    succeeded,
                    responses,
                })
            }
        })
    }

    fn put(&self, put: &pb::PutRequest, draft: &mut Keys) -> Result<Option<KeyValue>, Status> {
        if put.lease != 0 && !self.leases.contains_key(&put.lease) {
            return Err(errors::LEASE_NOT_FOUND);
        }
        let old = draft.get(&put.key).cloned();
        if old.is_none() && (put.ignore_value || put.ignore_lease) {
            return Err(errors::KEY_NOT_FOUND);
        }
        let kv = draft.entry(put.key.clone()).or_insert(KeyValue {
            key: put.key.clone(),
            create_revision: self.revision() + 1,
            ..Default::default()
        });
        kv.mod_revision = self.revision() + 1;
        kv.version += 1;
        if !put.ignore_value {
            kv.value = put.value.clone();
        }
        if !put.ignore_lease {
            kv.lease = put.lease;
        }
        Ok(old)
    }

    fn range(&self, range: &pb::RangeRequest, draft: &Keys) -> Result<pb::RangeResponse, Status> {
        let keys = match range.revision {
            0 => draft,
            old if old < self.compacted => return Err(errors::compacted(Revision(self.compacted))),
            old => self
                .versions
                .get(old as usize)
                .ok_or(errors::FUTURE_REVISION)?,
        };
        let mut kvs = within(keys, &range.key, &range.range_end);
        let count = kvs.len() as i64;
        let between = |min, number, max| min <= number && (max == 0 || number <= max);
        kvs.retain(|kv| {
            !range.count_only
                && between(
                    range.min_mod_revision,
                    kv.mod_revision,
                    range.max_mod_revision,
                )
                && between(
                    range.min_create_revision,
                    kv.create_revision,
                    range.max_create_revision,
                )
        });
        let ascending = |a: &KeyValue, b: &KeyValue| match range.sort_target() {
            SortTarget::Key => a.key.cmp(&b.key),
            SortTarget::Version => a.version.cmp(&b.version),
            SortTarget::Create => a.create_revision.cmp(&b.create_revision),
            SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
            SortTarget::Value => a.value.cmp(&b.value),
        };
        match range.sort_order() {
            SortOrder::Descend => kvs.sort_by(|a, b| ascending(b, a)),
            _ => kvs.sort_by(|a, b| ascending(a, b)),
        }
        let more = range.limit > 0 && kvs.len() as i64 > range.limit;
        if more {
            kvs.truncate(range.limit as usize);
        }
        let mut kvs: Vec<_> = kvs.into_iter().cloned().collect();
        for kv in kvs.iter_mut().filter(|_| range.keys_only) {
            kv.value.clear();
        }
        Ok(pb::RangeResponse {
            header: None,
            kvs,
            more,
            count,
        })
    }

    fn holds(&self, compare: &pb::Compare) -> bool {
        let operand = compare.target_union.as_ref().unwrap();
        let absent = KeyValue::default();
        let mut kvs = within(self.live(), &compare.key, &compare.range_end);
        if kvs.is_empty() {
            if matches!(operand, TargetUnion::Value(_)) {
                return false;
            }
            kvs.push(&absent);
        }
        kvs.iter().all(|kv| {
            let ordering = match operand {
                TargetUnion::Version(number) => kv.version.cmp(number),
                TargetUnion::CreateRevision(number) => kv.create_revision.cmp(number),
                TargetUnion::ModRevision(number) => kv.mod_revision.cmp(number),
                TargetUnion::Value(value) => kv.value.cmp(value),
                TargetUnion::Lease(number) => kv.lease.cmp(number),
            };
            match compare.result() {
                CompareResult::Equal => ordering == Ordering::Equal,
                CompareResult::NotEqual => ordering != Ordering::Equal,
                CompareResult::Greater => ordering == Ordering::Greater,
                CompareResult::Less => ordering == Ordering::Less,
            }
        })
    }

    fn end_lease(&mut self, id: i64) -> bool {
        let mut draft = self.live().clone();
        draft.retain(|_, kv| kv.lease != id);
        self.commit(draft);
        self.leases.remove(&id).is_some()
    }

    fn pass(&mut self, millis: i64) {
        self.clock_ms += millis;
        let mut due: Vec<_> = self
            .leases
            .iter()
            .map(|(id, (_, deadline))| (*deadline, *id))
            .collect();
        due.retain(|(deadline, _)| *deadline < self.clock_ms);
        due.sort();
        for (_, id) in due {
            self.end_lease(id);
        }
    }
}

struct Trio {
    model: Model,
    store: Store,
    replica: Store,
    /// For each call, its key as it wrote it, and the withdrawal that its node would have sent then.
    withdrawals: Vec<(KeyValue, Op)>,
}

impl Trio {
    fn replicate(&mut self, op: &Op) {
        let commands = vec![Command {
            caller: Caller::Anonymous,
            op: op.clone(),
        }];
        let proposal = Proposal {
            commands,
            ..Default::default()
        };
        let Store {
            state,
            history,
            terms,
        } = &mut self.replica;
        for command in Proposal::decode(proposal.encode()).unwrap().commands {
            state.apply(command, *terms, false, history).ok();
        }
    }

    fn both(&mut self, op: Op) -> Result<(), Status> {
        self.replicate(&op);
        self.store.apply(op).map(drop)
    }

    /// Runs `request` as the only operation of a transaction on the model, and directly on the
    /// store, so that both the plain calls and their nested forms are covered.
    fn request(&mut self, request: Request) {
        let wrapped = txn([request.clone()], []);
        if validate(&Op::Txn(wrapped), &Limits::default()).is_err() {
            return;
        }
        let mut draft = self.model.live().clone();
        let expected = self.model.run(&request, &mut draft);
        if expected.is_ok() {
            self.model.commit(draft);
        }
        let mut write = |op| {
            self.replicate(&op);
            self.store.apply(op)
        };
        let reply = match request.clone() {
            Request::RequestPut(put) => write(Op::Put(put)),
            Request::RequestDeleteRange(delete) => write(Op::DeleteRange(delete)),
            Request::RequestTxn(txn) if !is_read_only(&txn) => write(Op::Txn(txn)),
            Request::RequestTxn(txn) => self.store.state.read_txn(
                &tidewater_state::ListCache::new(1 << 20),
                &Caller::Anonymous,
                &txn,
            ),
            Request::RequestRange(range) => self.store.state.range(&Caller::Anonymous, &range),
        };
        let actual = reply.map(|reply| {
            assert_eq!(reply.revision.0, self.model.revision());
            let store = &self.store;
            let header = Some(pb::ResponseHeader {
                revision: reply.revision.0,
                ..Default::default()
            });
            match request {
                Request::RequestRange(_) => Response::ResponseRange(pb::RangeResponse {
                    header,
                    ..store.decode(reply)
                }),
                Request::RequestPut(_) => Response::ResponsePut(pb::PutResponse {
                    header,
                    ..store.decode(reply)
                }),
                Request::RequestDeleteRange(_) => {
                    Response::ResponseDeleteRange(pb::DeleteRangeResponse {
                        header,
                        ..store.decode(reply)
                    })
                }
                Request::RequestTxn(_) => Response::ResponseTxn(pb::TxnResponse {
                    header: Some(Default::default()),
                    ..store.decode(reply)
                }),
            }
        });
        assert_eq!(actual, expected);
    }

    fn join(&mut self, lease: i64, names_token: bool) {
        let model = &mut self.model;
        let mut draft = model.live().clone();
        let is_own = |kv: &&KeyValue| kv.key.starts_with(LINE.as_bytes()) && kv.lease == lease;
        let old = draft
            .values()
            .filter(is_own)
            .min_by_key(|kv| kv.create_revision)
            .cloned();
        let key = match &old {
            Some(old) => old.key.clone(),
            None if names_token => format!("{LINE}{lease}.{}", model.revision() + 1).into(),
            None => format!("{LINE}{lease}").into(),
        };
        let put = pb::PutRequest {
            key: key.clone(),
            lease,
            ..Default::default()
        };
        let expected = model.put(&put, &mut draft).map(|_| draft[&key].clone());
        model.commit(draft);

        let join = Join {
            prefix: LINE.into(),
            lease,
            names_token,
            ..Join::default()
        };
        let op = Op::Join(Box::new(join.clone()));
        self.replicate(&op);
        let (reply, written) = match (self.store.apply(op), expected) {
            (Ok(reply), Ok(written)) => (reply, written),
            (actual, expected) => return assert_eq!(actual.err(), expected.err()),
        };
        let (place, _) = join.place(reply, &self.store).unwrap();
        assert_eq!((&place.key, place.token.0), (&key, written.create_revision));
        let by_calls = &mut self.model.written_by_calls;
        if old.is_none_or(|old| by_calls.contains(&old.mod_revision)) {
            by_calls.insert(written.mod_revision);
        }
        let withdrawal = place.into_withdrawal().op(&self.store.state);
        self.withdrawals.extend(withdrawal.map(|op| (written, op)));
    }

    fn withdraw(&mut self, back: usize) {
        let Some((written, op)) = self.withdrawals.iter().nth_back(back).cloned() else {
            return;
        };
        let mut draft = self.model.live().clone();
        let is_ahead = |kv: &KeyValue| {
            kv.key.starts_with(LINE.as_bytes()) && kv.create_revision < written.create_revision
        };
        if self.model.written_by_calls.contains(&written.mod_revision)
            && (written.version == 1 || draft.values().any(is_ahead))
        {
            draft.retain(|_, kv| *kv != written);
        }
        self.model.commit(draft);
        self.both(op).unwrap();
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Request(request) => self.request(request),
            Action::Grant(id, ttl) => {
                let granted = self.both(Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl }));
                assert_eq!(granted.is_err(), self.model.leases.contains_key(&id));
                let lease = (ttl, self.model.clock_ms + ttl * 1000);
                self.model.leases.entry(id).or_insert(lease);
            }
            Action::Renew(id) => {
                let ttl = self.model.leases.get_mut(&id).map_or(0, |(ttl, deadline)| {
                    *deadline = self.model.clock_ms + *ttl * 1000;
                    *ttl
                });
                for store in [&mut self.store, &mut self.replica] {
                    assert_eq!(store.state.renew(LeaseId(id), Terms::default()), ttl);
                }
            }
            Action::Revoke(id) => {
                let revoked = self.both(Op::LeaseRevoke(pb::LeaseRevokeRequest { id }));
                assert_eq!(revoked.is_ok(), self.model.end_lease(id));
            }
            Action::Compact(revision) => {
                let done = self.both(Op::Compact(pb::CompactionRequest {
                    revision,
                    physical: false,
                }));
                assert_eq!(
                    done.is_ok(),
                    self.model.compacted < revision && revision <= self.model.revision()
                );
                if done.is_ok() {
                    self.model.compacted = revision;
                }
            }
            Action::Pass(millis) => {
                self.model.pass(millis);
                self.store.pass(millis as u64);
                self.replica.pass(millis as u64);
            }
            Action::Join(lease, is_lock) => self.join(lease, is_lock),
            Action::Withdraw(back) => self.withdraw(back),
            Action::Recipe(lease) => {
                self.request(recipe(lease));
                if let Some(own) = self
                    .model
                    .live()
                    .get(format!("{LINE}{lease}").as_bytes())
                    .cloned()
                {
                    self.model.written_by_calls.remove(&own.mod_revision);
                }
            }
            Action::Reload => self.replica.state = reload(&self.replica.state),
        }
        assert_eq!(self.store.state.revision().0, self.model.revision());
        assert_eq!(self.store.state.key_count(), self.model.live().len());
        assert_eq!(self.store.state.lease_count(), self.model.leases.len());
        assert_eq!(self.store.state.hash(), self.replica.state.hash());
        assert_eq!(
            self.store.state.live_bytes(),
            self.replica.state.live_bytes()
        );
    }
}

fn key() -> impl Strategy<Value = Bytes> {
    vec(select(&b"ab\xff"[..]), 1..=3).prop_map(Bytes::from)
}

fn range_end() -> impl Strategy<Value = Bytes> {
    prop_oneof![Just(Bytes::new()), Just(Bytes::from_static(&[0])), key()]
}

fn value() -> impl Strategy<Value = Bytes> {
    // The longest is too much to copy into a reply.
    (select(&[0, 1, 1, 1, 2, 2, 200, 200, 70_000][..]), 0..3u8)
        .prop_map(|(len, byte)| vec![byte; len].into())
}

fn rarely() -> impl Strategy<Value = bool> {
    prop::bool::weighted(0.15)
}

fn revision() -> impl Strategy<Value = i64> {
    prop_oneof![4 => Just(0), 1 => 1..30i64]
}

prop_compose! {
    fn range()(
        (key, range_end) in (key(), range_end()),
        (limit, revision) in (-1..4i64, revision()),
        (sort_order, sort_target) in (0..3, 0..5),
        (keys_only, count_only) in (rarely(), rarely()),
        bounds in [revision(), revision(), revision(), revision()],
    ) -> Request {
        let [min_mod_revision, max_mod_revision, min_create_revision, max_create_revision] = bounds;
        Request::RequestRange(pb::RangeRequest {
            key, range_end, limit, revision, sort_order, sort_target, keys_only, count_only,
            min_mod_revision, max_mod_revision, min_create_revision, max_create_revision,
            serializable: false,
        })
    }
}

prop_compose! {
    fn put()(
        key in key(), value in value(), lease in -2..4i64,
        (prev_kv, ignore_value, ignore_lease) in (any::<bool>(), rarely(), rarely()),
    ) -> Request {
        Request::RequestPut(pb::PutRequest {
            value: if ignore_value { Bytes::new() } else { value },
            lease: if ignore_lease { 0 } else { lease.max(0) },
            key, prev_kv, ignore_value, ignore_lease,
        })
    }
}

prop_compose! {
    fn compare()(
        key in key(), range_end in range_end(), result in 0..4, target in 0..5,
        number in prop_oneof![0..3i64, 0..30i64], value in value(),
    ) -> pb::Compare {
        let operand = match target {
            0 => TargetUnion::Version(number),
            1 => TargetUnion::CreateRevision(number),
            2 => TargetUnion::ModRevision(number),
            3 => TargetUnion::Value(value),
            _ => TargetUnion::Lease(number),
        };
        pb::Compare { key, range_end, result, target, target_union: Some(operand) }
    }
}

fn request() -> impl Strategy<Value = Request> {
    let delete = (key(), range_end(), any::<bool>()).prop_map(|(key, range_end, prev_kv)| {
        Request::RequestDeleteRange(pb::DeleteRangeRequest {
            key,
            range_end,
            prev_kv,
        })
    });
    let plain = prop_oneof![6 => range(), 8 => put(), 1 => delete].boxed();
    let nested = plain.clone().prop_recursive(3, 12, 3, |inner| {
        (
            vec(compare(), 0..3),
            vec(inner.clone(), 0..4),
            vec(inner, 0..3),
        )
            .prop_map(|(compare, success, failure)| {
                Request::RequestTxn(pb::TxnRequest {
                    compare,
                    ..txn(success, failure)
                })
            })
    });
    prop_oneof![plain, nested]
}

/// The transaction by which etcd's `Mutex` joins the line.
fn recipe(lease: i64) -> Request {
    let put = crate::store::put(&format!("{LINE}{lease}"), "", lease);
    Request::RequestTxn(pb::TxnRequest {
        compare: vec![has(put.key.clone(), TargetUnion::CreateRevision(0))],
        ..txn([Request::RequestPut(put)], [])
    })
}

fn action() -> impl Strategy<Value = Action> {
    prop_oneof![
        40 => request().prop_map(Action::Request),
        5 => (1..4i64, 2..4i64).prop_map(|(id, ttl)| Action::Grant(id, ttl)),
        2 => (1..4i64).prop_map(Action::Renew),
        1 => (1..4i64).prop_map(Action::Revoke),
        1 => (0..20i64).prop_map(Action::Compact),
        2 => (1..4i64).prop_map(|halves| Action::Pass(halves * 500)),
        1 => Just(Action::Reload),
        4 => (1..4i64, any::<bool>()).prop_map(|(lease, is_lock)| Action::Join(lease, is_lock)),
        3 => (0..3usize).prop_map(Action::Withdraw),
        2 => (1..4i64).prop_map(Action::Recipe),
    ]
}

proptest! {
    #[test]
    fn every_answer_matches_the_model(
        actions in vec(action(), 1..240),
        rules in select(&[Rules::Original, Rules::Format4][..]),
    ) {
        let model = Model {
            versions: vec![Keys::new(); 2],
            compacted: -1,
            leases: BTreeMap::new(),
            clock_ms: 0,
            written_by_calls: BTreeSet::new(),
        };
        let mut store = Store::default();
        store.terms.rules = rules;
        let mut trio = Trio { model, replica: store.clone(), store, withdrawals: Vec::new() };
        actions.into_iter().for_each(|action| trio.act(action));
        prop_assert_eq!(trio.store.history, trio.replica.history);
    }
}
