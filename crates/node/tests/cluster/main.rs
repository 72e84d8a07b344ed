//! Whole nodes, from the outside.

mod membership;
mod recovery;
mod serving;
mod support;
mod tls;
