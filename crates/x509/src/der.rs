//! The small ASN.1 types that certificates are made of, within the limits that Go puts on them.

use std::borrow::Cow;

use asn1::{
    Asn1Read, ObjectIdentifier, Sequence, Set, SimpleAsn1Readable, Tlv, UtcTime,
    X509GeneralizedTime,
};

use crate::{Invalid, require};

const COMMON_NAME: &[u8] = &[0x55, 4, 3];

/// The contents of an object identifier, whose arcs may be of any size.
pub fn large_oid<'a>(element: Tlv<'a>) -> Result<&'a [u8], Invalid> {
    oid_with_arcs(element, |_| true)
}

/// The contents of an object identifier. Outside policies, Go takes arcs of up to 31 bits.
pub fn oid<'a>(element: Tlv<'a>) -> Result<&'a [u8], Invalid> {
    oid_with_arcs(element, |arc| (arc.len(), arc[0]) < (5, 0x88))
}

/// An arc is written in base 128 without leading zeros. All digits but its last have the top bit set.
fn oid_with_arcs<'a>(element: Tlv<'a>, fits: impl Fn(&[u8]) -> bool) -> Result<&'a [u8], Invalid> {
    let contents = element.data();
    let mut arcs = contents.split_inclusive(|&digit| digit < 0x80);
    require(
        element.tag() == ObjectIdentifier::TAG
            && matches!(contents, [.., 0..0x80])
            && arcs.all(|arc| arc[0] != 0x80 && fits(arc)),
        "an object identifier is malformed, or has an arc of over 31 bits",
    )?;
    Ok(contents)
}

/// The identifier octet of an element. No type in a certificate needs more than one.
pub fn tag(element: Tlv<'_>) -> Result<u8, Invalid> {
    (element.tag().as_u8()).ok_or_else(|| Invalid::new("an ASN.1 tag is too large"))
}

#[derive(Asn1Read)]
pub struct AlgorithmIdentifier<'a> {
    pub algorithm: Tlv<'a>,
    pub parameters: Option<Tlv<'a>>,
}

impl<'a> AlgorithmIdentifier<'a> {
    pub fn decode(element: Tlv<'a>) -> Result<Self, Invalid> {
        let identifier: Self = element.parse()?;
        oid(identifier.algorithm)?;
        identifier.parameters.map(tag).transpose()?;
        Ok(identifier)
    }
}

#[derive(Asn1Read)]
pub enum Time {
    Utc(UtcTime),
    Generalized(X509GeneralizedTime),
}

impl Time {
    pub fn unix_seconds(&self) -> Result<i64, Invalid> {
        let at = match self {
            Self::Utc(time) => time.as_datetime(),
            Self::Generalized(time) => time.as_datetime(),
        };
        time::Month::try_from(at.month())
            .and_then(|month| time::Date::from_calendar_date(at.year().into(), month, at.day()))
            .and_then(|date| date.with_hms(at.hour(), at.minute(), at.second()))
            .map(|moment| moment.assume_utc().unix_timestamp())
            .map_err(|error| Invalid::new(format!("a certificate's date is invalid: {error}")))
    }
}

#[derive(Asn1Read)]
struct Attribute<'a> {
    kind: Tlv<'a>,
    value: Tlv<'a>,
}

/// Checks every attribute of a distinguished name, and returns the last common name, as Go does.
/// The result is empty if there is none.
pub fn common_name<'a>(name: Tlv<'a>) -> Result<Cow<'a, str>, Invalid> {
    name.parse::<Sequence>()?.parse(|sets| {
        let mut common_name = Cow::default();
        while !sets.is_empty() {
            let set: Tlv = sets.read_element()?;
            // Parsing a `Set` would insist on the order that DER prescribes, which not every authority keeps.
            require(set.tag() == Set::TAG, "a subject or issuer is malformed")?;
            asn1::parse(set.data(), |attributes| {
                while let Some(Attribute { kind, value }) = attributes.read_element()? {
                    let value = text(value).ok_or_else(|| {
                        Invalid::new("a subject or issuer has an invalid or unsupported string")
                    })?;
                    if oid(kind)? == COMMON_NAME {
                        common_name = value;
                    }
                }
                Ok::<_, Invalid>(())
            })?;
        }
        Ok(common_name)
    })
}

fn text<'a>(string: Tlv<'a>) -> Option<Cow<'a, str>> {
    const UTF8: u8 = 12;
    const NUMERIC: u8 = 18;
    const PRINTABLE: u8 = 19;
    const T61: u8 = 20;
    const IA5: u8 = 22;
    const BMP: u8 = 30;
    let bytes = string.data();
    // The standard's PrintableString has no `*` or `&`, but authorities write both.
    let is_printable = |byte: &u8| byte.is_ascii_alphanumeric() || b" '()+,-./:=?*&".contains(byte);
    let is_valid = match string.tag().as_u8()? {
        UTF8 => true,
        NUMERIC => bytes.iter().all(|byte| matches!(byte, b'0'..=b'9' | b' ')),
        PRINTABLE => bytes.iter().all(is_printable),
        IA5 => bytes.is_ascii(),
        // In practice a T61String holds Latin-1.
        T61 => return Some(bytes.iter().copied().map(char::from).collect()),
        BMP => return ucs2(bytes).map(Cow::Owned),
        _ => false,
    };
    (str::from_utf8(bytes).ok().filter(|_| is_valid)).map(Cow::Borrowed)
}

fn ucs2(bytes: &[u8]) -> Option<String> {
    let (units, []) = bytes.strip_suffix(&[0, 0]).unwrap_or(bytes).as_chunks() else {
        return None;
    };
    let decode = |&unit| match u16::from_be_bytes(unit) {
        0xfdd0..=0xfdef | 0xfffe.. => None,
        point => char::from_u32(point.into()),
    };
    units.iter().map(decode).collect()
}
