//! Following an etcd. Another state plays its part.

use prost::Message;
use tidewater_state::{
    Builder, Caller, Change, Command, MOVE_OVERTAKEN, NOT_RENEWED, Op, State, digest_of_leases,
};
use tidewater_wire::{
    LeaseId, Revision, Status, authpb, errors,
    mvccpb::KeyValue,
    operatorpb::{
        MoveStage, MoveStepRequest, MovedChange, MovedChanges, MovedContents, MovedLease,
        MovedLeases, MovedRules, move_step_request::Step,
    },
};

use crate::{
    random_log::RandomLog,
    store::{Store, delete, put, reload},
};

const ETCD: u64 = 7;

fn follower(mut builder: Builder) -> Store {
    builder.follow(ETCD);
    Store {
        state: builder.finish(),
        ..Store::default()
    }
}

fn op(state: &State, step: Step) -> Op {
    Op::Move(Box::new(MoveStepRequest {
        etcd_cluster: ETCD,
        switches: state.read_only_switches(),
        step: Some(step),
    }))
}

fn take(store: &mut Store, step: Step) -> Result<(), Status> {
    store.apply(op(&store.state, step)).map(drop)
}

fn changes<'a>(history: impl IntoIterator<Item = &'a Change>) -> Step {
    let moved = |change: &Change| MovedChange {
        kv: Some(KeyValue::decode(change.record.wire()).unwrap()),
        ..Default::default()
    };
    let changes = history.into_iter().map(moved).collect();
    Step::Changes(MovedChanges { changes })
}

fn leases(ours: &State, theirs: &State) -> Step {
    let granted = theirs
        .lease_ttls()
        .map(|(id, ttl)| MovedLease { id: id.0, ttl });
    let ended = ours
        .lease_ttls()
        .filter(|(id, _)| theirs.lease_ttl(*id).is_none());
    Step::Leases(MovedLeases {
        granted: granted.collect(),
        ended: ended.map(|(id, _)| id.0).collect(),
    })
}

fn contents(theirs: &State) -> MovedContents {
    MovedContents {
        revision: theirs.revision().0,
        keys: theirs.key_count() as u64,
        leases: digest_of_leases(theirs.lease_ttls()),
        rules_revision: 1,
    }
}

fn enter(stage: MoveStage) -> Step {
    Step::Enter(stage.into())
}

#[test]
fn a_follower_ends_with_the_same_history_however_its_requests_repeat() {
    for seed in 0..20 {
        let (mut log, mut etcd) = (RandomLog::new(seed), Store::default());
        let (mut ours, mut marks) = (follower(Builder::default()), vec![0, 0]);
        for round in 0..30 {
            let entry = log.next(&etcd.state);
            etcd.terms = entry.proposal.terms();
            for Command { caller, op } in entry.proposal.commands {
                let _ = etcd.apply_as(&caller, op);
            }
            etcd.pass(entry.advance.as_millis() as u64);
            marks.push(etcd.history.len());
            // Each request repeats the one before, and leases come only now and then.
            take(&mut ours, changes(&etcd.history[marks[round]..])).unwrap();
            if round % 7 == 0 {
                let step = leases(&ours.state, &etcd.state);
                take(&mut ours, step).unwrap();
                ours.state = reload(&ours.state);
            }
            assert_eq!(ours.pass(1 << 30), 0);
        }
        assert!(etcd.history.len() > 30 && ours.history == etcd.history);
        let step = leases(&ours.state, &etcd.state);
        take(&mut ours, step).unwrap();
        take(&mut ours, Step::Seal(contents(&etcd.state))).unwrap();
        take(&mut ours, enter(MoveStage::Open)).unwrap();
        // Every key is filed under its lease.
        for store in [&mut ours, &mut etcd] {
            store.pass(1 << 50);
        }
        assert!(ours.state.records_from(0).eq(etcd.state.records_from(0)));
    }
}

#[test]
fn a_change_that_does_not_follow_is_refused_with_its_whole_request() {
    let mut etcd = Store::default();
    etcd.apply(Op::Put(put("a", "1", 0))).unwrap();
    etcd.apply(Op::Put(put("b", "1", 0))).unwrap();
    etcd.apply(Op::Put(put("a", "2", 0))).unwrap();
    etcd.apply(Op::DeleteRange(delete("b", ""))).unwrap();
    let mut other = Store::default();
    for key in ["x", "y", "z"] {
        other.apply(Op::Put(put(key, "", 0))).unwrap();
    }
    let ([a, b, a2, no_b], [x, _, z]) = (&etcd.history[..], &other.history[..]) else {
        panic!("each write makes a change");
    };
    for wrong in [
        vec![b],
        vec![a, a2],
        vec![x, b, a2],
        vec![a, b, a],
        vec![a, b, z, no_b, no_b],
    ] {
        let refusal = take(&mut follower(Builder::default()), changes(wrong)).unwrap_err();
        assert!(refusal.message.contains("differ"), "{refusal:?}");
    }
}

#[test]
fn only_a_cluster_with_all_of_etcd_renews_and_only_an_open_one_writes() {
    let mut etcd = Store::default();
    etcd.grant(5, 60).unwrap();
    etcd.apply(Op::Put(put("a", "", 5))).unwrap();
    let mut ours = follower(Builder::default());
    let renew = |store: &mut Store| store.state.renew(LeaseId(5), store.terms);
    let is_closed = |store: &mut Store| {
        store.apply(Op::Put(put("b", "", 0))).err() == Some(errors::READ_ONLY)
            && store.apply(store.state.switch_read_only()).is_err()
    };
    let seal = Step::Seal(contents(&etcd.state));
    assert!(
        take(&mut ours, seal.clone()).is_err(),
        "a revision is missing"
    );
    take(&mut ours, changes(&etcd.history)).unwrap();
    assert!(take(&mut ours, seal.clone()).is_err(), "a TTL is missing");
    let step = leases(&ours.state, &etcd.state);
    take(&mut ours, step).unwrap();
    assert_eq!(take(&mut ours, enter(MoveStage::Open)), Err(MOVE_OVERTAKEN));
    assert!(is_closed(&mut ours) && renew(&mut ours) == NOT_RENEWED);
    ours.terms.quota_bytes = 1;
    assert!(
        take(&mut ours, seal.clone())
            .unwrap_err()
            .message
            .contains("quota")
    );
    ours.terms.quota_bytes = 0;

    // What a cut-over had sent does nothing once it has been abandoned.
    let late_seal = op(&ours.state, seal.clone());
    take(&mut ours, seal.clone()).unwrap();
    assert!(is_closed(&mut ours) && renew(&mut ours) == 60);
    let late_opening = op(&ours.state, enter(MoveStage::Open));
    take(&mut ours, enter(MoveStage::Following)).unwrap();
    assert_eq!(ours.apply(late_seal).err(), Some(MOVE_OVERTAKEN));
    take(&mut ours, seal).unwrap();
    assert_eq!(ours.apply(late_opening).err(), Some(MOVE_OVERTAKEN));

    take(&mut ours, enter(MoveStage::Open)).unwrap();
    assert_eq!(
        ours.apply(Op::Put(put("b", "", 0))).unwrap().revision,
        Revision(3)
    );
    for late in [changes(&etcd.history), enter(MoveStage::Following)] {
        assert_eq!(take(&mut ours, late), Err(MOVE_OVERTAKEN));
    }
    let never_moved = take(&mut etcd, enter(MoveStage::Following));
    assert_eq!(never_moved, Err(errors::OTHER_ETCD));
}

#[test]
fn new_rules_end_only_the_logins_whose_passwords_have_changed() {
    let user = |name: &'static str, hash: &'static str| authpb::User {
        name: name.into(),
        password: hash.into(),
        ..Default::default()
    };
    let mut builder = Builder::default();
    let users = [user("same", "1"), user("changed", "1"), user("gone", "1")];
    builder.set_auth(true, 4, users, []);
    let mut ours = follower(builder);
    let login = |user: &str| Caller::Token {
        user: user.into(),
        auth_revision: 4,
    };
    let rules = |revision, hash| {
        Step::Rules(MovedRules {
            revision,
            users: vec![user("same", "1"), user("changed", hash)],
            roles: Vec::new(),
        })
    };
    let denied = ours.apply_as(&login("same"), op(&ours.state, rules(6, "2")));
    assert_eq!(denied.err(), Some(errors::PERMISSION_DENIED));
    take(&mut ours, rules(6, "2")).unwrap();
    take(&mut ours, rules(5, "1")).unwrap();
    let is_valid = |user| ours.state.auth().require_user(&login(user)).is_ok();
    assert_eq!(
        ["same", "changed", "gone"].map(is_valid),
        [true, false, false]
    );
    assert_eq!(ours.state.auth().password_hash("changed"), Some(&b"2"[..]));
}
