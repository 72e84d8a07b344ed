//! The ballast file, which a node deletes to make room on a full disk.
//!
//! Deleted keys stay on the disk until a checkpoint without them is written. If something else has
//! taken the last free byte, the ballast's room is all that there is to write it in. The node's own
//! writes do not take that room: puts are refused, and then the log waits, while it still fits.

use tidewater_storage::{StorageError, write_small_file};

use crate::machine::store::Store;

const NAME: &str = "ballast";
/// The ballast's size is the reserve divided by this, unless a checkpoint's index needs more.
const SIZE_DIVISOR: u64 = 8;
/// The ballast is written only while this many times the reserve is free.
const ROOMY_RESERVES: u64 = 2;

impl Store {
    /// Zero if there is no ballast.
    pub(crate) fn ballast_bytes(&self) -> Result<u64, StorageError> {
        match self.disks.data.open(NAME) {
            Err(StorageError::NotFound(_)) => Ok(0),
            file => file?.size(),
        }
    }

    /// The most that a checkpoint could take, with the ballast gone.
    pub(crate) fn utmost_room(&self) -> Result<u64, StorageError> {
        Ok((self.disks.data.available_bytes()?).saturating_add(self.ballast_bytes()?))
    }

    /// Writes the ballast, or writes it anew once the checkpoint's index has outgrown it.
    pub(crate) fn keep_ballast(&self) -> Result<(), StorageError> {
        let (data, reserve) = (&self.disks.data, self.tuning.reserve_bytes);
        let index = self.checkpoint.summary().pure_index_bytes();
        let size = (reserve / SIZE_DIVISOR).max(index + index / 2);
        if self.ballast_bytes()? <= index
            && data.available_bytes()? >= ROOMY_RESERVES * reserve.max(size)
        {
            write_small_file(data, NAME, &vec![0; size as usize])?;
        }
        Ok(())
    }

    pub(crate) fn drop_ballast(&self) -> Result<(), StorageError> {
        match self.disks.data.remove(NAME) {
            Err(StorageError::NotFound(_)) => Ok(()),
            removed => removed.and_then(|()| self.disks.data.sync_folder()),
        }
    }
}
