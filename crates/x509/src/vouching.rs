//! A key that was sent checks no signature until the trusted certificates have vouched for it, from
//! the top down. So a stranger chooses none of the keys, and gets only a few checks.

use rustls::CertificateError;

use crate::{Authorities, Certificate, VerifyOptions, algorithm::usual_spelling};

/// The most certificates of a chain that may name a known issuer, and have no such issuer's signature.
const MAX_FORGERIES: usize = 12;

/// The certificates that were sent, and that a line of signatures leads to from a trusted one.
pub(crate) struct Vouched<'a> {
    /// Each with its signer.
    pub signed: Vec<(&'a Certificate<'a>, &'a Certificate<'a>)>,
    /// What may be wrong with the others.
    pub failure: CertificateError,
}

impl<'a> Vouched<'a> {
    pub fn new(
        trusted: &'a Authorities,
        sent: &'a [Certificate<'a>],
        options: &VerifyOptions<'_>,
    ) -> Self {
        let mut vouched = Self {
            signed: Vec::new(),
            failure: CertificateError::UnknownIssuer,
        };
        let mut waiting = Vec::from_iter(sent.iter().filter(|it| !trusted.contains(it)));
        let mut forgeries = Vec::new();
        // First the trusted certificates sign, and then each round's newcomers.
        let mut newcomers: Option<Vec<&Certificate>> = None;
        while newcomers.as_ref().is_none_or(|it| !it.is_empty()) {
            let before = vouched.signed.len();
            waiting.retain(|&child| {
                let mut issuers = match &newcomers {
                    None => Vec::from_iter(trusted.named(child.issuer)),
                    Some(all) => {
                        Vec::from_iter(all.iter().copied().filter(|it| it.subject == child.issuer))
                    }
                };
                sort_by_key_id(&mut issuers, child.extensions.authority_key_id);
                let is_known = forgeries.contains(&child.der);
                if issuers.is_empty() || !is_known && forgeries.len() >= MAX_FORGERIES {
                    return true;
                }
                for issuer in issuers {
                    match check_signature(child, issuer, options) {
                        Ok(()) => {
                            forgeries.retain(|der| *der != child.der);
                            vouched.signed.push((child, issuer));
                            return false;
                        }
                        Err(error) => vouched.failure = error,
                    }
                }
                forgeries.extend((!is_known).then_some(child.der));
                true
            });
            newcomers = Some(vouched.signed[before..].iter().map(|it| it.0).collect());
        }
        vouched
    }
}

pub(crate) fn check_signature(
    child: &Certificate<'_>,
    issuer: &Certificate<'_>,
    options: &VerifyOptions<'_>,
) -> Result<(), CertificateError> {
    if child.signature.padding_bits() != 0 {
        return Err(CertificateError::BadSignature);
    }
    let signed_with = usual_spelling(child.signature_algorithm);
    let algorithms = (options.algorithms.iter())
        .filter(|algorithm| *algorithm.signature_alg_id() == *signed_with);
    (issuer.key).verify(algorithms, child.signed, child.signature.as_bytes())
}

/// Key identifiers only set the order: first those that match, then those where one is missing.
pub(crate) fn sort_by_key_id(issuers: &mut [&Certificate<'_>], wanted: &[u8]) {
    issuers.sort_by_key(|issuer| match issuer.extensions.subject_key_id {
        id if id == wanted => 0,
        id if id.is_empty() || wanted.is_empty() => 1,
        _ => 2,
    });
}
