//! The work on runs between two checkpoints: which are merged, shrunk or removed.

use std::time::Duration;

use tidewater_state::State;
use tidewater_storage::{Pace, StorageError};

use super::Checkpointer;
use crate::machine::checkpoint::{
    cramped::CRAMPED_DELAY,
    manifest::{NamedRun, Runs},
    merger::Merger,
};

impl Checkpointer {
    /// Returns whether there was a merge to go on with.
    pub(super) fn merge(&mut self, pace: Pace, now: Duration) -> Result<bool, StorageError> {
        // It must not take the log's last room.
        let has_room = !self.store.is_short_of_space();
        let Some(mut merger) = self.merger.take().filter(|it| has_room || it.is_shrinking) else {
            return Ok(false);
        };
        let stepped = match merger.step(pace) {
            Ok(true) => {
                self.merger = Some(merger);
                Ok(())
            }
            Ok(false) => merger.finish().map(|merged| self.merged = merged),
            Err(error) => Err(error),
        };
        match stepped {
            // A checkpoint that is under way may still fit.
            Err(StorageError::Full(_)) => {
                self.shrink_at = now + CRAMPED_DELAY;
                Ok(false)
            }
            Err(error @ StorageError::Damaged { .. }) => {
                self.put_off_shrinking(&error, now);
                Ok(false)
            }
            stepped => stepped.map(|()| true),
        }
    }

    fn put_off_shrinking(&mut self, error: &StorageError, now: Duration) {
        tracing::warn!(%error, "cannot drop the deleted values of a run");
        self.shrink_at = now + CRAMPED_DELAY;
    }

    /// Keeps those that the index names, that the next one will, and that the loader or history reads.
    pub(super) fn remove_unneeded_runs(&mut self) -> Result<(), StorageError> {
        let (store, loading) = (&self.store, self.store.history.values().loading());
        let is_borrowed_from = store.history.borrows();
        self.is_untidy = is_borrowed_from || loading.is_some();
        if is_borrowed_from {
            return Ok(());
        }
        let mut runs: Vec<_> = store.checkpoint.runs().names().collect();
        // Removing a run would also take the unfinished file of a merge that has its name.
        (self.merger).take_if(|it| it.is_shrinking && !runs.contains(&it.name));
        runs.extend(self.merger.as_ref().map(|merger| merger.name));
        runs.extend(self.merged.map(|run| run.name()));
        runs.extend(loading.iter().flat_map(|loading| loading.runs()));
        store.checkpoint_store.checkpoints.remove_runs_but(&runs)
    }

    pub(super) fn run_to_shrink(
        &self,
        runs: &Runs,
        now: Duration,
    ) -> Result<Option<NamedRun>, StorageError> {
        let (store, reserve) = (&self.store, self.store.tuning.reserve_bytes);
        let is_full = store.is_short_of_space()
            && store.disks.data.available_bytes()? < store.needs().left_by_puts();
        // A build of an earlier format could not finish a step in place that a crash has interrupted.
        let last_resort = runs
            .most_wasteful(u64::MAX, reserve)
            .filter(|_| is_full && store.format() >= 5);
        let run = runs
            .most_wasteful(self.room_for_a_copy()?, u64::MAX)
            .or(last_resort);
        let is_possible = |_: &NamedRun| {
            now >= self.shrink_at
                && !store.history.values().is_loading()
                && !store.history.borrows()
        };
        Ok(run.copied().filter(is_possible))
    }

    /// Begins a merge of the runs of `state`, which is the newest checkpoint's, if one is due.
    pub(super) fn begin_merge(
        &mut self,
        state: &State,
        runs: &Runs,
        now: Duration,
    ) -> Result<(), StorageError> {
        let (store, free) = (&self.store.clone(), self.room_for_runs()?);
        let is_pressing = runs.is_overgrown(free);
        let parts = runs
            .due_for_merge(free)
            .filter(|_| is_pressing || !self.schedule.flooded);
        if let Some(parts) = parts.filter(|_| !store.is_short_of_space()) {
            self.merger = Merger::begin(store, state, parts, is_pressing)?;
        }
        if self.merger.is_none()
            && (parts.is_some() || store.is_short_of_space())
            && let Some(run) = self.run_to_shrink(runs, now)?
        {
            match self.begin_shrinking(state, run) {
                Err(error @ (StorageError::Damaged { .. } | StorageError::Full(_))) => {
                    self.put_off_shrinking(&error, now);
                }
                begun => self.merger = Some(begun?),
            }
        }
        Ok(())
    }

    fn begin_shrinking(&mut self, state: &State, run: NamedRun) -> Result<Merger, StorageError> {
        if run.live_bytes < self.room_for_a_copy()? {
            self.make_room(run.live_bytes)?;
            return Merger::shrink(&self.store, state, run.name());
        }
        self.make_room(1)?;
        Merger::shrink_in_place(&self.store, state, run.name())
    }
}
