//! Connections between nodes.
//!
//! Three kinds share the peer port. Consensus messages travel on a control and a bulk link to each
//! peer ([`Mesh`]), driven by the consensus thread. Anything large or slow is a call on a blocking
//! connection of its own ([`Caller`]), so that a 2 GB transfer never touches that thread.

mod call;
mod callback;
mod compatibility;
pub(crate) mod frame;
mod handshake;
mod link;
mod lobby;
mod mesh;
mod queueing;
mod same_user;
mod standing;

use std::{collections::HashMap, io, net::TcpListener, sync::Arc};

pub use call::{Caller, answer_calls};
pub use handshake::{CONNECT_TIMEOUT, Connection, Credentials, Lane};
pub use lobby::Lobby;
pub use mesh::{Arrival, Mesh, SLOWEST_REDIAL};
use parking_lot::Mutex;
pub use queueing::Queueing;
use tidewater_wire::{NodeId, Url};

/// A runtime that runs only on the thread that blocks on it.
pub fn new_runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}

/// A bound peer port.
pub struct Listener {
    socket: TcpListener,
    secure: bool,
}

impl Listener {
    pub fn bind(url: &Url, credentials: &Credentials) -> io::Result<Self> {
        if url.tls {
            credentials.tls()?;
        }
        let socket = TcpListener::bind((url.bare_host(), url.port))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            secure: url.tls,
        })
    }
}

/// What the mesh knows of its peers.
#[derive(Clone, Default)]
struct Directory {
    /// Where each last answered. Calls are placed by it.
    urls: Arc<Mutex<HashMap<NodeId, Url>>>,
    callbacks: Arc<callback::Callbacks>,
}

impl Directory {
    fn insert(&self, peer: NodeId, url: Url) {
        self.urls.lock().insert(peer, url);
    }

    fn url(&self, peer: NodeId) -> Option<Url> {
        self.urls.lock().get(&peer).cloned()
    }

    fn remove(&self, peer: NodeId) {
        self.urls.lock().remove(&peer);
    }
}
