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

mod batches;
mod board;
mod client;
mod clock;
mod connection;
mod dial;
pub mod discovery;
mod error;
mod grant;
mod join;
mod kv;
mod landmark;
mod leaders;
mod lease;
mod link;
mod login;
mod mirror;
mod nodes;
mod plan;
mod presence;
mod queue;
mod registration;
mod renewal_stream;
mod retry;
mod roll;
mod route;
mod serializable;
mod service;
mod session;
mod sites;
mod strays;
mod task;
mod tenure;
pub mod transport;
mod trunk;
mod txn;
mod view;
mod view_file;
mod vigil;
mod watch;

pub use client::{Client, Config};
pub use connection::ConnectionState;
pub use error::{Error, Result};
pub use grant::{Fence, Grant, GrantState};
pub use join::Joined;
pub use kv::{Listing, Scan};
pub use leaders::{Leaders, leader_among};
pub use login::{Credentials, read_password};
pub use plan::Plan;
pub use registration::{Registration, RegistrationState};
pub use service::{Instance, Service};
pub use session::{Session, SessionState};
pub use tidewater_wire::{
    self as wire, KeyRange, LeaseId, Revision,
    mvccpb::{Event, KeyValue, event::EventType},
};
pub use txn::{Condition, Operation, Txn};
pub use view::{ChangedKeys, View};
pub use watch::{Changes, Watch, WatchOptions};
