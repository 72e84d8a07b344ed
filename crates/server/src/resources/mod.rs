//! The pools, limits and counters that all shards share. `Server` holds one of each.

pub(crate) mod connection_limit;
pub(crate) mod load;
pub(crate) mod read_workers;
