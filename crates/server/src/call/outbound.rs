//! The response messages of one call, and the status that ends it.

use std::{
    cell::{Cell, OnceCell},
    future::poll_fn,
    num::NonZeroU32,
    rc::Rc,
    task::Poll,
    time::Duration,
};

use bytes::{BufMut, Bytes, BytesMut};
use prost::{Message, encoding};
use smallvec::{SmallVec, smallvec};
use tidewater_http2::{ErrorCode, ResponseStream, Way};
use tidewater_state::Body;
use tidewater_watch::Output;
use tidewater_wire::{Code, Status, frame, pb};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Call, Piped, Unencoded, unshared::REVIEW_INTERVAL};
use crate::front::{
    connection::send_backlog::{Backlog, Chunk, SHUT_BYTES},
    shard::Shard,
};

/// A long message is encoded this much at a time, as the client takes it.
const CHUNK_BYTES: usize = 128 << 10;
/// Or this much, while many clients are slow to.
const SHORT_CHUNK_BYTES: usize = 16 << 10;
/// The field that holds the header in every response.
const HEADER: u32 = 1;
/// With its tag and length, at the most.
const HEADER_BYTES: usize = 46;
/// How many times longer a short message is in JSON, at the most.
const JSON_GROWTH: usize = 4;

/// Not `ResourceExhausted`: clients and proxies repeat that, and the gateway's 429 asks them to.
pub(super) const TOO_LONG: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: the reply exceeds gRPC's 4 GiB limit; read it in pages or with RangeStream",
);

/// One response message. Its body is encoded only as it is sent.
#[derive(Debug)]
pub(crate) struct Answer {
    head: SmallVec<[u8; HEADER_BYTES]>,
    /// The start of the body, if that is already encoded. Many replies may share it.
    block: Bytes,
    body: Body,
}

impl Answer {
    pub fn with_header(header: pb::ResponseHeader, mut body: Body) -> Self {
        let mut head = smallvec![0; encoding::message::encoded_len(HEADER, &header)];
        encoding::message::encode(HEADER, &header, &mut &mut head[..]);
        let block = body.take_block(usize::MAX).unwrap_or_default();
        Self { head, block, body }
    }

    pub fn without_header(body: Body) -> Self {
        let (head, block) = Default::default();
        Self { head, block, body }
    }

    /// A whole message, with its header.
    pub fn encoded(block: Bytes) -> Self {
        let (head, body) = Default::default();
        Self { head, block, body }
    }

    /// This message as field `field` of another.
    pub fn nested_in(self, field: u32) -> Self {
        let mut head = Vec::new();
        frame::open_field(field, self.len(), &mut head);
        head.extend(self.head);
        let head = head.into();
        Self { head, ..self }
    }

    pub fn len(&self) -> usize {
        self.head.len() + self.block.len() + self.body.len()
    }

    pub fn body(&self) -> &Body {
        &self.body
    }

    /// The memory that it shares with nothing else.
    pub fn held_bytes(&self) -> usize {
        self.head.len() + self.body.held_bytes()
    }
}

impl<M: Message> From<M> for Answer {
    fn from(message: M) -> Self {
        Self {
            head: message.encode_to_vec().into(),
            block: Bytes::new(),
            body: Body::default(),
        }
    }
}

pub(crate) struct Outbound {
    sink: Sink,
    shard: Rc<Shard>,
    of_connection: Rc<Backlog>,
    /// Most calls' replies leave at once, and they never have one.
    of_stream: OnceCell<Rc<Backlog>>,
    stale_ms: Cell<Option<NonZeroU32>>,
    is_mid_message: Cell<bool>,
}

enum Sink {
    Grpc(ResponseStream<Chunk>),
    /// The channel has no bound of its own: its chunks count against the stream's backlog. Not
    /// against the connection's, or replies that wait for their turn to be translated could keep
    /// the one whose turn it is from ever being whole.
    Pipe(
        mpsc::UnboundedSender<Result<Piped, Status>>,
        Option<Way<Chunk>>,
    ),
}

impl Outbound {
    pub fn grpc(call: &Call, stream: ResponseStream<Chunk>) -> Self {
        Self::new(call, Sink::Grpc(stream))
    }

    /// The receiver gets gRPC-framed bytes, then an error or, after success, the channel's end.
    /// Dropping it cancels the call. `way` is that of the HTTP/2 stream that it leads to, if any.
    pub fn pipe(
        call: &Call,
        way: Option<Way<Chunk>>,
    ) -> (Self, mpsc::UnboundedReceiver<Result<Piped, Status>>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self::new(call, Sink::Pipe(sender, way)), receiver)
    }

    fn new(call: &Call, sink: Sink) -> Self {
        Self {
            sink,
            shard: Rc::clone(call.shard()),
            of_connection: Rc::clone(call.connection.backlogs.of(call.method)),
            of_stream: OnceCell::new(),
            stale_ms: Cell::new(None),
            is_mid_message: Cell::new(false),
        }
    }

    fn of_stream(&self) -> &Rc<Backlog> {
        (self.of_stream).get_or_init(|| self.of_connection.of_one_stream())
    }

    fn backlogs(&self) -> impl Iterator<Item = &Rc<Backlog>> {
        self.of_stream
            .get()
            .into_iter()
            .chain([&self.of_connection])
    }

    pub fn has_room(&self) -> bool {
        self.backlogs().all(|backlog| backlog.has_room())
    }

    /// Waits until the client has taken most of what was sent.
    pub async fn room(&self) {
        while !self.has_room() {
            // Boxed so that the rare wait does not enlarge every call.
            Box::pin(async {
                for backlog in self.backlogs() {
                    backlog.room().await;
                }
            })
            .await;
        }
    }

    /// As [`Outbound::room`], whatever the connection's other streams have queued.
    pub async fn own_room(&self) {
        if let Some(backlog) = self.of_stream.get() {
            backlog.room().await;
        }
    }

    /// Whether a message with `len` bytes besides its header would leave without waiting for the
    /// client. Ask before a lease or a lock is found fit to grant, and then send without waiting.
    pub fn is_clear(&self, len: usize) -> bool {
        self.has_room()
            && (self.with_way(|way, growth| way.claim(framed(len) * growth))).unwrap_or(true)
    }

    /// Waits until [`Outbound::is_clear`].
    pub async fn clear(&self, len: usize) {
        while !self.is_clear(len) {
            self.room().await;
            poll_fn(|cx| {
                let claimed = self.with_way(|way, growth| way.poll_claim(framed(len) * growth, cx));
                claimed.unwrap_or(Poll::Ready(()))
            })
            .await;
        }
    }

    /// How many such messages would.
    pub fn clear_for(&self, len: usize) -> usize {
        let most = self.with_way(|way, growth| way.room() / (framed(len) * growth));
        most.unwrap_or(usize::MAX).max(1) * usize::from(self.is_clear(len))
    }

    /// `ask` is also told how much messages grow before they get there.
    fn with_way<T>(&self, ask: impl FnOnce(&Way<Chunk>, usize) -> T) -> Option<T> {
        match &self.sink {
            Sink::Grpc(stream) => Some(ask(&stream.way(), 1)),
            Sink::Pipe(_, way) => way.as_ref().map(|way| ask(way, JSON_GROWTH)),
        }
    }

    /// Returns once the client has taken nothing of what is queued for a whole `period`.
    pub async fn stalled(&self, period: Duration) {
        loop {
            let (before, had_room) = (self.of_stream().taken.get(), self.has_room());
            sleep(period).await;
            if !had_room && !self.has_room() && self.of_stream().taken.get() == before {
                return;
            }
        }
    }

    /// Returns when the client cancels the call or its connection ends.
    pub async fn closed(&self) {
        match &self.sink {
            Sink::Grpc(stream) => poll_fn(|cx| stream.poll_reset(cx)).await,
            Sink::Pipe(sender, _) => Box::pin(sender.closed()).await,
        }
    }

    /// Sends one message, at the pace at which the client reads.
    pub fn send(&self, answer: impl Into<Answer>) -> impl Future<Output = Result<(), Status>> {
        self.send_reviewed(answer.into(), |_| Ok(()))
    }

    /// The same, and shows `review` the records that are left: before each chunk, and now and then
    /// while it waits.
    pub async fn send_reviewed(
        &self,
        answer: Answer,
        mut review: impl FnMut(&Body) -> Result<(), Status>,
    ) -> Result<(), Status> {
        let len = answer.len();
        u32::try_from(len).map_err(|_| TOO_LONG)?;
        let Answer {
            head,
            mut block,
            mut body,
        } = answer;
        if let Some(rest) = body.encoded()
            && self.has_room()
            && self.write_framed(&[&frame::prefix(len), &head, &block, rest])
        {
            return Ok(());
        }
        let mut head = Some(head);
        // One that leaves at once is counted by its chunk.
        let stays = block.len() > SHORT_CHUNK_BYTES || !self.has_room();
        let _held = (stays && !block.is_empty()).then(|| {
            let Backlog {
                memory, purpose, ..
            } = &*self.of_connection;
            Box::new((memory.hold_shared(*purpose, &block), block.clone()))
        });
        loop {
            while body.encoded().is_none() {
                review(&body)?;
                if self.has_room()
                    || Box::pin(timeout(REVIEW_INTERVAL, self.room()))
                        .await
                        .is_ok()
                {
                    break;
                }
            }
            self.room().await;
            if head.is_none() {
                self.shard.long_sends.next_turn().await;
                // Other replies may have taken the room meanwhile.
                self.room().await;
            }
            let most = self.chunk_bytes();
            // Such a chunk may outlast its call, and a slice would keep the whole record alive.
            let may_stay = most <= SHORT_CHUNK_BYTES && matches!(self.sink, Sink::Grpc(_));
            let shared = match block.len().min(most) {
                0 if may_stay && body.is_within_record() => Bytes::new(),
                0 => body.take_block(most).unwrap_or_default(),
                len => block.split_to(len),
            };
            let copied = if shared.is_empty() {
                body.len().min(most)
            } else {
                0
            };
            let mut own = BytesMut::new();
            if let Some(head) = head.take() {
                own = BytesMut::with_capacity(frame::PREFIX_LEN + head.len() + copied);
                own.put_slice(&frame::prefix(len));
                own.put_slice(&head);
            }
            if copied > 0 {
                body.write_next(&mut own, copied);
            }
            self.queue(own, shared);
            let is_whole = block.is_empty() && body.is_empty();
            self.set_mid_message(!is_whole);
            if is_whole {
                return Ok(());
            }
        }
    }

    /// Queues all of a message at once, so that the call cannot end inside it. Wait for
    /// [`Outbound::room`] first.
    pub fn send_whole(&self, mut answer: Answer) -> Result<(), Status> {
        let len = answer.len();
        u32::try_from(len).map_err(|_| TOO_LONG)?;
        let mut whole = BytesMut::with_capacity(frame::PREFIX_LEN + len);
        for part in [&frame::prefix(len)[..], &answer.head, &answer.block] {
            whole.put_slice(part);
        }
        answer.body.write_next(&mut whole, usize::MAX);
        self.queue(whole, Bytes::new());
        Ok(())
    }

    /// See [`ResponseStream::mark_as_flow`].
    pub fn mark_as_flow(&self) {
        if let Sink::Grpc(stream) = &self.sink {
            stream.mark_as_flow();
        }
    }

    /// Whether the bytes sent so far may end inside a message.
    pub fn is_mid_message(&self) -> bool {
        self.is_mid_message.get()
    }

    /// Records whether the bytes sent so far may end inside a message. See [`Outbound::finish`].
    pub fn set_mid_message(&self, is_mid_message: bool) {
        self.is_mid_message.set(is_mid_message);
    }

    /// How much to make at a time. It fits in the stream's window, unless that is all but shut.
    pub fn chunk_bytes(&self) -> usize {
        let Backlog {
            memory, purpose, ..
        } = &*self.of_connection;
        let most = match memory.budget().is_borrowing(*purpose) {
            false => CHUNK_BYTES,
            true => SHORT_CHUNK_BYTES,
        };
        match &self.sink {
            Sink::Grpc(stream) => {
                (stream.window_left().saturating_sub(framed(0))).clamp(SHUT_BYTES, most)
            }
            Sink::Pipe(..) => most,
        }
    }

    /// Queues bytes that already carry their gRPC prefixes: this call's `own`, then those that it
    /// shares with others. Wait for [`Outbound::room`] first. If the client has gone they are
    /// dropped, and [`Outbound::closed`] tells.
    pub fn send_framed(&self, own: BytesMut, shared: Bytes) {
        if !own.is_empty() || !shared.is_empty() {
            self.queue(own, shared);
        }
    }

    /// As [`Outbound::send_framed`], but copies `parts` into the write that the connection is about
    /// to make. False, with nothing sent, if it is making none or they would have to wait.
    #[must_use]
    pub fn write_framed(&self, parts: &[&[u8]]) -> bool {
        let is_written = matches!(&self.sink, Sink::Grpc(stream) if stream.write(parts));
        if is_written {
            let len = parts.iter().map(|part| part.len()).sum();
            (self.of_connection.memory).note_taken(self.of_connection.purpose, len);
        }
        is_written
    }

    /// A pipe takes events that are still to be encoded as they are. All else is handed back.
    pub fn pass_unencoded(&self, output: Output) -> Option<Output> {
        let (Sink::Pipe(sender, _), Some(_)) = (&self.sink, output.unencoded_address()) else {
            return Some(output);
        };
        let events = Unencoded::new(output, self.of_stream());
        drop(sender.send(Ok(Piped::Events(Box::new(events)))));
        None
    }

    fn queue(&self, own: BytesMut, shared: Bytes) {
        if self.write_framed(&[&own, &shared]) {
            return;
        }
        let (of_stream, of_connection) = (self.of_stream(), &self.of_connection);
        let chunk = |of_connection| Chunk::new(own, shared, of_stream, of_connection);
        match &self.sink {
            Sink::Grpc(stream) => chunk(Some(of_connection)).send_on(stream),
            Sink::Pipe(sender, _) => drop(sender.send(Ok(Piped::Chunk(chunk(None))))),
        }
    }

    /// Tells the client how old the replies may be. Call it before the first.
    pub fn mark_stale(&self, age: Duration) {
        let success = Status::stale(age);
        self.stale_ms.set(success.stale_ms);
        if let Sink::Pipe(sender, _) = &self.sink {
            drop(sender.send(Ok(Piped::Hints(success))));
        }
    }

    /// Resets the stream as unprocessed, unless the client has had part of a reply. gRPC's libraries then
    /// repeat the call once, unseen, whatever it is. So it must have had no effect.
    pub fn refuse_stream(&self) {
        if let Sink::Grpc(stream) = &self.sink {
            stream.refuse();
        }
    }

    /// A pipe ends only when this is dropped.
    pub fn finish(&self, status: &Status) {
        match &self.sink {
            // After half a message, Go's client reports Internal whatever the trailers say. It reads
            // this reset as DeadlineExceeded, since its own deadline has passed too. If it has not, the
            // call is repeated, which is why no write ends with that code.
            Sink::Grpc(stream)
                if status.code == Code::DeadlineExceeded && self.is_mid_message.get() =>
            {
                stream.reset(ErrorCode::Cancel);
            }
            Sink::Grpc(stream) => match self.stale_ms.get().filter(|_| status.code == Code::Ok) {
                None => finish(stream, status),
                stale_ms => finish(
                    stream,
                    &Status {
                        stale_ms,
                        ..status.clone()
                    },
                ),
            },
            Sink::Pipe(..) if status.code == Code::Ok => {}
            Sink::Pipe(sender, _) => drop(sender.send(Err(status.clone()))),
        }
    }
}

fn framed(len: usize) -> usize {
    frame::PREFIX_LEN + HEADER_BYTES + len
}

/// Always ends with trailers. Go's client would repeat a write whose stream was merely reset.
pub(crate) fn finish(stream: &ResponseStream<Chunk>, status: &Status) {
    stream.finish_grpc((*status != Status::OK).then(|| status.to_trailers()));
}
