//! Delivers changes to the watches of one shard, from the change feed or from history on disk.

pub(crate) mod direct_delivery;
pub(crate) mod fan_out;
mod fast_readers;
pub(crate) mod history_reads;
pub(crate) mod progress_notify;
pub(crate) mod subscription;
pub(crate) mod views;
pub(crate) mod watch_lag;
