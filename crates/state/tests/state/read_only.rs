//! Read-only mode.

use std::time::Duration;

use tidewater_state::{AuthOp, Caller, Command, Op, ParallelWriter, State, Terms};
use tidewater_wire::{LeaseId, errors, pb};

use crate::{
    random_log::RandomLog,
    store::{Store, put, reload},
};

fn switch(store: &mut Store) {
    store.apply(store.state.switch_read_only()).unwrap();
}

#[test]
fn no_command_and_no_wait_changes_anything() {
    for seed in 0..20 {
        let (mut log, mut store) = (RandomLog::new(seed), Store::default());
        let mut run = |store: &mut Store| {
            let entry = log.next(&store.state);
            store.terms = entry.proposal.terms();
            store.state.advance_clock(entry.advance);
            let apply = |Command { caller, op }| store.apply_as(&caller, op).err();
            Vec::from_iter(entry.proposal.commands.into_iter().map(apply))
        };
        (0..10).for_each(|_| drop(run(&mut store)));
        switch(&mut store);
        store.state = reload(&store.state);
        let before = (store.state.hash(), store.history.len());
        for _ in 0..10 {
            let errors = run(&mut store);
            assert!(errors.iter().all(|it| *it == Some(errors::READ_ONLY)));
            assert_eq!(store.pass(1 << 40), 0);
        }
        assert_eq!((store.state.hash(), store.history.len()), before);
    }
}

#[test]
fn puts_that_threads_would_share_are_refused_too() {
    struct Two;
    impl tidewater_state::Workers for Two {
        fn threads(&self) -> usize {
            2
        }
        fn run(&self, jobs: Vec<tidewater_state::Job<'_>>) {
            jobs.into_iter().for_each(|job| job());
        }
    }
    let mut store = Store::default();
    switch(&mut store);
    let command = Command {
        caller: Caller::Server,
        op: Op::Put(put("a", "b", 0)),
    };
    let mut writer = ParallelWriter::new(Two, Default::default());
    writer.look_ahead(&store.state, std::iter::repeat_n(&command, 1000));
    let (state, changes) = (&mut store.state, &mut store.history);
    let reply = writer.apply(state, command, store.terms, true, changes, &mut None);
    assert_eq!(reply.err(), Some(errors::READ_ONLY));
}

#[test]
fn a_lease_keeps_the_time_that_it_had_and_can_be_renewed() {
    let mut store = Store::default();
    for (id, ttl) in [(1, 2), (2, 8), (3, 8)] {
        store.grant(id, ttl).unwrap();
    }
    // The same entry makes the first lease overdue, and begins the mode.
    store.state.advance_clock(Duration::from_secs(3));
    switch(&mut store);
    assert_eq!(store.pass(60_000), 0);
    assert_eq!(store.state.renew(LeaseId(3), Terms::default()), 8);
    assert_eq!(store.pass(60_000), 0);
    switch(&mut store);
    let ended = [0, 5000, 1, 2999, 1].map(|millis| store.pass(millis));
    assert_eq!(ended, [1, 0, 1, 0, 1]);
}

#[test]
fn a_switch_that_lands_late_does_nothing() {
    let mut store = Store::default();
    switch(&mut store);
    let late = store.state.switch_read_only();
    switch(&mut store);
    switch(&mut store);
    store.apply(late).unwrap();
    assert!(store.state.is_read_only());
    assert_ne!(store.state.hash(), State::default().hash());
}

#[test]
fn users_and_the_compaction_point_stay_but_logins_can_be_ended() {
    let mut store = Store::default();
    switch(&mut store);
    let compact = Op::Compact(pb::CompactionRequest {
        revision: 1,
        physical: false,
    });
    for op in [compact, Op::auth(AuthOp::RoleAdd(Default::default()))] {
        assert_eq!(store.apply(op).err(), Some(errors::READ_ONLY));
    }
    let rotate = Op::auth(AuthOp::RotateSecret("new".into()));
    assert_ne!(store.apply(rotate).err(), Some(errors::READ_ONLY));
}
