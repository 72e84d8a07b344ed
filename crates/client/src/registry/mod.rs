//! The keys and records of instances: keeping one registered, and finding the others.

pub(crate) mod keys;
pub(crate) mod record;
pub(crate) mod registration;
pub(crate) mod restored;
pub(crate) mod service;
