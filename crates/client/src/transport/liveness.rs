//! The task behind a connection: it moves the bytes, and gives up on a peer that has gone quiet.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use h2::{Ping, PingPong};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::io::InspectReader;

/// A host that loses power sends no reset, so a waiting client has to ask.
#[derive(Clone, Copy, Debug)]
pub struct Keepalive {
    /// A ping goes out after this long with a call open and nothing received.
    /// etcd disconnects clients that ping more often than every 5 s.
    pub interval: Duration,
    /// The connection is dropped if the answer takes longer.
    pub timeout: Duration,
}

impl Default for Keepalive {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(5),
            timeout: Duration::from_secs(3),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Liveness {
    open_calls: AtomicUsize,
    heard: AtomicBool,
    bytes_read: AtomicUsize,
    greeting: Notify,
    closed: AtomicBool,
    closing: Notify,
    aborted: Notify,
}

/// Counts as an open call until dropped.
#[derive(Debug)]
pub(super) struct OpenCall(Arc<Liveness>);

impl Liveness {
    pub fn listen_to<Io>(
        self: &Arc<Self>,
        io: Io,
    ) -> impl AsyncRead + AsyncWrite + Unpin + Send + use<Io>
    where
        Io: AsyncRead + AsyncWrite + Unpin + Send,
    {
        let liveness = self.clone();
        InspectReader::new(io, move |bytes: &[u8]| {
            if liveness.bytes_read.fetch_add(bytes.len(), Relaxed) == 0 && !bytes.is_empty() {
                liveness.greeting.notify_waiters();
            }
        })
    }

    pub fn bytes_read(&self) -> usize {
        self.bytes_read.load(Relaxed)
    }

    pub async fn greeted(self: &Arc<Self>) -> bool {
        let greeting = self.greeting.notified();
        self.bytes_read() > 0
            || tokio::select! {
                () = greeting => true,
                () = self.clone().closed() => false,
            }
    }

    pub fn drive<Io>(
        self: &Arc<Self>,
        mut connection: h2::client::Connection<Io>,
        keepalive: Option<Keepalive>,
    ) where
        Io: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let shared = self.clone();
        let pings = keepalive.zip(connection.ping_pong());
        tokio::spawn(async move {
            // However this ends, dropping the connection reports it to each open call.
            tokio::select! {
                biased;
                () = shared.aborted.notified() => {}
                _ = &mut connection => {}
                () = shared.peer_is_dead(pings) => {}
            }
            shared.mark_closed();
        });
    }

    async fn peer_is_dead(&self, pings: Option<(Keepalive, PingPong)>) {
        let Some((keepalive, mut pings)) = pings else {
            return pending().await;
        };
        loop {
            sleep(keepalive.interval).await;
            // etcd also disconnects clients that ping with no call open.
            if self.heard.swap(false, Relaxed) || self.open_calls.load(Relaxed) == 0 {
                continue;
            }
            let pong = timeout(keepalive.timeout, pings.ping(Ping::opaque())).await;
            if !matches!(pong, Ok(Ok(_))) {
                return;
            }
        }
    }

    pub fn begin_call(self: &Arc<Self>) -> OpenCall {
        self.open_calls.fetch_add(1, Relaxed);
        OpenCall(self.clone())
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub fn mark_closed(&self) {
        self.closed.store(true, Relaxed);
        self.closing.notify_waiters();
    }

    pub async fn closed(self: Arc<Self>) {
        let closing = self.closing.notified();
        if !self.is_closed() {
            closing.await;
        }
    }

    pub fn abort(&self) {
        self.mark_closed();
        self.aborted.notify_one();
    }
}

impl OpenCall {
    pub fn heard_from_peer(&self) {
        self.0.heard.store(true, Relaxed);
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.open_calls.fetch_sub(1, Relaxed);
    }
}
