//! Connects this crate to rustls, in place of each part of rustls that parses a certificate itself.

use std::sync::LazyLock;

use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, InconsistentKeys, PeerMisbehaved,
    SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms,
        aws_lc_rs::{default_provider, kx_group},
        verify_tls13_signature_with_raw_key,
    },
    pki_types::{
        CertificateDer, PrivateKeyDer, ServerName, SignatureVerificationAlgorithm, UnixTime, alg_id,
    },
    server::danger::{ClientCertVerified, ClientCertVerifier},
    sign::CertifiedKey,
};

use crate::{Authorities, Certificate, Outline, Side, VerifyOptions};

/// rustls's signature algorithms, for the types of key that Go knows.
static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
    let keys = [
        alg_id::ECDSA_P256,
        alg_id::ECDSA_P384,
        alg_id::ECDSA_P521,
        alg_id::ED25519,
        alg_id::RSA_ENCRYPTION,
    ];
    let is_known =
        |it: &&dyn SignatureVerificationAlgorithm| keys.contains(&it.public_key_alg_id());
    let defaults = default_provider().signature_verification_algorithms;
    let (mut all, mut mapping) = (defaults.all.to_vec(), defaults.mapping.to_vec());
    all.retain(is_known);
    mapping.retain(|(_, algorithms)| algorithms.iter().all(is_known));
    WebPkiSupportedAlgorithms {
        all: all.leak(),
        mapping: mapping.leak(),
    }
});

/// aws-lc, with Go's types of signing key and its hybrid key exchanges.
pub fn provider() -> CryptoProvider {
    let mut provider = default_provider();
    provider.signature_verification_algorithms = *ALGORITHMS;
    let hybrids = [kx_group::SECP256R1MLKEM768, kx_group::SECP384R1MLKEM1024];
    provider.kx_groups.extend(hybrids);
    provider
}

/// Pairs a chain with its private key. Unlike `CertifiedKey::from_der`, it takes any well-formed leaf.
pub fn certified_key(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    provider: &CryptoProvider,
) -> Result<CertifiedKey, Error> {
    let pair = CertifiedKey::new(chain, provider.key_provider.load_private_key(key)?);
    check_key_pair(&pair)?;
    Ok(pair)
}

/// Checks that the leaf is well-formed and is for the private key.
pub fn check_key_pair(pair: &CertifiedKey) -> Result<(), Error> {
    let leaf = Certificate::parse(pair.end_entity_cert()?)?;
    match pair.key.public_key() {
        Some(key) if *key == *leaf.key.der => Ok(()),
        _ => Err(InconsistentKeys::KeyMismatch.into()),
    }
}

/// The other end's proof that it has the certificate's private key.
impl Outline<'_> {
    pub fn verify_tls12_signature(
        &self,
        message: &[u8],
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let (_, algorithms) = (ALGORITHMS.mapping.iter())
            .find(|(scheme, _)| *scheme == signed.scheme)
            .ok_or(PeerMisbehaved::SignedHandshakeWithUnadvertisedSigScheme)?;
        self.key()?
            .verify(*algorithms, message, signed.signature())?;
        Ok(HandshakeSignatureValid::assertion())
    }

    pub fn verify_tls13_signature(
        &self,
        message: &[u8],
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = self.key()?;
        key.check_size()?;
        verify_tls13_signature_with_raw_key(message, &key.der.into(), signed, &ALGORITHMS)
    }
}

pub fn signature_schemes() -> Vec<SignatureScheme> {
    ALGORITHMS.supported_schemes()
}

/// Defines the methods on handshake signatures that both of rustls's verifier traits ask for.
#[macro_export]
macro_rules! signature_checks {
    () => {
        $crate::signature_checks!(verify_tls12_signature);
        $crate::signature_checks!(verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<rustls::SignatureScheme> {
            $crate::signature_schemes()
        }
    };
    ($method:ident) => {
        fn $method(
            &self,
            message: &[u8],
            certificate: &rustls::pki_types::CertificateDer<'_>,
            signed: &rustls::DigitallySignedStruct,
        ) -> Result<rustls::client::danger::HandshakeSignatureValid, rustls::Error> {
            $crate::Outline::parse(certificate)?.$method(message, signed)
        }
    };
}

fn without_revocations(side: Side, time: UnixTime) -> VerifyOptions<'static> {
    VerifyOptions {
        side,
        time,
        algorithms: ALGORITHMS.all,
        is_revoked: &|_| false,
    }
}

impl ServerCertVerifier for Authorities {
    signature_checks!();

    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let leaf = Certificate::parse(leaf)?;
        self.verify(
            &leaf,
            intermediates,
            &without_revocations(Side::Server, now),
        )?;
        leaf.check_server_name(name)?;
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Authorities {
    signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.hints()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let leaf = Certificate::parse(leaf)?;
        self.verify(
            &leaf,
            intermediates,
            &without_revocations(Side::Client, now),
        )?;
        Ok(ClientCertVerified::assertion())
    }
}
