//! Tidewater's server crate.

pub mod config;
pub mod tls;
