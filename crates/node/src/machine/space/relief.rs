//! Measures the node's disks, keeps room for the next checkpoint, and drops old history from a full disk.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tidewater_state::{Op, has_deletion, may_grow};
use tidewater_storage::StorageError;

use tidewater_wire::Revision;

use super::needs::Needs;
use crate::machine::store::Store;

/// History grows only at the cost of its oldest part while fewer of its segments are free.
const ROOMY_SEGMENTS: u64 = 2;

/// How long a write waits for apply, to learn what it would delete.
const STATE_PATIENCE: Duration = Duration::from_secs(1);

impl Store {
    /// Call a few times a second.
    pub fn measure_space(&self) -> Result<(), StorageError> {
        let for_data = self.disks.data.available_bytes()?;
        let for_log = self.disks.log.available_bytes()?;
        let free = for_data.min(for_log);
        let claimed = self.claim_room()?;
        let short = for_data < claimed || free < self.tuning.reserve_bytes;
        let least = self.needs().left_by_log() + self.tuning.reserve_bytes / 4;
        self.space.is_spent.store(free < least, Relaxed);
        let kept_from_log = match self.has_one_disk()? {
            true => claimed,
            false => self.tuning.reserve_bytes,
        };
        let log_room = for_log.saturating_add(self.log.bytes_after(self.log.base().index));
        *self.space.log_room_bytes.lock() = Some(log_room.saturating_sub(kept_from_log));
        match (self.space.is_short.swap(short, Relaxed), short) {
            (false, true) => tracing::error!(
                free,
                "the disk is full: refusing writes until there is room"
            ),
            (true, false) => tracing::info!(free, "the disk has room again: accepting writes"),
            _ => {}
        }
        Ok(())
    }

    /// Says whether a checkpoint is under way, and how much of its room it is known to have taken.
    pub(crate) fn set_draft_bytes(&self, bytes: Option<u64>) {
        if std::mem::replace(&mut self.space.usage.lock().draft_bytes, bytes) != bytes {
            self.claim_from_history(self.needs());
        }
    }

    fn claim_from_history(&self, needs: Needs) {
        let usage = self.space.usage.lock();
        let taken = usage.draft_bytes.unwrap_or(0);
        (self.history).leave_free(needs.left_by_history().saturating_sub(taken));
    }

    /// Keeps the log and history off the next checkpoint's room. Returns the free space on the data
    /// folder's disk below which puts must be refused.
    fn claim_room(&self) -> Result<u64, StorageError> {
        // Read first: the checkpointer clears this after it has published a checkpoint.
        let cramped_below = self.space.usage.lock().cramped_below;
        let is_cramped = cramped_below > 0 && self.last_resort_room()? < cramped_below;
        self.measure_ballast()?;
        let (needs, applied) = (self.needs(), self.applied());
        let (base, log) = (self.log.base().index, &self.log);
        let freed = log
            .bytes_after(base)
            .saturating_sub(log.bytes_after(applied));
        let is_of_use =
            freed >= self.tuning.log.segment_bytes && !is_cramped && self.has_one_disk()?;
        let claimed = needs.left_by_log();
        log.leave_free(if is_of_use { claimed } else { 0 });
        log.keep_spares_off(if self.has_one_disk()? { claimed } else { 0 });
        self.claim_from_history(needs);
        Ok(needs.left_by_puts())
    }

    /// Whether the data folder's disk has too little room for puts, and no checkpoint that is due
    /// explains it. One that is under way must be allowed for.
    fn is_full_at_rest(&self) -> Result<bool, StorageError> {
        let needs = self.needs().at_rest(self.tuning.log.segment_bytes);
        Ok(self.disks.data.available_bytes()? < needs.left_by_puts())
    }

    /// Whether a full disk must refuse `op`.
    pub fn needs_room(&self, op: &Op) -> bool {
        let frees_room = |txn| {
            let state = self.apply.state.try_read_for(STATE_PATIENCE);
            state.is_some_and(|state| state.mostly_deletes(txn))
        };
        may_grow(op) && !matches!(op, Op::Txn(txn) if has_deletion(txn) && frees_room(txn))
    }

    /// Call while a write to the log finds no room, and with `false` once it has.
    pub fn relieve_log(&self, is_waiting: bool) -> Result<(), StorageError> {
        self.space.usage.lock().is_log_waiting = is_waiting;
        match is_waiting && !self.log.is_leaving_free() {
            true => self.history.evict_oldest(),
            false => Ok(()),
        }
    }

    /// Whether a checkpoint that did not fit may have the room of history. Another program's use of
    /// the disk may pass, so that is waited out for as long as the log goes on.
    pub(crate) fn is_last_resort_due(&self) -> Result<bool, StorageError> {
        Ok(self.space.is_log_waiting() || self.has_most_of_data_disk()?)
    }

    fn has_most_of_data_disk(&self) -> Result<bool, StorageError> {
        Ok(self.bytes_on_data_disk()? >= self.disks.data.capacity_bytes()? / 2)
    }

    /// Gives the ballast, and then the oldest history, to a checkpoint of about `bytes`. It gives
    /// nothing if all of that would be too little.
    pub(crate) fn make_room_at_any_cost(&self, bytes: u64) -> Result<(), StorageError> {
        let wanted = bytes + self.tuning.reserve_bytes / 8;
        let is_lacking = || self.disks.data.available_bytes().map(|free| free < wanted);
        if is_lacking()? && bytes <= self.last_resort_room()? {
            self.drop_ballast()?;
            while is_lacking()? && self.history.evict()?.is_some() {}
        }
        Ok(())
    }

    /// Call when a snapshot has not fitted even on top of this node's runs. Its size is not known, so
    /// the next try gets twice the room.
    pub(crate) fn make_room_for_a_snapshot(&self) -> Result<(), StorageError> {
        if !self.is_last_resort_due()? {
            return Ok(());
        }
        let doubled = self.disks.data.available_bytes()?.saturating_mul(2);
        let wanted = doubled.max(self.tuning.reserve_bytes);
        self.make_room_at_any_cost(wanted.min(self.last_resort_room()?))
    }

    fn has_one_disk(&self) -> Result<bool, StorageError> {
        Ok(self.disks.data.capacity_bytes()? == self.disks.log.capacity_bytes()?)
    }

    /// The revision up to which history is not to be fetched again, since it would not fit.
    pub(crate) fn history_floor(&self) -> Option<Revision> {
        self.space.usage.lock().dropped.map(|(through, _)| through)
    }

    /// Drops what history this disk cannot afford until `bytes` are free. Returns whether they are.
    pub(crate) fn drop_history_for(&self, bytes: u64) -> Result<bool, StorageError> {
        let is_free = || Ok(self.disks.data.available_bytes()? >= bytes);
        self.drop_history_until(is_free)?;
        is_free()
    }

    /// The leader compacts only by what a majority can afford, so a node with less must see to itself.
    fn drop_history_until(
        &self,
        is_done: impl Fn() -> Result<bool, StorageError>,
    ) -> Result<(), StorageError> {
        while !is_done()?
            && self.history.disk_bytes() > self.history_budget(u64::MAX)?
            && !self.identity().is_alone()
            && let Some(dropped) = self.history.evict()?
        {
            self.space.usage.lock().dropped = Some(dropped);
        }
        Ok(())
    }

    /// Acts only as history grows, so that another program's passing use of the disk costs little.
    fn contain_history(&self) -> Result<(), StorageError> {
        let (history, roomy) = (
            &self.history,
            ROOMY_SEGMENTS * self.tuning.history.segment_bytes,
        );
        let (before, dropped) = {
            let usage = self.space.usage.lock();
            (usage.history_bytes, usage.dropped)
        };
        if let Some((through, bytes)) = dropped
            && (through < history.oldest()
                || history.disk_bytes() + 2 * bytes < self.history_budget(u64::MAX)?)
        {
            self.space.usage.lock().dropped = None;
        }
        // The files that a start has found count for nothing until they are measured.
        self.drop_history_until(|| {
            Ok(before == 0
                || history.disk_bytes() <= before
                || self.disks.data.available_bytes()? >= roomy)
        })?;
        self.space.usage.lock().history_bytes = history.disk_bytes();
        Ok(())
    }

    /// Saves dropped history that is still in memory. A second reserve stays free, so that writing
    /// it does not fill the disk and drop it again.
    fn rewrite_dropped_history(&self) -> Result<(), StorageError> {
        if self.history.volatile().is_empty() {
            return Ok(());
        }
        let spare_bytes = self.needs().left_by_puts() + self.tuning.reserve_bytes;
        let after = self.history_floor().unwrap_or_default();
        match self.history.rewrite_dropped(after, spare_bytes) {
            Err(StorageError::Full(_)) => Ok(()),
            rewritten => rewritten,
        }
    }

    /// Call as often as history is maintained. Returns whether the store has outgrown a disk: it is
    /// full, mostly of the node's own files, and they hold no more history than one segment.
    pub fn relieve_disk(&self) -> Result<bool, StorageError> {
        self.contain_history()?;
        if !self.is_short_of_space() {
            self.space.usage.lock().was_full_at_rest = false;
            self.rewrite_dropped_history()?;
            return Ok(false);
        }
        self.history.drop_compaction_point()?;
        let (data, log, reserve) = (&self.disks.data, &self.disks.log, self.tuning.reserve_bytes);
        let is_writing = || self.space.usage.lock().draft_bytes.is_some();
        let (was_writing, is_full_at_rest) = (is_writing(), self.is_full_at_rest()?);
        let is_at_rest = !was_writing && !is_writing();
        if is_at_rest {
            self.space.usage.lock().was_full_at_rest = is_full_at_rest;
        }
        let lacks_room = (is_at_rest && is_full_at_rest) || data.available_bytes()? < reserve;
        let is_full = lacks_room || self.space.usage.lock().was_full_at_rest;
        let (history_bytes, log_bytes) = (
            self.history.disk_bytes(),
            self.log.bytes_after(self.log.base().index),
        );
        if !is_full || !self.has_most_of_data_disk()? {
            return Ok(log.available_bytes()? < reserve && log_bytes >= log.capacity_bytes()? / 2);
        }
        let has_spare_history = history_bytes > self.tuning.history.segment_bytes;
        if has_spare_history && lacks_room {
            self.history.evict()?;
        }
        Ok(!has_spare_history)
    }

    /// What the node's own files take there.
    fn bytes_on_data_disk(&self) -> Result<u64, StorageError> {
        let log_bytes = match self.has_one_disk()? {
            true => self.log.bytes_after(self.log.base().index),
            false => 0,
        };
        let checkpoint_bytes = self.checkpoint.summary().bytes;
        Ok(self.history.disk_bytes() + checkpoint_bytes + log_bytes + self.ballast_bytes()?)
    }
}
