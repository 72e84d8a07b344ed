//! Whether the certificate that opened a connection is still trusted.

use std::{io, sync::Arc, time::Duration};

use rustls::pki_types::CertificateDer;

use crate::config::{PeerTls, TrustCheck};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The other end's certificates and their judge. A connection without any is always trusted.
pub struct CertificateTrust(Option<(Vec<CertificateDer<'static>>, Arc<TrustCheck>)>);

impl CertificateTrust {
    /// `chain` is what the other end presented at the TLS handshake.
    pub fn new(chain: Option<&[CertificateDer<'static>]>, tls: Option<&PeerTls>) -> Self {
        let judge = tls.map(|tls| tls.still_trusts.clone());
        Self(chain.map(<[_]>::to_vec).zip(judge))
    }

    pub fn check(&self) -> io::Result<()> {
        match &self.0 {
            Some((chain, still_trusts)) if !still_trusts(chain) => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "its certificate has been revoked, or its authority withdrawn",
            )),
            _ => Ok(()),
        }
    }

    /// Waits until the certificate is refused.
    pub async fn lost(&self) -> io::Error {
        if self.0.is_none() {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if let Err(error) = self.check() {
                return error;
            }
        }
    }
}
