//! What a chain that no trusted authority has signed can cost.

use std::sync::Mutex;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PublicKeyData,
};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, UnixTime, alg_id,
};
use tidewater_x509::{Authorities, Certificate, Side, VerifyOptions};

type Issuer = CertifiedIssuer<'static, KeyPair>;

/// P-256, with a list of the keys that it has used.
#[derive(Debug)]
struct Listing(Mutex<Vec<Vec<u8>>>);

impl SignatureVerificationAlgorithm for Listing {
    fn verify_signature(
        &self,
        key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
        self.0.lock().unwrap().push(key.into());
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key);
        key.verify(message, signature).or(Err(InvalidSignature))
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_P256
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_SHA256
    }
}

fn authority(name: &str, above: Option<&Issuer>) -> Issuer {
    let (mut params, key) = (
        CertificateParams::default(),
        KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
    );
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    match above {
        Some(above) => Issuer::signed_by(params, key, above).unwrap(),
        None => Issuer::self_signed(params, key).unwrap(),
    }
}

/// `length` authorities below `top`, each signed by the last.
fn line(top: &Issuer, length: usize) -> Vec<Issuer> {
    let mut all = Vec::new();
    for number in 0..length {
        all.push(authority(&number.to_string(), all.last().or(Some(top))));
    }
    all
}

/// Whether a leaf below the last of `sent` passes, and the key of each signature check.
fn verify(root: &Issuer, sent: &[Issuer]) -> (bool, Vec<Vec<u8>>) {
    let listing: &Listing = Box::leak(Box::new(Listing(Mutex::default())));
    let options = VerifyOptions {
        side: Side::Client,
        time: UnixTime::now(),
        algorithms: &[listing],
        is_revoked: &|_| false,
    };
    let leaf = authority("leaf", sent.last());
    let sent = Vec::from_iter(sent.iter().map(|it| it.der().clone()));
    let trusted = Authorities::new(vec![root.der().clone()]).unwrap();
    let verdict = trusted.verify(&Certificate::parse(leaf.der()).unwrap(), &sent, &options);
    (verdict.is_ok(), listing.0.lock().unwrap().clone())
}

#[test]
fn a_strangers_chain_gets_a_few_checks_and_none_with_its_own_keys() {
    let [root, forged] = [(); 2].map(|()| authority("root", None));
    let namesakes = Vec::from_iter((0..90).map(|_| authority("0", Some(&forged))));
    for (sent, checks) in [(line(&forged, 90), 1), (namesakes, 12)] {
        let (passes, keys) = verify(&root, &sent);
        assert!(!passes);
        assert_eq!(keys.len(), checks);
        assert!(keys.iter().all(|key| key == root.key().der_bytes()));
    }
}

#[test]
fn a_real_chain_gets_one_check_for_each_certificate() {
    let root = authority("root", None);
    let (passes, keys) = verify(&root, &line(&root, 10));
    assert_eq!((passes, keys.len()), (true, 11));
}
