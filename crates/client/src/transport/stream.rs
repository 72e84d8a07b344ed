//! The two halves of one call.

use std::{
    future::poll_fn,
    num::NonZeroU32,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use h2::{Reason, RecvStream, SendStream, client::ResponseFuture};
use prost::Message;
use tidewater_wire::{
    Code, Status, errors,
    frame::{self, Deframer},
};
use tokio::time::timeout;

use super::liveness::OpenCall;

/// gRPC's own ceiling. A list of a large prefix is one message.
const MAX_REPLY_BYTES: usize = i32::MAX as usize;

/// Whether a request was carried out, and only its reply was too long: for the node, or for this client.
pub(crate) fn is_reply_too_long(status: &Status) -> bool {
    status.is(&errors::APPLIED_BUT_TOO_LONG)
        || status.code == Code::ResourceExhausted
            && status
                .message
                .ends_with(&format!(" vs. {MAX_REPLY_BYTES})"))
}

/// It says nothing of the connection's other calls, which a proxy may have sent to other nodes.
pub(crate) const SILENT_STREAM: Status =
    Status::constant(Code::Unavailable, "nothing came back for the call");

/// Sends a call's requests.
///
/// Sending never waits, so callers bound what they have outstanding. Nor does it fail: if the
/// call has ended, the [`Receiver`] says why.
#[derive(Debug)]
pub struct Sender(SendStream<Bytes>);

impl Sender {
    pub(super) fn new(body: SendStream<Bytes>) -> Self {
        Self(body)
    }

    /// Queues one message.
    pub fn send(&mut self, message: &impl Message) {
        self.send_raw(frame::encode(message));
    }

    /// Queues one or more messages from [`frame::encode`].
    pub fn send_raw(&mut self, framed: Bytes) {
        let _ = self.0.send_data(framed, false);
    }

    /// Queues the last messages, if any, and closes this half.
    pub fn finish_with(mut self, framed: Bytes) {
        let _ = self.0.send_data(framed, true);
    }
}

/// Receives a call's replies. Waiting is cancel-safe.
#[derive(Debug)]
pub struct Receiver {
    stage: Stage,
    deframer: Deframer,
    call: OpenCall,
    heard: u64,
}

#[derive(Debug)]
enum Stage {
    Head(ResponseFuture),
    Body(RecvStream),
    Ended(Box<Status>),
    /// With its `stale_ms`.
    Succeeded(Option<NonZeroU32>),
}

impl Receiver {
    pub(super) fn new(response: ResponseFuture, call: OpenCall) -> Self {
        Self {
            stage: Stage::Head(response),
            deframer: Deframer::new(MAX_REPLY_BYTES),
            call,
            heard: 0,
        }
    }

    /// The next reply, or `None` once the call has ended well.
    pub async fn next<Reply: Message + Default>(&mut self) -> Result<Option<Reply>, Status> {
        self.next_raw().await?.map(decode).transpose()
    }

    /// The next reply's bytes, without the prefix.
    pub async fn next_raw(&mut self) -> Result<Option<Bytes>, Status> {
        poll_fn(|cx| self.poll_raw(cx)).await
    }

    /// The only reply of a unary call, without its prefix.
    pub(crate) async fn only(&mut self) -> Result<Bytes, Status> {
        sole(self.next_raw().await?, self.next_raw().await?)
    }

    /// As [`Self::only`], but fails if not a byte comes for as long as `patience`, unless the
    /// request `is_queued`.
    pub(crate) async fn only_within(
        &mut self,
        patience: Duration,
        is_queued: impl Fn() -> bool,
    ) -> Result<Bytes, Status> {
        let (first, second) = (
            self.next_within(patience, &is_queued).await?,
            self.next_within(patience, &is_queued).await?,
        );
        sole(first, second)
    }

    async fn next_within(
        &mut self,
        patience: Duration,
        is_queued: &impl Fn() -> bool,
    ) -> Result<Option<Bytes>, Status> {
        loop {
            let heard = self.heard;
            match timeout(patience, self.next_raw()).await {
                Ok(reply) => return reply,
                Err(_) if heard == self.heard && !is_queued() => return Err(SILENT_STREAM),
                Err(_) => {}
            }
        }
    }

    /// Rises with each piece of a reply that is taken in.
    pub(crate) fn heard(&self) -> u64 {
        self.heard
    }

    /// Once the call has ended well on a node that is cut off: how old its replies may be.
    pub fn staleness(&self) -> Option<Duration> {
        match self.stage {
            Stage::Succeeded(Some(millis)) => Some(Duration::from_millis(millis.get().into())),
            _ => None,
        }
    }

    /// [`Self::next_raw`], for hand-written futures.
    pub fn poll_raw(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Status>> {
        loop {
            if let Some(message) = self.deframer.next_message()? {
                return Poll::Ready(Ok(Some(message)));
            }
            let status = match &mut self.stage {
                Stage::Succeeded(_) => return Poll::Ready(Ok(None)),
                Stage::Ended(status) => return Poll::Ready(Err(Status::clone(status))),
                Stage::Head(response) => match ready!(Pin::new(response).poll(cx)) {
                    Ok(response) => match early_status(&response) {
                        Some(status) => status,
                        None => {
                            self.call.note_head(response.headers());
                            self.stage = Stage::Body(response.into_body());
                            continue;
                        }
                    },
                    Err(error) if was_never_processed(&error) => errors::REFUSED,
                    // This is how a TLS alert reads as a frame.
                    Err(error)
                        if error.is_library()
                            && error.reason() == Some(Reason::FRAME_SIZE_ERROR) =>
                    {
                        lost(&"the answer is not HTTP/2; does this endpoint need https?")
                    }
                    Err(error) => lost(&error),
                },
                Stage::Body(body) => match ready!(body.poll_data(cx)) {
                    Some(Ok(chunk)) => {
                        let _ = body.flow_control().release_capacity(chunk.len());
                        self.heard += 1;
                        self.deframer.push(chunk);
                        continue;
                    }
                    Some(Err(error)) => lost(&error),
                    None => match ready!(body.poll_trailers(cx)) {
                        Ok(trailers) => trailers
                            .and_then(|trailers| Status::from_trailers(&trailers))
                            .unwrap_or_else(|| lost(&"the reply has no status")),
                        Err(error) => lost(&error),
                    },
                },
            };
            self.stage = match status.code {
                Code::Ok if self.deframer.is_empty() => Stage::Succeeded(status.stale_ms),
                Code::Ok => Stage::Ended(Box::new(lost(&"the reply was cut short"))),
                _ => Stage::Ended(Box::new(status)),
            };
        }
    }
}

fn sole(first: Option<Bytes>, second: Option<Bytes>) -> Result<Bytes, Status> {
    match (first, second) {
        (Some(reply), None) => Ok(reply),
        _ => Err(Status::constant(
            Code::Internal,
            "the server did not send exactly one reply",
        )),
    }
}

pub(crate) fn decode<Reply: Message + Default>(bytes: Bytes) -> Result<Reply, Status> {
    // Not `InvalidArgument`, which would claim that the request had no effect.
    Reply::decode(bytes)
        .map_err(|error| Status::new(Code::Internal, format!("unreadable reply: {error}")))
}

/// The outcome of a call that ends with its headers.
fn early_status(response: &http::Response<RecvStream>) -> Option<Status> {
    Status::from_trailers(response.headers()).or_else(|| {
        let http = response.status();
        (http != http::StatusCode::OK).then(|| lost(&format_args!("HTTP status {http}")))
    })
}

/// HTTP/2 promises this for streams beyond a graceful GOAWAY. It also does for REFUSED_STREAM, but
/// HAProxy sends that for a request which it has passed on, if the node then dies.
fn was_never_processed(error: &h2::Error) -> bool {
    error.is_remote() && error.is_go_away() && error.reason() == Some(Reason::NO_ERROR)
}

fn lost(cause: &dyn std::fmt::Display) -> Status {
    Status::new(Code::Unavailable, format!("connection lost: {cause}"))
}
