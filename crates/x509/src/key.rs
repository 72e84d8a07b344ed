//! A certificate's public key, and signatures by it.

use asn1::{Asn1Read, BigUint, BitString, Tlv};
use aws_lc_rs::signature::{self, ParsedPublicKey};
use rustls::{
    CertificateError,
    pki_types::{SignatureVerificationAlgorithm, alg_id},
};

use crate::{Invalid, der::AlgorithmIdentifier, require};

const RSA: &[u8] = &[0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 1, 1, 1];
const ELLIPTIC_CURVE: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 2, 1];
const DSA: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x38, 4, 1];
const X25519: &[u8] = &[0x2b, 101, 110];
const ED25519: &[u8] = &[0x2b, 101, 112];
const UNCOMPRESSED_POINT: u8 = 4;

const UNSUPPORTED: &str = "a key or signature is not supported: use ECDSA P-256, P-384 or P-521, \
    Ed25519, or RSA of 2048 to 8192 bits, with SHA-256, SHA-384 or SHA-512";

pub struct PublicKey<'a> {
    /// The whole `SubjectPublicKeyInfo`.
    pub der: &'a [u8],
    /// The contents of its `AlgorithmIdentifier`.
    algorithm: &'a [u8],
    /// The object identifier in `algorithm`.
    kind: &'a [u8],
    bytes: &'a [u8],
    rsa_bits: Option<usize>,
}

#[derive(Asn1Read)]
struct SubjectPublicKeyInfo<'a> {
    algorithm: Tlv<'a>,
    key: BitString<'a>,
}

#[derive(Asn1Read)]
struct RsaPublicKey<'a> {
    modulus: BigUint<'a>,
    exponent: i32,
}

impl<'a> PublicKey<'a> {
    pub fn parse(element: Tlv<'a>) -> Result<Self, Invalid> {
        let info: SubjectPublicKeyInfo = element.parse()?;
        let identifier = AlgorithmIdentifier::decode(info.algorithm)?;
        let mut key = Self {
            der: element.full_data(),
            algorithm: info.algorithm.data(),
            kind: identifier.algorithm.data(),
            bytes: info.key.as_bytes(),
            rsa_bits: None,
        };
        let is_well_formed = match key.kind {
            RSA => {
                let RsaPublicKey { modulus, exponent } = asn1::parse_single(key.bytes)?;
                let modulus = modulus.as_bytes();
                let bits = 8 * modulus.len() - modulus[0].leading_zeros() as usize;
                key.rsa_bits = Some(bits);
                key.algorithm == &*alg_id::RSA_ENCRYPTION && bits > 0 && exponent > 0
            }
            ELLIPTIC_CURVE => key.bytes.first() == Some(&UNCOMPRESSED_POINT),
            ED25519 | X25519 => identifier.parameters.is_none() && key.bytes.len() == 32,
            _ => true,
        };
        require(
            is_well_formed && info.key.padding_bits() == 0,
            "a certificate's public key is malformed or compressed",
        )?;
        Ok(key)
    }

    /// Checks a signature with the first of `algorithms` that is for this type of key.
    pub fn verify<'b>(
        &self,
        algorithms: impl IntoIterator<Item = &'b &'static dyn SignatureVerificationAlgorithm>,
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), CertificateError> {
        self.check_size()?;
        (algorithms.into_iter())
            .find(|algorithm| *algorithm.public_key_alg_id() == *self.algorithm)
            .ok_or_else(|| Invalid::new(UNSUPPORTED))?
            .verify_signature(self.bytes, message, signature)
            .map_err(|_| CertificateError::BadSignature)
    }

    /// aws-lc would report an RSA key of the wrong size as a bad signature.
    pub fn check_size(&self) -> Result<(), Invalid> {
        let bytes = self.rsa_bits.map(|bits| bits.div_ceil(8));
        require(
            bytes.is_none_or(|bytes| (256..=1024).contains(&bytes)),
            UNSUPPORTED,
        )
    }

    /// Checks a key that verifies no signature in the handshake, as Go does for every key that it
    /// is sent. [`Self::parse`] leaves out the arithmetic, which a signature's check would repeat.
    pub fn check_unused(&self) -> Result<(), Invalid> {
        let curves = [
            (alg_id::ECDSA_P256, &signature::ECDSA_P256_SHA256_ASN1),
            (alg_id::ECDSA_P384, &signature::ECDSA_P384_SHA384_ASN1),
            (alg_id::ECDSA_P521, &signature::ECDSA_P521_SHA512_ASN1),
        ];
        let is_valid = match self.kind {
            ELLIPTIC_CURVE => curves.into_iter().any(|(id, curve)| {
                *id == *self.algorithm && ParsedPublicKey::new(curve, self.bytes).is_ok()
            }),
            DSA => false,
            _ => self.rsa_bits <= Some(8192),
        };
        require(is_valid, UNSUPPORTED)
    }
}
