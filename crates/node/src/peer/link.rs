//! One open connection that carries consensus messages in both directions.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use tidewater_consensus::Occupant;
use tidewater_flow::delay::Baseline;
use tidewater_wire::NodeId;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, mpsc},
    time::MissedTickBehavior,
};

use super::{
    compatibility::Format1Filter,
    frame::{self, Kind},
    handshake::{Lane, Stream},
    queueing::Queueing,
};
use crate::metrics::PeerMetrics;

pub const PING_INTERVAL: Duration = Duration::from_millis(500);
/// On a busy control link, a ping rides with the messages this often, to time the network.
const TIMING_INTERVAL: Duration = Duration::from_millis(20);
/// A host that loses power sends no reset. Counting pings rather than time keeps a pause of our
/// own from looking like the death of every peer.
const MAX_SILENT_PINGS: u32 = 6;
/// Consensus is told this often that a message which takes longer is still coming.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(100);
/// Consensus keeps far less than this in flight. Past it, messages are dropped as if lost.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const READ_BUFFER_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 8 << 10;
/// A write buffer that a burst grew past this is given back.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

pub struct Link {
    queued: Mutex<BytesMut>,
    wake_writer: Notify,
    unwanted: Notify,
    /// Whether more than pings and pongs is queued.
    has_message: AtomicBool,
    silent_pings: AtomicU32,
    pub(super) opened: Instant,
    /// When bytes last came, in milliseconds since it opened.
    heard_after: AtomicU64,
    /// Its messages are dropped, since a clone of the peer is running.
    pub(super) is_ignored: AtomicBool,
    /// A bulk link's pings wait behind its own entries, and say nothing of the network.
    times_network: bool,
    metrics: PeerMetrics,
}

impl Link {
    pub fn new(lane: Lane, metrics: PeerMetrics) -> Self {
        Self {
            queued: Mutex::default(),
            wake_writer: Notify::new(),
            unwanted: Notify::new(),
            has_message: AtomicBool::new(false),
            silent_pings: AtomicU32::new(0),
            opened: Instant::now(),
            heard_after: AtomicU64::new(0),
            is_ignored: AtomicBool::new(false),
            times_network: lane == Lane::Control,
            metrics,
        }
    }

    /// Queues a frame. All that is queued before the caller next yields goes out in one write.
    pub fn send(&self, kind: Kind, write: impl FnOnce(&mut BytesMut)) {
        let mut queued = self.queued.lock();
        if queued.len() > MAX_QUEUED_BYTES {
            self.metrics.sent_failures.inc();
            return;
        }
        self.has_message
            .fetch_or(matches!(kind, Kind::Message), Relaxed);
        frame::put(&mut queued, kind, write);
        self.wake_writer.notify_one();
    }

    pub fn heard_at(&self) -> Instant {
        self.opened + Duration::from_millis(self.heard_after.load(Relaxed))
    }

    pub fn close(&self) {
        self.unwanted.notify_one();
    }

    /// Moves frames until the connection fails, and says why it did.
    pub async fn run(
        &self,
        mut stream: Stream,
        filter: Option<Format1Filter>,
        peer: NodeId,
        events: &mpsc::Sender<Event>,
        queueing: &Queueing,
    ) -> io::Error {
        let (reader, writer) = tokio::io::split(stream.io());
        let Err(error) = tokio::select! {
            biased;
            result = self.write_all(writer) => result,
            result = self.read_all(reader, filter, peer, events, queueing) => result,
            result = self.keep_alive() => result,
            () = self.unwanted.notified() => Err(io::Error::other("it is no longer needed")),
        };
        self.metrics.sent_failures.inc();
        error
    }

    async fn write_all(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let (mut writing, mut timed_at) = (BytesMut::new(), self.opened);
        loop {
            self.wake_writer.notified().await;
            std::mem::swap(&mut writing, &mut self.queued.lock());
            // Only beside a message: beside a pong, two distant peers would ping each other for ever.
            if self.times_network
                && self.has_message.swap(false, Relaxed)
                && timed_at.elapsed() >= TIMING_INTERVAL
            {
                timed_at = Instant::now();
                frame::put(&mut writing, Kind::Ping, |out| self.stamp(out));
            }
            writer.write_all(&writing).await?;
            writer.flush().await?;
            self.metrics.count_sent(writing.len());
            writing.clear();
            if writing.capacity() > MAX_IDLE_BUFFER_BYTES {
                writing = BytesMut::new();
            }
        }
    }

    async fn read_all(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut filter: Option<Format1Filter>,
        peer: NodeId,
        events: &mpsc::Sender<Event>,
        queueing: &Queueing,
    ) -> io::Result<Infallible> {
        let (mut input, mut path) = (BytesMut::new(), Baseline::new(self.opened));
        loop {
            let mut told_at = None;
            while let more @ 1.. = frame::missing(&input, frame::MAX_FRAME_BYTES)? {
                if !self.times_network
                    && !input.is_empty()
                    && told_at.get_or_insert_with(Instant::now).elapsed() >= TRICKLE_INTERVAL
                {
                    told_at = Some(Instant::now());
                    events
                        .send(Event::Trickle(peer))
                        .await
                        .map_err(io::Error::other)?;
                }
                if input.capacity() - input.len() < more.max(MIN_READ_BYTES) {
                    input.reserve(more.max(READ_BUFFER_BYTES));
                }
                let count = reader.read_buf(&mut input).await?;
                if count == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                // Any bytes count: on a slow link one large frame can outlast the timeout.
                self.silent_pings.store(0, Relaxed);
                (self.heard_after).store(self.opened.elapsed().as_millis() as u64, Relaxed);
                self.metrics.received_bytes.inc_by(count as u64);
            }
            match frame::take(&mut input)? {
                (Kind::Message, _) if self.is_ignored.load(Relaxed) => {}
                (Kind::Message, body)
                    if filter.as_mut().is_some_and(|it| it.drops(peer, &body)) => {}
                (Kind::Message, body) => {
                    let event = Event::Message(peer, body);
                    events.send(event).await.map_err(io::Error::other)?;
                }
                (Kind::CallBack, _) => {
                    let event = Event::CallBack(peer);
                    events.send(event).await.map_err(io::Error::other)?;
                }
                (Kind::Ping, stamp) => {
                    self.send(Kind::Pong, |out| out.put(stamp));
                }
                (Kind::Pong, mut stamp) => {
                    let sent = stamp.try_get_u64_le().map_err(frame::invalid)?;
                    let now = Instant::now();
                    let trip = (now - self.opened).saturating_sub(Duration::from_micros(sent));
                    self.metrics.round_trip.observe(trip.as_secs_f64());
                    if self.times_network {
                        queueing.observe(path.wait_in(trip, now), now);
                    }
                }
            }
        }
    }

    fn stamp(&self, out: &mut BytesMut) {
        out.put_u64_le(self.opened.elapsed().as_micros() as u64);
    }

    async fn keep_alive(&self) -> io::Result<Infallible> {
        let mut pings = tokio::time::interval(PING_INTERVAL);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.silent_pings.fetch_add(1, Relaxed) <= MAX_SILENT_PINGS {
            self.send(Kind::Ping, |out| self.stamp(out));
            pings.tick().await;
        }
        Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "the peer is silent",
        ))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Slot {
    pub peer: NodeId,
    pub lane: Lane,
    pub dialled: bool,
}

/// What the connections' tasks tell the mesh.
pub enum Event {
    Message(NodeId, Bytes),
    Trickle(NodeId),
    DialFailed(NodeId),
    CallBack(NodeId),
    Source(NodeId),
    Occupied(NodeId, Occupant),
    Opened(Slot, Arc<Link>),
    Closed(Slot, Arc<Link>),
}
