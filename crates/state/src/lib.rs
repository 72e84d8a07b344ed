//! Tidewater's state crate.
