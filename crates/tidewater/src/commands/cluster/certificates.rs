//! Authorities and certificates in PEM, with P-256 keys, whose handshakes are cheap.

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    IsCa, Issuer, KeyPair, KeyUsagePurpose, SerialNumber,
};
use time::{Duration, OffsetDateTime};

use super::host::Host;

const AUTHORITY_LIFE: Duration = Duration::days(3650);
const CERTIFICATE_LIFE: Duration = Duration::days(365);
/// For machines whose clocks are behind.
const BACKDATING: Duration = Duration::hours(1);

pub struct Pair {
    pub key: String,
    pub certificate: String,
}

pub enum Purpose<'a> {
    Peer(&'a Host),
    /// It cannot be shown as a client's, so a member's name is no user.
    Server(&'a Host),
    User,
}

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pem: String,
}

pub fn new_key() -> anyhow::Result<String> {
    Ok(KeyPair::generate()?.serialize_pem())
}

pub fn authority(name: &str, key: &str) -> anyhow::Result<String> {
    let mut params = params(&format!("tidewater {name}"), Vec::new(), AUTHORITY_LIFE)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params.self_signed(&KeyPair::from_pem(key)?)?.pem())
}

impl Authority {
    pub fn new(pair: Pair) -> anyhow::Result<Self> {
        Ok(Self {
            issuer: Issuer::from_ca_cert_pem(&pair.certificate, KeyPair::from_pem(&pair.key)?)?,
            pem: pair.certificate,
        })
    }

    pub fn pem(&self) -> &str {
        &self.pem
    }

    pub fn issue(&self, name: &str, purpose: Purpose, key: &str) -> anyhow::Result<String> {
        let (hosts, usages) = match purpose {
            Purpose::Peer(host) => (host.names(), vec![ServerAuth, ClientAuth]),
            Purpose::Server(host) => (host.names(), vec![ServerAuth]),
            Purpose::User => (Vec::new(), vec![ClientAuth]),
        };
        let mut params = params(name, hosts, CERTIFICATE_LIFE)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = usages;
        params.use_authority_key_identifier_extension = true;
        Ok(params
            .signed_by(&KeyPair::from_pem(key)?, &self.issuer)?
            .pem())
    }
}

fn params(name: &str, hosts: Vec<String>, life: Duration) -> anyhow::Result<CertificateParams> {
    let (mut params, now) = (CertificateParams::new(hosts)?, OffsetDateTime::now_utc());
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (now - BACKDATING, now + life);
    // By default it follows from the key, which a renewed certificate keeps.
    params.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
    Ok(params)
}
