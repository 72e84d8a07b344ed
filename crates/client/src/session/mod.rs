//! Sessions, and when the holder of a key must stop relying on it.

pub(crate) mod fence;
pub(crate) mod handle;
pub(crate) mod lease;
pub(crate) mod renewal_stream;
pub(crate) mod roll;
pub(crate) mod state;
pub(crate) mod tenure;
