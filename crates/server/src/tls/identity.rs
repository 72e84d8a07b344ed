//! The certificate that this node shows.

use std::{path::Path, sync::Arc};

use rustls::{
    SignatureScheme,
    client::ResolvesClientCert,
    crypto::CryptoProvider,
    pki_types::PrivateKeyDer,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use time::{Duration, OffsetDateTime};
use tracing::warn;
use x509_parser::parse_x509_certificate;

use super::{TlsError, read_pem, reloading::Reloading};
use crate::config::{Identity, Url};

#[derive(Debug)]
pub struct OwnCertificate(Arc<Reloading<CertifiedKey>>);

impl OwnCertificate {
    /// A self-signed certificate is made out to the hosts of `urls`.
    pub fn new(
        identity: &Identity,
        urls: &[Url],
        provider: &Arc<CryptoProvider>,
    ) -> Result<Arc<Self>, TlsError> {
        let provider = Arc::clone(provider);
        let key = match identity.clone() {
            Identity::Files { cert, key } => {
                Reloading::new(vec![cert.clone(), key.clone()], move || {
                    read_pair(&cert, &key, &provider)
                })
            }
            Identity::SelfSigned { years } => {
                let hosts: Vec<_> = urls.iter().map(|url| url.bare_host().to_owned()).collect();
                Reloading::new(Vec::new(), move || self_signed(&hosts, years, &provider))
            }
        };
        Ok(Arc::new(Self(key?)))
    }

    /// The Unix time at which the first of its chain expires.
    pub fn expiry(&self) -> Option<i64> {
        let pair = self.0.get();
        let chain = pair.cert.iter().flat_map(|der| parse_x509_certificate(der));
        chain
            .map(|(_, link)| link.validity().not_after.timestamp())
            .min()
    }
}

fn read_pair(
    cert: &Path,
    key: &Path,
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, TlsError> {
    let private = read_pem::<PrivateKeyDer>(key, "unencrypted private key")?.remove(0);
    let private = provider.key_provider.load_private_key(private).map_err(|_| {
        TlsError::file(key, "is not a supported key: use ECDSA P-256 or P-384, Ed25519, or RSA of 2048 to 4096 bits")
    })?;
    let pair = CertifiedKey::new(read_pem(cert, "certificate")?, private);
    let (_, leaf) =
        parse_x509_certificate(&pair.cert[0]).map_err(|error| TlsError::file(cert, error))?;
    tidewater_x509::check_key_pair(&pair).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => {
            TlsError::file(cert, format!("is not the certificate of {}", key.display()))
        }
        error => TlsError::file(cert, error),
    })?;
    // Not an error: after a power cut it may be this machine's clock that is wrong.
    let validity = leaf.validity();
    if !validity.is_valid() {
        warn!(file = %cert.display(), from = %validity.not_before, until = %validity.not_after, "this node's certificate is not valid now, so others will refuse it");
    }
    Ok(Arc::new(pair))
}

fn self_signed(
    hosts: &[String],
    years: u16,
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, TlsError> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let mut params = rcgen::CertificateParams::new(hosts)?;
    params.not_after = OffsetDateTime::now_utc() + Duration::days(365 * i64::from(years));
    let chain = vec![params.self_signed(&key)?.der().clone()];
    let private = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    Ok(Arc::new(CertifiedKey::from_der(chain, private, provider)?))
}

impl ResolvesServerCert for OwnCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.get())
    }
}

impl ResolvesClientCert for OwnCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.get())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
