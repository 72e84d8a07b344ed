//! A client's socket, read fairly.

use std::{
    io::{self, IoSlice},
    ops::Range,
    os::fd::AsRawFd,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use futures_util::{
    FutureExt,
    future::{LocalBoxFuture, MaybeDone, maybe_done},
};
use tidewater_flow::starts::Packets;
use tidewater_state::prefetch::prefetch;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    task::coop::has_budget_remaining,
    time::{Sleep, sleep},
};
use tokio_rustls::server::TlsStream;

use super::{Connection, tcp_state};
use crate::front::scheduling::work_line::Place;

/// Nothing announces a hang-up that comes behind unread bytes.
const HANG_UP_CHECK: Duration = Duration::from_millis(50);
/// The most that a lease renewal takes in its HTTP/2 frame. Every unary call is longer.
const RENEWAL_BYTES: i32 = 25;
/// What a TLS 1.3 record adds to its contents.
const TLS_RECORD_BYTES: i32 = 22;
/// The most that rustls takes from the kernel ahead of its reader: a record, and one read more.
const TLS_BUFFER_BYTES: usize = 24 << 10;

/// A plain or TLS stream.
pub(crate) trait Io: AsyncRead + AsyncWrite + Unpin {
    fn tcp(&self) -> &TcpStream;

    /// The bytes that wait in the kernel.
    fn unread(&self) -> usize {
        // If the socket has failed, the next read or write says so.
        rustix::io::ioctl_fionread(self.tcp()).unwrap_or(0) as usize
    }

    /// How long ago the kernel received the latest bytes.
    fn age_of_input(&self) -> Duration {
        tcp_state::age_of_input(self.tcp().as_raw_fd())
    }
}

impl Io for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }
}

impl Io for TlsStream<UnderTls> {
    fn tcp(&self) -> &TcpStream {
        &self.get_ref().0.0
    }
}

/// rustls always writes a list of records, and nearly always of one.
pub(crate) struct UnderTls(pub TcpStream);

impl AsyncRead for UnderTls {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl AsyncWrite for UnderTls {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        poll_send(&mut self.0, cx, slices)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

fn poll_send(
    io: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context<'_>,
    slices: &[IoSlice<'_>],
) -> Poll<io::Result<usize>> {
    match slices {
        // A plain send costs the kernel less.
        [only] => Pin::new(io).poll_write(cx, only),
        _ => Pin::new(io).poll_write_vectored(cx, slices),
    }
}

/// Makes the kernel report `tcp` as readable only once it holds this many `bytes`, or has ended.
#[allow(unsafe_code, reason = "no library wraps this option")]
fn set_low_water_mark(tcp: &TcpStream, bytes: libc::c_int) {
    let (value, len) = ((&raw const bytes).cast(), size_of_val(&bytes) as _);
    // SAFETY: the kernel only reads `len` bytes at `value`, which outlives the call.
    let failed = unsafe {
        libc::setsockopt(
            tcp.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            value,
            len,
        ) != 0
    };
    if failed {
        tracing::debug!(error = %io::Error::last_os_error(), "cannot set SO_RCVLOWAT");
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
    /// Only for HTTP/1: when to look again for a hang-up.
    hang_up_check: Option<Pin<Box<Sleep>>>,
    /// A lone renewal does not wake the shard. See `rounds::renewal_coalescing`.
    is_muted: bool,
    connection: Rc<Connection>,
}

impl Socket {
    pub fn new(io: Box<dyn Io>, start: Bytes, connection: Rc<Connection>) -> Self {
        connection.descriptor.set(Some(io.tcp().as_raw_fd()));
        connection.start.attach(&connection);
        Self {
            io,
            start,
            place: Place::default(),
            leaving: None,
            hang_up_check: None,
            is_muted: false,
            connection,
        }
    }

    /// Returns false, and does nothing, if the client has been heard since its connection's last check.
    pub(super) fn mute(&mut self) -> bool {
        let mutes = !self.is_muted && self.connection.silence.get() > 0;
        if mutes {
            let record_bytes = TLS_RECORD_BYTES * i32::from(self.connection.is_tls);
            set_low_water_mark(self.io.tcp(), RENEWAL_BYTES + record_bytes + 1);
            self.is_muted = true;
        }
        mutes
    }

    pub(super) fn is_silent(&self) -> bool {
        self.is_muted && self.io.unread() == 0
    }

    pub(super) fn unmute(&mut self) {
        if std::mem::take(&mut self.is_muted) {
            set_low_water_mark(self.io.tcp(), 1);
        }
    }

    pub(super) fn prefetch(&self) {
        prefetch(&*self.io);
    }

    /// hyper does not read, and so does not see the socket's end, while it holds any byte beyond the
    /// request that is being answered. But it flushes whenever it is polled, so from now on that
    /// fails once the client has left a call that would otherwise last.
    pub fn report_hang_ups(&mut self) {
        self.hang_up_check = Some(Box::pin(sleep(Duration::ZERO)));
    }

    /// Drops what the client sends, a little in each turn. Ready at its end.
    pub fn poll_discard(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let mut bytes = [0; 16 << 10];
        let mut input = ReadBuf::new(&mut bytes);
        let read = ready!(Pin::new(&mut self.io).poll_read(cx, &mut input));
        if read.is_err() || input.filled().is_empty() {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn is_abandoned(&mut self, cx: &mut Context<'_>) -> bool {
        let (Some(check), tcp) = (&mut self.hang_up_check, self.io.tcp()) else {
            return false;
        };
        if self.connection.awaits_read.get() || tcp.poll_read_ready(cx).is_pending() {
            return false;
        }
        if check.as_mut().poll(cx).is_ready() {
            check.set(sleep(HANG_UP_CHECK));
            _ = check.as_mut().poll(cx);
        }
        let ready = tcp.ready(Interest::READABLE).now_or_never();
        matches!(ready, Some(Ok(ready)) if ready.is_read_closed())
            && self.connection.has_lasting_calls()
    }

    /// Ready unless the client has hung up and the connection's turn to end is still to come.
    fn poll_turn_to_end(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        match &mut self.leaving {
            None | Some(MaybeDone::Gone) => Poll::Ready(()),
            Some(leaving) => leaving.poll_unpin(cx),
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if self.connection.departure.is_reset.get() {
            // A socket that has failed needs none.
            let _ = self.io.tcp().set_zero_linger();
        }
        self.connection.descriptor.set(None);
    }
}

impl Connection {
    /// Whether the kernel has seen the connection's end, even if the shard has yet to read that far.
    pub fn has_hung_up(&self) -> bool {
        !self.credentials.is_relayed() && (self.descriptor.get()).is_none_or(tcp_state::has_ended)
    }

    pub(super) fn is_host_dead(&self) -> bool {
        (self.descriptor.get()).is_some_and(tcp_state::is_host_dead)
    }

    pub(super) fn is_ignored(&self) -> bool {
        (self.descriptor.get()).is_some_and(tcp_state::is_ignored)
    }

    pub fn packets(&self) -> Option<Packets> {
        tcp_state::packets(self.descriptor.get()?)
    }

    pub fn has_unsent(&self) -> bool {
        (self.descriptor.get()).is_some_and(tcp_state::has_unsent)
    }

    pub fn round_trip(&self) -> Option<Duration> {
        tcp_state::round_trip(self.descriptor.get()?)
    }

    pub fn in_flight(&self) -> Option<Range<u64>> {
        tcp_state::in_flight(self.descriptor.get()?)
    }

    /// Lets the socket be read again. Call it whenever the driver is polled. A socket that began its
    /// own turns would take in a flood's whole backlog before any of it was counted.
    pub fn begin_turn(&self) {
        self.read_in_turn.set(0);
        self.awaits_read.set(false);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.poll_read_in_turn(cx, buf);
        self.connection.awaits_read.set(read.is_pending());
        read
    }
}

impl Socket {
    fn poll_read_in_turn(
        &mut self,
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
        let is_readable = self.io.tcp().poll_read_ready(cx).is_ready();
        if is_readable {
            let Connection { arrival, shard, .. } = &*self.connection;
            arrival.note_input(|| shard.backend().write_clock());
        }
        ready!(self.connection.intake.poll_open(cx, || self.io.unread()));
        if read_in_turn == 0 && is_readable {
            let Self {
                connection, place, ..
            } = &mut *self;
            ready!(connection.shard.scheduling.reads.poll_turn(place, cx));
        }
        let before = buf.filled().len();
        let Poll::Ready(outcome) = Pin::new(&mut self.io).poll_read(cx, buf) else {
            // A task that has used up its turn is told to wait even if there are bytes.
            if has_budget_remaining() {
                self.connection.arrival.note_drained();
            }
            return Poll::Pending;
        };
        let read = buf.filled().len() - before;
        if read == 0 && buf.remaining() > 0 {
            self.connection.descriptor.set(None);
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
            return self.poll_read_in_turn(cx, buf);
        }
        outcome?;
        self.unmute();
        self.connection.read_in_turn.set(read_in_turn + read);
        self.connection.heard();
        let shard = &self.connection.shard;
        let unread = || self.io.unread() + TLS_BUFFER_BYTES * usize::from(self.connection.is_tls);
        (self.connection.arrival).note_read(read, &shard.pauses, unread);
        shard.load().bytes_received.add(read as u64);
        self.connection.usage.count(|it| it.bytes_in += read as u64);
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
        let written = ready!(poll_send(&mut self.io, cx, slices))?;
        self.connection.shard.load().bytes_sent.add(written as u64);
        (self.connection.usage).count(|it| it.bytes_out += written as u64);
        Poll::Ready(Ok(written))
    }

    /// Otherwise hyper copies each reply into a buffer that the connection then keeps.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_abandoned(cx) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
