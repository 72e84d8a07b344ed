//! The parts of a member's state. A replica uses those that carry entries, reads and batches.
//!
//! Each keeps its own invariants, and is lent the [`Context`](crate::context::Context) and whatever
//! else a call needs.

pub mod audience;
pub mod beat;
pub mod delivery;
pub mod durability;
pub mod election;
pub mod grants;
pub mod lender;
pub mod members;
pub mod reads;
pub mod sites;
pub mod slices;
pub mod spares;
pub mod suspicion;
pub mod upstream;
