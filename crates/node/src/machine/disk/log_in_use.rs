//! The file in the data folder that names the log in use, from a start until a clean stop.
//!
//! A clean stop records where the log ends, so a copy of the log can be checked against that. After
//! a crash this file is still there, and says that the log may have grown past every record of it.
//! On a full disk the file is empty, and so names no log that a copy could pass for.

use bytes::Buf;
use tidewater_storage::{Birthmark, StorageError, read_small_file, write_birthmarked_file};

use super::{
    folders::Disks,
    log_identity::{LogIdentity, log_birthmark},
};
use crate::Fatal;

pub(crate) const FILE: &str = "log-in-use";

impl Disks {
    /// Call before the log is written to. After a crash the file is there already, at no cost.
    pub(crate) fn mark_log_in_use(&self) -> Result<(), StorageError> {
        let log = log_birthmark(&self.log)?.unwrap_or_default();
        if self.log_in_use()? == Some(log) {
            return Ok(());
        }
        let contents = |own: Birthmark| {
            let fields = [log.inode, log.born, own.inode, own.born];
            fields.map(u64::to_le_bytes).concat()
        };
        let written = match write_birthmarked_file(&self.data, FILE, contents) {
            Err(StorageError::Full(_)) => {
                (self.data.create(FILE)).and_then(|_| self.data.sync_folder())
            }
            written => written,
        };
        match written {
            // A node must start on a full disk, to be given the deletions that make room.
            Err(StorageError::Full(_)) => Ok(()),
            written => written,
        }
    }

    /// Call once the data folder records where the log ends, and nothing more will be written.
    pub(crate) fn mark_log_closed(&self) -> Result<(), StorageError> {
        match self.data.remove(FILE) {
            Err(StorageError::NotFound(_)) => Ok(()),
            removed => removed.and_then(|()| self.data.sync_folder()),
        }
    }

    /// Whether the node last ran on this very data folder with another log, and did not stop cleanly.
    pub(crate) fn has_crashed_with_another_log(&self) -> Result<bool, Fatal> {
        let log = log_birthmark(&self.log)?.unwrap_or_default();
        let names_none = match self.data.open(FILE) {
            Err(StorageError::NotFound(_)) => false,
            file => file?.size()? == 0,
        };
        if names_none && let Some(stamp) = LogIdentity::load(&self.log)? {
            return Ok(stamp.is_copied(&self.log)?);
        }
        Ok(self.log_in_use()?.is_some_and(|named| !named.matches(log)))
    }

    /// `None` if the file is missing or damaged, or was copied along with the data folder.
    fn log_in_use(&self) -> Result<Option<Birthmark>, StorageError> {
        let bytes = match read_small_file(&self.data, FILE) {
            Ok(Some(bytes)) => bytes,
            Ok(None) | Err(StorageError::Damaged { .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        let mut fields = &bytes[..];
        let [log, own] = [(); 2].map(|()| {
            let [inode, born] = [(); 2].map(|()| fields.try_get_u64_le().unwrap_or(0));
            Birthmark { inode, born }
        });
        let is_original = self.data.open(FILE)?.birthmark()?.matches(own);
        Ok(is_original.then_some(log))
    }
}
