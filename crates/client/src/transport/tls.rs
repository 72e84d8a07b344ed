//! TLS settings from PEM files.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use rustls::{
    ClientConfig, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{ServerCertVerified, ServerCertVerifier},
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    sign::CertifiedKey,
};
use tidewater_x509::Authorities;

/// Where a client's certificates are.
#[derive(Clone, Debug, Default)]
pub struct TlsFiles {
    /// The authorities that sign the nodes' certificates. Without it, the system's are trusted.
    pub ca: Option<PathBuf>,
    /// A certificate chain and its private key, for nodes that ask for one.
    pub identity: Option<(PathBuf, PathBuf)>,
}

/// Why [`TlsFiles`] could not be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing or is not what it should be.
    #[error("cannot use {}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// The files do not fit together.
    #[error("cannot set up TLS: {0}")]
    Rejected(rustls::Error),
}

// Not `#[from]`, which would make the cause a source too, and so print it twice.
impl From<rustls::Error> for TlsError {
    fn from(error: rustls::Error) -> Self {
        Self::Rejected(error)
    }
}

impl TlsFiles {
    /// Settings for [`super::Options::tls`]. The files are checked now, and read again for each new
    /// connection, so renewing them in place is enough. While they are unusable, as they may be
    /// half-way through a renewal, the last good ones stand.
    pub fn load(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let provider = Arc::new(tidewater_x509::provider());
        let verifier: Arc<dyn ServerCertVerifier> = match &self.ca {
            Some(path) => Arc::new(Renewable::load(
                [path.clone()],
                provider.clone(),
                authorities,
            )?),
            None => {
                let system = rustls_native_certs::load_native_certs().certs;
                Arc::new(Authorities::from_well_formed(system))
            }
        };
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(verifier);
        let mut config = match self.identity.clone() {
            Some(paths) => {
                let identity = Renewable::load(paths.into(), provider, certified_key)?;
                builder.with_client_cert_resolver(Arc::new(identity))
            }
            None => builder.with_no_client_auth(),
        };
        // A resumed session exchanges no certificates, and would carry on with the old ones.
        config.resumption = Resumption::disabled();
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Arc::new(config))
    }
}

/// A PEM file as it was read.
#[derive(PartialEq, Eq)]
struct Pem {
    path: PathBuf,
    bytes: Vec<u8>,
}

type Build<T, const N: usize> = fn(&[Pem; N], &Arc<CryptoProvider>) -> Result<Arc<T>, TlsError>;

/// Something built from `N` files, and built again when they change.
struct Renewable<T, const N: usize> {
    paths: [PathBuf; N],
    provider: Arc<CryptoProvider>,
    build: Build<T, N>,
    latest: Mutex<([Pem; N], Arc<T>)>,
}

impl<T, const N: usize> Renewable<T, N> {
    fn load(
        paths: [PathBuf; N],
        provider: Arc<CryptoProvider>,
        build: Build<T, N>,
    ) -> Result<Self, TlsError> {
        let files = Pem::read_all(&paths)?;
        let built = build(&files, &provider)?;
        Ok(Self {
            paths,
            provider,
            build,
            latest: Mutex::new((files, built)),
        })
    }

    fn latest(&self) -> Arc<T> {
        self.latest.lock().unwrap().1.clone()
    }

    fn renewed(&self) -> Arc<T> {
        let renewal = Pem::read_all(&self.paths).and_then(|files| {
            let mut latest = self.latest.lock().unwrap();
            if files != latest.0 {
                latest.1 = (self.build)(&files, &self.provider)?;
                latest.0 = files;
                tracing::info!(files = ?self.paths, "read renewed certificates");
            }
            Ok(())
        });
        if let Err(error) = renewal {
            tracing::warn!(%error, "keeping the last certificates");
        }
        self.latest()
    }
}

/// Leaves out the contents, which include a private key.
impl<T, const N: usize> fmt::Debug for Renewable<T, N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.paths.fmt(f)
    }
}

fn certified_key(
    [chain, key]: &[Pem; 2],
    provider: &Arc<CryptoProvider>,
) -> Result<Arc<CertifiedKey>, TlsError> {
    let chain = chain.items("certificate")?;
    let key = key
        .items::<PrivateKeyDer>("unencrypted private key")?
        .swap_remove(0);
    Ok(Arc::new(tidewater_x509::certified_key(
        chain, key, provider,
    )?))
}

fn authorities([file]: &[Pem; 1], _: &Arc<CryptoProvider>) -> Result<Arc<Authorities>, TlsError> {
    let authorities = Authorities::new(file.items("certificate")?);
    authorities
        .map(Arc::new)
        .map_err(|error| unusable(&file.path, error))
}

impl ResolvesClientCert for Renewable<CertifiedKey, 2> {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.renewed())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ServerCertVerifier for Renewable<Authorities, 1> {
    tidewater_x509::signature_checks!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.renewed()
            .verify_server_cert(certificate, intermediates, name, ocsp, now)
    }
}

impl Pem {
    fn read_all<const N: usize>(paths: &[PathBuf; N]) -> Result<[Self; N], TlsError> {
        let mut files = paths.clone().map(|path| Self {
            path,
            bytes: Vec::new(),
        });
        for Self { path, bytes } in &mut files {
            *bytes = fs::read(&path).map_err(|error| unusable(path, error))?;
        }
        Ok(files)
    }

    /// Every item of one kind. There is at least one.
    fn items<Item: PemObject>(&self, kind: &str) -> Result<Vec<Item>, TlsError> {
        let Self { path, bytes } = self;
        let pem = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let items: Vec<Item> = Item::pem_slice_iter(pem)
            .collect::<Result<_, _>>()
            .map_err(|error| unusable(path, error))?;
        if items.is_empty() {
            return Err(unusable(path, format!("it holds no {kind} in PEM form")));
        }
        Ok(items)
    }
}

fn unusable(path: &Path, cause: impl ToString) -> TlsError {
    TlsError::File {
        path: path.to_owned(),
        cause: cause.to_string(),
    }
}
