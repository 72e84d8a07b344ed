//! A segment of version 1, whose index does not tell creations and deletions. `data/make.sh` records it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_state::Past;
use tidewater_storage::{Disk, MemDisk, Query};
use tidewater_wire::{KeyRange, Revision};

use crate::{
    START,
    model::{OPTIONS, all_keys, open, query, read_all},
};

const NAME: &str = "0000000000000000001-0000000000000000538-1000000016-1.history";
const HEAD: Revision = Revision(538);

#[test]
fn a_segment_of_version_1_gives_old_values_and_counts() {
    let disk = MemDisk::new();
    let file = disk.create(NAME).unwrap();
    file.write(0, include_bytes!("data/version-1.history"))
        .unwrap();
    let history = open(&disk, OPTIONS, HEAD);
    let all = read_all(&history, query(all_keys(), START)).unwrap();
    assert_eq!(all.len(), 537);
    assert!((-1..=1).all(|growth| all.iter().any(|change| change.growth() == growth)));

    for prefix in ["", "k1", "k25", "k399"] {
        for (after, through) in [(1, 538), (200, 538), (100, 400)] {
            let range = KeyRange::prefix(prefix.into());
            let (after, through) = (Revision(after), Revision(through));
            let during = Query {
                through,
                ..query(range.clone(), after)
            };
            let (mut growth, mut old) = (0, BTreeMap::new());
            for change in read_all(&history, during).unwrap().into_iter().rev() {
                growth += i64::from(change.growth());
                old.insert(Bytes::copy_from_slice(change.record.key()), change.prev);
            }
            assert_eq!(history.growth(&range, after, through), Ok(growth));
            let undone = history.undo(&range, after, through, usize::MAX).unwrap();
            assert_eq!(undone.keys, Vec::from_iter(old));
        }
    }
}
