//! The pools, limits and counters that all shards share. `Server` holds one of each.

pub(crate) mod call_metrics;
pub(crate) mod connection_limit;
pub(crate) mod gate;
pub(crate) mod load;
pub(crate) mod long_revisions;
pub(crate) mod memory_limit;
pub(crate) mod metrics_registry;
pub(crate) mod placing;
pub(crate) mod read_workers;
pub(crate) mod vanished_replicas;
pub(crate) mod write_credit;
