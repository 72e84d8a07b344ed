//! The state machine through its public interface.

mod access;
mod encodings;
mod leases;
mod limits;
mod list_cache;
mod model;
mod paging;
mod rebuilding;
mod store;
mod stubs;
mod tenants;
mod withdrawals;
