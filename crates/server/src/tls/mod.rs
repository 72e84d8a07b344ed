//! TLS for the client port and the peer port.
//!
//! Certificates, keys, authorities and revocation lists are read again when their files change,
//! so rotating them needs no restart. Sessions are never resumed: a resumed session would skip
//! the check against the current files. Open connections are checked again when those change.

mod clock;
mod expiry;
mod identity;
mod outlived;
mod refusals;
mod reloading;
mod remembered;
mod trust;
mod verify;

use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use prometheus_client::registry::Registry;
use rustls::{
    ClientConfig, ServerConfig, SupportedCipherSuite, SupportedProtocolVersion, client::Resumption,
    crypto::CryptoProvider, pki_types::pem::PemObject, server::NoServerSessionStorage, version,
};
use tidewater_node::PeerTls;

use crate::config::{Config, ServeArgs, TlsConfig, TlsVersion, Url};
use identity::OwnCertificate;
pub(crate) use outlived::Expiry;
pub(crate) use refusals::log_refusal;
pub(crate) use verify::first_expiry;
pub use verify::{Verifier, common_name};

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("--cipher-suites names none that is supported; choose from {0}")]
    CipherSuites(String),
    #[error("cannot make a self-signed certificate: {0}")]
    SelfSigned(#[from] rcgen::Error),
    #[error("unusable TLS settings: {0}")]
    Settings(#[from] rustls::Error),
}

impl TlsError {
    fn file(path: &Path, problem: impl Display) -> Self {
        Self::File {
            path: path.to_owned(),
            problem: problem.to_string(),
        }
    }
}

/// What https client and metrics URLs accept connections with.
pub fn client_port(config: &Config) -> Result<Option<Arc<ServerConfig>>, TlsError> {
    let Some(tls) = &config.client_tls else {
        return Ok(None);
    };
    let mut server = server_config(tls, &config.advertise_client_urls, "cert-file")?;
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Some(Arc::new(server)))
}

/// What open client connections are checked against.
pub fn client_verifier(config: &Config) -> Result<Option<Arc<Verifier>>, TlsError> {
    config.client_tls.as_ref().map(Verifier::new).transpose()
}

/// What nodes accept and dial each other with.
pub fn peer_port(config: &Config) -> Result<Option<PeerTls>, TlsError> {
    config.peer_tls.as_ref().map(peer_tls).transpose()
}

/// What a command dials these peer `urls` with, by the peer TLS flags among `args`.
pub fn peer_tls_for(args: &ServeArgs, urls: &[Url]) -> anyhow::Result<Option<PeerTls>> {
    let tls = TlsConfig::for_calling_peers(args, urls.iter().any(|url| url.tls))?;
    Ok(tls.as_ref().map(peer_tls).transpose()?)
}

fn peer_tls(tls: &TlsConfig) -> Result<PeerTls, TlsError> {
    // Nobody checks the names on a self-signed peer certificate.
    let urls = &[];
    let provider = provider(tls)?;
    let identity = tls.dial_identity.as_ref().unwrap_or(&tls.identity);
    let mut certificate = OwnCertificate::new(identity, urls, &provider)?;
    if tls.dial_identity.is_some() {
        certificate = expiry::track("peer-client-cert-file", certificate);
    }
    let verifier = Verifier::new(tls)?;
    let mut client = ClientConfig::builder_with_provider(Arc::clone(&provider))
        .with_protocol_versions(&versions(tls))?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(certificate);
    client.resumption = Resumption::disabled();
    // Where one authority signs for clients and peers alike, any client could otherwise dial the
    // peer port and bypass access control. A list of allowed names closes that door too.
    let checks_address = tls.checks_address
        && tls.allowed_common_names.is_empty()
        && tls.allowed_hostnames.is_empty();
    Ok(PeerTls {
        server: Arc::new(server_config(tls, urls, "peer-cert-file")?),
        client: Arc::new(client),
        admits: Arc::new(move |certificate, address| {
            let certificate = certificate.clone().into_owned();
            Box::pin(async move {
                if checks_address && !verify::names_address(&certificate, address).await {
                    return Err(format!(
                        "its certificate is not for a peer at {address}: add that address to it, \
                         or use --peer-cert-allowed-cn"
                    ));
                }
                Ok(())
            })
        }),
        still_trusts: Arc::new(move |chain| verifier.still_trusts(chain)),
    })
}

pub(crate) fn register_metrics(registry: &mut Registry) {
    registry.register_collector(Box::new(expiry::Expiries));
    registry.register(
        "tidewater_client_handshakes_failed",
        "Clients' TLS handshakes that either side refused",
        refusals::REFUSALS.clone(),
    );
}

fn server_config(
    tls: &TlsConfig,
    urls: &[Url],
    flag: &'static str,
) -> Result<ServerConfig, TlsError> {
    let provider = provider(tls)?;
    let certificate = OwnCertificate::new(&tls.identity, urls, &provider)?;
    let mut server = ServerConfig::builder_with_provider(Arc::clone(&provider))
        .with_protocol_versions(&versions(tls))?
        .with_client_cert_verifier(Verifier::new(tls)?)
        .with_cert_resolver(expiry::track(flag, certificate));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.ignore_client_order = true;
    Ok(server)
}

fn versions(tls: &TlsConfig) -> Vec<&'static SupportedProtocolVersion> {
    [
        (TlsVersion::Tls12, &version::TLS12),
        (TlsVersion::Tls13, &version::TLS13),
    ]
    .into_iter()
    .filter(|(version, _)| (tls.min_version..=tls.max_version).contains(version))
    .map(|(_, supported)| supported)
    .collect()
}

/// As in etcd, `--cipher-suites` narrows TLS 1.2 only.
fn provider(tls: &TlsConfig) -> Result<Arc<CryptoProvider>, TlsError> {
    let mut provider = tidewater_x509::provider();
    let name = |suite: &SupportedCipherSuite| format!("{:?}", suite.suite());
    if !tls.cipher_suites.is_empty() {
        let (modern, older): (Vec<_>, Vec<_>) = provider
            .cipher_suites
            .into_iter()
            .partition(|suite| suite.tls13().is_some());
        // Go also knows the ChaCha20 suites by names without the hash.
        let is_named = |suite: &&SupportedCipherSuite| {
            tls.cipher_suites
                .iter()
                .any(|wanted| [wanted.clone(), format!("{wanted}_SHA256")].contains(&name(suite)))
        };
        let chosen: Vec<_> = older.iter().filter(is_named).copied().collect();
        if chosen.is_empty() && tls.min_version == TlsVersion::Tls12 {
            return Err(TlsError::CipherSuites(
                older.iter().map(name).collect::<Vec<_>>().join(", "),
            ));
        }
        provider.cipher_suites = [modern, chosen].concat();
    }
    // As Go's servers choose. Processors have instructions for its SHA-256, and few for SHA-384.
    (provider.cipher_suites).sort_by_key(|suite| !name(suite).contains("AES_128"));
    Ok(Arc::new(provider))
}

/// Every `T` in a PEM file; at least one.
fn read_pem<T: PemObject>(path: &Path, what: &str) -> Result<Vec<T>, TlsError> {
    let bytes = fs::read(path).map_err(|error| TlsError::file(path, error))?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    // The parser's own error may quote a line of the file, which could be part of a key.
    match T::pem_slice_iter(text).collect::<Result<Vec<_>, _>>() {
        Ok(items) if !items.is_empty() => Ok(items),
        _ => Err(TlsError::file(
            path,
            format!("holds no {what} in PEM format"),
        )),
    }
}
