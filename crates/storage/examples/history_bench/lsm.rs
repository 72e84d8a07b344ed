//! History in an embedded LSM tree, for comparison.
//!
//! `changes` maps a revision to its record, and `keys` has an empty entry for each key and
//! revision. In the LSM's favour: a revision has one change, keys have no zero byte, and previous
//! values are not stored.

use std::path::Path;

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

use crate::Store;

/// A range with more distinct keys than this is read in revision order instead.
const MAX_INDEXED_KEYS: usize = 20_000;

pub struct Lsm {
    database: Database,
    changes: Keyspace,
    keys: Keyspace,
}

fn index_key(key: &[u8], revision: Revision) -> Vec<u8> {
    [key, &[0], &revision.0.to_be_bytes()].concat()
}

impl Lsm {
    pub fn open(path: &Path) -> Self {
        let builder = Database::builder(path)
            .cache_size(128 << 20)
            .worker_threads(2);
        let database = builder.manual_journal_persist(true).open().unwrap();
        let keyspace = |name| {
            database
                .keyspace(name, KeyspaceCreateOptions::default)
                .unwrap()
        };
        Self {
            changes: keyspace("changes"),
            keys: keyspace("keys"),
            database,
        }
    }

    /// One pass over the index, which seeks past any long stretch of revisions that are too old.
    fn revisions(&self, range: &KeyRange, after: Revision) -> Option<Vec<i64>> {
        const STEPS_BEFORE_SEEK: usize = 32;
        let (mut start, end) = match range {
            KeyRange::Key(key) => (index_key(key, after.next()), index_key(key, Revision::MAX)),
            KeyRange::Between(start, end) => (start.to_vec(), end.to_vec()),
            KeyRange::From(_) => return None,
        };
        let (mut revisions, mut last_key, mut keys) = (Vec::new(), Vec::new(), 0);
        'seek: loop {
            let mut skipped = 0;
            for entry in self.keys.range(start.clone()..end.clone()) {
                let entry = entry.key().unwrap();
                let (key, revision) = entry.split_last_chunk::<8>().unwrap();
                let (key, revision) = (&key[..key.len() - 1], i64::from_be_bytes(*revision));
                if key != last_key {
                    (last_key, keys, skipped) = (key.to_vec(), keys + 1, 0);
                }
                if keys > MAX_INDEXED_KEYS {
                    return None;
                } else if revision > after.0 {
                    revisions.push(revision);
                } else if skipped == STEPS_BEFORE_SEEK {
                    start = index_key(key, after.next());
                    continue 'seek;
                } else {
                    skipped += 1;
                }
            }
            revisions.sort_unstable();
            return Some(revisions);
        }
    }
}

impl Store for Lsm {
    fn append(&self, changes: Vec<Change>) {
        let mut batch = self.database.batch();
        for Change { record, .. } in &changes {
            let revision = record.mod_revision();
            batch.insert(&self.changes, revision.0.to_be_bytes(), record.wire());
            batch.insert(&self.keys, index_key(record.key(), revision), []);
        }
        batch.commit().unwrap();
    }

    fn maintain(&self) {}

    fn flush(&self) {
        self.changes.rotate_memtable_and_wait().unwrap();
        self.keys.rotate_memtable_and_wait().unwrap();
        self.database.persist(PersistMode::SyncAll).unwrap();
    }

    fn resume(&self, range: KeyRange, after: Revision) -> usize {
        let decode = |wire: &[u8]| Record::from_wire(wire).unwrap();
        match self.revisions(&range, after) {
            Some(revisions) => (revisions.iter())
                .map(|revision| decode(&self.changes.get(revision.to_be_bytes()).unwrap().unwrap()))
                .filter(|record| range.contains(record.key()))
                .count(),
            None => (self.changes.range(after.next().0.to_be_bytes()..))
                .map(|entry| decode(&entry.value().unwrap()))
                .filter(|record| range.contains(record.key()))
                .count(),
        }
    }

    fn compact(&self, oldest: Revision) {
        for entry in self.changes.range(..oldest.0.to_be_bytes()) {
            let (revision, wire) = entry.into_inner().unwrap();
            let record = Record::from_wire(&wire).unwrap();
            self.keys
                .remove(index_key(record.key(), record.mod_revision()))
                .unwrap();
            self.changes.remove(revision).unwrap();
        }
        self.flush();
        self.changes.major_compact().unwrap();
        self.keys.major_compact().unwrap();
    }
}
