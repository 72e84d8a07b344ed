//! The state machine through its public interface.

mod access;
mod chains;
mod differential;
mod encodings;
mod lease_terms;
mod leased_txns;
mod leases;
mod limits;
mod list_cache;
mod model;
mod moving;
mod paging;
mod random_log;
mod read_only;
mod rebuilding;
mod sharing;
mod store;
mod stubs;
mod tenants;
mod withdrawals;
