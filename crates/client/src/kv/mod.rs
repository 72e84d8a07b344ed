//! Reading and writing keys.

pub(crate) mod batches;
pub(crate) mod keys;
pub(crate) mod serializable;
pub(crate) mod sweep;
