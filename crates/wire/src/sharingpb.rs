//! The messages and limits of the Sharing service.

pub use crate::generated::tidewaterpb::{
    AssignRequest, AssignResponse, Claim, Partition, Standing, TurnRequest, TurnResponse,
};

/// The most partitions that one name may have. Each change makes every worker look at all of them.
pub const MAX_PARTITIONS: u32 = 4096;
/// The longest value of a worker, which the key of each of its partitions repeats.
pub const MAX_VALUE_BYTES: usize = 1024;
