//! What a node does as its disk fills.

pub(crate) mod ballast;
