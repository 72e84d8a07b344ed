//! The limits of a push, which its client checks before the server does.

use bytes::Bytes;

use crate::{Code, Status};

pub const MOST_EDITS: usize = 10_000;
/// Of the keys with their new values, and also with their old ones, so that each push can be undone by
/// another. It fits the most edits with values of 256 bytes and keys of 150.
pub const MOST_BYTES: usize = 4 << 20;
/// With room for the message and the encoding of the most edits.
pub const MOST_REQUEST_BYTES: usize = MOST_BYTES + (256 << 10);
pub const LONGEST_MESSAGE: usize = 4096;
/// The records of pushes are ordinary keys under this prefix.
pub const RECORDS: &str = "tidewater/pushes/";

const LONG_MESSAGE: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a push's message may have at most 4,096 bytes",
);
const OVER_RECORDS: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a push's prefix must not overlap tidewater/pushes/, where pushes are recorded",
);

/// The rules for what a push has beside its edits.
pub fn check_heading(prefix: &[u8], message: &str) -> Result<(), Status> {
    if message.len() > LONGEST_MESSAGE {
        Err(LONG_MESSAGE)
    } else if overlap(prefix, RECORDS.as_bytes()) {
        Err(OVER_RECORDS)
    } else {
        Ok(())
    }
}

fn overlap(prefix: &[u8], other: &[u8]) -> bool {
    prefix.starts_with(other) || other.starts_with(prefix)
}

/// What a key with its old or new value counts towards [`MOST_BYTES`].
pub fn size_of_edit(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len)
}
