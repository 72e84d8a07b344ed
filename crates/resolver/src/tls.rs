//! The listeners' certificates, which can be replaced without a restart.

use std::{fs, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, ensure};
use arc_swap::ArcSwap;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{NoClientAuth, NoServerSessionStorage, danger::ClientCertVerifier},
    sign::SingleCertAndKey,
};
use tidewater_x509::{Authorities, certified_key};
use tokio_rustls::TlsAcceptor;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// One listener's current TLS settings.
#[derive(Clone)]
pub(crate) struct Tls(Arc<ArcSwap<ServerConfig>>);

impl Tls {
    pub fn acceptor(&self) -> TlsAcceptor {
        self.0.load_full().into()
    }
}

/// The PEM files of a listener.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub cert: PathBuf,
    pub key: PathBuf,
    /// If given, clients must present a certificate that one of these authorities signed.
    pub client_ca: Option<PathBuf>,
}

impl TlsFiles {
    /// Loads the files, and starts a thread that loads them again whenever their contents change.
    /// `protocols` are the listener's ALPN names.
    pub(crate) fn follow(&self, protocols: &'static [&'static str]) -> anyhow::Result<Tls> {
        let (files, mut known) = (self.clone(), self.contents());
        let config = Arc::new(ArcSwap::from_pointee(self.load(protocols)?));
        let tls = Tls(Arc::clone(&config));
        thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || {
                loop {
                    thread::sleep(RELOAD_INTERVAL);
                    let contents = files.contents();
                    if contents == known {
                        continue;
                    }
                    known = contents;
                    match files.load(protocols) {
                        Ok(loaded) => {
                            config.store(Arc::new(loaded));
                            tracing::info!(protocol = protocols[0], "loaded a new certificate");
                        }
                        Err(error) => tracing::warn!("keeping the former certificate: {error:#}"),
                    }
                }
            })?;
        Ok(tls)
    }

    fn contents(&self) -> Vec<Option<Vec<u8>>> {
        let paths = [&self.cert, &self.key].into_iter().chain(&self.client_ca);
        paths.map(|path| fs::read(path).ok()).collect()
    }

    fn load(&self, protocols: &[&str]) -> anyhow::Result<ServerConfig> {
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
        config.alpn_protocols = protocols.iter().map(|&name| name.into()).collect();
        // A resumed session would skip the check of the client's certificate.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }
}
