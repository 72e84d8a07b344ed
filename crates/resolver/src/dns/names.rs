//! The names in the resolver's domain.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    str::FromStr,
};

use hickory_proto::rr::Name;

use crate::scope::Kind;

/// With this limit, a negative answer to the longest question fits in 512 bytes.
const MAX_DOMAIN_BYTES: usize = 100;

/// The domain that the resolver answers for.
#[derive(Clone, Debug)]
pub struct Domain(pub(super) Name);

/// What a question's name refers to.
pub enum Subject {
    OutsideDomain,
    Apex,
    /// A name that only has names below it. Answering NXDOMAIN would deny those too (RFC 8020).
    Branch,
    List(Kind, String),
    /// The same, as `_NAME._tcp`.
    Targets(Kind, String),
    /// The target of an SRV record, which spells out its own address.
    Address(IpAddr),
    Unknown,
}

impl FromStr for Domain {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut name = Name::from_ascii(text).map_err(|error| error.to_string())?;
        if name.iter().len() == 0 || text.len() > MAX_DOMAIN_BYTES {
            return Err(format!(
                "expected a domain of 1 to {MAX_DOMAIN_BYTES} characters"
            ));
        }
        name.set_fqdn(true);
        Ok(Self(name.to_lowercase()))
    }
}

impl Domain {
    pub(super) fn subject_of(&self, name: &Name) -> Subject {
        let mut labels = name.iter();
        for own in self.0.iter().rev() {
            if !labels
                .next_back()
                .is_some_and(|label| label.eq_ignore_ascii_case(own))
            {
                return Subject::OutsideDomain;
            }
        }
        let Some(branch) = labels.next_back() else {
            return Subject::Apex;
        };
        let labels: Vec<_> = labels.collect();
        match (&branch.to_ascii_lowercase()[..], &labels[..]) {
            (b"service", labels) => list_named(Kind::Service, labels),
            (b"leader", labels) => list_named(Kind::Leader, labels),
            (b"addr", []) => Subject::Branch,
            (b"addr", [label]) => address_in(label).map_or(Subject::Unknown, Subject::Address),
            _ => Subject::Unknown,
        }
    }

    /// The SRV target for an address, such as `0a000007-8080.addr.DOMAIN`. It includes the port
    /// because some consumers keep only one server for each target.
    pub(super) fn target_for(&self, ip: IpAddr, port: u16) -> Name {
        let label = match ip {
            IpAddr::V4(ip) => format!("{:08x}-{port}", ip.to_bits()),
            IpAddr::V6(ip) => format!("{:032x}-{port}", ip.to_bits()),
        };
        Name::from_labels([label.as_bytes(), b"addr"].into_iter().chain(self.0.iter()))
            .expect("the domain leaves room for a target")
    }
}

/// Reads `NAME`, which may contain dots, or RFC 2782's `_NAME._tcp`.
fn list_named(kind: Kind, labels: &[&[u8]]) -> Subject {
    let is_protocol =
        |label: &[u8]| label.eq_ignore_ascii_case(b"_tcp") || label.eq_ignore_ascii_case(b"_udp");
    let (labels, has_protocol) = match labels {
        [rest @ .., last] if is_protocol(last) => (rest, true),
        _ => (labels, false),
    };
    let Ok(name) = String::from_utf8(labels.join(&b'.').to_ascii_lowercase()) else {
        return Subject::Unknown;
    };
    match name.strip_prefix('_') {
        Some(name) if has_protocol => Subject::Targets(kind, name.into()),
        // `eu._tcp` is above `_api.eu._tcp`.
        _ if has_protocol || labels.is_empty() => Subject::Branch,
        _ => Subject::List(kind, name),
    }
}

fn address_in(label: &[u8]) -> Option<IpAddr> {
    let (hex, port) = str::from_utf8(label).ok()?.split_once('-')?;
    port.parse::<u16>().ok()?;
    match hex.len() {
        8 => Some(Ipv4Addr::from_bits(u32::from_str_radix(hex, 16).ok()?).into()),
        32 => Some(Ipv6Addr::from_bits(u128::from_str_radix(hex, 16).ok()?).into()),
        _ => None,
    }
}
