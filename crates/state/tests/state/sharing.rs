//! Read-write locks, semaphores and partitions, as any node decides them from its state.

use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_state::{Assignment, Caller, Capacity, Claim, Laggards, Limits, Op, Turn, Worker};
use tidewater_wire::{
    Code, KeyRange, Status,
    operatorpb::Resource,
    pb,
    sharingpb::{self, Standing, Standing::*},
};

use crate::{
    store::{Store, put, txn},
    tenants,
};

fn claim(key: &str, token: i64, lease: i64) -> Result<Claim, Status> {
    let key = key.to_owned().into();
    Claim::try_from(sharingpb::Claim { key, token, lease })
}

fn deletion(key: impl Into<Bytes>) -> Op {
    Op::DeleteRange(pb::DeleteRangeRequest {
        key: key.into(),
        ..Default::default()
    })
}

fn revocation(id: i64) -> Op {
    Op::LeaseRevoke(pb::LeaseRevokeRequest { id })
}

/// The name `job`, whose keys get the leases 1, 2 and so on.
#[derive(Default)]
struct Name {
    store: Store,
    leases: i64,
    nonce: u64,
}

impl Name {
    fn apply(&mut self, op: Op) -> i64 {
        self.store.apply(op).unwrap().revision.0
    }

    fn put_leased(&mut self, key: &str) -> i64 {
        self.leases += 1;
        self.store.grant(self.leases, 60).unwrap();
        self.apply(Op::Put(put(key, "", self.leases)))
    }

    fn claim(&mut self, kind: &str) -> Claim {
        let key = format!("job/{:x}-0+{kind}", self.leases + 1);
        claim(&key, self.put_leased(&key), self.leases).unwrap()
    }

    fn worker(&mut self, count: u32) -> Worker {
        Worker::new(self.claim(&format!("partitions={count}")), Bytes::new()).unwrap()
    }

    fn turn(&self, claim: &Claim) -> Result<Turn, Status> {
        claim.turn(&self.store.state, &Caller::Anonymous)
    }

    fn standings<const N: usize>(&self, claims: [&Claim; N]) -> [Standing; N] {
        claims.map(|claim| self.turn(claim).unwrap().standing())
    }

    fn assignment(&self, worker: &Worker) -> Assignment {
        let capacity = Capacity {
            own_terms: self.store.terms,
            shared_quota_bytes: self.store.terms.quota_bytes,
        };
        (worker.assignment(&self.store.state, &Caller::Anonymous, capacity)).unwrap()
    }

    /// The writes that the worker and its node would make now.
    fn steps(&mut self, worker: &Worker) -> Vec<Op> {
        let Assignment {
            partitions, due, ..
        } = self.assignment(worker);
        self.nonce += 1;
        let take = (!due.is_empty()).then(|| worker.take(&due, self.nonce, &Limits::default()));
        let surplus = partitions.into_iter().filter(|it| it.should_release);
        surplus.map(|it| deletion(it.key)).chain(take).collect()
    }

    /// Lets all workers act at once until none has more to do. Returns how many partitions were released.
    fn settle(&mut self, workers: &[Worker]) -> usize {
        let mut released = 0;
        for _ in 0..10 {
            let steps: Vec<Op> = workers.iter().flat_map(|it| self.steps(it)).collect();
            if steps.is_empty() {
                return released;
            }
            for step in steps {
                released += usize::from(matches!(step, Op::DeleteRange(_)));
                self.apply(step);
            }
        }
        panic!("the workers did not settle");
    }

    #[track_caller]
    fn assert_even(&self, workers: &[Worker], count: u32) {
        let owned: Vec<_> = workers
            .iter()
            .map(|it| self.assignment(it).partitions)
            .collect();
        let even = count as usize / workers.len();
        assert!(
            owned
                .iter()
                .all(|own| [even, even + 1].contains(&own.len()))
        );
        let mut numbers: Vec<u32> = owned.iter().flatten().map(|it| it.number).collect();
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..count));
    }
}

#[test]
fn readers_hold_together_and_queue_behind_a_waiting_writer() {
    let mut name = Name::default();
    let (first, second) = (name.claim("shared"), name.claim("shared"));
    name.put_leased("job/3");
    let late = name.claim("shared");
    assert_eq!(
        name.standings([&first, &second, &late]),
        [Holding, Holding, Waiting]
    );
    name.apply(revocation(1));
    name.apply(revocation(2));
    assert_eq!(name.standings([&first, &late]), [Gone, Waiting]);
    name.apply(revocation(3));
    assert_eq!(name.standings([&late]), [Holding]);
}

#[test]
fn any_holders_release_admits_the_oldest_waiter() {
    let mut name = Name::default();
    let claims = [(); 4].map(|()| name.claim("limit=2"));
    assert_eq!(
        name.standings(claims.each_ref()),
        [Holding, Holding, Waiting, Waiting]
    );
    assert!(matches!(
        name.turn(&claims[3]),
        Ok(Turn::Waiting { deletions: 2, .. })
    ));
    name.apply(revocation(2));
    assert_eq!(
        name.standings(claims.each_ref()),
        [Holding, Gone, Holding, Waiting]
    );
}

#[test]
fn a_claim_is_given_up_only_while_it_still_waits() {
    for (kind, ahead) in [
        ("limit=2", ["limit=2"; 2]),
        ("shared", ["shared", "limit=1"]),
    ] {
        let mut name = Name::default();
        _ = ahead.map(|kind| name.claim(kind));
        let last = name.claim(kind);
        let deletion = last.give_up(&name.store.state, &Limits::default());
        let in_time = name.store.clone();
        name.apply(revocation(2));
        name.apply(deletion.clone());
        assert_eq!(name.turn(&last), Ok(Turn::Holding));

        name.store = in_time;
        name.apply(deletion);
        assert_eq!(name.turn(&last), Ok(Turn::Gone));
    }
}

#[test]
fn tries_that_give_up_together_do_not_fail_each_other() {
    let mut name = Name::default();
    let claims = [(); 6].map(|()| name.claim("limit=2"));
    let give_up = |it: &Claim| it.give_up(&name.store.state, &Limits::default());
    for deletion in Vec::from_iter(claims[2..].iter().map(give_up)) {
        name.apply(deletion);
    }
    let expected = [Holding, Holding, Gone, Gone, Gone, Gone];
    assert_eq!(name.standings(claims.each_ref()), expected);
}

#[test]
fn only_the_caller_that_disagrees_is_refused() {
    let mut name = Name::default();
    let [_, wrong, right] = ["limit=5", "limit=9", "limit=5"].map(|kind| name.claim(kind));
    let refusal = name.turn(&wrong).unwrap_err();
    assert_eq!(refusal.code, Code::FailedPrecondition);
    assert!(
        refusal
            .message
            .contains(r#""job" is in use with limit=5, not limit=9"#)
    );
    assert_eq!(name.standings([&right]), [Waiting]);
    name.apply(revocation(2));
    assert_eq!(name.standings([&right]), [Holding]);
}

#[test]
fn other_kinds_and_nested_names_exclude_a_claim() {
    for ahead in [
        "job/1+limit=5",
        "job/1+partitions=5",
        "job/inner/1+shared",
        "job/1+later",
    ] {
        let mut name = Name::default();
        name.put_leased(ahead);
        let reader = name.claim("shared");
        assert_eq!(name.standings([&reader]), [Waiting], "behind {ahead}");
    }
}

#[test]
fn a_claim_that_shares_its_token_or_has_changed_its_lease_is_gone() {
    let mut name = Name::default();
    let moved = name.claim("shared");
    name.put_leased("job/1-0+shared");
    let puts = ["job/a+limit=1", "job/b+limit=1"]
        .map(|key| pb::request_op::Request::RequestPut(put(key, "", 1)));
    let tied = claim("job/a+limit=1", name.apply(Op::Txn(txn(puts, []))), 1).unwrap();
    assert_eq!(name.standings([&moved, &tied]), [Gone, Gone]);
}

#[test]
fn a_key_without_a_lease_fails_a_claim_unless_it_is_under_a_partition() {
    let mut name = Name::default();
    name.apply(Op::Put(put("job/1/offset", "", 0)));
    let workers = [name.worker(4)];
    name.settle(&workers);
    name.assert_even(&workers, 4);
    let reader = name.claim("shared");
    assert!(
        name.turn(&reader)
            .unwrap_err()
            .message
            .contains("has no lease")
    );
}

#[test]
fn malformed_claims_are_refused() {
    let kinds = [
        "",
        "shared=1",
        "limit",
        "limit=0",
        "limit=05",
        "limit=+5",
        "limit=4294967296",
        "partitions=4097",
    ];
    let keys = kinds.map(|kind| format!("job/1+{kind}"));
    let long = format!("job/{}+shared", "1".repeat(1024));
    for key in keys
        .iter()
        .map(String::as_str)
        .chain(["", "1+shared", "job/1", &long])
    {
        assert_eq!(
            claim(key, 2, 1).unwrap_err().code,
            Code::InvalidArgument,
            "{key}"
        );
    }
    assert!(claim("job/1+shared", 0, 1).is_err() && claim("job/1+shared", 2, 0).is_err());
    let worker = |key, bytes| Worker::new(claim(key, 2, 1).unwrap(), vec![0; bytes].into());
    assert!(worker("job/1+shared", 0).is_err() && worker("job/1+partitions=1", 1025).is_err());
}

#[test]
fn the_largest_batch_is_a_valid_transaction() {
    let key = format!("{}/1+partitions=4096", "n".repeat(1000));
    let worker = Worker::new(claim(&key, 2, 1).unwrap(), vec![0; 1024].into()).unwrap();
    for max_txn_ops in [3, 64, 128] {
        let limits = Limits {
            max_txn_ops,
            ..Limits::default()
        };
        let take = worker.take(&Vec::from_iter(0..4096), u64::MAX, &limits);
        assert_eq!(tidewater_state::validate(&take, &limits), Ok(()));
    }
}

#[test]
fn only_a_newcomers_share_or_a_leavers_share_moves() {
    let (mut name, mut workers) = (Name::default(), Vec::new());
    for size in 1..=12 {
        workers.push(name.worker(100));
        assert_eq!(
            name.settle(&workers),
            if size == 1 { 0 } else { 100 / size }
        );
        name.assert_even(&workers, 100);
    }
    for lease in 1..12 {
        workers.remove(0);
        name.apply(revocation(lease));
        assert_eq!(name.settle(&workers), 0);
        name.assert_even(&workers, 100);
    }
}

#[test]
fn a_new_count_waits_for_the_last_partition_of_the_old() {
    let mut name = Name::default();
    let old = [name.worker(4)];
    let late = name.steps(&old[0]).remove(0);
    name.settle(&old);
    name.apply(deletion("job/1-0+partitions=4"));
    let new = [name.worker(8)];
    assert_eq!(name.assignment(&new[0]).standing, Waiting);
    assert_eq!(name.assignment(&old[0]).standing, Gone);
    assert_eq!(name.settle(&old), 4);
    name.apply(late);
    name.settle(&new);
    name.assert_even(&new, 8);
}

#[test]
fn the_partitions_of_a_nested_name_recall_nothing() {
    let mut name = Name::default();
    let workers = [name.worker(8)];
    name.settle(&workers);
    name.put_leased("job/2024/0/2-0+of=4.1");
    assert_eq!(name.settle(&workers), 0);
    name.assert_even(&workers, 8);
}

#[test]
fn a_plain_lock_keeps_a_partition_from_the_workers() {
    let mut name = Name::default();
    name.put_leased("job/1/1");
    let worker = name.worker(3);
    assert_eq!(name.assignment(&worker).due, [0, 2]);
}

#[test]
fn no_partition_that_is_newer_than_a_waiting_lock_is_worked_on() {
    for rival in ["job/2", "job/2.7", "job/2-0+shared", "job/2-0+limit=3"] {
        let mut name = Name::default();
        let workers = [name.worker(4)];
        let under_way = name.steps(&workers[0]).remove(0);
        name.put_leased(rival);
        assert_eq!(name.assignment(&workers[0]).due, [0; 0]);
        name.apply(under_way);
        let late = name.assignment(&workers[0]).partitions;
        assert!(late.len() == 4 && late.iter().all(|it| it.should_release));
        assert_eq!(name.settle(&workers), 4);

        name.apply(deletion(rival));
        name.settle(&workers);
        name.put_leased(rival);
        assert_eq!(name.settle(&workers), 0);
        name.assert_even(&workers, 4);
    }
}

#[test]
fn keys_that_do_not_wait_for_the_whole_name_hold_up_no_worker() {
    let mut name = Name::default();
    let workers = [name.worker(4)];
    name.put_leased("job/nested/2");
    name.worker(5);
    name.apply(Op::Put(put("job/note", "", 0)));
    name.settle(&workers);
    name.assert_even(&workers, 4);
}

#[test]
fn a_worker_that_takes_nothing_is_passed_over_until_it_asks_again() {
    let mut name = Name::default();
    let workers = [name.worker(7), name.worker(7), name.worker(7)];
    let (idle, asking) = (&workers[0], &workers[1..]);
    let (mut laggards, of_name) = (Laggards::default(), claim("job/1-0+shared", 1, 1).unwrap());
    name.settle(asking);
    let lagging = name.assignment(&asking[0]);
    let caught_up = Assignment {
        lagging: Vec::new(),
        ..lagging.clone()
    };
    let mut overdue = |lagging, after| laggards.overdue(&of_name, lagging, after);
    assert_eq!(overdue(&lagging, Duration::ZERO), []);
    // One that has had nothing to take meanwhile gets the whole time again.
    assert_eq!(overdue(&caught_up, Laggards::PATIENCE / 2), []);
    assert_eq!(overdue(&lagging, Laggards::PATIENCE), []);
    let [found] = &overdue(&lagging, Laggards::PATIENCE * 2)[..] else {
        panic!("one worker should be overdue");
    };
    // Two nodes may come to the same verdict.
    name.apply(found.toggle_idleness());
    name.apply(found.toggle_idleness());
    assert_eq!(name.settle(asking), 0);
    name.assert_even(asking, 7);

    name.apply(name.assignment(idle).comeback.unwrap().toggle_idleness());
    assert_eq!(name.settle(&workers), 2);
    name.assert_even(&workers, 7);
    assert_eq!(name.assignment(idle).comeback, None);
}

#[test]
fn no_call_of_a_laggard_or_a_bystander_gives_it_more_time() {
    let mut name = Name::default();
    let claims = [(); 4].map(|()| name.claim("partitions=6"));
    let workers = (claims.clone()).map(|it| Worker::new(it, Bytes::new()).unwrap());
    let (active, refused, idle, leaving) = (0, 1, 2, 3);
    name.apply(deletion("job/4-0+partitions=6"));
    name.apply(name.assignment(&workers[active]).lagging[1].toggle_idleness());
    name.settle(&workers[..1]);
    let mut laggards = Laggards::default();
    let mut ask =
        |at: usize, now| laggards.overdue(&claims[at], &name.assignment(&workers[at]), now);
    for at in [active, refused, idle, leaving] {
        assert_eq!(ask(at, Duration::ZERO), []);
    }
    assert_eq!(ask(active, Laggards::PATIENCE).len(), 1);
}

#[test]
fn an_idle_worker_comes_back_only_when_its_share_fits() {
    let mut name = Name::default();
    let small = [name.worker(8)];
    let large = Worker::new(name.claim("partitions=8"), vec![0; 1000].into()).unwrap();
    name.apply(name.assignment(&small[0]).lagging[0].toggle_idleness());
    name.settle(&small);
    name.assert_even(&small, 8);
    for (room, fits) in [(3000, false), (6000, true)] {
        let bytes = name.store.state.live_bytes() + room;
        let limit = tenants::on_prefix("job/", Resource::Bytes, bytes);
        name.apply(tenants::set(&[limit]));
        assert_eq!(name.assignment(&large).comeback.is_some(), fits);
    }
}

/// One worker owns all 8 partitions, and another is idle.
fn name_with_an_idle_worker() -> (Name, [Worker; 2]) {
    let mut name = Name::default();
    let workers = [name.worker(8), name.worker(8)];
    name.apply(name.assignment(&workers[0]).lagging[0].toggle_idleness());
    name.settle(&workers[..1]);
    (name, workers)
}

#[test]
fn what_the_others_would_release_is_room_for_a_comeback() {
    let (mut name, workers) = name_with_an_idle_worker();
    let bytes = name.store.state.live_bytes() + 100;
    let limit = tenants::on_prefix("job/", Resource::Bytes, bytes);
    name.apply(tenants::set(&[limit]));
    name.apply(
        name.assignment(&workers[1])
            .comeback
            .unwrap()
            .toggle_idleness(),
    );
    name.settle(&workers);
    name.assert_even(&workers, 8);
}

#[test]
fn no_worker_comes_back_in_a_full_store() {
    let (mut name, [_, idle]) = name_with_an_idle_worker();
    name.store.terms.quota_bytes = name.store.state.live_bytes();
    assert_eq!(name.assignment(&idle).comeback, None);
    name.store.terms.quota_bytes *= 2;
    assert!(name.assignment(&idle).comeback.is_some());
}

#[test]
fn nothing_is_recalled_that_nobody_could_take() {
    for is_quota in [true, false] {
        let mut name = Name::default();
        let first = name.worker(8);
        name.settle(std::slice::from_ref(&first));
        let workers = [first, name.worker(8)];
        for (bytes, released) in [(1, 0), (1 << 20, 4)] {
            let limit = tenants::on_prefix("job/", Resource::Bytes, bytes);
            match is_quota {
                true => name.store.terms.quota_bytes = bytes,
                false => drop(name.apply(tenants::set(&[limit]))),
            }
            assert_eq!(name.settle(&workers), released);
        }
        name.assert_even(&workers, 8);
    }
}

#[test]
fn a_worker_in_a_full_store_takes_what_its_sessions_reserve_allows() {
    let mut name = Name::default();
    let worker = name.worker(200);
    (name.store.terms.quota_bytes, name.store.terms.reserve_bytes) = (1, 1 << 20);
    let take = name.steps(&worker).remove(0);
    name.apply(take);
    assert_eq!(name.assignment(&worker).partitions.len(), 63);
}

#[test]
fn writes_that_land_late_and_out_of_order_leave_one_owner() {
    const COUNT: u32 = 7;
    for seed in 0..100 {
        let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut name, mut delayed) = (Name::default(), Vec::new());
        let mut workers = vec![name.worker(COUNT)];
        for _ in 0..200 {
            let at = dice.random_range(0..workers.len());
            match dice.random_range(0..24) {
                0 => workers.push(name.worker(COUNT)),
                1 if at > 0 => drop(name.store.apply(revocation(at as i64 + 1))),
                2..12 => delayed.extend(name.steps(&workers[at])),
                _ if delayed.is_empty() => {}
                _ => drop(
                    name.store
                        .apply(delayed.swap_remove(dice.random_range(0..delayed.len()))),
                ),
            }
            let owners = |number| {
                name.store
                    .state
                    .count(&KeyRange::prefix(format!("job/{number}/").into()))
            };
            assert!((0..COUNT).all(|number| owners(number) <= 1), "seed {seed}");
        }
        workers.retain(|it| name.assignment(it).standing == Holding);
        name.settle(&workers);
        name.assert_even(&workers, COUNT);
    }
}
