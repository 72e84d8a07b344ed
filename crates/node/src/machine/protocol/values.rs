//! The messages with which a node asks its peers for values that its checkpoint has lost.

use bytes::Bytes;
use prost::Message;

/// Asks for records as they were at a revision.
#[derive(Clone, Message)]
pub(crate) struct WantedValues {
    #[prost(fixed64, tag = "1")]
    pub lineage: u64,
    #[prost(int64, tag = "2")]
    pub revision: i64,
    #[prost(message, repeated, tag = "3")]
    pub versions: Vec<Version>,
}

#[derive(Clone, Message)]
pub(crate) struct Version {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(int64, tag = "2")]
    pub modified: i64,
}

#[derive(Message)]
pub(crate) struct OfferedValues {
    /// In key order.
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub records: Vec<Vec<u8>>,
    /// The keys whose version was replaced before the compaction point.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub compacted: Vec<Bytes>,
}
