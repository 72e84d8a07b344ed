//! A client for Tidewater, and for any other server of etcd's v3 API.
//!
//! ```no_run
//! use std::time::Duration;
//! use tidewater_client::{Client, Config};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(Config::new(["10.0.0.1:2379", "10.0.0.2:2379"])?)?;
//! client.put("greeting", "hello").await?;
//!
//! let session = client.session(Duration::from_secs(8)).await?;
//! let lock = session.lock("/locks/report").await?;
//! // Applied only if the lock is still ours when the write commits.
//! lock.put("report/owner", format!("token {}", lock.token())).await?;
//! lock.release().await?;
//! session.close().await?;
//! # Ok(()) }
//! ```
//!
//! | To | Use |
//! |---|---|
//! | Start a service: register, discover and stand for election | [`Client::join`], [`Plan`] |
//! | Read and write keys | [`Client::get`], [`Client::list`], [`Client::put`], [`Client::txn`] |
//! | Follow changes, across nodes | [`Client::watch`], [`Client::view`] |
//! | Stay alive, and know when that is in doubt | [`Client::session`] |
//! | Take a lock or a leadership | [`Session::lock`], [`Session::campaign`], [`Grant`] |
//! | Share a lock, or divide partitions among workers | [`Session::lock_shared`], [`Session::assign`] |
//! | Announce and find instances | [`Client::register`], [`Client::discover`] |
//! | Use sites, weights, tags, health and drains | [`discovery`], [`Client::catalog`] |
//! | Know whether the cluster is in reach | [`Client::connection_state`], [`View::is_stale`] |
//! | Make any other call | [`Client::read`], [`Client::write`] |
//!
//! # Retries
//!
//! A client keeps one connection, to an endpoint chosen at random, and moves when that node
//! fails. Reads and refused writes are sent again until [`Config::timeout`], no sooner than the
//! node's hint if to the same node. A write that may have been applied is not: it ends in
//! [`Error::OutcomeUnknown`], and the caller decides.

#![warn(missing_docs)]

// Each folder imports only from those before it in this list:
// transport, routing, client, kv, watch, session, recipes, registry, join, discovery.

mod client;
mod clock;
pub mod discovery;
mod error;
mod join;
mod kv;
mod recipes;
mod registry;
mod routing;
mod session;
mod strays;
mod task;
pub mod transport;
mod txn;
mod watch;

pub use client::calls::{Client, Config};
pub use error::{Error, Result};
pub use join::joined::Joined;
pub use join::plan::Plan;
pub use kv::keys::{Listing, Scan};
pub use recipes::assignment::{AssignOptions, Assignment, Partition};
pub use recipes::grant::{Grant, GrantState};
pub use recipes::leaders::{Leaders, leader_among};
pub use recipes::shared::Share;
pub use registry::registration::{Registration, RegistrationState};
pub use registry::service::{Instance, Service};
pub use routing::connection::ConnectionState;
pub use routing::login::{Credentials, read_password};
pub use session::fence::Fence;
pub use session::handle::Session;
pub use session::state::SessionState;
pub use tidewater_wire::{
    self as wire, KeyRange, LeaseId, Revision,
    mvccpb::{Event, KeyValue, event::EventType},
};
pub use txn::{Condition, Operation, Txn};
pub use watch::view::{ChangedKeys, View};
pub use watch::watches::{Changes, Watch, WatchOptions};

/// What views are made of, for the resolver, which needs the events of several ranges in order.
#[doc(hidden)]
pub mod mirror {
    pub use crate::watch::mirror::{Mirror, Update, apply, index};
}

/// The budget for probes and moves, for the drill, whose instances must not be less patient than real ones.
#[doc(hidden)]
pub mod budget {
    pub use crate::routing::patience::{LONGEST_SILENCE, Patience, Traffic};
}
