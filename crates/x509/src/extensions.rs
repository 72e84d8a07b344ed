//! A certificate's extensions (RFC 5280, section 4.2).
//!
//! Revocation and issuer URLs are never fetched. They are decoded only because Go refuses a
//! certificate in which they are malformed.

use asn1::{Asn1Read, BitString, ObjectIdentifier, Sequence, SequenceOf, Tlv, parse_single};

use crate::{
    Invalid, Side, constraints::NameConstraints, der, names::AltNames, policy::Policies, require,
};

const SUBJECT_KEY_ID: &[u8] = &[0x55, 29, 14];
const KEY_USAGE: &[u8] = &[0x55, 29, 15];
const SUBJECT_ALT_NAME: &[u8] = &[0x55, 29, 17];
const BASIC_CONSTRAINTS: &[u8] = &[0x55, 29, 19];
const NAME_CONSTRAINTS: &[u8] = &[0x55, 29, 30];
const CRL_DISTRIBUTION_POINTS: &[u8] = &[0x55, 29, 31];
const CERTIFICATE_POLICIES: &[u8] = &[0x55, 29, 32];
const POLICY_MAPPINGS: &[u8] = &[0x55, 29, 33];
const AUTHORITY_KEY_ID: &[u8] = &[0x55, 29, 35];
const POLICY_CONSTRAINTS: &[u8] = &[0x55, 29, 36];
const EXTENDED_KEY_USAGE: &[u8] = &[0x55, 29, 37];
const INHIBIT_ANY_POLICY: &[u8] = &[0x55, 29, 54];
const AUTHORITY_INFO_ACCESS: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 1, 1];

const ANY_USAGE: &[u8] = &[0x55, 29, 37, 0];
const SERVER_AUTH: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 1];
const CLIENT_AUTH: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 2];

const KEY_USAGE_BITS: usize = 9;
const KEY_CERT_SIGN_BIT: usize = 5;

#[derive(Default)]
pub struct Extensions<'a> {
    pub is_ca: bool,
    pub max_path_length: Option<usize>,
    /// Whether `keyUsage` lists uses, and `keyCertSign` is not among them.
    pub forbids_issuing: bool,
    pub alt_names: AltNames<'a>,
    pub name_constraints: Option<Box<NameConstraints<'a>>>,
    pub policies: Policies<'a>,
    /// Empty if absent, as is `authority_key_id`.
    pub subject_key_id: &'a [u8],
    pub authority_key_id: &'a [u8],
    /// A critical extension that is not understood, or only in part.
    pub unhandled_critical: Option<ObjectIdentifier>,
    extended_usages: Vec<&'a [u8]>,
}

/// DER leaves out a boolean that is false, but some authorities write it, here and in
/// `BasicConstraints`. So neither field is declared with a default.
#[derive(Asn1Read)]
struct Extension<'a> {
    id: Tlv<'a>,
    critical: Option<bool>,
    value: &'a [u8],
}

#[derive(Asn1Read)]
struct BasicConstraints {
    ca: Option<bool>,
    path_length: Option<i64>,
}

#[derive(Asn1Read)]
struct AuthorityKeyIdentifier<'a> {
    #[implicit(0)]
    key_id: Option<&'a [u8]>,
    #[implicit(1)]
    _issuer: Option<Sequence<'a>>,
    #[implicit(2)]
    _serial: Option<&'a [u8]>,
}

#[derive(Asn1Read)]
struct DistributionPoint<'a> {
    #[implicit(0)]
    name: Option<DistributionPointName<'a>>,
    #[implicit(1)]
    _reasons: Option<&'a [u8]>,
    #[implicit(2)]
    _issuer: Option<Sequence<'a>>,
}

/// Go refuses the standard's other choice, a name relative to the issuer.
#[derive(Asn1Read)]
struct DistributionPointName<'a> {
    #[implicit(0, required)]
    full_name: SequenceOf<'a, Tlv<'a>>,
}

#[derive(Asn1Read)]
struct AccessDescription<'a> {
    method: Tlv<'a>,
    _location: Tlv<'a>,
}

impl<'a> Extensions<'a> {
    pub fn parse(list: Sequence<'a>) -> Result<Self, Invalid> {
        list.parse(|list| {
            let (mut extensions, mut ids) = (Self::default(), Vec::with_capacity(16));
            while let Some(extension) = list.read_element::<Option<Extension>>()? {
                let (id, is_critical) = (der::oid(extension.id)?, extension.critical == Some(true));
                let dotted = || extension.id.parse::<ObjectIdentifier>();
                match extensions.add(id, is_critical, extension.value) {
                    Ok(false) if is_critical => extensions.unhandled_critical = Some(dotted()?),
                    Ok(_) => {}
                    Err(error) => {
                        return Err(Invalid(format!("{error}, in extension {}", dotted()?)));
                    }
                }
                ids.push(id);
            }
            ids.sort_unstable();
            require(
                ids.is_sorted_by(|earlier, later| earlier < later),
                "a certificate has the same extension twice",
            )?;
            Ok(extensions)
        })
    }

    /// Whether `extendedKeyUsage` allows this end of a TLS connection.
    pub fn allow(&self, side: Side) -> bool {
        let wanted = match side {
            Side::Client => CLIENT_AUTH,
            Side::Server => SERVER_AUTH,
        };
        let usages = &self.extended_usages;
        usages.is_empty() || usages.contains(&wanted) || usages.contains(&ANY_USAGE)
    }

    /// Returns whether the whole extension was understood.
    fn add(&mut self, id: &[u8], is_critical: bool, value: &'a [u8]) -> Result<bool, Invalid> {
        match id {
            SUBJECT_KEY_ID | AUTHORITY_KEY_ID | AUTHORITY_INFO_ACCESS if is_critical => {
                return Err(Invalid::new("the critical flag is not allowed"));
            }
            SUBJECT_KEY_ID => self.subject_key_id = parse_single(value)?,
            AUTHORITY_KEY_ID => {
                let identifier: AuthorityKeyIdentifier = parse_single(value)?;
                self.authority_key_id = identifier.key_id.unwrap_or_default();
            }
            KEY_USAGE => {
                let usage: BitString = parse_single(value)?;
                self.forbids_issuing = !usage.has_bit_set(KEY_CERT_SIGN_BIT)
                    && (0..KEY_USAGE_BITS).any(|bit| usage.has_bit_set(bit));
            }
            BASIC_CONSTRAINTS => {
                let BasicConstraints { ca, path_length } = parse_single(value)?;
                self.is_ca = ca == Some(true);
                self.max_path_length = (path_length.map(usize::try_from).transpose())
                    .map_err(|_| Invalid::new("the path length is out of range"))?;
            }
            EXTENDED_KEY_USAGE => {
                let usages: SequenceOf<Tlv> = parse_single(value)?;
                self.extended_usages = usages.map(der::oid).collect::<Result<_, _>>()?;
            }
            SUBJECT_ALT_NAME => {
                self.alt_names = AltNames::parse(value)?;
                return Ok(self.alt_names.count() > 0);
            }
            NAME_CONSTRAINTS => {
                let constraints = NameConstraints::parse(value)?;
                let is_understood = constraints.are_understood();
                self.name_constraints = Some(Box::new(constraints));
                return Ok(is_understood);
            }
            CERTIFICATE_POLICIES => self.policies.read_asserted(value)?,
            POLICY_MAPPINGS => self.policies.read_mappings(value)?,
            POLICY_CONSTRAINTS => self.policies.constraints = parse_single(value)?,
            INHIBIT_ANY_POLICY => self.policies.inhibit_any = Some(parse_single(value)?),
            CRL_DISTRIBUTION_POINTS => {
                let points: SequenceOf<DistributionPoint> = parse_single(value)?;
                for name in points
                    .flat_map(|point| point.name)
                    .flat_map(|name| name.full_name)
                {
                    der::tag(name)?;
                }
            }
            AUTHORITY_INFO_ACCESS => {
                for access in parse_single::<SequenceOf<AccessDescription>>(value)? {
                    der::oid(access.method)?;
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}
