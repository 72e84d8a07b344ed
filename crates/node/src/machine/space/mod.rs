//! What a node does as its disk fills.

pub(crate) mod ballast;
pub(crate) mod disk_space;
