//! Tidewater's client crate.
