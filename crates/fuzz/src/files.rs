//! What is read from disk. A damaged file may be refused, but never read as different data.

use std::sync::LazyLock;

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use bytes::Bytes;
use tidewater_node::{Backup, NodeConfig, machine::Image, read_backup};
use tidewater_state::Change;
use tidewater_storage::{
    Checkpoints, Entry, Gap, History, HistoryOptions, Log, LogOptions, MemDisk, Query,
};
use tidewater_wire::{KeyRange, LogIndex, Revision, Term};

use crate::{Target, state::sample_state};

/// Without checksums, different data is no fault.
const CHECKSUMS: bool = !cfg!(fuzzing);

/// A sound folder, whose largest file the input replaces.
struct Folder {
    disk: MemDisk,
    name: String,
    contents: Vec<u8>,
}

impl Folder {
    fn written_by(write: impl FnOnce(&MemDisk)) -> Self {
        let disk = MemDisk::new();
        write(&disk);
        let names = disk.disk().list().unwrap();
        let read = |name: String| {
            let file = disk.disk().open(&name).unwrap();
            (file.read(0, file.size().unwrap() as usize).unwrap(), name)
        };
        let filled =
            |(contents, _): &(Vec<u8>, _)| contents.iter().filter(|byte| **byte != 0).count();
        let (contents, name) = names.into_iter().map(read).max_by_key(filled).unwrap();
        Self {
            disk,
            name,
            contents,
        }
    }

    fn with(&self, input: &[u8]) -> MemDisk {
        let copy = self.disk.image();
        let file = copy.disk().open(&self.name).unwrap();
        file.truncate(0).unwrap();
        file.write(0, input).unwrap();
        copy
    }
}

const LOG_OPTIONS: LogOptions = LogOptions {
    segment_bytes: 1024,
    salt: 1,
};
const LOG_ENTRIES: u64 = 6;

fn entry(index: u64) -> Entry {
    Entry {
        index: LogIndex(index),
        term: Term(1 + index / 3),
        data: vec![index as u8; 20].into(),
    }
}

static LOG: LazyLock<Folder> = LazyLock::new(|| {
    Folder::written_by(|disk| {
        let mut log = Log::open(disk.disk(), LOG_OPTIONS).unwrap();
        for index in (1..=LOG_ENTRIES).step_by(2) {
            log.append(entry(index));
            log.append(entry(index + 1));
            log.sync().unwrap();
        }
    })
});

pub const LOG_SEGMENT: Target = Target {
    name: "log_segment",
    samples: || vec![LOG.contents.clone()],
    run: |input| {
        let opened = [Log::open, Log::salvage].map(|open| {
            let log = open(LOG.with(input).disk(), LOG_OPTIONS).ok()?;
            if log.base().index < log.last().index {
                let entries =
                    log.reader()
                        .read(log.base().index.next(), log.last().index, usize::MAX);
                assert!(
                    !CHECKSUMS
                        || entries
                            .unwrap()
                            .iter()
                            .all(|read| *read == entry(read.index.0))
                );
            }
            Some(log.last().index)
        });
        opened[0] == Some(LogIndex(LOG_ENTRIES))
    },
};

const CHUNKS: [&[u8]; 3] = [b"first", b"", b"third"];

static CHECKPOINTS: LazyLock<Folder> = LazyLock::new(|| {
    Folder::written_by(|disk| {
        let mut writer = Checkpoints::open(disk.disk())
            .unwrap()
            .create(LogIndex(5))
            .unwrap();
        CHUNKS.iter().for_each(|chunk| writer.push(chunk).unwrap());
        writer.finish(b"meta").unwrap();
    })
});

pub const CHECKPOINT: Target = Target {
    name: "checkpoint",
    samples: || vec![CHECKPOINTS.contents.clone()],
    run: |input| {
        let Ok(Some(checkpoint)) = Checkpoints::open(CHECKPOINTS.with(input).disk())
            .unwrap()
            .newest()
        else {
            return false;
        };
        let chunks = (0..checkpoint.chunk_count()).map(|number| checkpoint.read_chunk(number));
        let Ok(chunks) = chunks.collect::<Result<Vec<_>, _>>() else {
            return false;
        };
        assert!(!CHECKSUMS || (chunks == CHUNKS && checkpoint.meta() == b"meta"));
        true
    },
};

static CHANGES: LazyLock<Vec<Change>> = LazyLock::new(|| sample_state().1);

fn whole_history() -> Gap {
    Gap {
        after: Revision(1),
        through: CHANGES.last().unwrap().record.mod_revision(),
    }
}

fn open_history(disk: &MemDisk, head: Revision) -> Option<History> {
    History::open(disk.disk(), HistoryOptions::default(), head, Revision(1)).ok()
}

fn sealed_history(disk: &MemDisk) -> History {
    let history = open_history(disk, Revision(1)).unwrap();
    history.append(CHANGES.clone());
    history.seal_through(whole_history().through).unwrap();
    history
}

/// Reads by scanning and through the key index. Returns whether both gave everything.
fn check_history(history: &History) -> bool {
    let Gap { after, through } = whole_history();
    let complete = [KeyRange::From(Bytes::new()), KeyRange::Key("a".into())].map(|range| {
        let query = Query {
            range,
            after,
            through,
            max_bytes: usize::MAX,
            want_prev: true,
        };
        let Ok(page) = history.read(&query) else {
            return false;
        };
        let expected = CHANGES.iter().filter(|Change { record, .. }| {
            query.range.contains(record.key()) && record.mod_revision() <= page.through
        });
        assert!(!CHECKSUMS || page.changes.iter().eq(expected));
        page.through == through
    });
    complete == [true; 2]
}

static HISTORY: LazyLock<Folder> =
    LazyLock::new(|| Folder::written_by(|disk| drop(sealed_history(disk))));

pub const HISTORY_SEGMENT: Target = Target {
    name: "history_segment",
    samples: || vec![HISTORY.contents.clone()],
    run: |input| {
        open_history(&HISTORY.with(input), whole_history().through)
            .is_some_and(|history| check_history(&history))
    },
};

pub const HISTORY_TRANSFER: Target = Target {
    name: "history_transfer",
    samples: || {
        vec![
            sealed_history(&MemDisk::new())
                .export_from(whole_history(), 0, &mut Default::default(), usize::MAX)
                .unwrap(),
        ]
    },
    run: |input| {
        let history = open_history(&MemDisk::new(), whole_history().through).unwrap();
        history.backfill().unwrap().receive(&history, input).is_ok() && check_history(&history)
    },
};

pub const BACKUP: Target = Target {
    name: "backup",
    samples: || {
        let (point, state) = (Default::default(), sample_state().0);
        vec![
            Backup::new(Image { point, state }, std::time::UNIX_EPOCH)
                .flatten()
                .collect(),
        ]
    },
    run: |input| read_backup(&with_checksum(input)[..]).is_ok(),
};

pub const ETCD_SNAPSHOT: Target = Target {
    name: "etcd_snapshot",
    samples: || vec![include_bytes!("../../migrate/tests/data/etcd/3.7.db").to_vec()],
    run: |input| {
        let dir = tempfile::tempdir().unwrap();
        let snapshot = dir.path().join("snapshot.db");
        std::fs::write(&snapshot, with_checksum(input)).unwrap();
        let config = NodeConfig {
            data_dir: dir.path().join("data"),
            ..NodeConfig::default()
        };
        tidewater_migrate::import(
            &snapshot,
            &config,
            tidewater_migrate::ImportOptions {
                hold_grants: Some(std::time::Duration::ZERO),
                ..Default::default()
            },
            // An import refuses a clock that has been reset.
            std::time::UNIX_EPOCH + std::time::Duration::from_secs(1_800_000_000),
            &|_, _, _| true,
        )
        .is_ok()
    },
};

/// Whole blocks of the input under a correct trailer, as if damaged before it was summed.
fn with_checksum(input: &[u8]) -> Vec<u8> {
    const BLOCK_BYTES: usize = 512;
    let mut file = input[..input.len().saturating_sub(SHA256_OUTPUT_LEN)].to_vec();
    file.resize(file.len().next_multiple_of(BLOCK_BYTES), 0);
    let checksum = digest(&SHA256, &file);
    file.extend_from_slice(checksum.as_ref());
    file
}
