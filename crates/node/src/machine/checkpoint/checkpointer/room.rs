//! Whether a checkpoint fits on the disk, and whether one would free room there.

use std::time::Duration;

use tidewater_state::{Record, State};
use tidewater_storage::StorageError;

use super::Checkpointer;
use crate::machine::checkpoint::{cramped::Cramped, manifest::Runs};

/// The log that no checkpoint covers may reach this part of the free space.
const LOG_ROOM_DIVISOR: u64 = 2;
/// On a full disk, every value is written anew once this part of the data has been deleted.
const SHRUNK_DIVISOR: u64 = 4;
/// Less than this part of the reserve is not worth a checkpoint.
const NOTABLE_DIVISOR: u64 = 8;

impl Checkpointer {
    /// Whether every value is at hand, and would fit on the disk once more.
    pub(super) fn can_be_whole(&self) -> Result<bool, StorageError> {
        let live_bytes = self.store.state().live_bytes();
        Ok(!self.store.history.values().is_loading() && live_bytes < self.store.utmost_room()?)
    }

    pub(super) fn is_still_cramped(&self, now: Duration) -> Result<bool, StorageError> {
        self.cramped
            .map_or(Ok(false), |it| it.lasts(&self.store, now))
    }

    pub(super) fn note_cramped(&mut self, now: Duration) -> Result<(), StorageError> {
        let store = &self.store;
        let bytes = self.bytes_to_add(&store.capture().state, &store.checkpoint.runs());
        self.cramped = Some(Cramped::note(store, bytes, self.cramped, now)?);
        Ok(())
    }

    /// About what a checkpoint of `state` takes beside `runs`.
    pub(super) fn bytes_to_add(&self, state: &State, runs: &Runs) -> u64 {
        let is_new = |record: &&Record| record.mod_revision().0 > runs.through;
        let new = state.records_from(0).filter(is_new);
        self.store.checkpoint.summary().index_bytes
            + self.store.needs().growth.index_bytes
            + new.map(Record::wire_len).sum::<usize>() as u64
    }

    pub(super) fn would_free_room(&self) -> Result<bool, StorageError> {
        let store = &self.store;
        let checkpointed = store.checkpoint.index();
        let uncovered = store.log.bytes_after(checkpointed);
        let is_log_crowding = store.applied() > checkpointed
            && uncovered >= store.tuning.log.segment_bytes
            && uncovered >= store.disks.log.available_bytes()? / LOG_ROOM_DIVISOR;
        if !is_log_crowding && !store.is_short_of_space() {
            return Ok(false);
        }
        let (fits, has_runs) = (
            self.can_be_whole()?,
            !store.checkpoint.runs().all.is_empty(),
        );
        Ok((is_log_crowding && (fits || has_runs)) || (fits && self.has_shrunk()))
    }

    /// Whether a full disk calls for one: to let the log be trimmed, to count what deletions have
    /// left of each run, or to have a run written anew.
    pub(super) fn would_relieve(&self, now: Duration) -> Result<bool, StorageError> {
        let store = &self.store;
        if !store.is_short_of_space() {
            return Ok(false);
        }
        let (runs, checkpointed) = (store.checkpoint.runs(), store.checkpoint.index());
        let uncovered =
            (store.log.bytes_after(checkpointed)).max(store.needs().growth.room_bytes());
        let has_log = uncovered >= store.tuning.log.segment_bytes;
        Ok(
            (store.applied() > checkpointed && (has_log || self.has_less(&runs)))
                || (self.merger.is_none() && self.run_to_shrink(&runs, now)?.is_some()),
        )
    }

    /// Whether much has been deleted since the last checkpoint, which has these runs.
    pub(super) fn has_less(&self, runs: &Runs) -> bool {
        let counted = runs.all.iter().map(|run| run.live_bytes).sum();
        let notable = self.store.tuning.reserve_bytes / NOTABLE_DIVISOR;
        self.store.state().live_bytes() + notable < self.last_written.unwrap_or(counted)
    }

    /// The most live bytes of a run that could be written beside it.
    pub(super) fn room_for_a_copy(&self) -> Result<u64, StorageError> {
        let store = &self.store;
        // The index that names it must fit too, and a run takes a little more than its records.
        let spared =
            store.checkpoint.summary().index_bytes + store.tuning.reserve_bytes / NOTABLE_DIVISOR;
        Ok(match store.is_short_of_space() {
            true => store.utmost_room()?.saturating_sub(spared),
            false => {
                (store.disks.data.available_bytes()?).saturating_sub(store.needs().left_by_puts())
            }
        })
    }

    pub(super) fn room_for_runs(&self) -> Result<u64, StorageError> {
        let free = self.store.disks.data.available_bytes()?;
        Ok(free.saturating_sub(self.store.needs().left_by_puts()))
    }

    /// Whether the disk is full, and the live values would take much less than the runs do.
    pub(super) fn has_shrunk(&self) -> bool {
        let live_bytes = self.store.state().live_bytes();
        let checkpoint_bytes = self.store.checkpoint.summary().bytes;
        // Right after a whole checkpoint, only the two ways of counting differ.
        let before = checkpoint_bytes.min(self.whole_live_bytes.unwrap_or(u64::MAX));
        self.store.is_short_of_space() && live_bytes < before - before / SHRUNK_DIVISOR
    }

    /// Lets go of the ballast if a checkpoint of this size may fit only without it.
    pub(super) fn make_room(&mut self, bytes: u64) -> Result<(), StorageError> {
        let (free, ballast) = (
            self.store.disks.data.available_bytes()?,
            self.store.ballast_bytes()?,
        );
        if free.abs_diff(bytes) < ballast {
            self.store.drop_ballast()?;
        }
        Ok(())
    }
}
