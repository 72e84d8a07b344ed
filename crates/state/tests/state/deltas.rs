//! A base and a delta load as the state that the delta was taken from.

use std::collections::BTreeMap;

use proptest::prelude::*;
use tidewater_state::{Caller, Change, Chunk, Command, Delta, Op, State, Terms};
use tidewater_wire::pb;

/// Large enough that a base has several chunks, with gaps between them for a delta to fall in.
const VALUE_BYTES: usize = 100 << 10;
const KEYS: u8 = 80;

fn op() -> impl Strategy<Value = Op> {
    let key = |number: u8| vec![b'k', number].into();
    prop_oneof![
        12 => (0..KEYS, 0..3i64).prop_map(move |(number, lease)| Op::Put(pb::PutRequest {
            key: key(number),
            value: vec![number; VALUE_BYTES].into(),
            lease,
            ..Default::default()
        })),
        1 => (0..KEYS, 1..15u8).prop_map(move |(first, count)| Op::DeleteRange(pb::DeleteRangeRequest {
            key: key(first),
            range_end: key(first + count),
            ..Default::default()
        })),
        2 => (1..3i64).prop_map(|id| Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl: 10 })),
        1 => (1..3i64).prop_map(|id| Op::LeaseRevoke(pb::LeaseRevokeRequest { id })),
    ]
}

fn apply(state: &mut State, ops: Vec<Op>) -> Vec<Change> {
    let mut changes = Vec::new();
    for op in ops {
        let command = Command {
            caller: Caller::Server,
            op,
        };
        // One that names a missing lease fails, and changes nothing.
        let _ = state.apply(command, Terms::default(), false, &mut changes);
    }
    changes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_delta_on_its_base_gives_the_later_state(
        early in prop::collection::vec(op(), 0..200),
        late in prop::collection::vec(op(), 0..60),
    ) {
        let mut state = State::default();
        apply(&mut state, early);
        let base = state.clone();
        let records = apply(&mut state, late).into_iter().map(|change| change.record);
        let tombstones = records.filter(|record| record.is_tombstone());
        let deleted: BTreeMap<_, _> = tombstones.map(|gone| (gone.key().to_vec(), gone)).collect();

        let delta = state.clone().into_delta_chunks(base.revision(), deleted.into_values().collect());
        let delta = Delta::from_chunks(delta.map(|chunk| Chunk::decode(&chunk).unwrap())).unwrap();
        let chunks = base.into_chunks().map(|chunk| Chunk::decode_base(&chunk, &delta).unwrap());
        let loaded = State::from_base(chunks.collect::<Vec<_>>(), delta).unwrap();
        prop_assert!(loaded.clone().into_chunks().eq(state.clone().into_chunks()));
        for number in 0..KEYS {
            prop_assert!(loaded.get(&[b'k', number]) == state.get(&[b'k', number]));
        }
    }
}
