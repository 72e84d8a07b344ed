//! A running node: consensus, state and storage, joined by threads and peer sockets.

mod config;
mod status;

pub use config::{NodeConfig, PeerCheck, PeerTls, Retention};
pub use status::{Health, NodeStatus, Role};
