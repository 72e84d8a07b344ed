//! The `--listen-metrics-urls`. They bypass admission, so they answer even when a node is swamped.

use std::{convert::Infallible, sync::Arc, time::Duration};

use hyper::{body::Incoming, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;

use super::{http1, probes};
use crate::server::Server;

/// These come out of the descriptors that are kept back for disks and peers.
const MAX_CONNECTIONS: usize = 32;
/// A connection carries one request, so that idle ones never use up the places.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) async fn serve(server: Arc<Server>, listener: TcpListener, tls: Option<TlsAcceptor>) {
    let tls = tls.map(|acceptor| {
        let mut config = rustls::ServerConfig::clone(acceptor.config());
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        TlsAcceptor::from(Arc::new(config))
    });
    let mut connections = JoinSet::new();
    loop {
        while connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let (server, tls) = (Arc::clone(&server), tls.clone());
        connections.spawn(tokio::time::timeout(CONNECTION_TIMEOUT, async move {
            match tls {
                Some(acceptor) => answer(&server, acceptor.accept(stream).await.ok()?).await,
                None => answer(&server, stream).await,
            }
        }));
    }
}

async fn answer(server: &Arc<Server>, io: impl AsyncRead + AsyncWrite + Unpin) -> Option<()> {
    let service = service_fn(|request: http::Request<Incoming>| async move {
        Ok::<_, Infallible>(probes::respond(server, request.method(), request.uri()).await)
    });
    http1()
        .keep_alive(false)
        .serve_connection(TokioIo::new(io), service)
        .await
        .ok()
}
