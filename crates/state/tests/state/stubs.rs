//! A state of stubs behaves as the one that it was taken from, and so does a base with its delta.

use std::cell::Cell;

use bytes::Bytes;
use proptest::prelude::*;
use prost::encoding::encode_varint;
use tidewater_state::{Caller, Chunk, IndexEncoder, ListCache, Op, Past, Record, State, Undone};
use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{self, compare::*, request_op::Request},
};

use crate::store::{Store, range, txn};

const KEYS: u8 = 80;

fn key(number: u8) -> Bytes {
    vec![b'k', number].into()
}

fn put() -> impl Strategy<Value = pb::PutRequest> {
    let flags = (prop::bool::weighted(0.15), any::<bool>());
    (0..KEYS, 0..4usize, 0..3i64, flags).prop_map(|(number, len, lease, flags)| pb::PutRequest {
        key: key(number),
        value: vec![number % 3; if flags.0 { 0 } else { len * 70 }].into(),
        lease,
        ignore_value: flags.0,
        prev_kv: flags.1,
        ..Default::default()
    })
}

fn read() -> impl Strategy<Value = pb::RangeRequest> {
    (0..KEYS, 1..30u8, 0..5i32, any::<bool>(), 0..90i64).prop_map(
        |(first, count, sort_target, keys_only, revision)| pb::RangeRequest {
            key: key(first),
            range_end: key(first + count),
            sort_target,
            keys_only,
            revision: if revision % 2 == 0 { 0 } else { revision },
            ..Default::default()
        },
    )
}

fn op() -> impl Strategy<Value = Op> {
    let compare = (0..KEYS, 0..3u8, 0..4i32).prop_map(|(first, count, result)| pb::Compare {
        key: key(first),
        range_end: if count == 0 {
            Bytes::new()
        } else {
            key(first + count)
        },
        result,
        target: CompareTarget::Value as i32,
        target_union: Some(TargetUnion::Value(vec![first % 3; 70].into())),
    });
    prop_oneof![
        12 => put().prop_map(Op::Put),
        4 => (compare, put(), read()).prop_map(|(compare, put, read)| {
            let inner = pb::TxnRequest {
                compare: vec![compare],
                ..txn([Request::RequestPut(put)], [Request::RequestRange(read)])
            };
            Op::Txn(txn([Request::RequestTxn(inner)], []))
        }),
        1 => (0..KEYS, 1..15u8).prop_map(|(first, count)| Op::DeleteRange(pb::DeleteRangeRequest {
            key: key(first),
            range_end: key(first + count),
            prev_kv: true,
        })),
        2 => (1..3i64).prop_map(|id| Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl: 10 })),
        1 => (1..3i64).prop_map(|id| Op::LeaseRevoke(pb::LeaseRevokeRequest { id })),
    ]
}

fn after(mut store: Store, ops: Vec<Op>) -> Store {
    // One that names a missing key or lease fails, and changes nothing.
    ops.into_iter().for_each(|op| drop(store.apply(op)));
    store
}

fn decode(chunks: impl Iterator<Item = Vec<u8>>) -> Vec<Chunk> {
    chunks.map(|chunk| Chunk::decode(&chunk).unwrap()).collect()
}

fn index_of(state: &State) -> Vec<Chunk> {
    let mut encoder = IndexEncoder::default();
    let keys: Vec<_> = state
        .records_from(0)
        .filter_map(|it| encoder.push(it))
        .collect();
    decode(state.preface_chunks().chain(keys).chain(encoder.finish()))
}

/// A store of stubs, whose values are in `saved`.
struct Cold {
    store: Store,
    saved: State,
    loads: Cell<usize>,
}

impl Cold {
    fn of(warm: &Store) -> Self {
        let state = State::from_index(index_of(&warm.state)).unwrap();
        Self {
            store: Store {
                state,
                ..warm.clone()
            },
            saved: warm.state.clone(),
            loads: Cell::new(0),
        }
    }
}

impl Past for Cold {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status> {
        self.store.undo(range, after, through, max_keys)
    }

    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status> {
        self.store.growth(range, after, through)
    }

    fn load(&self, stubs: &[Record]) -> Result<(), Status> {
        for stub in stubs {
            let wire = self.saved.get(stub.key()).unwrap().wire();
            Record::fill_all(std::slice::from_ref(stub), [wire]);
            self.loads.update(|loads| loads + 1);
        }
        Ok(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_cold_state_gives_the_answers_of_a_warm_one(
        early in prop::collection::vec(op(), 0..200),
        late in prop::collection::vec((op(), read()), 0..30),
    ) {
        let mut warm = after(Store::default(), early);
        let (mut cold, lists) = (Cold::of(&warm), ListCache::new(1 << 20));
        let stubs: Vec<_> = cold.store.state.records_from(0).cloned().collect();
        for (op, read) in late {
            cold.load(&cold.store.state.cold_for([&op])).unwrap();
            let got = [
                cold.store.apply(op.clone()),
                cold.store.state.range_through(&lists, &Caller::Server, &read),
            ];
            let expected = [warm.apply(op), warm.state.range(&Caller::Server, &read)];
            prop_assert_eq!(
                got.map(|reply| Ok::<_, Status>(reply?.finish(&cold)?.into_bytes())),
                expected.map(|reply| Ok(reply?.finish(&warm)?.into_bytes()))
            );
            cold.store.state.settle(&stubs);
            prop_assert_eq!(cold.store.state.hash(), warm.state.hash());
        }
        cold.load(&stubs).unwrap();
        cold.store.state.settle(&stubs);
        prop_assert!(cold.store.state.into_chunks().eq(warm.state.into_chunks()));
    }

    #[test]
    fn a_delta_of_format_1_on_its_base_gives_the_later_state(
        early in prop::collection::vec(op(), 0..200),
        late in prop::collection::vec(op(), 0..60),
    ) {
        let base = after(Store::default(), early);
        let later = after(base.clone(), late).state;
        let gone = base.state.records_from(0).filter(|old| later.get(old.key()).is_none());
        let tombstones = gone.map(|old| Record::tombstone(old.key(), later.revision()));
        let puts = later.records_from(0).filter(|new| new.mod_revision() > base.state.revision());
        let changes = [Vec::from_iter(tombstones), Vec::from_iter(puts.cloned())].map(|records| {
            let mut chunk = vec![4];
            for record in records {
                encode_varint(record.wire_len() as u64, &mut chunk);
                chunk.extend(record.wire());
            }
            chunk
        });
        let loaded = base.state.with_delta(decode(later.preface_chunks().chain(changes))).unwrap();
        prop_assert!(loaded.into_chunks().eq(later.into_chunks()));
    }
}

fn with_keys(count: usize) -> Store {
    let put = |number| Op::Put(crate::store::put(&format!("/data/{number:08}"), "value", 0));
    after(Store::default(), (0..count).map(put).collect())
}

#[test]
fn an_index_of_many_chunks_loads_and_is_no_backup() {
    let warm = with_keys(100_000);
    assert!(index_of(&warm.state).len() > 4);
    assert_eq!(Cold::of(&warm).store.state.hash(), warm.state.hash());
    assert!(State::from_chunks(index_of(&warm.state)).is_err());
}

#[test]
fn only_the_values_in_a_reply_are_loaded() {
    let cold = Cold::of(&with_keys(100));
    for (keys_only, count_only, loads) in [(true, false, 0), (false, true, 0), (false, false, 3)] {
        let request = pb::RangeRequest {
            keys_only,
            count_only,
            limit: 3,
            ..range("/", "0")
        };
        let reply = cold.store.state.range(&Caller::Server, &request).unwrap();
        reply.finish(&cold).unwrap();
        assert_eq!(cold.loads.get(), loads);
    }
}

#[test]
fn only_its_own_record_fills_a_stub() {
    let warm = with_keys(1);
    let whole = warm.state.records_from(0).next().unwrap();
    let stubs = Vec::from_iter(Cold::of(&warm).store.state.records_from(0).cloned());
    for at in 0..whole.wire_len() {
        let mut wire = whole.wire().to_vec();
        wire[at] ^= 1;
        Record::fill_all(&stubs, [&wire[..]]);
        assert!(stubs[0].is_cold(), "{at}");
    }
    Record::fill_all(&stubs, [whole.wire()]);
    assert_eq!(stubs[0].value(), b"value");
}
