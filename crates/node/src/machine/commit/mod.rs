//! From a proposal to a committed entry: drives consensus, and writes and trims the Raft log.

pub(crate) mod admission;
pub(crate) mod driver;
pub(crate) mod limit_exchange;
pub(crate) mod log;
pub(crate) mod log_holds;
pub(crate) mod orphans;
pub(crate) mod own_commands;
pub(crate) mod pending_withdrawals;
pub(crate) mod waiters;
pub(crate) mod withdrawals;
