//! Verifies X.509 certificates by the rules of Go's `crypto/x509`, which etcd uses.
//!
//! rustls's own verifier follows the rules of the public web, and refuses much of what company
//! authorities issue: critical policies, URI and email constraints, `anyExtendedKeyUsage`, and
//! leaves with `CA:TRUE`. This crate replaces it. The `asn1` crate decodes DER and aws-lc checks
//! signatures, so only the rules are written here.
//!
//! The invariant is that a chain that Go refuses is refused here too. `tests/go_oracle.rs` checks
//! it against Go's handshakes, and docs/security.md lists the few chains that only Go accepts.

#![expect(
    clippy::result_large_err,
    reason = "the derived decoders return `asn1::ParseError`"
)]

mod algorithm;
mod authorities;
mod certificate;
mod constraints;
mod der;
mod extensions;
mod handshake;
mod key;
mod names;
mod options;
mod path;
mod policy;
mod vouching;

use std::{fmt, sync::Arc};

pub use authorities::Authorities;
pub use certificate::{Certificate, Outline};
pub use handshake::{certified_key, check_key_pair, provider, signature_schemes};
pub use options::{Side, VerifyOptions};
use rustls::{CertificateError, OtherError};

/// Why a certificate is refused, where rustls has no error of its own for the reason.
#[derive(Clone)]
pub struct Invalid(String);

impl Invalid {
    fn new(reason: impl Into<String>) -> Self {
        Self(reason.into())
    }
}

fn require(condition: bool, reason: &str) -> Result<(), Invalid> {
    condition.then_some(()).ok_or_else(|| Invalid::new(reason))
}

impl fmt::Display for Invalid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// rustls prints this form in its own messages.
impl fmt::Debug for Invalid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Invalid {}

impl From<asn1::ParseError> for Invalid {
    fn from(error: asn1::ParseError) -> Self {
        Self(format!("a certificate is malformed: {error}"))
    }
}

impl From<Invalid> for CertificateError {
    fn from(error: Invalid) -> Self {
        Self::Other(OtherError(Arc::new(error)))
    }
}

impl From<Invalid> for rustls::Error {
    fn from(error: Invalid) -> Self {
        CertificateError::from(error).into()
    }
}
