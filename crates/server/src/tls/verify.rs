//! Checks the other side's certificate, against authorities and revocations that may change.

use std::{net::IpAddr, path::Path, sync::Arc};

use futures_util::{StreamExt, stream::FuturesUnordered};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ParsedCertificate, WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use super::{TlsError, read_pem, reloading::Reloading};
use crate::config::TlsConfig;

/// Judges the certificates of those who dial us and of those whom we dial.
#[derive(Debug)]
pub struct Verifier {
    /// `None` trusts any server, and is used only when the operator chose `--peer-auto-tls`.
    trust: Option<Reloading<Trust>>,
    allowed_common_names: Vec<String>,
    allowed_hostnames: Vec<String>,
    algorithms: WebPkiSupportedAlgorithms,
}

struct Trust {
    clients: Arc<dyn ClientCertVerifier>,
    servers: Arc<WebPkiServerVerifier>,
}

impl Verifier {
    pub fn new(config: &TlsConfig, provider: &Arc<CryptoProvider>) -> Result<Arc<Self>, TlsError> {
        let trust = config.trusted_ca_file.clone().map(|ca| {
            let (crl, provider) = (config.crl_file.clone(), Arc::clone(provider));
            let files = [ca.clone()].into_iter().chain(crl.clone()).collect();
            Reloading::new(files, move || Trust::read(&ca, crl.as_deref(), &provider))
        });
        Ok(Arc::new(Self {
            trust: trust.transpose()?,
            allowed_common_names: config.allowed_common_names.clone(),
            allowed_hostnames: config.allowed_hostnames.clone(),
            algorithms: provider.signature_verification_algorithms,
        }))
    }

    /// Whether a chain that passed at its handshake would pass today's files. Its dates are not
    /// judged again.
    pub fn still_trusts(&self, chain: &[CertificateDer<'static>]) -> bool {
        let (Some(trust), [leaf, intermediates @ ..]) = (&self.trust, chain) else {
            return true;
        };
        let verdict = trust
            .get()
            .clients
            .verify_client_cert(leaf, intermediates, UnixTime::now());
        !matches!(
            verdict,
            Err(Error::InvalidCertificate(
                CertificateError::Revoked | CertificateError::UnknownIssuer
            ))
        )
    }

    fn is_allowed(&self, certificate: &CertificateDer<'_>) -> bool {
        let (names, hosts) = (&self.allowed_common_names, &self.allowed_hostnames);
        let valid_for = |host: &String| {
            ServerName::try_from(&host[..]).is_ok_and(|host| is_valid_for(certificate, &host))
        };
        (names.is_empty() || common_name(certificate).is_some_and(|name| names.contains(&name)))
            && (hosts.is_empty() || hosts.iter().any(valid_for))
    }
}

impl Trust {
    fn read(
        ca: &Path,
        crl: Option<&Path>,
        provider: &Arc<CryptoProvider>,
    ) -> Result<Arc<Self>, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in read_pem(ca, "certificate")? {
            roots
                .add(certificate)
                .map_err(|error| TlsError::file(ca, error))?;
        }
        let roots = Arc::new(roots);
        let revoked = crl
            .map(|path| read_pem(path, "revocation list"))
            .transpose()?
            .unwrap_or_default();
        let unusable = |error| TlsError::file(crl.unwrap_or(ca), error);
        // A list speaks only for its own issuer; certificates of other trusted issuers still pass.
        let clients =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(provider))
                .with_crls(revoked.clone())
                .allow_unknown_revocation_status()
                .build()
                .map_err(unusable)?;
        let servers = WebPkiServerVerifier::builder_with_provider(roots, Arc::clone(provider))
            .with_crls(revoked)
            .allow_unknown_revocation_status()
            .build()
            .map_err(unusable)?;
        Ok(Arc::new(Self { clients, servers }))
    }
}

/// The methods that both of rustls's verifier traits ask for.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls12_signature(message, certificate, signed, &self.algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signed, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ClientCertVerifier for Verifier {
    signature_checks!();

    fn offer_client_auth(&self) -> bool {
        self.trust.is_some()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let trust = self
            .trust
            .as_ref()
            .ok_or(CertificateError::UnknownIssuer)?
            .get();
        let verified = trust.clients.verify_client_cert(leaf, intermediates, now)?;
        if !self.is_allowed(leaf) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(verified)
    }
}

impl ServerCertVerifier for Verifier {
    signature_checks!();

    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match &self.trust {
            Some(trust) => {
                trust
                    .get()
                    .servers
                    .verify_server_cert(leaf, intermediates, name, ocsp, now)
            }
            None => Ok(ServerCertVerified::assertion()),
        }
    }
}

/// The subject's common name, which `--client-cert-auth` takes as a user name.
pub fn common_name(certificate: &CertificateDer<'_>) -> Option<String> {
    let (_, parsed) = parse_x509_certificate(certificate).ok()?;
    // Go, and so etcd, takes the last of several.
    let name = parsed.subject().iter_common_name().last()?.as_str().ok()?;
    (!name.is_empty()).then(|| name.to_owned())
}

/// Whether the certificate names `address`, itself or through DNS.
pub async fn names_address(certificate: &CertificateDer<'_>, address: IpAddr) -> bool {
    let address = address.to_canonical();
    if is_valid_for(certificate, &address.into()) {
        return true;
    }
    let Ok((_, parsed)) = parse_x509_certificate(certificate) else {
        return false;
    };
    let Ok(Some(names)) = parsed.subject_alternative_name() else {
        return false;
    };
    // All at once: a name that is slow to fail must not hold up the one that matches.
    let look_up = |name: &GeneralName| match name {
        GeneralName::DNSName(host) => Some((*host).to_owned()),
        _ => None,
    };
    let hosts: Vec<String> = names
        .value
        .general_names
        .iter()
        .filter_map(look_up)
        .collect();
    let mut answers: FuturesUnordered<_> = hosts
        .iter()
        .map(|host| tidewater_dial::resolve(host))
        .collect();
    while let Some(found) = answers.next().await {
        if found.is_ok_and(|found| found.iter().any(|found| found.ip() == address)) {
            return true;
        }
    }
    false
}

fn is_valid_for(certificate: &CertificateDer<'_>, host: &ServerName<'_>) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| verify_server_name(&parsed, host).is_ok())
}
