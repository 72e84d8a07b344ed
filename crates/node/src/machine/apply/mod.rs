//! Applies committed entries to the state, and answers the callers who wait for them.

pub(crate) mod applied_state;
pub(crate) mod applier;
pub(crate) mod audit;
pub(crate) mod notifier;
pub(crate) mod planted;
pub(crate) mod runway;
pub(crate) mod state_lock;
