//! The keys of Lock and Campaign calls: who owns them, and which late commands may delete them.

use std::time::Duration;

use tidewater_state::{
    Builder, CallId, Caller, Change, Concern, Join, NodeRun, Op, Orphans, Outlook, Place, Proposal,
    Release, Rules, RunVerdict, Withdrawal, has,
};
use tidewater_wire::{
    KeyRange, NodeId, Revision, errors,
    pb::{self, compare::TargetUnion, request_op::Request},
};

use crate::store::{Store, delete, put, range, reload, txn};

const GRACE: Duration = Duration::from_secs(3);

/// A store with the leases 1 to 4.
fn store(rules: Rules) -> Store {
    let mut store = Store::default();
    store.terms.rules = rules;
    (1..=4).for_each(|id| drop(store.grant(id, 60).unwrap()));
    store
}

fn lock(lease: i64, boot: u64) -> Join {
    Join {
        prefix: "job/".into(),
        lease,
        names_token: true,
        call: CallId {
            run: NodeRun { member: 1, boot },
            number: 0,
        },
        ..Join::default()
    }
}

fn campaign(lease: i64, boot: u64) -> Join {
    Join {
        value: "up".into(),
        names_token: false,
        ..lock(lease, boot)
    }
}

fn claiming(lease: i64, boot: u64) -> Join {
    Join {
        will_claim: true,
        ..lock(lease, boot)
    }
}

fn first_run_is(verdict: RunVerdict) -> impl Fn(NodeRun, Revision) -> RunVerdict {
    move |run, _| match run.boot {
        1 => verdict,
        _ => RunVerdict::Running,
    }
}

/// The transaction by which etcd's `Mutex` and `Election` join a line.
fn recipe(lease: i64, value: &str) -> Op {
    let put = put(&format!("job/{lease:x}"), value, lease);
    Op::Txn(pb::TxnRequest {
        compare: vec![has(put.key.clone(), TargetUnion::CreateRevision(0))],
        ..txn(
            [Request::RequestPut(put)],
            [Request::RequestRange(range("job/", "job0"))],
        )
    })
}

impl Store {
    fn join(&mut self, join: Join) -> Place {
        let reply = self.apply(Op::Join(Box::new(join.clone()))).unwrap();
        join.place(reply, self).unwrap().0
    }

    fn withdrawal(&self, place: &Place) -> Option<Op> {
        place.clone().into_withdrawal().op(&self.state)
    }

    fn unlock(&mut self, key: &[u8]) {
        let op = Release::unlock(key.to_vec().into()).attempt(&self.state);
        self.apply(op).unwrap();
    }

    /// What the leader would propose if the first run had long been silent.
    fn due_for_silence(&self) -> Vec<Op> {
        let judge = first_run_is(RunVerdict::Silent);
        Orphans::default().due(&self.state, judge, GRACE, Duration::ZERO, 9)
    }

    fn apply_each(&mut self, ops: Vec<Op>) {
        ops.into_iter().for_each(|op| drop(self.apply(op).unwrap()));
    }

    /// The lease of each key in the line, in key order.
    fn line(&self) -> Vec<i64> {
        let keys = self.state.records(&KeyRange::prefix("job/".into()));
        keys.map(|key| key.lease().0).collect()
    }
}

#[test]
fn a_late_withdrawal_of_format_3_spares_a_key_that_a_mutex_has_taken_over() {
    let is_kept = [Rules::Original, Rules::Format3, Rules::Format4].map(|rules| {
        let mut store = store(rules.min(Rules::Format3));
        let withdrawal = Withdrawal {
            prefix: "job/".into(),
            key: "job/1".into(),
            modified: store
                .apply(Op::Put(put("job/1", "", 1)))
                .unwrap()
                .revision
                .0,
        };
        let (late, terms) = (withdrawal.op(&store.state).unwrap(), store.terms);
        store.terms.rules = rules;
        let first = store.apply(recipe(1, "")).unwrap();
        assert!(!first.succeeded());
        assert_eq!(first.took_over(), rules == Rules::Format3);
        assert_eq!(store.apply(recipe(1, "")).unwrap().revision, first.revision);
        store.terms = terms;
        store.apply(late).unwrap();
        store.line() == [1]
    });
    assert_eq!(is_kept, [false, true, true]);
}

#[test]
fn a_takeover_writes_no_key_and_disarms_a_late_withdrawal_after_a_reload() {
    for takes_over in [false, true] {
        let mut store = store(Rules::Format4);
        let place = store.join(campaign(1, 1));
        let late = store.withdrawal(&place).unwrap();
        if takes_over {
            assert_eq!(
                store.apply(recipe(1, "up")).unwrap().revision,
                place.modified
            );
            assert!(store.withdrawal(&place).is_none());
        }
        store.state = reload(&store.state);
        store.apply(late).unwrap();
        assert_eq!(store.line() == [1], takes_over);
    }
}

#[test]
fn a_call_does_not_withdraw_a_key_that_a_recipe_made() {
    let mut store = store(Rules::Format4);
    store.join(lock(1, 1));
    store.apply(recipe(2, "")).unwrap();
    let place = store.join(lock(2, 1));
    assert_eq!(place.key, "job/2");
    assert!(store.withdrawal(&place).is_none());
}

#[test]
fn a_repeat_finds_its_key_and_the_next_tenure_has_another() {
    let mut store = store(Rules::Format4);
    let first = store.join(lock(1, 1));
    assert_eq!(first.key, format!("job/1.{}", first.token));
    for repeat in [lock(1, 2), campaign(1, 2)] {
        let place = store.join(repeat);
        assert_eq!((&place.key, place.token), (&first.key, first.token));
    }
    store.unlock(&first.key);
    let second = store.join(lock(1, 1));
    store.unlock(&first.key);
    assert!(second.token > first.token && store.line() == [1]);
}

/// A restore leaves such a key, and a client that chooses its lease's id may then use that id again.
#[test]
fn an_older_tenures_key_under_another_lease_hides_no_key_from_a_repeat_or_an_unlock() {
    let mut store = store(Rules::Format4);
    store.apply(Op::Put(put("job/1.1", "", 2))).unwrap();
    let first = store.join(lock(1, 1));
    assert_eq!(store.join(lock(1, 2)).key, first.key);
    store.unlock(b"job/1");
    assert_eq!(store.line(), [2]);
}

#[test]
fn an_unlock_by_etcds_name_takes_effect_from_a_node_that_lags() {
    let mut store = store(Rules::Format4);
    let lagging = store.state.clone();
    store.join(lock(1, 1));
    let mut release = Release::unlock("job/1".into());
    for (seen, is_done) in [(lagging, false), (store.state.clone(), true)] {
        let reply = store.apply(release.attempt(&seen)).unwrap();
        assert_eq!(release.is_done(&reply, &store.state), is_done);
        assert_eq!(store.line().is_empty(), is_done);
    }
}

#[test]
fn a_call_finds_its_own_put_in_a_snapshot_and_not_a_repeats() {
    let mut store = store(Rules::Format4);
    let place = store.join(lock(1, 1));
    assert_eq!(lock(1, 1).place_in(&reload(&store.state)), Some(place));
    store.join(lock(1, 2));
    assert_eq!(lock(1, 1).place_in(&store.state), None);
}

#[test]
fn only_waiters_of_an_ended_run_are_withdrawn_and_only_after_the_grace() {
    let mut store = store(Rules::Format4);
    (1..=4).for_each(|lease| drop(store.join(lock(lease, 1))));
    let mut orphans = Orphans::default();
    let mut line_at = |store: &mut Store, now| {
        for op in orphans.due(&store.state, first_run_is(RunVerdict::Ended), now, GRACE, 1) {
            store.apply(op).unwrap();
        }
        store.line()
    };
    assert_eq!(line_at(&mut store, GRACE), [1, 2, 3, 4]);
    store.join(lock(2, 2));
    assert_eq!(line_at(&mut store, 2 * GRACE), [1, 2, 4]);
    assert_eq!(line_at(&mut store, 2 * GRACE), [1, 2]);
    assert_eq!(line_at(&mut store, 9 * GRACE), [1, 2]);
}

#[test]
fn a_waiter_that_wins_while_it_is_taken_for_an_orphan_keeps_the_lock() {
    let mut store = store(Rules::Format4);
    let holder = store.join(lock(1, 1));
    store.join(lock(2, 1));
    let mut due = Orphans::default().due(
        &store.state,
        |_, _| RunVerdict::Ended,
        GRACE,
        Duration::ZERO,
        9,
    );
    store.unlock(&holder.key);
    store.apply(due.remove(0)).unwrap();
    assert_eq!(store.line(), [2]);
}

#[test]
fn a_silent_nodes_waiters_stay_until_their_turn_and_then_go_together() {
    let mut store = store(Rules::Format4);
    store.grant(5, 60).unwrap();
    let [holder, ..] = [(1, 1), (2, 1), (3, 1), (4, 2), (5, 1)]
        .map(|(lease, boot)| store.join(claiming(lease, boot)));
    assert!(store.due_for_silence().is_empty());
    store.unlock(&holder.key);
    store.state = reload(&store.state);
    store.apply_each(store.due_for_silence());
    assert_eq!(store.line(), [4, 5]);
}

/// The line after each of the leader's looks, a second of the lease clock apart, with repeats left out.
fn lines_while_watched(store: &mut Store, looks: u64) -> Vec<Vec<i64>> {
    let (mut orphans, mut lines) = (Orphans::default(), Vec::new());
    for _ in 0..looks {
        let watched = |_, _| RunVerdict::Watched;
        store.apply_each(orphans.due(&store.state, watched, GRACE, GRACE, 9));
        lines.push(store.line());
        store.pass(1000);
    }
    lines.dedup();
    lines
}

#[test]
fn one_missed_turn_costs_only_its_own_key_and_a_second_those_of_its_run() {
    let mut store = store(Rules::Format5);
    (5..=7).for_each(|id| drop(store.grant(id, 60).unwrap()));
    let [holder, ..] = [(1, 1), (2, 1), (3, 1), (4, 1), (5, 1), (6, 2), (7, 1)]
        .map(|(lease, boot)| store.join(claiming(lease, boot)));
    assert_eq!(lines_while_watched(&mut store, 20).len(), 1);
    store.unlock(&holder.key);
    assert_eq!(
        lines_while_watched(&mut store, 2 * (Orphans::TURN.as_secs() + 1)),
        [&[2, 3, 4, 5, 6, 7][..], &[3, 4, 5, 6, 7], &[6, 7]]
    );
}

#[test]
fn no_turn_is_missed_while_the_lease_clock_stands_or_once_the_key_is_claimed() {
    let mut store = store(Rules::Format5);
    let [holder, waiter] = [1, 2].map(|lease| store.join(claiming(lease, 1)));
    store.unlock(&holder.key);
    let mut orphans = Orphans::default();
    for now in (0..60).map(Duration::from_secs) {
        let watched = |_, _| RunVerdict::Watched;
        assert!(orphans.due(&store.state, watched, now, GRACE, 9).is_empty());
    }
    store.apply(waiter.claim()).unwrap();
    assert_eq!(lines_while_watched(&mut store, 20), [[2]]);
}

#[test]
fn a_turn_is_missed_though_the_verdict_on_its_node_keeps_changing() {
    let mut store = store(Rules::Format5);
    let [holder, _] = [1, 2].map(|lease| store.join(claiming(lease, 1)));
    store.unlock(&holder.key);
    let mut orphans = Orphans::default();
    for second in 0..=Orphans::TURN.as_secs() {
        assert_eq!(store.line(), [2]);
        let flapping = |_, _| [RunVerdict::Silent, RunVerdict::Watched][second as usize % 2];
        let now = Duration::from_secs(second);
        store.apply_each(orphans.due(&store.state, flapping, now, GRACE, 9));
        store.pass(1000);
    }
    assert!(store.line().is_empty());
}

#[test]
fn a_waiter_needs_no_claim_until_the_cluster_is_in_format_5() {
    for format in 3..=5 {
        let rules = Rules::of_format(format);
        let mut store = store(rules);
        let [_, waiter] = [lock(1, 1), lock(2, 1)].map(|join| {
            let reply = store.apply(join.op(rules)).unwrap();
            join.place(reply, &store).unwrap().0
        });
        let position = waiter.position(&store.state, &Caller::Anonymous);
        assert_eq!(position.unwrap().unwrap().is_unclaimed, format == 5);
    }
}

#[test]
fn a_claim_disarms_a_late_withdrawal_unless_it_was_given_back_before_its_turn() {
    for is_given_back_in_time in [false, true] {
        let mut store = store(Rules::Format4);
        let [holder, waiter] = [1, 2].map(|lease| store.join(claiming(lease, 1)));
        let late = waiter
            .clone()
            .into_withdrawal()
            .op_while_waiting(&store.state)
            .unwrap();
        let before = (store.state.revision(), store.state.hash());
        store.apply(waiter.claim()).unwrap();
        assert!(store.state.revision() == before.0 && store.state.hash() != before.1);
        if is_given_back_in_time {
            store.apply(waiter.give_claim_back()).unwrap();
        }
        store.unlock(&holder.key);
        store.apply_each(vec![waiter.give_claim_back(), late]);
        assert_eq!(store.line().is_empty(), is_given_back_in_time);
    }
}

#[test]
fn a_hailed_waiters_claim_counts_only_after_the_release() {
    for is_after_the_release in [false, true] {
        let mut store = store(Rules::Format7);
        let [holder, waiter] = [1, 2].map(|lease| store.join(claiming(lease, 1)));
        let release = Release::unlock(holder.key).attempt(&store.state);
        let mut ops = vec![waiter.claim_if_first(), release];
        ops.rotate_left(usize::from(is_after_the_release));
        store.apply_each(ops);
        let due = store.due_for_silence();
        assert_eq!(due.is_empty(), is_after_the_release);
    }
}

#[test]
fn only_a_holders_release_and_a_join_to_a_long_line_wait_for_the_next_claim() {
    let mut store = store(Rules::Format7);
    let outlook = |store: &Store, ops: Vec<Op>| -> Outlook {
        Proposal::of(Caller::Anonymous, ops).outlook(|| Some(&store.state))
    };
    let join = || Op::Join(Box::new(claiming(4, 1)));
    let [holder, next] = [1, 2].map(|lease| store.join(claiming(lease, 1)));
    assert_eq!(outlook(&store, vec![join()]).concern, Concern::Proposer);
    store.join(claiming(3, 1));

    let release = |place: &Place| Release::unlock(place.key.clone()).attempt(&store.state);
    let hand_over = outlook(&store, vec![release(&holder), join()]);
    assert_eq!(hand_over.concern, Concern::NextClaim);
    assert_eq!(hand_over.successors, [(NodeId(1), next.token)]);
    assert_eq!(outlook(&store, vec![release(&next)]), Outlook::default());
    let beside_a_put = vec![release(&holder), Op::Put(put("key", "", 0))];
    assert_eq!(outlook(&store, beside_a_put).concern, Concern::Proposer);
    let campaign = Op::Join(Box::new(campaign(4, 1)));
    assert_eq!(outlook(&store, vec![campaign]).concern, Concern::Proposer);
}

#[test]
fn a_withdrawal_that_a_node_has_forgotten_is_not_reported_as_an_expiry() {
    let mut store = store(Rules::Format4);
    let withdraw = |store: &mut Store, lease| {
        let place = store.join(lock(lease, 1));
        let op = place
            .clone()
            .into_withdrawal()
            .op_while_waiting(&store.state);
        store.apply(op.unwrap()).unwrap();
        place
    };
    let failure =
        |store: &Store, place: &Place| place.position(&store.state, &Caller::Anonymous).err();
    store.join(lock(1, 1));
    let withdrawn = withdraw(&mut store, 2);
    assert_eq!(failure(&store, &withdrawn), None);

    let mut from_snapshot = store.clone();
    from_snapshot.state = reload(&store.state);
    (0..5000).for_each(|_| drop(withdraw(&mut store, 3)));
    for mut store in [store, from_snapshot] {
        assert_eq!(failure(&store, &withdrawn), Some(Place::LOST));
        let deleted = store.join(lock(4, 1));
        store.unlock(&deleted.key);
        assert_eq!(failure(&store, &deleted), Some(errors::SESSION_EXPIRED));
        store.pass(61_000);
        assert_eq!(failure(&store, &withdrawn), Some(errors::SESSION_EXPIRED));
    }
}

#[test]
fn no_candidate_with_an_empty_value_is_ever_taken_for_a_mutex() {
    let mut store = store(Rules::Format3);
    store.apply(recipe(1, "")).unwrap();
    let change = Change {
        record: store.state.get(b"job/1").unwrap().clone(),
        prev: None,
    };
    let built = Builder::from(store.state.clone()).finish();
    let (loaded, built_and_loaded) = (reload(&store.state), reload(&built));
    assert_eq!(loaded.hash(), store.state.hash());
    for _ in 0..2000 {
        store.apply(Op::Put(put("other/2", "", 2))).unwrap();
    }
    for state in [&store.state, &loaded, &built, &built_and_loaded] {
        assert!(state.creates_candidate(&change, b"job/"));
    }
}

#[test]
fn no_record_of_an_owner_outlives_its_key() {
    let endings: [fn(&mut Store); 3] = [
        |store| drop(store.apply(Op::DeleteRange(delete("a", "z")))),
        |store| drop(store.apply(Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 1 }))),
        |store| _ = store.pass(61_000),
    ];
    // A range or a lease with many keys is deleted by a sweep.
    for (end, other_keys) in endings.into_iter().flat_map(|end| [(end, 0), (end, 200)]) {
        let [by_call, by_recipe] = [Op::Join(campaign(1, 1).into()), recipe(1, "up")].map(|op| {
            let mut store = store(Rules::Format4);
            store.apply(op).unwrap();
            for number in 0..other_keys {
                store
                    .apply(Op::Put(put(&format!("k{number}"), "", 1)))
                    .unwrap();
            }
            let before = store.state.hash();
            end(&mut store);
            (before, store.state.hash())
        });
        assert_ne!(by_call.0, by_recipe.0);
        assert_eq!(by_call.1, by_recipe.1);
    }
}

#[test]
fn owners_fill_several_chunks_and_a_restore_drops_them() {
    let mut store = store(Rules::Format4);
    for lease in 5..17_000 {
        store.grant(lease, 60).unwrap();
        store.join(lock(lease, 1));
    }
    let backup = reload(&store.state);
    assert!(lock(16_999, 1).place_in(&backup).is_some());
    assert!(
        lock(16_999, 1)
            .place_in(&Builder::from(backup).finish())
            .is_none()
    );
}
