//! Tidewater's watch crate.
