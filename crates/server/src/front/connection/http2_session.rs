//! An HTTP/2 session with its socket, and one write for everything that is due on it, since a system
//! call costs more than everything else in a small reply.
//!
//! Output is gathered in turns. The connection's driver takes one whenever it is polled, and any
//! other task on the shard may take one with [`Connection::write_now`].

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    io,
    pin::{Pin, pin},
    rc::Rc,
    task::{Context, Poll, Waker, ready},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use tidewater_flow::memory::{Account, Held, Use};
use tidewater_state::prefetch::{prefetch, prefetch_at};
use tokio::{io::AsyncWrite, task::unconstrained};

use super::{Connection, send_backlog::Chunk, socket::Socket};
use crate::front::rounds::renewal_coalescing::Mute;

pub(crate) type Http2 = tidewater_http2::Connection<Chunk>;

/// One write stops at about this size.
const WRITE_BYTES: usize = 128 << 10;
/// And at this size while full sockets hold more than their own part of the memory budget. One
/// large event fills the socket of each of its watchers.
const SHORT_WRITE_BYTES: usize = 16 << 10;

thread_local! {
    /// Nearly every turn ends with all its bytes in the kernel, so the thread needs only as many
    /// buffers as it has turns within each other.
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Link {
    pub http2: Http2,
    pub socket: RefCell<Socket>,
    driver: Waker,
    memory: Rc<Account>,
    is_in_turn: Cell<bool>,
    has_failed: Cell<bool>,
    stuck: RefCell<Option<Box<Stuck>>>,
}

/// A write that the socket had no room for.
struct Stuck {
    unsent: Bytes,
    /// With what TLS has accepted and may still hold.
    len: usize,
    held: Held,
}

impl Connection {
    /// Runs `fill`, which may send on any of the connection's streams, and makes one write of what
    /// it sent. No task is woken, unless the socket is full or the client does not speak HTTP/2.
    pub fn write_now<T>(&self, fill: impl FnOnce() -> T) -> T {
        let link = self.link.borrow().upgrade();
        let Some(link) = link.filter(|it| !it.is_in_turn.get() && it.stuck.borrow().is_none())
        else {
            return fill();
        };
        // So a socket that has room again wakes the driver.
        let cx = &mut Context::from_waker(&link.driver);
        link.begin_turn(cx);
        let filled = fill();
        // Otherwise tokio would refuse a task's 129th write.
        let ending = pin!(unconstrained(poll_fn(
            |cx| link.end_turn(Instant::now(), cx)
        )));
        if ending.poll(cx).is_pending() || link.has_failed() || link.http2.has_parted() {
            link.driver.wake_by_ref();
        }
        filled
    }

    /// Notes a renewal that was read at `read_at`, `interval` after the one before it on its stream.
    pub fn expect_next_renewal(&self, read_at: Instant, interval: Duration) {
        let link = self.link.borrow().clone();
        (self.shard.rounds.coalescer).expect_next(link, read_at, interval);
    }

    /// Asks for the memory that a delivery reaches through one pointer of this connection.
    pub fn prefetch_link(&self) {
        prefetch_at(self.link.borrow().as_ptr(), size_of::<Link>());
        prefetch(&*self.backlogs.streams);
        prefetch(&*self.memory);
    }

    /// Asks for the memory that a delivery reaches through the link.
    pub fn prefetch_session(&self) {
        if let Some(link) = self.link.borrow().upgrade() {
            prefetch(link.http2.memory());
            link.socket.borrow().prefetch();
        }
    }
}

impl Mute for Link {
    fn mute(&self) -> bool {
        self.socket.borrow_mut().mute()
    }

    fn is_silent(&self) -> bool {
        self.socket.borrow().is_silent()
    }

    fn unmute(&self) {
        self.socket.borrow_mut().unmute();
    }
}

impl Link {
    pub fn new(connection: &Connection, http2: Http2, socket: Socket, driver: Waker) -> Rc<Self> {
        let link = Rc::new(Self {
            http2,
            socket: RefCell::new(socket),
            driver,
            memory: Rc::clone(&connection.memory),
            is_in_turn: Cell::new(false),
            has_failed: Cell::new(false),
            stuck: RefCell::new(None),
        });
        connection.link.replace(Rc::downgrade(&link));
        link
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.get()
    }

    pub fn begin_turn(&self, cx: &mut Context<'_>) {
        self.is_in_turn.set(true);
        self.http2.begin_turn();
        match self.poll_unstick(cx) {
            Poll::Ready(Ok(())) => self.lend(SPARES.with_borrow_mut(Vec::pop).unwrap_or_default()),
            Poll::Ready(Err(_)) => self.has_failed.set(true),
            Poll::Pending => {}
        }
    }

    /// Sends all that the client's windows allow. Pending if the socket is full.
    pub fn end_turn(&self, now: Instant, cx: &mut Context<'_>) -> Poll<()> {
        if self.stuck.borrow().is_none() && self.send(now, cx).is_err() {
            self.has_failed.set(true);
        }
        self.http2.rest(&self.driver);
        self.is_in_turn.set(false);
        let Some(stuck) = &mut *self.stuck.borrow_mut() else {
            return Poll::Ready(());
        };
        stuck.held.resize(stuck.len + self.http2.owed_bytes());
        Poll::Pending
    }

    fn lend(&self, buffer: Vec<u8>) {
        let enough = match self.memory.budget().is_borrowing(Use::Sockets) {
            false => WRITE_BYTES,
            true => SHORT_WRITE_BYTES,
        };
        self.http2.lend(buffer, enough);
    }

    fn send(&self, now: Instant, cx: &mut Context<'_>) -> io::Result<()> {
        loop {
            let mut output = self.http2.take(now);
            let (mut rest, len) = (&output[..], output.len());
            let sent = match len {
                0 => Poll::Ready(()),
                _ => self.poll_write(&mut rest, cx)?,
            };
            if sent.is_pending() {
                let unsent = Bytes::copy_from_slice(rest);
                let held = self.memory.hold(Use::Sockets, 0);
                self.stuck
                    .replace(Some(Box::new(Stuck { unsent, len, held })));
            }
            output.clear();
            if sent.is_pending() || !self.http2.has_queued() {
                SPARES.with_borrow_mut(|spares| spares.push(output));
                return Ok(());
            }
            self.lend(output);
        }
    }

    fn poll_unstick(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut stuck = self.stuck.borrow_mut();
        if let Some(stuck) = &mut *stuck {
            ready!(self.poll_write(&mut stuck.unsent, cx))?;
        }
        *stuck = None;
        Poll::Ready(Ok(()))
    }

    fn poll_write(&self, bytes: &mut impl Buf, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let socket = &mut *self.socket.borrow_mut();
        while bytes.has_remaining() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, bytes.chunk()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => {
                    bytes.advance(written);
                    self.memory.note_taken(Use::Sockets, written);
                }
            }
        }
        Pin::new(socket).poll_flush(cx)
    }
}
