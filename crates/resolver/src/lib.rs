//! Answers DNS, HTTP, xDS and Consul queries about services and leaders, for programs that link no client.
//!
//! The resolver is an ordinary client of the store. Every query is answered
//! from an immutable snapshot, which a background task replaces when the store changes.
//!
//! ```text
//! store -> follow -> services, leaders, keys -> directory -> dns, http, xds, consul
//!                                                  ^  |
//!                                                  |  v
//!                                               state_file
//! ```
//!
//! `succession`, `hold`, `leaders`, `dns::answer`, `http::api`, `consul::index` and
//! `xds::subscriptions` make the decisions. They take the time and randomness as arguments and do no I/O.

mod consul;
#[doc(hidden)]
pub mod decoders;
mod directory;
mod dns;
mod follow;
pub mod history;
mod hold;
mod http;
mod keys;
mod leaders;
mod list;
mod listen;
mod metrics;
mod resolver;
mod scope;
mod services;
mod state_file;
pub mod succession;
mod tls;
pub mod web;
mod xds;

pub use dns::Domain;
pub use leaders::own_leader;
pub use list::{Entries, Instance, Lists};
pub use resolver::{Addresses, Config, MAX_HOLD, Resolver};
pub use scope::Scope;
pub use services::{LATE_AFTER, Listing, ServiceLists};
pub use state_file::Owner;
pub use tls::TlsFiles;
