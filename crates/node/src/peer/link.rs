//! One open connection that carries consensus messages in both directions.
//!
//! The consensus threads read and write it. A task on the `peers` thread pings it and closes it.

use std::{
    collections::VecDeque,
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
use tokio::{sync::Notify, time::MissedTickBehavior};

use super::{
    frame::{self, Kind},
    handshake::Lane,
    poller::Poller,
    queueing::Queueing,
    socket::Socket,
};
use crate::{metrics::PeerMetrics, wall_clocks::Now};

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
    /// Once the link has closed, the reason.
    io: Mutex<Result<LinkIo, io::Error>>,
    poller: Arc<Poller>,
    closed: Notify,
    peer: NodeId,
    silent_pings: AtomicU32,
    pub(super) opened: Instant,
    /// When bytes last came, in milliseconds since it opened.
    heard_after: AtomicU64,
    /// Its messages are dropped, since a clone of the peer is running.
    pub(super) is_ignored: AtomicBool,
    /// A bulk link's pings wait behind its own entries, and say nothing of the network or of clocks.
    times_network: bool,
    metrics: PeerMetrics,
}

/// The socket of an open link, and the bytes on their way to and from it.
struct LinkIo {
    socket: Socket,
    output: BytesMut,
    /// Whether `output` has grown past [`MAX_IDLE_BUFFER_BYTES`] since it was last replaced.
    is_output_oversized: bool,
    /// Whether the socket is full, and the poller will say when it has room.
    awaits_room: bool,
    /// When a ping last rode with a message.
    timed_at: Instant,
    input: BytesMut,
    /// While `input` holds part of a frame: when that began to arrive, or was last reported.
    trickling_since: Option<Instant>,
    path: Baseline,
}

impl Link {
    pub fn new(slot: Slot, socket: Socket, poller: Arc<Poller>, metrics: PeerMetrics) -> Self {
        let opened = Instant::now();
        Self {
            io: Mutex::new(Ok(LinkIo {
                socket,
                output: BytesMut::new(),
                is_output_oversized: false,
                awaits_room: false,
                timed_at: opened,
                input: BytesMut::new(),
                trickling_since: None,
                path: Baseline::new(opened),
            })),
            poller,
            closed: Notify::new(),
            peer: slot.peer,
            silent_pings: AtomicU32::new(0),
            opened,
            heard_after: AtomicU64::new(0),
            is_ignored: AtomicBool::new(false),
            times_network: slot.lane == Lane::Control,
            metrics,
        }
    }

    /// Does `work` unless the link is closed, and closes it if that fails.
    fn with_io<T>(&self, work: impl FnOnce(&mut LinkIo) -> io::Result<T>) -> Option<T> {
        let mut state = self.io.lock();
        let io = state.as_mut().ok()?;
        match work(io) {
            Ok(value) => Some(value),
            Err(error) => {
                self.poller.deregister(&io.socket.tcp);
                *state = Err(error);
                self.metrics.sent_failures.inc();
                self.closed.notify_one();
                None
            }
        }
    }

    /// Adds the socket to the poller. Returns the token of its events, unless the link is closed.
    pub fn register(&self) -> Option<u64> {
        self.with_io(|io| self.poller.register(&io.socket.tcp))
    }

    /// Queues a frame for the next [`flush`](Self::flush).
    pub fn queue(&self, kind: Kind, write: impl FnOnce(&mut BytesMut)) {
        if let Ok(io) = &mut *self.io.lock() {
            self.put_frame(io, kind, write);
        }
    }

    pub fn send_now(&self, kind: Kind, write: impl FnOnce(&mut BytesMut)) {
        self.queue(kind, write);
        self.flush();
    }

    fn put_frame(&self, io: &mut LinkIo, kind: Kind, write: impl FnOnce(&mut BytesMut)) {
        if io.output.len() > MAX_QUEUED_BYTES {
            self.metrics.sent_failures.inc();
            return;
        }
        frame::put(&mut io.output, kind, write);
        io.is_output_oversized |= io.output.len() > MAX_IDLE_BUFFER_BYTES;
        // Only beside a message: beside a pong, two distant peers would ping each other for ever.
        if self.times_network && kind == Kind::Message && io.timed_at.elapsed() >= TIMING_INTERVAL {
            io.timed_at = Instant::now();
            frame::put(&mut io.output, Kind::Ping, |out| self.stamp(out));
        }
    }

    /// Writes as much of what is queued as the socket takes. The poller says when it takes more.
    pub fn flush(&self) {
        self.with_io(|io| {
            let queued = io.output.len();
            let is_full = !io.socket.write(&mut io.output)?;
            self.metrics.count_sent(queued - io.output.len());
            if !is_full && std::mem::take(&mut io.is_output_oversized) {
                io.output = BytesMut::new();
            }
            if std::mem::replace(&mut io.awaits_room, is_full) != is_full {
                self.poller.watch_writable(&io.socket.tcp, is_full)?;
            }
            Ok(())
        });
    }

    /// Reads up to about the length of `scratch`, and appends what that brings to `events`. Flush the
    /// link afterwards, since it may owe a pong.
    pub fn receive(&self, scratch: &mut [u8], events: &mut VecDeque<Event>, queueing: &Queueing) {
        self.with_io(|io| {
            let missing = frame::missing(&io.input, frame::MAX_FRAME_BYTES)?;
            if io.input.capacity() - io.input.len() < missing.max(MIN_READ_BYTES) {
                io.input.reserve(missing.max(READ_BUFFER_BYTES));
            }
            let before = io.input.len();
            // The frames that came before an error still count.
            let read = io.socket.read(&mut io.input, scratch);
            if let count @ 1.. = io.input.len() - before {
                // Any bytes count: on a slow link one large frame can outlast the timeout.
                self.silent_pings.store(0, Relaxed);
                (self.heard_after).store(self.opened.elapsed().as_millis() as u64, Relaxed);
                self.metrics.received_bytes.inc_by(count as u64);
                self.take_frames(io, events, queueing)?;
            }
            read
        });
    }

    fn take_frames(
        &self,
        io: &mut LinkIo,
        events: &mut VecDeque<Event>,
        queueing: &Queueing,
    ) -> io::Result<()> {
        let peer = self.peer;
        while frame::missing(&io.input, frame::MAX_FRAME_BYTES)? == 0 {
            io.trickling_since = None;
            match frame::take(&mut io.input)? {
                (Kind::Message, _) if self.is_ignored.load(Relaxed) => {}
                (Kind::Message, body) => events.push_back(Event::Message(peer, body)),
                (Kind::CallBack, _) => events.push_back(Event::CallBack(peer)),
                (Kind::Ping, stamp) => self.put_frame(io, Kind::Pong, |out| {
                    out.put(stamp);
                    if self.times_network {
                        out.put_i64_le(Now::read().date_ms);
                    }
                }),
                (Kind::Pong, mut stamp) => {
                    let sent = stamp.try_get_u64_le().map_err(frame::invalid)?;
                    let now = Instant::now();
                    let trip = (now - self.opened).saturating_sub(Duration::from_micros(sent));
                    self.metrics.round_trip.observe(trip.as_secs_f64());
                    if let Ok(date_ms) = stamp.try_get_i64_le() {
                        self.metrics.note_date(peer, date_ms, trip);
                    }
                    if self.times_network {
                        queueing.observe(io.path.wait_in(trip, now), now);
                    }
                }
            }
        }
        if !self.times_network && !io.input.is_empty() {
            let since = io.trickling_since.get_or_insert_with(Instant::now);
            if since.elapsed() >= TRICKLE_INTERVAL {
                *since = Instant::now();
                events.push_back(Event::Trickle(peer));
            }
        }
        Ok(())
    }

    pub fn heard_at(&self) -> Instant {
        self.opened + Duration::from_millis(self.heard_after.load(Relaxed))
    }

    pub fn close(&self) {
        self.fail(io::Error::other("it is no longer needed"));
    }

    /// Closes the link. Returns why it closed, which is `error` unless it was closed already.
    pub fn fail(&self, error: io::Error) -> String {
        self.with_io(|_| Err::<(), _>(error));
        let state = self.io.lock();
        state.as_ref().err().expect("it is closed").to_string()
    }

    fn stamp(&self, out: &mut BytesMut) {
        out.put_u64_le(self.opened.elapsed().as_micros() as u64);
    }

    /// Pings the peer until it falls silent or the link closes.
    pub async fn keep_alive(&self) -> io::Error {
        let mut pings = tokio::time::interval(PING_INTERVAL);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.silent_pings.fetch_add(1, Relaxed) <= MAX_SILENT_PINGS {
            self.send_now(Kind::Ping, |out| self.stamp(out));
            tokio::select! {
                _ = pings.tick() => {}
                () = self.closed.notified() => return io::ErrorKind::NotConnected.into(),
            }
        }
        io::Error::new(io::ErrorKind::TimedOut, "the peer is silent")
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Slot {
    pub peer: NodeId,
    pub lane: Lane,
    pub dialled: bool,
}

/// What the links and their tasks tell the mesh.
pub enum Event {
    Message(NodeId, Bytes),
    Trickle(NodeId),
    DialFailed(NodeId, io::ErrorKind),
    CallBack(NodeId),
    Source(NodeId),
    Occupied(NodeId, Occupant),
    Opened(Slot, Arc<Link>),
    Closed(Slot, Arc<Link>),
}
