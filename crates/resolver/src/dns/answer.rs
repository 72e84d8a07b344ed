//! Turns the bytes of a query into the bytes of its answer.

use std::{sync::Arc, time::Instant};

use hickory_proto::{
    op::{Edns, Header, HeaderCounts, Message, MessageType, Metadata, OpCode, Query, ResponseCode},
    rr::{
        DNSClass, Name, RData, Record, RecordType,
        rdata::{SOA, TXT, opt::EdnsOption},
    },
    serialize::binary::{BinDecodable, BinEncodable, BinEncoder},
};

use super::{
    names::{Domain, Subject},
    records::{Encoded, EncodedRecords, SRV_TARGET_OFFSET, Slot},
};
use crate::{
    directory::{Directory, Found, Unanswerable},
    scope::Kind,
};

const HEADER_BYTES: usize = 12;
const POINTER_BYTES: usize = 2;
/// A compression pointer has 14 bits for its offset.
const MAX_POINTER_OFFSET: usize = 0x3fff;
/// The largest query that is read, as announced with EDNS.
pub const MAX_QUERY_BYTES: u16 = 1232;

/// The option code of an Extended DNS Error, and the info codes in use (RFC 8914).
const EXTENDED_ERROR: u16 = 15;
const STALE_ANSWER: u16 = 3;
const NOT_READY: u16 = 14;
const PROHIBITED: u16 = 18;

pub struct Zone {
    pub directory: Arc<Directory>,
    pub domain: Domain,
    /// The TTL of every record, and of negative answers.
    pub ttl_seconds: u32,
}

#[derive(Clone, Copy)]
pub enum Transport {
    /// An answer has at most `max_bytes`, even if the client accepts more.
    Udp {
        max_bytes: u16,
    },
    Tcp,
}

impl Zone {
    /// Writes the answer to `out`, which is left empty if the packet deserves none. `rotation` is a
    /// random number that decides which record comes first.
    pub fn answer(
        &self,
        packet: &[u8],
        transport: Transport,
        now: Instant,
        rotation: u32,
        out: &mut Vec<u8>,
    ) {
        out.clear();
        // Answering a response could start an endless exchange with another server.
        let header = match Header::from_bytes(packet) {
            Ok(header) if header.metadata.message_type == MessageType::Query => header,
            _ => return,
        };
        // The counts are checked first because the parser allocates memory by them.
        let HeaderCounts {
            queries,
            answers,
            authorities,
            additionals,
        } = header.counts;
        let is_plausible = queries == 1 && answers <= 1 && authorities <= 1 && additionals <= 2;
        let request = is_plausible
            .then(|| Message::from_vec(packet).ok())
            .flatten();
        let reply = Reply {
            metadata: Metadata::response_from_request(&header.metadata),
            request: request.as_ref(),
            note: None,
            transport,
            rotation,
            zone: self,
            out,
        };
        match &request {
            _ if header.metadata.op_code != OpCode::Query => reply.fail(ResponseCode::NotImp),
            None => reply.fail(ResponseCode::FormErr),
            Some(request) if request.version() > 0 => reply.fail(ResponseCode::BADVERS),
            Some(request) => self.answer_question(&request.queries[0], now, reply),
        }
    }

    fn answer_question(&self, question: &Query, now: Instant, reply: Reply) {
        let wanted = question.query_type;
        if question.query_class != DNSClass::IN
            || matches!(wanted, RecordType::AXFR | RecordType::IXFR)
        {
            return reply.fail(ResponseCode::Refused);
        }
        match self.domain.subject_of(&question.name) {
            Subject::OutsideDomain => reply.fail(ResponseCode::Refused),
            Subject::Unknown => reply.fail(ResponseCode::NXDomain),
            Subject::Apex if wanted == RecordType::SOA => reply.send(&[self.soa()]),
            Subject::Address(ip) if RData::from(ip).record_type() == wanted => {
                reply.send(&[Encoded::new(ip.into(), self.ttl_seconds)]);
            }
            Subject::Apex | Subject::Branch | Subject::Address(_) => reply.send(&[]),
            Subject::List(kind, name) => self.answer_name((kind, &name), wanted, true, now, reply),
            // A CNAME would hide the SRV records from a recursive resolver that asks for A first.
            Subject::Targets(kind, name) => {
                self.answer_name((kind, &name), wanted, false, now, reply)
            }
        }
    }

    fn answer_name(
        &self,
        (kind, name): (Kind, &str),
        wanted: RecordType,
        may_alias: bool,
        now: Instant,
        mut reply: Reply,
    ) {
        let found = self.directory.find(kind, name, now);
        let is_absent = match &found {
            Ok(found) => found.list.instances.is_empty(),
            Err(reason) => *reason == Unanswerable::NotFollowed,
        };
        match found {
            _ if is_absent && self.directory.has_name_below(kind, name) => reply.send(&[]),
            Ok(found) => self.answer_from(&found, wanted, may_alias, now, reply),
            Err(reason) => {
                let (code, info_code) = if reason.is_refusal() {
                    (ResponseCode::Refused, PROHIBITED)
                } else {
                    (ResponseCode::ServFail, NOT_READY)
                };
                reply.note = Some((info_code, reason.message().into()));
                reply.fail(code);
            }
        }
    }

    fn answer_from(
        &self,
        found: &Found,
        wanted: RecordType,
        may_alias: bool,
        now: Instant,
        mut reply: Reply,
    ) {
        let list = &found.list;
        if found.freshness.is_stale || list.held_until.is_some() {
            reply.note = Some((STALE_ANSWER, describe(found, now)));
        }
        if list.instances.is_empty() {
            return reply.fail(ResponseCode::NXDomain);
        }
        let rotation = reply.rotation;
        match wanted {
            RecordType::A | RecordType::AAAA => {
                let (hosts, max_records) = match EncodedRecords::hosts(list) {
                    // A name may have only one CNAME record.
                    [[], [], names] if may_alias => (names, 1),
                    [ipv4, ..] if wanted == RecordType::A => (ipv4, usize::MAX),
                    [_, ipv6, _] => (ipv6, usize::MAX),
                };
                reply.send(
                    rotated(hosts, rotation, |host| host.encode(self.ttl_seconds))
                        .take(max_records),
                );
            }
            RecordType::SRV => {
                let targets = EncodedRecords::targets(list);
                reply.send(rotated(targets, rotation, |target| {
                    target.encode(&self.domain, self.ttl_seconds)
                }));
            }
            // ANY gets one small record set, as RFC 8482 allows.
            RecordType::TXT | RecordType::ANY => {
                let text = TXT::try_from(describe(found, now)).expect("a description is short");
                reply.send(&[Encoded::new(RData::TXT(text), 0)]);
            }
            _ => reply.send(&[]),
        }
    }

    /// The zone cannot be transferred, so only the last field matters: the TTL of negative answers.
    fn soa(&self) -> Encoded {
        let soa = SOA::new(
            self.domain.0.clone(),
            Name::root(),
            1,
            3600,
            600,
            86400,
            self.ttl_seconds,
        );
        Encoded::new(RData::SOA(soa), self.ttl_seconds)
    }
}

/// Every record, beginning with the one that `rotation` selects.
fn rotated<Data>(
    slots: &[Slot<Data>],
    rotation: u32,
    encode: impl Fn(&Data) -> Encoded,
) -> impl Iterator<Item = &Encoded> {
    let (last, first) = slots.split_at(rotation as usize % slots.len().max(1));
    first
        .iter()
        .chain(last)
        .map(move |(data, encoded)| encoded.get_or_init(|| encode(data)))
}

fn describe(found: &Found, now: Instant) -> String {
    let mut facts = vec![
        format!("age={}s", found.freshness.age.as_secs()),
        format!("stale={}", found.freshness.is_stale),
    ];
    facts.extend(
        found
            .list
            .held_for(now)
            .map(|left| format!("held-for={}s", left.as_secs())),
    );
    facts.join(" ")
}

/// An answer that has yet to be written.
struct Reply<'a> {
    metadata: Metadata,
    /// The request has exactly one question. It is `None` if it could not be parsed.
    request: Option<&'a Message>,
    /// The info code and text of an Extended DNS Error.
    note: Option<(u16, String)>,
    transport: Transport,
    rotation: u32,
    zone: &'a Zone,
    out: &'a mut Vec<u8>,
}

impl Reply<'_> {
    fn fail(mut self, code: ResponseCode) {
        self.metadata.response_code = code;
        self.send(&[]);
    }

    fn send<'r>(mut self, records: impl IntoIterator<Item = &'r Encoded>) {
        let mut records = records.into_iter().peekable();
        let code = self.metadata.response_code;
        self.metadata.authoritative =
            matches!(code, ResponseCode::NoError | ResponseCode::NXDomain);
        let mut counts = HeaderCounts::default();
        self.out.resize(HEADER_BYTES, 0);
        if let Some(request) = self.request {
            counts.queries = 1;
            append(&request.queries[0], self.out);
            let opt = request.edns.as_ref().map(|_| self.opt_record());
            let max_bytes = match self.transport {
                Transport::Udp { max_bytes } => request.max_payload().min(max_bytes),
                Transport::Tcp => u16::MAX,
            };
            if records.peek().is_some() {
                let room = usize::from(max_bytes) - opt.as_ref().map_or(0, Vec::len);
                self.write_records(records, room, &mut counts);
            } else if self.metadata.authoritative {
                counts.authorities = 1;
                // The question's name ends with the domain, and is followed by its type and class.
                let domain_bytes: usize =
                    self.zone.domain.0.iter().map(|label| label.len() + 1).sum();
                let domain_offset = self.out.len() - 4 - 1 - domain_bytes;
                self.write_record(domain_offset, &self.zone.soa().bytes);
            }
            if let Some(opt) = opt {
                counts.additionals += 1;
                self.out.extend(opt);
            }
        }
        let mut header = Vec::new();
        append(
            &Header {
                metadata: self.metadata,
                counts,
            },
            &mut header,
        );
        self.out[..HEADER_BYTES].copy_from_slice(&header);
    }

    /// Writes as many whole records as fit in a message of `room` bytes, and then as many of their
    /// targets' addresses.
    fn write_records<'r>(
        &mut self,
        records: impl Iterator<Item = &'r Encoded>,
        room: usize,
        counts: &mut HeaderCounts,
    ) {
        let mut targets = Vec::new();
        for record in records {
            let start = self.out.len() + POINTER_BYTES;
            if start + record.bytes.len() > room {
                // A client has nothing larger than TCP to try, and many discard a truncated answer.
                self.metadata.truncation = matches!(self.transport, Transport::Udp { .. });
                break;
            }
            self.write_record(HEADER_BYTES, &record.bytes);
            counts.answers += 1;
            if let Some(address) = &record.target_address {
                targets.push((start + SRV_TARGET_OFFSET, address));
            }
        }
        for (name_offset, address) in targets {
            if name_offset > MAX_POINTER_OFFSET
                || self.out.len() + POINTER_BYTES + address.len() > room
            {
                break;
            }
            self.write_record(name_offset, address);
            counts.additionals += 1;
        }
    }

    /// Writes a record whose owner is the name at `name_offset` in the message.
    fn write_record(&mut self, name_offset: usize, record: &[u8]) {
        self.out.extend((0xc000 | name_offset as u16).to_be_bytes());
        self.out.extend_from_slice(record);
    }

    fn opt_record(&self) -> Vec<u8> {
        let mut edns = Edns::new();
        edns.set_max_payload(MAX_QUERY_BYTES)
            .set_rcode_high(self.metadata.response_code.high());
        if let Some((info_code, text)) = &self.note {
            let data = [&info_code.to_be_bytes(), text.as_bytes()].concat();
            edns.options_mut()
                .insert(EdnsOption::Unknown(EXTENDED_ERROR, data));
        }
        Record::from(&edns).to_bytes().expect("a note is short")
    }
}

fn append(part: &impl BinEncodable, message: &mut Vec<u8>) {
    let offset = message.len() as u32;
    part.emit(&mut BinEncoder::with_offset(message, offset))
        .expect("a header, or a question that was parsed, can be written");
}
