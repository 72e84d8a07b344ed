//! The messages of the Attach call, and the coding of its views. `proto/attach.proto` has the rules.

mod entry;
mod table;
mod text;

pub use entry::{Decoder, Entry, Version, put_empty, put_known, put_whole};
pub use table::{Edit, Table};

pub use crate::generated::tidewaterpb::{
    AttachRequest, AttachResponse, Follow, Join, Joined, Open, ViewUpdate,
};

/// In a join's transaction, the new lease. As a revision, the one after the grant's.
pub const OF_THE_GRANT: i64 = -1;
/// Requests on one stream that a node has read and not answered.
pub const MAX_UNANSWERED: usize = 16;
pub const MAX_VIEWS: usize = 256;
pub const MAX_VIEW_KEYS: usize = 4096;
pub const MAX_VIEW_BYTES: usize = 1 << 20;

/// Why an update cannot be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadUpdate {
    #[error("the update of a view is malformed")]
    Malformed,
    /// Follow the view again with nothing known.
    #[error("the node takes a key for known that the view lacks")]
    NotKnown,
}

fn take_number(input: &mut &[u8]) -> Result<u64, BadUpdate> {
    prost::encoding::decode_varint(input).map_err(|_| BadUpdate::Malformed)
}

#[cfg(test)]
mod tests;
