//! Tidewater's node crate.
