//! Whole nodes, from the outside.

mod history;
mod identity;
mod membership;
mod recovery;
mod repair;
mod serving;
mod space;
mod support;
mod tls;
