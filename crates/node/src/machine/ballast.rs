//! What a node can throw overboard when its disk is full: old history, and a ballast file.
//!
//! Deleted keys stay on the disk until a checkpoint without them is written. If something else has
//! taken the last free byte, the ballast's room is all that there is to write it in.

use tidewater_storage::{Disk, StorageError, write_small_file};

use super::Store;

const NAME: &str = "ballast";
/// Its part of the reserve.
const SIZE_DIVISOR: u64 = 8;
/// It is made only while this many reserves are free.
const ROOMY_RESERVES: u64 = 2;

impl Store {
    /// Call as often as history is maintained. Returns whether the store has outgrown a disk: it is
    /// full, mostly of the node's own files, and they hold no more history than one segment.
    pub fn relieve_disk(&self) -> Result<bool, StorageError> {
        if !self.is_short_of_space() {
            return Ok(false);
        }
        self.history.drop_compaction_point();
        let is_filled_by = |disk: &dyn Disk, bytes: u64| -> Result<bool, StorageError> {
            let is_full = disk.available_bytes()? < self.tuning.reserve_bytes;
            Ok(is_full && bytes >= disk.capacity_bytes()? / 2)
        };
        let (data, log) = (&*self.disks.data, &*self.disks.log);
        let (history_bytes, log_bytes) = (
            self.history.disk_bytes(),
            self.log.bytes_after(self.log.base().index),
        );
        let mut data_bytes = history_bytes + self.notes().checkpoint_bytes;
        if data.capacity_bytes()? == log.capacity_bytes()? {
            data_bytes += log_bytes;
        }
        if !is_filled_by(data, data_bytes)? {
            return is_filled_by(log, log_bytes);
        }
        let has_spare_history = history_bytes > self.tuning.history.segment_bytes;
        if has_spare_history {
            self.history.evict_oldest()?;
        }
        Ok(!has_spare_history)
    }

    /// Zero if there is no ballast.
    pub(super) fn ballast_bytes(&self) -> Result<u64, StorageError> {
        match self.disks.data.open(NAME) {
            Err(StorageError::NotFound(_)) => Ok(0),
            file => file?.size(),
        }
    }

    /// The most that a checkpoint could take, with the ballast gone.
    pub(super) fn utmost_room(&self) -> Result<u64, StorageError> {
        Ok((self.disks.data.available_bytes()?).saturating_add(self.ballast_bytes()?))
    }

    /// Returns whether there is a ballast now.
    pub(super) fn keep_ballast(&self) -> Result<bool, StorageError> {
        let (data, reserve) = (&self.disks.data, self.tuning.reserve_bytes);
        if self.ballast_bytes()? == 0 {
            if data.available_bytes()? < ROOMY_RESERVES * reserve {
                return Ok(false);
            }
            write_small_file(data, NAME, &vec![0; (reserve / SIZE_DIVISOR) as usize])?;
        }
        Ok(true)
    }

    pub(super) fn drop_ballast(&self) -> Result<(), StorageError> {
        match self.disks.data.remove(NAME) {
            Err(StorageError::NotFound(_)) => Ok(()),
            removed => removed.and_then(|()| self.disks.data.sync_folder()),
        }
    }
}
