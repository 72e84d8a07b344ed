//! What travels between clients and nodes: etcd's v3 messages, gRPC framing and errors.

mod ids;
mod key_range;

pub use ids::{ClusterId, LeaseId, LogIndex, NodeId, Revision, Term};
pub use key_range::KeyRange;
