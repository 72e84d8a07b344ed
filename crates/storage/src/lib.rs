//! Tidewater's storage crate.
