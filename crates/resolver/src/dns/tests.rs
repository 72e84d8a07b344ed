//! Answers, as hickory's parser reads them.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use hickory_proto::{
    op::{
        Message,
        ResponseCode::{self, NXDomain, NoError, Refused, ServFail},
    },
    rr::{
        RData,
        RecordType::{self, A, AAAA, AXFR, SOA, SRV, TXT},
    },
};

use super::{Transport, Zone};
use crate::decoders::{directory_with, query, unloaded_directory, zone};

const UDP: Transport = Transport::Udp { max_bytes: 1232 };

fn exchange(
    zone: &Zone,
    packet: &[u8],
    transport: Transport,
    now: Instant,
    rotation: u32,
) -> (Message, usize) {
    let mut out = Vec::new();
    zone.answer(packet, transport, now, rotation, &mut out);
    (Message::from_vec(&out).unwrap(), out.len())
}

fn ask(zone: &Zone, name: &str, wanted: RecordType, now: Instant) -> (ResponseCode, String) {
    let (reply, _) = exchange(zone, &query(name, wanted, Some(1232)), UDP, now, 0);
    let code = reply.metadata.response_code;
    let is_negative = matches!(code, NoError | NXDomain) && reply.answers.is_empty();
    let authorities: Vec<_> = reply
        .authorities
        .iter()
        .map(|soa| soa.name.to_string())
        .collect();
    assert_eq!(authorities, Vec::from_iter(is_negative.then_some("test.")));
    assert!(!reply.metadata.recursion_available);
    let data: Vec<_> = reply
        .answers
        .iter()
        .map(|record| record.data.to_string())
        .collect();
    (code, data.join(", "))
}

#[test]
fn each_kind_of_name_gets_its_answer() {
    let now = Instant::now();
    let zone = zone(directory_with(
        "api",
        ["10.0.0.1:80", "10.0.0.1:81", "::1", "db.example:5"],
        now,
    ));
    let srv = "1 1 80 0a000001-80.addr.test., 1 1 81 0a000001-81.addr.test., 1 1 5 db.example.";
    for (name, wanted, code, data) in [
        ("aPi.SerVice.tEst.", A, NoError, "10.0.0.1"),
        ("api.service.test.", AAAA, NoError, "::1"),
        ("api.service.test.", SRV, NoError, srv),
        ("_api._tcp.service.test.", SRV, NoError, srv),
        ("0a000001-81.addr.test.", A, NoError, "10.0.0.1"),
        ("0a000001-81.addr.test.", AAAA, NoError, ""),
        ("_tcp.service.test.", A, NoError, ""),
        ("service.test.", A, NoError, ""),
        ("test.", SOA, NoError, "test. . 1 3600 600 86400 1"),
        ("other.service.test.", A, NXDomain, ""),
        ("api.test.", A, NXDomain, ""),
        ("api.leader.test.", A, Refused, ""),
        ("test.", AXFR, Refused, ""),
        ("db.example.", A, Refused, ""),
        (".", A, Refused, ""),
    ] {
        assert_eq!(
            ask(&zone, name, wanted, now),
            (code, data.into()),
            "{name} {wanted}"
        );
    }
}

#[test]
fn a_service_of_host_names_is_an_alias() {
    let now = Instant::now();
    let zone = zone(directory_with("pay.db", ["db.example:5432"], now));
    assert_eq!(
        ask(&zone, "pay.db.service.test.", A, now),
        (NoError, "db.example.".into())
    );
    let targets = ask(&zone, "_pay.db._tcp.service.test.", A, now);
    assert_eq!(targets, (NoError, String::new()));
}

#[test]
fn the_names_above_one_with_a_dot_exist() {
    let now = Instant::now();
    let zone = zone(directory_with("api.eu", ["10.0.0.1:80"], now));
    for (name, code) in [("eu", NoError), ("eu._tcp", NoError), ("u", NXDomain)] {
        let name = format!("{name}.service.test.");
        assert_eq!(ask(&zone, &name, A, now), (code, String::new()), "{name}");
    }
}

#[test]
fn old_data_states_its_age_and_missing_data_is_a_failure() {
    let (now, name) = (Instant::now(), "api.service.test.");
    assert_eq!(ask(&zone(unloaded_directory()), name, A, now).0, ServFail);
    let zone = zone(directory_with("api", ["10.0.0.1"], now));
    let (_, text) = ask(&zone, name, TXT, now + Duration::from_secs(40));
    assert!(
        text.contains("age=40s") && text.contains("stale=true"),
        "{text}"
    );
    assert_eq!(
        ask(&zone, name, A, now + Duration::from_hours(2)).0,
        ServFail
    );
}

#[test]
fn a_large_answer_has_as_many_whole_records_as_fit() {
    let now = Instant::now();
    let addresses = (0..5000).map(|index| format!("10.0.{}.{}:80", index / 250, index % 250));
    let zone = zone(directory_with("api", addresses, now));
    for wanted in [A, SRV] {
        for (edns, transport, limit) in [
            (None, UDP, 512),
            (Some(0), UDP, 512),
            (Some(4096), UDP, 1232),
            (Some(512), Transport::Tcp, 65535),
        ] {
            let (reply, size) = exchange(
                &zone,
                &query("api.service.test.", wanted, edns),
                transport,
                now,
                7,
            );
            assert!((limit - 50..=limit).contains(&size), "{size} of {limit}");
            assert_eq!(reply.metadata.truncation, limit < 65535);
            assert_eq!(reply.edns.is_some(), edns.is_some());
        }
    }
}

#[test]
fn every_instance_comes_first_in_turn_and_targets_come_with_their_addresses() {
    let now = Instant::now();
    let zone = zone(directory_with(
        "api",
        ["10.0.0.1:1", "10.0.0.2:2", "[::3]:3"],
        now,
    ));
    let firsts = (0..3).map(|rotation| {
        let (reply, _) = exchange(
            &zone,
            &query("api.service.test.", SRV, None),
            UDP,
            now,
            rotation,
        );
        let RData::SRV(first) = &reply.answers[0].data else {
            panic!("{reply}")
        };
        assert_eq!(first.target, reply.additionals[0].name);
        format!("{} {}", reply.additionals[0].data, first.port)
    });
    assert_eq!(
        Vec::from_iter(firsts.collect::<BTreeSet<_>>()),
        ["10.0.0.1 1", "10.0.0.2 2", "::3 3"]
    );
}
