//! The calls that nodes make to each other outside Raft.

pub(crate) mod calls;
pub(crate) mod description;
pub(crate) mod log_entries;
pub(crate) mod values;
