//! A list's DNS records, encoded once so that answering a query only copies bytes.

use std::{collections::BTreeMap, collections::BTreeSet, net::IpAddr};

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

/// The records of a list's serving instances, without duplicates.
#[derive(Default)]
pub struct EncodedRecords {
    pub(super) a: Vec<Encoded>,
    pub(super) aaaa: Vec<Encoded>,
    pub(super) srv: Vec<Encoded>,
    /// One for each instance that registered a host name.
    pub(super) cname: Vec<Encoded>,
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
    pub(super) fn new(list: &List, domain: &Domain, ttl_seconds: u32) -> Self {
        let mut weights = BTreeMap::new();
        let mut hosts = BTreeSet::new();
        for record in list.serving().map(|instance| &instance.record) {
            let Some(host) = Host::parse(&record.address) else {
                continue;
            };
            if let Some(port) = record.port {
                weights.insert((host.clone(), port), record.weight);
            }
            hosts.insert(host);
        }
        let encode = |data| Encoded::new(data, ttl_seconds);
        let mut records = Self::default();
        for host in hosts {
            match host {
                Host::Ip(ip) if ip.is_ipv4() => records.a.push(encode(ip.into())),
                Host::Ip(ip) => records.aaaa.push(encode(ip.into())),
                Host::Named(name) => records.cname.push(encode(RData::CNAME(CNAME(name)))),
            }
        }
        for ((host, port), weight) in weights {
            let (target, target_address) = match host {
                Host::Ip(ip) => (domain.target_for(ip, port), Some(encode(ip.into()).bytes)),
                Host::Named(name) => (name, None),
            };
            let srv = encode(RData::SRV(SRV::new(1, weight, port, target)));
            records.srv.push(Encoded {
                target_address,
                ..srv
            });
        }
        records
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Host {
    Ip(IpAddr),
    Named(Name),
}

impl Host {
    fn parse(address: &str) -> Option<Self> {
        let labels = address.split_terminator('.').map(str::as_bytes);
        let ip = address.parse().ok().map(Self::Ip);
        ip.or_else(|| Name::from_labels(labels).ok().map(Self::Named))
    }
}
