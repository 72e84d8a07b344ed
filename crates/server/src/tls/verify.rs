//! Checks the other side's certificate, against authorities and revocations that may change.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use rustls::{
    CertificateError, DistinguishedName, Error,
    client::danger::{ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};
use tidewater_x509::{Certificate, Outline, Side, signature_checks};

use super::{
    TlsError,
    clock::OwnDates,
    reloading::Reloading,
    trust::{Authorities, Revocations, Trust},
};
use crate::config::{Identity, TlsConfig};

/// Judges the certificates of those who dial us and of those whom we dial, by the same rules.
#[derive(Debug)]
pub struct Verifier {
    /// `None` asks for no certificate, and trusts any server, as `--peer-auto-tls` must.
    authorities: Option<Arc<Reloading<Authorities>>>,
    /// Read apart from the authorities, so that a mistake in those does not hold up a revocation.
    revocations: Arc<Reloading<Revocations>>,
    own_dates: Arc<Reloading<Option<OwnDates>>>,
    allowed_common_names: Vec<String>,
    allowed_hostnames: Vec<String>,
}

impl Verifier {
    pub fn new(config: &TlsConfig) -> Result<Arc<Self>, TlsError> {
        let authorities = (config.trusted_ca_file.clone())
            .map(|ca| Reloading::new(vec![ca.clone()], move || Authorities::read(&ca)));
        let crl = config.crl_file.clone();
        let own = match &config.identity {
            Identity::Files { cert, .. } => Some(cert.clone()),
            Identity::SelfSigned { .. } => None,
        };
        Ok(Arc::new(Self {
            authorities: authorities.transpose()?,
            revocations: Reloading::new(Vec::from_iter(crl.clone()), move || {
                crl.as_deref().map_or(Ok(Arc::default()), Revocations::read)
            })?,
            own_dates: Reloading::new(Vec::from_iter(own.clone()), move || {
                Ok(Arc::new(own.as_deref().and_then(OwnDates::read)))
            })?,
            allowed_common_names: config.allowed_common_names.clone(),
            allowed_hostnames: config.allowed_hostnames.clone(),
        }))
    }

    /// When the authorities or revocations in use were read.
    pub fn changed_at(&self) -> Instant {
        let revocations = self.revocations.read_at();
        let authorities = self.authorities.as_deref().map(Reloading::read_at);
        authorities.map_or(revocations, |read_at| read_at.max(revocations))
    }

    /// Whether a chain that passed at its handshake would pass today's files. It is enough that
    /// it would have when it was new, so that a clock that jumps cuts nobody off.
    pub fn still_trusts(&self, chain: &[CertificateDer<'static>]) -> bool {
        let [leaf, intermediates @ ..] = chain else {
            return true;
        };
        let Ok(leaf) = &Certificate::parse(leaf) else {
            return false;
        };
        let verdict = self.with_trust(|trust| {
            let passes = |side, at| trust.verify(leaf, intermediates, side, at).is_ok();
            let when_new = trust.once_in_force(
                leaf,
                intermediates,
                UnixTime::since_unix_epoch(Default::default()),
            );
            [UnixTime::now(), when_new]
                .into_iter()
                .any(|at| passes(Side::Client, at) || passes(Side::Server, at))
        });
        verdict.unwrap_or(true)
    }

    fn verify(
        &self,
        leaf: &Certificate<'_>,
        intermediates: &[CertificateDer<'_>],
        side: Side,
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        let latest = (*self.own_dates.get()).map_or(now, |own| own.latest_true_time(now));
        let verdict = self.with_trust(|trust| {
            let at = match latest > now {
                true => trust.once_in_force(leaf, intermediates, now).min(latest),
                false => now,
            };
            trust.verify(leaf, intermediates, side, at)
        });
        verdict.ok_or(CertificateError::UnknownIssuer)??;
        match self.is_allowed(leaf) {
            true => Ok(()),
            false => Err(CertificateError::ApplicationVerificationFailure),
        }
    }

    fn with_trust<T>(&self, judge: impl FnOnce(Trust) -> T) -> Option<T> {
        Some(judge(Trust {
            authorities: &self.authorities.as_ref()?.get(),
            revocations: &self.revocations.get(),
        }))
    }

    fn is_allowed(&self, certificate: &Certificate<'_>) -> bool {
        let (names, hosts) = (&self.allowed_common_names, &self.allowed_hostnames);
        let is_named = |name: &String| certificate.common_name() == Some(name);
        (names.is_empty() || names.iter().any(is_named))
            && (hosts.is_empty() || hosts.iter().any(|host| certificate.is_valid_for(host)))
    }
}

/// When the first certificate of a chain that has just passed expires. Any that came with it and
/// had expired already were not needed.
pub(crate) fn first_expiry(chain: &[CertificateDer<'_>]) -> Option<SystemTime> {
    let now = SystemTime::now();
    let last_seconds = chain
        .iter()
        .flat_map(|der| Outline::parse(der)?.not_after());
    // A certificate is good to the end of its last second.
    let ends = last_seconds
        .map(|last| UNIX_EPOCH + Duration::from_secs((last + 1).try_into().unwrap_or(0)));
    let needed = ends.enumerate().filter(|&(at, end)| at == 0 || end > now);
    needed.map(|(_, end)| end).min()
}

impl ClientCertVerifier for Verifier {
    signature_checks!();

    fn offer_client_auth(&self) -> bool {
        self.authorities.is_some()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        (self.authorities.as_ref()).map_or(&[], |authorities| authorities.get().hints)
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(&Certificate::parse(leaf)?, intermediates, Side::Client, now)?;
        Ok(ClientCertVerified::assertion())
    }
}

impl ServerCertVerifier for Verifier {
    signature_checks!();

    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.authorities.is_some() {
            let leaf = Certificate::parse(leaf)?;
            self.verify(&leaf, intermediates, Side::Server, now)?;
            leaf.check_server_name(name)?;
        }
        Ok(ServerCertVerified::assertion())
    }
}

/// The subject's common name, which `--client-cert-auth` takes as a user name.
pub fn common_name(certificate: &CertificateDer<'_>) -> Option<String> {
    Some(Outline::parse(certificate).ok()?.common_name()?.into())
}

/// Whether the certificate names `address`, itself or through DNS.
pub async fn names_address(certificate: &CertificateDer<'_>, address: IpAddr) -> bool {
    let address = address.to_canonical();
    let Ok(certificate) = Certificate::parse(certificate) else {
        return false;
    };
    if certificate.is_valid_for(&address.to_string()) {
        return true;
    }
    // All at once: a name that is slow to fail must not hold up the one that matches.
    let hosts = Vec::from_iter(certificate.dns_names().iter().map(ToString::to_string));
    let (wildcards, hosts): (Vec<_>, Vec<_>) = hosts.iter().partition(|it| it.starts_with("*."));
    let resolves = async |host: &String| {
        let found = tidewater_dial::resolve(host).await;
        found.is_ok_and(|found| found.iter().any(|found| found.ip() == address))
    };
    let answers: FuturesUnordered<_> = hosts.into_iter().map(|it| resolves(it).boxed()).collect();
    if !wildcards.is_empty() {
        let covered = name_of(address).map(|name| {
            name.is_some_and(|name| wildcards.iter().any(|wildcard| covers(wildcard, &name)))
        });
        answers.push(covered.boxed());
    }
    answers.any(std::future::ready).await
}

/// Reverse DNS. Not on the runtime's blocking pool, which the end of a runtime waits for.
async fn name_of(address: IpAddr) -> Option<String> {
    let (sender, answer) = tokio::sync::oneshot::channel();
    let look_up = move || drop(sender.send(dns_lookup::lookup_addr(&address)));
    std::thread::Builder::new().spawn(look_up).ok()?;
    answer.await.ok()?.ok()
}

/// As in etcd, the star stands for any number of labels.
fn covers(wildcard: &str, name: &str) -> bool {
    let name = name.trim_end_matches('.').to_ascii_lowercase();
    name.ends_with(&wildcard[1..].to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_covers_the_names_below_it() {
        for name in ["a.store.example", "A.b.Store.example."] {
            assert!(covers("*.store.example", name), "{name}");
        }
        for name in ["store.example", "bookstore.example", "a.store.example.org"] {
            assert!(!covers("*.store.example", name), "{name}");
        }
    }
}
