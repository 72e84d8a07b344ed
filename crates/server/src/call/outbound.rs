//! The response messages of one call, and the status that ends it.

use std::{cell::RefCell, future::poll_fn, rc::Rc};

use bytes::{BufMut, Bytes, BytesMut};
use h2::{SendStream, server::SendResponse};
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use prost::{Message, encoding};
use tidewater_state::Body;
use tidewater_watch::Output;
use tidewater_wire::{Code, Status, frame, pb};
use tokio::sync::mpsc;

use super::{
    Call, Piped, Unencoded,
    backlog::{Backlog, Chunk},
};

/// A long message is encoded this much at a time, as the client takes it.
const CHUNK_BYTES: usize = 128 << 10;
/// Or this much, while many clients are slow to.
const SHORT_CHUNK_BYTES: usize = 16 << 10;
/// The field that holds the header in every response.
const HEADER: u32 = 1;

const TOO_LONG: Status = Status::constant(
    Code::ResourceExhausted,
    "tidewater: the reply exceeds gRPC's 4 GiB limit; read it in pages or with RangeStream",
);

/// One response message. Its body is encoded only as it is sent.
#[derive(Debug)]
pub(crate) struct Answer {
    head: Vec<u8>,
    /// The start of the body, if that is already encoded. Many replies may share it.
    block: Bytes,
    body: Body,
}

impl Answer {
    pub fn with_header(header: pb::ResponseHeader, mut body: Body) -> Self {
        let mut head = Vec::with_capacity(encoding::message::encoded_len(HEADER, &header));
        encoding::message::encode(HEADER, &header, &mut head);
        let block = body.take_block(usize::MAX).unwrap_or_default();
        Self { head, block, body }
    }

    pub fn without_header(body: Body) -> Self {
        let (head, block) = Default::default();
        Self { head, block, body }
    }

    /// This message as field `field` of another.
    pub fn nested_in(self, field: u32) -> Self {
        let mut head = Vec::new();
        frame::open_field(field, self.len(), &mut head);
        head.extend(self.head);
        Self { head, ..self }
    }

    pub fn len(&self) -> usize {
        self.head.len() + self.block.len() + self.body.len()
    }

    /// The memory that it shares with nothing else.
    pub fn held_bytes(&self) -> usize {
        self.head.len() + self.body.held_bytes()
    }
}

impl<M: Message> From<M> for Answer {
    fn from(message: M) -> Self {
        Self {
            head: message.encode_to_vec(),
            block: Bytes::new(),
            body: Body::default(),
        }
    }
}

pub(crate) struct Outbound {
    sink: Sink,
    /// The stream's own, and its connection's.
    backlogs: [Rc<Backlog>; 2],
}

enum Sink {
    Grpc(RefCell<GrpcStream>),
    /// The channel has no bound of its own: its chunks count against the stream's backlog. Not
    /// against the connection's, or replies that wait for their turn to be translated could keep
    /// the one whose turn it is from ever being whole.
    Pipe(mpsc::UnboundedSender<Result<Piped, Status>>),
}

enum GrpcStream {
    Unanswered(SendResponse<Chunk>),
    Open(SendStream<Chunk>),
}

impl Outbound {
    pub fn grpc(call: &Call, respond: SendResponse<Chunk>) -> Self {
        let stream = RefCell::new(GrpcStream::Unanswered(respond));
        Self::new(call, Sink::Grpc(stream))
    }

    /// The receiver gets gRPC-framed bytes, then an error or, after success, the channel's end.
    /// Dropping it cancels the call.
    pub fn pipe(call: &Call) -> (Self, mpsc::UnboundedReceiver<Result<Piped, Status>>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self::new(call, Sink::Pipe(sender)), receiver)
    }

    fn new(call: &Call, sink: Sink) -> Self {
        let shared = Rc::clone(call.connection.backlogs.of(call.method));
        let backlogs = [shared.of_one_stream(), shared];
        Self { sink, backlogs }
    }

    pub fn has_room(&self) -> bool {
        self.backlogs.iter().all(|backlog| backlog.has_room())
    }

    /// Waits until the client has taken most of what was sent.
    pub async fn room(&self) {
        while !self.has_room() {
            // Boxed so that the rare wait does not enlarge every call.
            Box::pin(async {
                for backlog in &self.backlogs {
                    backlog.room().await;
                }
            })
            .await;
        }
    }

    /// Returns when the client cancels the call or its connection ends.
    pub async fn closed(&self) {
        match &self.sink {
            Sink::Grpc(stream) => {
                let reset = poll_fn(|cx| match &mut *stream.borrow_mut() {
                    GrpcStream::Unanswered(respond) => respond.poll_reset(cx),
                    GrpcStream::Open(stream) => stream.poll_reset(cx),
                });
                drop(reset.await);
            }
            Sink::Pipe(sender) => Box::pin(sender.closed()).await,
        }
    }

    /// Sends one message, at the pace at which the client reads.
    pub async fn send(&self, answer: impl Into<Answer>) -> Result<(), Status> {
        let answer = answer.into();
        let len = answer.len();
        u32::try_from(len).map_err(|_| TOO_LONG)?;
        let Answer {
            head,
            mut block,
            mut body,
        } = answer;
        let mut head = Some(head);
        // One that leaves at once is counted by its chunk.
        let stays = block.len() > SHORT_CHUNK_BYTES || !self.has_room();
        let _held = (stays && !block.is_empty()).then(|| {
            let Backlog {
                memory, purpose, ..
            } = &*self.backlogs[0];
            Box::new((memory.hold_shared(*purpose, &block), block.clone()))
        });
        loop {
            self.room().await;
            let most = self.chunk_bytes();
            let shared = match block.len().min(most) {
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
            if block.is_empty() && body.is_empty() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    fn chunk_bytes(&self) -> usize {
        let of_stream = &self.backlogs[0];
        match of_stream.memory.budget().is_borrowing(of_stream.purpose) {
            false => CHUNK_BYTES,
            true => SHORT_CHUNK_BYTES,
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

    /// A pipe takes events that are still to be encoded as they are. All else is handed back.
    pub fn pass_unencoded(&self, output: Output) -> Option<Output> {
        let (Sink::Pipe(sender), Some(_)) = (&self.sink, output.unencoded_address()) else {
            return Some(output);
        };
        let events = Unencoded::new(output, &self.backlogs[0]);
        drop(sender.send(Ok(Piped::Events(Box::new(events)))));
        None
    }

    fn queue(&self, own: BytesMut, shared: Bytes) {
        let [of_stream, of_connection] = &self.backlogs;
        let chunk = |of_connection| Chunk::new(own, shared, of_stream, of_connection);
        match &self.sink {
            Sink::Grpc(stream) => drop(stream.borrow_mut().send(chunk(Some(of_connection)))),
            Sink::Pipe(sender) => drop(sender.send(Ok(Piped::Chunk(chunk(None))))),
        }
    }

    pub fn finish(self, status: &Status) {
        match self.sink {
            Sink::Grpc(stream) => drop(stream.into_inner().finish(status)),
            Sink::Pipe(_) if status.code == Code::Ok => {}
            Sink::Pipe(sender) => drop(sender.send(Err(status.clone()))),
        }
    }
}

/// Answers a request that never became a call.
pub(crate) fn reject(respond: SendResponse<Chunk>, status: &Status) {
    drop(GrpcStream::Unanswered(respond).finish(status));
}

impl GrpcStream {
    fn send(&mut self, chunk: Chunk) -> Result<(), h2::Error> {
        match self {
            Self::Unanswered(respond) => {
                *self = Self::Open(respond.send_response(response(HeaderMap::new()), false)?);
                self.send(chunk)
            }
            Self::Open(stream) => stream.send_data(chunk, false),
        }
    }

    /// Always ends with trailers. Go's client would repeat a write whose stream was merely reset.
    fn finish(self, status: &Status) -> Result<(), h2::Error> {
        match self {
            Self::Unanswered(mut respond) => respond
                .send_response(response(status.to_trailers()), true)
                .map(drop),
            Self::Open(mut stream) => stream.send_trailers(status.to_trailers()),
        }
    }
}

fn response(mut headers: HeaderMap) -> Response<()> {
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    let mut response = Response::new(());
    *response.headers_mut() = headers;
    response
}
