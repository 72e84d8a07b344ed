//! Accepts client connections and deals them out to the shards.

use std::{net::SocketAddr, sync::Arc, time::Instant};

use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;

use crate::{listener::Listener, resources::connection_limit::Permit, server::Server};

/// A connection on its way to a shard.
pub(super) struct AcceptedSocket {
    pub stream: std::net::TcpStream,
    pub address: SocketAddr,
    pub tls: Option<TlsAcceptor>,
    pub permit: Permit,
    /// See [`Listener::backlog_began`].
    pub queued_at: Option<Instant>,
}

/// Accepts as fast as connections come, however busy the shards are: a full backlog would
/// cost each further client a second or more. The shards decide when to start on them.
pub(super) async fn run(
    mut listener: Listener,
    server: Arc<Server>,
    accept_queues: Arc<[mpsc::Sender<AcceptedSocket>]>,
) {
    for queue in accept_queues.iter().cycle() {
        let (stream, address) = listener.next().await;
        // Without a permit the connection is closed, so that its client tries another node.
        let has_permit = server.connection_limit.take().is_some_and(|permit| {
            let socket = AcceptedSocket {
                stream,
                address,
                tls: listener.tls.clone(),
                permit,
                queued_at: listener.backlog_began(),
            };
            queue.try_send(socket).is_ok()
        });
        if !has_permit {
            server.load.turned_away.add(1);
        }
    }
}
