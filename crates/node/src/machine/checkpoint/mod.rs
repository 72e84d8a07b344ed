//! Checkpoints of the state: when they are due, and how they are written, merged, loaded and scrubbed.

pub(crate) mod checkpointer;
mod cramped;
pub(crate) mod files;
pub(crate) mod fleet_size;
pub(crate) mod growth;
pub(crate) mod image;
pub(crate) mod loader;
pub(crate) mod manifest;
pub(crate) mod merger;
pub(crate) mod newest;
mod replay_budget;
pub(crate) mod replay_cost;
pub(crate) mod schedule;
pub(crate) mod scrub;
pub(crate) mod writer;
