//! Whether the certificate that opened a connection is still trusted.

use std::{io, time::Duration};

use rustls::pki_types::CertificateDer;
use tidewater_wire::NodeId;

use super::{Credentials, Lane, certificate_bar::CertificateBar};
use crate::{config::PeerTls, machine::Request};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The other end's certificates and their judges. A connection without any is always trusted.
pub struct CertificateTrust(Option<Judged>);

struct Judged {
    chain: Vec<CertificateDer<'static>>,
    member: NodeId,
    tls: PeerTls,
    bar: CertificateBar,
    lane: Lane,
}

impl CertificateTrust {
    /// `chain` is what the other end presented at the TLS handshake, and `member` who it says it is.
    pub fn new(
        chain: Option<&[CertificateDer<'static>]>,
        member: NodeId,
        own: &Credentials,
        lane: Lane,
    ) -> Self {
        Self(chain.zip(own.tls.as_ref()).map(|(chain, tls)| Judged {
            chain: chain.to_vec(),
            member,
            tls: tls.clone(),
            bar: own.bar.clone(),
            lane,
        }))
    }

    pub fn check(&self) -> io::Result<()> {
        let verdict = match &self.0 {
            None => Ok(()),
            Some(it) if (it.tls.still_trusts)(&it.chain) => {
                it.bar.check(&it.chain, it.member, it.lane, &it.tls)
            }
            Some(_) => Err("its certificate has been revoked, or its authority withdrawn"),
        };
        verdict.map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))
    }

    /// Whether the other end may have an answer to `request`.
    pub fn check_request(&self, request: &Request) -> Result<(), &'static str> {
        match &self.0 {
            Some(it) if !request.is_open_to_former_members() => {
                it.bar.check_for_data(&it.chain, it.member, &it.tls)
            }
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
