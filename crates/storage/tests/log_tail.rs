//! A log that is opened from its checkpoint, against the same log opened whole.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_storage::{
    Disk, DiskSpeed, Entry, HardState, Log, LogGap, LogOptions, MemDisk, Position, StorageError,
};
use tidewater_wire::{LogIndex, Term};

const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 16 << 10,
    salt: 7,
};

struct Written {
    disk: MemDisk,
    /// Every entry that was ever committed or is in the log, from index 1.
    entries: Vec<Entry>,
    base: usize,
    checkpoint: Position,
}

impl Written {
    /// Leaders come and go, and replace what is not committed.
    fn new(seed: u64, frames: usize) -> Self {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemDisk::new());
        let mut log = Log::open(disk.disk(), OPTIONS).unwrap();
        let (mut entries, mut term, mut commit) = (Vec::<Entry>::new(), 1, 0);
        for _ in 0..frames {
            log.keeper().maintain().unwrap();
            if rng.random_ratio(1, 30) {
                term += rng.random_range(1..3);
                entries.truncate(rng.random_range(commit..=entries.len()));
            } else if rng.random_ratio(1, 12) {
                commit = entries.len();
            }
            for _ in 0..rng.random_range(1..4) {
                let entry = Entry {
                    index: LogIndex(entries.len() as u64 + 1),
                    term: Term(term),
                    data: (0..rng.random_range(0..900))
                        .map(|_| rng.random::<u8>())
                        .collect(),
                };
                log.append(entry.clone());
                entries.push(entry);
            }
            log.set_hard_state(HardState {
                term: Term(term),
                commit: LogIndex(commit as u64),
                ..HardState::default()
            });
            if rng.random_ratio(1, 50) {
                log.trim(LogIndex(commit as u64 / 4));
            }
            log.sync().unwrap();
        }
        let base = log.base().index.0 as usize;
        // Until the mark is synced, a missing last segment looks like a rollback to any reader.
        (0..6).for_each(|_| log.keeper().maintain().unwrap());
        drop(log);
        disk.power_loss(seed);
        Self {
            checkpoint: entries[commit * 9 / 10].position(),
            disk,
            entries,
            base,
        }
    }

    fn open(&self) -> Result<Log, StorageError> {
        let covered = &self.entries[..self.checkpoint.index.0 as usize];
        let terms = covered.chunk_by(|a, b| a.term == b.term);
        let starts: Vec<_> = terms.map(|term| term[0].position()).collect();
        Log::open_from(self.disk.disk(), OPTIONS, self.checkpoint, &starts)
    }

    fn segments(&self) -> Vec<String> {
        let names = self.disk.list().unwrap().into_iter();
        names.filter(|name| name.ends_with(".log")).collect()
    }
}

fn read_after(log: &Log, after: LogIndex) -> Result<Vec<Entry>, StorageError> {
    let (mut entries, mut next) = (Vec::new(), after.next());
    while next <= log.last().index {
        entries.extend(log.reader().read(next, log.last().index, 4000)?);
        next = entries
            .last()
            .map(|last: &Entry| last.index.next())
            .unwrap();
    }
    Ok(entries)
}

#[test]
fn it_holds_what_the_whole_log_holds() {
    for seed in 0..60 {
        let written = Written::new(seed, 250);
        let log = written.open().unwrap();
        let kept = &written.entries[written.base..];
        for entry in kept {
            assert_eq!(log.term(entry.index), Some(entry.term), "seed {seed}");
        }
        let anchor = kept[20].position();
        let (after, through) = (log.base().index, anchor.index);
        if seed % 2 == 0 {
            let gap = LogGap {
                after,
                through,
                anchor,
            };
            let offer = log.reader().supply(gap, 1 << 20);
            assert!(!offer.is_empty() && kept[..=20].ends_with(&offer));
        }
        assert_eq!(read_after(&log, after).unwrap(), kept, "seed {seed}");
        let whole = Log::open(written.disk.image().disk(), OPTIONS).unwrap();
        assert_eq!(log.hard_state(), whole.hard_state());
        // Frames that were replaced count only in the whole log.
        let [bytes, most] = [log, whole].map(|log| log.reader().bytes_after(after));
        assert!((most / 2..=most).contains(&bytes));
    }
}

#[test]
fn it_reads_only_the_end() {
    let written = Written::new(1, 1000);
    let time = |open: &dyn Fn() -> Result<Log, StorageError>| {
        let (bytes, operations) = (100_000, 3000);
        written
            .disk
            .set_speed(Some(DiskSpeed { bytes, operations }));
        let (log, took) = written.disk.timed(Duration::ZERO, open);
        assert_eq!(log.unwrap().last().index.0, written.entries.len() as u64);
        took
    };
    let whole = time(&|| Log::open(written.disk.disk(), OPTIONS));
    let tail = time(&|| written.open());
    assert!(tail < whole / 4, "{tail:?} against {whole:?}");
}

#[test]
fn older_segments_are_trimmed_without_being_read() {
    for seed in 0..20 {
        let written = Written::new(seed, 300);
        let (mut log, oldest) = (written.open().unwrap(), written.segments()[0].clone());
        let through = written.checkpoint.index.0 * 2 / 3;
        log.trim(LogIndex(through));
        for term in 1000..1002 {
            let hard_state = log.hard_state().clone();
            log.set_hard_state(HardState {
                term: Term(term),
                ..hard_state
            });
            log.sync().unwrap();
            log.keeper().maintain().unwrap();
        }
        assert!(!written.segments().contains(&oldest), "seed {seed}");
        let kept = &written.entries[through as usize..];
        assert_eq!(read_after(&log, LogIndex(through)).unwrap(), kept);
        drop(log);
        let whole = Log::open(written.disk.disk(), OPTIONS).unwrap();
        assert_eq!(read_after(&whole, LogIndex(through)).unwrap(), kept);
    }
}

/// Whatever is hit, the log either is refused as the whole one is, or has all that the node needs.
#[test]
fn damage_is_refused_or_is_covered_by_the_checkpoint() {
    let (mut refused, mut covered) = (0, 0);
    for seed in 0..300 {
        let (written, mut rng) = (Written::new(seed % 10, 120), StdRng::seed_from_u64(seed));
        let segments = written.segments();
        let name = &segments[rng.random_range(0..segments.len())];
        match rng.random_range(0..4) {
            0 => written.disk.remove(name).unwrap(),
            1 => written.disk.damage(name, rng.random_range(0..80), 1),
            2 => written
                .disk
                .make_unreadable(name, rng.random_range(0..16 << 10)),
            _ => written
                .disk
                .damage(name, rng.random_range(0..16 << 10), 600),
        }
        let whole = Log::open(written.disk.image().disk(), OPTIONS);
        let Ok(log) = written.open() else {
            assert!(whole.is_err(), "seed {seed}");
            refused += 1;
            continue;
        };
        let checkpoint = written.checkpoint.index;
        let expected = &written.entries[checkpoint.0 as usize..];
        assert_eq!(
            read_after(&log, checkpoint).unwrap(),
            expected,
            "seed {seed}"
        );
        let (reader, mut after, mut is_sound) = (log.reader(), LogIndex(0), true);
        while let Some((through, verdict)) = reader.scrub(after, 1 << 20) {
            (after, is_sound) = (through, is_sound && verdict.is_ok());
        }
        assert!(whole.is_ok() || !is_sound, "seed {seed}");
        covered += u32::from(!is_sound);
        let after = reader.damaged_through().max(log.base().index);
        assert!(after <= checkpoint);
        let expected = &written.entries[after.0 as usize..];
        assert_eq!(read_after(&log, after).unwrap(), expected, "seed {seed}");
    }
    assert!(refused > 10 && covered > 10, "{refused}, {covered}");
}

/// With no mark to tell, only the frames after it show that the segment is no spare.
#[test]
fn a_damaged_first_frame_does_not_hide_the_last_segment() {
    let written = Written::new(3, 200);
    let mut log = written.open().unwrap();
    for len in [16 << 10, 100, 100, 100] {
        log.keeper().maintain().unwrap();
        let (index, term) = (log.last().index.next(), log.last().term);
        log.append(Entry {
            index,
            term,
            data: vec![0xAB; len].into(),
        });
        log.sync().unwrap();
    }
    drop(log);
    let is_used = |name: &String| {
        let bytes = written.disk.open(name).unwrap().read(0, 300).unwrap();
        bytes.windows(50).any(|bytes| bytes == [0xAB; 50])
    };
    let last = written.segments().into_iter().rfind(is_used).unwrap();
    written.disk.damage(&last, 44, 16);
    written.disk.remove("synced").unwrap();
    assert!(matches!(written.open(), Err(StorageError::Damaged { .. })));
}
