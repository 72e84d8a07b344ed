//! Revisions that are too long to be read whole by whoever asks.

use tidewater_state::{Change, Record};
use tidewater_storage::{Bookmark, History, HistoryOptions, Long, MemDisk};
use tidewater_wire::{LeaseId, Revision};

use crate::{
    START,
    model::{OPTIONS, all_keys, open, query, read_all},
    seconds,
};

const PUT: Revision = Revision(2);
const DELETION: Revision = Revision(3);
const LAST: Revision = Revision(4);

/// A put, the deletion of `keys` older keys, and another put.
fn around_a_deletion(keys: usize, value_bytes: usize) -> Vec<Change> {
    let record = |key: String, at| {
        Record::new(
            key.as_bytes(),
            &vec![b'v'; value_bytes],
            at,
            at,
            1,
            LeaseId(0),
        )
    };
    let put = |key: &str, at| Change {
        record: record(key.into(), at),
        prev: None,
    };
    let deleted = (0..keys).map(|number| record(format!("old/{number:05}"), START));
    let deletions = deleted.map(|prev| Change::deletion(prev, DELETION));
    let changes = [put("before", PUT)].into_iter().chain(deletions);
    changes.chain([put("after", LAST)]).collect()
}

/// In memory, and only on the disk.
fn both_ways(changes: &[Change]) -> [History; 2] {
    let disk = MemDisk::new();
    let in_memory = open(&disk, OPTIONS, START);
    in_memory.append(changes.to_vec());
    in_memory.seal_through(LAST).unwrap();
    [in_memory, open(&disk, OPTIONS, LAST)]
}

#[test]
fn a_page_ends_before_a_long_revision_whose_size_can_be_asked() {
    let changes = around_a_deletion(3000, 10);
    for history in both_ways(&changes) {
        let page = history
            .read_until(&query(all_keys(), START), Long::USUAL)
            .unwrap();
        assert_eq!((&page.changes[..], page.through), (&changes[..1], PUT));
        let rest = query(all_keys(), PUT);
        let page = history.read_until(&rest, Long::USUAL).unwrap();
        assert_eq!((page.changes.len(), page.through), (0, PUT));
        assert_eq!(history.read_recent(&rest), None);

        let whole = history.read(&rest).unwrap();
        assert_eq!(whole.changes, changes[1..]);
        assert_eq!(history.measure(&rest).unwrap(), whole.memory_bytes());
    }
}

#[test]
fn a_long_revision_reaches_a_peer_in_short_answers_wherever_it_lies_meanwhile() {
    const MOST: usize = 20_000;
    let changes = around_a_deletion(500, 1000);
    let peers = both_ways(&changes);
    for turns in [[0, 0], [1, 1], [0, 1]] {
        let history = open(&MemDisk::new(), OPTIONS, LAST);
        let (mut backfill, mut bookmark) = (history.backfill().unwrap(), Bookmark::default());
        let mut turns = turns.into_iter().cycle();
        while let Some(gap) = backfill.wanted() {
            let peer = &peers[turns.next().unwrap()];
            let answer = peer
                .export_from(gap, backfill.taken(), &mut bookmark, MOST)
                .unwrap();
            assert!(answer.len() < 2 * MOST);
            backfill.receive(&history, &answer).unwrap();
        }
        assert_eq!(
            read_all(&history, query(all_keys(), START)).unwrap(),
            changes
        );
    }
}

#[test]
fn half_a_revision_is_never_kept() {
    let [peer, _] = both_ways(&around_a_deletion(500, 1000));
    let history = open(&MemDisk::new(), OPTIONS, LAST);
    let mut backfill = history.backfill().unwrap();
    while backfill.taken() == 0 {
        let gap = backfill.wanted().unwrap();
        let answer = peer.export_from(gap, 0, &mut Bookmark::default(), 20_000);
        backfill.receive(&history, &answer.unwrap()).unwrap();
    }
    backfill.keep(&history).unwrap();
    assert_eq!(history.gaps()[0].after, PUT);
}

#[test]
fn the_scrub_reads_a_long_deletion_a_little_at_a_time() {
    let options = HistoryOptions {
        segment_bytes: 1 << 30,
        ..OPTIONS
    };
    let disk = MemDisk::new();
    let history = open(&disk, options, START);
    history.append(around_a_deletion(12, 1500 << 10));
    history.seal_through(LAST).unwrap();
    let scrub = || [0, 100].map(|now| history.maintain(seconds(now)).unwrap());
    let reads = disk.reads_during(scrub).1.into_iter();
    let longest = reads.map(|(_, read)| read.end - read.start).max().unwrap();
    assert!((1 << 20..4 << 20).contains(&longest), "{longest}");
    assert_eq!(history.gaps(), []);
}
