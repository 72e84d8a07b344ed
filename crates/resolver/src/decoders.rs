//! Entry points for the fuzz targets, and the samples that they share with the unit tests.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hickory_proto::{
    op::{Edns, Message, MessageType, OpCode, Query, ResponseCode},
    rr::{Name, RecordType},
};
use prost::Message as _;
use tidewater_client::{Revision, discovery::Record};

use crate::{
    Owner, Scope,
    consul::Consul,
    directory::{Directory, Snapshot},
    dns::{Transport, Zone},
    http,
    keys::Keys,
    list::{BadRecords, Changes, Instance, List, Lists},
    state_file,
    xds::{DiscoveryRequest, ResourceType, Subscriptions},
};

const ADDRESSES: [&str; 4] = ["10.0.0.1:80", "[fd00::1]:80", "db.example:5432", "10.0.0.2"];

pub fn dns_samples() -> Vec<Vec<u8>> {
    vec![
        query("api.service.test.", RecordType::A, None),
        query("_api._tcp.service.test.", RecordType::SRV, Some(4096)),
        query("0a000001-80.addr.test.", RecordType::AAAA, Some(512)),
    ]
}

/// Answers a packet, and checks that the answer is well formed. Returns whether it is NOERROR.
pub fn answer_dns(packet: &[u8]) -> bool {
    let now = Instant::now();
    check_answer(
        &zone(directory_with("api", ADDRESSES, now)),
        packet,
        now + Duration::from_secs(60),
    )
}

fn check_answer(zone: &Zone, packet: &[u8], now: Instant) -> bool {
    let mut answer = Vec::new();
    zone.answer(
        packet,
        Transport::Udp { max_bytes: 512 },
        now,
        1,
        &mut answer,
    );
    if answer.is_empty() {
        return false;
    }
    assert!(answer.len() <= 512 && answer[..2] == packet[..2]);
    assert_eq!(packet[2] & 0x80, 0, "a response was answered");
    let answer = Message::from_vec(&answer).expect("the answer is well formed");
    answer.metadata.response_code == ResponseCode::NoError
}

/// Answers a path with its query string, and checks that the answer is JSON.
pub fn answer_http(target: &str) -> bool {
    let (now, (path, query)) = (
        Instant::now(),
        target.split_once('?').unwrap_or((target, "")),
    );
    let reply = match http::Request::parse(path, query) {
        Ok(request) => http::respond(&directory_with("api", ADDRESSES, now), &request, now),
        Err(refusal) => refusal,
    };
    serde_json::from_slice::<serde_json::Value>(&reply.body).expect("the answer is JSON");
    reply.status.is_success()
}

/// Answers a path of Consul's API without waiting, and checks that the answer is JSON.
pub fn answer_consul(target: &str) -> bool {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let directory = directory_with("api", ADDRESSES, Instant::now());
    let reply = Consul::new(Arc::new(directory), "dc1").answer_at_once(path, query);
    serde_json::from_slice::<serde_json::Value>(&reply.body).expect("the answer is JSON");
    reply.status.is_success()
}

pub fn xds_samples() -> Vec<Vec<u8>> {
    let names = ["*", "api", "api/site=east/tag=v2", "ledger/leader"];
    ResourceType::ALL
        .map(|it| xds_request(it, &names).encode_to_vec())
        .into()
}

/// Answers an xDS request, and checks that acknowledging the answer brings no further one.
pub fn answer_xds(message: &[u8]) -> bool {
    let (mut subscriptions, now) = (Subscriptions::default(), Instant::now());
    let directory = directory_with("api", ADDRESSES, now);
    let mut exchange = || {
        subscriptions
            .handle_request(DiscoveryRequest::decode(message).ok()?)
            .ok()?;
        subscriptions.poll_responses(&directory, now).pop()
    };
    let is_answered = exchange().is_some();
    assert!(exchange().is_none());
    is_answered
}

pub(crate) fn xds_request(resource_type: ResourceType, names: &[&str]) -> DiscoveryRequest {
    DiscoveryRequest {
        type_url: resource_type.url().into(),
        resource_names: names.iter().map(|&name| name.into()).collect(),
        ..DiscoveryRequest::default()
    }
}

/// Later than any real clock, which would otherwise age the lists.
pub(crate) const SAVED_AT: Duration = Duration::from_secs(1 << 33);

pub fn state_sample() -> Vec<u8> {
    let now = Instant::now();
    state_file::encode(
        &owner(),
        &directory_with("api", ADDRESSES, now),
        now,
        SAVED_AT,
    )
}

/// Loads what a state file's checksum covers, and answers queries from it.
pub fn load_state(json: &[u8]) -> bool {
    let (zone, now) = (zone(unloaded_directory()), Instant::now());
    let outcome = state_file::restore(
        json,
        &owner(),
        &zone.directory,
        now,
        SAVED_AT + Duration::from_secs(4),
    );
    for packet in dns_samples() {
        check_answer(&zone, &packet, now);
    }
    outcome.is_ok()
}

pub(crate) fn owner() -> Owner {
    Owner {
        endpoints: vec!["store".into()],
        user: "reader".into(),
    }
}

pub(crate) fn unloaded_directory() -> Directory {
    Directory::new(&[Scope::AllServices], Duration::from_hours(1)).expect("one scope has no rival")
}

pub(crate) fn directory_with(
    service: &str,
    addresses: impl IntoIterator<Item = impl AsRef<str>>,
    now: Instant,
) -> Directory {
    let instances = addresses.into_iter().map(|address| Instance {
        id: address.as_ref().into(),
        record: Arc::new(Record::at(address.as_ref()).expect("a valid address")),
        held: false,
    });
    let snapshot = Snapshot {
        lists: Lists::unit(
            service.into(),
            Arc::new(List::new(instances.collect(), None).changed_at(Revision(1000))),
        ),
        bad_records: BadRecords::new(),
        keys: Keys::new(),
        changes: Changes::listed_at(Revision(1000)),
        revision: Revision(1000),
        taken: now,
        age_when_taken: Duration::ZERO,
        saved: None,
    };
    let directory = unloaded_directory();
    directory.publish(0, Ok(snapshot));
    directory
}

pub(crate) fn zone(directory: Directory) -> Zone {
    Zone {
        directory: Arc::new(directory),
        domain: "test".parse().expect("a valid domain"),
        ttl_seconds: 1,
    }
}

pub(crate) fn query(name: &str, wanted: RecordType, max_payload: Option<u16>) -> Vec<u8> {
    let mut message = Message::new(7, MessageType::Query, OpCode::Query);
    message.add_query(Query::query(
        Name::from_ascii(name).expect("a valid name"),
        wanted,
    ));
    if let Some(max_payload) = max_payload {
        message
            .edns
            .insert(Edns::new())
            .set_max_payload(max_payload);
    }
    message.to_vec().expect("a small message")
}
