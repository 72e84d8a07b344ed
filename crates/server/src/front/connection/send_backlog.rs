//! Counts the bytes that wait to be sent, so that a client that stops reading holds only a few.
//!
//! A [`Chunk`] counts against its stream and its connection until the transport drops it, which
//! it does once flow control and the socket have let the last byte through. One that is beyond its
//! stream's own window is *shut* in. It says nothing of the connection, and so takes as little from
//! the other streams as a bound on memory allows.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::{Buf, Bytes, BytesMut, buf::Chain};
use smallvec::SmallVec;
use tidewater_flow::memory::{Account, Held, Shared, Use};
use tidewater_http2::ResponseStream;
use tidewater_wire::{Method, MethodKind};
use tokio::sync::Notify;

/// Bytes that may wait on one stream before its handler pauses.
const STREAM_BYTES: usize = 32 << 10;
/// The same beyond its window. Their leaving is what tells the handler that it has opened.
pub(crate) const SHUT_BYTES: usize = 1 << 10;
/// The same for all of a connection's replies. To work further ahead of a reader gains nothing.
const REPLY_BYTES: usize = 4 << 20;
/// Fewer shared bytes than this are not worth looking up, and count as each client's own.
const SHARED_BYTES: usize = 8 << 10;
/// How long a stream's window may stay shut while such streams leave the others no room.
const NEIGHBOURS_PATIENCE: Duration = Duration::from_secs(2);
/// Recent events are taken without asking for room. A stream may keep them for this many checks even
/// if there is none, by when a client that reads nothing has been cut off.
pub(crate) const OVERDRAFT_CHECKS: u8 = 6;

/// What waits on one connection. The kinds are counted apart, so that watches that nobody reads
/// cannot stop the renewals and requests beside them.
pub(crate) struct Backlogs {
    pub streams: Rc<Backlog>,
    renewals: Rc<Backlog>,
    pub replies: Rc<Backlog>,
}

impl Backlogs {
    pub fn new(memory: &Rc<Account>) -> Self {
        Self {
            streams: Backlog::new(memory, Use::Events, usize::MAX).into(),
            renewals: Backlog::new(memory, Use::Renewals, usize::MAX).into(),
            replies: Backlog::new(memory, Use::Replies, REPLY_BYTES).into(),
        }
    }

    fn all(&self) -> impl Iterator<Item = &Rc<Backlog>> {
        [&self.streams, &self.renewals, &self.replies].into_iter()
    }

    pub fn wake(&self) {
        self.all().for_each(|backlog| backlog.wake());
    }

    /// For each use, how long a stream's window may stay shut as things stand.
    pub fn patience(&self) -> SmallVec<[(Use, Duration); 3]> {
        let of_use = |backlog: &Rc<Backlog>| {
            let (memory, purpose) = (&backlog.memory, backlog.purpose);
            let is_in_the_way =
                backlog.is_awaited.get() && !memory.is_within_share(purpose, backlog.bytes.get());
            match is_in_the_way {
                true => Some((purpose, NEIGHBOURS_PATIENCE)),
                false => Some((purpose, memory.patience(purpose)?)),
            }
        };
        let with_shut_streams = self.all().filter(|backlog| backlog.shut.get() > 0);
        with_shut_streams.filter_map(of_use).collect()
    }

    pub fn of(&self, method: Method) -> &Rc<Backlog> {
        match method.kind() {
            MethodKind::Unary => &self.replies,
            _ if method == Method::RangeStream => &self.replies,
            _ if method == Method::LeaseKeepAlive => &self.renewals,
            _ => &self.streams,
        }
    }
}

pub(crate) struct Backlog {
    bytes: Cell<usize>,
    /// Those of them that are shut in.
    shut: Cell<usize>,
    /// What has left it so far.
    pub taken: Cell<usize>,
    /// On the bytes that are not shut in. The client's share of the budget limits them all.
    limit: usize,
    is_of_connection: bool,
    pub memory: Rc<Account>,
    pub purpose: Use,
    paused: Cell<bool>,
    /// Its share was found to have room, and nothing has been queued since.
    is_cleared: Cell<bool>,
    is_awaited: Cell<bool>,
    eased: Notify,
}

impl Backlog {
    /// The backlog of one of the streams that share this one.
    pub fn of_one_stream(&self) -> Rc<Self> {
        Rc::new(Self {
            is_of_connection: false,
            ..Self::new(&self.memory, self.purpose, STREAM_BYTES)
        })
    }

    fn new(memory: &Rc<Account>, purpose: Use, limit: usize) -> Self {
        Self {
            is_of_connection: true,
            bytes: Cell::new(0),
            shut: Cell::new(0),
            taken: Cell::new(0),
            limit,
            memory: Rc::clone(memory),
            purpose,
            paused: Cell::new(false),
            is_cleared: Cell::new(false),
            is_awaited: Cell::new(false),
            eased: Notify::new(),
        }
    }

    /// Whether any bytes wait for the connection, and not for their own stream's window.
    pub fn awaits_connection(&self) -> bool {
        self.bytes.get() > self.shut.get()
    }

    /// Other threads can shrink the share at any moment, but cannot take back a yes: a lease or a
    /// lock that was found fit to grant must not then wait for room, and go stale.
    pub fn has_room(&self) -> bool {
        let bytes = self.bytes.get();
        (self.is_cleared).update(|was| was || self.memory.is_within_share(self.purpose, bytes));
        let shut = self.shut.get();
        bytes - shut < self.limit
            && (self.is_of_connection || shut < SHUT_BYTES)
            && self.is_cleared.get()
            && !self.paused.get()
    }

    pub async fn room(&self) {
        while !self.has_room() {
            self.is_awaited.set(true);
            self.eased.notified().await;
        }
    }

    /// A paused backlog has no room, however little it holds.
    pub fn set_paused(&self, paused: bool) {
        self.paused.set(paused);
        self.wake();
    }

    fn wake(&self) {
        if self.is_awaited.get() && self.has_room() {
            self.is_awaited.set(false);
            self.eased.notify_waiters();
        }
    }
}

/// Bytes of a response on their way to the socket. They need not end where a message does.
pub(crate) struct Chunk {
    own: Held,
    shared: Option<Shared>,
    /// What was written for this call, then what it shares with others.
    bytes: Chain<BytesMut, Bytes>,
    charged: usize,
    of_stream: Rc<Backlog>,
    of_connection: Option<Rc<Backlog>>,
    /// If it is shut in, it counts against its connection only for what is its own.
    is_shut_in: bool,
    overdrafts: Cell<u8>,
}

impl Chunk {
    pub fn new(
        own: BytesMut,
        shared: Bytes,
        of_stream: &Rc<Backlog>,
        of_connection: Option<&Rc<Backlog>>,
    ) -> Self {
        let charged = own.capacity() + shared.len() + size_of::<Self>();
        for backlog in of_connection.into_iter().chain([of_stream]) {
            backlog.bytes.update(|queued| queued + charged);
            backlog.is_cleared.set(false);
        }
        let (memory, purpose) = (&of_stream.memory, of_stream.purpose);
        let counted_once = Some(&shared[..]).filter(|it| it.len() >= SHARED_BYTES);
        Self {
            own: memory.hold(purpose, charged - counted_once.map_or(0, <[u8]>::len)),
            shared: counted_once.map(|bytes| memory.hold_shared(purpose, bytes)),
            bytes: own.chain(shared),
            charged,
            of_stream: Rc::clone(of_stream),
            of_connection: of_connection.cloned(),
            is_shut_in: false,
            overdrafts: Cell::new(0),
        }
    }

    pub fn send_on(mut self, stream: &ResponseStream<Self>) {
        if let Some(backlog) = &self.of_connection
            && self.remaining() > stream.window_left()
        {
            self.is_shut_in = true;
            let own = self.own.bytes();
            backlog.bytes.update(|queued| queued - self.charged + own);
            backlog.shut.update(|shut| shut + own);
            self.of_stream.shut.update(|shut| shut + self.charged);
        }
        stream.send(self);
    }

    pub fn purpose(&self) -> Use {
        self.of_stream.purpose
    }

    /// Whether it has kept a large value for too long, with no room for it. Ask at each check.
    pub fn has_overdrawn(&self) -> bool {
        let overdraws =
            self.purpose() == Use::Events && self.shared.as_ref().is_some_and(Shared::overdraws);
        (self.overdrafts).update(|checks| checks.saturating_add(overdraws.into()));
        self.overdrafts.get() > OVERDRAFT_CHECKS
    }

    fn note_taken(&self, bytes: usize) {
        self.own.note_taken(bytes);
        (self.of_stream.taken).update(|taken| taken.wrapping_add(bytes));
    }

    /// Leaves its stream no room, however short it is.
    pub fn filling_its_stream(mut self) -> Self {
        self.charged += STREAM_BYTES;
        for backlog in self.of_connection.iter().chain([&self.of_stream]) {
            backlog.bytes.update(|queued| queued + STREAM_BYTES);
        }
        self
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
        self.note_taken(count);
        self.bytes.advance(count);
    }

    fn copy_to_bytes(&mut self, len: usize) -> Bytes {
        self.note_taken(len);
        self.bytes.copy_to_bytes(len)
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.of_stream.bytes.update(|queued| queued - self.charged);
        if self.is_shut_in {
            self.of_stream.shut.update(|shut| shut - self.charged);
        }
        self.of_stream.wake();
        if let Some(backlog) = &self.of_connection {
            let shut = self.is_shut_in.then(|| self.own.bytes());
            (backlog.bytes).update(|queued| queued - shut.unwrap_or(self.charged));
            backlog.shut.update(|all| all - shut.unwrap_or(0));
            backlog.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_flow::memory::{Budget, Purse, Tuning};

    use super::*;

    #[test]
    fn room_that_was_found_stays_until_it_is_used_whatever_other_threads_take() {
        let budget = Arc::new(Budget::new(Tuning::DEFAULT));
        let [own, other] = [(); 2].map(|()| Account::new(&Purse::new(Arc::clone(&budget))));
        let replies = Backlogs::new(&own).replies;
        let queue = || {
            let bytes = BytesMut::zeroed(STREAM_BYTES);
            Chunk::new(
                bytes,
                Bytes::new(),
                &replies.of_one_stream(),
                Some(&replies),
            )
        };
        let _unread = queue();
        assert!(replies.has_room());

        let _all = other.hold(Use::Replies, Tuning::DEFAULT.total_bytes);
        assert!(replies.has_room());
        let _grant = queue();
        assert!(!replies.has_room());
    }
}
