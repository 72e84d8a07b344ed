//! A client's frames, made and read without the code under test.

use std::time::Instant;

use bytes::Bytes;
use tidewater_http2::{Connection, Limits};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
/// `POST`, `http` and `/`, from the static table.
pub const POST: &[u8] = &[0x83, 0x86, 0x84];

pub const LIMITS: Limits = Limits {
    streams: 100,
    stream_window: 16 << 10,
    connection_window: 1 << 20,
};

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let len = (payload.len() as u32).to_be_bytes();
    [&len[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub fn opening() -> Vec<u8> {
    [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()
}

/// A connection whose settings have been sent and acknowledged.
pub fn opened(now: Instant) -> Connection<Bytes> {
    let connection = Connection::new(LIMITS);
    let opening = [opening(), frame(SETTINGS, 1, 0, &[])].concat();
    connection.receive(&opening, now).unwrap();
    written(&connection);
    connection
}

/// The kind, stream and payload of each frame that is due.
pub fn written(connection: &Connection<Bytes>) -> Vec<(u8, u32, Vec<u8>)> {
    connection.lend(Vec::new(), usize::MAX);
    frames_in(&connection.take(Instant::now()))
}

pub fn frames_in(mut rest: &[u8]) -> Vec<(u8, u32, Vec<u8>)> {
    let mut frames = Vec::new();
    while let &[a, b, c, kind, _, d, e, f, g, ..] = rest {
        let payload;
        (payload, rest) = rest[9..].split_at(u32::from_be_bytes([0, a, b, c]) as usize);
        frames.push((kind, u32::from_be_bytes([d, e, f, g]), payload.to_vec()));
    }
    assert!(rest.is_empty());
    frames
}
