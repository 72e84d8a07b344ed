//! The other spellings of signature algorithms, each of which rustls knows by only one.
//!
//! Older Java writes ECDSA with `NULL` parameters, and RFC 4055 lets RSA-PSS name its hash with or
//! without them.

use asn1::{Asn1Read, Null, ObjectIdentifier, Tlv, oid};
use rustls::pki_types::{AlgorithmIdentifier, alg_id};

const RSA_PSS: ObjectIdentifier = oid!(1, 2, 840, 113549, 1, 1, 10);
const MGF1: ObjectIdentifier = oid!(1, 2, 840, 113549, 1, 1, 8);
/// One more arc after each of these prefixes gives the hash's size.
const ECDSA_WITH_SHA2: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 4, 3];
const SHA2: &[u8] = &[0x60, 0x86, 0x48, 1, 101, 3, 4, 2];

#[derive(Asn1Read)]
struct WithoutParameters {
    id: ObjectIdentifier,
    _null: Option<Null>,
}

#[derive(Asn1Read)]
struct Pss {
    id: ObjectIdentifier,
    parameters: PssParameters,
}

#[derive(Asn1Read)]
struct PssParameters {
    #[explicit(0, required)]
    hash: WithoutParameters,
    #[explicit(1, required)]
    mask: MaskGeneration,
    #[explicit(2, required)]
    salt_bytes: u8,
    #[explicit(3)]
    trailer: Option<u8>,
}

#[derive(Asn1Read)]
struct MaskGeneration {
    id: ObjectIdentifier,
    hash: WithoutParameters,
}

/// The contents of a signature's `AlgorithmIdentifier`, as rustls spells them.
pub fn usual_spelling<'a>(identifier: Tlv<'a>) -> &'a [u8] {
    let known = ecdsa(identifier).or_else(|| rsa_pss(identifier));
    known.map_or(identifier.data(), |usual| usual)
}

fn ecdsa(identifier: Tlv<'_>) -> Option<&'static AlgorithmIdentifier> {
    let WithoutParameters { id, .. } = identifier.parse().ok()?;
    match id.as_der().strip_prefix(ECDSA_WITH_SHA2)? {
        [2] => Some(&alg_id::ECDSA_SHA256),
        [3] => Some(&alg_id::ECDSA_SHA384),
        [4] => Some(&alg_id::ECDSA_SHA512),
        _ => None,
    }
}

fn rsa_pss(identifier: Tlv<'_>) -> Option<&'static AlgorithmIdentifier> {
    let Pss { id, parameters } = identifier.parse().ok()?;
    let PssParameters {
        hash,
        mask,
        salt_bytes,
        trailer,
    } = parameters;
    if id != RSA_PSS || mask.id != MGF1 || mask.hash.id != hash.id || trailer.unwrap_or(1) != 1 {
        return None;
    }
    match (hash.id.as_der().strip_prefix(SHA2)?, salt_bytes) {
        ([1], 32) => Some(&alg_id::RSA_PSS_SHA256),
        ([2], 48) => Some(&alg_id::RSA_PSS_SHA384),
        ([3], 64) => Some(&alg_id::RSA_PSS_SHA512),
        _ => None,
    }
}
