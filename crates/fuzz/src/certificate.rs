//! X.509 certificates, which any client can send before it is known.

use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, UnixTime, alg_id,
};
use tidewater_x509::{Authorities, Certificate, Side, VerifyOptions};

use crate::Target;

/// The self-signed certificate with "every extension" from tests/go/cmd/certcases.
const SAMPLE: &[u8] = include_bytes!("../samples/certificate.der");

/// The input is accepted if it can be the leaf, the intermediate or the root of the sample chain.
pub const CERTIFICATE: Target = Target {
    name: "certificate",
    samples: || sample_chain().into(),
    run: |input| {
        (0..3).any(|depth| {
            let mut chain = sample_chain();
            chain[depth] = input.to_vec();
            verify(chain).is_some()
        })
    },
};

/// Three copies of the sample, renamed so that each is issued by the next.
fn sample_chain() -> [Vec<u8>; 3] {
    [b"ba", b"cb", b"cc"].map(|issuer_and_subject| {
        let mut der = SAMPLE.to_vec();
        for &initial in issuer_and_subject {
            let at = der.windows(7).position(|name| name == b"svc_app");
            der[at.expect("the sample has its name twice")] = initial;
        }
        der
    })
}

fn verify([leaf, intermediate, root]: [Vec<u8>; 3]) -> Option<()> {
    let leaf = Certificate::parse(&leaf).ok()?;
    let start = (*leaf.validity.start()).try_into().ok()?;
    let options = VerifyOptions {
        side: Side::Client,
        time: UnixTime::since_unix_epoch(std::time::Duration::from_secs(start)),
        algorithms: &[&AnySignature],
        is_revoked: &|_| false,
    };
    let authorities = Authorities::new(vec![root.into()]).ok()?;
    (authorities.verify(&leaf, &[intermediate.into()], &options)).ok()?;
    leaf.is_valid_for("node.corp.test").then_some(())
}

/// Lets a damaged certificate reach the rules that come after its signature.
#[derive(Debug)]
struct AnySignature;

impl SignatureVerificationAlgorithm for AnySignature {
    fn verify_signature(&self, _: &[u8], _: &[u8], _: &[u8]) -> Result<(), InvalidSignature> {
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_P256
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ECDSA_SHA256
    }
}
