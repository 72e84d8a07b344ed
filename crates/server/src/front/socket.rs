//! A client's socket, with fair reading and one write for everything that is due.
//!
//! h2 writes each data frame over 256 bytes with a system call of its own, and a system call
//! costs more than everything else in a small reply. [`Cork`] collects what h2 writes in one turn
//! of the connection, and sends it together.

use std::{
    cell::RefCell,
    io::{self, IoSlice},
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, ready},
    time::Instant,
};

use bytes::{Buf, Bytes};
use futures_util::{
    FutureExt,
    future::{LocalBoxFuture, MaybeDone, maybe_done},
};
use tidewater_flow::memory::{Held, Use};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_rustls::server::TlsStream;

use super::{bandwidth_probe::BandwidthProbe, connection::Connection, read_line::Place};

/// The cork is drawn early at this size.
const CORK_BYTES: usize = 128 << 10;
/// And at this size while full sockets hold more than their own part of the memory budget. One
/// large event fills the socket of each of its watchers.
const SHORT_CORK_BYTES: usize = 16 << 10;
const MAX_SPARES: usize = 16;

thread_local! {
    /// Nearly every turn ends with all its bytes in the kernel, so a few buffers serve the thread.
    static SPARES: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// A plain or TLS stream.
pub(super) trait Io: AsyncRead + AsyncWrite + Unpin {
    fn tcp(&self) -> &TcpStream;

    /// The bytes that wait in the kernel.
    fn unread(&self) -> usize {
        // If the socket has failed, the next read or write says so.
        rustix::io::ioctl_fionread(self.tcp()).unwrap_or(0) as usize
    }
}

impl Io for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }
}

impl Io for TlsStream<TcpStream> {
    fn tcp(&self) -> &TcpStream {
        self.get_ref().0
    }
}

/// A client's stream, read only while its connection is within its share of the node.
pub(crate) struct Socket {
    io: Box<dyn Io>,
    /// What was read to tell the protocols apart.
    start: Bytes,
    place: Place,
    /// The client has hung up, and the connection waits for its turn to hear of it.
    leaving: Option<MaybeDone<LocalBoxFuture<'static, io::Result<()>>>>,
    connection: Rc<Connection>,
}

impl Socket {
    pub(super) fn new(io: Box<dyn Io>, start: Bytes, connection: Rc<Connection>) -> Self {
        Self {
            io,
            start,
            place: Place::default(),
            leaving: None,
            connection,
        }
    }

    /// Ready unless the client has hung up and the connection's turn to end is still to come.
    fn poll_turn_to_end(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        match &mut self.leaving {
            None | Some(MaybeDone::Gone) => Poll::Ready(()),
            Some(leaving) => leaving.poll_unpin(cx),
        }
    }
}

impl Connection {
    /// Lets the socket be read again. Call it whenever the driver is polled. h2 reads again for each
    /// call that it hands over, so a socket that began its own turns would take in a flood's whole
    /// backlog before any of it was counted.
    pub fn begin_turn(&self) {
        self.read_in_turn.set(0);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.start.is_empty() {
            let len = self.start.len().min(buf.remaining());
            buf.put_slice(&self.start[..len]);
            self.start.advance(len);
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_turn_to_end(cx));
        if let Some(leaving) = &mut self.leaving {
            return Poll::Ready(Pin::new(leaving).take_output().unwrap_or(Ok(())));
        }
        let read_in_turn = self.connection.read_in_turn.get();
        if read_in_turn >= self.connection.intake.turn_bytes() {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.connection.intake.poll_open(cx, || self.io.unread()));
        if read_in_turn == 0 && self.io.tcp().poll_read_ready(cx).is_ready() {
            let Self {
                connection, place, ..
            } = &mut *self;
            ready!(connection.shard.scheduling.reads.poll_turn(place, cx));
        }
        let before = buf.filled().len();
        let outcome = ready!(Pin::new(&mut self.io).poll_read(cx, buf));
        let read = buf.filled().len() - before;
        if read == 0 && buf.remaining() > 0 {
            let shard = Rc::clone(&self.connection.shard);
            let streams = Rc::clone(&self.connection.backlogs.streams);
            let leaving = async move {
                streams.set_paused(true);
                let wait = shard.scheduling.flow().teardown.book(Instant::now());
                shard.server.connection_limit.linger(wait).await;
                streams.set_paused(false);
                outcome
            };
            self.leaving = Some(maybe_done(leaving.boxed_local()));
            return self.poll_read(cx, buf);
        }
        outcome?;
        self.connection.read_in_turn.set(read_in_turn + read);
        self.connection.heard();
        let shard = &self.connection.shard;
        shard.load().bytes_received.add(read as u64);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // The write would fail, and end the connection out of turn.
        ready!(self.poll_turn_to_end(cx));
        let io = Pin::new(&mut self.io);
        let written = ready!(match slices {
            // A plain send costs the kernel less.
            [only] => io.poll_write(cx, only),
            _ => io.poll_write_vectored(cx, slices),
        })?;
        self.connection.shard.load().bytes_sent.add(written as u64);
        Poll::Ready(Ok(written))
    }

    /// Otherwise hyper copies each reply into a buffer that the connection then keeps.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

/// A socket whose writes wait for [`Cork::poll_uncork`]. One clone goes to h2, and the connection's
/// driver keeps another.
#[derive(Clone)]
pub(super) struct Cork(Rc<RefCell<Corked>>);

struct Corked {
    socket: Socket,
    held: Vec<u8>,
    written: usize,
    /// TLS may still hold bytes that it has accepted.
    needs_flush: bool,
    /// The bytes that wait for room in the socket, in `held` or in TLS.
    stuck: Held,
    probe: BandwidthProbe,
}

impl Corked {
    fn is_full(&self) -> bool {
        let budget = self.socket.connection.memory.budget();
        let len = self.held.len();
        len >= CORK_BYTES || len >= SHORT_CORK_BYTES && budget.is_borrowing(Use::Sockets)
    }
}

impl Cork {
    pub fn new(socket: Socket) -> Self {
        let stuck = socket.connection.memory.hold(Use::Sockets, 0);
        Self(Rc::new(RefCell::new(Corked {
            socket,
            held: Vec::new(),
            written: 0,
            needs_flush: false,
            stuck,
            probe: BandwidthProbe::default(),
        })))
    }

    /// Sends everything that has been written.
    pub fn poll_uncork(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let corked = &mut *self.0.borrow_mut();
        let waiting = corked.stuck.bytes().max(corked.held.len());
        let drawn = Self::poll_send(corked, cx);
        corked
            .stuck
            .resize(if drawn.is_ready() { 0 } else { waiting });
        drawn
    }

    fn poll_send(corked: &mut Corked, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while corked.written < corked.held.len() {
            let rest = &corked.held[corked.written..];
            corked.needs_flush = true;
            match ready!(Pin::new(&mut corked.socket).poll_write(cx, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => corked.written += written,
            }
        }
        if std::mem::take(&mut corked.written) > 0 {
            let mut spare = std::mem::take(&mut corked.held);
            spare.clear();
            SPARES.with_borrow_mut(|spares| {
                spares.truncate(MAX_SPARES - 1);
                spares.push(spare);
            });
        }
        if corked.needs_flush {
            ready!(Pin::new(&mut corked.socket).poll_flush(cx))?;
            corked.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Cork {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Corked { socket, probe, .. } = &mut *self.0.borrow_mut();
        ready!(Pin::new(socket).poll_read(cx, buf))?;
        probe.note_read();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Cork {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.0.borrow().is_full() {
            ready!(self.poll_uncork(cx))?;
        }
        let Corked { held, probe, .. } = &mut *self.0.borrow_mut();
        if let Some(withheld) = slices.first().and_then(|first| probe.withhold(first)) {
            return Poll::Ready(Ok(withheld));
        }
        if held.capacity() == 0 {
            *held = SPARES.with_borrow_mut(Vec::pop).unwrap_or_default();
        }
        let written = io::Write::write_vectored(held, slices)?;
        probe.note_written(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Corked { held, probe, .. } = &mut *self.0.borrow_mut();
        held.extend_from_slice(probe.note_flushed());
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_uncork(cx))?;
        Pin::new(&mut self.0.borrow_mut().socket).poll_shutdown(cx)
    }
}
