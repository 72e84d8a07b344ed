//! Whole nodes, from the outside.

mod history;
mod membership;
mod recovery;
mod serving;
mod space;
mod support;
mod tls;
