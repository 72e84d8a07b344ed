//! Name constraints (RFC 5280, section 4.2.1.10) on DNS names, addresses, URIs and email addresses.
//!
//! As in Go, a domain always covers its subdomains, even for URIs and email addresses, and a
//! leading dot leaves out the domain itself. Only `subjectAltName` is constrained.

use std::{fmt::Debug, net::IpAddr};

use asn1::{Asn1Read, SequenceOf, Tlv};

use crate::{
    Invalid,
    names::{AltNames, GeneralName, Mailbox, ip_address, is_domain},
    require,
};

pub struct NameConstraints<'a> {
    permitted: Subtrees<'a>,
    excluded: Subtrees<'a>,
}

#[derive(Default)]
struct Subtrees<'a> {
    dns: Vec<&'a str>,
    networks: Vec<Network>,
    uri_hosts: Vec<&'a str>,
    emails: Vec<Email<'a>>,
    /// Counts the types that are not understood too.
    count: usize,
    has_other_types: bool,
}

enum Email<'a> {
    Mailbox(Mailbox<'a>),
    Domain(&'a str),
}

struct Network {
    /// As written, so bits outside the mask may be set.
    base: IpAddr,
    mask: IpAddr,
}

#[derive(Asn1Read)]
struct Encoded<'a> {
    #[implicit(0)]
    permitted: Option<SequenceOf<'a, GeneralSubtree<'a>>>,
    #[implicit(1)]
    excluded: Option<SequenceOf<'a, GeneralSubtree<'a>>>,
}

#[derive(Asn1Read)]
struct GeneralSubtree<'a> {
    base: Tlv<'a>,
    #[implicit(0)]
    _minimum: Option<u64>,
    #[implicit(1)]
    _maximum: Option<u64>,
}

impl<'a> NameConstraints<'a> {
    pub fn parse(value: &'a [u8]) -> Result<Self, Invalid> {
        let encoded: Encoded = asn1::parse_single(value)?;
        let permitted = Subtrees::parse(encoded.permitted)?;
        let excluded = Subtrees::parse(encoded.excluded)?;
        require(
            permitted.count + excluded.count > 0,
            "the name constraints are empty",
        )?;
        Ok(Self {
            permitted,
            excluded,
        })
    }

    pub fn count(&self) -> usize {
        self.permitted.count + self.excluded.count
    }

    pub fn are_understood(&self) -> bool {
        !self.permitted.has_other_types && !self.excluded.has_other_types
    }

    /// Describes the first of `names` that these constraints do not allow, if any.
    pub fn find_violation(&self, names: &AltNames<'_>) -> Option<String> {
        fn first<T: Debug>(kind: &str, names: &[T], allows: impl Fn(&T) -> bool) -> Option<String> {
            let name = names.iter().find(|name| !allows(name))?;
            Some(format!("the {kind} {name:?}"))
        }
        let Self {
            permitted,
            excluded,
        } = self;
        let allows_uri_host = |host: &&str| {
            let is_name =
                !host.is_empty() && !host.starts_with('[') && host.parse::<IpAddr>().is_err();
            is_name && allows_domain(&permitted.uri_hosts, &excluded.uri_hosts, host)
        };
        first("DNS name", &names.dns, |name| {
            allows_domain(&permitted.dns, &excluded.dns, name)
        })
        .or_else(|| first("address", &names.addresses, |&it| self.allows_address(it)))
        .or_else(|| first("URI host", &names.uri_hosts, allows_uri_host))
        .or_else(|| first("email address", &names.emails, |it| self.allows_email(it)))
    }

    fn allows_address(&self, address: IpAddr) -> bool {
        let (permitted, excluded) = (&self.permitted.networks, &self.excluded.networks);
        // `::ffff:10.0.0.1` is valid for the host 10.0.0.1, but would escape its IPv4 exclusions.
        if is_ipv4_mapped(address) {
            return permitted.is_empty() && excluded.is_empty();
        }
        // Among several networks, Go's binary search can miss one whose base is above the address.
        let permits = |network: &Network| {
            network.contains(address)
                && !is_ipv4_mapped(network.base)
                && (network.base <= address || permitted.len() == 1)
        };
        (permitted.is_empty() || permitted.iter().any(permits))
            && !excluded.iter().any(|network| network.contains(address))
    }

    fn allows_email(&self, address: &str) -> bool {
        let Some(Mailbox { local_part, domain }) = Mailbox::parse(address) else {
            return false;
        };
        let is_in = |list: &[Email], matches_domain: fn(&str, &str) -> bool| {
            list.iter().any(|constraint| match constraint {
                Email::Mailbox(exact) => {
                    exact.local_part == local_part && exact.domain.eq_ignore_ascii_case(domain)
                }
                Email::Domain(constraint) => matches_domain(constraint, domain),
            })
        };
        let permitted = &self.permitted.emails;
        (permitted.is_empty() || is_in(permitted, contains))
            && !is_in(&self.excluded.emails, overlaps)
    }
}

impl<'a> Subtrees<'a> {
    fn parse(list: Option<SequenceOf<'a, GeneralSubtree<'a>>>) -> Result<Self, Invalid> {
        let malformed = |text: &str| Invalid(format!("{text:?} is not a valid name constraint"));
        let domain = |text: &'a str| {
            let is_valid = text != "." && is_domain(text.strip_prefix('.').unwrap_or(text));
            is_valid.then_some(text).ok_or_else(|| malformed(text))
        };
        let mut subtrees = Self::default();
        for subtree in list.into_iter().flatten() {
            subtrees.count += 1;
            match GeneralName::parse(subtree.base)? {
                GeneralName::Dns(text) => subtrees.dns.push(domain(text)?),
                GeneralName::Uri(text) if text.parse::<IpAddr>().is_ok() => {
                    return Err(malformed(text));
                }
                GeneralName::Uri(text) => subtrees.uri_hosts.push(domain(text)?),
                GeneralName::Email(text) if text.contains('@') => {
                    let mailbox = Mailbox::parse(text).ok_or_else(|| malformed(text))?;
                    subtrees.emails.push(Email::Mailbox(mailbox));
                }
                GeneralName::Email(text) => subtrees.emails.push(Email::Domain(domain(text)?)),
                GeneralName::Ip(octets) => subtrees.networks.push(Network::parse(octets)?),
                GeneralName::Other => subtrees.has_other_types = true,
            }
        }
        Ok(subtrees)
    }
}

impl Network {
    fn parse(octets: &[u8]) -> Result<Self, Invalid> {
        let (base, mask) = octets.split_at(octets.len() / 2);
        let (base, mask) = (ip_address(base)?, ip_address(mask)?);
        require(
            bits(mask).leading_ones() == bits(mask).count_ones(),
            "a network mask has gaps",
        )?;
        Ok(Self { base, mask })
    }

    fn contains(&self, address: IpAddr) -> bool {
        address.is_ipv4() == self.base.is_ipv4()
            && (bits(address) ^ bits(self.base)) & bits(self.mask) == 0
    }
}

/// An address's bits, from the top of the word down.
fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn is_ipv4_mapped(address: IpAddr) -> bool {
    address != address.to_canonical()
}

fn allows_domain(permitted: &[&str], excluded: &[&str], name: &str) -> bool {
    is_domain(name)
        && (permitted.is_empty() || permitted.iter().any(|domain| contains(domain, name)))
        && !excluded.iter().any(|domain| overlaps(domain, name))
}

/// Whether `name` is in the subtree of `domain`. Both are ASCII.
fn contains(domain: &str, name: &str) -> bool {
    name.len().checked_sub(domain.len()).is_some_and(|at| {
        let (labels, suffix) = name.split_at(at);
        let is_whole_labels = labels.is_empty() || labels.ends_with('.') || domain.starts_with('.');
        domain.is_empty() || is_whole_labels && suffix.eq_ignore_ascii_case(domain)
    })
}

/// Like [`contains`], but a wildcard also counts if it could stand for `domain`.
fn overlaps(domain: &str, name: &str) -> bool {
    let parents = domain.split_once('.').zip(name.split_once('.'));
    let are_siblings =
        parents.is_some_and(|((_, one), (_, other))| one.eq_ignore_ascii_case(other));
    contains(domain, name) || name.starts_with('*') && are_siblings
}
