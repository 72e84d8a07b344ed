//! The task behind a connection: it moves the bytes, and gives up on a peer that has gone quiet.

use std::{
    future::pending,
    pin::pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use h2::{Ping, PingPong};
use http::{HeaderMap, header};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
    time::{Instant, sleep, timeout},
};
use tokio_util::io::InspectReader;

use super::NewestGeneration;

const GATHERING_TIME: Duration = Duration::from_millis(1);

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
    /// Those of them that have no end in sight.
    lasting_calls: AtomicUsize,
    is_proxied: AtomicBool,
    /// Shared by the connections of one `Client`. A connection that is used by itself has none.
    pub generation: OnceLock<Arc<NewestGeneration>>,
    /// What its replies have named until then.
    pub unshared_generation: NewestGeneration,
    last_heard: Mutex<Option<Instant>>,
    /// Wraps around.
    received_bytes: AtomicUsize,
    hearing: Notify,
    closed: AtomicBool,
    closing: Notify,
    aborted: Notify,
    pub gathering: Notify,
}

/// Counts as an open call until dropped.
#[derive(Debug)]
pub(super) struct OpenCall {
    liveness: Arc<Liveness>,
    is_lasting: bool,
}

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
            if !bytes.is_empty() {
                *liveness.last_heard.lock().unwrap() = Some(Instant::now());
                (liveness.received_bytes).fetch_add(bytes.len(), Relaxed);
                liveness.hearing.notify_waiters();
            }
        })
    }

    pub fn received_bytes(&self) -> usize {
        self.received_bytes.load(Relaxed)
    }

    pub fn last_heard(&self) -> Option<Instant> {
        *self.last_heard.lock().unwrap()
    }

    pub fn next_byte(&self) -> impl Future<Output = ()> {
        self.hearing.notified()
    }

    pub async fn greeted(self: &Arc<Self>) -> bool {
        let greeting = self.next_byte();
        self.last_heard().is_some()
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
            let mut is_dead = pin!(shared.peer_is_dead(pings));
            loop {
                tokio::select! {
                    biased;
                    () = shared.aborted.notified() => break,
                    () = shared.gathering.notified() => sleep(GATHERING_TIME).await,
                    _ = &mut connection => break,
                    () = &mut is_dead => break,
                }
            }
            shared.mark_closed();
        });
    }

    async fn peer_is_dead(&self, pings: Option<(Keepalive, PingPong)>) {
        let Some((keepalive, mut pings)) = pings else {
            return pending().await;
        };
        loop {
            let heard = self.last_heard();
            sleep(keepalive.interval).await;
            // A full node withholds its greeting, and must be waited for in silence. etcd also
            // disconnects clients that ping with no call open.
            if heard.is_none() || heard != self.last_heard() || self.open_calls.load(Relaxed) == 0 {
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
        OpenCall {
            liveness: self.clone(),
            is_lasting: false,
        }
    }

    /// `None` if there are `most` such calls already.
    pub fn begin_lasting_call(self: &Arc<Self>, most: usize) -> Option<OpenCall> {
        let one_more = |open| (open < most).then(|| open + 1);
        let lasting = &self.lasting_calls;
        lasting.fetch_update(Relaxed, Relaxed, one_more).ok()?;
        let mut call = self.begin_call();
        call.is_lasting = true;
        Some(call)
    }

    pub fn is_proxied(&self) -> bool {
        self.is_proxied.load(Relaxed)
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
    pub fn note_head(&self, head: &HeaderMap) {
        let Liveness {
            generation,
            unshared_generation,
            ..
        } = &*self.liveness;
        (generation.get().map_or(unshared_generation, Arc::as_ref)).learn_from(head);
        // No node signs its replies with these headers, and most proxies do.
        if head.contains_key(header::SERVER) || head.contains_key(header::VIA) {
            self.liveness.is_proxied.store(true, Relaxed);
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.liveness.open_calls.fetch_sub(1, Relaxed);
        if self.is_lasting {
            self.liveness.lasting_calls.fetch_sub(1, Relaxed);
        }
    }
}
