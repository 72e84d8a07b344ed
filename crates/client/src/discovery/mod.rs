//! Instance records: where an instance is, what it offers, and whether it should get traffic.
//!
//! | Key | Value | Exists |
//! |---|---|---|
//! | The listing, `/services/SERVICE/ID` | `host:port` | While the instance should get traffic |
//! | The record, `/instances/SERVICE/ID` | A [`Record`] in JSON | While the instance is registered |
//! | The drain, `/drains/SERVICE/ID` | The operator's reason | Until it is undone: it has no lease |
//!
//! A program that reads only listings therefore sees nothing but addresses, and never a failing or
//! drained instance. An instance may have a listing alone, which is called a bare address.

mod catalog;
mod drain;
mod registration;
mod stored;

pub use crate::registry::keys::{DRAINS, InstanceKeys, LISTINGS, RECORDS, split_key};
pub use crate::registry::record::{InvalidRecord, Record, State};
pub use catalog::{BadRecord, Catalog, CatalogView, read_instance};
pub use registration::{RecordRegistration, RecordStatus};
