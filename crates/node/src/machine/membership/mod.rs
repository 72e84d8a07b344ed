//! What this node knows of its cluster's members.

pub(crate) mod view;
