//! The deterministic state machine: keys, revisions, leases and access rules.

mod past;
mod record;

pub use past::Past;
pub use record::{Change, MalformedRecord, Record};
