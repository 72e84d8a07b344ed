//! Reading history costs what it delivers. Cost is counted in pages and in reads of the disk.

use std::{collections::HashSet, ops::Range, time::Duration};

use bytes::Bytes;
use tidewater_state::{Change, Past, Record};
use tidewater_storage::{History, HistoryOptions, MemDisk, Query};
use tidewater_wire::{KeyRange, LeaseId, Revision};

use crate::{
    START,
    model::{all_keys, open, query, read_all},
};

/// A put for each key and length of value, in one segment, reopened with nothing cached.
fn sealed(puts: impl Iterator<Item = (String, usize)>) -> (MemDisk, History) {
    let (disk, options) = (MemDisk::new(), HistoryOptions::default());
    let history = open(&disk, options, START);
    let mut live = std::collections::HashMap::<_, Record>::new();
    let changes = puts.zip(2..).map(|((key, len), at)| {
        let (prev, at) = (live.remove(&key), Revision(at));
        let created = prev.as_ref().map_or(at, Record::create_revision);
        let version = prev.as_ref().map_or(0, Record::version) + 1;
        let record = Record::new(
            key.as_bytes(),
            &vec![7; len],
            created,
            at,
            version,
            LeaseId(0),
        );
        live.insert(key, record.clone());
        Change { record, prev }
    });
    history.append(changes.collect());
    history.seal_through(history.head()).unwrap();
    let history = open(&disk, options, history.head());
    (disk, history)
}

fn watch(range: KeyRange) -> Query {
    Query {
        max_bytes: 256 << 10,
        want_prev: false,
        ..query(range, START)
    }
}

fn bytes_read(reads: &[(String, Range<u64>)]) -> u64 {
    reads.iter().map(|(_, at)| at.end - at.start).sum()
}

#[test]
fn a_watcher_of_one_hot_key_gets_full_pages() {
    const PUTS: usize = 300_000;
    let (disk, history) = sealed((0..PUTS).map(|_| ("hot".into(), 8)));
    let (mut query, mut events) = (watch(KeyRange::Key("hot".into())), 0);
    let ((), reads) = disk.reads_during(|| {
        while events < PUTS {
            let page = history.read(&query).unwrap();
            events += page.changes.len();
            assert!(page.changes.len() > 5000 || events == PUTS);
            query.after = page.through;
        }
    });
    assert!(reads.len() < PUTS / 500, "{}", reads.len());
}

#[test]
fn small_changes_among_large_ones_are_read_without_them() {
    let put = |n: usize| match n % 10 {
        0 => ("small".into(), 8),
        _ => (format!("large/{n}"), 4000),
    };
    let (disk, history) = sealed((0..9000).map(put));
    let one_page = Query {
        max_bytes: 2000,
        ..watch(KeyRange::Key("small".into()))
    };
    let (page, reads) = disk.reads_during(|| history.read(&one_page).unwrap());
    assert!(page.changes.len() > 50);
    assert!(bytes_read(&reads) < 100_000, "{}", bytes_read(&reads));
}

#[test]
fn finding_one_long_key_reads_a_small_part_of_the_index() {
    let key = |n: usize| format!("{n:04}").repeat(500);
    let (disk, history) = sealed((0..2000).map(|n| (key(n), 8)));
    let one = watch(KeyRange::Key(key(1234).into()));
    let (changes, reads) = disk.reads_during(|| read_all(&history, one).unwrap());
    assert_eq!(changes.len(), 1);
    assert!(
        bytes_read(&reads) < 2000 * 2000 / 10,
        "{}",
        bytes_read(&reads)
    );
}

#[test]
fn the_first_old_keys_and_the_old_count_read_no_other_value() {
    const KEYS: usize = 20_000;
    let (disk, history) = sealed((0..2 * KEYS).map(|n| (format!("{:05}", n % KEYS), 1000)));
    for (then, growth) in [(1, KEYS), (1 + KEYS / 2, KEYS / 2), (1 + KEYS, 0)] {
        let (then, head) = (Revision(then as i64), history.head());
        let (undone, reads) = disk.reads_during(|| {
            assert_eq!(history.growth(&all_keys(), then, head), Ok(growth as i64));
            history.undo(&all_keys(), then, head, 2).unwrap()
        });
        assert!(undone.more && undone.keys.len() == 2);
        assert!(
            bytes_read(&reads) < disk.used_bytes() / 100,
            "{}",
            bytes_read(&reads)
        );
    }
    let unlimited = history.undo(
        &all_keys(),
        Revision(1 + KEYS as i64),
        history.head(),
        KEYS + 1,
    );
    let unlimited = unlimited.unwrap();
    assert!(
        unlimited.more && unlimited.keys.len() < KEYS / 2,
        "it holds every value at once"
    );
}

#[test]
fn a_crowd_of_narrow_watchers_shares_large_reads_and_one_alone_makes_none() {
    const KEYS: usize = 2000;
    let key = |n: usize| Bytes::from(format!("{:04}", n * 7 % KEYS));
    let puts = (0..40 * KEYS).map(|n| (String::from_utf8(key(n).into()).unwrap(), 100));
    let (disk, history) = sealed(puts);
    let catch_up = |n| {
        assert_eq!(
            read_all(&history, watch(KeyRange::Key(key(n))))
                .unwrap()
                .len(),
            40
        )
    };
    let ((), alone) = disk.reads_during(|| catch_up(0));
    assert!(bytes_read(&alone) < disk.used_bytes() / 100);

    let ((), crowd) = disk.reads_during(|| (1..KEYS).step_by(19).for_each(catch_up));
    let mut cached = HashSet::new();
    let is_cold = |(_, at): &&(String, Range<u64>)| {
        let pages = at.start / 4096..at.end.div_ceil(4096);
        pages.filter(|page| cached.insert(*page)).count() > 0
    };
    let operations = crowd.iter().filter(is_cold).count();
    assert!(
        operations < crowd.len() / 20,
        "{operations} of {}",
        crowd.len()
    );
    assert!(bytes_read(&crowd) < disk.used_bytes() * 11 / 10);
}

/// Each read waits its turn for the disk, and nothing is sealed meanwhile.
#[test]
fn merging_scrubbing_and_salvage_read_a_segment_in_few_operations() {
    const KEYS: i64 = 5000;
    let (disk, options) = (MemDisk::new(), HistoryOptions::default());
    let history = open(&disk, options, START);
    let record = |at: i64| {
        let (key, first) = (format!("{:05}", at % KEYS), Revision(2 + (at - 2) % KEYS));
        let version = 1 + (at - 2) / KEYS;
        Record::new(
            key.as_bytes(),
            &[7; 100],
            first,
            Revision(at),
            version,
            LeaseId(0),
        )
    };
    for part in 0..8 {
        let changes = (2 + part * KEYS..2 + (part + 1) * KEYS).map(|at| Change {
            record: record(at),
            prev: (part > 0).then(|| record(at - KEYS)),
        });
        history.append(changes.collect());
        history.seal_through(history.head()).unwrap();
    }
    let history = open(&disk, options, history.head());
    let reads_of_upkeep = |seconds| {
        let maintain = |_| history.maintain(Duration::from_secs(seconds)).unwrap();
        disk.reads_during(|| (0..10).for_each(maintain)).1.len()
    };
    let merging = reads_of_upkeep(0);
    let [(merged, size)] = &disk.files()[..] else {
        panic!("not merged: {:?}", disk.files());
    };
    let scrubbing = reads_of_upkeep(60);
    disk.damage(merged, size / 2, 1);
    let salvaging = reads_of_upkeep(120);
    let lost = history
        .gaps()
        .into_iter()
        .map(|gap| gap.through.0 - gap.after.0);
    assert!((1..10).contains(&lost.sum::<i64>()));
    for reads in [merging, scrubbing, salvaging] {
        assert!(
            (1..40).contains(&reads),
            "{merging}, {scrubbing}, {salvaging}"
        );
    }
}
