//! Remembers which certificates' signatures are good, since each takes a fifth of a handshake to check.
//!
//! Only the arithmetic is spared. Dates, authorities and revocations are judged every time, and so
//! is the client's proof that it has the key.

use std::sync::LazyLock;

use aws_lc_rs::digest::{Context, SHA256, SHA256_OUTPUT_LEN};
use quick_cache::sync::Cache;
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};
use tidewater_x509::provider;

/// A fleet in which every instance has a certificate of its own fits, in about 10 MiB.
const SIGNATURES: usize = 131_072;

static GOOD: LazyLock<Cache<[u8; SHA256_OUTPUT_LEN], ()>> =
    LazyLock::new(|| Cache::new(SIGNATURES));

static ALL: LazyLock<Vec<Remembering>> = LazyLock::new(|| {
    let algorithms = provider().signature_verification_algorithms.all;
    algorithms.iter().copied().map(Remembering).collect()
});

/// Every algorithm that may sign a certificate.
pub static ALGORITHMS: LazyLock<Vec<&dyn SignatureVerificationAlgorithm>> =
    LazyLock::new(|| ALL.iter().map(|it| it as _).collect());

#[derive(Debug)]
struct Remembering(&'static dyn SignatureVerificationAlgorithm);

impl SignatureVerificationAlgorithm for Remembering {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let (key_kind, signature_kind) = (self.public_key_alg_id(), self.signature_alg_id());
        let mut digest = Context::new(&SHA256);
        for part in [
            &key_kind[..],
            &signature_kind[..],
            public_key,
            message,
            signature,
        ] {
            digest.update(&part.len().to_be_bytes());
            digest.update(part);
        }
        let digest = (digest.finish().as_ref().try_into()).expect("the length of a SHA-256");
        if GOOD.get(&digest).is_none() {
            self.0.verify_signature(public_key, message, signature)?;
            GOOD.insert(digest, ());
        }
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.0.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.0.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
    use rustls::pki_types::alg_id::{ECDSA_P256, ED25519};

    use super::*;

    fn for_key(kind: AlgorithmIdentifier) -> &'static Remembering {
        ALL.iter()
            .find(|it| it.public_key_alg_id() == kind)
            .unwrap()
    }

    #[test]
    fn a_good_signature_vouches_for_no_other_key_message_signature_or_algorithm() {
        let [signer, other] = [(); 2].map(|()| Ed25519KeyPair::generate().unwrap());
        let (key, signature) = (signer.public_key().as_ref(), signer.sign(b"text"));
        let signature = signature.as_ref();
        let passes = |key, text, signature| {
            for_key(ED25519)
                .verify_signature(key, text, signature)
                .is_ok()
        };
        let (forged, shifted) = (other.sign(b"text"), [b"t", signature].concat());
        for _ in 0..2 {
            assert!(passes(key, b"text", signature));
            assert!(!passes(other.public_key().as_ref(), b"text", signature));
            assert!(!passes(key, b"test", signature));
            assert!(!passes(key, b"text", forged.as_ref()));
            assert!(!passes(key, b"tex", &shifted));
            assert!(
                for_key(ECDSA_P256)
                    .verify_signature(key, b"text", signature)
                    .is_err()
            );
        }
    }
}
