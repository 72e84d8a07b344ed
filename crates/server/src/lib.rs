//! Tidewater's server crate.
