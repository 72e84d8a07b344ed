//! What this node knows of its cluster's members.

pub(crate) mod strangers;
pub(crate) mod view;
