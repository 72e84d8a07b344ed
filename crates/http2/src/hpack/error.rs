//! The decoder's one error.

/// A block is not HPACK, or has a name or a value that HTTP forbids. The connection must end, since
/// its table may no longer match the client's.
#[derive(Debug)]
pub(crate) struct Invalid;
