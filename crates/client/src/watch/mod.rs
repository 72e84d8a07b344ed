//! Watches and views, and when a view is stale.

pub(crate) mod attached;
pub(crate) mod board;
pub(crate) mod landmark;
pub(crate) mod mirror;
pub(crate) mod resume;
pub(crate) mod saved;
pub(crate) mod view;
pub(crate) mod view_file;
pub(crate) mod watches;
