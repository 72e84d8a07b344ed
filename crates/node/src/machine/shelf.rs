//! The checkpoints on disk: a *base* with the whole state, and at most one *delta* on top of it.
//!
//! Writing 2 GB takes three core-seconds, and a minute's writes touch a fiftieth of it. So most
//! checkpoints are deltas: every key put or deleted since the base. Deltas grow, and once they
//! have cost as much in all as a new base would, a new base is written.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Buf;
use tidewater_state::{Change, CheckpointError, Chunk, Delta, Record, State, Sweep};
use tidewater_storage::{Checkpoint, CheckpointWriter, Checkpoints, Disk, StorageError};
use tidewater_wire::{LogIndex, Revision};

use super::{CHECKPOINT_FOLDER, Image, Point, image::Chunks};
use crate::Fatal;

const DELTA_FOLDER: &str = "deltas";
const EVERY_INDEX: LogIndex = LogIndex(u64::MAX);
/// A delta that has reached this fraction of its base is the last: start-up reads both.
const MAX_DELTA_DIVISOR: u64 = 4;

pub(super) struct Shelf {
    bases: Checkpoints,
    deltas: Checkpoints,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Base,
    Delta,
}

/// What it takes to write the next delta.
pub(super) struct Base {
    index: LogIndex,
    revision: Revision,
    bytes: u64,
    /// The state's size as the quota counts it, when this was written or loaded.
    live_bytes: u64,
    /// A tombstone for each of its keys that has been deleted.
    deleted: BTreeMap<Vec<u8>, Record>,
    delta_bytes: u64,
    /// Of all the deltas written on it.
    spent_bytes: u64,
}

/// Keys that were deleted, which the next delta may have to name.
#[derive(Default)]
pub(super) struct Deletions {
    /// Each key's tombstone, and the revision that had created the key.
    keys: Vec<(Record, Revision)>,
    sweeps: Vec<Arc<Sweep>>,
}

impl Deletions {
    pub fn add(&mut self, changes: &[Change]) {
        let deleted = changes.iter().filter(|change| change.record.is_tombstone());
        self.keys
            .extend(deleted.filter_map(|Change { record, prev }| {
                Some((record.clone(), prev.as_ref()?.create_revision()))
            }));
    }

    pub fn add_sweep(&mut self, sweep: Arc<Sweep>) {
        self.sweeps.push(sweep);
    }
}

impl Base {
    pub fn new(index: LogIndex, revision: Revision, bytes: u64, live_bytes: u64) -> Self {
        Self {
            index,
            revision,
            bytes,
            live_bytes,
            deleted: BTreeMap::new(),
            delta_bytes: 0,
            spent_bytes: 0,
        }
    }

    /// With its delta.
    pub fn total_bytes(&self) -> u64 {
        self.bytes + self.delta_bytes
    }

    pub fn note_deletions(&mut self, Deletions { keys, sweeps }: Deletions) {
        let base = self.revision;
        let held = keys.into_iter().filter(|(_, created)| *created <= base);
        self.note_tombstones(held.map(|(tombstone, _)| tombstone));
        for sweep in sweeps {
            let held = (sweep.removed.iter()).filter(|gone| gone.create_revision() <= base);
            self.note_tombstones(held.map(|gone| Record::tombstone(gone.key(), sweep.revision)));
        }
    }

    fn note_tombstones(&mut self, tombstones: impl Iterator<Item = Record>) {
        let keyed = tombstones.map(|tombstone| (tombstone.key().to_vec(), tombstone));
        self.deleted.extend(keyed);
    }

    pub fn with_delta(mut self, bytes: u64) -> Self {
        self.delta_bytes = bytes;
        self.spent_bytes += bytes;
        self
    }

    /// Whether a new base, of about `live_bytes`, would be better than another delta.
    pub fn is_worn_out(&self, live_bytes: u64) -> bool {
        // Tombstones are small, so deltas alone would keep a base of deleted keys for a long time.
        let is_mostly_deleted = live_bytes < self.live_bytes / 2;
        // After a bulk load, a delta would be nearly as large, and a base would follow it anyway.
        let is_outgrown = live_bytes > self.live_bytes + self.live_bytes / MAX_DELTA_DIVISOR;
        is_mostly_deleted
            || is_outgrown
            || self.spent_bytes >= self.bytes
            || self.delta_bytes > self.bytes / MAX_DELTA_DIVISOR
    }

    /// The chunks and the metadata of a delta.
    pub fn delta(&self, image: Image) -> (Chunks, Vec<u8>) {
        let deleted = self.deleted.values().cloned().collect();
        let meta = [&self.index.0.to_le_bytes()[..], &image.point.encode()].concat();
        (
            Box::new(image.state.into_delta_chunks(self.revision, deleted)),
            meta,
        )
    }
}

impl Shelf {
    pub fn open(data: &Arc<dyn Disk>) -> Result<Self, StorageError> {
        Ok(Self {
            bases: Checkpoints::open(data.folder(CHECKPOINT_FOLDER)?)?,
            deltas: Checkpoints::open(data.folder(DELTA_FOLDER)?)?,
        })
    }

    pub fn create_base(&self, index: LogIndex) -> Result<CheckpointWriter, StorageError> {
        self.bases.create(index)
    }

    pub fn create_delta(&self, index: LogIndex) -> Result<CheckpointWriter, StorageError> {
        self.deltas.create(index)
    }

    /// Removes what a base at `index` has made needless.
    pub fn keep_base(&self, index: LogIndex) -> Result<(), StorageError> {
        self.deltas.remove_before(EVERY_INDEX)?;
        self.bases.remove_before(index)?;
        self.deltas.remove_set_aside()?;
        self.bases.remove_set_aside()
    }

    pub fn keep_delta(&self, index: LogIndex) -> Result<(), StorageError> {
        self.deltas.remove_before(index)
    }

    /// Empties the shelf, and keeps the files until a new base is in place.
    pub fn set_aside(&self) -> Result<(), StorageError> {
        self.deltas.set_aside()?;
        self.bases.set_aside()
    }

    /// Checks one part of the newest file of a kind. Returns whether it has more parts, or `None`
    /// if there is no such file.
    pub fn scrub(&self, kind: Kind, part: usize) -> Result<Option<bool>, StorageError> {
        let newest = match kind {
            Kind::Base => self.bases.newest()?,
            Kind::Delta => self.newest_delta()?,
        };
        let scrub = |file: Checkpoint| file.scrub(part).map(|()| part < file.chunk_count());
        newest.map(scrub).transpose()
    }

    /// A crash can leave the last base's delta beside the next base. Nothing needs that one.
    fn newest_delta(&self) -> Result<Option<Checkpoint>, StorageError> {
        if self.deltas.indexes()?.pop() <= self.bases.indexes()?.pop() {
            return Ok(None);
        }
        self.deltas.newest()
    }

    /// Like [`load`](Self::load), but sets a damaged file aside if replay can stand in for it.
    /// `log` runs from the log's base to its last entry.
    pub fn load_for_replay(
        &self,
        log: RangeInclusive<LogIndex>,
        threads: usize,
    ) -> Result<Option<(Image, Base)>, Fatal> {
        let damage = match self.load(threads) {
            Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => damage,
            loaded => return loaded,
        };
        let (base, delta) = (self.bases.indexes()?.pop(), self.deltas.indexes()?.pop());
        let is_in_log = |index: Option<LogIndex>| index.is_some_and(|index| log.contains(&index));
        let loaded = if delta > base
            && is_in_log(delta)
            && is_in_log(base)
            && let Ok(loaded) = self.load_with(None, threads)
        {
            self.deltas.set_aside()?;
            loaded
        } else if is_in_log(base.max(delta)) && log.contains(&LogIndex(0)) {
            self.set_aside()?;
            None
        } else {
            return Err(damage.into());
        };
        tracing::warn!(%damage, "replaying the log in place of a checkpoint");
        Ok(loaded)
    }

    /// The newest state on the shelf, decoded on this thread and `threads - 1` others.
    pub fn load(&self, threads: usize) -> Result<Option<(Image, Base)>, Fatal> {
        self.load_with(self.newest_delta()?, threads)
    }

    fn load_with(
        &self,
        delta: Option<Checkpoint>,
        threads: usize,
    ) -> Result<Option<(Image, Base)>, Fatal> {
        let Some(file) = self.bases.newest()? else {
            return delta.map_or(Ok(None), |delta| {
                Err(damaged(&delta, "its base is missing"))
            });
        };
        let head = (file.chunk_count() > 0)
            .then(|| file.read_chunk(0))
            .transpose()?;
        let head =
            Chunk::decode(&head.unwrap_or_default()).map_err(|error| explain(&file, error))?;
        let revision = head
            .revision()
            .ok_or_else(|| damaged(&file, "it has no head"))?;
        let mut base = Base::new(file.index(), revision, file.size(), 0);

        let (mut meta, mut changes) = (file.meta(), Delta::default());
        if let Some(delta) = &delta {
            meta = delta.meta();
            if meta.try_get_u64_le() != Ok(file.index().0) {
                return Err(damaged(delta, "its base is missing"));
            }
            let chunks = decode(delta, &changes, threads)?;
            changes = Delta::from_chunks(chunks).map_err(|error| explain(delta, error))?;
            base.note_tombstones(changes.tombstones(revision));
            base = base.with_delta(delta.size());
        }
        let chunks = decode(&file, &changes, threads)?;
        let state = State::from_base(chunks, changes).map_err(|error| explain(&file, error))?;
        base.live_bytes = state.live_bytes();
        Ok(Some((
            Image {
                point: Point::decode(meta)?,
                state,
            },
            base,
        )))
    }
}

fn decode(file: &Checkpoint, delta: &Delta, threads: usize) -> Result<Vec<Chunk>, Fatal> {
    let next = AtomicUsize::new(0);
    let decode_some = || -> Result<Vec<(usize, Chunk)>, Fatal> {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        numbers
            .take_while(|&number| number < file.chunk_count())
            .map(|number| {
                let chunk = Chunk::decode_base(&file.read_chunk(number)?, delta);
                Ok((number, chunk.map_err(|error| explain(file, error))?))
            })
            .collect()
    };
    let mut chunks = std::thread::scope(|scope| {
        let helpers = 1..threads.min(file.chunk_count());
        let helpers: Vec<_> = helpers.map(|_| scope.spawn(decode_some)).collect();
        let mut chunks = decode_some()?;
        for helper in helpers {
            chunks.extend(helper.join().expect("decoding does not panic")?);
        }
        Ok::<_, Fatal>(chunks)
    })?;
    chunks.sort_unstable_by_key(|(number, _)| *number);
    Ok(chunks.into_iter().map(|(_, chunk)| chunk).collect())
}

fn name(file: &Checkpoint) -> String {
    format!("the checkpoint at log index {}", file.index())
}

fn damaged(file: &Checkpoint, reason: impl ToString) -> Fatal {
    StorageError::Damaged {
        file: name(file),
        reason: reason.to_string(),
    }
    .into()
}

fn explain(file: &Checkpoint, error: CheckpointError) -> Fatal {
    match error {
        CheckpointError::UnknownVersion(_) => Fatal::unreadable(name(file), error),
        _ => damaged(file, error),
    }
}
