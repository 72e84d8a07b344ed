//! What the driver and the handlers hold of one session.

use std::{
    cell::RefCell,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::{Buf, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header::CONTENT_TYPE};

use crate::{
    End, ErrorCode, Limits, Request, Reset,
    session::{Session, remember},
};

/// A client that leaves this many bytes of heads and acknowledgements unread is not read either.
const MAX_OWED_BYTES: usize = 512 << 10;
const KEPT_REQUESTS: usize = 4;

/// One connection, whose responses are made of chunks of type `B`. Dropping it resets its streams.
pub struct Connection<B: Buf>(Rc<RefCell<Session<B>>>);

/// A new stream.
pub struct Accepted<B: Buf> {
    pub request: Rc<Request>,
    pub body: RequestStream<B>,
    pub response: ResponseStream<B>,
}

impl<B: Buf> Connection<B> {
    /// Its first write is the server's settings.
    pub fn new(limits: Limits) -> Self {
        Self(Rc::new(RefCell::new(Session::new(limits))))
    }

    /// The session's own memory, so that a caller can prefetch it.
    pub fn memory(&self) -> &impl Sized {
        &*self.0
    }

    /// Gives the head of every gRPC response one more short field. Call it before any input.
    pub fn add_to_grpc_heads(&self, field: (HeaderName, HeaderValue)) {
        self.0.borrow_mut().add_to_grpc_heads(field);
    }

    /// Takes in bytes, cut anywhere. After an error, write once more, for the GOAWAY, and hang up.
    pub fn receive(&self, input: &[u8], now: Instant) -> Result<(), ErrorCode> {
        self.0.borrow_mut().receive(input, now)
    }

    /// Call it until `None` after each input. A stream that was reset in the same input is left out.
    ///
    /// A few bytes can ask for a long answer, so requests wait here, as input does in the socket,
    /// until [`Connection::wants_input`]. Call it again then.
    pub fn accept(&self) -> Option<Accepted<B>> {
        if !self.wants_input() {
            return None;
        }
        let mut session = self.0.borrow_mut();
        while let Some((id, request)) = session.arrived.pop_front() {
            if session.is_open(id) {
                let handle = || Handle(Rc::clone(&self.0), id);
                return Some(Accepted {
                    request,
                    body: RequestStream(handle()),
                    response: ResponseStream(handle()),
                });
            }
        }
        session.arrived.shrink_to(KEPT_REQUESTS);
        None
    }

    /// Until [`Connection::rest`], nothing wakes the driver.
    pub fn begin_turn(&self) {
        self.0.borrow_mut().is_driver_awake = true;
    }

    /// Gives an empty buffer for the next write, which should stop at about `enough` bytes.
    pub fn lend(&self, mut buffer: Vec<u8>, enough: usize) {
        let mut session = self.0.borrow_mut();
        buffer.append(&mut session.owed);
        (session.owed, session.enough) = (buffer, enough);
    }

    /// Returns the buffer that was lent, with all that may be sent and fits.
    pub fn take(&self, now: Instant) -> Vec<u8> {
        self.0.borrow_mut().take(now)
    }

    /// Whether another write would have more.
    pub fn has_queued(&self) -> bool {
        self.0.borrow().has_queued()
    }

    /// Ends the turn, and has `driver` woken when there is more to write.
    pub fn rest(&self, driver: &Waker) {
        let mut session = self.0.borrow_mut();
        session.is_driver_awake = false;
        remember(&mut session.driver, driver);
    }

    /// Frames that wait for [`Connection::take`] and belong to no chunk.
    pub fn owed_bytes(&self) -> usize {
        self.0.borrow().owed.len()
    }

    pub fn wants_input(&self) -> bool {
        self.owed_bytes() < MAX_OWED_BYTES
    }

    /// Goes through the streams that have data queued. `must_end` gets a stream's next chunk and, if
    /// that waits for the stream's own window, how many earlier calls found it so with nothing sent
    /// since. If it says yes, what is queued is dropped, and a gRPC call ends with `trailers`.
    pub fn end_slow_streams(
        &self,
        trailers: impl Fn() -> HeaderMap,
        must_end: impl FnMut(&B, Option<u16>) -> bool,
    ) {
        self.0.borrow_mut().end_slow_streams(trailers, must_end);
    }

    /// Whether the client's preface has come.
    pub fn has_begun(&self) -> bool {
        self.0.borrow().has_begun()
    }

    /// Asks for a sign of life, unless the last such ping is still unanswered.
    pub fn ping(&self) {
        self.0.borrow_mut().ping();
    }

    /// Sends GOAWAY, and takes no new streams after one more round trip.
    pub fn wind_down(&self) {
        self.0.borrow_mut().wind_down();
    }

    /// It has wound down, and its last stream has ended. Write what is left, and hang up.
    pub fn has_parted(&self) -> bool {
        self.0.borrow().has_parted()
    }
}

impl<B: Buf> Drop for Connection<B> {
    fn drop(&mut self) {
        let mut session = self.0.borrow_mut();
        session.end_all_streams();
        session.driver = None;
    }
}

struct Handle<B>(Rc<RefCell<Session<B>>>, u32);

impl<B> Handle<B> {
    fn with<T>(&self, act: impl FnOnce(&mut Session<B>, u32) -> T) -> T {
        act(&mut self.0.borrow_mut(), self.1)
    }

    fn way(&self) -> Way<B> {
        Way(Self(Rc::clone(&self.0), self.1))
    }
}

/// The way out for a response's messages that are true only for a moment. One that is written
/// right after a successful claim does not wait behind anything.
pub struct Way<B>(Handle<B>);

impl<B> Way<B> {
    /// Whether a message of `len` bytes can be framed at once. If not, room is kept for it. Of one
    /// that is longer than 1 KiB, or than the stream's first window, only so much need fit.
    pub fn claim(&self, len: usize) -> bool {
        self.0.with(|session, id| session.claim(id, len))
    }

    /// Ready once [`Way::claim`] succeeds, as it does on a stream that has ended.
    pub fn poll_claim(&self, len: usize, cx: &Context<'_>) -> Poll<()> {
        self.0.with(|session, id| session.poll_claim(id, len, cx))
    }

    /// How much a claim would let through.
    pub fn room(&self) -> usize {
        self.0.with(|session, id| session.room_for_claim(id))
    }
}

/// The body of a request. It is cut off when its response ends.
pub struct RequestStream<B: Buf>(Handle<B>);

impl<B: Buf> RequestStream<B> {
    /// That of its response.
    pub fn way(&self) -> Way<B> {
        self.0.way()
    }

    /// All that has arrived. With `wanted`, the stream's window is kept open, and wide enough for
    /// that many more bytes. Without, the client must stop when it has used what it has.
    pub fn poll_data(
        &mut self,
        cx: &Context<'_>,
        wanted: Option<usize>,
    ) -> Poll<Option<Result<Bytes, Reset>>> {
        self.0.with(|session, id| session.poll_data(id, cx, wanted))
    }
}

impl<B: Buf> Drop for RequestStream<B> {
    fn drop(&mut self) {
        self.0.with(Session::stop_reading);
    }
}

/// What is sent on a stream that has been reset is dropped. Dropping this unfinished resets it.
pub struct ResponseStream<B: Buf>(Handle<B>);

impl<B: Buf> ResponseStream<B> {
    pub fn way(&self) -> Way<B> {
        self.0.way()
    }

    /// Begins a response that is not gRPC's.
    pub fn send_head(&self, status: StatusCode, headers: &HeaderMap) {
        (self.0).with(|session, id| session.send_head(id, (status, headers), false));
    }

    /// The whole of a response that has no body.
    pub fn send_only_head(&self, status: StatusCode, headers: &HeaderMap) {
        (self.0).with(|session, id| session.send_head(id, (status, headers), true));
    }

    /// Queues a chunk, after gRPC's head if there has been none. The caller bounds what is queued.
    pub fn send(&self, chunk: B) {
        self.0.with(|session, id| session.send_data(id, chunk));
    }

    /// As [`ResponseStream::send`], but copies `parts` into the lent buffer. False, with nothing
    /// done, if they would have to wait.
    #[must_use]
    pub fn write(&self, parts: &[&[u8]]) -> bool {
        self.0.with(|session, id| session.write_data(id, parts))
    }

    /// What the stream's own window allows beyond what is queued.
    pub fn window_left(&self) -> usize {
        self.0.with(|session, id| session.window_left(id))
    }

    /// Says that the response is a lasting flow, for which a wide window matters more than a quick one.
    pub fn mark_as_flow(&self) {
        self.0.with(|session, id| session.mark_as_flow(id));
    }

    /// Ends a response that has begun.
    pub fn finish(&self, end: End) {
        self.0.with(|session, id| session.send_end(id, end));
    }

    /// Ends a gRPC call with these trailers, or with success.
    pub fn finish_grpc(&self, trailers: Option<HeaderMap>) {
        if self.0.with(|session, id| session.has_head(id)) {
            return self.finish(trailers.map_or(End::GrpcOk, |it| End::Trailers(Box::new(it))));
        }
        let mut fields = trailers.unwrap_or_default();
        (fields.entry("grpc-status")).or_insert(HeaderValue::from_static("0"));
        fields.insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        self.send_only_head(StatusCode::OK, &fields);
    }

    pub fn reset(&self, code: ErrorCode) {
        self.0.with(|session, id| session.abandon(id, code));
    }

    /// Says that the request had no effect. Does nothing once the response has begun.
    pub fn refuse(&self) {
        if !self.0.with(|session, id| session.has_head(id)) {
            self.reset(ErrorCode::RefusedStream);
        }
    }

    /// Ready once the client has reset the stream, or the connection has ended.
    pub fn poll_reset(&self, cx: &Context<'_>) -> Poll<()> {
        self.0.with(|session, id| session.poll_reset(id, cx))
    }
}

impl<B: Buf> Drop for ResponseStream<B> {
    fn drop(&mut self) {
        (self.0).with(|session, id| session.abandon(id, ErrorCode::Cancel));
    }
}
