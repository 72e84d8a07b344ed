//! The front end's state: shards and their connections, on the node that holds each connection.
//!
//! A shard is one thread. A connection, its calls and its watches stay on their shard and take no
//! lock. A shard talks to the node in rounds, so the cost of crossing threads is paid per batch,
//! not per request.
//!
//! Each module uses only those above it in this table.
//!
//! | Module | Job |
//! |---|---|
//! | `client_profile` | What a client has declared that it can do, or is guessed to |
//! | `rounds` | Batches of writes, lease renewals and ReadIndex requests to the node |
//! | `scheduling` | Whose turn it is to be admitted, read, sent events or given memory |
//! | `pauses` | Which requests may have waited out a pause of the node |
//! | `shard` | What the connections on one thread share |
//! | `connection` | One client's socket, limits and liveness |
//! | `clients` | A shard's clients together, for the operator's calls |

pub(crate) mod change_waker;
pub(crate) mod client_profile;
pub(crate) mod clients;
pub(crate) mod connection;
pub(crate) mod pauses;
pub(crate) mod rounds;
pub(crate) mod scheduling;
pub(crate) mod shard;
