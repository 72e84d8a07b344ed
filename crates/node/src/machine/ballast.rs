//! Room that is held back for the checkpoint that frees a full disk.
//!
//! Deleted keys stay on the disk until a checkpoint without them is written. If something else has
//! taken the last free byte, this file's room is all that there is to write it in.

use tidewater_storage::{StorageError, write_small_file};

use super::Store;

const NAME: &str = "ballast";
/// Its part of the reserve.
const SIZE_DIVISOR: u64 = 8;
/// It is made only while this many reserves are free.
const ROOMY_RESERVES: u64 = 2;

impl Store {
    /// Zero if there is no ballast.
    pub(super) fn ballast_bytes(&self) -> Result<u64, StorageError> {
        match self.disks.data.open(NAME) {
            Err(StorageError::NotFound(_)) => Ok(0),
            file => file?.size(),
        }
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
