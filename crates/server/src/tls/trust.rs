//! The files of trusted authorities and of revocations. `tidewater_x509` judges chains by them.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    path::Path,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustls::{
    CertificateError, DistinguishedName,
    pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime},
};
use tidewater_x509::{Certificate, Side, VerifyOptions};
use x509_parser::{parse_x509_certificate, parse_x509_crl, x509::X509Name};

use super::{TlsError, read_pem, remembered};

/// The certificates of a `--trusted-ca-file`.
pub struct Authorities {
    trusted: tidewater_x509::Authorities,
    /// When the oldest of them became valid, in seconds since 1970.
    earliest_start: Option<i64>,
    /// The issuers' names that a client is sent, to choose its certificate by.
    pub hints: &'static [DistinguishedName],
}

/// By serial number: the issuers that have revoked it, from every list in a file.
#[derive(Default)]
pub struct Revocations(HashMap<Vec<u8>, Vec<Arc<Name>>>);

/// A name's attributes, without their order, string types, case and spacing.
type Name = BTreeSet<(Vec<u8>, String)>;

/// What a chain is judged by.
pub struct Trust<'a> {
    pub authorities: &'a Authorities,
    pub revocations: &'a Revocations,
}

impl Trust<'_> {
    pub fn verify(
        &self,
        leaf: &Certificate<'_>,
        intermediates: &[CertificateDer<'_>],
        side: Side,
        at: UnixTime,
    ) -> Result<(), CertificateError> {
        let options = VerifyOptions {
            side,
            time: at,
            algorithms: &remembered::ALGORITHMS,
            is_revoked: &|certificate| self.revocations.include(certificate),
        };
        self.authorities
            .trusted
            .verify(leaf, intermediates, &options)
    }

    /// The moment nearest to `now` at which all of these have come into force.
    pub fn once_in_force(
        &self,
        leaf: &Certificate<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> UnixTime {
        let latest = starts(intermediates)
            .chain(self.authorities.earliest_start)
            .fold(*leaf.validity.start(), i64::max);
        let latest = Duration::from_secs(latest.try_into().unwrap_or(0));
        now.max(UnixTime::since_unix_epoch(latest))
    }
}

impl Authorities {
    pub fn read(path: &Path) -> Result<Arc<Self>, TlsError> {
        let certificates = read_pem(path, "certificate")?;
        let earliest_start = starts(&certificates).min();
        let trusted = tidewater_x509::Authorities::new(certificates)
            .map_err(|error| TlsError::file(path, error))?;
        let hints = intern(trusted.hints());
        Ok(Arc::new(Self {
            trusted,
            earliest_start,
            hints,
        }))
    }
}

/// rustls borrows the hints for as long as the verifier lives, so they must outlast a reload.
/// Each distinct list, of at most 4 KiB, is kept for good.
fn intern(hints: &[DistinguishedName]) -> &'static [DistinguishedName] {
    static LISTS: Mutex<Vec<&[DistinguishedName]>> = Mutex::new(Vec::new());
    let bytes =
        |list: &[DistinguishedName]| Vec::from_iter(list.iter().map(|it| it.as_ref().to_vec()));
    let mut lists = LISTS.lock();
    if let Some(known) = lists.iter().find(|list| bytes(list) == bytes(hints)) {
        return known;
    }
    let list = &*hints.to_vec().leak();
    lists.push(list);
    list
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

    fn include(&self, certificate: &[u8]) -> bool {
        !self.0.is_empty()
            && parse_x509_certificate(certificate)
                .ok()
                .is_none_or(|(_, parsed)| {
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

/// When each well-formed certificate becomes valid, in seconds since 1970.
fn starts(certificates: &[CertificateDer<'_>]) -> impl Iterator<Item = i64> {
    let parsed = certificates.iter().flat_map(|der| Certificate::parse(der));
    parsed.map(|certificate| *certificate.validity.start())
}

#[cfg(test)]
mod tests {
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
}
