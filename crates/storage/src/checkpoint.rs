//! Checkpoints: the live state at one log index, as opaque chunks, with [runs](Run) of values beside.
//!
//! ```text
//! preamble | chunk | chunk | ... | footer: the caller's metadata, each chunk's length
//! ```
//!
//! Each chunk has its own checksum, so that many threads can read and decode one checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_wire::LogIndex;

use crate::{
    Disk, DiskFile, Run, RunName, RunShrinker, RunWriter,
    codec::{Encode, Format, PREAMBLE_BYTES},
    error::Result,
    files::{self, Extent, NewFile, Pace, WholeFile},
    patch,
    values::run,
};

const FORMAT: Format = Format {
    magic: *b"tidewater-cp",
    version: 2,
};
const SUFFIX: &str = ".checkpoint";

/// The checkpoints in one folder.
pub struct Checkpoints {
    pub(crate) disk: Arc<dyn Disk>,
    /// Every open [`Checkpoint`] holds a clone of its index's pin.
    pins: Mutex<BTreeMap<LogIndex, Arc<()>>>,
}

impl Checkpoints {
    /// Opens the folder, and removes or finishes what a crash left half written.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        patch::resume(&disk, &files::tidy_and_list(&*disk)?)?;
        let pins = Mutex::default();
        Ok(Self { disk, pins })
    }

    /// The index of each finished checkpoint, oldest first.
    pub fn indexes(&self) -> Result<Vec<LogIndex>> {
        let names = self.disk.list()?;
        Ok(names.iter().filter_map(|name| index_in(name)).collect())
    }

    /// Opens the checkpoint with the highest index. Its chunks are checked as they are read.
    pub fn newest(&self) -> Result<Option<Checkpoint>> {
        let mut pins = self.pins.lock();
        let Some(index) = self.indexes()?.pop() else {
            return Ok(None);
        };
        let pin = pins.entry(index).or_default().clone();
        drop(pins);
        Checkpoint::open(self.disk.open(&name(index))?, index, pin).map(Some)
    }

    /// Starts a checkpoint. Nothing of it remains unless it is finished. There must be only one
    /// writer for an index at a time.
    pub fn create(&self, index: LogIndex) -> Result<CheckpointWriter> {
        let newest = self.indexes()?.pop();
        let mut file = NewFile::create(&self.disk, &name(index), FORMAT)?;
        file.predecessor = newest.map(|old| self.disk.open(&name(old))).transpose()?;
        Ok(CheckpointWriter {
            file,
            index,
            lengths: Vec::new(),
        })
    }

    /// Writes a checkpoint as format 1 did, for tests of the migration.
    #[cfg(feature = "sim")]
    pub fn write_in_format_1(
        &self,
        index: LogIndex,
        mut chunks: impl Iterator<Item = Vec<u8>>,
        meta: &[u8],
    ) -> Result<()> {
        let format = Format {
            version: 1,
            ..FORMAT
        };
        let mut writer = CheckpointWriter {
            file: NewFile::create(&self.disk, &name(index), format)?,
            index,
            lengths: Vec::new(),
        };
        chunks.try_for_each(|chunk| writer.push(&chunk))?;
        writer.finish(meta).map(drop)
    }

    /// A missing run is damage.
    pub fn open_run(&self, name: RunName) -> Result<Run> {
        Run::open(&*self.disk, name)
    }

    /// Starts a run, which replaces any of the same name once it is finished.
    pub fn create_run(&self, name: RunName) -> Result<RunWriter> {
        let first_part = self.run_files()?.find(|file| name.starts_like(file));
        let predecessor = first_part.map(|file| self.disk.open(&file)).transpose()?;
        RunWriter::create(&self.disk, name, predecessor)
    }

    /// Starts to drop records from a run in place. It needs free room for `step_bytes`, one block and the footer.
    pub fn shrink_run(&self, name: RunName, step_bytes: usize) -> Result<RunShrinker> {
        patch::resume(&self.disk, &self.disk.list()?)?;
        patch::require_finished(&*self.disk, &name.file())?;
        RunShrinker::open(&self.disk, name, step_bytes)
    }

    /// Nobody may be reading the others.
    pub fn remove_runs_but(&self, kept: &[RunName]) -> Result<()> {
        let kept: Vec<_> = kept.iter().map(|run| run.file()).collect();
        for name in patch::interrupted(&self.disk.list()?) {
            if !kept.iter().any(|it| it == name) {
                patch::discard(&*self.disk, name)?;
            }
        }
        let mut others = self.run_files()?.filter(|name| !kept.contains(name));
        others.try_for_each(|name| files::remove_gently(&*self.disk, &name))
    }

    fn run_files(&self) -> Result<impl Iterator<Item = String>> {
        let names = self.disk.list()?.into_iter();
        Ok(names.filter(|name| name.ends_with(run::SUFFIX)))
    }

    /// Hides every checkpoint and run under another name. One that cannot be loaded may still be the only
    /// copy, if the cause is a bug that every node has.
    pub fn set_aside(&self) -> Result<()> {
        for name in (self.indexes()?.into_iter().map(name)).chain(self.run_files()?) {
            files::set_aside(&*self.disk, &name)?;
        }
        self.disk.sync_folder()
    }

    /// Undoes that for the newest checkpoint and the runs, unless there is a checkpoint again.
    /// Returns whether it did.
    pub fn take_back(&self) -> Result<bool> {
        let (Some(newest), []) = (self.newest_set_aside()?, &self.indexes()?[..]) else {
            return Ok(false);
        };
        let names = self.disk.list()?;
        let former = (names.iter()).filter_map(|name| name.strip_suffix(files::SET_ASIDE_SUFFIX));
        for run in former.filter(|name| name.ends_with(run::SUFFIX)) {
            if !names.iter().any(|name| name == run) {
                files::take_back(&*self.disk, run)?;
            }
        }
        self.disk.sync_folder()?;
        files::take_back(&*self.disk, &name(newest))?;
        self.disk.sync_folder().map(|()| true)
    }

    /// The highest index of a checkpoint that was set aside.
    pub fn newest_set_aside(&self) -> Result<Option<LogIndex>> {
        let names = self.disk.list()?;
        let former = (names.iter()).filter_map(|name| name.strip_suffix(files::SET_ASIDE_SUFFIX));
        Ok(former.filter_map(index_in).max())
    }

    /// Removes what was set aside.
    pub fn remove_set_aside(&self) -> Result<()> {
        files::remove_set_aside(&*self.disk)
    }

    /// Removes the checkpoints before `index`. One that is open, say for a transfer, is left for
    /// a later call. This takes a while, so as not to stall the log.
    pub fn remove_before(&self, index: LogIndex) -> Result<()> {
        for old in self.indexes()?.into_iter().filter(|&old| old < index) {
            let mut pins = self.pins.lock();
            pins.retain(|_, pin| Arc::strong_count(pin) > 1);
            if !pins.contains_key(&old) {
                drop(pins);
                files::remove_gently(&*self.disk, &name(old))?;
            }
        }
        Ok(())
    }
}

/// A finished checkpoint. Any number of threads may read it at once.
pub struct Checkpoint {
    file: Arc<dyn DiskFile>,
    index: LogIndex,
    meta: Vec<u8>,
    chunks: Vec<Extent>,
    size: u64,
    is_format_1: bool,
    _pin: Arc<()>,
}

impl Checkpoint {
    fn open(file: Arc<dyn DiskFile>, index: LogIndex, pin: Arc<()>) -> Result<Self> {
        let (meta, chunks) = files::read_footer(&*file, FORMAT, index.0, |mut footer| {
            let meta = footer.sized()?.to_vec();
            let mut chunks = Vec::new();
            let mut offset = PREAMBLE_BYTES as u64;
            while !footer.is_empty() {
                let len = footer.varint()?;
                chunks.push(Extent { offset, len });
                offset = offset.checked_add(len)?;
            }
            Some((meta, chunks))
        })?;
        Ok(Self {
            size: file.size()?,
            is_format_1: Format::version_in(&file.read(0, PREAMBLE_BYTES)?) == Some(1),
            file,
            index,
            meta,
            chunks,
            _pin: pin,
        })
    }

    pub fn index(&self) -> LogIndex {
        self.index
    }

    /// What was given to [`CheckpointWriter::finish`].
    pub fn meta(&self) -> &[u8] {
        &self.meta
    }

    /// Whether it holds its values itself, and names no runs.
    pub fn is_format_1(&self) -> bool {
        self.is_format_1
    }

    /// Bytes on disk.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// Checks a chunk as the device has it, or for any higher number the rest of the file.
    pub fn scrub(&self, number: usize) -> Result<()> {
        if let Some(chunk) = self.chunks.get(number) {
            self.file.distrust_cache(chunk.offset, chunk.len);
            return self.read_chunk(number).map(drop);
        }
        let footer = self.chunks.last().map_or(0, |chunk| chunk.end());
        self.file.distrust_cache(0, PREAMBLE_BYTES as u64);
        self.file
            .distrust_cache(footer, self.size.saturating_sub(footer));
        files::read_footer(&*self.file, FORMAT, self.index.0, |_| Some(()))
    }

    /// Reads and checks one chunk.
    ///
    /// # Panics
    /// Unless `number` is below [`chunk_count`](Self::chunk_count).
    pub fn read_chunk(&self, number: usize) -> Result<Vec<u8>> {
        files::read_block(&*self.file, self.chunks[number], self.index.0)
    }
}

/// Writes a checkpoint, syncing in small steps. After an error it can only be dropped.
pub struct CheckpointWriter {
    file: NewFile,
    index: LogIndex,
    lengths: Vec<u8>,
}

impl CheckpointWriter {
    pub fn set_pace(&mut self, pace: Pace) {
        self.file.pace = pace;
    }

    pub fn push(&mut self, chunk: &[u8]) -> Result<()> {
        let extent = self.file.write_block(chunk, self.index.0)?;
        self.lengths.varint(extent.len);
        Ok(())
    }

    /// Makes the checkpoint durable and visible, and returns its size on disk.
    pub fn finish(self, meta: &[u8]) -> Result<u64> {
        self.write_out(meta)?.install()
    }

    pub fn write_out(mut self, meta: &[u8]) -> Result<WholeFile> {
        let mut footer = Vec::new();
        footer.sized(meta);
        footer.append(&mut self.lengths);
        self.file.write_footer(&footer, self.index.0)?;
        self.file.write_out()
    }
}

fn index_in(name: &str) -> Option<LogIndex> {
    name.strip_suffix(SUFFIX)?.parse().ok().map(LogIndex)
}

fn name(index: LogIndex) -> String {
    format!("{:020}{SUFFIX}", index.0)
}
