//! Finds a valid path from a leaf, through the intermediates sent with it, to a trusted certificate.
//!
//! The search is depth first, and goes on after a path fails: an authority that was renewed or
//! cross-signed has several certificates, of which only one may be valid.

use rustls::{CertificateError, pki_types::CertificateDer};

use crate::{
    Authorities, Certificate, Side, VerifyOptions, policy,
    vouching::{Vouched, check_signature, sort_by_key_id},
};

/// The most issuers that one search tries. Go has the same limit and tries them in the same
/// order, so no path is found here after Go has given up.
const MAX_ISSUERS_TRIED: usize = 100;

/// The most pairs of a name and a name constraint that one search compares.
const MAX_NAME_COMPARISONS: usize = 250_000;

impl Authorities {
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
