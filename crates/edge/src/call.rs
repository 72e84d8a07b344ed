//! One call that runs in the source's handlers, and its replies as they arrive in parts.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use tidewater_feed::proto::{self, answer::Outcome, question::Ask};
use tidewater_host::uptime;
use tidewater_server::backend::RelayedGrant;
use tidewater_state::Caller;
use tidewater_wire::{Code, Method, Status, errors, frame::PREFIX_LEN};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{
    CALL_WINDOW,
    shared::{Shared, Waiter},
};

const TOO_LONG: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: the reply is more than this edge has memory for; read it in pages, with RangeStream, or from a member",
);

pub fn call(
    shared: &Arc<Shared>,
    method: Method,
    caller: &Caller,
    request: Bytes,
) -> BoxStream<'static, Result<Bytes, Status>> {
    let next = async |mut call: Call| Ok(call.next().await?.map(|reply| (reply, call)));
    stream::try_unfold(Call::start(shared, method, caller, request, 0), next).boxed()
}

pub struct Call {
    shared: Arc<Shared>,
    id: u64,
    parts: mpsc::UnboundedReceiver<Result<Outcome, Status>>,
    input: BytesMut,
    /// What the source may still send, with what waits in `parts`.
    window: usize,
    /// The source waits to hear whether a client gets the grant.
    is_candidate: bool,
    pub token: Option<i64>,
}

/// A long reply, with its share of the edge's memory.
struct Counted {
    reply: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Call {
    pub fn start(
        shared: &Arc<Shared>,
        method: Method,
        caller: &Caller,
        request: Bytes,
        resumes: i64,
    ) -> Self {
        let ask = Ask::Call(proto::Call {
            method: method.path().into(),
            caller: Some(caller.into()),
            request,
            resumes,
        });
        let (sender, parts) = mpsc::unbounded_channel();
        Self {
            id: shared.send(|outbox| outbox.questions.ask(ask, uptime(), Waiter::Call(sender))),
            shared: Arc::clone(shared),
            parts,
            input: BytesMut::new(),
            window: CALL_WINDOW,
            is_candidate: matches!(method, Method::Lock | Method::Campaign),
            token: None,
        }
    }

    pub fn into_grant(mut self, reply: Bytes) -> RelayedGrant {
        let keep = Box::new(move || {
            self.is_candidate = false;
            self.shared.send(|outbox| {
                // So that no cancellation follows.
                outbox.questions.remove(self.id);
                outbox.next.granted_calls.push(self.id);
            });
            drop(self);
        });
        RelayedGrant { reply, keep }
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        if !self.receive(PREFIX_LEN).await? {
            return Ok(None);
        }
        let len = self.input.split_to(PREFIX_LEN).split_off(1).get_u32() as usize;
        let room = match len {
            ..=CALL_WINDOW => None,
            _ if len > self.shared.longest_reply() => return Err(TOO_LONG),
            _ => {
                let room = Arc::clone(&self.shared.reply_room);
                room.acquire_many_owned(len.div_ceil(1 << 10) as u32)
                    .await
                    .ok()
            }
        };
        if !self.receive(len).await? {
            return Err(errors::TIMED_OUT);
        }
        let reply = self.input.split_to(len).freeze();
        // Or the rest would keep the long reply's memory.
        self.input = self.input[..].into();
        Ok(Some(match room {
            Some(_room) => Bytes::from_owner(Counted { reply, _room }),
            None => reply,
        }))
    }

    /// Waits until `len` bytes are there. False if the call ends well before that.
    async fn receive(&mut self, len: usize) -> Result<bool, Status> {
        let missing = len.saturating_sub(self.input.len());
        self.input.reserve(missing);
        if self.window < missing + CALL_WINDOW / 2 {
            let bytes = missing + CALL_WINDOW - self.window;
            self.window += bytes;
            let (call, bytes) = (self.id, bytes as u64);
            (self.shared).send(|outbox| outbox.next.windows.push(proto::Window { call, bytes }));
        }
        while self.input.len() < len {
            match self.parts.recv().await.unwrap_or(Err(errors::TIMED_OUT))? {
                Outcome::Part(part) => {
                    self.window = self.window.saturating_sub(part.len());
                    self.input.extend_from_slice(&part);
                }
                Outcome::Joined(token) => self.token = Some(token),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut outbox = self.shared.outbox.lock();
        if outbox.questions.remove(self.id).is_some() || self.is_candidate {
            outbox.next.cancelled_calls.push(self.id);
            self.shared.has_output.notify_one();
        }
    }
}
