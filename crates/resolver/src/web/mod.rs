//! A small read-only HTTP server, for the resolver's API and for `tidewater fleet`'s page.

mod exposition;
mod reply;
mod serve;

pub use exposition::Exposition;
pub use reply::Reply;
pub use serve::{Handler, serve};
