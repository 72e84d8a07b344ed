//! Connections between nodes.
//!
//! Three kinds share the peer port. Consensus messages travel on a control and a bulk link to each
//! peer ([`Mesh`]), driven by the consensus thread. Anything large or slow is a call on a blocking
//! connection of its own ([`Caller`]), so that a 2 GB transfer never touches that thread.

mod call;
pub(crate) mod frame;
mod handshake;
mod link;
mod lobby;
mod mesh;
mod queueing;
mod same_user;
mod standing;

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::TcpListener,
    sync::{Arc, Weak},
};

pub use call::{Caller, answer_calls};
pub use handshake::{Connection, Credentials, Lane};
pub use lobby::Lobby;
pub use mesh::{Arrival, Mesh, SLOWEST_REDIAL};
use parking_lot::Mutex;
pub use queueing::Queueing;
use tidewater_wire::{NodeId, Url, pb};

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
    /// One for each open link that a replica has dialled.
    replicas: Arc<Mutex<Vec<Weak<pb::Member>>>>,
}

impl Directory {
    fn insert(&self, peer: NodeId, url: Url) {
        self.urls.lock().insert(peer, url);
    }

    fn url(&self, peer: NodeId) -> Option<Url> {
        self.urls.lock().get(&peer).cloned()
    }

    /// Lists a replica until the result is dropped.
    fn list_replica(&self, replica: pb::Member) -> Arc<pb::Member> {
        let (listed, mut replicas) = (Arc::new(replica), self.replicas.lock());
        replicas.retain(|other| other.strong_count() > 0);
        replicas.push(Arc::downgrade(&listed));
        listed
    }

    fn replicas(&self) -> BTreeMap<u64, pb::Member> {
        let replicas = self.replicas.lock();
        let listed = replicas.iter().filter_map(Weak::upgrade);
        listed
            .map(|replica| (replica.id, (*replica).clone()))
            .collect()
    }
}
