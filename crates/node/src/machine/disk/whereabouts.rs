//! Where a data folder last served its cluster.
//!
//! A block-level clone has every byte of its original, so only its surroundings give it away. A node
//! at other peer URLs than these may be a clone, whose original still runs here.

use std::sync::Arc;

use prost::Message;
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file};
use tidewater_wire::NodeId;

use crate::NodeConfig;

pub(crate) const FILE: &str = "whereabouts";

/// Tags 3 and 4 are retired.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Whereabouts {
    /// A replica on a file-by-file copy has a new one.
    #[prost(fixed64, tag = "1")]
    pub incarnation: u64,
    /// As advertised.
    #[prost(string, repeated, tag = "2")]
    pub peer_urls: Vec<String>,
}

impl Whereabouts {
    pub fn of(incarnation: NodeId, config: &NodeConfig) -> Self {
        Self {
            incarnation: incarnation.0,
            peer_urls: config.advertise_peer_urls.clone(),
        }
    }

    /// A missing or unreadable file gives the default, which matches no node.
    pub fn load(data: &Arc<dyn Disk>) -> Self {
        let bytes = read_small_file(data, FILE).ok().flatten();
        (bytes.and_then(|bytes| Self::decode(&bytes[..]).ok())).unwrap_or_default()
    }

    pub fn save(&self, data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        write_small_file(data, FILE, &self.encode_to_vec())
    }
}
