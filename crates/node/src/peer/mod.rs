//! Connections between nodes.
//!
//! Three kinds share the peer port. Consensus messages travel on a control and a bulk link to each
//! peer ([`Mesh`]), driven by the consensus thread. Anything large or slow is a call on a blocking
//! connection of its own ([`Caller`]), so that a 2 GB transfer never touches that thread.

mod call;
pub(crate) mod frame;
mod handshake;
mod link;
mod mesh;

use std::{collections::HashMap, fmt, io, net::TcpListener, str::FromStr, sync::Arc};

pub use call::{Caller, answer_calls};
pub use handshake::{Connection, Credentials, Lane};
pub use mesh::{Arrival, Mesh};
use parking_lot::Mutex;
use tidewater_wire::NodeId;

/// An `http://host:port` or `https://host:port` address of a peer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerUrl {
    secure: bool,
    host: String,
    port: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a peer URL such as http://10.0.0.1:2380")]
pub struct BadUrl(String);

impl FromStr for PeerUrl {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        let parse = || {
            let uri: http::Uri = text.parse().ok()?;
            let secure = match uri.scheme_str()? {
                "http" => false,
                "https" => true,
                _ => return None,
            };
            Some(Self {
                secure,
                host: uri.host()?.trim_matches(['[', ']']).to_owned(),
                port: uri.port_u16()?,
            })
        };
        parse().ok_or_else(|| BadUrl(text.to_owned()))
    }
}

impl fmt::Display for PeerUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.secure { "https" } else { "http" };
        write!(f, "{scheme}://{}:{}", self.host, self.port)
    }
}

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
    pub fn bind(url: &PeerUrl, credentials: &Credentials) -> io::Result<Self> {
        if url.secure {
            credentials.tls()?;
        }
        let socket = TcpListener::bind((url.host.as_str(), url.port))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            secure: url.secure,
        })
    }

    /// Listens for as long as it takes a running member to dial again, and returns its URL.
    pub fn await_member(self, credentials: &Credentials) -> io::Result<Option<PeerUrl>> {
        let listening = async {
            let listener = tokio::net::TcpListener::from_std(self.socket)?;
            loop {
                let (socket, _) = listener.accept().await?;
                if let Some(url) = credentials.overhear(socket, self.secure).await {
                    return Ok(url);
                }
            }
        };
        let heard = new_runtime()?
            .block_on(async { tokio::time::timeout(mesh::SLOWEST_REDIAL * 2, listening).await });
        heard.ok().transpose()
    }
}

/// Where each peer last answered. The mesh writes it, and calls are placed by it.
#[derive(Clone, Default)]
struct Directory(Arc<Mutex<HashMap<NodeId, PeerUrl>>>);

impl Directory {
    fn insert(&self, peer: NodeId, url: PeerUrl) {
        self.0.lock().insert(peer, url);
    }

    fn url(&self, peer: NodeId) -> Option<PeerUrl> {
        self.0.lock().get(&peer).cloned()
    }
}
