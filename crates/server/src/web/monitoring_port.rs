//! The `--listen-metrics-urls`. They bypass admission, so they answer even when a node is swamped.

use std::{convert::Infallible, sync::Arc, time::Duration};

use http::{Request, Response};
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::rt::TokioIo;
use tidewater_dial::Places;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;

use super::{http1, probes};
use crate::{server::Server, tls::log_refusal};

/// These come out of the descriptors that are kept back for disks and peers.
pub(super) const MAX_CONNECTIONS: usize = 32;
/// A connection carries one request, so that idle ones never use up the places.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}

pub(crate) async fn serve(server: Arc<Server>, listener: TcpListener, tls: Option<TlsAcceptor>) {
    let tls = tls.as_ref().map(for_http1);
    let service = service_fn(move |request: Request<Incoming>| {
        let server = Arc::clone(&server);
        async move {
            Ok(probes::respond(
                &server,
                probes::Port::Monitoring,
                request.method(),
                request.uri(),
            )
            .await)
        }
    });
    let serve = move |stream| answer(stream, tls.clone(), service.clone());
    accept(&listener, serve).await;
}

pub(super) fn for_http1(acceptor: &TlsAcceptor) -> TlsAcceptor {
    let mut config = rustls::ServerConfig::clone(acceptor.config());
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    TlsAcceptor::from(Arc::new(config))
}

/// Never returns.
pub(super) async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: &TcpListener,
    serve: impl Fn(TcpStream) -> F + Clone + Send + 'static,
) {
    let mut places = Places::new(MAX_CONNECTIONS);
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let mut place = places.take(address.ip()).await;
                let serve = serve.clone();
                tokio::spawn(async move {
                    if place.is_kept_by(&stream, CONNECTION_TIMEOUT).await {
                        serve(stream).await;
                    }
                });
            }
            Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
        }
    }
}

/// Answers one request.
pub(super) async fn answer(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    service: impl Service<Request<Incoming>, Response = Response<String>, Error = Infallible>,
) {
    let answering = async {
        let io: Box<dyn Duplex> = match tls {
            Some(acceptor) => {
                let address = stream.peer_addr().ok()?;
                let secured = acceptor.accept(stream).await;
                Box::new(
                    secured
                        .inspect_err(|error| log_refusal(address, error))
                        .ok()?,
                )
            }
            None => Box::new(stream),
        };
        let serving = http1()
            .keep_alive(false)
            .serve_connection(TokioIo::new(io), service);
        serving.await.ok()
    };
    let _ = tokio::time::timeout(CONNECTION_TIMEOUT, answering).await;
}
