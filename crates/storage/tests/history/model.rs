//! A list of every change, and the answers that history must give for it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_state::{Change, Past, Record};
use tidewater_storage::{History, HistoryError, HistoryOptions, MemDisk, Query};
use tidewater_wire::{KeyRange, LeaseId, Revision};

pub const OPTIONS: HistoryOptions = HistoryOptions {
    segment_bytes: 40_000,
    recent_bytes: 20_000,
    cache_bytes: 200_000,
    chunk_changes: 4,
    vast_chunks: 1024,
    compaction_grace: Duration::from_secs(10),
    scrub_interval: Duration::from_secs(60),
    run_both: None,
};

pub fn open(disk: &MemDisk, options: HistoryOptions, head: Revision) -> History {
    History::open(disk.disk(), options, head, Revision(0)).unwrap()
}

pub fn all_keys() -> KeyRange {
    KeyRange::From(Bytes::new())
}

pub fn query(range: KeyRange, after: Revision) -> Query {
    Query {
        range,
        after,
        through: Revision::MAX,
        max_bytes: 1 << 20,
        want_prev: true,
    }
}

/// Reads page after page, checking that each advances and holds whole revisions.
pub fn read_all(history: &History, mut query: Query) -> Result<Vec<Change>, HistoryError> {
    let mut changes = Vec::new();
    while query.after < query.through.min(history.head()) {
        let page = history.read(&query)?;
        assert!(query.after < page.through && page.through <= query.through);
        let revisions = || page.changes.iter().map(|c| c.record.mod_revision());
        assert!(revisions().all(|at| query.after < at && at <= page.through));
        let last = revisions().next_back();
        let earlier = (page.changes.iter()).filter(|c| Some(c.record.mod_revision()) != last);
        assert!(earlier.map(|c| c.record.wire().len()).sum::<usize>() <= query.max_bytes);
        query.after = page.through;
        changes.extend(page.changes);
    }
    Ok(changes)
}

pub struct Model {
    pub rng: StdRng,
    pub head: Revision,
    changes: Vec<Change>,
    live: BTreeMap<Bytes, Record>,
    key_count: u32,
}

impl Model {
    pub fn new(seed: u64, key_count: u32) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            head: Revision(1),
            changes: Vec::new(),
            live: BTreeMap::new(),
            key_count,
        }
    }

    /// A few keys are busy and most are quiet.
    fn key(&mut self) -> Bytes {
        let number = f64::from(self.key_count).powf(self.rng.random()) as u32;
        format!("/{}/{}/{number}", number % 3, number % 50).into()
    }

    fn range(&mut self) -> KeyRange {
        let key = self.key();
        match self.rng.random_range(0..8) {
            0 => KeyRange::From(key),
            1 => KeyRange::Between(key, self.key()),
            2..5 => KeyRange::Key(key),
            _ => KeyRange::prefix(key.slice(..self.rng.random_range(0..=key.len()))),
        }
    }

    /// Makes `count` more revisions, and returns their changes.
    pub fn write(&mut self, count: usize) -> Vec<Change> {
        let start = self.changes.len();
        for _ in 0..count {
            self.head = self.head.next();
            let keys = if self.rng.random_bool(0.03) { 30 } else { 1 };
            for _ in 0..keys {
                let key = self.key();
                self.change(key);
            }
        }
        self.changes[start..].to_vec()
    }

    fn change(&mut self, key: Bytes) {
        let prev = self.live.remove(&key);
        let record = if prev.is_some() && self.rng.random_bool(0.2) {
            Record::tombstone(&key, self.head)
        } else {
            let value = vec![self.head.0 as u8; self.rng.random_range(0..60)];
            let created = prev.as_ref().map_or(self.head, Record::create_revision);
            let version = prev.as_ref().map_or(0, Record::version) + 1;
            let lease = LeaseId(self.rng.random_range(-1..2));
            let record = Record::new(&key, &value, created, self.head, version, lease);
            self.live.insert(key, record.clone());
            record
        };
        self.changes.push(Change { record, prev });
    }

    pub fn answer(&self, query: &Query) -> Vec<Change> {
        let until = |end| {
            self.changes
                .partition_point(|c| c.record.mod_revision() <= end)
        };
        let span = &self.changes[until(query.after.min(query.through))..until(query.through)];
        let matching = span.iter().filter(|c| query.range.contains(c.record.key()));
        let answer = matching.map(|change| Change {
            record: change.record.clone(),
            prev: change.prev.clone().filter(|_| query.want_prev),
        });
        answer.collect()
    }

    /// Asks one random question, about revisions later than `floor`, in every way there is.
    pub fn check(&mut self, history: &History, floor: Revision) {
        let head = history.head();
        let reach = [30, 3000, i64::MAX / 2][self.rng.random_range(0..3)];
        let after = Revision(self.rng.random_range(floor.0.max(head.0 - reach)..=head.0));
        let mut query = Query {
            range: self.range(),
            after,
            through: head.min(Revision(
                self.rng.random_range(after.0..=2 * head.0 - after.0),
            )),
            max_bytes: [0, 500, 1 << 20][self.rng.random_range(0..3)],
            want_prev: self.rng.random(),
        };
        assert_eq!(
            read_all(history, query.clone()).unwrap(),
            self.answer(&query)
        );

        if let Some(page) = history.read_recent(&query) {
            let through = page.through;
            assert!(through > after || after == query.through);
            assert_eq!(
                page.changes,
                self.answer(&Query {
                    through,
                    ..query.clone()
                })
            );
        }

        query.want_prev = true;
        let mut oldest_values = BTreeMap::new();
        for Change { record, prev } in self.answer(&query).into_iter().rev() {
            oldest_values.insert(Bytes::copy_from_slice(record.key()), prev);
        }
        let max_keys = [1, 5, usize::MAX][self.rng.random_range(0..3)];
        let undone = history
            .undo(&query.range, after, query.through, max_keys)
            .unwrap();
        assert!(undone.more || oldest_values.len() <= max_keys);
        assert_eq!(
            undone.keys,
            Vec::from_iter(oldest_values.into_iter().take(max_keys))
        );
        let growth = self
            .answer(&query)
            .iter()
            .map(|it| i64::from(it.growth()))
            .sum();
        assert_eq!(
            history.growth(&query.range, after, query.through),
            Ok(growth)
        );

        let copy =
            |fed: &[&Change], through| (Vec::from_iter(fed.iter().copied().cloned()), through);
        if let Some((fed, through)) = history.feed(after, self.rng.random_range(0..50), copy) {
            assert!(through > after || after == head);
            let range = all_keys();
            assert_eq!(
                fed,
                self.answer(&Query {
                    range,
                    through,
                    ..query
                })
            );
        }
    }
}
