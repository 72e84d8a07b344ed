//! Gives the same frames, sound and damaged, to this server and to h2's.

use std::{
    collections::BTreeMap,
    pin::pin,
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::Bytes;
use futures_util::FutureExt;
use http::HeaderMap;
use rand::{RngExt, rngs::StdRng};
use tidewater_http2::Connection;

use crate::{seeds, wire::*};

/// The requests that came whole, in order. `None` if the connection failed.
type Outcome = Option<Vec<(String, HeaderMap, Vec<u8>)>>;

#[test]
fn sound_frames_mean_the_same_to_both() {
    let mut requests = 0;
    for (seed, mut random) in seeds(2_000) {
        let input = [opening(), script(&mut random).concat()].concat();
        let outcome = ours(&input, &mut random);
        assert_eq!(outcome, theirs(&input), "seed {seed}");
        requests += outcome.unwrap().len();
    }
    assert!(requests > 2_000);
}

/// The protocol leaves a choice between ending a stream and ending the connection, and h2 often
/// chooses otherwise. It also lets trailers hold pseudo-headers. But where both go on, h2 must see
/// every request that this server does.
#[test]
fn damaged_frames_make_no_request_that_h2_reads_otherwise() {
    let (mut tally, mut stricter) = (BTreeMap::new(), 0);
    for (seed, mut random) in seeds(20_000) {
        let mut frames = script(&mut random);
        for _ in 0..random.random_range(1..3) {
            damage(&mut frames, &mut random);
        }
        let input = [opening(), frames.concat()].concat();
        let (ours, theirs) = (ours(&input, &mut random), theirs(&input));
        *tally.entry((ours.is_some(), theirs.is_some())).or_insert(0) += 1;
        if let (Some(ours), Some(theirs)) = (&ours, &theirs) {
            let mut rest = theirs.iter();
            let is_shared = ours.iter().all(|it| rest.any(|other| other == it));
            assert!(
                is_shared,
                "seed {seed}: {ours:?} against {theirs:?} from {frames:x?}"
            );
            stricter += usize::from(ours != theirs);
        }
    }
    println!("(ours goes on, h2 goes on): {tally:?}; ours resets more in {stricter}");
    assert!(tally[&(true, true)] > 2_000 && tally[&(false, false)] > 2_000);
}

fn script(random: &mut StdRng) -> Vec<Vec<u8>> {
    let (mut frames, mut open, mut next) = (Vec::new(), Vec::new(), 1);
    let mut table_entries = 0;
    for _ in 0..random.random_range(1..20) {
        let ends = u8::from(random.random_ratio(2, 5));
        let pick = random.random_range(0..open.len().max(1));
        match (random.random_range(0..12), open.get(pick).copied()) {
            (0..5, Some(id)) => {
                let data: Vec<u8> = (0..random.random_range(0..12))
                    .map(|_| random.random())
                    .collect();
                frames.push(padded(DATA, ends, id, &data, random));
                open.retain(|&other| other != id || ends == 0);
            }
            (5, Some(id)) => {
                let (trailers, cancel) = (b"\0\x01t\x01v", [0, 0, 0, 8]);
                frames.push(match ends {
                    0 => frame(HEADERS, END_HEADERS | END_STREAM, id, trailers),
                    _ => frame(RST_STREAM, 0, id, &cancel),
                });
                open.remove(pick);
            }
            (6, id) => frames.push(frame(WINDOW_UPDATE, 0, id.unwrap_or(0), &[0, 0, 1, 0])),
            (7, _) => frames.push(match random.random_range(0..4) {
                0 => frame(PING, 0, 0, &[1; 8]),
                1 => frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 1, 0]),
                2 => frame(PRIORITY, 0, next, &[0; 5]),
                _ => frame(0x42, 0, next, b"unknown"),
            }),
            _ => {
                let mut block = vec![0x83, 0x86, 0x04, 4];
                block.extend(format!("/{:03}", next / 8).bytes());
                match random.random_range(0..3) {
                    0 if table_entries > 0 => {
                        block.push(0xbe + random.random_range(0..table_entries))
                    }
                    1 => {
                        block.extend([0x40, 1, b'n', 1, random.random_range(b'a'..=b'z')]);
                        table_entries += 1;
                    }
                    _ => {}
                }
                let rest = block.split_off(random.random_range(0..=block.len()));
                match random.random() {
                    true => frames.extend([
                        padded(HEADERS, ends, next, &block, random),
                        frame(CONTINUATION, END_HEADERS, next, &rest),
                    ]),
                    false => {
                        let block = [&[0, 0, 0, 0, 9], &block[..], &rest].concat();
                        frames.push(padded(
                            HEADERS,
                            ends | END_HEADERS | 0x20,
                            next,
                            &block,
                            random,
                        ));
                    }
                }
                open.extend((ends == 0).then_some(next));
                next += 2 * random.random_range(1..3);
            }
        }
    }
    frames
}

fn padded(kind: u8, flags: u8, stream: u32, payload: &[u8], random: &mut StdRng) -> Vec<u8> {
    match random.random_range(0..12) {
        len @ 0..3 => {
            let payload = [&[len], payload, &vec![0; len.into()]].concat();
            frame(kind, flags | 8, stream, &payload)
        }
        _ => frame(kind, flags, stream, payload),
    }
}

fn damage(frames: &mut Vec<Vec<u8>>, random: &mut StdRng) {
    let [one, other] = [(); 2].map(|()| random.random_range(0..frames.len()));
    let at = random.random_range(2..frames[one].len());
    match random.random_range(0..6) {
        0 => frames.swap(one, other),
        1 => frames.insert(other, frames[one].clone()),
        2 => frames[one][3] = random.random_range(0..10),
        3 => frames[one][8] = random.random_range(0..10),
        _ => frames[one][at] ^= 1 << random.random_range(0..8),
    }
}

/// The body, if all of it has come.
fn whole<E>(mut poll: impl FnMut() -> Poll<Option<Result<Bytes, E>>>) -> Option<Vec<u8>> {
    let mut body = Vec::new();
    loop {
        match poll() {
            Poll::Ready(Some(data)) => body.extend(data.ok()?),
            Poll::Ready(None) => return Some(body),
            Poll::Pending => return None,
        }
    }
}

fn ours(mut input: &[u8], random: &mut StdRng) -> Outcome {
    let connection = Connection::<Bytes>::new(LIMITS);
    while !input.is_empty() {
        let piece = input
            .split_off(..random.random_range(1..=input.len().min(60)))
            .unwrap();
        connection.receive(piece, Instant::now()).ok()?;
        written(&connection);
    }
    let cx = Context::from_waker(Waker::noop());
    let requests = std::iter::from_fn(|| connection.accept()).filter_map(|mut it| {
        let body = whole(|| it.body.poll_data(&cx, None))?;
        // h2 alone refuses gRPC's authorities and paths that are not a URI's.
        let authority = it.request.authority().unwrap_or("node");
        authority.parse::<http::uri::Authority>().ok()?;
        let path: http::uri::PathAndQuery = it.request.path().parse().ok()?;
        Some((path.to_string(), it.request.headers.clone(), body))
    });
    Some(requests.collect())
}

fn theirs(input: &[u8]) -> Outcome {
    let cx = &mut Context::from_waker(Waker::noop());
    let (mut near, far) = tokio::io::duplex(1 << 20);
    let sent = tokio::io::AsyncWriteExt::write_all(&mut near, input).now_or_never();
    sent.unwrap().unwrap();
    let Poll::Ready(server) = pin!(h2::server::handshake(far)).poll(cx) else {
        panic!("the preface is whole");
    };
    let (mut server, mut streams) = (server.unwrap(), Vec::new());
    while let Poll::Ready(accepted) = server.poll_accept(cx) {
        streams.push(accepted?.ok()?);
    }
    let requests = streams.into_iter().filter_map(|(request, mut respond)| {
        let (head, mut body) = request.into_parts();
        let body = whole(|| body.poll_data(cx)).filter(|_| respond.poll_reset(cx).is_pending())?;
        Some((head.uri.path_and_query()?.to_string(), head.headers, body))
    });
    Some(requests.collect())
}
