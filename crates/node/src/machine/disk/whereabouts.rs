//! Where a data folder last served its cluster.
//!
//! A block-level clone has every byte of its original, so only its surroundings give it away. A node
//! whose whereabouts differ from those in which its folders first served may be a clone, and serving there
//! proves nothing: a whole cluster may have been cloned.

use std::sync::Arc;

use prost::Message;
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file};
use tidewater_wire::NodeId;

use crate::NodeConfig;

pub(crate) const FILE: &str = "whereabouts";

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Whereabouts {
    /// A replica on a file-by-file copy has a new one.
    #[prost(fixed64, tag = "1")]
    pub incarnation: u64,
    /// As advertised.
    #[prost(string, repeated, tag = "2")]
    pub peer_urls: Vec<String>,
    /// See [`NodeConfig::host_fingerprint`].
    #[prost(fixed64, tag = "3")]
    host_fingerprint: u64,
    /// Whether the folders are known to have served nowhere else.
    #[prost(bool, tag = "4")]
    pub is_first: bool,
}

impl Whereabouts {
    /// The whereabouts of a node that starts on folders which have saved these.
    pub fn next(&self, incarnation: NodeId, config: &NodeConfig) -> Self {
        let mut next = Self {
            incarnation: incarnation.0,
            peer_urls: config.advertise_peer_urls.clone(),
            host_fingerprint: config.host_fingerprint,
            is_first: true,
        };
        next.is_first = *self == next || *self == Self::default();
        next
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
