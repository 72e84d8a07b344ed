//! A node's face to its clients: etcd's API over gRPC and JSON, and `tidewater serve`.
//!
//! | Module | Job |
//! |---|---|
//! | [`config`], [`tls`], `run` | From flags to a running process, and its shutdown |
//! | `serving` | Listeners, handshakes, and the threads that drive the handlers |
//! | `front` | Shards and connections: admission, scheduling, and rounds with the node |
//! | `watches` | Delivery of changes to the watches of a shard |
//! | `server`, `resources` | What all shards share |
//! | `call`, `api` | One call as a handler sees it, and the handlers |
//! | `auth`, `audit` | Who is calling, and the record of what they did |
//! | `tenants` | The limits that each node keeps by itself: rates and watches |
//! | `web`, `metrics`, `summary` | The JSON gateway, health checks and metrics |

mod api;
mod audit;
mod auth;
mod call;
pub mod config;
mod counted;
mod front;
mod gauge;
mod generation;
mod logging;
mod metrics;
mod pool;
mod resources;
mod run;
mod server;
mod serving;
mod summary;
mod tenants;
mod tls;
mod watches;
mod web;

pub use config::ServeArgs;
pub use run::serve;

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
