//! Merges runs, from the snapshot of a checkpoint that is durable already.
//!
//! It reads no file, so it also replaces damaged ones. Checkpoints go on meanwhile, so replay stays
//! short however long it takes. The next index names the result, and only then do its parts go: a
//! crash before that leaves a file that nothing names.

use tidewater_state::State;
use tidewater_storage::{Io, Pace, RunName, StorageError};

use super::{
    manifest::NamedRun,
    writer::{NewRun, Walk},
};
use crate::machine::store::Store;

/// A step of shrinking in place takes at most this part of the reserve, and of the free room.
const STEP_DIVISOR: u64 = 4;

pub(crate) struct Merger {
    run: NewRun,
    walk: Walk,
    pub name: RunName,
    /// It goes on even in a flood of writes.
    pub is_pressing: bool,
    /// It goes on even on a full disk.
    pub is_shrinking: bool,
}

impl Merger {
    /// Starts on the newest `parts` of a checkpoint of `state`, if the disk has room.
    pub fn begin(
        store: &Store,
        state: &State,
        parts: &[NamedRun],
        is_pressing: bool,
    ) -> Result<Option<Self>, StorageError> {
        let bytes: u64 = parts.iter().map(|part| part.live_bytes).sum();
        let needed = bytes + store.needs().left_by_puts();
        let Some(first) = parts.first() else {
            return Ok(None);
        };
        if !store.drop_history_for(needed)? {
            return Ok(None);
        }
        let name = RunName {
            after: first.name().after,
            through: state.revision(),
        };
        Self::of(store, state, name, is_pressing, false).map(Some)
    }

    /// Starts to write one run anew without its dead values, where all would not fit. It replaces
    /// the old file at once, so history must not be borrowing.
    pub fn shrink(store: &Store, state: &State, run: RunName) -> Result<Self, StorageError> {
        Self::of(store, state, run, true, true)
    }

    /// The same inside the run's own file, where even one copy would not fit. That writes every live
    /// value twice.
    pub fn shrink_in_place(
        store: &Store,
        state: &State,
        name: RunName,
    ) -> Result<Self, StorageError> {
        let room = store
            .disks
            .data
            .available_bytes()?
            .min(store.tuning.reserve_bytes);
        let folder = &store.checkpoint_store.checkpoints;
        let shrinker = folder.shrink_run(name, (room / STEP_DIVISOR) as usize)?;
        Ok(Self {
            run: NewRun::in_place(name, shrinker),
            walk: Walk::new(state.clone()),
            name,
            is_pressing: true,
            is_shrinking: true,
        })
    }

    fn of(
        store: &Store,
        state: &State,
        name: RunName,
        is_pressing: bool,
        is_shrinking: bool,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            run: NewRun::create(&store.checkpoint_store.checkpoints, name)?,
            walk: Walk::new(state.clone()),
            name,
            is_pressing,
            is_shrinking,
        })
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
