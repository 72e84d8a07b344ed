//! Accepting TCP connections, with or without TLS.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{NoClientAuth, danger::ClientCertVerifier},
    sign::SingleCertAndKey,
};
use tidewater_x509::{Authorities, certified_key};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

/// A listener closes further connections at once. Each takes about 20 KiB.
const MAX_CONNECTIONS: usize = 4096;
/// How long a client may take over a handshake or a request, or leave an answer unread.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The PEM files of the resolver's own listeners.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub cert: PathBuf,
    pub key: PathBuf,
    /// If given, clients must present a certificate that one of these authorities signed.
    pub client_ca: Option<PathBuf>,
}

impl TlsFiles {
    pub(crate) fn load(&self) -> anyhow::Result<TlsAcceptor> {
        let certificates = |path: &PathBuf| {
            CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect::<Result<Vec<_>, _>>)
                .with_context(|| format!("cannot read certificates from {}", path.display()))
        };
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .with_context(|| format!("cannot read a private key from {}", self.key.display()))?;
        let provider = Arc::new(tidewater_x509::provider());
        let verifier: Arc<dyn ClientCertVerifier> = match &self.client_ca {
            None => Arc::new(NoClientAuth),
            Some(path) => {
                let authorities = Authorities::from_well_formed(certificates(path)?);
                ensure!(
                    !authorities.is_empty(),
                    "{} has no usable authority",
                    path.display()
                );
                Arc::new(authorities)
            }
        };
        let identity = certified_key(certificates(&self.cert)?, key, &provider)
            .with_context(|| format!("cannot use {} with its key", self.cert.display()))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
        // Some clients of DNS over TLS hang up unless the server confirms the protocol.
        config.alpn_protocols = vec![b"dot".into(), b"http/1.1".into(), b"http/1.0".into()];
        Ok(Arc::new(config).into())
    }
}

/// Binds a listener on the runtime that the caller has entered.
pub fn bind(address: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    socket2::SockRef::from(&listener).listen(MAX_CONNECTIONS as i32)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Runs `serve` on each connection, in a task of its own.
pub async fn accept<Served: Future<Output: Send> + Send>(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    serve: impl FnOnce(Box<dyn Stream>) -> Served + Clone + Send + 'static,
) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // The usual cause is a lack of descriptors, which lasts until a connection closes.
            sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
            continue;
        };
        let Ok(place) = Arc::clone(&places).try_acquire_owned() else {
            continue;
        };
        let (tls, serve) = (tls.clone(), serve.clone());
        tokio::spawn(async move {
            let _place = place;
            stream.set_nodelay(true)?;
            socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(CLIENT_TIMEOUT))?;
            let stream: Box<dyn Stream> = match tls {
                Some(tls) => Box::new(timeout(CLIENT_TIMEOUT, tls.accept(stream)).await??),
                None => Box::new(stream),
            };
            serve(stream).await;
            std::io::Result::Ok(())
        });
    }
}
