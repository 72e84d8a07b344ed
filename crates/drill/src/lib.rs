//! Tidewater's drill crate.
