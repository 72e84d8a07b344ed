//! Counts the bytes that wait to be sent, so that a client that stops reading holds only a few.
//!
//! A [`Chunk`] counts against its stream and its connection until the transport drops it, which
//! it does once flow control and the socket have let the last byte through. Reserving h2's send
//! capacity instead would let idle streams sit on the connection's window.

use std::{cell::Cell, rc::Rc};

use bytes::{Buf, Bytes, BytesMut, buf::Chain};
use tidewater_wire::{Method, MethodKind};
use tokio::sync::Notify;

/// Bytes that may wait on one stream before its handler pauses.
const STREAM_BYTES: usize = 32 << 10;
/// The same for each of a connection's [`Backlogs`].
const CONNECTION_BYTES: usize = 4 << 20;

/// What waits on one connection. The kinds are counted apart, so that watches that nobody reads
/// cannot stop the renewals and requests beside them.
#[derive(Debug)]
pub(crate) struct Backlogs {
    pub streams: Rc<Backlog>,
    renewals: Rc<Backlog>,
    pub replies: Rc<Backlog>,
}

impl Default for Backlogs {
    fn default() -> Self {
        let [streams, renewals, replies] =
            [(); 3].map(|()| Rc::new(Backlog::new(CONNECTION_BYTES)));
        Self {
            streams,
            renewals,
            replies,
        }
    }
}

impl Backlogs {
    pub fn of(&self, method: Method) -> &Rc<Backlog> {
        match method.kind() {
            MethodKind::Unary => &self.replies,
            _ if method == Method::LeaseKeepAlive => &self.renewals,
            _ => &self.streams,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Backlog {
    bytes: Cell<usize>,
    limit: usize,
    paused: Cell<bool>,
    eased: Notify,
}

impl Backlog {
    pub fn of_one_stream() -> Rc<Self> {
        Rc::new(Self::new(STREAM_BYTES))
    }

    fn new(limit: usize) -> Self {
        Self {
            bytes: Cell::new(0),
            limit,
            paused: Cell::new(false),
            eased: Notify::new(),
        }
    }

    pub fn has_room(&self) -> bool {
        self.bytes.get() < self.limit && !self.paused.get()
    }

    pub async fn room(&self) {
        while !self.has_room() {
            self.eased.notified().await;
        }
    }

    /// A paused backlog has no room, however little it holds.
    pub fn set_paused(&self, paused: bool) {
        self.change(|| self.paused.set(paused));
    }

    fn change(&self, change: impl FnOnce()) {
        let had_room = self.has_room();
        change();
        if !had_room && self.has_room() {
            self.eased.notify_waiters();
        }
    }
}

/// Bytes of a response on their way to the socket. They need not end where a message does.
pub(crate) struct Chunk {
    /// What was written for this call, then what it shares with others.
    bytes: Chain<BytesMut, Bytes>,
    charged: usize,
    backlogs: [Option<Rc<Backlog>>; 2],
}

impl Chunk {
    pub fn new(own: BytesMut, shared: Bytes, backlogs: [Option<Rc<Backlog>>; 2]) -> Self {
        let charged = own.capacity() + shared.len() + size_of::<Self>();
        for backlog in backlogs.iter().flatten() {
            backlog.bytes.update(|queued| queued + charged);
        }
        Self {
            bytes: own.chain(shared),
            charged,
            backlogs,
        }
    }
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }

    fn copy_to_bytes(&mut self, len: usize) -> Bytes {
        self.bytes.copy_to_bytes(len)
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        for backlog in self.backlogs.iter().flatten() {
            backlog.change(|| backlog.bytes.update(|queued| queued - self.charged));
        }
    }
}
