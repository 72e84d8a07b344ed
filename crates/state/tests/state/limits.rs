//! The quota, alarms, malformed requests and lists that are too long to answer at once.

use tidewater_state::{
    Caller, Limits, MAX_TXN_DEPTH, Op, is_serializable, may_grow, validate, validate_txn,
};
use tidewater_wire::{
    Code, errors,
    pb::{self, AlarmType, alarm_request::AlarmAction, request_op::Request},
};

use crate::store::{Store, delete, put, range, txn};

fn writes(key: &str) -> Request {
    Request::RequestPut(put(key, "", 0))
}

fn deletes(key: &'static str, range_end: &'static str) -> Request {
    Request::RequestDeleteRange(delete(key, range_end))
}

#[test]
fn a_full_store_refuses_only_growth_and_recovers_unaided() {
    let mut store = Store::default();
    store.grant(1, 2).unwrap();
    store.apply(Op::Put(put("leased", "x", 1))).unwrap();
    store.apply(Op::Put(put("plain", "xx", 0))).unwrap();
    store.terms.quota_bytes = store.state.live_bytes();

    for op in [
        Op::Put(put("new", "", 0)),
        Op::Put(put("plain", "xxx", 0)),
        Op::Txn(txn([Request::RequestTxn(txn([writes("new")], []))], [])),
    ] {
        assert_eq!(store.apply(op).unwrap_err(), errors::NO_SPACE);
    }
    assert_eq!(store.grant(2, 2), Err(errors::NO_SPACE));
    store.apply(Op::Put(put("plain", "yy", 0))).unwrap();
    store
        .apply(Op::Txn(txn([deletes("plain", "")], [writes("new")])))
        .unwrap();
    store.apply(Op::Put(put("new", "", 0))).unwrap();
    assert_eq!(store.pass(3000), 1);
    store.grant(2, 2).unwrap();
}

#[test]
fn alarms_block_writes_until_disarmed() {
    for (kind, error) in [
        (AlarmType::Nospace, errors::NO_SPACE),
        (AlarmType::Corrupt, errors::CORRUPT),
    ] {
        let alarm = |action: AlarmAction| {
            Op::Alarm(pb::AlarmRequest {
                action: action.into(),
                member_id: 9,
                alarm: kind.into(),
            })
        };
        let mut store = Store::default();
        store.apply(alarm(AlarmAction::Activate)).unwrap();
        store.apply(alarm(AlarmAction::Activate)).unwrap();
        assert_eq!(store.state.alarms().len(), 1);
        assert_eq!(store.apply(Op::Put(put("a", "", 0))).unwrap_err(), error);
        store.apply(alarm(AlarmAction::Deactivate)).unwrap();
        store.apply(Op::Put(put("a", "", 0))).unwrap();
    }
}

#[test]
fn no_key_may_change_twice_in_one_transaction() {
    let nested = |success, failure| Request::RequestTxn(txn([success], [failure]));
    let check = |branch: [Request; 2]| validate_txn(&txn([], branch), &Limits::default());
    for clash in [
        [writes("a"), writes("a")],
        [writes("b"), deletes("a", "c")],
        [deletes("a", "\0"), writes("b")],
        [
            nested(writes("x"), writes("a")),
            nested(deletes("a", ""), writes("y")),
        ],
        [nested(writes("a"), deletes("a", "c")), writes("b")],
    ] {
        assert_eq!(check(clash), Err(errors::DUPLICATE_KEY));
    }
    for fine in [
        [deletes("a", "c"), deletes("b", "d")],
        [writes("c"), deletes("a", "c")],
        [nested(writes("a"), deletes("a", "c")), writes("c")],
        [
            nested(writes("a"), writes("a")),
            nested(writes("b"), deletes("b", "")),
        ],
    ] {
        assert_eq!(check(fine), Ok(()));
    }
}

/// To test each put against each deletion would take many minutes.
#[test]
fn a_long_transaction_of_deletions_and_puts_is_checked_without_pairing_them() {
    const EACH: usize = 300_000;
    let limits = Limits {
        max_txn_ops: usize::MAX,
        max_request_bytes: usize::MAX,
    };
    let deletions = (0..EACH).map(|number| deletes(format!("{number}d").leak(), ""));
    let puts = (0..EACH).map(|number| writes(&format!("{number}p")));
    let mut long = txn(deletions.chain(puts), []);
    assert_eq!(validate_txn(&long, &limits), Ok(()));
    long.success.extend(txn([writes("77d")], []).success);
    assert_eq!(validate_txn(&long, &limits), Err(errors::DUPLICATE_KEY));
}

#[test]
fn oversized_requests_are_refused() {
    let limits = Limits::default();
    let many = |count| (0..count).map(|number: usize| writes(&number.to_string()));
    assert_eq!(validate_txn(&txn(many(128), []), &limits), Ok(()));
    assert_eq!(
        validate_txn(&txn(many(129), []), &limits),
        Err(errors::TOO_MANY_OPS)
    );
    let shared = txn([Request::RequestTxn(txn(many(128), []))], []);
    assert_eq!(validate_txn(&shared, &limits), Err(errors::TOO_MANY_OPS));

    let deep = (0..MAX_TXN_DEPTH).fold(txn([], []), |inner, _| {
        txn([Request::RequestTxn(inner)], [])
    });
    assert_eq!(
        validate_txn(&deep, &limits).unwrap_err().code,
        Code::InvalidArgument
    );

    let large = Op::Put(put("a", &"x".repeat(limits.max_request_bytes), 0));
    assert_eq!(validate(&large, &limits), Err(errors::REQUEST_TOO_LARGE));
    assert_eq!(
        validate(&Op::Put(put("", "", 0)), &limits),
        Err(errors::EMPTY_KEY)
    );
}

#[test]
fn a_transaction_is_stale_only_on_request() {
    let read = |serializable| {
        Request::RequestRange(pb::RangeRequest {
            serializable,
            ..range("a", "")
        })
    };
    assert!(is_serializable(&txn([read(true)], [])));
    assert!(!is_serializable(&txn([read(true)], [read(false)])));
    assert!(!is_serializable(&txn([], [])));
}

#[test]
fn a_long_list_keeps_its_revision_and_streams_in_whole_records() {
    const KEYS: usize = 3000;
    let mut store = Store::default();
    for number in 0..KEYS {
        store
            .apply(Op::Put(put(&format!("k{number:04}"), &"v".repeat(100), 0)))
            .unwrap();
    }
    let list = |request| store.state.range(&Caller::Anonymous, &request).unwrap();
    assert!(
        list(pb::RangeRequest {
            limit: 500,
            ..range("k", "l")
        })
        .is_cheap()
    );
    let reply = list(range("k", "l"));
    assert!(!reply.is_cheap());
    store.apply(Op::DeleteRange(delete("k", "l"))).unwrap();

    let last: pb::RangeResponse = reply.finish(&store).unwrap().decode().unwrap();
    let kvs = last.kvs;
    assert_eq!((kvs.len(), last.count), (KEYS, KEYS as i64));
    assert!(kvs.is_sorted_by(|a, b| a.key < b.key));
}

#[test]
fn the_pages_of_a_listing_make_the_list_whatever_changes_between_them() {
    let name = |number: usize| format!("k{:03}", number % 300);
    for (limit, keys_only, age) in [
        (0, false, 0),
        (0, true, 0),
        (0, false, 50),
        (57, false, 0),
        (300, false, 0),
    ] {
        for page_bytes in [1, 1000, 1 << 20] {
            let mut store = Store::default();
            for number in 0..300 {
                let write = put(&name(number * 7), &"v".repeat(number), 0);
                store.apply(Op::Put(write)).unwrap();
            }
            let request = pb::RangeRequest {
                limit,
                keys_only,
                revision: if age == 0 {
                    0
                } else {
                    store.state.revision().0 - age
                },
                ..range("k", "l")
            };
            let caller = &Caller::Anonymous;
            let whole: pb::RangeResponse =
                store.decode(store.state.range(caller, &request).unwrap());
            let mut rest = Some(store.state.listing(caller, &request).unwrap());
            let mut merged = pb::RangeResponse::default();
            while let Some(listing) = rest {
                let turn = merged.kvs.len();
                let gone = pb::DeleteRangeRequest {
                    key: name(turn * 11).into(),
                    ..Default::default()
                };
                store.apply(Op::DeleteRange(gone)).unwrap();
                for key in [name(turn * 13), name(turn * 17) + "new"] {
                    store.apply(Op::Put(put(&key, "later", 0))).unwrap();
                }
                let unread = store.state.next_page(caller, &listing).unwrap();
                let page = unread.read(page_bytes, &store).unwrap();
                assert!(page.body.len() < page_bytes + 400);
                prost::Message::merge(&mut merged, page.body.into_bytes()).unwrap();
                rest = page.rest;
            }
            assert_eq!(merged, whole);
        }
    }
}

#[test]
fn one_transaction_cannot_scan_the_store_over_and_over() {
    let mut store = Store::default();
    for number in 0..2000 {
        store
            .apply(Op::Put(put(&format!("k{number}"), "", 0)))
            .unwrap();
    }
    let compare = pb::Compare {
        result: pb::compare::CompareResult::Greater.into(),
        key: "k".into(),
        range_end: "l".into(),
        ..Default::default()
    };
    let comparing = pb::TxnRequest {
        compare: vec![compare; 64],
        ..txn([writes("new")], [])
    };
    let reading = |request| txn(vec![Request::RequestRange(request); 64], []);
    let nested = |inner| Op::Txn(txn(vec![Request::RequestTxn(inner); 64], []));
    let mut comparing_only = comparing.clone();
    comparing_only.success.clear();

    for inner in [comparing_only, reading(range("k", "l"))] {
        let op = nested(inner);
        validate(&op, &Limits::default()).unwrap();
        let refusal = store.apply(op).unwrap_err();
        assert!(refusal.message.contains("too many keys"), "{refusal}");
    }
    let page = pb::RangeRequest {
        limit: 10,
        ..range("k", "l")
    };
    store.apply(nested(reading(page))).unwrap();
    assert!(store.apply(Op::Txn(comparing)).unwrap().succeeded());
}

#[test]
fn a_transaction_that_only_deletes_does_not_count_as_growth() {
    let deleting = txn([deletes("a", "")], [Request::RequestRange(range("a", ""))]);
    assert!(!may_grow(&Op::Txn(deleting)));
    let nested_put = Request::RequestTxn(txn([], [writes("b")]));
    assert!(may_grow(&Op::Txn(txn([deletes("a", "")], [nested_put]))));
}

#[test]
fn a_search_by_age_is_left_for_later_if_names_say_nothing_of_ages() {
    const KEYS: i64 = 50_021;
    for (stride, is_cheap) in [(1, true), (7919, false)] {
        let mut store = Store::default();
        let first = store.state.revision().0 + 1;
        for number in 0..KEYS {
            let key = format!("k{:05}", number * stride % KEYS);
            store.apply(Op::Put(put(&key, "", 0))).unwrap();
        }
        let last_before = pb::RangeRequest {
            limit: 1,
            sort_target: pb::range_request::SortTarget::Create.into(),
            sort_order: pb::range_request::SortOrder::Descend.into(),
            max_create_revision: first + KEYS / 2,
            ..range("k", "l")
        };
        let reply = store.state.range(&Caller::Anonymous, &last_before).unwrap();
        assert_eq!(reply.is_cheap(), is_cheap);
        let found: pb::RangeResponse = reply.finish(&store).unwrap().decode().unwrap();
        assert_eq!(found.kvs[0].create_revision, first + KEYS / 2);
        assert_eq!((found.kvs.len(), found.more, found.count), (1, true, KEYS));
    }
}
