//! What can go wrong with a disk, sorted by what the caller must do about it.

use std::io;

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failed operation on a data folder. Each variant names the file or folder.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Nothing was lost. The same call succeeds once there is space.
    #[error("no space left on the disk for {0}")]
    Full(String),
    /// The kernel may have thrown the unwritten pages away and would call the next sync a
    /// success, so nothing written to this file since its last good sync may be relied on.
    #[error("could not sync {0}: {1}")]
    SyncFailed(String, io::Error),
    /// Bytes that were once durable are wrong or gone. Only a peer or a backup has them.
    #[error("{file} is damaged: {reason}")]
    Damaged {
        file: String,
        reason: String,
        /// A read failed, and no wrong byte was seen. Repair may begin at once, but nothing that
        /// cannot be undone, since a volume that comes back reports this as a bad sector does.
        may_pass: bool,
    },
    #[error(
        "{file} has format version {found}, and this build reads up to {supported}: \
         run the newer Tidewater that wrote it"
    )]
    NewerFormat {
        file: String,
        found: u32,
        supported: u32,
    },
    #[error(
        "{0} is on a read-only file system, which is how a failing disk is often left: mend or \
         replace the volume; `tidewater backup --from-data-dir` can still read it"
    )]
    ReadOnly(String),
    #[error("{0} is in use by another process")]
    Locked(String),
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("{0}: {1}")]
    Io(String, io::Error),
}

impl StorageError {
    pub fn damaged(file: &str, reason: impl Into<String>) -> Self {
        Self::Damaged {
            file: file.to_owned(),
            reason: reason.into(),
            may_pass: false,
        }
    }

    pub(crate) fn unreadable(file: &str, offset: u64, error: &io::Error) -> Self {
        Self::Damaged {
            file: file.to_owned(),
            reason: format!("a read at offset {offset} failed: {error}"),
            may_pass: true,
        }
    }

    /// Whether this is damage that the next read may not find.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Damaged { may_pass: true, .. })
    }

    /// For a file that must not be synced again.
    pub(crate) fn earlier_failure(file: &str) -> Self {
        Self::SyncFailed(file.into(), io::Error::other("an earlier attempt failed"))
    }

    pub(crate) fn from_io(file: &str, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full(file.into()),
            io::ErrorKind::ReadOnlyFilesystem => Self::ReadOnly(file.into()),
            io::ErrorKind::NotFound => Self::NotFound(file.into()),
            io::ErrorKind::UnexpectedEof => Self::damaged(file, "it ends too early"),
            _ => Self::Io(file.into(), error),
        }
    }
}
