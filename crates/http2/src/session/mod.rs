//! The state of one connection. A stream is in the map exactly while the protocol counts it as open.

mod claims;
mod receive;
mod send;

use std::{
    collections::VecDeque,
    rc::Rc,
    task::{Context, Poll, Waker},
    time::Instant,
};

use bytes::{Buf, Bytes, BytesMut};
use foldhash::HashMap;

use crate::{
    End, ErrorCode, Limits, Request, Reset,
    bandwidth_probe::BandwidthProbe,
    frame::{self, DEFAULT_WINDOW, MAX_31_BITS, MAX_PAYLOAD, kind, setting},
    request::{Decoder, MAX_HEADER_BYTES},
    response::Encoder,
};
use claims::Claim;
use receive::PartialBlock;

/// Frames that crossed one of this many last resets are dropped in silence.
const REMEMBERED_RESETS: usize = 128;
/// Room for this many streams is kept when a flock of them has ended. The next client to start
/// then gets memory that is still in the cache.
const KEPT_STREAMS: usize = 1;
const LIVENESS_PING: [u8; 8] = *b"anybody?";
const PARTING_PING: [u8; 8] = *b"goodbye.";

pub(crate) struct Session<B> {
    streams: HashMap<u32, Stream<B>>,
    limits: Limits,
    /// The highest that the client has used.
    last_stream: u32,
    lately_reset: VecDeque<u32>,
    stage: Stage,
    parting: Parting,
    pub driver: Option<Waker>,
    /// The driver is running, or about to.
    pub is_driver_awake: bool,

    /// The start of a frame, or of the preface.
    partial: Vec<u8>,
    partial_block: Option<Box<PartialBlock>>,
    /// Most of a fleet's connections are spares, and never need one.
    decoder: Option<Decoder>,
    /// Requests that the driver has yet to take.
    pub arrived: VecDeque<(u32, Rc<Request>)>,
    /// When this second began, and its frames that did no work.
    idle_frames: Option<(Instant, usize)>,
    /// What is left of the connection's window, as the client will see it.
    receive_window: u32,
    /// Request bytes that wait in the streams.
    untaken: u32,

    /// Frames that flow control does not hold back, and that leave first.
    pub owed: Vec<u8>,
    /// The size at which `owed` is full. Zero unless it is the driver's buffer.
    pub enough: usize,
    encoder: Encoder,
    /// Streams with data to send and a window of their own for it.
    line: VecDeque<u32>,
    claims: HashMap<u32, Claim>,
    send_window: i64,
    first_send_window: i64,
    max_send_payload: usize,
    awaits_pong: bool,
    probe: BandwidthProbe,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Preface,
    FirstSettings,
    Open,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parting {
    No,
    /// Requests that are on their way are still taken, until the answer to a ping.
    Announced,
    /// No stream above this one is taken.
    After(u32),
}

struct Stream<B> {
    received: BytesMut,
    /// What is left of the stream's window, as the client will see it.
    receive_window: i64,
    /// What `content-length` still promises.
    promised: Option<u64>,
    has_request_ended: bool,
    has_reader: bool,
    reader: Option<Waker>,

    has_head: bool,
    queue: VecDeque<B>,
    queued_bytes: usize,
    end: Option<End>,
    /// The client's settings can make it negative.
    send_window: i64,
    is_in_line: bool,
    /// How often in a row it has been found waiting for its own window.
    times_shut: u16,
    /// Its head is not gRPC's.
    is_plain: bool,
    /// See [`BandwidthProbe::note_flow`].
    is_flow: bool,
    writer: Option<Waker>,
}

impl<B> Drop for Stream<B> {
    fn drop(&mut self) {
        let wakers = [self.reader.take(), self.writer.take()];
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

impl<B: Buf> Session<B> {
    pub fn new(limits: Limits) -> Self {
        let mut owed = Vec::with_capacity(32);
        let settings = [
            (setting::MAX_CONCURRENT_STREAMS, limits.streams),
            (setting::INITIAL_WINDOW_SIZE, limits.stream_window),
            (setting::MAX_HEADER_LIST_SIZE, MAX_HEADER_BYTES as u32),
        ];
        frame::put_settings(&mut owed, &settings);
        Self {
            streams: HashMap::default(),
            limits,
            last_stream: 0,
            lately_reset: VecDeque::new(),
            stage: Stage::Preface,
            parting: Parting::No,
            driver: None,
            is_driver_awake: true,
            partial: Vec::new(),
            partial_block: None,
            decoder: None,
            arrived: VecDeque::new(),
            idle_frames: None,
            receive_window: DEFAULT_WINDOW,
            untaken: 0,
            owed,
            enough: 0,
            encoder: Encoder::default(),
            line: VecDeque::new(),
            claims: HashMap::default(),
            send_window: DEFAULT_WINDOW.into(),
            first_send_window: DEFAULT_WINDOW.into(),
            max_send_payload: MAX_PAYLOAD,
            awaits_pong: false,
            probe: BandwidthProbe::default(),
        }
    }

    pub fn has_begun(&self) -> bool {
        self.stage != Stage::Preface
    }

    pub fn has_parted(&self) -> bool {
        matches!(self.parting, Parting::After(_)) && self.streams.is_empty()
    }

    pub fn is_open(&self, id: u32) -> bool {
        self.streams.contains_key(&id)
    }

    pub fn ping(&mut self) {
        if !std::mem::replace(&mut self.awaits_pong, true) {
            frame::put(&mut self.owed, kind::PING, 0, 0, &LIVENESS_PING);
        }
    }

    pub fn wind_down(&mut self) {
        if self.parting == Parting::No {
            self.parting = Parting::Announced;
            frame::put_go_away(&mut self.owed, MAX_31_BITS, ErrorCode::NoError);
            frame::put(&mut self.owed, kind::PING, 0, 0, &PARTING_PING);
        }
    }

    fn go_away(&mut self, code: ErrorCode) {
        let last = match self.parting {
            Parting::After(last) => last,
            _ => self.last_stream,
        };
        self.parting = Parting::After(last);
        frame::put_go_away(&mut self.owed, last, code);
    }

    pub fn end_all_streams(&mut self) {
        self.streams.clear();
        self.arrived.clear();
        self.wake_claimants();
    }

    fn wake_driver(&mut self) {
        if !std::mem::replace(&mut self.is_driver_awake, true) {
            self.driver.as_ref().inspect(|driver| driver.wake_by_ref());
        }
    }

    /// Ends a stream from this side.
    pub fn reset(&mut self, id: u32, code: ErrorCode) {
        frame::put_reset(&mut self.owed, id, code);
        self.note_reset(id);
        self.remove(id);
        self.wake_driver();
    }

    fn note_reset(&mut self, id: u32) {
        self.lately_reset.truncate(REMEMBERED_RESETS - 1);
        self.lately_reset.push_front(id);
    }

    fn remove(&mut self, id: u32) {
        self.end_claim(id);
        if let Some(stream) = self.streams.remove(&id) {
            self.note_taken(stream.received.len());
        }
        let kept = KEPT_STREAMS + 2 * self.streams.len();
        if self.streams.capacity() > 4 * kept {
            self.streams.shrink_to(kept);
            self.line.shrink_to(kept);
        }
        // With the connection's window shut, nothing else takes ended streams out of the line.
        if self.line.len() > kept {
            self.line.retain(|id| self.streams.contains_key(id));
        }
    }

    pub fn poll_data(
        &mut self,
        id: u32,
        cx: &Context<'_>,
        wanted: Option<usize>,
    ) -> Poll<Option<Result<Bytes, Reset>>> {
        if let Some(wanted) = wanted {
            self.keep_open(id, wanted);
        }
        let Some(stream) = self.streams.get_mut(&id) else {
            return Poll::Ready(Some(Err(Reset)));
        };
        if !stream.received.is_empty() {
            let data = std::mem::take(&mut stream.received);
            self.note_taken(data.len());
            return Poll::Ready(Some(Ok(data.freeze())));
        }
        if stream.has_request_ended {
            return Poll::Ready(None);
        }
        remember(&mut stream.reader, cx.waker());
        Poll::Pending
    }

    /// A stream's window is topped up when it is short of `wanted`, or half used.
    fn keep_open(&mut self, id: u32, wanted: usize) {
        let Some(stream) = (self.streams.get_mut(&id)).filter(|it| !it.has_request_ended) else {
            return;
        };
        let wanted = wanted.min(MAX_31_BITS as usize / 2) as i64;
        let usual = i64::from(self.limits.stream_window);
        let open = stream.receive_window + stream.received.len() as i64;
        if open < wanted.max(usual / 2) {
            let gain = wanted.max(usual) - open;
            stream.receive_window += gain;
            frame::put_window_update(&mut self.owed, id, gain as u32);
            self.wake_driver();
        }
    }

    /// What else comes on this stream is dropped.
    pub fn stop_reading(&mut self, id: u32) {
        if let Some(stream) = self.streams.get_mut(&id) {
            (stream.has_reader, stream.reader) = (false, None);
            let unread = std::mem::take(&mut stream.received);
            self.note_taken(unread.len());
        }
    }

    fn note_taken(&mut self, bytes: usize) {
        self.untaken -= bytes as u32;
        if self.due_window_update().is_some() {
            self.wake_driver();
        }
    }

    /// The connection's window is topped up once it can grow by half.
    fn due_window_update(&self) -> Option<u32> {
        let wanted = self.limits.connection_window.checked_sub(self.untaken)?;
        let gain = wanted.checked_sub(self.receive_window)?;
        (gain > self.receive_window / 2).then_some(gain)
    }

    pub fn poll_reset(&mut self, id: u32, cx: &Context<'_>) -> Poll<()> {
        let Some(stream) = self.streams.get_mut(&id) else {
            return Poll::Ready(());
        };
        remember(&mut stream.writer, cx.waker());
        Poll::Pending
    }
}

pub(crate) fn remember(place: &mut Option<Waker>, waker: &Waker) {
    match place {
        Some(place) => place.clone_from(waker),
        None => *place = Some(waker.clone()),
    }
}
