//! Where the program plugs edges in: the backend of one, and the feed that a full node gives them.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU32},
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_node::{Node, NodeConfig};
use tidewater_state::Caller;
use tidewater_wire::{Method, Revision, Status, Url};
use tokio::sync::{mpsc, oneshot, watch};

use super::Backend;

pub trait Edges {
    /// Resolves once a source has given the edge its first state.
    fn start(&self, config: EdgeConfig) -> BoxFuture<'static, anyhow::Result<StartedEdge>>;
    /// Has `node` feed the edges that dial it.
    fn feed(&self, node: &Node, front: SourceFront);
}

pub struct EdgeConfig {
    /// The peer URLs of the nodes that may feed it.
    pub sources: Vec<Url>,
    /// Only its name, its client URLs and how it dials peers.
    pub node: NodeConfig,
    /// For all that it keeps of the store.
    pub memory_bytes: u64,
}

pub struct StartedEdge {
    pub backend: Arc<dyn Backend>,
    /// Resolves if it can never serve again.
    pub failed: BoxFuture<'static, anyhow::Error>,
}

/// What a node's front end shares with its edges' feeds.
pub struct SourceFront {
    pub relays: Arc<Relays>,
    /// How many edges it feeds.
    pub edges: Arc<AtomicU32>,
    /// A stopping node waits a little for whoever holds a receiver.
    pub stopping: watch::Sender<bool>,
}

/// A call that an edge passes on, for a caller whom it has identified.
pub struct RelayedCall {
    pub method: Method,
    pub caller: Caller,
    /// The edge's.
    pub address: SocketAddr,
    pub request: Bytes,
    /// How long ago the edge took it.
    pub age: Duration,
    /// Gets gRPC-framed bytes, and then an error or its end. Dropping the receiver cancels the call.
    pub replies: mpsc::Sender<Result<Bytes, Status>>,
    pub candidacy: Option<Box<Candidacy>>,
}

/// What a relayed Lock or Campaign call shares with its edge.
pub struct Candidacy {
    /// The token that the call had on the edge's last link.
    pub resumes: Option<Revision>,
    /// Gets each token that it has here.
    pub joined: mpsc::UnboundedSender<Revision>,
    /// Gets a message only if no client will ever hear of a grant.
    pub abandoned: oneshot::Receiver<()>,
}

/// A grant that has come from the source. Dropping it withdraws the key.
pub struct RelayedGrant {
    pub reply: Bytes,
    /// Call it before the reply is sent.
    pub keep: Box<dyn FnOnce() + Send>,
}

/// The way to the shards' handlers for relayed calls.
#[derive(Default)]
pub struct Relays(Mutex<Vec<mpsc::UnboundedSender<RelayedCall>>>);

impl Relays {
    /// Runs the call on any shard.
    pub fn start(&self, call: RelayedCall) {
        let shards = self.0.lock();
        let shard = shards.get(rand::random_range(0..shards.len().max(1)));
        let refused = match shard {
            Some(shard) => shard.send(call).err().map(|it| it.0),
            None => Some(call),
        };
        if let Some(call) = refused {
            drop(call.replies.try_send(Err(tidewater_wire::errors::REFUSED)));
        }
    }

    pub(crate) fn add_shard(&self) -> mpsc::UnboundedReceiver<RelayedCall> {
        let (sender, calls) = mpsc::unbounded_channel();
        self.0.lock().push(sender);
        calls
    }
}
