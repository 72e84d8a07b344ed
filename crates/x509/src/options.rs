//! What a chain is verified for, and with what.

use rustls::pki_types::{SignatureVerificationAlgorithm, UnixTime};

/// Which end of a connection shows the certificate.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    Client,
    Server,
}

pub struct VerifyOptions<'a> {
    pub side: Side,
    pub time: UnixTime,
    /// The algorithms that may sign a certificate: those of [`crate::provider`], or wrappers of them.
    pub algorithms: &'a [&'static dyn SignatureVerificationAlgorithm],
    /// Is asked about each certificate of a path, in DER, including the trusted one.
    pub is_revoked: &'a dyn Fn(&[u8]) -> bool,
}
