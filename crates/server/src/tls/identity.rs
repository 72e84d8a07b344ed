//! The certificate that this node shows.

use std::sync::Arc;

use rustls::{
    SignatureScheme,
    client::ResolvesClientCert,
    crypto::CryptoProvider,
    pki_types::PrivateKeyDer,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use time::{Duration, OffsetDateTime};

use super::{TlsError, read_pem, reloading::Reloading};
use crate::config::{Identity, Url};

#[derive(Debug)]
pub struct OwnCertificate(Reloading<CertifiedKey>);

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
                    let private =
                        read_pem::<PrivateKeyDer>(&key, "unencrypted private key")?.remove(0);
                    CertifiedKey::from_der(read_pem(&cert, "certificate")?, private, &provider)
                        .map(Arc::new)
                        .map_err(|error| {
                            TlsError::file(
                                &cert,
                                format!("cannot be used with {}: {error}", key.display()),
                            )
                        })
                })
            }
            Identity::SelfSigned { years } => {
                let hosts: Vec<_> = urls.iter().map(|url| url.bare_host().to_owned()).collect();
                Reloading::new(Vec::new(), move || self_signed(&hosts, years, &provider))
            }
        };
        Ok(Arc::new(Self(key?)))
    }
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
