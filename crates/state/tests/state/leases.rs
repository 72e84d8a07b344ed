//! Deadlines, ids, and the queues that locks are made of.

use std::time::Duration;

use tidewater_state::{Caller, Command, GRANT_LAPSED, MAX_TTL, Op, Proposal, State, Sweep, Terms};
use tidewater_wire::{LeaseId, Revision, errors, pb, pb::request_op::Request};

use crate::store::{Store, delete, put, range, reload, txn};

fn with_slack(slack: Duration) -> Terms {
    Terms {
        slack,
        ..Terms::default()
    }
}

#[test]
fn a_lease_lasts_its_ttl_and_slack_and_no_longer() {
    let mut store = Store::default();
    store.terms.slack = Duration::from_millis(150);
    store.grant(1, 8).unwrap();
    assert_eq!(store.pass(8150), 0);
    assert_eq!(store.pass(1), 1);
    assert_eq!(store.state.renew(LeaseId(1), Terms::default()), 0);
    assert_eq!(store.state.revision(), Revision(1), "it had no keys");
    assert!(!store.state.needs_ticks());
}

#[test]
fn a_renewal_with_less_slack_does_not_shorten_a_lease() {
    let mut store = Store::default();
    store.grant(1, 8).unwrap();
    store
        .state
        .renew(LeaseId(1), with_slack(Duration::from_secs(3)));
    store.state.renew(LeaseId(1), Terms::default());
    assert_eq!(store.pass(11_000), 0);
}

#[test]
fn the_time_until_so_much_has_ended_counts_leases_and_their_keys() {
    let mut store = Store::default();
    for lease in 1..=3 {
        store.grant(lease, 2 * lease).unwrap();
        store
            .apply(Op::Put(put(&lease.to_string(), "", lease)))
            .unwrap();
    }
    store.pass(1000);
    let millis = Duration::from_millis;
    let until = |items, within| store.state.time_until_ended(items, millis(within));
    assert_eq!(until(2, 9000), Some(millis(1001)));
    assert_eq!(until(3, 9000), Some(millis(3001)));
    assert_eq!((until(3, 3000), until(7, 9000)), (None, None));
    assert_eq!((store.pass(3000), store.pass(1)), (1, 1));
}

#[test]
fn the_time_until_a_crowd_has_ended_is_estimated_closely() {
    let (mut store, millis) = (Store::default(), Duration::from_millis);
    // In each of 200 ms, 100 leases of two keys are granted. Half of them are renewed later.
    for lease in 1..=20_000 {
        store.grant(lease, 2).unwrap();
        for name in ["a", "b"] {
            store
                .apply(Op::Put(put(&format!("{name}{lease}"), "", lease)))
                .unwrap();
        }
        store.pass((lease % 100 == 0).into());
    }
    for lease in (1..=20_000i64).filter(|lease| lease.count_ones() % 2 == 0) {
        store.state.renew(LeaseId(lease), with_slack(millis(5000)));
    }
    // The second time, the clock stands within a slot.
    for pass in [1800, 10] {
        store.pass(pass);
        for expected in [5, 20, 77, 150] {
            let time = store.state.time_until_ended(expected * 150, millis(500));
            assert!(
                time.unwrap().abs_diff(millis(expected as u64)) <= millis(3),
                "{time:?} for {expected}"
            );
        }
        assert_eq!(store.state.time_until_ended(31_000, millis(500)), None);
        let ending: Vec<_> = store.state.leases_ending_within(millis(10)).collect();
        assert!(ending.is_sorted() && ending.len().abs_diff(500) <= 1);
        assert_eq!(ending[0], (millis(1), millis(2000)));
    }
}

#[test]
fn leases_that_end_together_end_as_they_would_one_by_one() {
    let mut store = Store::default();
    for lease in 1..=500 {
        store.grant(lease, 2 + lease % 7).unwrap();
        let keys = if lease % 100 == 0 { 300 } else { lease % 6 };
        for key in (0..keys).map(|section| format!("/{section}/{}", lease * 7919 % 1000)) {
            store.apply(Op::Put(put(&key, "", lease))).unwrap();
        }
    }
    let mut together = store.clone();
    let ended = store.pass(6500);
    together.state.advance_clock(Duration::from_millis(6500));
    let batches = std::iter::repeat_with(|| {
        let mut sweep = None;
        let ended = (together.state).expire_some(&mut together.history, &mut sweep);
        (together.history).extend(sweep.iter().flat_map(Sweep::changes));
        ended
    });
    let batches: Vec<_> = batches.take_while(|ended| *ended > 0).collect();
    assert!((2..ended / 2).contains(&batches.len()) && ended < 500);
    assert_eq!(batches.iter().sum::<usize>(), ended);
    assert_eq!(together.history, store.history);
    assert_eq!(together.state.hash(), store.state.hash());
}

#[test]
fn a_large_lease_ends_in_one_piece_as_if_its_keys_were_deleted() {
    let mut store = Store::default();
    store.grant(1, 2).unwrap();
    store.grant(2, 9).unwrap();
    for number in 0..6000 {
        let key = format!("/{:04}", number * 7919 % 6000);
        let lease = [1, 1, 2, 0][number / 5 % 4];
        store.apply(Op::Put(put(&key, "v", lease))).unwrap();
    }
    let revision = store.state.revision().next();
    let all = |state: &State| state.records_from(0).cloned().collect::<Vec<_>>();
    let (gone, kept): (Vec<_>, Vec<_>) =
        (all(&store.state).into_iter()).partition(|record| record.lease() == LeaseId(1));
    store.state.advance_clock(Duration::from_secs(3));
    for is_revoked in [false, true] {
        let (mut state, mut changes, mut sweep) = (store.state.clone(), Vec::new(), None);
        if is_revoked {
            let command = Command {
                caller: Caller::Server,
                op: Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 1 }),
            };
            let reply = state.apply_or_sweep(command, store.terms, true, &mut changes, &mut sweep);
            assert_eq!(reply.unwrap().revision, revision);
        } else {
            assert_eq!(state.expire_some(&mut changes, &mut sweep), 1);
        }
        let sweep = sweep.expect("no tombstone is made yet");
        assert_eq!((sweep.revision, state.revision()), (revision, revision));
        assert!(changes.is_empty() && sweep.removed == gone && all(&state) == kept);
        assert_eq!(sweep.bytes, 3000 * (5 + 1 + 64));
        let reloaded = reload(&state);
        assert_eq!(reloaded.hash(), state.hash());
        assert_eq!(reloaded.live_bytes(), state.live_bytes());
    }
}

#[test]
fn a_large_deletion_takes_its_keys_and_no_others_from_their_leases() {
    let mut store = Store::default();
    for lease in 1..=3 {
        store.grant(lease, 2).unwrap();
    }
    for number in 0..6000 {
        let key = format!("/{number:04}");
        store.apply(Op::Put(put(&key, "v", number % 4))).unwrap();
    }
    store
        .apply(Op::DeleteRange(delete("/1000", "/5000")))
        .unwrap();
    let reloaded = reload(&store.state);
    assert_eq!(reloaded.hash(), store.state.hash());
    assert_eq!(reloaded.live_bytes(), store.state.live_bytes());

    store.apply(Op::Put(put("/1001", "again", 0))).unwrap();
    assert_eq!(store.pass(3000), 3);
    assert_eq!(store.state.key_count(), 2000 / 4 + 1);
    assert!(store.state.get(b"/1001").is_some());
}

#[test]
fn each_expiry_is_one_revision_in_key_order() {
    let mut store = Store::default();
    store.grant(1, 3).unwrap();
    store.grant(2, 2).unwrap();
    for (key, lease) in [("c", 1), ("a", 1), ("b", 2), ("moved", 1), ("moved", 0)] {
        store.apply(Op::Put(put(key, "", lease))).unwrap();
    }
    store.history.clear();
    assert_eq!(store.pass(5000), 2);
    let deleted = store
        .history
        .iter()
        .map(|change| (change.record.key(), change.record.mod_revision().0));
    assert_eq!(
        deleted.collect::<Vec<_>>(),
        [(&b"b"[..], 7), (b"a", 8), (b"c", 8)]
    );
}

#[test]
fn ttls_are_bounded_and_reported_without_slack() {
    let mut store = Store::default();
    store.terms.slack = Duration::from_secs(5);
    assert_eq!(store.grant(1, -7).unwrap().ttl, 2);
    assert_eq!(store.grant(2, MAX_TTL).unwrap().ttl, MAX_TTL);
    assert_eq!(
        store.grant(3, MAX_TTL + 1),
        Err(errors::LEASE_TTL_TOO_LARGE)
    );
    let ttl = |id| {
        let request = pb::LeaseTimeToLiveRequest { id, keys: true };
        let reply = store
            .state
            .time_to_live(&Caller::Anonymous, &request)
            .unwrap();
        store.decode::<pb::LeaseTimeToLiveResponse>(reply).ttl
    };
    assert_eq!((ttl(1), ttl(3)), (2, -1));
}

#[test]
fn picked_ids_are_never_reused() {
    let mut store = Store::default();
    let first = store.grant(0, 2).unwrap().id;
    store.pass(3000);
    store.state = reload(&store.state);
    store.grant(first + 1, 2).unwrap();
    assert_eq!(store.grant(0, 2).unwrap().id, first + 2);

    let mut other = Store {
        state: State::new(7),
        ..Store::default()
    };
    assert!(other.grant(0, 2).unwrap().id.abs_diff(first) >= 1 << 32);
}

#[test]
fn a_long_shuffled_queue_is_searched_without_a_snapshot() {
    const WAITERS: i64 = 5000;
    let name = |place: i64| format!("lock/{:x}", place * 2_654_435_761 % (1 << 32));
    let mut store = Store::default();
    store
        .apply(Op::Put(put("lock", "outside the prefix", 0)))
        .unwrap();
    for place in 0..WAITERS {
        store.apply(Op::Put(put(&name(place), "", 0))).unwrap();
    }
    let first = store.state.oldest(b"lock/").unwrap();
    assert_eq!(first.key(), name(0).as_bytes());
    assert_eq!(
        store.state.newest_before(b"lock/", first.create_revision()),
        None
    );
    for place in (1..WAITERS).step_by(97) {
        let mine = first.create_revision().0 + place;
        let before = store.state.newest_before(b"lock/", Revision(mine)).unwrap();
        assert_eq!(before.key(), name(place - 1).as_bytes());

        let recipe = pb::RangeRequest {
            limit: 1,
            sort_target: pb::range_request::SortTarget::Create.into(),
            sort_order: pb::range_request::SortOrder::Descend.into(),
            max_create_revision: mine - 1,
            ..range("lock/", "lock0")
        };
        let reply = store.state.range(&Caller::Anonymous, &recipe).unwrap();
        assert!(reply.is_cheap());
        let found: pb::RangeResponse = store.decode(reply);
        assert_eq!(
            (&found.kvs[0].key[..], found.count, found.more),
            (before.key(), WAITERS, place > 1)
        );
    }
}

#[test]
fn a_key_that_names_its_lease_in_decimal_is_a_candidates() {
    let mut store = Store::default();
    store.grant(1234, 60).unwrap();
    for (key, value, is_candidate) in [
        ("a/1234", "v", true),
        ("b/1234", "", true),
        ("c/1235", "v", false),
    ] {
        store.apply(Op::Put(put(key, value, 1234))).unwrap();
        let (state, name) = (&store.state, &key.as_bytes()[..2]);
        let change = tidewater_state::Change {
            record: state.get(key.as_bytes()).unwrap().clone(),
            prev: None,
        };
        assert_eq!(state.creates_candidate(&change, name), is_candidate);
        assert_eq!(state.may_be_queue(name), is_candidate);
    }
    // go-zero names its registrations so too.
    assert_eq!(store.state.queues(&"".into(), 9, 9).0, []);

    let token = store.state.get(b"a/1234").unwrap().create_revision();
    let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 1234 });
    store.apply(revoke).unwrap();
    let of_a_namespace = pb::RangeRequest {
        limit: 1,
        sort_target: pb::range_request::SortTarget::Create.into(),
        sort_order: pb::range_request::SortOrder::Descend.into(),
        max_create_revision: token.0 - 1,
        ..range("a/\0", "a0")
    };
    assert_eq!(store.state.lapsed_token(&of_a_namespace), Ok(Some(token)));
}

/// The grant of `id` as a node with this state proposes it, after its way through the log.
fn chosen(store: &Store, id: i64) -> Op {
    let grant = (store.state).chosen_grant(pb::LeaseGrantRequest { id, ttl: 5 });
    let encoded = Proposal::of(Caller::Server, [grant]).encode();
    Proposal::decode(encoded).unwrap().commands.remove(0).op
}

#[test]
fn a_late_grant_does_not_bring_an_ended_lease_back() {
    let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 7 });
    for expires in [false, true] {
        let mut store = Store::default();
        let (early, unrelated) = (chosen(&store, 7), chosen(&store, 8));
        store.apply(chosen(&store, 7)).unwrap();
        let late = [early, chosen(&store, 7)];
        for grant in late.clone() {
            assert_eq!(store.apply(grant).unwrap_err(), errors::LEASE_EXISTS);
        }
        match expires {
            true => assert_eq!(store.pass(6000), 1),
            false => drop(store.apply(revoke.clone()).unwrap()),
        }
        store.state = reload(&store.state);
        for grant in late {
            assert_eq!(store.apply(grant).unwrap_err(), GRANT_LAPSED);
        }
        store.apply(unrelated).unwrap();
        // As in etcd, a client may ask for an id that has ended.
        store.apply(chosen(&store, 7)).unwrap();
    }
}

#[test]
fn a_grant_that_is_older_than_all_that_are_remembered_lapses() {
    let mut store = Store::default();
    let late = chosen(&store, 1);
    for id in 1..20_000 {
        store.apply(chosen(&store, id)).unwrap();
    }
    store.pass(6000);
    store.state = reload(&store.state);
    assert_eq!(store.apply(late).unwrap_err(), GRANT_LAPSED);
    store.apply(chosen(&store, 1)).unwrap();
}

#[test]
fn a_transactions_largest_deletion_makes_no_tombstone_yet() {
    let mut store = Store::default();
    let keys = Vec::from_iter((0..100).map(|number| format!("m{number:02}")));
    for key in keys
        .iter()
        .map(String::as_str)
        .chain(["b1", "b2", "y1", "y2"])
    {
        store.apply(Op::Put(put(key, "v", 0))).unwrap();
    }
    let steps = [
        Request::RequestPut(put("z", "v", 0)),
        Request::RequestDeleteRange(delete("b", "c")),
        Request::RequestDeleteRange(delete("m", "n")),
        Request::RequestDeleteRange(delete("y", "z")),
        Request::RequestPut(put("a", "v", 0)),
    ];
    let command = Command {
        caller: Caller::Server,
        op: Op::Txn(txn(steps, [])),
    };
    let (mut changes, mut sweep) = (Vec::new(), None);
    let reply = (store.state).apply_or_sweep(command, store.terms, true, &mut changes, &mut sweep);
    let sweep = sweep.expect("the tombstones are left to whoever needs them");
    assert_eq!(reply.unwrap().revision, sweep.revision);
    assert_eq!((changes.len(), sweep.removed.len()), (0, keys.len()));
    let swept = keys.iter().map(String::as_str);
    let in_order = (["z", "b1", "b2"].into_iter().chain(swept)).chain(["y1", "y2", "a"]);
    let changed = sweep.changes().map(|change| change.record.key().to_vec());
    assert!(changed.eq(in_order.map(str::as_bytes)));
    assert_eq!(reload(&store.state).hash(), store.state.hash());
}
