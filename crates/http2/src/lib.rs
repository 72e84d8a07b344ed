//! The server's side of HTTP/2 (RFC 9113), for one thread, with no I/O and no clock.
//!
//! A driver owns a [`Connection`], gives it the bytes that it reads, and asks it for bytes to write:
//!
//! ```text
//! socket -> Connection::receive -> Request + RequestStream + ResponseStream -> a handler
//! socket <- Connection::take    <- what handlers have written, then a frame of each queue in turn
//! ```
//!
//! For each turn the driver lends a buffer, and a reply that the windows allow is written straight
//! into it. Any other waits as a chunk, is copied once, and is then dropped. Between turns a
//! connection keeps no buffer but the start of a frame. `:authority` may hold any text.
//!
//! | A client that sends | Is bounded by |
//! |---|---|
//! | Streams | [`Limits::streams`]. More are refused |
//! | Data | The windows of [`Limits`]. A stream's small frames share one buffer |
//! | Headers and CONTINUATION | 16 KiB decoded, or 431. Past 64 KiB or 64 frames, GOAWAY |
//! | Resets, pings, settings, and empty, unknown or faulty frames | 65,536 a second beyond two for each call answered, then GOAWAY |
//! | Anything that is answered, without reading | [`Connection::wants_input`] |
//!
//! There is no push, priority or CONNECT. Request trailers are checked and dropped.

mod bandwidth_probe;
mod frame;
mod handles;
mod hpack;
mod received;
mod request;
mod response;
mod session;

pub use frame::ErrorCode;
pub use handles::{Accepted, Connection, RequestStream, ResponseStream, Way};
pub use request::Request;
pub use response::End;

/// What a connection allows its client.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open at once.
    pub streams: u32,
    /// What a client may send on a stream unasked. One that sends HTTP/2's default is never
    /// faulted: Go's `net/http` may use window that it had before it acknowledged this one.
    pub stream_window: u32,
    /// The request bytes that may have arrived and not been taken.
    pub connection_window: u32,
}

/// The stream was reset, or its connection has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reset;
