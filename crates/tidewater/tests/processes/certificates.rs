//! A certificate authority for tests. It writes `<name>.pem` and `<name>.key` into one folder.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    IsCa, KeyIdMethod, KeyPair, RevokedCertParams, SerialNumber, date_time_ymd,
};
use tidewater_client::{Client, transport::TlsFiles};

use crate::support::TestCluster;

pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    dir: PathBuf,
}

impl Authority {
    pub fn new(dir: &Path, name: &str) -> Self {
        Self::of(dir, name, Self::params(name))
    }

    pub fn params(name: &str) -> CertificateParams {
        let mut params = named(name, &[]);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    }

    /// Signs whatever it is asked to, whether or not `params` allow that.
    pub fn of(dir: &Path, name: &str, params: CertificateParams) -> Self {
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        fs::write(dir.join(format!("{name}.pem")), issuer.pem()).unwrap();
        fs::write(
            dir.join(format!("{name}.key")),
            issuer.key().serialize_pem(),
        )
        .unwrap();
        Self {
            issuer,
            dir: dir.to_owned(),
        }
    }

    /// `name` is also the common name.
    pub fn issue(&self, name: &str, hosts: &[String]) {
        self.sign(name, &named(name, hosts));
    }

    pub fn issue_expired(&self, name: &str) {
        let mut params = named(name, &[]);
        params.not_after = date_time_ymd(2020, 1, 1);
        self.sign(name, &params);
    }

    pub fn sign(&self, name: &str, params: &CertificateParams) {
        let key = KeyPair::generate().unwrap();
        let certificate = params.signed_by(&key, &self.issuer).unwrap();
        fs::write(self.dir.join(format!("{name}.pem")), certificate.pem()).unwrap();
        fs::write(self.dir.join(format!("{name}.key")), key.serialize_pem()).unwrap();
    }

    /// Writes `revoked.pem`.
    pub fn revoke(&self, names: &[&str]) {
        fs::write(self.dir.join("revoked.pem"), self.list_of(names)).unwrap();
    }

    /// A revocation list, in PEM.
    pub fn list_of(&self, names: &[&str]) -> String {
        let revoked = |name: &&str| RevokedCertParams {
            serial_number: serial(name),
            revocation_time: date_time_ymd(2020, 1, 1),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(4000, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: names.iter().map(revoked).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.issuer).unwrap().pem().unwrap()
    }
}

pub fn named(name: &str, hosts: &[String]) -> CertificateParams {
    let mut params = CertificateParams::new(hosts).unwrap();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(serial(name));
    params
}

fn serial(name: &str) -> SerialNumber {
    SerialNumber::from_slice(name.as_bytes())
}

impl TestCluster {
    /// Issues a new authority, and certificates for node 0 and a client. From its next start the node
    /// admits only clients of that authority.
    pub fn require_certificates(&mut self) -> TlsFiles {
        let (dir, host) = (self.dir().to_owned(), self.client_address(0).ip());
        let authority = Authority::new(&dir, "ca");
        authority.issue("server", &[host.to_string()]);
        authority.issue("app", &[]);
        let flag = |name: &str, file: &str| format!("--{name}={}", dir.join(file).display()).into();
        *self.extra_flags_mut() = vec![
            flag("cert-file", "server.pem"),
            flag("key-file", "server.key"),
            flag("trusted-ca-file", "ca.pem"),
            "--client-cert-auth".into(),
        ];
        TlsFiles {
            ca: Some(dir.join("ca.pem")),
            identity: Some((dir.join("app.pem"), dir.join("app.key"))),
        }
    }

    pub fn client_with(&self, files: &TlsFiles) -> Client {
        let mut config = self.config();
        config.transport.tls = Some(files.load().unwrap());
        Client::new(config).unwrap()
    }
}
