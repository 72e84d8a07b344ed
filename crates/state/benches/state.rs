//! Times the state machine on the fleet's data: `cargo bench -p tidewater-state [-- KEYS]`.

use std::{
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tidewater_state::{Caller, Chunk, Command, Op, Past, State, Terms, Undone};
use tidewater_wire::{KeyRange, LeaseId, Revision, Status, pb};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const INSTANCES: usize = 40_000;
const LOAD_THREADS: usize = 3;

struct NoPast;

impl Past for NoPast {
    fn undo(&self, _: &KeyRange, _: Revision, _: Revision, _: usize) -> Result<Undone, Status> {
        unreachable!("only the present is read")
    }

    fn growth(&self, _: &KeyRange, _: Revision, _: Revision) -> Result<i64, Status> {
        unreachable!("only the present is read")
    }
}

fn main() {
    let keys = std::env::args()
        .find_map(|arg| arg.parse().ok())
        .unwrap_or(2_000_000);
    let random = &mut SmallRng::seed_from_u64(1);
    let mut state = State::default();
    data(&mut state, keys, random);
    sessions(&mut state, random);
    checkpoint(&state);
    sweeps(&mut state);
    tenfold(&mut State::default(), random);
}

fn data(state: &mut State, keys: usize, random: &mut SmallRng) {
    let value = Bytes::from(vec![7; 1024]);
    let key = |number| format!("/data/{number:010}");
    time("create, 1 KiB, in order", keys, |number| {
        put(state, key(number), &value, 0)
    });
    println!("{:<48}{}", "resident", resident());
    let mut any_key = || key(random.random_range(0..keys));
    time("overwrite, 1 KiB, uniform", 500_000, |_| {
        put(state, any_key(), &value, 0)
    });
    time("overwrite, 1 KiB, 10,000 hot keys", 500_000, |number| {
        put(
            state,
            key(number * 7919 % 10_000 * (keys / 10_000)),
            &value,
            0,
        );
    });
    let mut snapshot = state.clone();
    time(
        "overwrite, uniform, snapshot every 1,000",
        500_000,
        |number| {
            if number % 1000 == 0 {
                snapshot = state.clone();
            }
            put(state, any_key(), &value, 0);
        },
    );
    time("get, uniform", 500_000, |_| {
        read(state, KeyRange::Key(any_key().into()), |_| {})
    });
    time("count every key", 100_000, |_| {
        read(state, KeyRange::prefix("/data/".into()), |request| {
            request.count_only = true
        });
    });
    time("state hash", 100_000, |_| _ = black_box(state.hash()));
}

fn sessions(state: &mut State, random: &mut SmallRng) {
    let value = Bytes::from(vec![7; 200]);
    let lease = |instance: usize| instance as i64 + 1;
    time("grant", INSTANCES, |instance| {
        apply(
            state,
            Op::LeaseGrant(pb::LeaseGrantRequest {
                id: lease(instance),
                ttl: 8,
            }),
        );
    });
    time("create, 200 B, leased", INSTANCES, |instance| {
        put(
            state,
            format!("/services/{}/{instance}", instance % 400),
            &value,
            lease(instance),
        );
    });
    time("list 100 keys of 200 B", 100_000, |number| {
        read(
            state,
            KeyRange::prefix(format!("/services/{}/", number % 400).into()),
            |_| {},
        );
    });
    time("the same, one prefix", 100_000, |_| {
        read(state, KeyRange::prefix("/services/7/".into()), |_| {});
    });
    for queue in ["rising", "shuffled"] {
        let first = state.revision().0 + 1;
        for instance in 0..INSTANCES {
            let id: u64 = if queue == "rising" {
                instance as u64
            } else {
                random.random()
            };
            put(
                state,
                format!("/{queue}/{id:016x}"),
                &value,
                lease(instance),
            );
        }
        for (end, place) in [
            ("front", 1),
            ("middle", INSTANCES / 2),
            ("back", INSTANCES - 1),
        ] {
            time(
                &format!("predecessor, {end} of 40,000 {queue}"),
                2000,
                |_| {
                    read(
                        state,
                        KeyRange::prefix(format!("/{queue}/").into()),
                        |request| {
                            request.limit = 1;
                            request.set_sort_target(pb::range_request::SortTarget::Create);
                            request.set_sort_order(pb::range_request::SortOrder::Descend);
                            request.max_create_revision = first + place as i64 - 1;
                        },
                    );
                },
            );
        }
    }
    time("renew", 10 * INSTANCES, |number| {
        state.advance_clock(Duration::from_millis((number % 100 == 0).into()));
        state.renew(LeaseId(lease(number * 7919 % INSTANCES)), Terms::default());
    });
    state.advance_clock(Duration::from_secs(9));
    time("expire, 3 keys", INSTANCES, |_| {
        assert!(state.expire_next(&mut Vec::new()))
    });
}

/// What every node applies in a blip of ten times the fleet, whose keys no cache holds.
fn tenfold(state: &mut State, random: &mut SmallRng) {
    let (instances, value) = (10 * INSTANCES, Bytes::from(vec![7; 200]));
    time(
        "start one of 400,000: a lease, 4 keys",
        instances,
        |number| {
            let (lease, id) = (number as i64 + 1, random.random::<u64>());
            let (service, host) = (id % 8_000, id % 120_000);
            apply(
                state,
                Op::LeaseGrant(pb::LeaseGrantRequest { id: lease, ttl: 8 }),
            );
            for key in [
                format!("/services/{service:08}/{id:016x}"),
                format!("/hosts/{host:08}/{id:016x}"),
                format!("/status/{id:016x}"),
                format!("/election/{service:08}/{lease:016x}"),
            ] {
                put(state, key, &value, lease);
            }
        },
    );
    time("renew one of 400,000", 3 * instances, |number| {
        state.advance_clock(Duration::from_millis((number % 150 == 0).into()));
        state.renew(
            LeaseId((number * 7919 % instances) as i64 + 1),
            Terms::default(),
        );
    });
    state.advance_clock(Duration::from_secs(9));
    time("expire one of 400,000", instances, |_| {
        assert!(state.expire_next(&mut Vec::new()))
    });
}

/// Single requests that touch every key, and so hold apply up.
fn sweeps(state: &mut State) {
    let (key, range_end) = KeyRange::prefix("/data/".into()).into_wire();
    let mut compare = pb::Compare {
        key: key.clone(),
        range_end: range_end.clone(),
        ..Default::default()
    };
    compare.set_result(pb::compare::CompareResult::Greater);
    let txn = pb::TxnRequest {
        compare: vec![compare],
        ..Default::default()
    };
    time("compare every key", 1, |_| {
        apply(state, Op::Txn(txn.clone()))
    });
    let delete = pb::DeleteRangeRequest {
        key,
        range_end,
        prev_kv: false,
    };
    time("delete every key", 1, |_| {
        apply(state, Op::DeleteRange(delete.clone()))
    });
}

fn checkpoint(state: &State) {
    let mut chunks = Vec::new();
    time("encode a checkpoint", 1, |_| {
        chunks.extend(state.clone().into_chunks())
    });
    // The old state stays alive, so that the first load pays for fresh pages as it does at start-up.
    for pages in ["fresh", "reused"] {
        let mut loaded = None;
        time(
            &format!("load it on 3 threads into {pages} pages"),
            1,
            |_| {
                let decode = |share: &[Vec<u8>]| -> Vec<_> {
                    share
                        .iter()
                        .map(|chunk| Chunk::decode(chunk).unwrap())
                        .collect()
                };
                loaded = thread::scope(|scope| {
                    let shares = chunks.chunks(chunks.len().div_ceil(LOAD_THREADS));
                    let threads: Vec<_> = shares
                        .map(|share| scope.spawn(move || decode(share)))
                        .collect();
                    State::from_chunks(
                        threads
                            .into_iter()
                            .flat_map(|thread| thread.join().unwrap()),
                    )
                    .ok()
                });
            },
        );
        assert_eq!(loaded.unwrap().hash(), state.hash());
    }
}

fn time(what: &str, count: usize, each: impl FnMut(usize)) {
    let start = Instant::now();
    (0..count).for_each(each);
    println!("{what:<48}{:.2?}", start.elapsed() / count as u32);
}

fn apply(state: &mut State, op: Op) {
    let command = Command {
        caller: Caller::Anonymous,
        op,
    };
    state
        .apply(command, Terms::default(), true, &mut Vec::new())
        .unwrap();
}

fn put(state: &mut State, key: String, value: &Bytes, lease: i64) {
    apply(
        state,
        Op::Put(pb::PutRequest {
            key: key.into(),
            value: value.clone(),
            lease,
            ..Default::default()
        }),
    );
}

fn read(state: &State, range: KeyRange, adjust: impl FnOnce(&mut pb::RangeRequest)) {
    let (key, range_end) = range.into_wire();
    let mut request = pb::RangeRequest {
        key,
        range_end,
        ..Default::default()
    };
    adjust(&mut request);
    let reply = state.range(&Caller::Anonymous, &request).unwrap();
    let mut out = BytesMut::new();
    reply
        .finish(&NoPast)
        .unwrap()
        .write_next(&mut out, usize::MAX);
    black_box(out);
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.unwrap_or("unknown").trim().to_owned()
}
