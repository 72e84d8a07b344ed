//! Opens the folders that a node's settings name.

use std::{fs, path::Path};

use tidewater_storage::RealDisk;

use crate::{
    NodeConfig, StartError,
    machine::{Disks, IDENTITY_FILE},
};

/// Where a restore or an import works, inside the data folder, until it is complete.
pub(crate) const SIDE_FOLDER: &str = "tidewater-unfinished";

impl NodeConfig {
    /// Whether the data folder already says who the node is.
    pub fn has_identity(&self) -> bool {
        self.data_dir.join(IDENTITY_FILE).exists()
    }

    pub(crate) fn open_disks(&self) -> Result<Disks, StartError> {
        refuse_unfinished(&self.data_dir)?;
        remove_side_folder(&self.data_dir);
        let data = RealDisk::open(&self.data_dir)?;
        Ok(match self.separate_wal_dir() {
            Some(dir) => Disks {
                data,
                log: RealDisk::open(dir)?,
            },
            None => Disks::new(data)?,
        })
    }
}

pub(crate) fn is_unfinished(path: &Path) -> bool {
    path.join(SIDE_FOLDER).exists() && !path.join(IDENTITY_FILE).exists()
}

/// For a complete folder, where a crash may have left it. It would mislead whenever the identity is
/// missing later, as in a takeover.
pub(crate) fn remove_side_folder(path: &Path) {
    // It is empty by then, and mostly gone.
    let _ = fs::remove_dir(path.join(SIDE_FOLDER));
}

/// A node would take an unfinished restore for an empty folder, and offer an empty store.
pub(crate) fn refuse_unfinished(path: &Path) -> Result<(), StartError> {
    match is_unfinished(path) {
        true => Err(StartError::Unfinished(path.display().to_string())),
        false => Ok(()),
    }
}
