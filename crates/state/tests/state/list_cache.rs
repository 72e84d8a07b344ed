//! A list from the cache is the list that the state would give without it.

use bytes::{Bytes, BytesMut};
use prost::Message;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_state::{Body, Caller, ListCache, Op, Reply, State};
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

fn register(store: &mut Store, number: usize, value: Vec<u8>) {
    let put = pb::PutRequest {
        key: format!("service/{number:05}").into(),
        value: value.into(),
        ..Default::default()
    };
    store.apply(Op::Put(put)).unwrap();
}

fn list_service(state: &State, cache: &ListCache) -> Reply {
    let (key, range_end) = KeyRange::prefix("service/".into()).into_wire();
    let request = pb::RangeRequest {
        key,
        range_end,
        ..Default::default()
    };
    state
        .range_through(cache, &Caller::Server, &request)
        .unwrap()
}

/// Reads a body as the server does: by reference where it can, and otherwise by copying.
fn read_in_chunks(mut body: Body, chunk_bytes: usize) -> Bytes {
    let mut bytes = BytesMut::new();
    while !body.is_empty() {
        match body.take_block(chunk_bytes) {
            Some(block) => bytes.extend_from_slice(&block),
            None => body.write_next(&mut bytes, chunk_bytes),
        }
    }
    bytes.freeze()
}

#[test]
fn a_service_of_ten_thousand_stays_cached_while_it_changes() {
    let (mut store, cache) = (Store::default(), ListCache::new(96 << 20));
    (0..10_000).for_each(|number| register(&mut store, 2 * number, vec![1; 500]));
    // No single request may encode all of its 5 MB.
    assert!(!list_service(&store.state, &cache).is_cheap());
    list_service(&store.state, &cache);
    for number in (1..20_000).step_by(998) {
        register(&mut store, number, vec![2; 500]);
        let reply = list_service(&store.state, &cache);
        assert!(reply.is_cheap(), "the list needed a worker");
        let body = reply.finish(&store).unwrap();
        assert!(body.held_bytes() < body.len() / 50);
    }
}

#[test]
fn a_long_list_is_exact_even_if_it_is_read_after_its_blocks_were_replaced() {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(4);
    let (mut store, cache) = (Store::default(), ListCache::new(96 << 20));
    let (mut unread, mut earlier, mut hits) = (Vec::new(), store.state.clone(), 0);
    for step in 0..200 {
        for _ in 0..if step % 40 == 0 { 1000 } else { step % 4 } {
            let value = vec![step as u8; rng.random_range(0..8000)];
            register(&mut store, rng.random_range(0..1000), value);
        }
        if step % 3 == 0 {
            let first = rng.random_range(0..1000);
            let end = first + [1, 30, 400][rng.random_range(0..3)];
            let delete = pb::DeleteRangeRequest {
                key: format!("service/{first:05}").into(),
                range_end: format!("service/{end:05}").into(),
                prev_kv: false,
            };
            store.apply(Op::DeleteRange(delete)).unwrap();
        }
        if step % 10 == 0 {
            earlier = store.state.clone();
        }
        let state = if step % 7 == 0 {
            &earlier
        } else {
            &store.state
        };
        let [cached, plain] = [&cache, &ListCache::new(0)].map(|cache| list_service(state, cache));
        let [cached, plain] = [cached, plain].map(|reply| reply.finish(&store).unwrap());
        hits += usize::from(cached.clone().take_block(1).is_some());
        unread.push((step, cached, plain));
        while !unread.is_empty() && rng.random() {
            let (step, cached, plain) = unread.remove(0);
            let cached = read_in_chunks(cached, rng.random_range(1000..200_000));
            assert!(cached == plain.into_bytes(), "the list of step {step}");
        }
    }
    assert!(hits > 150, "only {hits} lists came from the cache");
}
