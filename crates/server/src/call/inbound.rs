//! The request messages of one call.

use std::{
    convert::Infallible,
    future::{pending, poll_fn},
    rc::Rc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::LocalBoxStream};
use tidewater_flow::memory::Held;
use tidewater_http2::RequestStream;
use tidewater_wire::{Code, Status, frame::Deframer};

use crate::front::connection::{
    Connection,
    request_body::{RequestBody, Transport},
    send_backlog::Chunk,
};

const CUT_SHORT: Status = Status::constant(Code::InvalidArgument, "the request was cut short");
const MISSING: Status = Status::constant(Code::InvalidArgument, "the request has no message");

pub(crate) struct Inbound(Source);

enum Source {
    Grpc(RequestBody, Deframer),
    Messages(LocalBoxStream<'static, Result<Received, Status>>),
}

/// A whole message, without its gRPC prefix.
#[derive(Default)]
pub(crate) struct Received {
    pub message: Bytes,
    /// A long one's place in the memory budget.
    pub grant: Option<Held>,
}

impl Inbound {
    pub fn grpc(connection: &Rc<Connection>, stream: RequestStream<Chunk>) -> Self {
        let max_len = connection.shard.server.config.limits.max_message_bytes();
        let body = RequestBody::new(&connection.uploads, Transport::Http2(stream));
        Self(Source::Grpc(body, Deframer::new(max_len)))
    }

    pub fn messages(messages: LocalBoxStream<'static, Result<Received, Status>>) -> Self {
        Self(Source::Messages(messages))
    }

    /// `None` once the client has finished sending. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        let next = poll_fn(|cx| self.poll_next(cx)).await?;
        Ok(next.map(|next| next.message))
    }

    /// The request of a call that has just one.
    pub async fn only(&mut self) -> Result<Received, Status> {
        poll_fn(|cx| self.poll_next(cx)).await?.ok_or(MISSING)
    }

    /// Drops whatever else comes. Left unread, it would hide from the node that the client has gone.
    pub async fn discard(mut self) -> Infallible {
        while let Ok(Some(_)) = self.next().await {}
        drop(self);
        pending().await
    }

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Received>, Status>> {
        let (body, deframer) = match &mut self.0 {
            Source::Grpc(body, deframer) => (body, deframer),
            Source::Messages(messages) => {
                return messages.poll_next_unpin(cx).map(Option::transpose);
            }
        };
        loop {
            if let Some(message) = deframer.next_message()? {
                let grant = body.end_message(message.len());
                return Poll::Ready(Ok(Some(Received { message, grant })));
            }
            match ready!(body.poll_data(cx, deframer.next_len()?.unwrap_or(0)))? {
                Some(data) => deframer.push(data),
                None if deframer.is_empty() => return Poll::Ready(Ok(None)),
                None => return Poll::Ready(Err(CUT_SHORT)),
            }
            if body.is_granted() {
                deframer.allocate_whole()?;
            }
        }
    }
}
