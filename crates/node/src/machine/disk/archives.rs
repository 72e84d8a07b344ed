//! What a node remembers of continuous backups.

use std::{collections::BTreeMap, sync::Arc};

use prost::Message;
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file};

const FILE: &str = "archives";

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Archives {
    /// By archive, the index of the last entry that it has.
    #[prost(btree_map = "fixed64, uint64", tag = "1")]
    pub reached: BTreeMap<u64, u64>,
    /// Hashes of the paths at which uploaders have had an archive, oldest first.
    #[prost(fixed64, repeated, tag = "2")]
    pub places: Vec<u64>,
}

impl Archives {
    /// A missing or unreadable file gives none. The next read of the log brings each back.
    pub fn load(data: &Arc<dyn Disk>) -> Self {
        let bytes = read_small_file(data, FILE).ok().flatten();
        (bytes.and_then(|bytes| Self::decode(&bytes[..]).ok())).unwrap_or_default()
    }

    pub fn save(&self, data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        write_small_file(data, FILE, &self.encode_to_vec())
    }
}
