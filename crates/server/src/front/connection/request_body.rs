//! Takes in the bytes of requests, only as fast as the memory budget allows.
//!
//! A request longer than [`SHORT_REQUEST`] is an upload: it is granted its whole length before its
//! stream's window opens again. So a thousand uploads on a connection wait at the client, a few at
//! a time arrive and finish, and renewals pass them all.

use std::{
    io,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::LocalBoxStream};
use tidewater_flow::memory::{Arrival, Held, Use};
use tidewater_http2::{RequestStream, Way};
use tidewater_wire::{Code, Status, errors};
use tokio::{
    sync::oneshot,
    time::{Instant, Sleep, sleep},
};

use super::send_backlog::Chunk;
use crate::front::scheduling::memory_grants::Grants;

/// The longest request that needs no grant.
pub(crate) const SHORT_REQUEST: usize = 16 << 10;
/// How often an unfinished request is checked against the budget's patience.
const RECHECK: Duration = Duration::from_secs(1);

const RESET: Status = Status::constant(Code::Cancelled, "the client ended the call");

pub(crate) enum Transport {
    Http2(RequestStream<Chunk>),
    /// Its client is held back by not reading.
    Http1(LocalBoxStream<'static, io::Result<Bytes>>),
}

/// The body of one call, which may have many messages.
pub(crate) struct RequestBody {
    transport: Transport,
    uploads: Rc<Grants>,
    /// Of the present message.
    received: usize,
    /// Nearly all messages arrive at once, and never have this.
    unfinished: Option<Box<Unfinished>>,
}

struct Unfinished {
    uploads: Rc<Grants>,
    stage: Stage,
    held: Held,
    since: Instant,
    timer: Pin<Box<Sleep>>,
}

enum Stage {
    Short,
    Waiting(oneshot::Receiver<Held>),
    Granted(Arrival),
}

impl RequestBody {
    pub fn new(uploads: &Rc<Grants>, transport: Transport) -> Self {
        Self {
            transport,
            uploads: Rc::clone(uploads),
            received: 0,
            unfinished: None,
        }
    }

    /// That of its response, if that has a window to wait for.
    pub fn way(&self) -> Option<Way<Chunk>> {
        match &self.transport {
            Transport::Http2(stream) => Some(stream.way()),
            Transport::Http1(_) => None,
        }
    }

    /// More bytes, or `None` at the end. `len` is the most that the present message will take, or
    /// zero while nothing shows it to be long.
    pub fn poll_data(
        &mut self,
        cx: &mut Context<'_>,
        len: usize,
    ) -> Poll<Result<Option<Bytes>, Status>> {
        let is_waiting = len > SHORT_REQUEST && self.unfinished().poll_grant(cx, len).is_pending();
        let wanted = (!is_waiting).then(|| len.saturating_sub(self.received));
        let data = match &mut self.transport {
            Transport::Http2(stream) => stream.poll_data(cx, wanted).map_err(|_| RESET),
            Transport::Http1(_) if is_waiting => Poll::Pending,
            Transport::Http1(stream) => stream.poll_next_unpin(cx).map_err(|_| RESET),
        };
        let Poll::Ready(data) = data else {
            let received = self.received;
            return match received + len {
                0 => Poll::Pending,
                _ => (self.unfinished().poll_refusal(cx, received)).map(Err),
            };
        };
        let data = data.transpose()?;
        self.received += data.as_ref().map_or(0, Bytes::len);
        Poll::Ready(Ok(data))
    }

    /// Whether the present message has been granted its whole length.
    pub fn is_granted(&self) -> bool {
        let stage = self.unfinished.as_ref().map(|it| &it.stage);
        matches!(stage, Some(Stage::Granted(_)))
    }

    /// Call it after each message. Keep the grant, if it had one, for as long as the message.
    pub fn end_message(&mut self, len: usize) -> Option<Held> {
        self.received = 0;
        let is_granted = self.is_granted();
        let mut unfinished = self.unfinished.take().filter(|_| is_granted)?;
        let nothing = self.uploads.memory.hold(Use::Arriving, 0);
        let mut grant = std::mem::replace(&mut unfinished.held, nothing);
        grant.resize(len);
        Some(grant)
    }

    fn unfinished(&mut self) -> &mut Unfinished {
        self.unfinished.get_or_insert_with(|| {
            Box::new(Unfinished {
                uploads: Rc::clone(&self.uploads),
                stage: Stage::Short,
                held: self.uploads.memory.hold(Use::Arriving, 0),
                since: Instant::now(),
                timer: Box::pin(sleep(RECHECK)),
            })
        })
    }
}

impl Unfinished {
    fn poll_grant(&mut self, cx: &mut Context<'_>, len: usize) -> Poll<()> {
        if let Stage::Short = self.stage {
            let grant = self.uploads.request(Use::Uploads, len);
            self.stage = Stage::Waiting(grant);
        }
        if let Stage::Waiting(grant) = &mut self.stage {
            self.held = ready!(grant.poll_unpin(cx)).expect("a grant is sent to whoever waits");
            self.stage = Stage::Granted(Arrival::new(len, Instant::now().into_std()));
        }
        Poll::Ready(())
    }

    /// Counts what has arrived. Ready if there is no room for it, or its client is too slow.
    fn poll_refusal(&mut self, cx: &mut Context<'_>, received: usize) -> Poll<Status> {
        let memory = Rc::clone(&self.uploads.memory);
        let bytes = received + memory.budget().tuning().call_bytes;
        if !matches!(self.stage, Stage::Granted(_)) && bytes > self.held.bytes() {
            self.held.resize(0);
            match memory.try_hold(Use::Arriving, bytes) {
                Some(held) => self.held = held,
                None => return Poll::Ready(errors::REFUSED),
            }
        }
        if let Stage::Waiting(_) = self.stage {
            return Poll::Pending;
        }
        while self.timer.poll_unpin(cx).is_ready() {
            let (budget, now) = (memory.budget(), Instant::now());
            let has_overstayed = match &mut self.stage {
                Stage::Granted(upload) => upload.has_overstayed(budget, received, now.into_std()),
                _ => now - self.since >= budget.patience(Use::Arriving),
            };
            if has_overstayed {
                return Poll::Ready(errors::REFUSED);
            }
            self.timer.as_mut().reset(now + RECHECK);
        }
        Poll::Pending
    }
}
