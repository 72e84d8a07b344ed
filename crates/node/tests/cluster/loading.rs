//! Serving before the values are in, merging runs, and migrating: the tables in `checkpoint/loader.rs`.
//!
//! Most of these step a node's jobs by hand, so that it is cold for exactly as long as they want.

use std::time::Duration;

use tidewater_node::{
    Fatal,
    machine::{self, Backfiller, Disks, Progress},
};
use tidewater_state::{Caller, Op, Past, Push};
use tidewater_storage::{Checkpoints, Gap, Query};
use tidewater_wire::{
    KeyRange, NodeId, Revision,
    operatorpb::{Edit, PushLogRequest, PushRequest},
    pb,
};

use crate::{manual::*, support::*};

#[tokio::test]
async fn a_start_reads_no_value_and_each_need_reads_one_block() {
    let mut node = Manual::filled(1).await.restarted(0);
    assert_eq!(node.cold_count(), KEYS);
    let (before, old) = (node.store.state().revision(), node.record(200));
    node.apply([put_value(200, 1)]);
    assert!(old.is_cold());

    node.store.history.load(&[node.record(0)]).unwrap();
    node.apply([keep_value(399)]);
    assert!(node.record(399).value() == value(399, 0).as_bytes());
    let query = Query {
        range: KeyRange::Key(key(200).into()),
        after: before,
        through: Revision::MAX,
        max_bytes: 1 << 20,
        want_prev: true,
    };
    assert_eq!(node.store.history.read_recent(&query), None);
    let changes = node.store.history.read(&query).unwrap().changes;
    assert!(changes[0].prev.as_ref().unwrap().value() == value(200, 0).as_bytes());
    assert!((KEYS - 3 * 60..KEYS - 3).contains(&node.cold_count()));
    assert!(node.store.capture_whole().is_none());
    node.assert_holds(|number| usize::from(number == 200));
}

#[tokio::test]
async fn a_push_records_cold_values_and_its_cold_record_is_shown() {
    let mut warm = Manual::filled(1).await;
    let mut cold = warm.restarted(0);
    let delete = |number| Edit {
        key: key(number).into(),
        value: None,
    };
    let request = PushRequest {
        prefix: "key".into(),
        base_revision: warm.store.state().revision().0,
        base_keys: KEYS as u64,
        edits: (100..300).map(delete).collect(),
        ..Default::default()
    };
    let push = Op::Push(Box::new(Push { request, time: 1 }));
    warm.apply([push.clone()]);
    cold.apply([push]);
    assert_eq!(cold.store.state().hash(), warm.store.state().hash());

    cold.checkpoint().unwrap();
    let store = cold.restarted(1).store;
    let request = PushLogRequest {
        with_values: true,
        ..Default::default()
    };
    let state = store.state().clone();
    let page = state
        .push_log(&Caller::Server, &request, &*store.history)
        .unwrap();
    let before = page.pushes[0].changes.iter().flat_map(|it| &it.before);
    assert!(before.eq(&originals(100..300)));
}

#[tokio::test]
async fn checkpoints_keep_up_during_a_load_and_history_keeps_every_previous_value() {
    let mut node = Manual::filled(1).await.restarted(0);
    let before = node.store.state().revision();
    for round in 0..2 {
        node.overwrite(round * 100..round * 100 + 100);
        assert!(node.store.uncovered_log().room.is_some());
        assert_eq!(node.checkpoint().unwrap(), 1);
        assert_eq!(node.store.uncovered_log().bytes, 0);
        assert_eq!(node.cold_count(), KEYS - 100 - round * 100);
    }
    let mut cut = node.restarted(1);
    assert_eq!(cut.store.applied(), node.store.applied());
    assert_eq!(cut.replaced_after(before), originals(0..200));
    // No index names the first run after this, and history still needs it.
    cut.overwrite(200..KEYS);
    cut.apply([Op::DeleteRange(pb::DeleteRangeRequest {
        key: "a".into(),
        range_end: "key".into(),
        ..Default::default()
    })]);
    assert_eq!(cut.checkpoint().unwrap(), 1);
    let mut cut = cut.restarted(2);
    assert_eq!(cut.replaced_after(before), originals(0..KEYS));

    for (node, count) in [(&mut node, 200), (&mut cut, KEYS)] {
        node.assert_holds(|number| usize::from(number < count));
        assert!(!node.store.history.borrows());
        node.checkpoint().unwrap();
        let node = node.restarted(3);
        assert_eq!(node.replaced_after(before), originals(0..count));
    }
    assert_eq!(find(&cut.disk, "checkpoints/", &value(0, 0)), None);
}

#[tokio::test]
async fn a_power_cut_at_any_step_of_making_history_whole_loses_none_of_it() {
    let mut start = Manual::filled(1).await.restarted(0);
    let before = start.store.state().revision();
    start.overwrite(0..KEYS);
    start.checkpoint().unwrap();
    for steps in 0.. {
        let mut node = start.restarted(0);
        node.disk.crash_after(Some(steps));
        let outcome = node.load(&Peer(None)).and_then(|_| node.checkpoint());
        node.disk.crash_after(None);
        let next = node.restarted(steps);
        assert_eq!(next.replaced_after(before), originals(0..KEYS));
        if outcome.is_ok() && !next.store.history.borrows() {
            return assert!(steps > 10);
        }
    }
}

#[tokio::test]
async fn a_borrowed_value_that_is_damaged_costs_only_its_own_revision() {
    let mut node = Manual::filled(1).await.restarted(0);
    let before = node.store.state().revision();
    node.overwrite(0..100);
    node.checkpoint().unwrap();
    node.damage(50);
    let mut node = node.restarted(1);
    node.assert_holds(|number| usize::from(number < 100));
    let (after, through) = (Revision(before.0 + 50), Revision(before.0 + 51));
    assert_eq!(node.store.history.gaps(), [Gap { after, through }]);
    assert_eq!(node.replaced_after(through), originals(51..100));
    assert!(!node.store.history.borrows());
}

#[tokio::test]
async fn a_checkpoint_of_a_cold_state_keeps_the_values_that_were_never_loaded() {
    let mut node = Manual::filled(1).await.restarted(0);
    node.apply((KEYS..2 * KEYS).map(|number| put_value(number, 0)));
    assert_eq!((node.checkpoint().unwrap(), node.cold_count()), (1, KEYS));
    node.restarted(1).assert_holds(|_| 0);
}

#[tokio::test]
async fn a_power_cut_at_any_step_of_a_checkpoint_or_merge_leaves_a_whole_state() {
    let start = Manual::filled(1).await;
    for steps in 0.. {
        let mut node = start.restarted(0);
        node.assert_holds(|_| 0);
        node.apply((0..KEYS / 2).map(|number| put_value(number, 1)));
        node.disk.crash_after(Some(steps));
        let outcome = node.checkpoint();
        node.disk.crash_after(None);

        let mut next = node.restarted(steps);
        let is_new = next.store.state().hash() == node.store.state().hash();
        next.assert_holds(|number| usize::from(is_new && number < KEYS / 2));
        if let Ok(checkpoints) = outcome
            && is_new
            && next.runs().len() == 1
        {
            assert_eq!(checkpoints, 2, "the second names the merged run");
            assert!(next.runs()[0].1 < 1200 * KEYS as u64);
            return assert!(steps > 20);
        }
    }
}

#[tokio::test]
async fn a_power_cut_at_any_step_of_a_migration_leaves_one_format_or_the_other() {
    let start = Manual::filled(1).await;
    let (image, disk) = (start.store.capture(), start.disk.disk());
    let folder = Checkpoints::open(disk.folder("checkpoints").unwrap()).unwrap();
    let (index, meta) = (image.point.position.index, image.point.encode());
    folder
        .write_in_format_1(index, image.state.into_chunks(), &meta)
        .unwrap();
    folder.remove_runs_but(&[]).unwrap();
    for steps in 0.. {
        let mut node = start.restarted(0);
        assert_eq!(node.cold_count(), 0);
        node.apply((0..50).map(|number| put_value(number, 1)));
        node.disk.crash_after(Some(steps));
        let outcome = node.checkpoint();
        node.disk.crash_after(None);

        let mut next = node.restarted(steps);
        let is_migrated = next.cold_count() == KEYS;
        next.assert_holds(|number| usize::from(is_migrated && number < 50));
        if outcome.is_ok() && is_migrated {
            return assert!(steps > 5);
        }
    }
}

#[tokio::test]
async fn two_damaged_nodes_repair_each_other_and_then_their_disks() {
    let start = Manual::filled(3).await;
    let [mut a, mut b] = [10, 300].map(|number| {
        let node = start.restarted(0);
        node.damage(number);
        node
    });
    assert!(!a.load(&Peer(None)).unwrap());
    assert_eq!(a.cold_count(), 1);
    assert!(a.store.history.load(&[a.record(10)]).is_err());
    assert!(!a.applier.prefetch([&a.entry([keep_value(10)])]).unwrap());

    // What `a` lacks is then only in history.
    b.apply([put_value(10, 1)]);
    assert!(a.load(&b.peer()).unwrap() && b.load(&a.peer()).unwrap());
    a.apply([keep_value(10)]);
    assert!(a.checkpoint().unwrap() > 0);
    a.restarted(0).assert_holds(|_| 0);
}

#[tokio::test]
async fn a_missing_run_is_fetched_from_a_peer() {
    let start = Manual::filled(3).await;
    let disk = start.disk.image();
    let folder = Checkpoints::open(disk.disk().folder("checkpoints").unwrap()).unwrap();
    folder.remove_runs_but(&[]).unwrap();
    let mut node = Manual::open(disk, start.store.tuning.clone());
    assert!(node.load(&start.peer()).unwrap());
    node.checkpoint().unwrap();
    node.restarted(0).assert_holds(|_| 0);
}

#[tokio::test]
async fn a_value_that_peers_have_compacted_is_forgotten_unless_an_entry_needs_it() {
    let mut peer = Manual::filled(3).await;
    let [mut overwrites, mut needs] = [(); 2].map(|()| peer.restarted(0));
    peer.apply([put_value(10, 1), put_value(11, 1)]);
    peer.compact();
    overwrites.damage(10);
    needs.damage(10);

    assert!(!overwrites.load(&peer.peer()).unwrap());
    overwrites.apply([put_value(10, 1), put_value(11, 1)]);
    assert!(overwrites.load(&peer.peer()).unwrap());

    // It has an unsealed change, too, whose previous value it cannot read.
    needs.apply([put_value(11, 1)]);
    let entry = needs.entry([keep_value(10)]);
    assert!(!needs.applier.prefetch([&entry]).unwrap());
    assert!(!needs.load(&peer.peer()).unwrap());
    let point = needs.fetch_snapshot(&peer.peer());
    needs.store.apply.allow_skip_to(point.position);
    assert!((0..2).any(|_| needs.applier.prefetch([&entry]).unwrap()));
    let mut outcomes = Vec::new();
    (needs
        .applier
        .apply(entry, &mut outcomes, Duration::default, || ()))
    .unwrap();
    assert!(outcomes.is_empty(), "the snapshot covers the entry");
    for mut node in [needs.restarted(0), needs] {
        assert_eq!(node.store.state().hash(), peer.store.state().hash());
        node.assert_holds(|number| usize::from(matches!(number, 10 | 11)));
    }
}

#[tokio::test]
async fn a_snapshot_costs_no_history_that_the_node_has_or_can_replay() {
    let mut peer = Manual::filled(3).await;
    let mut node = peer.restarted(0);
    let start = node.store.state().revision();
    (0..4).for_each(|number| peer.overwrite(number..number + 1));

    node.store.apply.set_replayable(node.store.applied().next());
    (node.checkpointer).want_snapshot(NodeId(1), peer.store.applied());
    for _ in 0..100 {
        let progress = node.checkpointer.step(&peer.peer(), node.now).unwrap();
        assert!(matches!(progress, Progress::Busy | Progress::Idle));
    }
    node.overwrite(0..1);
    let point = node.fetch_snapshot(&peer.peer());
    // An entry that came while the snapshot was on its way.
    node.overwrite(1..2);
    node.applier.install(point.position).unwrap();

    let skipped = Gap {
        after: start.next().next(),
        through: peer.store.state().revision(),
    };
    for node in [node.restarted(0), node] {
        assert_eq!(node.store.history.gaps(), [skipped]);
    }
}

#[tokio::test]
async fn history_that_peers_have_compacted_is_not_reported_as_lost() {
    let mut peer = Manual::filled(3).await;
    let mut node = peer.restarted(0);
    peer.overwrite(0..4);
    (node.checkpointer).want_snapshot(NodeId(1), peer.store.applied());
    let point = node.fetch_snapshot(&peer.peer());
    node.applier.install(point.position).unwrap();
    peer.overwrite(4..5);
    peer.compact();

    let mut backfiller = Backfiller::default();
    for second in 0..20 {
        let now = Duration::from_secs(second);
        backfiller.step(&node.store, &peer.peer(), now).unwrap();
    }
    assert_eq!(node.store.history.gaps().len(), 1);
    assert_eq!(node.store.history.given_up(), None);
}

#[tokio::test]
async fn a_lone_node_stops_at_a_damaged_value_and_keeps_its_files() {
    let mut node = Manual::filled(1).await.restarted(0);
    node.damage(10);
    let before = node.disk.files();
    assert!(matches!(
        node.load(&Peer(None)),
        Err(Fatal::NoPeerToRepair(_))
    ));
    assert_eq!(node.disk.files(), before);
}

#[tokio::test]
async fn puts_that_keep_their_values_wait_for_history_within_one_entry() {
    let node = Manual::filled(1).await;
    let history = &node.store.history;
    let entry = node.entry((0..2000).map(|_| keep_value(0)));
    let most = std::cell::Cell::new(0);
    let measure = || most.set(most.get().max(history.backlog().unsealed));
    let seal = || {
        assert!(node.store.try_state().is_some(), "readers may come in");
        measure();
        history.seal_through(history.head()).unwrap();
    };
    (node.applier)
        .apply(entry, &mut Vec::new(), Duration::default, seal)
        .unwrap();
    measure();
    // Each change weighs two values of a kilobyte, so the entry makes over 4 MB.
    assert!(most.get() < 8 * history.backlog().segment, "{most:?}");
    assert_eq!(node.record(0).version(), 2001);
}

#[tokio::test]
async fn replay_is_reckoned_by_what_commands_keep_and_compare_even_if_they_fail() {
    let mut node = Manual::filled(1).await;
    let mut work_of = |op: Op| {
        let before = node.store.capture().point.work;
        node.apply([op]);
        node.store.capture().point.work - before
    };
    assert!(work_of(keep_value(0)) >= work_of(put_value(0, 1)) * 9 / 10);

    let failing = |range_end: &'static str| {
        let every_key_exists = pb::Compare {
            key: key(0).into(),
            range_end: range_end.into(),
            result: pb::compare::CompareResult::Greater.into(),
            ..Default::default()
        };
        let put = pb::request_op::Request::RequestPut(pb::PutRequest {
            key: key(0).into(),
            lease: 404,
            ..Default::default()
        });
        Op::Txn(pb::TxnRequest {
            compare: vec![every_key_exists],
            success: vec![pb::RequestOp { request: Some(put) }],
            failure: Vec::new(),
        })
    };
    assert!(work_of(failing("kez")) >= work_of(failing("")) + 25 * KEYS as u64);
}

#[tokio::test]
async fn a_lone_node_forgets_a_damaged_value_that_is_not_live() {
    let start = Manual::filled(1).await;
    for is_compacted in [true, false] {
        let mut node = start.restarted(0);
        node.damage(10);
        node.overwrite(10..11);
        let replaced_at = node.store.state().revision();
        node.overwrite(11..12);
        if is_compacted {
            node.compact();
        }
        node.assert_holds(|number| usize::from(matches!(number, 10 | 11)));
        let given_up = node.store.history.given_up();
        assert_eq!(given_up, Some(replaced_at).filter(|_| !is_compacted));
        node.checkpoint().unwrap();
        let mut node = node.restarted(0);
        node.assert_holds(|number| usize::from(matches!(number, 10 | 11)));
    }
}

#[tokio::test]
async fn a_value_that_cannot_be_read_is_tried_again() {
    for size in [1, 3] {
        let mut node = Manual::filled(size).await.restarted_patiently();
        node.make_unreadable(10);
        node.overwrite(10..11);
        assert!(!node.load(&Peer(None)).unwrap() && node.store.has_damaged_values());
        node.disk.make_readable();
        node.assert_holds(|number| usize::from(number == 10));
        assert_eq!(node.store.history.given_up(), None);
        assert!(!node.store.has_damaged_values());
    }
}

#[tokio::test]
async fn a_lone_node_stops_at_a_value_that_it_can_never_read() {
    let mut node = Manual::filled(1).await.restarted(0);
    node.make_unreadable(10);
    let loaded = node.load(&Peer(None));
    assert!(matches!(loaded, Err(Fatal::NoPeerToRepair(_))));
}

#[tokio::test]
async fn a_borrowed_value_that_cannot_be_read_is_given_up_only_in_the_end() {
    let mut start = Manual::filled(1).await.restarted(0);
    let before = start.store.state().revision();
    start.overwrite(0..100);
    start.checkpoint().unwrap();
    for passes in [true, false] {
        let mut node = start.restarted_patiently();
        node.store.load_all().unwrap();
        node.make_unreadable(50);
        node.store.history.maintain(Duration::ZERO).unwrap();
        node.load(&Peer(None)).unwrap();
        assert!(node.store.history.borrows() && node.store.history.gaps().is_empty());
        if passes {
            node.disk.make_readable();
        }
        // The bad page may lend to two segments, which are made whole in turn.
        for turn in 1..=2 {
            let later = node.store.tuning.history.read_patience() * turn;
            node.store.history.maintain(later).unwrap();
            node.load(&Peer(None)).unwrap();
        }
        assert!(!node.store.history.borrows());
        match passes {
            true => assert_eq!(node.replaced_after(before), originals(0..100)),
            false => assert!(!node.store.history.gaps().is_empty()),
        }
    }
}

#[tokio::test]
async fn a_backup_from_the_folder_names_the_keys_whose_values_are_damaged() {
    let node = Manual::filled(1).await.restarted(0);
    node.damage(10);
    let disks = || Disks::new(node.disk.disk()).unwrap();
    assert!(machine::salvage(disks()).is_err());
    let saved = machine::salvage_what_is_intact(disks()).unwrap();
    assert!(saved.loss.unwrap().ends_with(&format!(": \"{}\"", key(10))));
    let records = saved.image.state.records(&KeyRange::prefix("key".into()));
    let values = Vec::from_iter(records.map(|record| record.value().to_vec()));
    assert_eq!(values, [originals(0..10), originals(11..KEYS)].concat());
}

#[tokio::test]
async fn a_backup_from_the_folder_leaves_out_a_damaged_value_though_an_alarm_refuses_writes() {
    let mut node = Manual::filled(1).await;
    node.apply((20..KEYS).map(|number| put_value(number, 1)));
    node.apply([Op::Alarm(pb::AlarmRequest {
        action: pb::alarm_request::AlarmAction::Activate.into(),
        member_id: 1,
        alarm: pb::AlarmType::Corrupt.into(),
    })]);
    assert!(node.checkpoint().unwrap() > 0);
    let node = node.restarted(0);
    assert_eq!(node.store.state().alarms().len(), 1);
    node.damage(10);
    let saved = machine::salvage_what_is_intact(Disks::new(node.disk.disk()).unwrap()).unwrap();
    assert!(saved.loss.unwrap().ends_with(&format!(": \"{}\"", key(10))));
}

#[tokio::test]
async fn a_backup_from_the_folder_applies_no_entry_that_a_snapshot_has_superseded() {
    let mut cluster = Cluster::start_members(1, |member| {
        member.tuning.checkpoint_work = u64::MAX / 4;
    })
    .await;
    for _ in 0..5 {
        put(cluster.node(0), &key(0)).await;
    }
    cluster.members[0].stop().await;
    let tuning = Member::new("").tuning;
    let mut node = Manual::open(cluster.members[0].disk.clone(), tuning);
    let mut entry = node.entry((0..KEYS).map(|number| put_value(number, 0)));
    entry.position.term.0 = node.store.log.last().term.0 + 1;
    let position = entry.position;
    (node
        .applier
        .apply(entry, &mut Vec::new(), Duration::default, || ()))
    .unwrap();
    assert!(node.checkpoint().unwrap() > 0);

    let image = machine::salvage(Disks::new(node.disk.disk()).unwrap()).unwrap();
    assert_eq!(image.point.position, position);
    assert_eq!(image.state.hash(), node.store.state().hash());
}
