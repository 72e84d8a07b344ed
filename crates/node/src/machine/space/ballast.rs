//! The ballast file, which a node deletes to make room on a full disk.
//!
//! Deleted keys stay on the disk until a checkpoint without them is written. If something else has
//! taken the last free byte, the ballast's room is all that there is to write it in. The node's own
//! writes do not take that room: puts are refused, and then the log waits, while it still fits.
//! Once it is spent, puts are refused until it fits again.

use tidewater_storage::{StorageError, write_small_file};

use crate::machine::{disk::folders::Disks, store::Store};

const NAME: &str = "ballast";
/// The ballast's size is the reserve divided by this, unless a checkpoint's index needs more.
const SIZE_DIVISOR: u64 = 8;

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

    /// The same with history gone too.
    pub(crate) fn last_resort_room(&self) -> Result<u64, StorageError> {
        Ok(self
            .utmost_room()?
            .saturating_add(self.history.disk_bytes()))
    }

    /// Notes and returns what the ballast must grow by, if it is gone or the checkpoint's index has outgrown it.
    pub(super) fn measure_ballast(&self) -> Result<u64, StorageError> {
        let index = self.checkpoint.summary().pure_index_bytes();
        let size = (self.tuning.reserve_bytes / SIZE_DIVISOR).max(index + index / 2);
        let present = self.ballast_bytes()?;
        let missing = if present <= index { size - present } else { 0 };
        self.space.usage.lock().missing_ballast_bytes = missing;
        Ok(missing)
    }

    /// Writes a missing ballast, if the disk has room for that and for puts.
    pub(crate) fn keep_ballast(&self) -> Result<(), StorageError> {
        let (data, missing) = (&self.disks.data, self.measure_ballast()?);
        let needed = (self.needs().left_by_puts()).max(self.tuning.reserve_bytes + missing);
        if missing > 0 && data.available_bytes()? >= needed {
            let size = self.ballast_bytes()? + missing;
            // Until it has its name, it counts both as missing and against the free space.
            self.set_draft_bytes(Some(0));
            self.drop_ballast()?;
            write_small_file(data, NAME, &vec![0; size as usize])?;
        }
        Ok(())
    }

    pub(crate) fn drop_ballast(&self) -> Result<(), StorageError> {
        self.disks.drop_ballast()
    }
}

impl Disks {
    pub(crate) fn drop_ballast(&self) -> Result<(), StorageError> {
        match self.data.remove(NAME) {
            Err(StorageError::NotFound(_)) => Ok(()),
            removed => removed.and_then(|()| self.data.sync_folder()),
        }
    }
}
