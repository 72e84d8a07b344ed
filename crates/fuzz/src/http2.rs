//! A client's side of an HTTP/2 connection.

use std::{
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::Bytes;
use tidewater_http2::{Accepted, Connection, Limits};

use crate::Target;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const LIMITS: Limits = Limits {
    streams: 8,
    stream_window: 16 << 10,
    connection_window: 100_000,
};

/// The frames that follow the preface. Every request is echoed, a few bytes of input at a time.
pub const HTTP2: Target = Target {
    name: "http2",
    samples: || {
        let frames: [(u8, u8, u8, &[u8]); 10] = [
            (4, 0, 0, &[0, 4, 0, 0, 0, 9, 0, 1, 0, 0, 0, 0]),
            (1, 4, 1, b"\x83\x86\x84\x40\x01n\x01v"),
            (0, 8, 1, b"\x01more than the window\0"),
            // A table size update, and an authority of "a{" in Huffman code.
            (1, 0, 3, b"\x3f\x61\x83\x86\x41\x83\x1f\xff\xef"),
            (9, 4, 3, &[0x84, 0xbf]),
            (8, 0, 1, &[0, 0, 0, 40]),
            (6, 0, 0, &[0; 8]),
            (0, 1, 1, b"end"),
            (3, 0, 3, &[0, 0, 0, 8]),
            (4, 0, 0, &[0, 4, 0, 1, 0, 0]),
        ];
        let frame = |(kind, flags, stream, payload): (u8, u8, u8, &[u8])| {
            [
                &[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream],
                payload,
            ]
            .concat()
        };
        vec![frames.map(frame).concat()]
    },
    run: |input| {
        let (connection, mut calls, now) = (Connection::new(LIMITS), Vec::new(), Instant::now());
        [PREFACE].into_iter().chain(input.chunks(23)).all(|piece| {
            connection.lend(Vec::new(), 40);
            let outcome = connection.receive(piece, now);
            calls.extend(std::iter::from_fn(|| connection.accept()));
            calls = calls.drain(..).filter_map(echo).collect();
            assert_whole_frames(&connection.take(now));
            outcome.is_ok()
        })
    },
};

/// Hands back a call that has more to come.
fn echo(mut call: Accepted<Bytes>) -> Option<Accepted<Bytes>> {
    loop {
        match (call.body).poll_data(&Context::from_waker(Waker::noop()), Some(0)) {
            Poll::Ready(Some(Ok(data))) if call.response.write(&[&data]) => {}
            Poll::Ready(Some(Ok(data))) => call.response.send(data),
            Poll::Ready(_) => break,
            Poll::Pending => return Some(call),
        }
    }
    call.response.finish_grpc(None);
    None
}

fn assert_whole_frames(mut output: &[u8]) {
    while let [a, b, c, ..] = *output {
        output = &output[9 + u32::from_be_bytes([0, a, b, c]) as usize..];
    }
    assert!(output.is_empty());
}
