//! The request messages of one call.

use std::{
    future::poll_fn,
    rc::Rc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::LocalBoxStream};
use h2::RecvStream;
use tidewater_wire::{Code, Status, errors, frame::Deframer};

use crate::front::connection::Connection;

/// Unfinished and waiting requests that one connection may have in memory, in largest messages.
const BUFFERED_MESSAGES: usize = 32;
/// Past this much on the shard, a connection may have only one largest message.
const BUSY_SHARD_BYTES: usize = 128 << 20;

const CUT_SHORT: Status = Status::constant(Code::InvalidArgument, "the request was cut short");
const MISSING: Status = Status::constant(Code::InvalidArgument, "the request has no message");
const RESET: Status = Status::constant(Code::Cancelled, "the client ended the call");

pub(crate) struct Inbound(Source);

enum Source {
    Grpc(GrpcBody),
    Messages(LocalBoxStream<'static, Result<Bytes, Status>>),
}

struct GrpcBody {
    stream: RecvStream,
    deframer: Deframer,
    buffered: Buffered,
}

/// One call's part of its connection's `buffered_bytes`.
pub(crate) struct Buffered {
    connection: Rc<Connection>,
    bytes: usize,
}

impl Inbound {
    pub fn grpc(connection: &Rc<Connection>, stream: RecvStream) -> Self {
        Self(Source::Grpc(GrpcBody {
            stream,
            deframer: Deframer::new(connection.shard.server.config.limits.max_message_bytes()),
            buffered: Buffered::on(connection),
        }))
    }

    /// Encoded messages without their gRPC prefix, from any source.
    pub fn messages(messages: LocalBoxStream<'static, Result<Bytes, Status>>) -> Self {
        Self(Source::Messages(messages))
    }

    /// `None` once the client has finished sending. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        match &mut self.0 {
            Source::Grpc(body) => poll_fn(|cx| body.poll_next(cx)).await,
            Source::Messages(messages) => messages.next().await.transpose(),
        }
    }

    /// The request of a call that has just one. It counts as buffered until `self` is dropped.
    pub async fn only(&mut self) -> Result<Bytes, Status> {
        let message = self.next().await?.ok_or(MISSING)?;
        if let Source::Grpc(body) = &mut self.0 {
            body.buffered.set(message.len());
        }
        Ok(message)
    }
}

impl GrpcBody {
    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Status>> {
        loop {
            if let Some(message) = self.deframer.next_message()? {
                self.buffered.set(0);
                return Poll::Ready(Ok(Some(message)));
            }
            let data = match ready!(self.stream.poll_data(cx)) {
                Some(data) => data.map_err(|_| RESET)?,
                None if self.deframer.is_empty() => return Poll::Ready(Ok(None)),
                None => return Poll::Ready(Err(CUT_SHORT)),
            };
            let released = self.stream.flow_control().release_capacity(data.len());
            released.map_err(|_| RESET)?;
            self.buffered.add(data.len())?;
            self.deframer.push(data);
        }
    }
}

impl Buffered {
    pub fn on(connection: &Rc<Connection>) -> Self {
        Self {
            connection: Rc::clone(connection),
            bytes: 0,
        }
    }

    /// Refuses the call if that takes its connection over budget.
    pub fn add(&mut self, bytes: usize) -> Result<(), Status> {
        self.set(self.bytes + bytes);
        match self.is_over_budget() {
            true => Err(errors::REFUSED),
            false => Ok(()),
        }
    }

    fn is_over_budget(&self) -> bool {
        let shard = &self.connection.shard;
        let messages = match shard.buffered_bytes.get() {
            ..BUSY_SHARD_BYTES => BUFFERED_MESSAGES,
            _ => 1,
        };
        self.connection.buffered_bytes.get()
            > messages * shard.server.config.limits.max_message_bytes()
    }

    pub fn set(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let connection = &self.connection;
        for total in [&connection.buffered_bytes, &connection.shard.buffered_bytes] {
            total.update(|total| total - before + bytes);
        }
    }
}

impl Drop for Buffered {
    fn drop(&mut self) {
        self.set(0);
    }
}
