//! History against a model, through sealing, merging, compaction, crashes, gaps and damage.

mod costs;
mod formats;
mod long;
mod model;
mod remains;
mod rewrite;
mod stubs;
mod threads;

use std::time::Duration;

use model::{Model, OPTIONS, all_keys, open, query, read_all};
use rand::RngExt;
use tidewater_state::{Change, Record};
use tidewater_storage::{
    Disk, Gap, History, HistoryError, HistoryOptions, MemDisk, Query, StorageError,
};
use tidewater_wire::{KeyRange, LeaseId, Revision};

const START: Revision = Revision(1);
/// Each turn of the background removes one.
const MOST_FILES_REPLACED: usize = 10;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Appends `count` revisions in small groups, with the background keeping up.
fn grow(history: &History, model: &mut Model, count: usize) {
    for _ in 0..count / 10 {
        history.append(model.write(10));
        history.maintain(seconds(0)).unwrap();
    }
}

fn sealed(model: &mut Model, count: usize) -> (MemDisk, History) {
    let disk = MemDisk::new();
    let history = open(&disk, OPTIONS, START);
    grow(&history, model, count);
    history.seal_through(model.head).unwrap();
    drop(history);
    let history = open(&disk, OPTIONS, model.head);
    (disk, history)
}

fn fill_gaps(history: &History, peer: &History) {
    while let Some(mut backfill) = history.backfill() {
        while let Some(gap) = backfill.wanted() {
            let exported = peer
                .export_from(gap, backfill.taken(), &mut Default::default(), 2000)
                .unwrap();
            backfill.receive(history, &exported).unwrap();
        }
    }
}

fn lost_revisions(history: &History) -> i64 {
    let gaps = history.gaps().into_iter();
    gaps.map(|gap| gap.through.0 - gap.after.0).sum()
}

/// Checks every revision that is in no gap.
fn assert_rest_is_served(history: &History, model: &Model) {
    let mut after = START;
    let ends = history.gaps().into_iter().map(|g| (g.after, g.through));
    for (through, next) in ends.chain([(model.head, model.head)]) {
        let rest = query(all_keys(), after);
        let rest = Query { through, ..rest };
        let expected = model.answer(&rest);
        assert_eq!(read_all(history, rest).unwrap(), expected);
        after = next;
    }
}

fn assert_complete(history: &History, model: &Model) {
    let everything = query(all_keys(), Revision(0));
    let expected = model.answer(&everything);
    assert_eq!(read_all(history, everything).unwrap(), expected);
}

#[test]
fn every_way_of_reading_agrees_with_the_model() {
    // The larger sizes give segments many leaves and marks, and the tail many runs.
    for (seed, scale) in [1, 1, 1, 1, 10, 10, 60].into_iter().enumerate() {
        let options = HistoryOptions {
            segment_bytes: OPTIONS.segment_bytes * scale,
            recent_bytes: OPTIONS.recent_bytes * scale,
            ..OPTIONS
        };
        let mut model = Model::new(seed as u64, 100 * scale.pow(2) as u32);
        let history = open(&MemDisk::new(), options, START);
        let mut floor = Revision(0);
        for step in 0..300 {
            let count = model.rng.random_range(0..8 + 2 * scale as usize);
            history.append(model.write(count));
            match model.rng.random_range(0..100) {
                ..70 => history.maintain(seconds(step)).unwrap(),
                70..76 if seed % 2 == 0 => history.seal_through(model.head).unwrap(),
                76 => {
                    floor.0 = model.rng.random_range(floor.0..model.head.0);
                    history.compact(floor.next());
                }
                _ => {}
            }
            for _ in 0..4 {
                model.check(&history, floor);
            }
            assert_eq!(history.gaps(), []);
        }
    }
}

#[test]
fn a_thread_with_other_work_does_not_scan_a_backlog_that_the_index_has_yet_to_reach() {
    let options = HistoryOptions::default();
    let (history, mut model) = (open(&MemDisk::new(), options, START), Model::new(0, 300));
    grow(&history, &mut model, 500);
    let indexed = model.head;
    history.append(model.write(5000));
    let one_key = model.answer(&query(all_keys(), START))[0].record.clone();
    let since = |after| Query {
        max_bytes: usize::MAX,
        ..query(KeyRange::Key(one_key.key().to_vec().into()), after)
    };

    let page = history.read_recent(&since(START)).unwrap();
    let through = page.through;
    assert!(through <= indexed);
    let expected = model.answer(&Query {
        through,
        ..since(START)
    });
    assert_eq!(page.changes, expected);
    assert_eq!(history.read_recent(&since(through)), None);
    let rest = read_all(&history, since(through)).unwrap();
    assert_eq!(rest, model.answer(&since(through)));
    assert!(history.read_recent(&since(model.head.previous())).is_some());

    history.maintain(seconds(0)).unwrap();
    let page = history.read_recent(&since(through)).unwrap();
    assert_eq!((page.changes, page.through), (rest, model.head));
}

#[test]
fn a_crash_at_any_step_loses_nothing_sealed() {
    for seed in 0..150 {
        let mut model = Model::new(seed, 300);
        let disk = MemDisk::new();
        let (mut checkpoint, mut floor, mut now) = (START, Revision(0), 0);
        for _ in 0..6 {
            let history = History::open(disk.disk(), OPTIONS, checkpoint, floor.next()).unwrap();
            assert_eq!(history.gaps(), [], "seed {seed}");
            model.check(&history, floor.min(checkpoint));
            history.append(model.answer(&query(all_keys(), checkpoint)));
            model.check(&history, floor);

            disk.crash_after(Some(model.rng.random_range(0..100)));
            while history.maintain(seconds(now)).is_ok() {
                now += 1;
                history.append(model.write(6));
                if model.rng.random_bool(0.6) && history.seal_through(model.head).is_ok() {
                    checkpoint = model.head;
                }
                if model.rng.random_bool(0.03) {
                    floor.0 = model.rng.random_range(floor.0..checkpoint.0);
                    history.compact(floor.next());
                }
            }
            model.check(&history, floor);
            drop(history);
            match model.rng.random_bool(0.7) {
                true => disk.power_loss(model.rng.random()),
                false => disk.crash_after(None),
            }
        }
    }
}

#[test]
fn readers_see_whole_revisions_while_others_append_seal_and_merge() {
    let mut model = Model::new(1, 300);
    let groups: Vec<_> = (0..1500).map(|_| model.write(4)).collect();
    let history = open(&MemDisk::new(), OPTIONS, START);
    let (history, model) = (&history, &model);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (number, group) in groups.into_iter().enumerate() {
                history.append(group);
                if number % 7 == 0 {
                    history.seal_through(history.head()).unwrap();
                }
            }
        });
        scope.spawn(move || {
            while history.head() < model.head {
                history.maintain(seconds(0)).unwrap();
            }
        });
        for range in [all_keys(), KeyRange::Key("/1/1/1".into())] {
            scope.spawn(move || {
                let whole = query(range, START);
                let (mut next, mut seen) = (whole.clone(), Vec::new());
                while next.after < model.head {
                    let page = history.read(&next).unwrap();
                    next.after = page.through;
                    seen.extend(page.changes);
                }
                assert_eq!(seen, model.answer(&whole));
            });
        }
    });
}

#[test]
fn compaction_unlinks_after_a_grace_and_keeps_the_oldest_revision_whole() {
    let mut model = Model::new(1, 300);
    let (disk, history) = sealed(&mut model, 2000);
    history.maintain(seconds(0)).unwrap();
    let before = disk.used_bytes();
    let oldest = history.revision_within(before / 3).unwrap();
    history.compact(oldest);
    assert_eq!(history.revision_within(before / 3), None);
    for now in 0..10 {
        history.maintain(seconds(now)).unwrap();
    }
    assert_complete(&history, &model);

    for now in 10..50 {
        history.maintain(seconds(now)).unwrap();
    }
    assert!(disk.used_bytes() <= before / 3);
    assert_eq!(history.disk_bytes(), disk.used_bytes());
    let read = history.read(&query(all_keys(), START));
    assert!(matches!(read, Err(HistoryError::Compacted { oldest: at }) if at == oldest));
    let rest = query(all_keys(), oldest.previous());
    assert_eq!(
        read_all(&history, rest.clone()).unwrap(),
        model.answer(&rest)
    );
}

#[test]
fn a_hold_keeps_compacted_changes_until_it_is_dropped_but_not_for_ever() {
    for is_dropped in [true, false] {
        let mut model = Model::new(1, 300);
        let (disk, history) = sealed(&mut model, 2000);
        let (before, hold) = (disk.used_bytes(), history.hold(START));
        history.compact(history.head());
        let grace = OPTIONS.compaction_grace.as_secs();
        let pass = |graces: std::ops::Range<u64>| {
            (graces.start * grace..graces.end * grace)
                .for_each(|now| history.maintain(seconds(now as _)).unwrap());
        };
        pass(0..20);
        assert_complete(&history, &model);
        let _kept = (!is_dropped).then_some(hold);
        pass(if is_dropped { 20..30 } else { 20..50 });
        assert!(disk.used_bytes() < before / 3);
    }
}

#[test]
fn a_hold_takes_no_more_of_the_disk_than_it_leaves_free() {
    let mut model = Model::new(1, 300);
    let (disk, history) = sealed(&mut model, 6000);
    let (before, _hold) = (disk.used_bytes(), history.hold(START));
    disk.set_capacity(Some(before + before / 2));
    assert!(!history.is_tight());
    history.compact(history.head());
    // Each turn removes one file, and a hold lasts for forty graces.
    for now in 0..30 * OPTIONS.compaction_grace.as_secs() {
        history.maintain(seconds(now as _)).unwrap();
    }
    assert!(disk.used_bytes() < before / 3);
}

#[test]
fn a_revision_that_outweighs_recent_history_leaves_memory_on_a_quiet_node() {
    let (disk, value) = (
        MemDisk::new(),
        vec![7; 2 * OPTIONS.recent_bytes.max(OPTIONS.segment_bytes) as usize],
    );
    let history = open(&disk, OPTIONS, START);
    for (number, value) in [&value[..], b"next"].into_iter().enumerate() {
        let at = Revision(START.0 + 1 + number as i64);
        let record =
            tidewater_state::Record::new(&[number as u8 + 1], value, at, at, 1, Default::default());
        history.append(vec![tidewater_state::Change { record, prev: None }]);
    }
    let is_in_memory = || history.feed(START, 1, |_, _| ()).is_some();
    let grace = OPTIONS.compaction_grace;
    history.maintain(grace).unwrap();
    history.maintain(grace).unwrap();
    assert!(is_in_memory());
    history.maintain(2 * grace).unwrap();
    assert!(!is_in_memory());
    assert_eq!(
        history.read(&query(all_keys(), START)).unwrap().changes[0]
            .record
            .value(),
        value
    );
}

#[test]
fn age_survives_a_restart_and_a_backfill_whatever_the_clock_reads() {
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, OPTIONS, START);
    for now in 100..20_100 {
        history.append(model.write(1));
        history.maintain(seconds(now)).unwrap();
    }
    let truth = |age: i64| Revision(model.head.0 - age);
    assert_eq!(history.revision_aged(seconds(20_000)), None);
    assert_eq!(history.revision_aged(seconds(99)), Some(truth(99)));
    assert_eq!(history.age_of(truth(99)), Some(seconds(99)));

    // Other processes' clocks read something else altogether.
    let restarted = open(&disk, OPTIONS, model.head);
    restarted.maintain(seconds(1 << 40)).unwrap();
    let backfilled = open(&MemDisk::new(), OPTIONS, model.head);
    backfilled.maintain(seconds(0)).unwrap();
    fill_gaps(&backfilled, &history);
    for history in [history, restarted, backfilled] {
        let found = history.revision_aged(seconds(15_000)).unwrap();
        assert!(truth(15_400) < found && found <= truth(15_000));
    }
}

#[test]
fn small_segments_are_merged() {
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, HistoryOptions::default(), START);
    for _ in 0..300 {
        history.append(model.write(3));
        history.seal_through(model.head).unwrap();
        for _ in 0..3 {
            history.maintain(seconds(0)).unwrap();
        }
    }
    assert!(disk.files().len() < 30, "{:?}", disk.files());
    assert_complete(&open(&disk, OPTIONS, model.head), &model);
}

#[test]
fn segments_too_large_to_merge_in_eights_are_merged_in_fewer() {
    for fifths in [1, 2] {
        let (disk, value) = (MemDisk::new(), vec![7; fifths * 10_000]);
        let options = HistoryOptions {
            segment_bytes: 110_000,
            ..HistoryOptions::default()
        };
        let history = open(&disk, options, START);
        for at in 2..42 {
            let record = Record::new(b"k", &value, START, Revision(at), at, LeaseId(0));
            history.append(vec![Change { record, prev: None }]);
            history.seal_through(Revision::MAX).unwrap();
            (0..8).for_each(|_| history.maintain(seconds(0)).unwrap());
        }
        assert_eq!(disk.files().len(), 40 / (5 / fifths));

        // A start opens none of them, and upkeep then finds their sizes.
        let history = open(&disk, options, Revision(41));
        assert_eq!(history.disk_bytes(), 0);
        history.maintain(seconds(0)).unwrap();
        assert_eq!(history.disk_bytes(), disk.used_bytes());
    }
}

#[test]
fn a_previous_value_is_not_stored_twice() {
    let disk = MemDisk::new();
    let history = open(&disk, HistoryOptions::default(), START);
    let record = |at| Record::new(b"k", &[7; 1000], START, Revision(at), at, LeaseId(0));
    let change = |at| Change {
        record: record(at),
        prev: Some(record(at - 1)),
    };
    history.append((2..102).map(change).collect());
    history.seal_through(Revision::MAX).unwrap();
    assert!((101_000..104_000).contains(&disk.used_bytes()));
}

#[test]
fn the_tail_leaves_memory_and_a_full_disk_shows_as_a_backlog() {
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, OPTIONS, START);
    disk.set_capacity(Some(100));
    history.append(model.write(1000));
    assert!(matches!(
        history.maintain(seconds(0)),
        Err(StorageError::Full(_))
    ));
    assert!(history.is_backlogged());
    assert!(history.feed(START, 1, |_, _| ()).is_some());

    disk.set_capacity(None);
    for now in 1..30 {
        history.maintain(seconds(now)).unwrap();
    }
    assert!(!history.is_backlogged());
    assert_eq!(history.feed(Revision(500), 1, |_, _| ()), None);
    assert!(history.feed(Revision(990), 1, |_, _| ()).is_some());
    assert_complete(&history, &model);
}

#[test]
fn history_that_a_checkpoint_went_ahead_of_is_sealed_as_soon_as_it_fits() {
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, OPTIONS, START);
    disk.set_capacity(Some(100));
    history.append(model.write(10));
    assert!(history.seal_through(model.head).is_err());
    history.seal_when_it_fits(model.head).unwrap();
    assert!(history.maintain(seconds(0)).is_err());
    history.shed();
    let (after, through) = (START, model.head);
    assert_eq!(history.overdue(), Some(Gap { after, through }));

    disk.set_capacity(None);
    history.maintain(seconds(1)).unwrap();
    assert_eq!(history.overdue(), None);
    disk.power_loss(1);
    assert_complete(&open(&disk, OPTIONS, model.head), &model);
}

#[test]
fn history_that_a_checkpoint_needs_may_take_half_of_the_reserve() {
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, OPTIONS, START);
    disk.set_capacity(Some(OPTIONS.segment_bytes / 3));
    history.append(model.write(10));
    assert!(history.seal_through(model.head).is_err());
    history.seal_when_it_fits(model.head).unwrap();
    disk.power_loss(1);
    assert_complete(&open(&disk, OPTIONS, model.head), &model);
}

#[test]
fn history_lost_to_a_crash_on_a_full_disk_is_missing_and_then_compacted_but_never_skipped() {
    let mut model = Model::new(1, 300);
    let (disk, history) = sealed(&mut model, 10);
    let kept = model.head;
    disk.set_capacity(Some(disk.used_bytes()));
    history.append(model.write(10));
    assert!(history.seal_through(model.head).is_err());
    history.seal_when_it_fits(model.head).unwrap();
    let lost = history.overdue().unwrap();
    assert_eq!((lost.after, lost.through), (kept, model.head));

    disk.power_loss(1);
    let history = open(&disk, OPTIONS, model.head);
    assert_eq!(history.gaps(), [lost]);
    let cursors = || (START.0..lost.through.0).map(Revision);
    let watch = |after| read_all(&history, query(all_keys(), after));
    assert!(cursors().all(|after| matches!(watch(after), Err(HistoryError::Missing))));

    history.give_up(lost.through);
    history.compact(lost.through);
    history.append(model.write(10));
    let first = lost.through.next();
    assert!(cursors().all(
        |after| matches!(watch(after), Err(HistoryError::Compacted { oldest }) if oldest == first)
    ));
    let resumed = model.answer(&query(all_keys(), lost.through));
    assert_eq!(watch(lost.through).unwrap(), resumed);
}

#[test]
fn a_jump_leaves_a_gap_that_a_peer_fills() {
    let mut model = Model::new(1, 300);
    let (disk, history) = sealed(&mut model, 500);
    let left_at = model.head;
    history.append(model.write(20));
    model.write(1000);
    let options = HistoryOptions {
        segment_bytes: 27_000,
        ..OPTIONS
    };
    let peer = open(&MemDisk::new(), options, START);
    peer.append(model.answer(&query(all_keys(), START)));
    peer.seal_through(Revision(1200)).unwrap();
    peer.maintain(seconds(0)).unwrap();

    history.jump(model.head);
    let (after, through) = (left_at, model.head);
    grow(&history, &mut model, 300);
    assert_eq!(history.gaps(), [Gap { after, through }]);
    assert_eq!(history.feed(Revision(510), 1, |_, _| ()), None);
    let read = read_all(&history, query(KeyRange::Key("none".into()), START));
    assert!(matches!(read, Err(HistoryError::Missing)));

    fill_gaps(&history, &peer);
    assert_complete(&history, &model);
    history.seal_through(model.head).unwrap();
    assert_complete(&open(&disk, OPTIONS, model.head), &model);
}

#[test]
fn a_backfill_refuses_damaged_or_misplaced_pages() {
    let mut model = Model::new(1, 300);
    let (_, peer) = sealed(&mut model, 20);
    let history = open(&MemDisk::new(), OPTIONS, model.head);
    let gap = history.backfill().unwrap().wanted().unwrap();
    let good = peer
        .export_from(gap, 0, &mut Default::default(), 1 << 20)
        .unwrap();
    let flipped = (0..good.len()).map(|at| {
        let mut bytes = good.clone();
        bytes[at] ^= 1;
        bytes
    });
    let after = gap.after.next();
    for bad in flipped.chain([peer
        .export_from(Gap { after, ..gap }, 0, &mut Default::default(), 1 << 20)
        .unwrap()])
    {
        assert!(history.backfill().unwrap().receive(&history, &bad).is_err());
    }
    assert_eq!(history.gaps(), [gap]);
}

#[test]
fn a_restore_can_declare_revisions_without_changes() {
    let head = Revision(1 << 40);
    let history = History::open(MemDisk::new().disk(), OPTIONS, head, head).unwrap();
    history.insert(history.gaps()[0], &[]).unwrap();
    assert_eq!(history.gaps(), []);
    assert_eq!(
        read_all(&history, query(all_keys(), head.previous())).unwrap(),
        []
    );
}

#[test]
fn damage_to_any_byte_is_never_served() {
    let mut model = Model::new(1, 300);
    let (intact, peer) = sealed(&mut model, 250);
    let (name, size) = intact.files().remove(1);
    for offset in (0..size).step_by(7) {
        let disk = intact.image();
        disk.damage(&name, offset, 1);
        let history = open(&disk, OPTIONS, model.head);
        for range in [
            KeyRange::Key("/1/1/1".into()),
            KeyRange::prefix("/2".into()),
        ] {
            let query = query(range, START);
            if let Ok(changes) = read_all(&history, query.clone()) {
                assert_eq!(changes, model.answer(&query));
            }
        }
        // The scrub finds whatever those reads did not touch.
        for minute in 0..4 {
            history.maintain(seconds(60 * minute)).unwrap();
        }
        // The revisions on both sides of the item, and that of the key's next change.
        let lost = lost_revisions(&history);
        assert!(lost <= 4, "offset {offset} cost {:?}", history.gaps());
        assert!(lost == 0 || disk.open(&name).is_ok(), "kept until replaced");
        assert_rest_is_served(&history, &model);

        fill_gaps(&history, &peer);
        assert_complete(&open(&disk.image(), OPTIONS, model.head), &model);
        for _ in 0..MOST_FILES_REPLACED {
            history.maintain(seconds(200)).unwrap();
        }
        assert!(disk.open(&name).is_err(), "offset {offset} was not found");
    }
}

#[test]
fn a_crash_during_salvage_loses_nothing_intact() {
    let mut model = Model::new(1, 300);
    let (damaged, _) = sealed(&mut model, 250);
    let (name, size) = damaged.files().remove(1);
    damaged.damage(&name, size / 2, 1);
    let scrub = |disk: &MemDisk, steps| {
        let history = open(disk, OPTIONS, model.head);
        disk.crash_after(steps);
        let _ = (0..5).try_for_each(|minute| history.maintain(seconds(60 * minute)));
        history
    };
    for steps in 0..20 {
        let disk = damaged.image();
        scrub(&disk, Some(steps));
        disk.power_loss(steps);
        let history = scrub(&disk, None);
        assert!((1..=4).contains(&lost_revisions(&history)), "step {steps}");
        assert_rest_is_served(&history, &model);
    }
}

#[test]
fn deleted_values_are_no_backlog_however_they_are_deleted() {
    for keys_per_revision in [1, 10, 100] {
        let history = open(&MemDisk::new(), OPTIONS, START);
        let deletion = |n: i64| {
            let key = format!("{n:03}");
            let prev = Record::new(key.as_bytes(), &[7; 10_000], START, START, 1, LeaseId(0));
            Change::deletion(prev, Revision(2 + n / keys_per_revision))
        };
        history.append((0..100).map(deletion).collect());
        assert!(!history.is_backlogged() && !history.backlog().is_behind());
    }
}

#[test]
fn a_quiet_range_in_a_long_history_takes_several_bounded_pages() {
    let options = HistoryOptions {
        segment_bytes: 1,
        ..OPTIONS
    };
    let (mut model, disk) = (Model::new(1, 300), MemDisk::new());
    let history = open(&disk, options, START);
    for _ in 0..700 {
        history.append(model.write(1));
        history.seal_through(model.head).unwrap();
    }
    let history = open(&disk, options, model.head);
    let quiet: Query = query(KeyRange::Key("none".into()), START);
    let page = history.read(&quiet).unwrap();
    assert!(page.changes.is_empty() && START < page.through && page.through < model.head);
}

#[test]
fn a_newer_format_is_refused() {
    let (disk, _) = sealed(&mut Model::new(1, 300), 10);
    let mut preamble = [&b"tidewater-hs"[..], &3u32.to_le_bytes()].concat();
    preamble.extend(xxhash_rust::xxh3::xxh3_64(&preamble).to_le_bytes());
    disk.open(&disk.files()[0].0)
        .unwrap()
        .write(0, &preamble)
        .unwrap();
    let opened = History::open(disk.disk(), OPTIONS, START, Revision(0));
    assert!(matches!(
        opened,
        Err(StorageError::NewerFormat { found: 3, .. })
    ));
}

#[test]
fn a_failed_read_costs_history_only_once_it_has_lasted() {
    let mut model = Model::new(1, 300);
    let (intact, _) = sealed(&mut model, 250);
    let (name, size) = intact.files().remove(1);
    for passes in [true, false] {
        let disk = intact.image();
        let history = open(&disk, OPTIONS, model.head);
        disk.make_unreadable(&name, size / 4);
        assert!(read_all(&history, query(all_keys(), START)).is_err());
        for second in 0..290 {
            history.maintain(seconds(second)).unwrap();
        }
        assert!(lost_revisions(&history) > 0 && history.lacking().is_empty());
        assert_rest_is_served(&history, &model);
        if passes {
            disk.make_readable();
        }
        for second in 290..320 {
            history.maintain(seconds(second)).unwrap();
        }
        match passes {
            true => assert_complete(&history, &model),
            false => assert_eq!(history.lacking(), history.gaps()),
        }
    }
}

#[test]
fn a_cut_keeps_all_up_to_the_head_and_lets_other_changes_follow() {
    for kept in [10, 250, 490] {
        let (mut lost, mut model) = (Model::new(0, 100), Model::new(0, 100));
        let (disk, _) = sealed(&mut lost, 500);
        (0..kept / 10).for_each(|_| drop(model.write(10)));
        let history = open(&disk, OPTIONS, model.head);
        history.cut_at_head().unwrap();
        model.rng.random::<u64>();
        grow(&history, &mut model, 500);
        history.seal_through(model.head).unwrap();
        history.remove_what_was_cut().unwrap();
        drop(history);
        disk.power_loss(0);
        assert_complete(&open(&disk, OPTIONS, model.head), &model);
        assert!(
            disk.files()
                .iter()
                .all(|(name, _)| name.ends_with(".history"))
        );
    }
}
