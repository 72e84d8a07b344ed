//! What a hostile or careless client can make a connection do and hold.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_http2::{End, ErrorCode};

use crate::wire::*;

fn request(stream: u32) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, POST)
}

#[test]
fn floods_of_frames_that_do_no_work_end_the_connection() {
    let floods: [fn(u32) -> Vec<u8>; 8] = [
        |id| [request(id), frame(RST_STREAM, 0, id, &[0, 0, 0, 8])].concat(),
        |id| [request(id), frame(WINDOW_UPDATE, 0, id, &[0; 4])].concat(),
        |id| frame(HEADERS, END_HEADERS, id, &[0x83]),
        |_| frame(PING, 0, 0, &[0; 8]),
        |_| frame(SETTINGS, 0, 0, &[]),
        |_| frame(DATA, 0, 1, &[]),
        |id| frame(PRIORITY, 0, id, &[0; 5]),
        |_| frame(0x77, 0, 0, &[]),
    ];
    for (row, flood) in floods.into_iter().enumerate() {
        let now = Instant::now();
        let connection = opened(now);
        connection.receive(&request(1), now).unwrap();
        let _open = connection.accept().unwrap();
        let error = (1..=65_536).find_map(|round| {
            let outcome = connection.receive(&flood(1 + 2 * round), now);
            assert!(connection.accept().is_none(), "row {row} started a call");
            outcome.err()
        });
        assert_eq!(error, Some(ErrorCode::EnhanceYourCalm), "row {row}");
        assert_eq!(written(&connection).last().unwrap().0, GOAWAY);
    }
}

#[test]
fn pings_may_go_on_for_ever_but_not_unread() {
    let mut now = Instant::now();
    let connection = opened(now);
    let pings = frame(PING, 0, 0, &[0; 8]).repeat(40_000);
    for _ in 0..3 {
        now += Duration::from_secs(1);
        connection.receive(&pings, now).unwrap();
        assert!(!connection.wants_input());
        assert_eq!(written(&connection).len(), 40_000);
        assert!(connection.wants_input());
    }
}

#[test]
fn short_requests_for_long_answers_wait_while_those_are_unread() {
    let now = Instant::now();
    let connection = opened(now);
    let input: Vec<u8> = (0..LIMITS.streams)
        .flat_map(|n| frame(HEADERS, END_HEADERS | END_STREAM, 1 + 2 * n, POST))
        .collect();
    connection.receive(&input, now).unwrap();
    let long = ("long".parse().unwrap(), "x".repeat(16_000).parse().unwrap());
    let trailers: http::HeaderMap = [long].into_iter().collect();
    let mut answered = 0;
    for _ in 0..4 {
        while let Some(accepted) = connection.accept() {
            accepted.response.finish_grpc(Some(trailers.clone()));
        }
        assert!(connection.owed_bytes() < (512 + 16) << 10);
        answered += written(&connection).len();
    }
    assert_eq!(answered, LIMITS.streams as usize);
}

#[test]
fn a_header_block_is_bounded_in_frames_and_in_bytes() {
    for (fragment, most) in [(vec![], 64), (vec![0x84; 16 << 10], 4)] {
        let now = Instant::now();
        let connection = opened(now);
        connection
            .receive(&frame(HEADERS, 0, 1, POST), now)
            .unwrap();
        let more = frame(CONTINUATION, 0, 1, &fragment);
        let error = (0..most).find_map(|_| connection.receive(&more, now).err());
        assert_eq!(error, Some(ErrorCode::EnhanceYourCalm));
    }
}

#[test]
fn a_stream_past_its_window_or_the_limit_is_reset_and_no_other() {
    let now = Instant::now();
    let connection = opened(now);
    let mut input: Vec<u8> = (0..=LIMITS.streams)
        .flat_map(|n| request(1 + 2 * n))
        .collect();
    for (stream, len) in [(3, 65_536), (5, 65_535)] {
        input.extend(
            vec![0; len]
                .chunks(16 << 10)
                .flat_map(|data| frame(DATA, 0, stream, data)),
        );
    }
    connection.receive(&input, now).unwrap();
    let resets = [
        (RST_STREAM, 201, vec![0, 0, 0, 7]),
        (RST_STREAM, 3, vec![0, 0, 0, 3]),
    ];
    assert_eq!(written(&connection), resets);
    assert_eq!(std::iter::from_fn(|| connection.accept()).count(), 99);
}

#[test]
fn a_call_costs_three_frames_and_other_calls_end_while_the_window_is_shut() {
    let now = Instant::now();
    let connection = opened(now);
    let call = |id, len| {
        let whole = frame(HEADERS, END_HEADERS | END_STREAM, id, POST);
        connection.receive(&whole, now).unwrap();
        let response = connection.accept().unwrap().response;
        response.send(Bytes::from(vec![7; len]));
        response.finish(End::GrpcOk);
        let frames = written(&connection).into_iter();
        frames
            .map(|(kind, _, payload)| (kind, payload.len()))
            .collect::<Vec<_>>()
    };
    call(1, 10);
    assert_eq!(call(3, 10), [(HEADERS, 2), (DATA, 10), (HEADERS, 1)]);
    assert_eq!(call(5, 70_000).last().unwrap().0, DATA);
    assert_eq!(call(7, 0), [(HEADERS, 2), (HEADERS, 1)]);
}

#[test]
fn winding_down_serves_what_was_on_its_way() {
    let now = Instant::now();
    let connection = opened(now);
    connection.wind_down();
    let [(GOAWAY, ..), (PING, _, ping)] = &written(&connection)[..] else {
        panic!("no GOAWAY and ping");
    };
    let input = [
        request(1),
        frame(PING, 1, 0, ping),
        request(3),
        frame(DATA, 0, 3, &[0]),
    ];
    connection.receive(&input.concat(), now).unwrap();
    assert_eq!(
        written(&connection),
        [(GOAWAY, 0, vec![0, 0, 0, 1, 0, 0, 0, 0])]
    );
    let last = connection.accept().unwrap();
    assert!(connection.accept().is_none() && !connection.has_parted());
    last.response.finish_grpc(None);
    assert!(connection.has_parted());
}
