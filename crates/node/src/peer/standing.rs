//! Whether the certificate that opened a connection is still trusted.

use std::{io, sync::Arc, time::Duration};

use rustls::pki_types::CertificateDer;

use super::handshake::{Credentials, Stream};
use crate::config::TrustCheck;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The other end's certificates and their judge. A connection without any is always in good
/// standing.
pub struct Standing(Option<(Vec<CertificateDer<'static>>, Arc<TrustCheck>)>);

impl Standing {
    pub fn of(stream: &Stream, credentials: &Credentials) -> Self {
        let chain = match stream {
            Stream::Plain(_) => None,
            Stream::Tls(stream) => stream.get_ref().1.peer_certificates(),
        };
        let judge = credentials.tls.as_ref().map(|tls| tls.still_trusts.clone());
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
