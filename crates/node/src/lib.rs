//! A running node: consensus, state and storage, joined by threads and peer sockets.
//!
//! The server sees only [`Node`]. Everything that decides anything is in [`machine`], which has no
//! threads, sockets or clock, so that the simulator runs the code that ships.

mod config;
mod error;
pub mod machine;
mod metrics;
mod node;
mod peer;
mod runtime;
mod status;

pub use config::{NodeConfig, PeerCheck, PeerTls, Retention};
pub use error::{Fatal, StartError};
pub use machine::Applied;
pub use node::Node;
pub use status::{Health, NodeStatus, Role};
