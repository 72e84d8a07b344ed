//! Starting an instance in one call.

pub(crate) mod at_once;
pub(crate) mod joined;
pub(crate) mod plan;
pub(crate) mod presence;
