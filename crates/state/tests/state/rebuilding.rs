//! Checkpoints, imports and restores.

use std::time::Duration;

use tidewater_state::{AuthOp, Builder, Caller, Chunk, MIN_TTL, Op, Record, Rules, State, has};
use tidewater_wire::{LeaseId, Revision, authpb, errors, pb};

use crate::{
    access::secured,
    store::{Store, put, range, reload, txn},
};

#[test]
fn a_checkpoint_with_a_chunk_missing_repeated_or_moved_is_refused() {
    let (mut store, _) = secured();
    for number in 0..40_000 {
        let lease = store.grant(0, 10).unwrap().id;
        store
            .apply(Op::Put(put(&format!("k{number}"), &"v".repeat(50), lease)))
            .unwrap();
    }
    let chunks: Vec<_> = store.state.clone().into_chunks().collect();
    let load = |order: &[usize]| {
        State::from_chunks(order.iter().map(|at| Chunk::decode(&chunks[*at]).unwrap()))
    };
    let whole: Vec<_> = (0..chunks.len()).collect();
    assert!(whole.len() > 5);
    assert!(store.state.chunk_sizes().eq(chunks.iter().map(Vec::len)));
    for at in 0..whole.len() {
        assert!(load(&[&whole[..at], &whole[at + 1..]].concat()).is_err());
        assert!(load(&[&whole[..=at], &whole[at..]].concat()).is_err());
    }
    let mut swapped = whole.clone();
    swapped.swap(4, 5);
    assert!(load(&swapped).is_err());

    store.state = load(&whole).unwrap();
    assert_eq!(store.pass(11_000), 40_000);
    assert_eq!(store.state.key_count(), 2);
}

#[test]
fn an_import_keeps_revisions_and_ends_keys_whose_lease_is_gone() {
    let record = |key: &str, revision, lease| {
        Record::new(
            key.as_bytes(),
            b"v",
            Revision(revision),
            Revision(revision),
            1,
            LeaseId(lease),
        )
    };
    let mut builder = Builder::default();
    builder.replay(record("deleted", 5, 7));
    builder.replay(record("kept", 6, 7));
    builder.replay(record("orphan", 8, 9));
    let change = builder.replay(Record::tombstone(b"deleted", Revision(20)));
    assert_eq!(change.prev, Some(record("deleted", 5, 7)));
    builder.set_leases([(LeaseId(7), 60)]);

    let mut store = Store {
        state: reload(&builder.finish()),
        ..Store::default()
    };
    assert_eq!(store.state.revision(), Revision(20));
    assert_eq!(store.pass(MIN_TTL as u64 * 1000 + 1), 1);
    assert_eq!(store.state.get(b"kept"), Some(&record("kept", 6, 7)));
    assert_eq!(store.state.key_count(), 1);
}

#[test]
fn a_restore_jumps_the_revision_and_holds_grants_back() {
    let (mut store, _) = secured();
    store.pass(59_000);
    let mut builder = Builder::from(store.state);
    builder.compact_to(Revision(1_000_000));
    builder.hold_grants(Duration::from_secs(30));
    store.state = reload(&builder.finish());

    let old = tidewater_wire::pb::RangeRequest {
        revision: 3,
        ..range("d", "")
    };
    assert_eq!(
        store.state.range(&Caller::Server, &old).unwrap_err(),
        errors::compacted(Revision(1_000_000))
    );
    assert!(store.grant(0, 5).unwrap_err().is(&errors::REFUSED));
    assert!(
        store
            .apply(Op::Put(put("lock/1", "", 1)))
            .unwrap_err()
            .is(&errors::REFUSED)
    );
    assert_eq!(
        store.apply(Op::Put(put("d", "", 1))).unwrap().revision,
        Revision(1_000_001)
    );
    assert_eq!(store.pass(30_000), 0, "restored leases start afresh");
    store.grant(0, 5).unwrap();
}

#[test]
fn a_restored_lease_has_its_whole_ttl_left_when_grants_begin() {
    let mut store = Store::default();
    let lease = store.grant(0, 10).unwrap().id;
    store.apply(Op::Put(put("instance", "", lease))).unwrap();
    let mut builder = Builder::from(store.state);
    builder.hold_grants(Duration::from_secs(60));
    store.state = reload(&builder.finish());
    assert_eq!(store.pass(70_000), 0);
    assert_eq!(store.pass(1), 1);
}

#[test]
fn skipped_revisions_cannot_be_read_or_resumed_from_and_are_not_counted() {
    let mut builder = Builder::default();
    builder.advance_to(Revision(10));
    builder.skip_to(Revision(100));
    let mut store = Store {
        state: reload(&builder.finish()),
        ..Store::default()
    };
    store.apply(Op::Put(put("k", "", 0))).unwrap();
    let state = &store.state;
    let read = |revision| state.hash_keys(Revision(revision), &store).err();
    let lost = Some(errors::compacted(Revision(100)));
    assert_eq!(
        [10, 11, 99, 100].map(read),
        [None, lost.clone(), lost, None]
    );
    assert_eq!(state.skipped(), [(Revision(10), Revision(100))]);
    assert_eq!(
        [0, 1, 2].map(|count| state.revision_before(count).0),
        [101, 100, 9]
    );

    let compact = Op::Compact(pb::CompactionRequest {
        revision: 50,
        physical: false,
    });
    store.apply(compact.clone()).unwrap();
    let named = Some(errors::compacted(Revision(100)));
    assert_eq!(store.state.hash_keys(Revision(5), &store).err(), named);
    assert_eq!(store.apply(compact).err(), named);
}

#[test]
fn each_lineage_has_its_own_lease_ids_and_signing_secret() {
    let begun = |lineage, secret: &[u8]| {
        let (mut store, _) = secured();
        store.state.begin_lineage(lineage, secret);
        store.state = reload(&store.state);
        assert_eq!(store.state.auth().token_secret(), secret);
        (store.grant(0, 5).unwrap().id, store.state.hash())
    };
    assert_eq!(begun(1, b"one"), begun(1, b"one"));
    assert!(begun(1, b"one").0.abs_diff(begun(2, b"two").0) > 1 << 32);
}

#[test]
fn the_hash_of_an_old_revision_is_the_hash_that_it_had() {
    let mut store = Store::default();
    let mut hashes = Vec::new();
    for key in ["a", "b", "a", "c"] {
        let revision = store.apply(Op::Put(put(key, "v", 0))).unwrap().revision;
        hashes.push((
            revision,
            store.state.hash_keys(Revision(0), &store).unwrap(),
        ));
    }
    assert!(hashes.windows(2).all(|pair| pair[0].1 != pair[1].1));
    for (revision, hash) in hashes {
        assert_eq!(store.state.hash_keys(revision, &store), Ok(hash));
    }
}

#[test]
fn a_restored_lock_key_is_not_taken_for_its_old_owners_after_the_hold() {
    let mut builder = Builder::default();
    let at = Revision(5);
    builder.replay(Record::new(b"lock/12", b"", at, at, 1, LeaseId(99)));
    builder.set_leases([(LeaseId(99), 10)]);
    builder.hold_grants(Duration::from_secs(60));
    let mut store = Store {
        state: reload(&builder.finish()),
        ..Store::default()
    };
    let lock = |store: &mut Store| {
        let is_absent = pb::Compare {
            key: "lock/12".into(),
            target: pb::compare::CompareTarget::Create.into(),
            ..Default::default()
        };
        let success = vec![pb::RequestOp {
            request: Some(pb::request_op::Request::RequestPut(put(
                "lock/12", "", 0x12,
            ))),
        }];
        let txn = pb::TxnRequest {
            compare: vec![is_absent],
            success,
            failure: Vec::new(),
        };
        store.apply(Op::Txn(txn)).map(|reply| reply.succeeded())
    };
    store.pass(61_000);
    assert_eq!(lock(&mut store), Err(errors::LEASE_NOT_FOUND));
    store.grant(0x12, 60).unwrap();
    assert!(lock(&mut store).unwrap_err().is(&errors::REFUSED));
    assert_eq!(store.pass(10_000), 1);
    assert_eq!(lock(&mut store), Ok(true));
    assert_eq!(lock(&mut store), Ok(false), "its own key is read");
}

#[test]
fn lowering_a_permission_that_an_import_repeated_lowers_every_copy() {
    let permission = |kind: authpb::permission::Type| authpb::Permission {
        perm_type: kind.into(),
        key: "k".into(),
        ..Default::default()
    };
    let may_write_afterwards = [Rules::Original, Rules::Format3].map(|rules| {
        let user = authpb::User {
            name: "app".into(),
            roles: vec!["app".into()],
            ..Default::default()
        };
        let role = authpb::Role {
            name: "app".into(),
            key_permission: vec![permission(authpb::permission::Type::Readwrite); 2],
        };
        let (mut builder, mut store) = (Builder::default(), Store::default());
        builder.set_auth(true, 1, [user], [role]);
        (store.state, store.terms.rules) = (builder.finish(), rules);
        let lowered = AuthOp::RoleGrantPermission(pb::AuthRoleGrantPermissionRequest {
            name: "app".into(),
            perm: Some(permission(authpb::permission::Type::Read)),
        });
        store.apply(Op::auth(lowered)).unwrap();
        let app = Caller::Certificate { user: "app".into() };
        store.apply_as(&app, Op::Put(put("k", "", 0))).is_ok()
    });
    assert_eq!(may_write_afterwards, [true, false]);
}

const EPOCH: Duration = Duration::from_secs(1_800_000_000);
const JUMP: Revision = Revision(EPOCH.as_micros() as i64);

/// The read by which a waiter of etcd's clients with this token looks for its predecessor.
fn waiters_read(token: i64) -> pb::RangeRequest {
    pb::RangeRequest {
        max_create_revision: token - 1,
        sort_target: pb::range_request::SortTarget::Create.into(),
        sort_order: pb::range_request::SortOrder::Descend.into(),
        limit: 1,
        ..range("lock/", "lock0")
    }
}

/// How many keys that read finds.
fn ahead_of(state: &State, token: i64) -> Result<usize, tidewater_wire::Status> {
    let reply = reload(state).range(&Caller::Anonymous, &waiters_read(token))?;
    Ok((Store::default().decode::<pb::RangeResponse>(reply))
        .kvs
        .len())
}

#[test]
fn changes_between_an_imports_two_jumps_stay_readable() {
    let mut builder = Builder::default();
    builder.advance_to(Revision(10));
    builder.skip_to(Revision(100));
    builder.date_epoch(EPOCH);
    builder.advance_to(Revision(102));
    let mut state = reload(&builder.finish());
    assert!(state.skip_towards(EPOCH + Duration::from_secs(2)));
    let state = reload(&state);
    let spans = [(102, 100_102), (10, 100)].map(|(a, b)| (Revision(a), Revision(b)));
    assert_eq!(state.skipped(), spans);
    assert_eq!(
        [0, 1, 2, 3].map(|count| state.revision_before(count).0),
        [100_102, 101, 100, 9]
    );
    let read = |revision| state.hash_keys(Revision(revision), &Store::default()).err();
    let lost = |oldest| Some(errors::compacted(Revision(oldest)));
    assert_eq!(
        [10, 11, 100, 102, 103, 100_102].map(read),
        [None, lost(100), None, None, lost(100_102), None]
    );
}

#[test]
fn a_waiter_from_a_lost_history_is_not_told_that_nobody_is_ahead() {
    let mut restore = Builder::default();
    restore.begin_epoch(JUMP);
    restore.compact_to(JUMP.next());
    restore.hold_grants(Duration::from_secs(60));
    let mut import = Builder::default();
    import.advance_to(Revision(9));
    import.skip_to(JUMP);
    assert_eq!(ahead_of(&import.clone().finish(), 9), Ok(0));
    for mut state in [restore, import].map(Builder::finish) {
        assert!(state.skip_towards(EPOCH + Duration::from_secs(2)));
        // The last is from another cluster that began from the same file and epoch.
        for token in [10, JUMP.0, JUMP.0 + 5] {
            let refusal = ahead_of(&state, token).unwrap_err();
            assert!(refusal.is(&errors::COMPACTED), "{refusal}");
            let of_rw_mutex = pb::RangeRequest {
                max_create_revision: 0,
                max_mod_revision: token - 1,
                sort_target: pb::range_request::SortTarget::Mod.into(),
                ..waiters_read(token)
            };
            let outcome = state.range(&Caller::Anonymous, &of_rw_mutex);
            assert_eq!(outcome.err(), Some(refusal));
        }
        assert_eq!(ahead_of(&state, state.revision().0 + 1), Ok(0));

        // Other programs may read in the same way.
        let mut store = Store {
            state,
            ..Store::default()
        };
        let mut later = store.clone();
        store.apply(Op::Put(put("lock/plain", "", 0))).unwrap();
        assert_eq!(ahead_of(&store.state, 10), Ok(0));
        later.pass(599_000);
        assert!(ahead_of(&later.state, 10).is_err());
        assert!(later.state.needs_ticks());
        later.pass(61_000);
        assert_eq!(ahead_of(&later.state, 10), Ok(0));
        assert!(!later.state.needs_ticks());
    }
}

/// An import of 9 revisions that holds no grants, with changes between its two jumps.
fn import_with_two_jumps() -> State {
    let mut import = Builder::default();
    import.advance_to(Revision(9));
    import.skip_to(Revision(100));
    import.date_epoch(EPOCH);
    import.advance_to(Revision(102));
    let mut state = import.finish();
    assert!(state.skip_towards(EPOCH + Duration::from_secs(2)));
    state
}

#[test]
fn a_waiter_from_either_of_an_imports_jumps_is_not_told_that_nobody_is_ahead() {
    let state = import_with_two_jumps();
    let is_refused = |token| ahead_of(&state, token).is_err_and(|it| it.is(&errors::COMPACTED));
    assert_eq!(
        [9, 10, 101, 103].map(is_refused),
        [false, true, false, true]
    );
}

#[test]
fn a_waiter_with_a_skipped_token_does_not_win_an_hour_after_the_import() {
    let mut store = Store {
        state: import_with_two_jumps(),
        ..Store::default()
    };
    store.pass(3_600_000);
    let refusals = |store: &Store| {
        [9, 10, 101, 103].map(|token| store.state.lapsed_token(&waiters_read(token)).is_err())
    };
    assert_eq!(refusals(&store), [false, true, false, true]);
    store.apply(Op::Put(put("lock/plain", "", 0))).unwrap();
    assert_eq!(refusals(&store), [false; 4]);
}

#[test]
fn a_key_without_a_lease_does_not_hide_a_restored_queue() {
    let record = |key: &[u8], at, lease| Record::new(key, b"", at, at, 1, LeaseId(lease));
    let mut restore = Builder::default();
    restore.replay(record(b"lock/note", Revision(12), 0));
    restore.begin_epoch(JUMP);
    restore.replay(record(b"lock/7", JUMP.next(), 7));
    restore.set_leases([(LeaseId(7), 60)]);
    restore.compact_to(JUMP.next().next());
    restore.hold_grants(Duration::from_secs(60));
    let refusal = ahead_of(&restore.finish(), 11).unwrap_err();
    assert!(refusal.is(&errors::COMPACTED), "{refusal}");
}

#[test]
fn a_backup_remembers_the_ttl_of_a_lock_that_was_released() {
    let mut store = Store::default();
    for (lease, ttl, is_lock, longest) in
        [(1, 90, true, 90), (2, 500, false, 90), (3, 9000, true, 600)]
    {
        store.grant(lease, ttl).unwrap();
        let mut write = txn(
            [pb::request_op::Request::RequestPut(put("k", "", lease))],
            [],
        );
        let is_absent = has("k".into(), pb::compare::TargetUnion::CreateRevision(0));
        write.compare.extend(is_lock.then_some(is_absent));
        store.apply(Op::Txn(write)).unwrap();
        assert_eq!(store.pass(10_000_000), 1);
        assert_eq!(Builder::from(reload(&store.state)).longest_ttl(), longest);
    }
}

#[test]
fn a_later_first_start_goes_further_however_late_it_is() {
    let mut builder = Builder::default();
    builder.begin_epoch(JUMP);
    let restored = reload(&builder.finish());
    let steps = [0, 1, 11, 12, 13, 24, 25, 24 * 30, 24 * 365 * 100].map(|hours| {
        let mut state = restored.clone();
        state.skip_towards(EPOCH + Duration::from_hours(hours));
        Duration::from_micros((state.revision().0 - JUMP.0) as u64)
    });
    let is_well_beyond = |a: &Duration, b: &Duration| *b > *a + Duration::from_secs(100);
    assert!(steps.is_sorted_by(is_well_beyond), "{steps:?}");
    assert_eq!(steps[3], Duration::from_hours(6));
    assert!(steps[8] < Duration::from_hours(12));
}

/// What a restore makes of `state`, in a cluster that `digest` stands for.
fn restored(state: &State, hold: Duration, digest: u64) -> Store {
    let mut builder = Builder::from(state.clone());
    builder.begin_epoch(Revision(state.revision().0 + 1000));
    builder.hold_grants(hold);
    builder.end_sessions(state, |id| tidewater_state::renamed_lease(id, digest));
    builder.compact_to(builder.revision().next());
    Store {
        state: reload(&builder.finish()),
        ..Store::default()
    }
}

/// A lock under a lease of 610 s, and an instance whose name only looks like a lock's.
fn locked() -> Store {
    let mut store = Store::default();
    let lease = store.grant(0, 610).unwrap().id;
    for key in [&format!("lock/{lease:x}"), "instances/abc"] {
        store.apply(Op::Put(put(key, "", lease))).unwrap();
    }
    store
}

#[test]
fn a_hold_of_no_length_grants_at_once_and_still_refuses_old_waiters() {
    let mut store = restored(&locked().state, Duration::ZERO, 1 << 60);
    assert!(ahead_of(&store.state, 5).is_err());
    store.grant(0, 5).unwrap();
}

#[test]
fn old_waiters_are_refused_until_well_after_the_last_inherited_key_has_gone() {
    let mut store = restored(&locked().state, Duration::from_secs(1), 1 << 60);
    assert_eq!(store.pass(620_000), 1);
    assert!(ahead_of(&store.state, 5).is_err());
    store.pass(600_000);
    assert_eq!(ahead_of(&store.state, 5), Ok(0));
}

#[test]
fn inherited_locks_are_listed_after_any_number_of_restores() {
    let mut store = locked();
    for digest in [1 << 60, 1 << 61] {
        store = restored(&store.state, Duration::from_secs(1), digest);
        let (queues, _) = store.state.queues(&"".into(), 10, 10);
        assert_eq!(Vec::from_iter(queues.iter().map(|it| &it.name)), ["lock"]);
    }
}

#[test]
fn a_deletion_in_a_takeovers_tail_does_not_take_the_cause_of_an_earlier_one() {
    let mut store = locked();
    store.apply(Op::Put(put("config", "", 0))).unwrap();
    assert_eq!(store.pass(620_000), 1);
    let mut builder = Builder::from(store.state.clone());
    builder.rewind_keys(&store.state);
    builder.skip_to(JUMP);
    builder.replay(Record::tombstone(b"config", JUMP.next()));
    let state = reload(&builder.finish());
    let causes = [store.state.revision(), JUMP.next()].map(|it| state.chronicle().cause_of(it));
    assert_eq!(causes, [Some(tidewater_state::Cause::Expired), None]);
}
