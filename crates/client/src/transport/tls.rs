//! TLS settings from PEM files.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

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
    /// Reads the files into settings for [`super::Options::tls`].
    pub fn load(&self) -> Result<Arc<ClientConfig>, TlsError> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.ca {
            for certificate in read::<CertificateDer>(path, "certificate")? {
                roots.add(certificate)?;
            }
        } else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let mut config = match &self.identity {
            Some((chain, key)) => builder.with_client_auth_cert(
                read(chain, "certificate")?,
                read::<PrivateKeyDer>(key, "unencrypted private key")?.swap_remove(0),
            )?,
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Arc::new(config))
    }
}

/// Every item of one kind in a PEM file. There is at least one.
fn read<Item: PemObject>(path: &Path, kind: &str) -> Result<Vec<Item>, TlsError> {
    let failure = |cause: String| TlsError::File {
        path: path.to_owned(),
        cause,
    };
    let bytes = fs::read(path).map_err(|error| failure(error.to_string()))?;
    let pem = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let items: Vec<Item> = Item::pem_slice_iter(pem)
        .collect::<Result<_, _>>()
        .map_err(|error| failure(error.to_string()))?;
    if items.is_empty() {
        return Err(failure(format!("it holds no {kind} in PEM form")));
    }
    Ok(items)
}
