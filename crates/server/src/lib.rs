//! A node's face to its clients: etcd's API over gRPC and JSON, and `tidewater serve`.
//!
//! Imports point down this table, and never up.
//!
//! | Module | Job |
//! |---|---|
//! | `run` | From a configuration to a running process, and its shutdown |
//! | `guard` | A second process, which resets client connections if this one freezes |
//! | `serving` | Accepts connections, and runs the threads that drive the handlers |
//! | `web`, `metrics` | The JSON gateway, health checks and the page of metrics |
//! | `api` | The handlers of etcd's calls and of the operator's |
//! | `watches` | Delivery of changes to the watches of a shard |
//! | `call` | One call, as a handler sees it |
//! | `front` | Shards and connections: admission, scheduling, and rounds with the node |
//! | `server`, `resources`, `summary` | What all shards share |
//! | `audit`, `auth`, `tenants` | The audit stream, who is calling, and limits on their rates and watches |
//! | [`backend`] | What all of the above need of the node |
//! | `listener`, `tls`, [`config`] | Client ports, certificates and flags |

mod api;
mod audit;
mod auth;
pub mod backend;
mod call;
pub mod config;
mod counted;
mod front;
mod gauge;
mod generation;
mod guard;
mod listener;
mod logging;
mod metrics;
mod numbers;
mod pool;
mod resources;
mod run;
mod server;
mod serving;
mod stop;
mod summary;
mod tenants;
mod tls;
mod watches;
mod web;

pub use config::{ServeArgs, memory::available as available_memory};
pub use logging::Outlet;
pub use resources::memory_limit::RETURN_OLD_MEMORY;
pub use run::{serve, started_as};
pub use tls::peer_tls_for;

/// The parsers of outside input, for the fuzzer.
#[doc(hidden)]
pub mod decoders {
    pub use crate::{
        auth::token::{Claims, ClusterTime, Expiry},
        config::file::parse as parse_config_file,
        web::{
            json::{method_at, request_from_json, response_to_json},
            objects::Objects,
        },
    };
}

/// The etcd release whose API is served. Clients parse each part as a number, so it has no suffix.
const API_VERSION: &str = "3.7.0";
