//! Merges runs, from the snapshot of a checkpoint that is durable already.
//!
//! It reads no file, so it also replaces damaged ones. Checkpoints go on meanwhile, so replay stays
//! short however long it takes. The next index names the result, and only then do its parts go: a
//! crash before that leaves a file that nothing names.

use tidewater_state::State;
use tidewater_storage::{Io, Pace, RunName, StorageError};

use super::{
    Store,
    manifest::NamedRun,
    writing::{NewRun, Walk},
};

pub(super) struct Merger {
    run: NewRun,
    walk: Walk,
    /// It goes on even in a flood of writes.
    pub is_pressing: bool,
}

impl Merger {
    /// Starts on `parts`, the newest runs of a checkpoint of `state`, if the disk has room.
    pub fn begin(
        store: &Store,
        state: State,
        parts: &[NamedRun],
        is_pressing: bool,
    ) -> Result<Option<Self>, StorageError> {
        let bytes: u64 = parts.iter().map(|part| part.live_bytes).sum();
        let free = store.disks.data.available_bytes()?;
        let Some(first) = parts.first() else {
            return Ok(None);
        };
        if free.saturating_sub(store.tuning.reserve_bytes) < bytes {
            return Ok(None);
        }
        let name = RunName {
            after: first.name().after,
            through: state.revision(),
        };
        let run = NewRun::create(&store.shelf.checkpoints, name)?;
        Ok(Some(Self {
            run,
            walk: Walk::new(state),
            is_pressing,
        }))
    }

    /// Writes a little. False once there is nothing left but to finish.
    pub fn step(&mut self, pace: Pace) -> Result<bool, StorageError> {
        self.run.set_pace(pace);
        let _io = if self.is_pressing {
            Io::Checkpoint
        } else {
            Io::Merging
        }
        .enter();
        Ok(self.walk.step(|record| self.run.push(record))?.is_some())
    }

    pub fn finish(self) -> Result<Option<NamedRun>, StorageError> {
        self.run.finish()
    }
}
