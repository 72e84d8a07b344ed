//! The HTTP API: lists in JSON, and Prometheus's HTTP service discovery.

mod api;
mod request;
mod serve;

pub use api::respond;
pub use request::Request;
pub use serve::Server;
