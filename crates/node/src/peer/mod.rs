//! Connections between nodes.
//!
//! Three kinds share the peer port. Consensus messages travel on a control and a bulk link to each
//! peer ([`Mesh`]), driven by the consensus threads. Anything large or slow is a call on a blocking
//! connection of its own ([`Caller`]), so that a 2 GB transfer never touches those threads.

mod call;
mod callback;
mod certificate_bar;
mod certificate_trust;
mod compatibility;
mod directory;
pub(crate) mod frame;
mod handshake;
mod link;
mod listener;
mod lobby;
mod mesh;
mod poller;
pub(crate) mod queueing;
mod same_user;
mod socket;
mod unverified;

pub use call::{Caller, answer_calls};
pub use certificate_trust::CertificateTrust;
pub use handshake::{AsyncStream, CONNECT_TIMEOUT, Connection, Credentials, Lane, Stream};
pub use listener::{Listener, new_runtime};
pub use lobby::Lobby;
pub use mesh::{Arrival, Mesh, SLOWEST_REDIAL};
pub use poller::Poller;
