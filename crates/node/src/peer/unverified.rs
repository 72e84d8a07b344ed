//! Calls a node that this one does not trust, to tell it something that is no secret.

use std::sync::Arc;

use rustls::{
    ClientConfig,
    client::danger::{ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use tidewater_x509::signature_checks;

use crate::PeerTls;

impl PeerTls {
    /// Shows the same certificate, and takes any from the callee. Believe nothing that it answers.
    pub(crate) fn unverified(&self) -> Self {
        let mut client = ClientConfig::clone(&self.client);
        (client.dangerous()).set_certificate_verifier(Arc::new(AnyCertificate));
        Self {
            client: Arc::new(client),
            ..self.clone()
        }
    }
}

#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    signature_checks!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }
}
