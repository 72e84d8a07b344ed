//! The client, and the loop that decides whether a call may be repeated.

pub(crate) mod calls;
pub(crate) mod connection;
pub(crate) mod nodes;
