//! The limits of a push, which its client checks before the server does.

pub const MOST_EDITS: usize = 10_000;
/// Of the encoded request. It fits the most edits with values of 256 bytes and keys of 150.
pub const MOST_BYTES: usize = 4 << 20;
pub const LONGEST_MESSAGE: usize = 4096;
/// The records of pushes are ordinary keys under this prefix.
pub const RECORDS: &str = "tidewater/pushes/";
