//! The request messages of one call.

use std::{
    convert::Infallible,
    future::{pending, poll_fn},
    pin::pin,
    rc::Rc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::LocalBoxStream};
use tidewater_flow::memory::{Account, Held, Use};
use tidewater_http2::RequestStream;
use tidewater_wire::{Code, Status, errors, frame::Deframer};

use super::Call;
use crate::front::connection::{
    request_body::{RequestBody, SHORT_REQUEST, Transport},
    send_backlog::Chunk,
};

const CUT_SHORT: Status = Status::constant(Code::InvalidArgument, "the request was cut short");
const MISSING: Status = Status::constant(Code::InvalidArgument, "the request has no message");

pub(crate) struct Inbound {
    source: Source,
    /// What came during [`Inbound::attend_during`], and what counts it.
    ahead: Option<Box<(Option<Bytes>, Held)>>,
}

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
    pub fn grpc(call: &Call, stream: RequestStream<Chunk>) -> Self {
        let max_len = call.max_message_bytes();
        let body = RequestBody::new(&call.connection.uploads, Transport::Http2(stream));
        Self::new(Source::Grpc(body, Deframer::new(max_len)))
    }

    pub fn messages(messages: LocalBoxStream<'static, Result<Received, Status>>) -> Self {
        Self::new(Source::Messages(messages))
    }

    fn new(source: Source) -> Self {
        Self {
            source,
            ahead: None,
        }
    }

    /// Goes on receiving the next message during a `wait` for the client. An upload that nobody
    /// receives would keep its grant, and never be found too slow.
    pub async fn attend_during<T>(
        &mut self,
        memory: &Rc<Account>,
        wait: impl Future<Output = T>,
    ) -> Result<T, Status> {
        let mut wait = pin!(wait);
        let message = tokio::select! {
            biased;
            outcome = &mut wait => return Ok(outcome),
            message = self.next() => message?,
        };
        self.put_back(memory, message)?;
        Ok(wait.await)
    }

    /// Undoes one [`Inbound::next`], if there is room to keep the message.
    pub fn put_back(&mut self, memory: &Rc<Account>, message: Option<Bytes>) -> Result<(), Status> {
        let held = match message.as_ref().map_or(0, Bytes::len) {
            len @ ..=SHORT_REQUEST => memory.hold(Use::Arriving, len),
            len => memory.try_hold(Use::Arriving, len).ok_or(errors::REFUSED)?,
        };
        self.ahead = Some(Box::new((message, held)));
        Ok(())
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
        if let Some(ahead) = self.ahead.take() {
            return Poll::Ready(Ok(ahead.0.map(|message| Received {
                message,
                grant: None,
            })));
        }
        let (body, deframer) = match &mut self.source {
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
