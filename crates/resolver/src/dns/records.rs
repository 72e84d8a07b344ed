//! A list's DNS records, encoded once so that answering a query only copies bytes.
//!
//! Each record is encoded when an answer first includes it. Encoding a whole list after each change
//! would let one large, changing service occupy every thread that answers queries.

use std::{net::IpAddr, sync::OnceLock};

use hickory_proto::{
    rr::{
        Name, RData, Record,
        rdata::{CNAME, SRV},
    },
    serialize::binary::BinEncodable,
};

use super::Domain;
use crate::list::List;

/// Where the target begins in an encoded SRV record: after the type, class, TTL and length, which
/// take 10 bytes, and the priority, weight and port, which take 6.
pub const SRV_TARGET_OFFSET: usize = 16;

/// The records of a list's serving instances, sorted and without duplicates.
#[derive(Default)]
pub struct EncodedRecords {
    hosts: OnceLock<Vec<Slot<Host>>>,
    targets: OnceLock<Vec<Slot<Target>>>,
}

/// What a record says, and its encoding once that has been needed.
pub type Slot<Data> = (Data, OnceLock<Encoded>);

/// Hosts sort with IPv4 addresses first, then IPv6 addresses, and then names.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Ip(IpAddr),
    Named(Box<Name>),
}

/// The data of an SRV record.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    host: Host,
    port: u16,
    weight: u16,
}

/// A record in wire format without its owner's name. It has no compression pointer, so it can be
/// copied to any place in a message.
pub struct Encoded {
    pub bytes: Box<[u8]>,
    /// For an SRV record, the address record of its target, in the same form.
    pub target_address: Option<Box<[u8]>>,
}

impl Encoded {
    pub fn new(data: RData, ttl_seconds: u32) -> Self {
        let record = Record::from_rdata(Name::root(), ttl_seconds, data);
        let bytes = record.to_bytes().expect("one record fits in a message");
        // The root name takes one byte.
        Self {
            bytes: bytes[1..].into(),
            target_address: None,
        }
    }
}

impl EncodedRecords {
    /// The IPv4 addresses, the IPv6 addresses and the host names.
    pub(super) fn hosts(list: &List) -> [&[Slot<Host>]; 3] {
        let hosts = list
            .serving()
            .filter_map(|instance| Host::parse(&instance.record.address));
        let hosts = list.dns_records.hosts.get_or_init(|| slots(hosts));
        let (ips, names) =
            hosts.split_at(hosts.partition_point(|(host, _)| matches!(host, Host::Ip(_))));
        let (ipv4, ipv6) =
            ips.split_at(ips.partition_point(|(host, _)| matches!(host, Host::Ip(IpAddr::V4(_)))));
        [ipv4, ipv6, names]
    }

    pub(super) fn targets(list: &List) -> &[Slot<Target>] {
        list.dns_records.targets.get_or_init(|| {
            let factor = weight_factor(list.serving().map(|it| it.record.weight));
            slots(list.serving().filter_map(|instance| {
                let record = &instance.record;
                Some(Target {
                    host: Host::parse(&record.address)?,
                    port: record.port?,
                    weight: record.weight * factor,
                })
            }))
        })
    }
}

/// Weights that differ are made as large as they can be, since HAProxy divides them by 256.
fn weight_factor(weights: impl Iterator<Item = u16>) -> u16 {
    let (least, most) = weights.fold((u16::MAX, 0), |(least, most), it| {
        (it.min(least), it.max(most))
    });
    if least < most { u16::MAX / most } else { 1 }
}

fn slots<Data: Ord>(data: impl Iterator<Item = Data>) -> Vec<Slot<Data>> {
    let mut data: Vec<_> = data.collect();
    data.sort_unstable();
    data.dedup();
    data.into_iter()
        .map(|data| (data, OnceLock::new()))
        .collect()
}

impl Host {
    fn parse(address: &str) -> Option<Self> {
        let labels = address.split_terminator('.').map(str::as_bytes);
        let ip = address.parse().ok().map(Self::Ip);
        ip.or_else(|| Some(Self::Named(Name::from_labels(labels).ok()?.into())))
    }

    pub fn encode(&self, ttl_seconds: u32) -> Encoded {
        let data = match self {
            Self::Ip(ip) => RData::from(*ip),
            Self::Named(name) => RData::CNAME(CNAME(Name::clone(name))),
        };
        Encoded::new(data, ttl_seconds)
    }
}

impl Target {
    pub fn encode(&self, domain: &Domain, ttl_seconds: u32) -> Encoded {
        let (name, target_address) = match &self.host {
            Host::Ip(ip) => (
                domain.target_for(*ip, self.port),
                Some(self.host.encode(ttl_seconds).bytes),
            ),
            Host::Named(name) => (Name::clone(name), None),
        };
        let srv = RData::SRV(SRV::new(1, self.weight, self.port, name));
        Encoded {
            target_address,
            ..Encoded::new(srv, ttl_seconds)
        }
    }
}
