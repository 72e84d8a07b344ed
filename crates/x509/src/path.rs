//! Finds a valid path from a leaf, through the intermediates sent with it, to a trusted certificate.
//!
//! The search is depth first, and goes on after a path fails: an authority that was renewed or
//! cross-signed has several certificates, of which only one may be valid.

use std::{collections::HashMap, fmt};

use rustls::{
    CertificateError, DistinguishedName,
    pki_types::{CertificateDer, SignatureVerificationAlgorithm, UnixTime},
};

use crate::{
    Certificate, Invalid, policy,
    vouching::{Vouched, check_signature},
};

/// The most issuers that one search tries. Go has the same limit and tries them in the same
/// order, so no path is found here after Go has given up.
const MAX_ISSUERS_TRIED: usize = 100;

/// The most pairs of a name and a name constraint that one search compares.
const MAX_NAME_COMPARISONS: usize = 250_000;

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

    /// Checks everything about a chain but the leaf's host name.
    pub fn verify(
        &self,
        leaf: &Certificate<'_>,
        intermediates: &[CertificateDer<'_>],
        options: &VerifyOptions<'_>,
    ) -> Result<(), CertificateError> {
        let mut sent: Vec<Certificate> = Vec::new();
        for der in intermediates {
            if !sent.iter().any(|earlier| earlier.der == &**der) {
                sent.push(Certificate::parse(der)?);
            }
        }
        leaf.check_usable(options.time)?;
        let mut search = Search {
            trusted: self,
            sent: &sent,
            options,
            path: vec![leaf],
            vouched: None,
            issuers_tried: 0,
            name_comparisons: 0,
        };
        match self.contains(leaf) {
            true => search.check_whole_path()?,
            false => search.extend()?,
        }
        let is_used = |it: &Certificate| search.path.iter().any(|link| link.der == it.der);
        for unused in sent.iter().filter(|it| !is_used(it)) {
            unused.key.check_unused()?;
        }
        Ok(())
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

struct Search<'a> {
    trusted: &'a Authorities,
    sent: &'a [Certificate<'a>],
    options: &'a VerifyOptions<'a>,
    /// Starts with the leaf. Each certificate is signed by the next.
    path: Vec<&'a Certificate<'a>>,
    /// Worked out when a certificate of `sent` is first tried as an issuer.
    vouched: Option<Vouched<'a>>,
    issuers_tried: usize,
    name_comparisons: usize,
}

impl<'a> Search<'a> {
    /// Completes `path`, or leaves it as it was and returns the most telling error.
    fn extend(&mut self) -> Result<(), CertificateError> {
        let child = *self.path.last().expect("a path starts with its leaf");
        let mut failure = CertificateError::UnknownIssuer;
        let trusted = Vec::from_iter(self.trusted.named(child.issuer));
        let sent = Vec::from_iter(self.sent.iter().filter(|it| it.subject == child.issuer));
        for (mut issuers, is_trusted) in [(trusted, true), (sent, false)] {
            sort_by_key_id(&mut issuers, child.extensions.authority_key_id);
            for issuer in issuers {
                self.issuers_tried += 1;
                if self.issuers_tried > MAX_ISSUERS_TRIED {
                    return Err(self.path[0].refusal("has too many possible issuers"));
                }
                let Err(error) = self.try_issuer(child, issuer, is_trusted) else {
                    return Ok(());
                };
                if error != CertificateError::UnknownIssuer
                    && matches!(
                        failure,
                        CertificateError::UnknownIssuer | CertificateError::BadSignature
                    )
                {
                    failure = error;
                }
            }
        }
        Err(failure)
    }

    fn try_issuer(
        &mut self,
        child: &Certificate<'_>,
        issuer: &'a Certificate<'a>,
        is_trusted: bool,
    ) -> Result<(), CertificateError> {
        if self.would_loop(issuer) {
            return Err(CertificateError::UnknownIssuer);
        }
        if !is_trusted && !self.trusted.contains(issuer) {
            let vouch = || Vouched::new(self.trusted, self.sent, self.options);
            let vouched = self.vouched.get_or_insert_with(vouch);
            if !vouched.signed.iter().any(|(it, _)| it.der == issuer.der) {
                return Err(vouched.failure.clone());
            }
        }
        let mut checked = self.vouched.iter().flat_map(|it| &it.signed);
        if !checked.any(|(it, signer)| it.der == child.der && signer.der == issuer.der) {
            check_signature(child, issuer, self.options)?;
        }
        issuer.check_may_issue(is_trusted, self.path.len() - 1)?;
        issuer.check_usable(self.options.time)?;
        self.path.push(issuer);
        let outcome = match is_trusted {
            true => self.check_whole_path(),
            false => self.extend(),
        };
        outcome.inspect_err(|_| _ = self.path.pop())
    }

    /// Whether the path already has this authority: the same subject, key and alternative names.
    fn would_loop(&self, issuer: &Certificate<'_>) -> bool {
        let names = issuer.extensions.alt_names.der;
        // Go stops looking at a namesake that differs in having alternative names at all. It can
        // then go round a loop until it gives up, and this search must give up with it.
        (self.path.iter())
            .filter(|link| link.subject == issuer.subject && link.key.der == issuer.key.der)
            .map(|link| link.extensions.alt_names.der)
            .find(|&other| other == names || other.is_empty() != names.is_empty())
            == Some(names)
    }

    /// Checks the rules by which a certificate restricts all those below it.
    fn check_whole_path(&mut self) -> Result<(), CertificateError> {
        for (depth, certificate) in self.path.iter().enumerate() {
            if (self.options.is_revoked)(certificate.der) {
                return Err(CertificateError::Revoked);
            }
            if !certificate.extensions.allow(self.options.side) {
                return Err(certificate.refusal(match self.options.side {
                    Side::Client => "lacks the extended key usage clientAuth",
                    Side::Server => "lacks the extended key usage serverAuth",
                }));
            }
            let Some(constraints) = &certificate.extensions.name_constraints else {
                continue;
            };
            for names in self.path[..depth].iter().map(|it| &it.extensions.alt_names) {
                self.name_comparisons += names.count() * constraints.count();
                if self.name_comparisons > MAX_NAME_COMPARISONS {
                    return Err(
                        certificate.refusal("has too many name constraints for so many names")
                    );
                }
                if let Some(name) = constraints.find_violation(names) {
                    return Err(
                        certificate.refusal(&format!("has name constraints that forbid {name}"))
                    );
                }
            }
        }
        match policy::is_satisfied(&self.path) {
            true => Ok(()),
            false => Err(self.path[0].refusal("does not meet its issuers' policy constraints")),
        }
    }
}

/// Key identifiers only set the order: first those that match, then those where one is missing.
pub(crate) fn sort_by_key_id(issuers: &mut [&Certificate<'_>], wanted: &[u8]) {
    issuers.sort_by_key(|issuer| match issuer.extensions.subject_key_id {
        id if id == wanted => 0,
        id if id.is_empty() || wanted.is_empty() => 1,
        _ => 2,
    });
}
