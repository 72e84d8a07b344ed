//! Locks, elections, semaphores and partitions.

pub(crate) mod assignment;
pub(crate) mod grant;
pub(crate) mod leaders;
pub(crate) mod queue;
pub(crate) mod shared;
