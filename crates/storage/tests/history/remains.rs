//! Revisions that are broken on every node.

use std::{sync::Arc, thread, time::Instant};

use tidewater_state::{Change, Record};
use tidewater_storage::{Disk, History, HistoryError, MemDisk};
use tidewater_wire::{LeaseId, Revision};

use crate::{
    START,
    model::{OPTIONS, all_keys, open, query, read_all},
    seconds,
};

/// Each value appears once in a segment. Some revisions have one change, and some keys several.
fn changes() -> Vec<Change> {
    let mut all: Vec<Change> = Vec::new();
    let revisions = [2, 3, 4, 5, 5, 5, 5, 6, 7, 7, 8].map(Revision);
    for (number, (at, key)) in revisions.into_iter().zip(b"aaaabcdbcee").enumerate() {
        let mut earlier = all.iter().map(|change| &change.record);
        let prev = earlier.rfind(|record| record.key() == [*key]).cloned();
        let created = prev.as_ref().map_or(at, Record::create_revision);
        let version = prev.as_ref().map_or(0, Record::version) + 1;
        let value = format!("<value {number}>");
        let record = Record::new(&[*key], value.as_bytes(), created, at, version, LeaseId(0));
        all.push(Change { record, prev });
    }
    all
}

/// A node that has yet to find that the change with this number is damaged.
fn unaware_of(number: usize) -> (MemDisk, History) {
    let (disk, changes) = (MemDisk::new(), changes());
    let history = open(&disk, OPTIONS, START);
    history.append(changes.clone());
    history.seal_through(history.head()).unwrap();
    let (name, size) = disk.files().remove(0);
    let bytes = disk.open(&name).unwrap().read(0, size as usize).unwrap();
    let value = changes[number].record.value();
    let at = bytes.windows(value.len()).position(|it| it == value);
    disk.damage(&name, at.unwrap() as u64, 1);
    let history = open(&disk, OPTIONS, history.head());
    (disk, history)
}

/// One that has found it.
fn damaged_in(number: usize) -> History {
    let (_, history) = unaware_of(number);
    (0..3).for_each(|minute| history.maintain(seconds(60 * minute)).unwrap());
    assert!(!history.lacking().is_empty());
    history
}

#[test]
fn any_three_damaged_changes_are_pieced_together_unless_they_are_the_same() {
    let all = changes();
    let count = all.len();
    for case in 0..count.pow(3) {
        let numbers = [case % count, case / count % count, case / count / count];
        let nodes = numbers.map(damaged_in);
        let mut lost = nodes[0].lacking();
        for node in &nodes[1..] {
            lost = (lost.iter().flat_map(|span| span.within(&node.lacking()))).collect();
        }
        for span in lost {
            let remains = nodes.each_ref().map(|node| node.remains(span).unwrap());
            let found = nodes[0].piece_together(span, &remains).unwrap();
            assert_eq!(found, nodes[0].remains(span).is_none());
            let [a, b, c] = numbers;
            let is_whole = span.within(&nodes[0].gaps()).is_empty();
            assert!(is_whole || a == b || b == c || a == c, "{numbers:?}");
        }
        for span in nodes[0].held() {
            let mut held = query(all_keys(), span.after);
            held.through = span.through;
            let mut owed = all.clone();
            owed.retain(|it| {
                (span.after.next()..=span.through).contains(&it.record.mod_revision())
            });
            assert_eq!(read_all(&nodes[0], held).unwrap(), owed, "{numbers:?}");
        }
    }
}

#[test]
fn damage_that_a_reader_finds_during_a_scrub_is_salvaged_once() {
    let (disk, history) = unaware_of(9);
    let (name, _) = disk.files().remove(0);
    history.maintain(seconds(0)).unwrap();
    thread::scope(|scope| {
        let stall = disk.stall_reads(&name, 0);
        scope.spawn(|| history.maintain(seconds(60)).unwrap());
        let began = Instant::now();
        while Arc::weak_count(&stall) == 1 {
            assert!(began.elapsed() < seconds(120), "the scrub does not begin");
            thread::yield_now();
        }
        // Only the scrub is to wait.
        drop(disk.stall_reads(&name, 0));
        let read = history.read(&query(all_keys(), START));
        assert!(matches!(read, Err(HistoryError::Damaged(_))));
    });
    (2..5).for_each(|minute| history.maintain(seconds(60 * minute)).unwrap());

    let [lost] = history.gaps()[..] else {
        panic!("{:?}", history.gaps());
    };
    assert_eq!(history.lacking(), [lost]);
    assert_eq!(history.remains(lost), damaged_in(9).remains(lost));
}
