//! Tidewater's consensus crate.
