//! The sessions' reserve, and the limits for tenants that apply enforces.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tidewater_state::{AuthOp, Builder, Caller, Credentials, LimitList, Op, Rules, State};
use tidewater_wire::{
    Code, KeyRange, errors,
    operatorpb::{
        Limit,
        Resource::{self, Bytes, Leases},
        limit::Tenant,
    },
    pb::{self, request_op::Request},
};

use crate::{
    access::{add_user, secured},
    store::{Store, delete, put, reload, txn},
};

pub fn on_prefix(prefix: &'static str, resource: Resource, max: u64) -> Limit {
    Limit {
        tenant: Some(Tenant::Prefix(prefix.into())),
        resource: resource.into(),
        max,
    }
}

pub fn on_user(user: &str, resource: Resource, max: u64) -> Limit {
    Limit {
        tenant: Some(Tenant::User(user.into())),
        ..on_prefix("", resource, max)
    }
}

pub fn set(limits: &[Limit]) -> Op {
    let limits = limits.to_vec();
    Op::auth(AuthOp::SetLimits(LimitList { limits }))
}

fn remove(limits: &[Limit]) -> Op {
    let limits = limits.to_vec();
    Op::auth(AuthOp::RemoveLimits(LimitList { limits }))
}

fn write(key: &str, value_len: usize, lease: i64) -> Op {
    Op::Put(put(key, &"x".repeat(value_len), lease))
}

fn together(puts: &[(&str, &str, i64)]) -> Op {
    let each = |&(key, value, lease)| Request::RequestPut(put(key, value, lease));
    Op::Txn(txn(puts.iter().map(each), []))
}

pub fn grant(id: i64, ttl: i64) -> Op {
    Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl })
}

pub fn revoke(id: i64) -> Op {
    Op::LeaseRevoke(pb::LeaseRevokeRequest { id })
}

fn used(state: &State) -> Vec<u64> {
    state.limit_uses().iter().map(|it| it.used).collect()
}

#[test]
fn only_sessions_go_past_the_quota_and_only_as_far_as_the_reserve() {
    let mut store = Store::default();
    store.grant(1, 3600).unwrap();
    store.terms.quota_bytes = store.state.live_bytes();
    store.terms.reserve_bytes = 20_000;
    store.grant(2, 10).unwrap();
    store.apply(write("session", 200, 2)).unwrap();
    for op in [
        write("plain", 0, 0),
        write("long-lived", 0, 1),
        write("large", 5000, 2),
        together(&[("leased", "", 2), ("plain", "", 0)]),
        grant(3, 3600),
    ] {
        assert_eq!(store.apply(op).unwrap_err(), errors::NO_SPACE);
    }

    let fits = |n: &i64| store.apply(write(&format!("many/{n}"), 0, 2)).is_ok();
    assert_eq!((0..).take_while(fits).count(), 63);
    store.grant(3, 10).unwrap();
    store.apply(write("another session", 200, 3)).unwrap();

    let refusal = (4..).find_map(|id| store.grant(id, 10).err());
    assert_eq!(refusal, Some(errors::NO_SPACE));
    let past = store.state.live_bytes() - store.terms.quota_bytes;
    assert!((19_700..=20_000).contains(&past), "{past}");
}

#[test]
fn a_prefix_stops_at_its_bytes_and_can_always_shrink() {
    let mut store = Store::default();
    store.apply(write("a/1", 33, 0)).unwrap();
    let limit = on_prefix("a/", Bytes, 200);
    store.apply(set(std::slice::from_ref(&limit))).unwrap();
    let too_much = together(&[("a/2", "", 0), ("b", "", 0), ("a/3", "", 0)]);
    for op in [write("a/2", 34, 0), too_much] {
        assert_eq!(store.apply(op).unwrap_err(), limit.exceeded());
    }
    store.apply(write("a/2", 33, 0)).unwrap();
    store.apply(write("a0", 999, 0)).unwrap();
    assert_eq!(used(&store.state), [200]);

    store.apply(set(&[on_prefix("a/", Bytes, 0)])).unwrap();
    store.apply(write("a/2", 33, 0)).unwrap();
    store.apply(write("a/2", 1, 0)).unwrap();
    store.apply(write("a/2", 2, 0)).unwrap_err();
    store.apply(Op::DeleteRange(delete("a/", "a0"))).unwrap();
    assert_eq!(used(&store.state), [0]);
    store.apply(remove(&[limit])).unwrap();
    store.apply(write("a/2", 999, 0)).unwrap();
}

#[test]
fn a_prefix_takes_keys_of_so_many_leases() {
    let (mut store, limit) = (Store::default(), on_prefix("a/", Leases, 2));
    store.apply(set(std::slice::from_ref(&limit))).unwrap();
    (1..=3).for_each(|id| drop(store.grant(id, 60)));
    store.apply(write("a/1", 0, 1)).unwrap();
    let refusal = store.apply(together(&[("a/2", "", 2), ("a/3", "", 3)]));
    assert_eq!(refusal.unwrap_err(), limit.exceeded());
    let within = [("a/2", "", 2), ("a/3", "", 2), ("a/4", "", 0), ("b", "", 3)];
    store.apply(together(&within)).unwrap();
    store.apply(write("a/5", 0, 1)).unwrap();
    store.apply(write("a/6", 0, 3)).unwrap_err();
    store.apply(revoke(1)).unwrap();
    store.apply(write("a/6", 0, 3)).unwrap();
}

#[test]
fn a_user_has_so_many_leases_through_checkpoints_and_restores() {
    let ((mut store, ann), limit) = (secured(), on_user("ann", Leases, 2));
    store.apply(set(std::slice::from_ref(&limit))).unwrap();
    store.apply_as(&ann, grant(10, 2)).unwrap();
    store.apply_as(&ann, grant(11, 60)).unwrap();
    store.state = Builder::from(reload(&store.state)).finish();
    let refusal = store.apply_as(&ann, grant(12, 60)).unwrap_err();
    assert_eq!(refusal, limit.exceeded());
    store.grant(12, 60).unwrap();
    assert_eq!(store.pass(3000), 1);
    store.apply_as(&ann, grant(13, 60)).unwrap();
    store.apply_as(&ann, revoke(11)).unwrap();
    // The id is no longer hers.
    store.grant(11, 60).unwrap();
    assert_eq!(used(&reload(&store.state)), [1]);
}

#[test]
fn a_users_bytes_are_those_that_it_may_write_and_bind_nobody_else() {
    let ((mut store, ann), limit) = (secured(), on_user("ann", Bytes, 200));
    store.apply(set(std::slice::from_ref(&limit))).unwrap();
    assert_eq!(used(&store.state), [65]);
    store.apply_as(&ann, write("b", 70, 0)).unwrap();
    let refusal = store.apply_as(&ann, write("z", 0, 0)).unwrap_err();
    assert_eq!(refusal, limit.exceeded());
    store.apply(write("z", 0, 0)).unwrap();
    assert_eq!(used(&store.state), [265]);

    let withdrawal = AuthOp::RoleRevokePermission(pb::AuthRoleRevokePermissionRequest {
        role: "one".into(),
        key: "w".into(),
        range_end: "\0".into(),
    });
    store.apply(Op::auth(withdrawal)).unwrap();
    assert_eq!(used(&store.state), [135]);
    let deletion = AuthOp::UserDelete(pb::AuthUserDeleteRequest { name: "ann".into() });
    store.apply(Op::auth(deletion)).unwrap();
    assert_eq!(reload(&store.state).limit_uses(), []);
}

#[test]
fn a_bad_change_of_limits_changes_none() {
    let ((mut store, ann), good) = (secured(), on_prefix("a", Bytes, 1));
    let named = |name: String| Limit {
        tenant: Some(Tenant::Prefix(name.into())),
        ..good.clone()
    };
    let too_many: Vec<_> = (0..1025).map(|n| named(n.to_string())).collect();
    let with_good = |bad| set(&[good.clone(), bad]);
    for (op, code) in [
        (
            with_good(on_user("ghost", Bytes, 1)),
            Code::FailedPrecondition,
        ),
        (with_good(named(String::new())), Code::InvalidArgument),
        (with_good(named("x".repeat(1025))), Code::InvalidArgument),
        (
            with_good(on_prefix("b", Resource::None, 1)),
            Code::InvalidArgument,
        ),
        (with_good(Limit::default()), Code::InvalidArgument),
        (set(&too_many), Code::FailedPrecondition),
        (remove(&too_many), Code::NotFound),
    ] {
        assert_eq!(store.apply(op).unwrap_err().code, code);
    }
    let denial = store.apply_as(&ann, set(&too_many[..1])).unwrap_err();
    assert_eq!(denial, errors::PERMISSION_DENIED);
    store
        .apply_as(&Caller::Server, set(&too_many[1..]))
        .unwrap();
}

/// A node that has just loaded a checkpoint must refuse what the others do.
#[test]
fn usage_is_always_what_a_look_at_every_key_finds() {
    const PREFIXES: [&str; 5] = ["a", "a/", "a/b/", "b/", "b/b/1"];
    let (random, mut store) = (&mut SmallRng::seed_from_u64(1), Store::default());
    let mut refusals = 0;
    for step in 0..4000 {
        let (prefix, lease) = (
            PREFIXES[random.random_range(0..5)],
            random.random_range(0..8),
        );
        let key = format!("{prefix}{}", random.random_range(0..20));
        let limit = match random.random() {
            true => on_prefix(prefix, Bytes, random.random_range(0..40_000)),
            false => on_prefix(prefix, Leases, random.random_range(0..8)),
        };
        let op = match random.random_range(0..100) {
            0..3 => set(&[limit]),
            3 => remove(&[limit]),
            4 => Op::DeleteRange(delete(prefix, "b/5")),
            5 => revoke(lease),
            6..20 => grant(lease.max(1), random.random_range(2..9)),
            // Enough keys for the lease's end to be a sweep.
            20 => {
                let each = |n| Request::RequestPut(put(&format!("{key}/{n}"), "", lease));
                Op::Txn(txn((0..130).map(each), []))
            }
            21..25 => {
                let deletion = Request::RequestDeleteRange(delete("b/", "b/3"));
                Op::Txn(txn([deletion, Request::RequestPut(put("a/", "", 0))], []))
            }
            _ => write(&key, random.random_range(0..100), lease),
        };
        refusals += usize::from(store.apply(op).is_err_and(|it| it.is_over_a_limit()));
        store.pass(30);
        store.history.clear();
        for listed in store.state.limit_uses() {
            let limit = listed.limit.unwrap();
            let range = KeyRange::prefix(limit.tenant_name().1.to_vec().into());
            let records = store.state.records(&range);
            let found = match limit.resource() {
                Bytes => records.map(|it| it.key().len() + it.value_len() + 64).sum(),
                _ => {
                    BTreeSet::from_iter(records.map(|it| it.lease().0).filter(|&id| id != 0)).len()
                }
            };
            assert_eq!(listed.used, found as u64, "{limit} at step {step}");
        }
        if step % 100 == 0 {
            assert_eq!(reload(&store.state).limit_uses(), store.state.limit_uses());
        }
    }
    assert!(refusals > 100, "{refusals}");
}

/// Whether `op` passes under the original rules, and under those of format 3.
fn passes(store: &Store, op: &Op) -> [bool; 2] {
    [Rules::Original, Rules::Format3].map(|rules| {
        let mut store = store.clone();
        store.terms.rules = rules;
        store.apply(op.clone()).is_ok()
    })
}

/// Deletes `a/old` twice over, and puts `a/new`.
fn exchange(value_len: usize, lease: i64) -> Op {
    let requests = [
        Request::RequestDeleteRange(delete("a/o", "a/p")),
        Request::RequestDeleteRange(delete("a/old", "")),
        Request::RequestPut(put("a/new", &"x".repeat(value_len), lease)),
    ];
    Op::Txn(txn(requests, []))
}

#[test]
fn what_a_transaction_deletes_makes_room_under_the_quota_and_a_limit() {
    let mut store = Store::default();
    store.apply(write("a/old", 1000, 0)).unwrap();
    let mut limited = store.clone();
    limited.apply(set(&[on_prefix("a/", Bytes, 0)])).unwrap();
    store.terms.quota_bytes = store.state.live_bytes();
    for store in [store, limited] {
        assert_eq!(passes(&store, &exchange(1000, 0)), [false, true]);
        assert_eq!(passes(&store, &exchange(1001, 0)), [false, false]);
    }
}

#[test]
fn a_prefix_at_its_leases_lets_one_take_the_place_of_another() {
    let mut store = Store::default();
    (1..=2).for_each(|id| _ = store.grant(id, 10).unwrap());
    store.apply(write("a/old", 0, 1)).unwrap();
    store.apply(set(&[on_prefix("a/", Leases, 1)])).unwrap();
    assert_eq!(passes(&store, &write("a/old", 0, 2)), [false, true]);
    assert_eq!(passes(&store, &exchange(0, 2)), [false, true]);
    let both = together(&[("a/old", "", 2), ("a/new", "", 1)]);
    assert_eq!(passes(&store, &both), [false, false]);
    store.apply(write("a/second", 0, 1)).unwrap();
    assert_eq!(passes(&store, &write("a/old", 0, 2)), [false, false]);
}

#[test]
fn a_session_of_64_keys_can_rewrite_them_under_a_full_quota() {
    let mut store = Store::default();
    store.grant(1, 10).unwrap();
    (0..64).for_each(|n| _ = store.apply(write(&format!("{n}"), 0, 1)).unwrap());
    (store.terms.quota_bytes, store.terms.reserve_bytes) = (store.state.live_bytes(), 20_000);
    assert_eq!(passes(&store, &write("0", 1, 1)), [false, true]);
    assert_eq!(passes(&store, &write("64", 1, 1)), [false, false]);
}

#[test]
fn a_new_user_is_not_charged_for_the_leases_of_a_deleted_one() {
    let used_afterwards = [Rules::Original, Rules::Format3].map(|rules| {
        let (mut store, name) = (secured().0, "batch".to_owned());
        store.terms.rules = rules;
        let add = |store: &mut Store| {
            let user = Credentials {
                name: name.clone(),
                ..Default::default()
            };
            store.apply(Op::auth(AuthOp::UserAdd(user))).unwrap();
            store.apply(set(&[on_user(&name, Leases, 2)])).unwrap();
        };
        add(&mut store);
        let batch = Caller::Certificate {
            user: "batch".into(),
        };
        store.apply_as(&batch, grant(0, 60)).unwrap();
        let user = pb::AuthUserDeleteRequest { name: name.clone() };
        store.apply(Op::auth(AuthOp::UserDelete(user))).unwrap();
        add(&mut store);
        used(&reload(&store.state))
    });
    assert_eq!(used_afterwards, [[1], [0]]);
}

#[test]
fn one_users_sessions_leave_room_for_anothers() {
    let (mut store, _) = secured();
    let [batch, app, third] =
        ["batch", "app", "third"].map(|name| add_user(&mut store, name, Some(("s", "t"))));
    store.terms.quota_bytes = store.state.live_bytes();
    store.terms.reserve_bytes = 100_000;
    store.terms.rules = Rules::Format3;
    let mut ids = 10..;
    // Returns how many sessions of 1,000 bytes start.
    let mut fill = |store: &mut Store, user: &Caller| {
        store.state = reload(&store.state);
        let starts = |id: &i64| {
            let key = write(&format!("s{id:04}"), 675, *id);
            (store.apply_as(user, grant(*id, 10))).is_ok() && store.apply_as(user, key).is_ok()
        };
        ids.by_ref().take_while(starts).count()
    };
    assert_eq!(fill(&mut store, &batch), 100);
    assert_eq!(fill(&mut store, &app), 50);
    assert_eq!(fill(&mut store, &batch), 0);
    assert_eq!(fill(&mut store, &third), 25);

    store.pass(11_000);
    assert_eq!(fill(&mut store, &app), 100);
    assert_eq!(fill(&mut store, &batch), 50);
}

#[test]
fn a_key_that_changes_its_lease_still_counts_against_its_users_reserve() {
    let outcomes = [Rules::Format3, Rules::Format4].map(|rules| {
        let (mut store, _) = secured();
        let user = add_user(&mut store, "batch", Some(("s", "t")));
        let quota = store.state.live_bytes();
        (store.terms.quota_bytes, store.terms.reserve_bytes) = (quota, 10_000);
        store.terms.rules = rules;
        store.apply_as(&user, grant(9, 600)).unwrap();
        for id in 10..40 {
            let key = format!("s{id:04}");
            for op in [grant(id, 2), write(&key, 675, id), write(&key, 675, 9)] {
                let _ = store.apply_as(&user, op);
            }
            store.pass(3_000);
        }
        let can_shed_the_lease = store.apply_as(&user, write("s0010", 675, 0)).is_ok();
        (
            store.state.live_bytes() - quota > 10_000,
            can_shed_the_lease,
        )
    });
    assert_eq!(outcomes, [(true, true), (false, false)]);
}

#[test]
fn limits_on_the_same_keys_keep_their_own_maximum_and_outlive_each_other() {
    let (mut store, _) = secured();
    let [bob, cy] = ["bob", "cy"].map(|name| add_user(&mut store, name, Some(("m", "n"))));
    let limits = [on_user("bob", Bytes, 200), on_user("cy", Bytes, 100)];
    store.apply(set(&limits[1..])).unwrap();
    store.apply_as(&cy, write("m1", 0, 0)).unwrap();
    store.apply(set(&limits[..1])).unwrap();
    let refusal = store.apply_as(&cy, write("m2", 0, 0)).unwrap_err();
    assert_eq!(refusal, limits[1].exceeded());
    store.apply_as(&bob, write("m2", 0, 0)).unwrap();
    assert_eq!(used(&store.state), [132, 132]);
    assert_eq!(used(&reload(&store.state)), [132, 132]);
    store.apply(remove(&limits[..1])).unwrap();
    assert_eq!(used(&store.state), [132]);
}
