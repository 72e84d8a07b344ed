//! The names in `subjectAltName`: their syntax, and which hosts they cover.

use std::net::{IpAddr, Ipv6Addr};

use asn1::{SequenceOf, Tlv};

use crate::{Invalid, der};

pub enum GeneralName<'a> {
    Email(&'a str),
    Dns(&'a str),
    Uri(&'a str),
    /// An address. In a name constraint, a mask follows it.
    Ip(&'a [u8]),
    Other,
}

impl<'a> GeneralName<'a> {
    pub fn parse(element: Tlv<'a>) -> Result<Self, Invalid> {
        let ascii = || {
            let text = str::from_utf8(element.data()).ok();
            (text.filter(|text| text.is_ascii())).ok_or_else(|| Invalid::new("a name is not ASCII"))
        };
        Ok(match der::tag(element)? {
            0x81 => Self::Email(ascii()?),
            0x82 => Self::Dns(ascii()?),
            0x86 => Self::Uri(ascii()?),
            0x87 => Self::Ip(element.data()),
            _ => Self::Other,
        })
    }
}

#[derive(Default)]
pub struct AltNames<'a> {
    /// The whole extension, which is empty if it is absent.
    pub der: &'a [u8],
    pub dns: Vec<&'a str>,
    pub addresses: Vec<IpAddr>,
    pub emails: Vec<&'a str>,
    /// The host of each URI, which is empty if it has none.
    pub uri_hosts: Vec<&'a str>,
}

impl<'a> AltNames<'a> {
    pub fn parse(value: &'a [u8]) -> Result<Self, Invalid> {
        let mut names = Self {
            der: value,
            ..Self::default()
        };
        for element in asn1::parse_single::<SequenceOf<Tlv>>(value)? {
            match GeneralName::parse(element)? {
                GeneralName::Email(email) => names.emails.push(email),
                GeneralName::Dns(name) => names.dns.push(name),
                GeneralName::Uri(uri) => {
                    let host =
                        uri_host(uri).ok_or_else(|| Invalid(format!("{uri:?} is not a URI")));
                    names.uri_hosts.push(host?);
                }
                GeneralName::Ip(octets) => names.addresses.push(ip_address(octets)?),
                GeneralName::Other => {}
            }
        }
        Ok(names)
    }

    pub fn count(&self) -> usize {
        self.dns.len() + self.addresses.len() + self.emails.len() + self.uri_hosts.len()
    }

    pub fn cover(&self, host: &str) -> bool {
        if let Ok(address) = unbracketed(host).unwrap_or(host).parse::<IpAddr>() {
            return (self.addresses.iter()).any(|own| own.to_canonical() == address.to_canonical());
        }
        let has_name = |name: &str| self.dns.iter().any(|own| own.eq_ignore_ascii_case(name));
        let relative = host.strip_suffix('.').unwrap_or(host);
        if !relative.is_empty() && has_name(host) {
            return true;
        }
        // A wildcard stands for exactly one label.
        let parent = &relative[relative.find('.').unwrap_or(relative.len())..];
        relative.split('.').all(is_host_label)
            && (has_name(relative) || !parent.is_empty() && has_name(&format!("*{parent}")))
    }
}

pub fn ip_address(octets: &[u8]) -> Result<IpAddr, Invalid> {
    (<[u8; 4]>::try_from(octets).map(IpAddr::from))
        .or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from))
        .map_err(|_| Invalid::new("an IP address has the wrong length"))
}

/// Whether a name is empty, or has only labels of one or more visible characters.
pub fn is_domain(name: &str) -> bool {
    let is_label = |label: &str| !label.is_empty() && label.bytes().all(|it| it.is_ascii_graphic());
    name.is_empty() || name.split('.').all(is_label)
}

fn is_host_label(label: &str) -> bool {
    !label.is_empty() && !label.starts_with('-') && is_alphanumeric_or(label, "-_")
}

fn is_alphanumeric_or(text: &str, others: &str) -> bool {
    (text.chars()).all(|it| it.is_ascii_alphanumeric() || others.contains(it))
}

fn unbracketed(host: &str) -> Option<&str> {
    host.strip_prefix('[')?.strip_suffix(']')
}

/// The host of a URI reference, without its port. Returns `None` if the URI is malformed.
fn uri_host(uri: &str) -> Option<&str> {
    let (before_fragment, fragment) = uri.split_once('#').unwrap_or((uri, ""));
    let location = before_fragment.split('?').next()?;
    let is_escape = |after: &str| {
        after
            .bytes()
            .take_while(u8::is_ascii_hexdigit)
            .nth(1)
            .is_some()
    };
    let has_good_escapes = |part: &str| part.split('%').skip(1).all(is_escape);
    if uri.contains(|it: char| it.is_ascii_control())
        || !has_good_escapes(location)
        || !has_good_escapes(fragment)
    {
        return None;
    }
    let after_scheme = match location.split_once(':') {
        Some((scheme, rest)) if !scheme.contains('/') => {
            let starts_well = scheme.starts_with(|it: char| it.is_ascii_alphabetic());
            (starts_well && is_alphanumeric_or(scheme, "+-.")).then_some(rest)?
        }
        _ => location,
    };
    match after_scheme.strip_prefix("//") {
        Some(rest) => authority_host(rest.split('/').next()?),
        None => Some(""),
    }
}

fn authority_host(authority: &str) -> Option<&str> {
    let (user, host_and_port) = authority.rsplit_once('@').unwrap_or(("", authority));
    let (host, port) = (host_and_port.rsplit_once(':'))
        .filter(|_| !host_and_port.ends_with(']'))
        .unwrap_or((host_and_port, ""));
    let is_host = match unbracketed(host) {
        Some(literal) => literal.parse::<Ipv6Addr>().is_ok(),
        None => is_alphanumeric_or(host, "-._~!$&'()*+,;="),
    };
    let is_valid = is_host
        && is_domain(host_and_port)
        && port.bytes().all(|digit| digit.is_ascii_digit())
        && is_alphanumeric_or(user, "-._~!$&'()*+,;=:%@");
    is_valid.then_some(host)
}

/// An email address (RFC 5321, section 4.1.2).
pub struct Mailbox<'a> {
    /// Without its quotes and backslashes.
    pub local_part: String,
    pub domain: &'a str,
}

impl<'a> Mailbox<'a> {
    pub fn parse(address: &'a str) -> Option<Self> {
        let (written, domain) = address.rsplit_once('@')?;
        let quoted = (written.strip_prefix('"')).and_then(|rest| rest.strip_suffix('"'));
        let is_atom =
            |atom: &str| !atom.is_empty() && is_alphanumeric_or(atom, "!#$%&'*+-/=?^_`{|}~");
        let local_part = match quoted {
            Some(quoted) => unescape(quoted)?,
            None => written
                .split('.')
                .all(is_atom)
                .then(|| written.to_owned())?,
        };
        is_domain(domain).then_some(Self { local_part, domain })
    }
}

fn unescape(quoted: &str) -> Option<String> {
    let (mut characters, mut text) = (quoted.chars(), String::new());
    while let Some(character) = characters.next() {
        text.push(match character {
            '"' => return None,
            '\\' => characters.next()?,
            plain => plain,
        });
    }
    Some(text).filter(|text| !text.contains(|it: char| it.is_ascii_control()))
}
