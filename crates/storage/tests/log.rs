//! The log's recovery table, row by row, and the log against a model with crashes at every step.

use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_storage::{
    Disk, Entry, HardState, Log, LogOptions, MemDisk, Position, RealDisk, StorageError,
};
use tidewater_wire::{LogIndex, NodeId, Term};

const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 4096,
    salt: 7,
};

/// Everything that a log holds.
#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    hard_state: HardState,
    base: Position,
    entries: Vec<Entry>,
}

impl Contents {
    fn of(log: &Log) -> Self {
        let reader = log.reader();
        assert_eq!((reader.base(), reader.last()), (log.base(), log.last()));
        let mut entries: Vec<Entry> = Vec::new();
        let mut next = log.base().index.next();
        while next <= log.last().index {
            let page = reader.read(next, LogIndex(u64::MAX), 1000).unwrap();
            next = page.last().expect("progress").index.next();
            entries.extend(page);
        }
        for entry in &entries {
            assert_eq!(reader.term(entry.index), Some(entry.term));
        }
        Self {
            hard_state: log.hard_state().clone(),
            base: log.base(),
            entries,
        }
    }

    fn last_index(&self) -> u64 {
        self.base.index.0 + self.entries.len() as u64
    }
}

fn entry(index: u64, term: u64, len: usize) -> Entry {
    Entry {
        index: LogIndex(index),
        term: Term(term),
        data: (0..len)
            .map(|at| (at as u64 ^ index ^ term) as u8)
            .collect(),
    }
}

fn open(disk: &MemDisk) -> Result<Log, StorageError> {
    Log::open(disk.disk(), OPTIONS)
}

/// A closed log of `count` entries, each in its own frame and term.
fn written(count: u64, len: usize) -> (MemDisk, Contents) {
    let disk = MemDisk::new();
    let mut log = open(&disk).unwrap();
    for index in 1..=count {
        log.keeper().maintain().unwrap();
        log.append(entry(index, index, len));
        log.set_hard_state(HardState {
            term: Term(index),
            commit: LogIndex(index),
            ..HardState::default()
        });
        log.sync().unwrap();
    }
    (disk, Contents::of(&log))
}

fn damage_entry(disk: &MemDisk, entry: &Entry) {
    for (name, size) in disk.files() {
        let bytes = disk.open(&name).unwrap().read(0, size as usize).unwrap();
        if let Some(at) = bytes
            .windows(entry.data.len())
            .position(|w| w == entry.data)
        {
            return disk.damage(&name, at as u64, 1);
        }
    }
    panic!("the entry is not on the disk");
}

fn is_damaged(disk: &MemDisk) -> bool {
    matches!(open(disk), Err(StorageError::Damaged { .. }))
}

/// A log whose entries can be found by their bytes.
fn distinct(count: u64) -> (MemDisk, Vec<Entry>) {
    let (disk, _) = written(0, 0);
    let mut log = open(&disk).unwrap();
    for index in 1..=count {
        log.keeper().maintain().unwrap();
        log.append(Entry {
            data: format!("<entry {index:300}>").into(),
            ..entry(index, 1, 0)
        });
        log.set_hard_state(HardState {
            term: Term(index),
            vote: Some(NodeId(index)),
            commit: LogIndex(index),
            ..HardState::default()
        });
        log.sync().unwrap();
    }
    (disk, Contents::of(&log).entries)
}

#[test]
fn an_empty_folder_is_a_new_log() {
    assert_eq!(
        Contents::of(&open(&MemDisk::new()).unwrap()),
        Contents::default()
    );
}

#[test]
fn a_torn_tail_heals() {
    let (disk, before) = written(3, 100);
    let mut outcomes = Vec::new();
    for seed in 0..100 {
        let disk = disk.image();
        let mut log = open(&disk).unwrap();
        log.append(entry(4, 3, 2000));
        disk.crash_after(Some(1));
        assert!(log.sync().is_err());
        drop(log);
        disk.power_loss(seed);

        let mut log = open(&disk).unwrap();
        let after = Contents::of(&log);
        assert_eq!(after.entries[..3], before.entries);
        outcomes.push(after.entries.len());
        log.append(entry(after.last_index() + 1, 4, 10));
        log.sync().unwrap();
        assert_eq!(Contents::of(&open(&disk).unwrap()), Contents::of(&log));
    }
    assert!(outcomes.contains(&3) && outcomes.contains(&4));
}

#[test]
fn a_damaged_last_frame_that_passes_for_torn_is_reported_as_dropped() {
    let (disk, before) = written(3, 100);
    let mut log = open(&disk).unwrap();
    assert!(!log.dropped_frame());
    let mark = disk.open("synced").unwrap();
    let old_mark = mark.read(0, 512).unwrap();
    let last = entry(4, 3, 100);
    log.append(last.clone());
    log.sync().unwrap();
    drop(log);
    mark.write(0, &old_mark).unwrap();
    for (path, size) in disk.files() {
        let bytes = disk.open(&path).unwrap().read(0, size as usize).unwrap();
        if let Some(at) = bytes.windows(100).position(|window| window == last.data) {
            disk.damage(&path, at as u64, 1);
        }
    }

    for _ in 0..2 {
        let log = open(&disk).unwrap();
        assert_eq!(Contents::of(&log), before);
        assert!(log.dropped_frame());
    }
}

#[test]
fn a_failed_sync_is_never_retried_into_a_success() {
    for seed in 0..20 {
        let (disk, _) = written(3, 100);
        let mut log = open(&disk).unwrap();
        log.append(entry(4, 3, 2000));
        disk.fail_next_sync();
        for _ in 0..2 {
            assert!(matches!(log.sync(), Err(StorageError::SyncFailed(..))));
        }
        drop(log);
        // A restarted process sees the frame in the cache. If it counts it, it must be durable.
        let restarted = Contents::of(&open(&disk).unwrap());
        assert_eq!(restarted.entries.len(), 4);
        disk.power_loss(seed);
        assert_eq!(Contents::of(&open(&disk).unwrap()), restarted);
    }
}

#[test]
fn a_full_disk_is_its_own_error_and_passes() {
    let (disk, _) = written(1, 100);
    let mut log = open(&disk).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 100));
    let error = (2..).find_map(|index| {
        log.append(entry(index, 1, 500));
        log.sync().err()
    });
    assert!(matches!(error, Some(StorageError::Full(_))));
    assert!(
        log.last().index > LogIndex(10),
        "the spares were used first"
    );
    assert!(matches!(
        log.keeper().maintain(),
        Err(StorageError::Full(_))
    ));
    assert_eq!(open(&disk.image()).unwrap().last(), log.reader().last());

    disk.set_capacity(None);
    log.sync().unwrap();
    let expected = Contents::of(&log);
    drop(log);
    disk.power_loss(1);
    assert_eq!(Contents::of(&open(&disk).unwrap()), expected);
}

#[test]
fn damage_before_a_later_frame_is_reported() {
    let (disk, entries) = distinct(30);
    disk.remove("synced").unwrap();
    for (intact, entry) in entries[..29].iter().enumerate() {
        let disk = disk.image();
        damage_entry(&disk, entry);
        assert!(is_damaged(&disk) && is_damaged(&disk));

        let salvaged = Contents::of(&Log::salvage(disk.disk(), OPTIONS).unwrap());
        assert_eq!(salvaged.entries, entries[..intact]);
        let newest_vote_and_intact_commit = HardState {
            term: Term(30),
            vote: Some(NodeId(30)),
            commit: LogIndex(intact as u64),
            floor: Bytes::new(),
            lost_entries: true,
        };
        assert_eq!(salvaged.hard_state, newest_vote_and_intact_commit);
        assert_eq!(Contents::of(&open(&disk).unwrap()), salvaged);
    }
}

#[test]
fn damage_to_the_last_frame_is_reported() {
    let (disk, entries) = distinct(30);
    damage_entry(&disk, &entries[29]);
    assert!(is_damaged(&disk));
}

#[test]
fn damage_under_a_running_log_fails_the_read() {
    let (disk, entries) = distinct(5);
    let reader = open(&disk).unwrap().reader();
    damage_entry(&disk, &entries[2]);
    let read = reader.read(LogIndex(1), LogIndex(5), usize::MAX);
    assert!(matches!(read, Err(StorageError::Damaged { .. })));
}

#[test]
fn a_missing_segment_is_reported() {
    let (disk, entries) = distinct(25);
    for number in 1..=3 {
        let disk = disk.image();
        disk.remove(&format!("{number:020}.log")).unwrap();
        assert!(is_damaged(&disk), "segment {number}");
        let salvaged = Contents::of(&Log::salvage(disk.disk(), OPTIONS).unwrap());
        let kept = salvaged.base.index.0 as usize..salvaged.last_index() as usize;
        assert!(salvaged.hard_state.lost_entries && kept.len() < 25);
        assert_eq!(salvaged.entries, entries[kept]);
        assert_eq!(Contents::of(&open(&disk).unwrap()), salvaged);
    }
}

#[test]
fn damage_to_any_byte_is_reported_or_harmless() {
    let (disk, expected) = written(12, 400);
    let mut reported = 0;
    for (name, size) in disk.files() {
        for offset in (0..size).step_by(3) {
            let disk = disk.image();
            disk.damage(&name, offset, 1);
            match open(&disk) {
                Ok(log) => assert_eq!(Contents::of(&log), expected, "{name} at {offset}"),
                Err(StorageError::Damaged { .. }) => {
                    let salvaged = Contents::of(&Log::salvage(disk.disk(), OPTIONS).unwrap());
                    assert!(expected.entries.starts_with(&salvaged.entries));
                    assert_eq!(Contents::of(&open(&disk).unwrap()), salvaged);
                    reported += 1;
                }
                Err(error) => panic!("{name} at {offset}: {error}"),
            }
        }
    }
    assert!(reported >= 12 * 400 / 3);
}

#[test]
fn a_crash_during_salvage_does_not_hide_the_loss() {
    let (damaged, entries) = distinct(30);
    damage_entry(&damaged, &entries[14]);
    damaged.remove("synced").unwrap();
    for steps in 0..40 {
        for seed in 0..10 {
            let disk = damaged.image();
            disk.crash_after(Some(steps));
            drop(Log::salvage(disk.disk(), OPTIONS));
            disk.power_loss(seed);
            let log = Contents::of(&Log::salvage(disk.disk(), OPTIONS).unwrap());
            assert!(log.hard_state.lost_entries, "step {steps}, seed {seed}");
            assert_eq!(log.hard_state.term, Term(30));
            assert_eq!(log.entries, entries[..14]);
        }
    }
}

#[test]
fn a_newer_format_is_refused() {
    let (disk, _) = written(1, 10);
    let mut preamble = [&b"tidewater-lg"[..], &2u32.to_le_bytes()].concat();
    preamble.extend(xxhash_rust::xxh3::xxh3_64(&preamble).to_le_bytes());
    let segment = disk.open(&format!("{:020}.log", 1)).unwrap();
    segment.write(0, &preamble).unwrap();
    for opened in [open(&disk), Log::salvage(disk.disk(), OPTIONS)] {
        assert!(matches!(
            opened,
            Err(StorageError::NewerFormat { found: 2, .. })
        ));
    }
}

#[test]
fn trimming_keeps_the_disk_level_while_another_thread_reads() {
    let folder = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = RealDisk::open(folder.path()).unwrap();
    let mut log = Log::open(disk.clone(), OPTIONS).unwrap();
    let reader = log.reader();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while reader.last().index < LogIndex(200) {
                let from = reader.base().index.next();
                for read in reader.read(from, LogIndex(200), 5000).unwrap() {
                    assert_eq!(read, entry(read.index.0, 1, 700));
                }
                std::thread::yield_now();
            }
        });
        for index in 1..=200 {
            log.append(entry(index, 1, 700));
            log.trim(LogIndex(index.saturating_sub(10)));
            log.sync().unwrap();
            log.keeper().maintain().unwrap();
        }
    });
    assert!(disk.list().unwrap().len() <= 10);
    assert_eq!(
        Contents::of(&Log::open(disk, OPTIONS).unwrap()),
        Contents::of(&log)
    );
}

/// Makes a random change to both the log and the model.
fn change(log: &mut Log, model: &mut Contents, rng: &mut StdRng) {
    let (base, last) = (model.base.index.0, model.last_index());
    match rng.random_range(0..20) {
        0 | 1 => {
            model.hard_state.term.0 += 1;
            model.hard_state.vote = rng.random_bool(0.5).then_some(NodeId(3));
            model.hard_state.floor = vec![7; rng.random_range(0..20)].into();
            log.set_hard_state(model.hard_state.clone());
        }
        2 | 3 if last > base => {
            let through = rng.random_range(base + 1..=last);
            let trimmed = model.entries.drain(..(through - base) as usize).next_back();
            model.base = trimmed.unwrap().position();
            log.trim(LogIndex(through));
        }
        4 if rng.random_bool(0.3) => {
            model.entries.clear();
            model.base = entry(rng.random_range(0..last + 9), rng.random_range(1..9), 0).position();
            log.reset(model.base);
        }
        kind => {
            let index = match kind {
                5 => rng.random_range(base + 1..=last + 1),
                _ => last + 1,
            };
            let longest = if rng.random_bool(0.05) { 9000 } else { 600 };
            let entry = entry(index, model.hard_state.term.0, rng.random_range(0..longest));
            model.entries.truncate((index - base - 1) as usize);
            model.entries.push(entry.clone());
            log.append(entry);
        }
    }
}

#[test]
fn after_any_crash_the_log_is_the_last_synced_one_or_the_one_being_synced() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let disk = MemDisk::new();
        let (mut synced, mut model) = (Contents::default(), Contents::default());
        for _ in 0..20 {
            disk.crash_after(Some(rng.random_range(0..5)));
            if open(&disk).is_err() {
                disk.power_loss(rng.random());
            }
            disk.crash_after(None);
            let mut log = open(&disk).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            let found = Contents::of(&log);
            assert!(found == synced || found == model, "seed {seed}");
            (synced, model) = (found.clone(), found);

            disk.crash_after(Some(rng.random_range(0..80)));
            while rng.random_bool(0.7) || log.keeper().maintain().is_ok() {
                for _ in 0..rng.random_range(1..4) {
                    change(&mut log, &mut model, rng);
                }
                if rng.random_bool(0.01) {
                    disk.fail_next_sync();
                }
                if log.sync().is_err() {
                    break;
                }
                synced = model.clone();
                assert_eq!(Contents::of(&log), model, "seed {seed}");
            }
            drop(log);
            // Use up a sync failure that is still due.
            disk.crash_after(None);
            drop(disk.create("scratch").unwrap().sync());
            if rng.random_bool(0.6) {
                disk.power_loss(rng.random());
            }
        }
    }
}

#[test]
fn the_log_leaves_a_checkpoint_its_room_and_can_still_be_trimmed() {
    const CLAIMED: u64 = 20_000;
    let (disk, _) = written(1, 100);
    let mut log = open(&disk).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 2 * CLAIMED));
    log.reader().leave_free(CLAIMED);
    let error = (2..).find_map(|index| {
        drop(log.keeper().maintain());
        log.append(entry(index, 1, 500));
        log.sync().err()
    });
    assert!(matches!(error, Some(StorageError::Full(_))));
    assert!(disk.available_bytes().unwrap() > CLAIMED - 1000);
    log.trim(log.reader().last().index);
    log.sync().unwrap();
    log.keeper().maintain().unwrap();
    assert!(disk.available_bytes().unwrap() > CLAIMED);
}

#[test]
fn a_spare_segment_leaves_a_checkpoint_its_room_though_entries_need_not() {
    const CLAIMED: u64 = 20_000;
    let disk = MemDisk::new();
    let mut log = open(&disk).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + CLAIMED));
    log.reader().keep_spares_off(CLAIMED);
    assert!(matches!(
        log.keeper().maintain(),
        Err(StorageError::Full(_))
    ));
    assert_eq!(disk.available_bytes().unwrap(), CLAIMED);
    log.append(entry(1, 1, 500));
    log.sync().unwrap();
}

#[test]
fn a_trim_goes_ahead_of_entries_that_have_taken_the_last_byte() {
    const COVERED: u64 = 90;
    for seed in 0..20 {
        let disk = MemDisk::new();
        let mut log = open(&disk).unwrap();
        for index in 1..=100 {
            log.append(entry(index, 1, 500));
            log.sync().unwrap();
            log.keeper().maintain().unwrap();
        }
        let mut synced = Contents::of(&log);
        disk.set_capacity(Some(disk.used_bytes() + seed * 300));
        // These replace some that are on the disk.
        let waiting = Vec::from_iter((99..130).map(|index| entry(index, 2, 500)));
        waiting.iter().for_each(|entry| log.append(entry.clone()));
        log.set_hard_state(HardState {
            term: Term(2),
            commit: LogIndex(120),
            ..HardState::default()
        });
        assert!(matches!(log.sync(), Err(StorageError::Full(_))));
        assert_eq!(disk.available_bytes().unwrap(), 0);

        log.trim(LogIndex(COVERED));
        assert!(matches!(log.sync(), Err(StorageError::Full(_))));
        log.keeper().maintain().unwrap();
        let crashed = disk.image();
        crashed.power_loss(seed);
        synced.base = log.base();
        synced.entries.drain(..COVERED as usize);
        assert_eq!(Contents::of(&open(&crashed).unwrap()), synced);

        log.sync().unwrap();
        let whole = Contents::of(&log);
        assert!(whole.entries.ends_with(&waiting) && whole.hard_state.term == Term(2));
        drop(log);
        disk.power_loss(seed);
        assert_eq!(Contents::of(&open(&disk).unwrap()), whole);
    }
}
