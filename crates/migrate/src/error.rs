//! Why no data folder or snapshot was made, or why a move did not go on.

use std::io;

use tidewater_node::{BackupError, StartError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file is damaged: {0}")]
    Damaged(String),
    /// The file may be sound, but it is not for this command.
    #[error("{0}")]
    WrongKind(&'static str),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    Folder(#[from] StartError),
    /// Going on could reuse a revision or a token.
    #[error("{0}")]
    Unsafe(String),
    #[error("etcd could not hold this store: {0}")]
    Unfit(String),
    #[error(transparent)]
    Cluster(#[from] tidewater_client::Error),
    #[error("etcd: {0}")]
    Etcd(tidewater_client::Error),
    #[error("interrupted")]
    Cancelled,
}

impl From<prost::DecodeError> for Error {
    fn from(error: prost::DecodeError) -> Self {
        damaged(error)
    }
}

pub(crate) fn damaged(reason: impl ToString) -> Error {
    Error::Damaged(reason.to_string())
}

impl From<tidewater_state::Unsettled> for Error {
    fn from(reason: tidewater_state::Unsettled) -> Self {
        Self::Unsafe(reason.to_string())
    }
}
