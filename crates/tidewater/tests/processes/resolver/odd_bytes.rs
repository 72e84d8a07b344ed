//! Seeded, damaged input for the listeners of a node, a resolver and `fleet`, over odd records.

use std::{fs, net::SocketAddr, process::Command, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Dice, seq::IndexedRandom};
use tidewater_client::wire::frame;
use tidewater_resolver::decoders::xds_samples;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    net::{TcpStream, UdpSocket},
    time::timeout,
};

use super::{Listeners, resolver_command};
use crate::{
    support::{Background, TestCluster, eventually, soon},
    web_client::get,
};

const INPUTS_EACH: u64 = 200;
/// Then the sender hangs up. No verdict depends on an answer to damaged input.
const PATIENCE: Duration = Duration::from_millis(30);
const SPLINTERS: [&[u8]; 7] = [
    b"",
    b"\0",
    b"%",
    b"\xc0\x0c",
    b"\xff\xff",
    b"\x7f\xff\xff\xff",
    b"18446744073709551615",
];
const DNS_QUERY: &[u8] =
    b"\0\x01\x01\0\0\x01\0\0\0\0\0\x01\x03odd\x07service\x09tidewater\x08internal\0\
    \0\x21\0\x01\0\0\x29\x10\0\0\0\0\0\0\0";
/// A stranger's greeting on the lane for calls.
const PEER_HELLO: &[u8] = b"\x08\x01\x19\x01\0\0\0\0\0\0\0\x28\x02\x3a\x02\x20\x06";
const WEBSOCKET: &[u8] = b"GET /v3/watch HTTP/1.1\r\nHost: localhost\r\nConnection: upgrade\r\n\
    Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n\
    \x81\x82\0\0\0\0{}\x89\x80\0\0\0\0";

fn damaged(sample: &[u8], seed: u64) -> Vec<u8> {
    let (mut bytes, mut dice) = (sample.to_vec(), Dice::seed_from_u64(seed));
    for _ in 0..dice.random_range(1..4) {
        let start = dice.random_range(0..=bytes.len());
        let splinter = match dice.random() {
            true => vec![dice.random()],
            false => SPLINTERS.choose(&mut dice).unwrap().to_vec(),
        };
        let length = *[0, 1, splinter.len()].choose(&mut dice).unwrap();
        bytes.splice(start..bytes.len().min(start + length), splinter);
    }
    bytes
}

fn http_get(path: &str) -> Vec<u8> {
    format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").into()
}

fn grpc_call(path: &str, message: &[u8]) -> Vec<u8> {
    let http2_frame = |kind, flags, stream, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let mut headers = b"\x83\x86\x01\x01h\x04".to_vec();
    headers.push(path.len() as u8);
    headers.extend(path.bytes());
    headers.extend(b"\x0f\x10\x10application/grpc");
    let body = [&frame::prefix(message.len()), message].concat();
    [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        http2_frame(4, 0, 0, &[0, 4, 0, 1, 0, 0]),
        http2_frame(1, 4, 1, &headers),
        http2_frame(0, 0, 1, &body),
    ]
    .concat()
}

/// A message with a right checksum, and then a call for the node's description.
fn peer_greeting(hello: &[u8]) -> Vec<u8> {
    let framed = |message: &[u8]| {
        let (content, mut crc) = ([&[0], message].concat(), flate2::Crc::new());
        crc.update(&content);
        let header = [content.len() as u32, crc.sum()].map(u32::to_le_bytes);
        [header.as_flattened(), &content].concat()
    };
    [framed(hello), framed(b"\x0a\0")].concat()
}

async fn send(to: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(to).await.unwrap();
    // The listener may hang up at any byte.
    _ = stream.write_all(bytes).await;
    stream
}

async fn assert_answers(to: SocketAddr, request: &[u8], wanted: &str) {
    let (mut stream, mut answer) = (send(to, request).await, Vec::new());
    while !String::from_utf8_lossy(&answer).contains(wanted) {
        let count = soon(stream.read_buf(&mut answer)).await.unwrap();
        assert!(count > 0, "no {wanted:?} in {}", answer.escape_ascii());
    }
}

/// Damages `sample` before it is wrapped, and after. Whole, it must be answered with `wanted`.
async fn pester(to: SocketAddr, sample: &[u8], wrap: impl Fn(&[u8]) -> Vec<u8>, wanted: &str) {
    assert_answers(to, &wrap(sample), wanted).await;
    let inputs = (0..INPUTS_EACH).map(|seed| match seed % 2 {
        0 => wrap(&damaged(sample, seed)),
        _ => damaged(&wrap(sample), seed),
    });
    let exchange = async |input: Vec<u8>| {
        let mut stream = send(to, &input).await;
        _ = timeout(PATIENCE, copy(&mut stream, &mut sink())).await;
    };
    (stream::iter(inputs).for_each_concurrent(4, exchange)).await;
    assert_answers(to, &wrap(sample), wanted).await;
}

async fn pester_over_udp(to: SocketAddr) {
    let socket = UdpSocket::bind((to.ip(), 0)).await.unwrap();
    for seed in 0..INPUTS_EACH {
        socket.send_to(&damaged(DNS_QUERY, seed), to).await.unwrap();
        _ = timeout(PATIENCE, socket.recv(&mut [0; 512])).await;
    }
}

#[tokio::test]
async fn no_damaged_input_to_a_listener_panics_or_stops_a_program() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    for key in ["/services/api/1", "/services/odd/1"] {
        client.put(key, "127.0.0.2:80").await.unwrap();
    }
    let logs = ["resolver.log", "fleet.log"].map(|name| cluster.dir().join(name));
    let start = |mut command: Command, log| {
        command.stderr(fs::File::create(log).unwrap());
        Background::start(command)
    };
    let node = cluster.client_address(0);
    let [dns, http, xds] = ["dns", "http", "xds"].map(|it| format!("--{it}={}:0", node.ip()));
    let resolver = start(resolver_command(&cluster, &[&dns, &http, &xds]), &logs[0]);
    let addresses = resolver.json();
    let xds: SocketAddr = addresses["xds"].as_str().unwrap().parse().unwrap();
    let at: Listeners = serde_json::from_value(addresses).unwrap();
    let monitor = start(cluster.tidewater(&["fleet", "--watch", &http]), &logs[1]);
    let fleet = monitor.line().split('/').nth(2).unwrap().parse().unwrap();
    let peer = cluster.peer_url(0).replace("http://", "").parse().unwrap();

    let record = br#"{"address":"::1","port":80,"weight":3,"site":"east","tags":["a"]}"#;
    join_all((0..INPUTS_EACH).map(async |seed| {
        let (under, value) = match seed % 2 {
            0 => ("/services/", damaged(b"host.test:80", seed)),
            _ => ("/instances/", damaged(record, seed)),
        };
        let key = [under.as_bytes(), &damaged(b"odd/instance", seed / 2)].concat();
        client.put(key, value).await.unwrap();
    }))
    .await;
    eventually(async || at.records("api.service", "A") == ["127.0.0.2"]).await;
    eventually(async || get(fleet, "/v1/fleet").await.0 == 200).await;

    let pages = [
        (at.http, "/v1/services/odd?tag=a&site=east&wait=1ms"),
        (at.http, "/v1/prometheus?service=odd"),
        (at.http, "/metrics"),
        (fleet, "/v1/fleet?samples_from=0"),
        (fleet, "/metrics"),
        (node, "/livez?verbose&exclude=a"),
    ];
    let ask_for = async |(to, path)| pester(to, &http_get(path), <[u8]>::to_vec, "HTTP/1.1 ").await;
    let watch = |it: &[u8]| grpc_call("/etcdserverpb.Watch/Watch", it);
    let discovery =
        "/envoy.service.discovery.v3.AggregatedDiscoveryService/StreamAggregatedResources";
    let with_length = |it: &[u8]| [&(it.len() as u16).to_be_bytes(), it].concat();
    let (xds_request, name) = (xds_samples().remove(0), cluster.peer_url(0));
    tokio::join!(
        join_all(pages.map(ask_for)),
        pester(node, WEBSOCKET, <[u8]>::to_vec, "HTTP/1.1 101"),
        pester(
            node,
            b"\x0a\x13\x0a\x0f/services/api/1\x18\x01",
            watch,
            "127.0.0.2:80"
        ),
        pester(peer, PEER_HELLO, peer_greeting, &name),
        pester(
            xds,
            &xds_request,
            |it| grpc_call(discovery, it),
            "envoy.config"
        ),
        pester(at.dns, DNS_QUERY, with_length, "7f000002-80"),
        pester_over_udp(at.dns),
    );

    client.put("/services/api/1", "127.0.0.3:80").await.unwrap();
    eventually(async || at.records("api.service", "A") == ["127.0.0.3"]).await;
    // Only a release build ends at a panic.
    for log in logs.into_iter().chain([cluster.log_path(0)]) {
        let text = String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned();
        assert!(!text.contains("panicked"), "{text}");
    }
}
