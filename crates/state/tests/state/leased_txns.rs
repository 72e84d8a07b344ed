//! A grant and a transaction as one command.

use tidewater_state::{Builder, Caller, JOIN_SUPERSEDED, Op, Reply, Rules, fill_in_grant, has};
use tidewater_wire::{
    LeaseId, Status,
    attach::{Join, OF_THE_GRANT},
    authpb::permission::Type,
    errors,
    operatorpb::Resource,
    pb::{
        self,
        compare::{CompareResult, TargetUnion},
        request_op::Request,
    },
};

use crate::{
    access::{add_user, permit, secured},
    store::{Store, put, range, reload, txn},
    tenants::{grant, on_user, revoke, set},
};

/// As the libraries put each key: unless it is newer than the grant.
fn join(keys: &[&str]) -> pb::TxnRequest {
    let unless_newer = |key: &&str| {
        let put = put(key, "here", OF_THE_GRANT);
        let is_older = pb::Compare {
            result: CompareResult::Less.into(),
            ..has(put.key.clone(), TargetUnion::ModRevision(OF_THE_GRANT))
        };
        let read = Request::RequestRange(range("m", "n"));
        Request::RequestTxn(pb::TxnRequest {
            compare: vec![is_older],
            ..txn([Request::RequestPut(put), read.clone()], [read])
        })
    };
    txn(keys.iter().map(unless_newer), [])
}

fn at_once(txn: pb::TxnRequest) -> Op {
    let join = Join {
        ttl: 1,
        txn: Some(txn),
        ..Join::default()
    };
    Op::LeasedTxn(Box::new(join.into()))
}

/// An attempt to put `m1`, and to stand as `m7` unless it does.
fn attempt(attempt: u32) -> Op {
    let (mut request, candidacy) = (join(&["m1"]), put("m7", "", OF_THE_GRANT));
    let stand = pb::TxnRequest {
        compare: vec![has("m7".into(), TargetUnion::CreateRevision(0))],
        ..txn([Request::RequestPut(candidacy)], [])
    };
    (request.success).extend(txn([Request::RequestTxn(stand)], []).success);
    let join = Join {
        ttl: 2,
        txn: Some(request),
        id: 7,
        attempt,
        witnesses: Vec::from_iter((attempt > 0).then(|| "m7".into())),
    };
    Op::LeasedTxn(Box::new(join.into()))
}

fn lease_of(reply: Result<Reply, Status>) -> i64 {
    reply.unwrap().granted().unwrap().lease
}

fn limited() -> (Store, Caller) {
    let (mut store, _) = secured();
    store.terms.rules = Rules::Format7;
    (1..=2).for_each(|lease| drop(store.apply(revoke(lease))));
    let bob = add_user(&mut store, "bob", Some(("m", "n")));
    let read = permit("bob", Type::Readwrite, "m", "n");
    store.apply(Op::auth(read)).unwrap();
    let limits = [
        on_user("bob", Resource::Leases, 2),
        on_user("bob", Resource::Bytes, 200),
    ];
    store.apply(set(&limits)).unwrap();
    (store, bob)
}

#[test]
fn it_does_what_its_two_halves_would() {
    let (mut one, bob) = limited();
    let mut two = one.clone();
    for keys in [["m1", "m2"], ["m2", "m1"]] {
        let reply = two.apply_as(&bob, grant(0, 1)).unwrap();
        let (at, mut txn) = (reply.revision, join(&keys));
        let lease: pb::LeaseGrantResponse = two.decode(reply);
        fill_in_grant(&mut txn, LeaseId(lease.id), at);
        let expected = two.apply_as(&bob, Op::Txn(txn)).unwrap();

        let reply = one.apply_as(&bob, at_once(join(&keys))).unwrap();
        let granted = reply.granted().unwrap();
        assert_eq!(
            (granted.lease, granted.ttl, granted.revision),
            (lease.id, lease.ttl, at.0)
        );
        let responses: [pb::TxnResponse; 2] = [one.decode(reply), two.decode(expected)];
        assert_eq!(responses[0], responses[1]);
        assert_eq!(one.state.hash(), two.state.hash());
        assert_eq!(one.history, two.history);
    }
    assert_eq!((one.pass(2001), one.state.key_count()), (2, 0));
}

/// [`Store::apply_as`] checks that each refusal leaves the hash alone.
#[test]
fn a_rejected_transaction_leaves_no_lease() {
    let (mut store, bob) = limited();
    let denied = store.apply_as(&bob, at_once(join(&["m1", "z"])));
    assert_eq!(denied.unwrap_err(), errors::PERMISSION_DENIED);
    let too_much = store.apply_as(&bob, at_once(join(&["m1", "m2", "m3"])));
    let limit = on_user("bob", Resource::Bytes, 200);
    assert_eq!(too_much.unwrap_err(), limit.exceeded());
    assert_eq!(store.state.lease_count(), 0);

    // This gets the id and the deadline that were taken back.
    store.apply_as(&bob, at_once(join(&["m1"]))).unwrap();
    store.apply_as(&bob, at_once(join(&["m2"]))).unwrap();
    let too_many = store.apply_as(&bob, at_once(join(&["m1"])));
    let limit = on_user("bob", Resource::Leases, 2);
    assert_eq!(too_many.unwrap_err(), limit.exceeded());
    assert_eq!(reload(&store.state).hash(), store.state.hash());
    assert_eq!((store.pass(2001), store.state.key_count()), (2, 0));
}

#[test]
fn a_repeat_renews_the_lease_of_an_attempt_that_landed_and_keeps_its_place() {
    let (mut store, bob) = limited();
    let lease = lease_of(store.apply_as(&bob, attempt(0)));
    let candidacy = store.state.get(b"m7").cloned();
    assert_eq!(store.pass(1500), 0);

    let cy = add_user(&mut store, "cy", Some(("m7", "m8")));
    let read = permit("cy", Type::Readwrite, "m7", "m8");
    store.apply(Op::auth(read)).unwrap();
    let Op::LeasedTxn(mut theft) = attempt(1) else {
        unreachable!()
    };
    theft.txn = txn([], []);
    let refusal = store.apply_as(&cy, Op::LeasedTxn(theft)).unwrap_err();
    assert_eq!(refusal, errors::PERMISSION_DENIED);

    assert_eq!(lease_of(store.apply_as(&bob, attempt(1))), lease);
    assert_eq!((store.pass(2000), store.state.lease_count()), (0, 1));
    assert_eq!(store.state.get(b"m7").cloned(), candidacy);
    assert_eq!((store.pass(1), store.state.key_count()), (1, 0));
}

#[test]
fn a_repeat_bars_earlier_attempts_for_two_minutes_even_once_its_lease_has_ended() {
    let (mut store, bob) = limited();
    let lease = lease_of(store.apply_as(&bob, attempt(2)));
    store.apply(revoke(lease)).unwrap();
    store.state = reload(&store.state);
    for wait in [0, 120_000] {
        store.pass(wait);
        store.apply_as(&bob, at_once(txn([], []))).unwrap();
        for number in 0..=2 {
            let late = store.apply_as(&bob, attempt(number));
            assert_eq!(late.unwrap_err(), JOIN_SUPERSEDED);
        }
    }
    store.pass(3000);
    store.apply_as(&bob, at_once(txn([], []))).unwrap();
    store.apply_as(&bob, attempt(0)).unwrap();
}

/// Whoever may read an election can learn the ids of its joins.
#[test]
fn a_repeat_bars_no_other_users_join() {
    let (mut store, bob) = limited();
    let lease = lease_of(store.apply_as(&bob, attempt(0)));
    let cy = add_user(&mut store, "cy", None);
    let Op::LeasedTxn(mut bar) = attempt(u32::MAX) else {
        unreachable!()
    };
    (bar.txn, bar.witnesses) = (txn([], []), Vec::new());
    store.apply_as(&cy, Op::LeasedTxn(bar)).unwrap();
    assert_eq!(lease_of(store.apply_as(&bob, attempt(1))), lease);
}

#[test]
fn a_restore_waits_out_the_ttl_of_a_candidacy_that_has_ended() {
    let mut store = Store::default();
    let lease = lease_of(store.apply(attempt(0)));
    store.apply(revoke(lease)).unwrap();
    assert_eq!(Builder::from(store.state).longest_ttl(), 2);
}
