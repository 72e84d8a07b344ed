//! A client port, with the socket options that its connections inherit.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use socket2::{Socket, TcpKeepalive};
use tokio::io::{Interest, unix::AsyncFd};
use tokio_rustls::TlsAcceptor;

/// The kernel lowers this to `net.core.somaxconn`.
pub(crate) const BACKLOG: i32 = 65_535;
/// Unsent bytes that the kernel holds for one connection, so that thousands of dead ones cost
/// little. Bytes in flight do not count, so a fast link is not slowed.
const UNSENT_BYTES: u32 = 64 << 10;
/// Finds dead clients that are sent nothing, and are not pinged. `TCP_USER_TIMEOUT` would
/// also end a live one that pauses its reading, which is for the memory budget to judge.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(2))
    .with_retries(3);
/// The pause after a failed `accept`, which would otherwise fail again at once.
const ACCEPT_RETRY: Duration = Duration::from_millis(10);

/// A bound client port.
pub(crate) struct Listener {
    socket: AsyncFd<Socket>,
    pub tls: Option<TlsAcceptor>,
    /// Accepted before the node had started.
    pub early: VecDeque<(std::net::TcpStream, SocketAddr)>,
    /// When the first connection was accepted since the listen queue was last empty.
    backlog_began: Option<Instant>,
}

impl Listener {
    #[allow(
        deprecated,
        reason = "AsyncFd is unsound only for a borrowed descriptor, and Socket owns its own"
    )]
    pub fn bind(address: SocketAddr, tls: Option<Arc<rustls::ServerConfig>>) -> io::Result<Self> {
        let socket = tidewater_dial::bind(address)?;
        // Accepted sockets inherit these, which saves eight system calls on each.
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        // Each connection turns it on once it needs it. For those in a long line it would fill the link,
        // and end the ones whose probes are lost.
        socket.set_keepalive(false)?;
        // A renewal's answer is one packet. If TCP doubled its wait each time that it was lost, five
        // losses would cost the session. Linux keeps the wait even only once slow start is over, which
        // under BBR it never is for a quiet connection. Reno is the one algorithm that is always allowed.
        socket.set_tcp_thin_linear_timeouts(true)?;
        socket.set_tcp_congestion(b"reno")?;
        socket.listen(BACKLOG)?;
        // Otherwise each of a connection's first packets is acknowledged by a packet of its own, just
        // before the answer that would have done it. Listening resets this.
        socket.set_tcp_quickack(false)?;
        Ok(Self {
            socket: AsyncFd::with_interest(socket, Interest::READABLE)?,
            tls: tls.map(TlsAcceptor::from),
            early: VecDeque::new(),
            backlog_began: None,
        })
    }

    /// Since when the listener has been working through the queue that held its latest connection.
    pub fn backlog_began(&self) -> Option<Instant> {
        self.backlog_began
    }

    /// The next connection, beginning with those that came early.
    pub async fn next(&mut self) -> (std::net::TcpStream, SocketAddr) {
        if let Some(early) = self.early.pop_front() {
            return early;
        }
        let nonblocking = rustix::net::SocketFlags::NONBLOCK | rustix::net::SocketFlags::CLOEXEC;
        let mut accept = |socket: &Socket| {
            let began = self.backlog_began.take();
            let (stream, address) = rustix::net::acceptfrom_with(socket, nonblocking)?;
            self.backlog_began = began.or_else(|| Some(Instant::now()));
            let mut address = SocketAddr::try_from(address.ok_or(io::ErrorKind::NotConnected)?)?;
            // A dual-stack socket gives an IPv4 client as `::ffff:A.B.C.D`.
            address.set_ip(address.ip().to_canonical());
            Ok((stream, address))
        };
        loop {
            match self.socket.async_io(Interest::READABLE, &mut accept).await {
                Ok((stream, address)) => return (stream.into(), address),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.get_ref().as_fd()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn connections_that_queued_together_are_dated_alike() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let address = listener.socket.get_ref().local_addr().unwrap();
        let dial = || std::net::TcpStream::connect(address.as_socket().unwrap()).unwrap();
        let _queued = [dial(), dial()];
        listener.next().await;
        let began = listener.backlog_began();
        listener.next().await;
        assert!(began.is_some() && listener.backlog_began() == began);

        assert!(listener.next().now_or_never().is_none());
        let _later = dial();
        listener.next().await;
        assert!(listener.backlog_began() > began);
    }

    #[tokio::test]
    async fn an_accepted_socket_repeats_a_lost_packet_without_backing_off() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let address = listener.socket.get_ref().local_addr().unwrap();
        let _client = std::net::TcpStream::connect(address.as_socket().unwrap()).unwrap();
        let accepted = Socket::from(listener.next().await.0);
        assert!(accepted.tcp_thin_linear_timeouts().unwrap());
        assert!(accepted.tcp_congestion().unwrap().starts_with(b"reno"));
    }
}
