//! Gives the same header blocks, sound and damaged, to this crate's HPACK decoder and to h2's.

use std::{
    task::{Context, Poll, Waker},
    time::Instant,
};

use futures_util::FutureExt;
use http::{HeaderMap, HeaderValue};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{seeds, wire::*};

/// Each request's method, path and headers. `None` if the connection failed.
type Outcome = Option<Vec<(http::Method, String, HeaderMap)>>;

#[test]
fn what_h2_encodes_is_decoded_as_it_was_sent() {
    for (seed, mut random) in seeds(300) {
        let sent = Vec::from_iter((0..20).map(|_| headers(&mut random)));
        let received = ours(&encoded_by_h2(&sent)).unwrap().into_iter();
        assert!(
            received.map(|(.., headers)| headers).eq(sent),
            "seed {seed}"
        );
    }
}

#[test]
fn damaged_blocks_mean_the_same_to_both() {
    let mut failed = [0, 0];
    for (seed, mut random) in seeds(5_000) {
        let sent = Vec::from_iter((0..4).map(|_| headers(&mut random)));
        let mut blocks = encoded_by_h2(&sent);
        let block = &mut blocks[random.random_range(0..4)];
        // The pseudo-headers are spared, since only h2 requires them to make a URI.
        let at = random.random_range(POST.len() + AUTHORITY_BYTES..block.len());
        match random.random_range(0..4) {
            0 => block.truncate(at),
            1 => block.insert(at, random.random()),
            _ => block[at] ^= 1 << random.random_range(0..8),
        }
        failed[usize::from(same_outcome(&blocks, seed).is_none())] += 1;
    }
    assert!(failed.iter().all(|&count| count > 500), "{failed:?}");
}

#[test]
fn every_index_means_the_same_to_both() {
    for index in 0..=63 {
        // The static table's authority is empty, which only h2 refuses.
        let (indexed, named) = ([0x80 | index], [0x40 | index, 1, b'7']);
        for field in [&indexed[..], &named].into_iter().skip((index == 1).into()) {
            same_outcome(
                &[[POST, field].concat(), [POST, &[0xbe]].concat()],
                index.into(),
            );
        }
    }
    assert_eq!(same_outcome(&[vec![0x82, 0x87, 0x85]], 0).unwrap().len(), 1);
}

#[test]
fn both_evict_the_same_fields() {
    let mut requests = 0;
    for (seed, mut random) in seeds(5_000) {
        let blocks = Vec::from_iter((0..6).map(|turn| {
            let mut block = match random.random_range(0..40) {
                0 => vec![0x3f, 0xe2, 0x1f], // 4,097 bytes, one too many
                1..5 => vec![0x3f, 0xe1, 0x1f],
                5..20 => vec![0x3f, random.random_range(0..128)],
                _ => Vec::new(),
            };
            let len = random.random_range(0..8);
            block.extend([POST, &[0x40, 1, b'a' + turn, len], &vec![b'v'; len.into()]].concat());
            block.extend(
                random
                    .random_bool(0.4)
                    .then(|| 0xbe + random.random_range(0..=turn)),
            );
            block
        }));
        requests += same_outcome(&blocks, seed).map_or(0, |requests| requests.len());
    }
    assert!(requests > 5_000);
}

/// Strings that are mostly ones reach the long codes, the end-of-string symbol and bad padding.
#[test]
fn both_accept_the_same_huffman_strings() {
    let mut accepted = 0;
    for (seed, mut random) in seeds(10_000) {
        let len = random.random_range(0..10);
        let mut block = [POST, &[0, 1, b'n', 0x80 | len]].concat();
        block.extend((0..len).map(|_| random.random_range(0..400).min(255) as u8));
        accepted += same_outcome(&[block], seed).map_or(0, |requests| requests.len());
    }
    assert!(accepted > 1_000);
}

#[test]
fn both_limit_a_block_at_the_same_sizes() {
    // The pseudo-headers count for 124 bytes, and the field "n" for 33 beside its value.
    let of_size = |size: usize| {
        let (whole, rest) = ((size - 124 - 33) / 100, (size - 124 - 33) % 100);
        let field = |len: usize| [&[0x40, 1, b'n', len as u8], &vec![b'v'; len][..]].concat();
        let block = [POST, &field(67), &vec![0xbe; whole - 1], &field(rest)].concat();
        same_outcome(&[block, [POST, &[0xbe]].concat()], size as u64).map(|requests| requests.len())
    };
    assert_eq!(
        [16_383, 16_384, 65_536, 65_537].map(of_size),
        [Some(2), Some(1), Some(1), None]
    );
}

fn same_outcome(blocks: &[Vec<u8>], case: u64) -> Outcome {
    let outcome = ours(blocks);
    assert_eq!(outcome, theirs(blocks), "case {case}: {blocks:x?}");
    outcome
}

fn headers(random: &mut StdRng) -> HeaderMap {
    let names = [
        "authorization",
        "user-agent",
        "via",
        "token",
        "grpc-timeout",
        "x-0_9.~",
    ];
    // This one is long enough for any block to be damaged past its pseudo-headers.
    let mut filler = HeaderValue::from_static("filler");
    filler.set_sensitive(true);
    let mut headers = HeaderMap::from_iter([(http::header::ETAG, filler)]);
    for _ in 0..random.random_range(0..8) {
        let longest = *[2, 2, 20, 400].choose(random).unwrap();
        let len = random.random_range(0..longest);
        let bytes = [b'a'..=b'b', b' '..=b'~', 0..=255]
            .choose(random)
            .unwrap()
            .clone();
        let text = (0..len).map(|_| random.random_range(bytes.clone()));
        let text = Vec::from_iter(text.filter(|&byte| HeaderValue::from_bytes(&[byte]).is_ok()));
        let mut value = HeaderValue::from_bytes(&text).unwrap();
        value.set_sensitive(random.random_bool(0.1));
        headers.append(*names.choose(random).unwrap(), value);
    }
    headers
}

/// The most that h2 takes for the authority "n".
const AUTHORITY_BYTES: usize = 3;

/// The blocks of one connection of h2's client.
fn encoded_by_h2(requests: &[HeaderMap]) -> Vec<Vec<u8>> {
    let (near, mut far) = tokio::io::duplex(1 << 20);
    let (mut client, mut driver) = h2::client::handshake(near).now_or_never().unwrap().unwrap();
    let mut open = Vec::new();
    for headers in requests {
        let mut request = http::Request::post("http://n/").body(()).unwrap();
        request.headers_mut().clone_from(headers);
        open.push(client.send_request(request, true).unwrap());
        assert!((&mut driver).now_or_never().is_none());
    }
    let mut sent = Vec::new();
    assert!(far.read_to_end(&mut sent).now_or_never().is_none());
    let heads = frames_in(&sent[PREFACE.len()..])
        .into_iter()
        .filter(|(kind, ..)| *kind == HEADERS);
    heads.map(|(.., block)| block).collect()
}

fn framed(blocks: &[Vec<u8>]) -> Vec<u8> {
    let streams = (1..).step_by(2).zip(blocks);
    streams
        .flat_map(|(id, block)| frame(HEADERS, END_HEADERS | END_STREAM, id, block))
        .collect()
}

fn ours(blocks: &[Vec<u8>]) -> Outcome {
    let connection = opened(Instant::now());
    connection.receive(&framed(blocks), Instant::now()).ok()?;
    let requests = std::iter::from_fn(|| connection.accept()).map(|call| call.request);
    Some(
        requests
            .map(|it| (it.method.clone(), it.path().into(), it.headers.clone()))
            .collect(),
    )
}

fn theirs(blocks: &[Vec<u8>]) -> Outcome {
    let (mut near, far) = tokio::io::duplex(1 << 20);
    near.write_all(&[opening(), framed(blocks)].concat())
        .now_or_never()
        .unwrap()
        .unwrap();
    let handshake = h2::server::Builder::new()
        .max_header_list_size(16 << 10)
        .handshake::<_, &[u8]>(far);
    let (mut server, mut requests) = (handshake.now_or_never().unwrap().unwrap(), Vec::new());
    while let Poll::Ready(accepted) = server.poll_accept(&mut Context::from_waker(Waker::noop())) {
        let (head, _) = accepted?.ok()?.0.into_parts();
        // h2 checks only the first length of a body, and takes an empty one for zero.
        if head
            .headers
            .get_all("content-length")
            .iter()
            .all(|len| len == "0")
        {
            requests.push((head.method, head.uri.path().into(), head.headers));
        }
    }
    Some(requests)
}
