//! Permissions on every path to a key.

use tidewater_state::{AuthOp, Caller, Credentials, Op, Rules};
use tidewater_wire::{
    KeyRange, LeaseId,
    authpb::{Permission, permission::Type},
    errors,
    pb::{self, request_op::Request},
};

use crate::store::{Store, delete, put, range, reload, txn};

pub fn credentials(name: &str) -> Credentials {
    Credentials {
        name: name.into(),
        password_hash: "hush".into(),
        no_password: false,
    }
}

pub fn grant_role(user: &str, role: &str) -> AuthOp {
    AuthOp::UserGrantRole(pb::AuthUserGrantRoleRequest {
        user: user.into(),
        role: role.into(),
    })
}

pub fn permit(role: &str, access: Type, key: &'static str, range_end: &'static str) -> AuthOp {
    AuthOp::RoleGrantPermission(pb::AuthRoleGrantPermissionRequest {
        name: role.into(),
        perm: Some(Permission {
            perm_type: access.into(),
            key: key.into(),
            range_end: range_end.into(),
        }),
    })
}

/// Ann reads `[a, e)` and `k` through two roles, and writes `[a, c)` and from `w` on. Lease 1
/// holds a key that she may read, and lease 2 one that she may write.
pub fn secured() -> (Store, Caller) {
    let mut store = Store::default();
    let add_role = |name: &str| AuthOp::RoleAdd(pb::AuthRoleAddRequest { name: name.into() });
    for op in [
        AuthOp::UserAdd(credentials("root")),
        AuthOp::UserAdd(credentials("ann")),
        add_role("one"),
        add_role("two"),
        permit("one", Type::Readwrite, "a", "c"),
        permit("one", Type::Read, "aa", "ab"),
        permit("one", Type::Write, "w", "\0"),
        permit("two", Type::Read, "c", "e"),
        permit("two", Type::Read, "k", ""),
        grant_role("root", "root"),
        grant_role("ann", "one"),
        grant_role("ann", "two"),
        AuthOp::Enable("secret".into()),
    ] {
        store.apply(Op::auth(op)).unwrap();
    }
    for (lease, key) in [(1, "d"), (2, "x")] {
        store.grant(lease, 60).unwrap();
        store.apply(Op::Put(put(key, "", lease))).unwrap();
    }
    store.state = reload(&store.state);
    let ann = Caller::Token {
        user: "ann".into(),
        auth_revision: store.state.auth().revision(),
    };
    (store, ann)
}

#[test]
fn roles_add_up_to_cover_a_range() {
    let (store, ann) = secured();
    for (key, range_end, allowed) in [
        ("a", "e", true),
        ("b", "", true),
        ("k", "k\0", true),
        ("a", "e\0", false),
        ("e", "", false),
        ("k", "l", false),
        ("a", "\0", false),
        ("w", "", false),
    ] {
        let verdict = store
            .state
            .auth()
            .may_read(&ann, &KeyRange::new(key.into(), range_end.into()));
        assert_eq!(verdict.is_ok(), allowed, "{key:?}..{range_end:?}");
    }
    store
        .state
        .auth()
        .may_write(&ann, &KeyRange::From("x".into()))
        .unwrap();
}

#[test]
fn a_forbidden_operation_is_refused_however_deeply_it_hides() {
    let (mut store, ann) = secured();
    let compare = pb::Compare {
        key: "w".into(),
        ..Default::default()
    };
    for forbidden in [
        Request::RequestRange(range("w", "")),
        Request::RequestPut(put("d", "", 0)),
        Request::RequestPut(pb::PutRequest {
            prev_kv: true,
            ..put("w", "", 0)
        }),
        Request::RequestPut(put("a", "", 1)),
        Request::RequestDeleteRange(delete("a", "d")),
        Request::RequestDeleteRange(pb::DeleteRangeRequest {
            prev_kv: true,
            ..delete("x", "")
        }),
        Request::RequestTxn(pb::TxnRequest {
            compare: vec![compare],
            ..txn([], [])
        }),
    ] {
        let hidden = txn([], [Request::RequestTxn(txn([], [forbidden.clone()]))]);
        for result in [
            store
                .state
                .read_txn(&tidewater_state::ListCache::new(0), &ann, &hidden),
            store.apply_as(&ann, Op::Txn(hidden)),
            match forbidden {
                Request::RequestRange(range) => store.state.range(&ann, &range),
                Request::RequestPut(put) => store.apply_as(&ann, Op::Put(put)),
                Request::RequestDeleteRange(delete) => {
                    store.apply_as(&ann, Op::DeleteRange(delete))
                }
                Request::RequestTxn(txn) => store.apply_as(&ann, Op::Txn(txn)),
            },
        ] {
            assert_eq!(result.unwrap_err(), errors::PERMISSION_DENIED);
        }
    }
    store.apply_as(&ann, Op::Put(put("w", "", 2))).unwrap();
}

#[test]
fn a_lease_is_guarded_by_its_keys() {
    let (mut store, ann) = secured();
    let denied = Err(errors::PERMISSION_DENIED);
    let ask = |id, keys| {
        store
            .state
            .time_to_live(&ann, &pb::LeaseTimeToLiveRequest { id, keys })
            .map(drop)
    };
    assert_eq!(
        [ask(1, true), ask(2, false), ask(2, true)],
        [Ok(()), Ok(()), denied.clone()]
    );
    assert_eq!(store.state.list_leases(&ann).map(drop), denied);
    assert_eq!(store.state.may_renew(&ann, LeaseId(1)), denied);
    assert_eq!(
        store.state.may_renew(&Caller::Anonymous, LeaseId(9)),
        Err(errors::USER_EMPTY)
    );
    let revoke = |id| Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
    assert_eq!(store.apply_as(&ann, revoke(1)).map(drop), denied);
    store.apply_as(&ann, revoke(2)).unwrap();
}

#[test]
fn only_root_administers() {
    let (mut store, ann) = secured();
    for op in [
        Op::auth(grant_role("ann", "root")),
        Op::auth(AuthOp::Disable(())),
        Op::Compact(pb::CompactionRequest {
            revision: 2,
            physical: false,
        }),
    ] {
        assert_eq!(
            store.apply_as(&ann, op.clone()).unwrap_err(),
            errors::PERMISSION_DENIED
        );
        assert_eq!(
            store.apply_as(&Caller::Anonymous, op.clone()).unwrap_err(),
            errors::USER_EMPTY
        );
        store
            .clone()
            .apply_as(
                &Caller::Certificate {
                    user: "root".into(),
                },
                op,
            )
            .unwrap();
    }
}

#[test]
fn a_token_dies_with_its_password_even_if_the_name_returns() {
    let (store, ann) = secured();
    let delete = AuthOp::UserDelete(pb::AuthUserDeleteRequest { name: "ann".into() });
    for ops in [
        vec![AuthOp::UserChangePassword(credentials("ann"))],
        vec![delete, AuthOp::UserAdd(credentials("ann"))],
    ] {
        let mut store = store.clone();
        for op in ops {
            store.apply(Op::auth(op)).unwrap();
            assert_eq!(
                store.state.auth().require_user(&ann),
                Err(errors::INVALID_AUTH_TOKEN)
            );
        }
    }
}

#[test]
fn secrets_stay_out_of_debug_output() {
    assert!(!format!("{:?}", Op::auth(AuthOp::UserAdd(credentials("ann")))).contains("hush"));
}

#[test]
fn one_forbidden_key_among_many_closes_a_lease() {
    let (mut store, ann) = secured();
    for number in 0..300 {
        let key = format!("{}{number}", ["a", "b", "w"][number % 3]);
        store.apply_as(&ann, Op::Put(put(&key, "", 2))).unwrap();
    }
    for forbidden in ["A", "c", "vz"] {
        store.apply(Op::Put(put(forbidden, "", 2))).unwrap();
        assert_eq!(
            store.state.may_renew(&ann, LeaseId(2)),
            Err(errors::PERMISSION_DENIED)
        );
        store.apply(Op::DeleteRange(delete(forbidden, ""))).unwrap();
        assert_eq!(store.state.may_renew(&ann, LeaseId(2)), Ok(()));
    }
}

#[test]
fn no_token_stands_for_a_user_without_a_password() {
    let (mut store, _) = secured();
    let user = Credentials {
        no_password: true,
        ..credentials("cert")
    };
    store.apply(Op::auth(AuthOp::UserAdd(user))).unwrap();
    let auth = store.state.auth();
    let forged = Caller::Token {
        user: "cert".into(),
        auth_revision: auth.revision(),
    };
    assert_eq!(auth.require_user(&forged), Err(errors::INVALID_AUTH_TOKEN));
}

#[test]
fn an_empty_transaction_needs_no_login() {
    let (store, _) = secured();
    assert!(
        store
            .state
            .read_txn(
                &tidewater_state::ListCache::new(0),
                &Caller::Anonymous,
                &txn([], [])
            )
            .unwrap()
            .succeeded()
    );
}

/// Adds a user who may write `[from, to)`, or nothing.
pub fn add_user(
    store: &mut Store,
    name: &str,
    writes: Option<(&'static str, &'static str)>,
) -> Caller {
    let add_role = AuthOp::RoleAdd(pb::AuthRoleAddRequest { name: name.into() });
    let ops = [
        AuthOp::UserAdd(credentials(name)),
        add_role,
        grant_role(name, name),
    ];
    let permission = writes.map(|(from, to)| permit(name, Type::Write, from, to));
    for op in ops.into_iter().chain(permission) {
        store.apply(Op::auth(op)).unwrap();
    }
    Caller::Certificate { user: name.into() }
}

#[test]
fn roots_lease_and_a_deleted_users_are_closed_to_other_writers() {
    for rules in [Rules::Format5, Rules::Format6] {
        let is_open = rules == Rules::Format5;
        let (mut store, ann) = secured();
        store.terms.rules = rules;
        let colleague = add_user(&mut store, "colleague", Some(("b", "e")));
        let stranger = add_user(&mut store, "stranger", Some(("c", "w")));
        let add_root = AuthOp::RoleAdd(pb::AuthRoleAddRequest {
            name: "root".into(),
        });
        for op in [add_root, permit("root", Type::Readwrite, "a", "z")] {
            store.apply_as(&Caller::Server, Op::auth(op)).unwrap();
        }
        let root = Caller::Certificate {
            user: "root".into(),
        };
        for (caller, id) in [(&root, 8), (&ann, 9)] {
            let grant = Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl: 60 });
            store.apply_as(caller, grant).unwrap();
        }
        let name = "ann".into();
        let deletion = AuthOp::UserDelete(pb::AuthUserDeleteRequest { name });
        store.apply_as(&Caller::Server, Op::auth(deletion)).unwrap();
        let who_may = |id| {
            [&root, &colleague, &stranger]
                .map(|caller| reload(&store.state).may_renew(caller, LeaseId(id)).is_ok())
        };
        assert_eq!(who_may(8), [true, is_open, is_open]);
        assert_eq!(who_may(9), [true, true, is_open]);
        for id in [8, 9] {
            let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
            assert_eq!(store.apply_as(&stranger, revoke).is_ok(), is_open);
        }
    }
}

#[test]
fn a_users_lease_leaves_the_hash_that_format_5_gives_it() {
    let [old, new] = [Rules::Format5, Rules::Format6].map(|rules| {
        let (mut store, ann) = secured();
        store.terms.rules = rules;
        let grant = Op::LeaseGrant(pb::LeaseGrantRequest { id: 9, ttl: 60 });
        store.apply_as(&ann, grant).unwrap();
        store.state.hash()
    });
    assert_eq!(old, new);
}

#[test]
fn roots_lease_of_an_earlier_format_can_be_used_by_other_writers_but_not_ended() {
    for rules in [Rules::Format3, Rules::Format4, Rules::Format5] {
        let (mut store, ann) = secured();
        let root = Caller::Certificate {
            user: "root".into(),
        };
        let grant = |id| Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl: 60 });
        let revoke = |id| Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
        store.terms.rules = rules;
        store.apply_as(&root, grant(8)).unwrap();
        store.apply_as(&ann, grant(9)).unwrap();

        store.terms.rules = Rules::Format6;
        assert!(store.apply_as(&ann, revoke(8)).is_err());
        let put = pb::PutRequest {
            key: "b".into(),
            lease: 8,
            ..Default::default()
        };
        store.apply_as(&ann, Op::Put(put)).unwrap();
        assert_eq!(store.state.may_renew(&ann, LeaseId(8)), Ok(()));
        assert!(store.apply_as(&ann, revoke(8)).is_err());
        store.apply_as(&root, revoke(8)).unwrap();
        store.apply_as(&ann, revoke(9)).unwrap();
    }
}

#[test]
fn a_lease_without_keys_is_guarded_by_its_user() {
    for (rules, id) in [
        (Rules::Format5, 0),
        (Rules::Format5, 9),
        (Rules::Format4, 0),
        (Rules::Format4, 9),
        (Rules::Format3, 0),
        (Rules::Format3, 9),
        (Rules::Original, 0),
    ] {
        let is_private = rules == Rules::Format5;
        let is_open = rules == Rules::Original || (id != 0 && !is_private);
        let (mut store, ann) = secured();
        store.terms.rules = rules;
        let colleague = add_user(&mut store, "colleague", Some(("b", "e")));
        let stranger = add_user(&mut store, "stranger", Some(("c", "w")));
        let reader = add_user(&mut store, "reader", None);
        let root = Caller::Certificate {
            user: "root".into(),
        };
        let granted = store.apply_as(&ann, Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl: 60 }));
        let id = store.decode::<pb::LeaseGrantResponse>(granted.unwrap()).id;
        let who_may = |store: &Store| {
            [&ann, &root, &colleague, &stranger, &reader]
                .map(|caller| reload(&store.state).may_renew(caller, LeaseId(id)).is_ok())
        };
        // By the older rules, she may have taken it for anyone who can put a key under it.
        assert_eq!(who_may(&store), [true, true, true, !is_private, is_open]);

        store.apply_as(&ann, Op::Put(put("a", "", id))).unwrap();
        store
            .apply_as(&ann, Op::DeleteRange(delete("a", "")))
            .unwrap();
        assert_eq!(who_may(&store), [true, true, true, is_open, is_open]);
        let revoke = Op::LeaseRevoke(pb::LeaseRevokeRequest { id });
        for op in [Op::Put(put("s", "", id)), revoke] {
            let refusal = store.apply_as(&stranger, op).err();
            assert_eq!(refusal, (!is_open).then_some(errors::PERMISSION_DENIED));
        }
    }
}
