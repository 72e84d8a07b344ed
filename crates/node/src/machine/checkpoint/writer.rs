//! Writing a checkpoint, which is a run and then an index, and writing a merged run.

use tidewater_state::{Chunk, IndexEncoder, Record, State};
use tidewater_storage::{
    CheckpointWriter, Checkpoints, Pace, RunName, RunShrinker, RunWriter, StorageError, WholeFile,
};
use tidewater_wire::Revision;

use super::{
    image::Point,
    manifest::{self, NamedRun, Runs},
};

/// One step writes about this much, or looks at this many keys.
const STEP_BYTES: usize = 1 << 20;
const STEP_KEYS: usize = 32 << 10;

/// A checkpoint under way. Nothing of it counts until it is finished.
pub struct Draft {
    /// The earlier runs, whose live bytes are counted afresh.
    runs: Runs,
    run: NewRun,
    keys: IndexEncoder,
    index: CheckpointWriter,
}

/// A checkpoint that has taken all its room. Dropping it gives all of that back.
pub(crate) struct WholeDraft {
    runs: Runs,
    run: Option<WholeFile>,
    index: WholeFile,
}

/// A checkpoint that is durable.
pub struct Written {
    pub(crate) runs: Runs,
    pub(crate) index_bytes: u64,
    /// Of the run that it added.
    pub(crate) run_bytes: u64,
}

/// A run under way.
pub(crate) struct NewRun {
    named: NamedRun,
    output: Output,
}

enum Output {
    NewFile(RunWriter),
    InPlace(RunShrinker),
}

/// Goes through a snapshot's records, a step at a time.
pub struct Walk {
    pub(crate) state: State,
    position: usize,
}

impl Draft {
    /// For a state at `revision`, whose older values are in `runs`.
    pub(crate) fn new(
        folder: &Checkpoints,
        point: &Point,
        revision: Revision,
        mut runs: Runs,
    ) -> Result<Self, StorageError> {
        runs.all.iter_mut().for_each(|run| run.live_bytes = 0);
        let name = RunName {
            after: Revision(std::mem::replace(&mut runs.through, revision.0)),
            through: revision,
        };
        Ok(Self {
            runs,
            run: NewRun::create(folder, name)?,
            keys: IndexEncoder::default(),
            index: folder.create(point.position.index)?,
        })
    }

    /// Starts on all of `state`, for a folder that has no run yet.
    pub fn of(
        folder: &Checkpoints,
        point: &Point,
        state: State,
    ) -> Result<(Self, Walk), StorageError> {
        Self::on(folder, point, state, Runs::default())
    }

    pub(crate) fn on(
        folder: &Checkpoints,
        point: &Point,
        state: State,
        runs: Runs,
    ) -> Result<(Self, Walk), StorageError> {
        let mut draft = Self::new(folder, point, state.revision(), runs)?;
        (state.preface_chunks()).try_for_each(|chunk| draft.index.push(&chunk))?;
        Ok((draft, Walk::new(state)))
    }

    pub(crate) fn set_pace(&mut self, pace: Pace) {
        self.index.set_pace(pace);
        self.run.set_pace(pace);
    }

    /// Writes the next records. Returns the bytes of their values, or `None` if there are no more.
    pub fn step(&mut self, walk: &mut Walk) -> Result<Option<usize>, StorageError> {
        walk.step(|record| self.push(record))
    }

    /// Takes the next chunk of a peer's snapshot.
    pub(crate) fn push_chunk(&mut self, encoded: &[u8], chunk: &Chunk) -> Result<(), StorageError> {
        let mut records = chunk.records().peekable();
        match records.peek() {
            None => self.index.push(encoded),
            Some(_) => records.try_for_each(|record| self.push(record).map(drop)),
        }
    }

    fn push(&mut self, record: &Record) -> Result<usize, StorageError> {
        if let Some(chunk) = self.keys.push(record) {
            self.index.push(&chunk)?;
        }
        let mut earlier = self.runs.all.iter_mut();
        if let Some(run) = earlier.find(|run| run.name().holds(record)) {
            run.live_bytes += stored_bytes(record) as u64;
        }
        self.run.push(record)
    }

    pub fn finish(self, point: &Point) -> Result<Written, StorageError> {
        self.write_out(point)?.install()
    }

    /// A run with nothing live is left out.
    pub(crate) fn write_out(mut self, point: &Point) -> Result<WholeDraft, StorageError> {
        if let Some(chunk) = self.keys.finish() {
            self.index.push(&chunk)?;
        }
        let mut runs = self.runs;
        runs.all.retain(|run| run.live_bytes > 0);
        let (added, run) = self.run.write_out()?.unzip();
        runs.all.extend(added);
        Ok(WholeDraft {
            index: self.index.write_out(&manifest::encode(point, &runs))?,
            run: run.flatten(),
            runs,
        })
    }
}

impl WholeDraft {
    /// The run is durable before the index that names it.
    pub fn install(self) -> Result<Written, StorageError> {
        Ok(Written {
            run_bytes: self.run.map_or(Ok(0), WholeFile::install)?,
            index_bytes: self.index.install()?,
            runs: self.runs,
        })
    }
}

impl NewRun {
    pub fn create(folder: &Checkpoints, name: RunName) -> Result<Self, StorageError> {
        Ok(Self {
            named: NamedRun::empty(name),
            output: Output::NewFile(folder.create_run(name)?),
        })
    }

    pub fn in_place(name: RunName, shrinker: RunShrinker) -> Self {
        Self {
            named: NamedRun::empty(name),
            output: Output::InPlace(shrinker),
        }
    }

    pub fn set_pace(&mut self, pace: Pace) {
        if let Output::NewFile(writer) = &mut self.output {
            writer.set_pace(pace);
        }
    }

    /// Writes the record if it belongs here, and returns how many bytes that took.
    pub fn push(&mut self, record: &Record) -> Result<usize, StorageError> {
        let bytes = stored_bytes(record);
        if bytes == 0 || !self.named.name().holds(record) {
            return Ok(0);
        }
        match &mut self.output {
            Output::NewFile(writer) => writer.push(record)?,
            Output::InPlace(shrinker) => shrinker.push(record)?,
        }
        self.named.record_bytes += bytes as u64;
        Ok(bytes)
    }

    /// `None` if it is empty.
    pub fn finish(self) -> Result<Option<NamedRun>, StorageError> {
        let (named, file) = self.write_out()?.unzip();
        file.flatten().map(WholeFile::install).transpose()?;
        Ok(named)
    }

    /// Also returns the file that is yet to be installed, unless it was written in place.
    fn write_out(mut self) -> Result<Option<(NamedRun, Option<WholeFile>)>, StorageError> {
        if self.named.record_bytes == 0 {
            return Ok(None);
        }
        self.named.live_bytes = self.named.record_bytes;
        let (bytes, file) = match self.output {
            Output::NewFile(writer) => writer.write_out().map(|it| (it.size(), Some(it)))?,
            Output::InPlace(shrinker) => (shrinker.finish()?, None),
        };
        self.named.file_bytes = bytes;
        Ok(Some((self.named, file)))
    }
}

impl Walk {
    pub(crate) fn new(state: State) -> Self {
        Self { state, position: 0 }
    }

    /// Gives `write` a step's records. Returns the sum of its answers, or `None` at the end.
    pub(crate) fn step(
        &mut self,
        mut write: impl FnMut(&Record) -> Result<usize, StorageError>,
    ) -> Result<Option<usize>, StorageError> {
        let (start, mut bytes) = (self.position, 0);
        for record in self.state.records_from(start).take(STEP_KEYS) {
            self.position += 1;
            bytes += write(record)?;
            if bytes >= STEP_BYTES {
                break;
            }
        }
        Ok((self.position > start).then_some(bytes))
    }
}

/// The index has all of a record whose value is empty.
fn stored_bytes(record: &Record) -> usize {
    match record.value_len() {
        0 => 0,
        _ => record.wire_len(),
    }
}
