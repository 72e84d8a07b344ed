//! The checkpoint on disk: one *index* of every live key, and *runs* that hold their values.
//!
//! Loading reads only the index. It gives a state of stubs, and a [`Loading`] that fills them.
//!
//! A folder of format 1 has a *base* with whole records instead, and perhaps a *delta* of later
//! changes. Both are loaded at once. The first index that is written replaces them: before its
//! rename the folder is whole in format 1, and after it in format 2.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Buf;
use tidewater_state::{CheckpointError, Chunk, Record, State};
use tidewater_storage::{Checkpoint, Checkpoints, Disk, Loading, RunName, StorageError};
use tidewater_wire::LogIndex;

use super::{
    image::{Image, Point},
    manifest::{self, Runs},
};
use crate::{
    Fatal,
    machine::disk::folders::{CHECKPOINT_FOLDER, DELTA_FOLDER},
};

const EVERY_INDEX: LogIndex = LogIndex(u64::MAX);
const SCRUB_BYTES: u64 = 1 << 20;

pub(crate) struct CheckpointStore {
    pub checkpoints: Checkpoints,
    deltas: Checkpoints,
}

/// What the newest checkpoint consists of.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub runs: Runs,
    /// Of the index, or of all files in format 1.
    pub index_bytes: u64,
    pub is_format_1: bool,
}

pub(crate) struct Loaded {
    pub image: Image,
    pub contents: Contents,
    pub loading: Option<Loading>,
}

/// A decoded chunk, and its stubs for each run.
type Piece = (Chunk, Vec<Vec<Record>>);

impl Contents {
    pub fn bytes(&self) -> u64 {
        self.index_bytes + self.runs.file_bytes()
    }
}

impl CheckpointStore {
    pub fn open(data: &Arc<dyn Disk>) -> Result<Self, StorageError> {
        Ok(Self {
            checkpoints: Checkpoints::open(data.folder(CHECKPOINT_FOLDER)?)?,
            deltas: Checkpoints::open(data.folder(DELTA_FOLDER)?)?,
        })
    }

    /// Removes all but the index at `index`, and the runs. What was set aside stays until `index`
    /// has reached it, since it may be the last trace of the entries between.
    pub fn keep_only(&self, index: LogIndex) -> Result<(), StorageError> {
        self.deltas.remove_before(EVERY_INDEX)?;
        self.checkpoints.remove_before(index)?;
        let set_aside = (self.checkpoints.newest_set_aside()?).max(self.deltas.newest_set_aside()?);
        if set_aside > Some(index) {
            return Ok(());
        }
        self.deltas.remove_set_aside()?;
        self.checkpoints.remove_set_aside()
    }

    /// Removes every index, those set aside too, and leaves the runs.
    pub fn remove_indexes(&self) -> Result<(), StorageError> {
        self.keep_only(EVERY_INDEX)
    }

    /// Hides the checkpoint, and keeps its files until a new one is in place.
    pub fn set_aside(&self) -> Result<(), StorageError> {
        self.deltas.set_aside()?;
        self.checkpoints.set_aside()
    }

    /// Gives what was set aside another chance, if there is still no checkpoint: it may only have been
    /// unreadable for a while. Returns whether there was anything.
    pub fn take_back(&self) -> Result<bool, StorageError> {
        let has_base = self.checkpoints.take_back()?;
        if has_base {
            self.deltas.take_back()?;
        }
        Ok(has_base)
    }

    /// Checks one part of the index. Returns whether it has more, or `None` if there is no index.
    pub fn scrub_index(&self, part: usize) -> Result<Option<bool>, StorageError> {
        let scrub = |file: Checkpoint| file.scrub(part).map(|()| part < file.chunk_count());
        self.checkpoints.newest()?.map(scrub).transpose()
    }

    /// Checks some blocks of a run from `first` on, and returns the next one, if any.
    pub fn scrub_run(&self, run: RunName, first: usize) -> Result<Option<usize>, StorageError> {
        self.checkpoints.open_run(run)?.scrub(first, SCRUB_BYTES)
    }

    /// A crash can leave the last base's delta beside its successor. Nothing needs that one.
    fn newest_delta(&self) -> Result<Option<Checkpoint>, StorageError> {
        if self.deltas.indexes()?.pop() <= self.checkpoints.indexes()?.pop() {
            return Ok(None);
        }
        self.deltas.newest()
    }

    /// Like [`load`](Self::load), but sets a damaged file aside if replay can stand in for it.
    /// `log` runs from the log's base to its last entry. With `whole`, the values are loaded too.
    pub fn load_for_replay(
        &self,
        log: RangeInclusive<LogIndex>,
        threads: usize,
        whole: bool,
    ) -> Result<Option<Loaded>, Fatal> {
        let finish = |loaded: Loaded| if whole { loaded.whole() } else { Ok(loaded) };
        let damage = match self.load(threads).and_then(|it| it.map(finish).transpose()) {
            Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => damage,
            loaded => return loaded,
        };
        let (base, delta) = (
            self.checkpoints.indexes()?.pop(),
            self.deltas.indexes()?.pop(),
        );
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

    /// Where the newest checkpoint stands, by its footer alone.
    pub fn point(&self) -> Result<Option<Point>, Fatal> {
        if let Some(delta) = self.newest_delta()? {
            return Point::decode(delta.meta().get(size_of::<u64>()..).unwrap_or_default())
                .map(Some);
        }
        let footer = self
            .checkpoints
            .newest()?
            .as_ref()
            .map(read_footer)
            .transpose()?;
        Ok(footer.map(|(point, _)| point))
    }

    /// The same, unless the folder is in format 1.
    pub fn index_point(&self) -> Result<Option<Point>, Fatal> {
        let index = (self.checkpoints.newest()?).filter(|file| !file.is_format_1());
        index.map_or(Ok(None), |_| self.point())
    }

    /// The state in the newest checkpoint, decoded on this thread and `threads - 1` others.
    pub fn load(&self, threads: usize) -> Result<Option<Loaded>, Fatal> {
        self.load_with(self.newest_delta()?, threads)
    }

    fn load_with(
        &self,
        delta: Option<Checkpoint>,
        threads: usize,
    ) -> Result<Option<Loaded>, Fatal> {
        let Some(file) = self.checkpoints.newest()? else {
            return delta.map_or(Ok(None), |delta| {
                Err(damaged(&delta, "its base is missing"))
            });
        };
        let (mut point, runs) = read_footer(&file)?;
        let (mut chunks, mut stubs) = (Vec::new(), vec![Vec::new(); runs.all.len()]);
        for (chunk, more) in decode(&file, &runs, threads)? {
            chunks.push(chunk);
            (stubs.iter_mut().zip(more)).for_each(|(stubs, more)| stubs.extend(more));
        }
        let mut state = State::from_index(chunks).map_err(|error| explain(&file, error))?;
        if let Some(delta) = &delta {
            let mut meta = delta.meta();
            if meta.try_get_u64_le() != Ok(file.index().0) || !file.is_format_1() {
                return Err(damaged(delta, "its base is missing"));
            }
            point = Point::decode(meta)?;
            let chunks = decode(delta, &runs, threads)?.into_iter();
            state = (state.with_delta(chunks.map(|(chunk, _)| chunk)))
                .map_err(|error| explain(delta, error))?;
        }
        Ok(Some(Loaded {
            loading: Loading::open(&self.checkpoints, state.revision(), runs.names().zip(stubs))?,
            image: Image { point, state },
            contents: Contents {
                runs,
                index_bytes: file.size() + delta.map_or(0, |delta| delta.size()),
                is_format_1: file.is_format_1(),
            },
        }))
    }
}

impl Loaded {
    /// Loads every value, for a node that has no peer to repair one later.
    fn whole(mut self) -> Result<Self, Fatal> {
        if let Some(loading) = self.loading.take() {
            loading.load_all(|stubs| self.image.state.settle(stubs))?;
        }
        Ok(self)
    }
}

fn read_footer(file: &Checkpoint) -> Result<(Point, Runs), Fatal> {
    match file.is_format_1() {
        true => Ok((Point::decode(file.meta())?, Runs::default())),
        false => manifest::decode(file.meta()),
    }
}

fn decode(file: &Checkpoint, runs: &Runs, threads: usize) -> Result<Vec<Piece>, Fatal> {
    let decode_one = |number: usize| -> Result<Piece, Fatal> {
        let chunk = Chunk::decode(&file.read_chunk(number)?).map_err(|it| explain(file, it))?;
        let mut stubs = vec![Vec::new(); runs.all.len()];
        for stub in chunk.records().filter(|record| record.is_cold()) {
            let run = runs.names().position(|run| run.holds(stub));
            stubs[run.ok_or_else(|| damaged(file, "a value is in no run"))?].push(stub.clone());
        }
        Ok((chunk, stubs))
    };
    let next = AtomicUsize::new(0);
    let decode_some = || -> Result<Vec<(usize, Piece)>, Fatal> {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        numbers
            .take_while(|&number| number < file.chunk_count())
            .map(|number| Ok((number, decode_one(number)?)))
            .collect()
    };
    let mut pieces = std::thread::scope(|scope| {
        let helpers = 1..threads.min(file.chunk_count());
        let helpers: Vec<_> = helpers.map(|_| scope.spawn(decode_some)).collect();
        let mut pieces = decode_some()?;
        for helper in helpers {
            pieces.extend(helper.join().expect("decoding does not panic")?);
        }
        Ok::<_, Fatal>(pieces)
    })?;
    pieces.sort_unstable_by_key(|(number, _)| *number);
    Ok(pieces.into_iter().map(|(_, piece)| piece).collect())
}

fn name(file: &Checkpoint) -> String {
    format!("the checkpoint at log index {}", file.index())
}

fn damaged(file: &Checkpoint, reason: impl ToString) -> Fatal {
    StorageError::damaged(&name(file), reason.to_string()).into()
}

fn explain(file: &Checkpoint, error: CheckpointError) -> Fatal {
    match error {
        CheckpointError::UnknownVersion(_) => Fatal::unreadable(name(file), error),
        _ => damaged(file, error),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_storage::MemDisk;

    use super::*;

    #[test]
    fn what_was_set_aside_stays_until_a_checkpoint_reaches_it() {
        for (delta, newest) in [(None, 5), (Some(8), 8)] {
            let disk = MemDisk::new();
            let checkpoint_store = CheckpointStore::open(&disk.disk()).unwrap();
            let write = |folder: &Checkpoints, index| {
                folder.create(LogIndex(index)).unwrap().finish(&[]).unwrap();
            };
            write(&checkpoint_store.checkpoints, 5);
            delta
                .into_iter()
                .for_each(|at| write(&checkpoint_store.deltas, at));
            checkpoint_store.set_aside().unwrap();
            let set_aside = disk.files().len();
            for (index, kept) in [(newest - 1, set_aside), (newest, 0)] {
                write(&checkpoint_store.checkpoints, index);
                checkpoint_store.keep_only(LogIndex(index)).unwrap();
                assert_eq!(disk.files().len(), 1 + kept);
            }
        }
    }
}
