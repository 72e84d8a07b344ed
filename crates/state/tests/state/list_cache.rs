//! A list from the cache is the list that the state would give without it.

use bytes::Bytes;
use prost::Message;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_state::{Caller, ListCache, Op};
use tidewater_wire::{KeyRange, pb};

use crate::store::Store;

#[test]
fn cached_lists_follow_every_change_whatever_their_size_and_the_room() {
    for (seed, room) in [(1, 0), (2, 100_000), (3, usize::MAX)] {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut store, cache) = (Store::default(), ListCache::new(room));
        let mut earlier = store.state.clone();
        for step in 0..4000 {
            let key = Bytes::from(format!(
                "{}/{}",
                rng.random_range(0..4),
                rng.random_range(0..60)
            ));
            let op = match rng.random_range(0..100) {
                0 => {
                    let (key, range_end) = KeyRange::prefix(key.slice(..3)).into_wire();
                    Op::DeleteRange(pb::DeleteRangeRequest {
                        key,
                        range_end,
                        prev_kv: false,
                    })
                }
                1..30 => Op::DeleteRange(pb::DeleteRangeRequest {
                    key,
                    ..Default::default()
                }),
                kind => {
                    let len = if kind == 30 {
                        1 << 20
                    } else {
                        rng.random_range(0..300)
                    };
                    let value = vec![step as u8; len].into();
                    Op::Put(pb::PutRequest {
                        key,
                        value,
                        ..Default::default()
                    })
                }
            };
            store.apply(op).unwrap();
            if step % 100 == 0 {
                earlier = store.state.clone();
            }
            if rng.random_range(0..3) > 0 {
                continue;
            }
            let prefix = ["", "0", "1/", "2/1", "3"][rng.random_range(0..5)];
            let (key, range_end) = KeyRange::prefix(prefix.into()).into_wire();
            let mut request = pb::RangeRequest {
                key,
                range_end,
                ..Default::default()
            };
            match rng.random_range(0..16) {
                0 => request.limit = rng.random_range(1..80),
                1 => request.keys_only = true,
                2 => request.count_only = true,
                3 => request.sort_order = pb::range_request::SortOrder::Descend.into(),
                4 => request.sort_target = pb::range_request::SortTarget::Mod.into(),
                5 => request.min_mod_revision = step / 2,
                6 => request.revision = earlier.revision().0,
                _ => {}
            }
            let state = if step % 7 == 0 {
                &earlier
            } else {
                &store.state
            };
            let plain = state.range(&Caller::Server, &request).unwrap();
            let cached = state
                .range_through(&cache, &Caller::Server, &request)
                .unwrap();
            assert_eq!(cached.revision, plain.revision);
            let [cached, plain] =
                [cached, plain].map(|reply| reply.finish(&store).unwrap().into_bytes());
            assert!(cached == plain, "seed {seed}, step {step}: {request:?}");

            // More than one request's allowance, so the last are read without the cache.
            if step % 20 == 0 && plain.len() < 100_000 {
                let read = pb::RequestOp {
                    request: Some(pb::request_op::Request::RequestRange(request)),
                };
                let txn = pb::TxnRequest {
                    success: vec![read; 100],
                    ..Default::default()
                };
                let reply = state.read_txn(&cache, &Caller::Server, &txn).unwrap();
                let reply: pb::TxnResponse = reply.finish(&store).unwrap().decode().unwrap();
                assert_eq!(reply.responses.len(), txn.success.len());
                for answer in reply.responses {
                    let Some(pb::response_op::Response::ResponseRange(mut list)) = answer.response
                    else {
                        panic!("not a list");
                    };
                    list.header = None;
                    assert!(list.encode_to_vec() == plain, "seed {seed}, step {step}");
                }
            }
        }
    }
}
