//! Whether a chain of certificates leads to a trusted authority, by the rules that etcd has from Go.
//!
//! webpki checks the path. It takes an anchor for a bare name and key, so what the anchor's own
//! certificate says is checked here: its dates, and whether and how deeply it may sign.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    ops::RangeInclusive,
    path::Path,
    sync::Arc,
    time::Duration,
};

use rustls::{
    CertificateError, OtherError,
    pki_types::{CertificateDer, CertificateRevocationListDer, TrustAnchor, UnixTime},
};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath, anchor_from_trusted_cert};
use x509_parser::{
    certificate::X509Certificate,
    parse_x509_certificate, parse_x509_crl,
    x509::{X509Name, X509Version},
};

use super::{TlsError, read_pem, remembered};

/// The certificates of a `--trusted-ca-file`.
pub struct Authorities(Vec<Authority>);

struct Authority {
    certificate: CertificateDer<'static>,
    anchor: TrustAnchor<'static>,
    /// Seconds since 1970.
    valid: RangeInclusive<i64>,
    /// The most intermediates below it. `None` for a pinned certificate, which may sign nothing.
    depth: Option<u32>,
}

/// By serial number: the issuers that have revoked it, from every list in a file.
#[derive(Default)]
pub struct Revocations(HashMap<Vec<u8>, Vec<Arc<Name>>>);

/// A name's attributes, without their order, string types, case and spacing.
type Name = BTreeSet<(Vec<u8>, String)>;

/// Which end of a connection shows the certificate.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    Client,
    Server,
}

/// What a chain is judged by.
pub struct Trust<'a> {
    pub authorities: &'a Authorities,
    pub revocations: &'a Revocations,
}

impl Trust<'_> {
    pub fn verify(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        side: Side,
        at: UnixTime,
    ) -> Result<(), CertificateError> {
        if self.revocations.include(leaf) {
            return Err(CertificateError::Revoked);
        }
        let all = &self.authorities.0;
        if let Some(pinned) = all.iter().find(|known| known.certificate == *leaf) {
            return pinned.check_dates(at).map_err(explain);
        }
        let signers: Vec<_> = all.iter().filter(|known| known.depth.is_some()).collect();
        let anchors: Vec<_> = signers.iter().map(|known| known.anchor.clone()).collect();
        // A renewed authority may be listed beside its expired self.
        let check_path = |path: &VerifiedPath<'_>| {
            let tops = signers
                .iter()
                .filter(|known| known.anchor == *path.anchor());
            tops.map(|top| self.check_path(path, top, at))
                .reduce(Result::or)
                .expect("the anchor is one of them")
        };
        let usage = match side {
            Side::Client => KeyUsage::client_auth(),
            Side::Server => KeyUsage::server_auth(),
        };
        EndEntityCert::try_from(leaf)
            .map_err(explain)?
            .verify_for_usage(
                &remembered::ALGORITHMS,
                &anchors,
                intermediates,
                at,
                usage,
                None,
                Some(&check_path),
            )
            .map(drop)
            .map_err(explain)
    }

    /// The moment nearest to `now` at which all of these have come into force.
    pub fn once_in_force(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> UnixTime {
        let chain = intermediates.iter().chain([leaf]);
        let starts = chain.filter_map(|der| Some(*dates(&parse(der)?).start()));
        let authorities = self.authorities.0.iter().map(|known| *known.valid.start());
        let latest = starts.chain(authorities.min()).max().unwrap_or(0);
        now.max(unix_time(latest))
    }

    fn check_path(
        &self,
        path: &VerifiedPath<'_>,
        top: &Authority,
        at: UnixTime,
    ) -> Result<(), webpki::Error> {
        top.check_dates(at)?;
        let between: Vec<_> = path
            .intermediate_certificates()
            .map(|cert| cert.der())
            .collect();
        if top.depth.is_none_or(|depth| between.len() > depth as usize) {
            return Err(webpki::Error::PathLenConstraintViolated);
        }
        let mut signers = between.iter().chain([&top.certificate]);
        match signers.any(|signer| self.revocations.include(signer)) {
            true => Err(webpki::Error::CertRevoked),
            false => Ok(()),
        }
    }
}

impl Authorities {
    pub fn read(path: &Path) -> Result<Arc<Self>, TlsError> {
        let read = |certificate: CertificateDer<'static>| {
            let unusable = |error: &dyn std::fmt::Display| TlsError::file(path, error);
            let anchor =
                anchor_from_trusted_cert(&certificate).map_err(|error| unusable(&error))?;
            let (_, parsed) =
                parse_x509_certificate(&certificate).map_err(|error| unusable(&error))?;
            Ok(Authority {
                anchor: anchor.to_owned(),
                valid: dates(&parsed),
                depth: signing_depth(&parsed),
                certificate: certificate.clone(),
            })
        };
        let certificates = read_pem(path, "certificate")?.into_iter();
        Ok(Arc::new(Self(
            certificates.map(read).collect::<Result<_, TlsError>>()?,
        )))
    }
}

impl Authority {
    fn check_dates(&self, time: UnixTime) -> Result<(), webpki::Error> {
        let (not_before, not_after) =
            (unix_time(*self.valid.start()), unix_time(*self.valid.end()));
        if time < not_before {
            return Err(webpki::Error::CertNotValidYet { time, not_before });
        }
        if time > not_after {
            return Err(webpki::Error::CertExpired { time, not_after });
        }
        Ok(())
    }
}

impl Revocations {
    /// The operator vouches for the file, so a list counts whatever its scope, dates or signature.
    pub fn read(path: &Path) -> Result<Arc<Self>, TlsError> {
        let mut revoked = HashMap::<_, Vec<_>>::new();
        let bytes = fs::read(path).map_err(|error| TlsError::file(path, error))?;
        // etcd takes one list in DER.
        let lists = match parse_x509_crl(&bytes) {
            Ok(([], _)) => vec![CertificateRevocationListDer::from(bytes.clone())],
            _ => read_pem(path, "revocation list")?,
        };
        for der in lists {
            let (_, list) = parse_x509_crl(&der).map_err(|error| TlsError::file(path, error))?;
            let issuer = Arc::new(name(list.issuer()));
            for entry in list.iter_revoked_certificates() {
                let issuers = revoked.entry(entry.serial().to_bytes_be()).or_default();
                issuers.push(Arc::clone(&issuer));
            }
        }
        Ok(Arc::new(Self(revoked)))
    }

    fn include(&self, certificate: &CertificateDer<'_>) -> bool {
        !self.0.is_empty()
            && parse(certificate).is_none_or(|parsed| {
                let mut issuers = self
                    .0
                    .get(&parsed.serial.to_bytes_be())
                    .into_iter()
                    .flatten();
                issuers.any(|issuer| is_same(issuer, &name(parsed.issuer())))
            })
    }
}

/// Go writes a list's issuer without the attributes that it has no field for.
fn is_same(listed: &Name, whole: &Name) -> bool {
    // Under 2.5.4: common name, serial number, country, town, state, street, organisation, unit, postcode.
    let has_field = |(kind, _): &(Vec<u8>, _)| matches!(kind[..], [0x55, 4, 3 | 5..=11 | 17]);
    listed.is_subset(whole) && !whole.difference(listed).any(has_field)
}

fn name(name: &X509Name<'_>) -> Name {
    let attributes = name.iter_attributes().map(|attribute| {
        let value = attribute.attr_value();
        let text = match value.clone().bmpstring() {
            Ok(wide) => wide.string(),
            Err(_) => String::from_utf8_lossy(value.data).into_owned(),
        };
        let words = Vec::from_iter(text.split_whitespace().map(str::to_lowercase));
        (attribute.attr_type().as_bytes().to_vec(), words.join(" "))
    });
    attributes.collect()
}

fn signing_depth(certificate: &X509Certificate<'_>) -> Option<u32> {
    // Older versions have no extensions to say so with. Only a root's is taken for an authority.
    if certificate.version() != X509Version::V3 {
        return (name(certificate.subject()) == name(certificate.issuer())).then_some(u32::MAX);
    }
    let constraints = certificate.basic_constraints().ok()??.value;
    let usage = certificate.key_usage().ok()?;
    let signs = constraints.ca && usage.is_none_or(|usage| usage.value.key_cert_sign());
    signs.then(|| constraints.path_len_constraint.unwrap_or(u32::MAX))
}

fn parse<'a>(certificate: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    Some(parse_x509_certificate(certificate).ok()?.1)
}

fn dates(certificate: &X509Certificate<'_>) -> RangeInclusive<i64> {
    let validity = certificate.validity();
    validity.not_before.timestamp()..=validity.not_after.timestamp()
}

fn unix_time(seconds: i64) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(seconds.try_into().unwrap_or(0)))
}

/// Chooses the alert that the other end gets. An error about dates shows this machine's clock.
fn explain(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::UnknownIssuer => CertificateError::UnknownIssuer,
        webpki::Error::CertRevoked => CertificateError::Revoked,
        webpki::Error::CertExpired { time, not_after } => {
            CertificateError::ExpiredContext { time, not_after }
        }
        webpki::Error::CertNotValidYet { time, not_before } => {
            CertificateError::NotValidYetContext { time, not_before }
        }
        other => CertificateError::Other(OtherError(Arc::new(other))),
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, CertifiedIssuer, DnType, KeyPair};

    use super::*;

    #[test]
    fn a_list_does_not_speak_for_an_authority_with_a_longer_name() {
        let name = |kinds: &[u8]| {
            Name::from_iter(kinds.iter().map(|&it| (vec![0x55, 4, it], "acme".into())))
        };
        let (common_name, unit, title) = (3, 11, 12);
        assert!(!is_same(&name(&[common_name]), &name(&[common_name, unit])));
        assert!(is_same(&name(&[common_name]), &name(&[common_name, title])));
    }

    #[test]
    fn a_certificate_of_version_1_signs_only_if_it_is_a_root() {
        let named = |name: &str| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params
        };
        let key = || KeyPair::generate().unwrap();
        let root = CertifiedIssuer::self_signed(named("root"), key()).unwrap();
        let client = named("billing").signed_by(&key(), &root).unwrap();
        let depths = [root.der(), client.der()].map(|der| {
            let mut parsed = parse(der).unwrap();
            parsed.tbs_certificate.version = X509Version::V1;
            signing_depth(&parsed)
        });
        assert_eq!(depths, [Some(u32::MAX), None]);
    }
}
