//! One certificate: its structure (RFC 5280, section 4.1), and the checks that need no other.

use std::{borrow::Cow, ops::RangeInclusive, time::Duration};

use asn1::{Asn1Read, BigInt, BitString, Sequence, Tlv};
use rustls::{
    CertificateError,
    pki_types::{ServerName, UnixTime},
};

use crate::{
    Invalid,
    der::{self, AlgorithmIdentifier, Time},
    extensions::Extensions,
    key::PublicKey,
    require,
};

/// A well-formed certificate. Whether to trust it is for [`crate::Authorities`] to say.
pub struct Certificate<'a> {
    pub(crate) der: &'a [u8],
    /// The bytes that the issuer signed.
    pub(crate) signed: &'a [u8],
    pub(crate) signature_algorithm: Tlv<'a>,
    pub(crate) signature: BitString<'a>,
    pub(crate) issuer: &'a [u8],
    pub(crate) subject: &'a [u8],
    pub(crate) key: PublicKey<'a>,
    pub(crate) extensions: Extensions<'a>,
    is_version_3: bool,
    common_name: Cow<'a, str>,
    /// In seconds since 1970.
    pub validity: RangeInclusive<i64>,
}

#[derive(Asn1Read)]
struct Signed<'a> {
    tbs: Tlv<'a>,
    algorithm: Tlv<'a>,
    signature: BitString<'a>,
}

#[derive(Asn1Read)]
struct TbsCertificate<'a> {
    /// Counts from 0.
    #[explicit(0)]
    version: Option<u8>,
    serial: BigInt<'a>,
    algorithm: Tlv<'a>,
    issuer: Tlv<'a>,
    validity: Validity,
    subject: Tlv<'a>,
    key: Tlv<'a>,
    #[implicit(1)]
    _issuer_unique_id: Option<BitString<'a>>,
    #[implicit(2)]
    _subject_unique_id: Option<BitString<'a>>,
    #[explicit(3)]
    extensions: Option<Sequence<'a>>,
}

#[derive(Asn1Read)]
struct Validity {
    not_before: Time,
    not_after: Time,
}

/// A certificate's outer structure, without its names and extensions decoded or checked. It is
/// for reading one field of a certificate that is verified elsewhere, at a fraction of the cost.
pub struct Outline<'a> {
    signed: Signed<'a>,
    tbs: TbsCertificate<'a>,
}

impl<'a> Outline<'a> {
    pub fn parse(der: &'a [u8]) -> Result<Self, Invalid> {
        let signed: Signed = asn1::parse_single(der)?;
        Ok(Self {
            tbs: signed.tbs.parse()?,
            signed,
        })
    }

    /// See [`Certificate::common_name`].
    pub fn common_name(&self) -> Option<Cow<'a, str>> {
        der::common_name(self.tbs.subject)
            .ok()
            .filter(|name| !name.is_empty())
    }

    /// The last second of validity, counted from 1970.
    pub fn not_after(&self) -> Result<i64, Invalid> {
        self.tbs.validity.not_after.unix_seconds()
    }

    pub(crate) fn key(&self) -> Result<PublicKey<'a>, Invalid> {
        PublicKey::parse(self.tbs.key)
    }
}

impl<'a> Certificate<'a> {
    pub fn parse(der: &'a [u8]) -> Result<Self, Invalid> {
        let Outline { signed, tbs } = Outline::parse(der)?;
        require(tbs.version <= Some(2), "the X.509 version is unknown")?;
        require(
            !tbs.serial.is_negative(),
            "a certificate's serial number is negative",
        )?;
        AlgorithmIdentifier::decode(tbs.algorithm)?;
        require(
            tbs.algorithm.full_data() == signed.algorithm.full_data(),
            "a certificate names two signature algorithms",
        )?;
        der::common_name(tbs.issuer)?;
        let is_version_3 = tbs.version == Some(2);
        // Go ignores these extensions, and with them any restriction that they state.
        require(
            is_version_3 || tbs.extensions.is_none(),
            "a certificate has extensions, but is not X.509 version 3",
        )?;
        let extensions = tbs.extensions.map(Extensions::parse).transpose()?;
        let dates = tbs.validity;
        Ok(Self {
            der,
            signed: signed.tbs.full_data(),
            signature_algorithm: tbs.algorithm,
            signature: signed.signature,
            issuer: tbs.issuer.data(),
            subject: tbs.subject.data(),
            key: PublicKey::parse(tbs.key)?,
            extensions: extensions.unwrap_or_default(),
            is_version_3,
            common_name: der::common_name(tbs.subject)?,
            validity: dates.not_before.unix_seconds()?..=dates.not_after.unix_seconds()?,
        })
    }

    /// The subject's common name, or the last of several.
    pub fn common_name(&self) -> Option<&str> {
        Some(&*self.common_name).filter(|name| !name.is_empty())
    }

    /// The DNS names in `subjectAltName`.
    pub fn dns_names(&self) -> &[&'a str] {
        &self.extensions.alt_names.dns
    }

    /// Whether `subjectAltName` covers a DNS name or IP address. The common name does not count.
    pub fn is_valid_for(&self, host: &str) -> bool {
        self.extensions.alt_names.cover(host)
    }

    /// Like [`Self::is_valid_for`], with an error that lists the certificate's names.
    pub fn check_server_name(&self, name: &ServerName<'_>) -> Result<(), CertificateError> {
        if self.is_valid_for(&name.to_str()) {
            return Ok(());
        }
        let names = &self.extensions.alt_names;
        let hosts = names.dns.iter().map(|name| format!("{name:?}"));
        let addresses = names.addresses.iter().map(ToString::to_string);
        Err(CertificateError::NotValidForNameContext {
            expected: name.to_owned(),
            presented: hosts.chain(addresses).collect(),
        })
    }

    pub(crate) fn is_self_issued(&self) -> bool {
        self.issuer == self.subject
    }

    /// Checks the dates, and that every critical extension is understood.
    pub(crate) fn check_usable(&self, time: UnixTime) -> Result<(), CertificateError> {
        if let Some(id) = &self.extensions.unhandled_critical {
            let problem = format!("has a critical extension, {id}, that is not understood");
            return Err(self.refusal(&problem));
        }
        let unix_time = |seconds: i64| {
            UnixTime::since_unix_epoch(Duration::from_secs(seconds.try_into().unwrap_or(0)))
        };
        let (start, end) = self.validity.clone().into_inner();
        match time.as_secs().cast_signed() {
            now if now < start => Err(CertificateError::NotValidYetContext {
                time,
                not_before: unix_time(start),
            }),
            now if now > end => Err(CertificateError::ExpiredContext {
                time,
                not_after: unix_time(end),
            }),
            _ => Ok(()),
        }
    }

    /// Checks that this certificate may be an issuer with so many intermediates below it.
    pub(crate) fn check_may_issue(
        &self,
        is_trusted: bool,
        intermediates_below: usize,
    ) -> Result<(), CertificateError> {
        // Older versions cannot say whether they are authorities. Go takes every trusted one for
        // an authority, which would let a pinned client issue certificates for other users.
        let is_old_root = is_trusted && !self.is_version_3 && self.is_self_issued();
        if !(self.extensions.is_ca || is_old_root) || self.extensions.forbids_issuing {
            return Err(self.refusal("may not sign certificates"));
        }
        match self.extensions.max_path_length {
            Some(most) if intermediates_below > most => {
                Err(self.refusal("has more intermediates below it than its path length allows"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn refusal(&self, problem: &str) -> CertificateError {
        Invalid(format!("certificate {:?} {problem}", self.common_name)).into()
    }
}
