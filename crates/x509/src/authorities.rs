//! The certificates that are trusted, by their subjects.

use std::{collections::HashMap, fmt};

use rustls::{DistinguishedName, pki_types::CertificateDer};

use crate::{Certificate, Invalid};

/// A longer list of issuers' names is not sent to clients, so a large bundle slows no handshake.
const MAX_HINT_BYTES: usize = 4096;

/// Trusted certificates. One that is no authority admits only itself.
#[derive(Default)]
pub struct Authorities {
    by_subject: HashMap<Vec<u8>, Vec<Trusted>>,
    hints: Vec<DistinguishedName>,
}

self_cell::self_cell!(
    /// A certificate that is parsed once, for all handshakes.
    struct Trusted {
        owner: CertificateDer<'static>,
        #[covariant]
        dependent: Certificate,
    }
);

impl Authorities {
    /// Fails if any certificate is malformed.
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, Invalid> {
        let mut authorities = Self::default();
        for (number, certificate) in (1..).zip(certificates) {
            (authorities.add(certificate))
                .map_err(|error| Invalid(format!("certificate {number}: {error}")))?;
        }
        Ok(authorities)
    }

    /// Leaves out malformed certificates, of which a system's bundle may have a few.
    pub fn from_well_formed(certificates: Vec<CertificateDer<'static>>) -> Self {
        let mut authorities = Self::default();
        for certificate in certificates {
            _ = authorities.add(certificate);
        }
        authorities
    }

    pub fn is_empty(&self) -> bool {
        self.by_subject.is_empty()
    }

    /// The issuers' names by which a client with several certificates chooses one.
    pub fn hints(&self) -> &[DistinguishedName] {
        let bytes: usize = self.hints.iter().map(|name| name.as_ref().len()).sum();
        if bytes <= MAX_HINT_BYTES {
            &self.hints
        } else {
            &[]
        }
    }

    fn add(&mut self, der: CertificateDer<'static>) -> Result<(), Invalid> {
        let trusted = Trusted::try_new(der, |der| Certificate::parse(der))?;
        let certificate = trusted.borrow_dependent();
        if self.contains(certificate) {
            return Ok(());
        }
        // A client whose own certificate is trusted looks for its issuer's name.
        for name in [certificate.subject, certificate.issuer].map(DistinguishedName::in_sequence) {
            if !self.hints.iter().any(|hint| hint.as_ref() == name.as_ref()) {
                self.hints.push(name);
            }
        }
        let namesakes = self.by_subject.entry(certificate.subject.to_vec());
        namesakes.or_default().push(trusted);
        Ok(())
    }

    pub(crate) fn named(&self, subject: &[u8]) -> impl Iterator<Item = &Certificate<'_>> {
        let namesakes = self.by_subject.get(subject).into_iter().flatten();
        namesakes.map(Trusted::borrow_dependent)
    }

    pub(crate) fn contains(&self, certificate: &Certificate<'_>) -> bool {
        (self.named(certificate.subject)).any(|trusted| trusted.der == certificate.der)
    }
}

impl fmt::Debug for Authorities {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Authorities").finish_non_exhaustive()
    }
}
