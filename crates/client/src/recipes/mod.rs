//! Locks and elections.

pub(crate) mod grant;
pub(crate) mod leaders;
pub(crate) mod queue;
