//! The client's frames. An `Err` here ends the connection; a fault of one stream only resets it.

use std::{
    collections::VecDeque,
    task::Waker,
    time::{Duration, Instant},
};

use bytes::{Buf, BytesMut};
use http::{HeaderMap, StatusCode};

use super::{LIVENESS_PING, PARTING_PING, Parting, Session, Stage, Stream};
use crate::{
    ErrorCode, bandwidth_probe,
    frame::{
        self, DEFAULT_WINDOW, HEADER_LEN, Header, MAX_31_BITS, MAX_PAYLOAD, PREFACE, exactly, flag,
        kind, read_31_bits, setting,
    },
    received,
    request::{Block, Decoder, MAX_HEADER_BYTES},
};

/// Frames that do no work, in a second. A client may cancel all of 32,768 calls twice.
const MAX_IDLE_FRAMES: usize = 65_536;
/// A change of every stream's window counts as one such frame for this many streams.
const STREAMS_PER_IDLE_FRAME: usize = 16;
/// So does a window update smaller than any reply, which would cost a write.
const CRUMB_BYTES: u32 = 8;
const MAX_BLOCK_BYTES: usize = 4 * MAX_HEADER_BYTES;
const MAX_BLOCK_FRAMES: usize = 64;
const LARGEST_MAX_PAYLOAD: usize = (1 << 24) - 1;

/// A header block that waits for CONTINUATION frames.
pub(super) struct PartialBlock {
    first: Header,
    depends_on_itself: bool,
    bytes: Vec<u8>,
    frames: usize,
}

impl<B: Buf> Session<B> {
    pub fn receive(&mut self, input: &[u8], now: Instant) -> Result<(), ErrorCode> {
        self.probe.note_read(now);
        let is_recent = |(since, _): &(Instant, usize)| now - *since < Duration::from_secs(1);
        self.idle_frames = self.idle_frames.filter(is_recent).or(Some((now, 0)));
        self.cut(input, now).inspect_err(|&code| {
            self.go_away(code);
            self.end_all_streams();
        })?;
        self.wake_claimants();
        Ok(())
    }

    /// Frames that lie whole in `input` are not copied.
    fn cut(&mut self, mut input: &[u8], now: Instant) -> Result<(), ErrorCode> {
        while !input.is_empty() {
            if self.partial.is_empty()
                && let Some((unit, rest)) = input.split_at_checked(self.unit_len(input)?)
            {
                input = rest;
                self.on_unit(unit, now)?;
                continue;
            }
            let missing = self.unit_len(&self.partial)? - self.partial.len();
            let (taken, rest) = input.split_at(missing.min(input.len()));
            input = rest;
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(taken);
            if self.partial.len() == self.unit_len(&self.partial)? {
                let unit = std::mem::take(&mut self.partial);
                self.on_unit(&unit, now)?;
            }
        }
        Ok(())
    }

    /// The length of the preface or frame that begins with `start`, as far as `start` tells.
    fn unit_len(&self, start: &[u8]) -> Result<usize, ErrorCode> {
        match Header::parse(start) {
            _ if self.stage == Stage::Preface => Ok(PREFACE.len()),
            Some(header) if header.len > MAX_PAYLOAD => Err(ErrorCode::FrameSize),
            header => Ok(HEADER_LEN + header.map_or(0, |header| header.len)),
        }
    }

    fn on_unit(&mut self, unit: &[u8], now: Instant) -> Result<(), ErrorCode> {
        let header = Header::parse(unit).expect("no unit is shorter than a frame's header");
        match self.stage {
            Stage::Preface if unit == PREFACE => {
                self.stage = Stage::FirstSettings;
                return Ok(());
            }
            Stage::FirstSettings if header.kind == kind::SETTINGS => self.stage = Stage::Open,
            Stage::Open => {}
            _ => return Err(ErrorCode::Protocol),
        }
        let payload = &unit[HEADER_LEN..];
        if let Some(block) = self.partial_block.take() {
            return self.on_continuation(block, header, payload);
        }
        match (header.kind, header.stream) {
            (kind::DATA, 1..) => self.on_data(header, payload),
            (kind::HEADERS, 1..) => self.on_headers(header, payload),
            (kind::PRIORITY, id @ 1..) => self.on_priority(id, payload),
            (kind::RST_STREAM, id @ 1..) => {
                exactly::<4>(payload)?;
                self.require_used(id)?;
                self.remove(id);
                self.count_idle(1)
            }
            (kind::SETTINGS, 0) => self.on_settings(header, payload),
            (kind::PING, 0) => self.on_ping(header, exactly(payload)?, now),
            // A client that says so finishes its calls and hangs up by itself.
            (kind::GOAWAY, 0) if payload.len() >= 8 => self.count_idle(1),
            (kind::GOAWAY, 0) => Err(ErrorCode::FrameSize),
            (kind::WINDOW_UPDATE, id) => self.on_window_update(id, read_31_bits(exactly(payload)?)),
            (kind::PUSH_PROMISE, _) => Err(ErrorCode::Protocol),
            (..=kind::CONTINUATION, _) => Err(ErrorCode::Protocol),
            _ => self.count_idle(1),
        }
    }

    fn count_idle(&mut self, frames: usize) -> Result<(), ErrorCode> {
        let (_, count) = self.idle_frames.as_mut().expect("set for every input");
        *count += frames;
        match *count > MAX_IDLE_FRAMES {
            true => Err(ErrorCode::EnhanceYourCalm),
            false => Ok(()),
        }
    }

    /// A busy proxy may send a reset and a ping for each of its calls.
    pub(super) fn count_answer(&mut self) {
        if let Some((_, count)) = &mut self.idle_frames {
            *count = count.saturating_sub(2);
        }
    }

    fn require_used(&self, id: u32) -> Result<(), ErrorCode> {
        match id % 2 == 1 && id <= self.last_stream {
            true => Ok(()),
            false => Err(ErrorCode::Protocol),
        }
    }

    fn fault(&mut self, id: u32, code: ErrorCode) -> Result<(), ErrorCode> {
        self.reset(id, code);
        self.count_idle(1)
    }

    /// Whether the client may have sent on this stream before it heard that we had ended it.
    fn has_crossed(&self, id: u32) -> bool {
        matches!(self.parting, Parting::After(last) if id > last) || self.lately_reset.contains(&id)
    }

    fn on_data(&mut self, header: Header, payload: &[u8]) -> Result<(), ErrorCode> {
        let (id, len, data) = (
            header.stream,
            payload.len() as u32,
            header.unpadded(payload)?,
        );
        self.require_used(id)?;
        self.receive_window =
            (self.receive_window.checked_sub(len)).ok_or(ErrorCode::FlowControl)?;
        let overdraft = DEFAULT_WINDOW.saturating_sub(self.limits.stream_window);
        let Some(stream) = self.streams.get_mut(&id) else {
            return match self.has_crossed(id) {
                true => self.count_idle(data.is_empty().into()),
                false => self.fault(id, ErrorCode::StreamClosed),
            };
        };
        if stream.has_request_ended {
            return self.fault(id, ErrorCode::StreamClosed);
        }
        stream.receive_window -= i64::from(len);
        if stream.receive_window < -i64::from(overdraft) {
            return self.fault(id, ErrorCode::FlowControl);
        }
        let ends = header.has(flag::END_STREAM);
        if !stream.keeps_promise(data.len(), ends) {
            return self.fault(id, ErrorCode::Protocol);
        }
        let kept = if stream.has_reader { data } else { &[] };
        received::append(&mut stream.received, kept);
        self.untaken += kept.len() as u32;
        stream.note_input(ends);
        self.count_idle((data.is_empty() && !ends).into())
    }

    fn on_headers(&mut self, first: Header, payload: &[u8]) -> Result<(), ErrorCode> {
        let mut fragment = first.unpadded(payload)?;
        let mut depends_on_itself = false;
        if first.has(flag::PRIORITY) {
            let (priority, rest) = fragment.split_first_chunk().ok_or(ErrorCode::FrameSize)?;
            (depends_on_itself, fragment) = (parent(*priority) == first.stream, rest);
        }
        if first.has(flag::END_HEADERS) {
            return self.on_block(first, depends_on_itself, fragment);
        }
        self.partial_block = Some(Box::new(PartialBlock {
            first,
            depends_on_itself,
            bytes: fragment.into(),
            frames: 1,
        }));
        Ok(())
    }

    fn on_continuation(
        &mut self,
        mut block: Box<PartialBlock>,
        header: Header,
        fragment: &[u8],
    ) -> Result<(), ErrorCode> {
        if header.kind != kind::CONTINUATION || header.stream != block.first.stream {
            return Err(ErrorCode::Protocol);
        }
        block.frames += 1;
        if block.frames > MAX_BLOCK_FRAMES || block.bytes.len() + fragment.len() > MAX_BLOCK_BYTES {
            return Err(ErrorCode::EnhanceYourCalm);
        }
        block.bytes.extend_from_slice(fragment);
        if header.has(flag::END_HEADERS) {
            return self.on_block(block.first, block.depends_on_itself, &block.bytes);
        }
        self.partial_block = Some(block);
        Ok(())
    }

    fn on_block(
        &mut self,
        first: Header,
        depends_on_itself: bool,
        block: &[u8],
    ) -> Result<(), ErrorCode> {
        let (id, ends) = (first.stream, first.has(flag::END_STREAM));
        let decoder = self.decoder.get_or_insert_with(Decoder::new);
        let decoded = match decoder.decode(block)? {
            _ if depends_on_itself => Block::Malformed,
            decoded => decoded,
        };
        if id % 2 == 0 {
            return Err(ErrorCode::Protocol);
        }
        if id > self.last_stream {
            self.last_stream = id;
            return self.on_new_stream(id, decoded, ends);
        }
        let is_trailers = matches!(decoded, Block::Trailers) && ends;
        let Some(stream) = self.streams.get_mut(&id) else {
            return match self.has_crossed(id) {
                true => self.count_idle(1),
                false if is_trailers => self.fault(id, ErrorCode::StreamClosed),
                false => Err(ErrorCode::Protocol),
            };
        };
        if stream.has_request_ended {
            return self.fault(id, ErrorCode::StreamClosed);
        }
        if !is_trailers || !stream.keeps_promise(0, true) {
            return self.fault(id, ErrorCode::Protocol);
        }
        stream.note_input(true);
        Ok(())
    }

    fn on_new_stream(&mut self, id: u32, block: Block, ends: bool) -> Result<(), ErrorCode> {
        if let Parting::After(_) = self.parting {
            return self.count_idle(1);
        }
        if self.streams.len() >= self.limits.streams as usize {
            return self.fault(id, ErrorCode::RefusedStream);
        }
        let mut stream = Stream {
            received: BytesMut::new(),
            receive_window: self.limits.stream_window.into(),
            promised: None,
            has_request_ended: ends,
            has_reader: true,
            reader: None,
            has_head: false,
            queue: VecDeque::new(),
            queued_bytes: 0,
            end: None,
            send_window: self.first_send_window,
            is_in_line: false,
            times_shut: 0,
            is_plain: false,
            is_flow: false,
            writer: None,
        };
        match block {
            Block::Request(request, promised) => {
                stream.promised = promised;
                if !stream.keeps_promise(0, ends) {
                    return self.fault(id, ErrorCode::Protocol);
                }
                self.streams.insert(id, stream);
                self.arrived.push_back((id, request));
                Ok(())
            }
            Block::TooLarge => {
                self.streams.insert(id, stream);
                let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
                self.send_head(id, (status, &HeaderMap::new()), true);
                // A few bytes that name large entries of the table cost this much to decode.
                self.count_idle(MAX_IDLE_FRAMES / 1024)
            }
            Block::Trailers | Block::Malformed => self.fault(id, ErrorCode::Protocol),
        }
    }

    fn on_priority(&mut self, id: u32, payload: &[u8]) -> Result<(), ErrorCode> {
        match parent(exactly(payload)?) == id {
            // A stream that has not been opened cannot be reset.
            true => (self.require_used(id)).and_then(|()| self.fault(id, ErrorCode::Protocol)),
            false => self.count_idle(1),
        }
    }

    fn on_settings(&mut self, header: Header, payload: &[u8]) -> Result<(), ErrorCode> {
        let (settings, rest) = payload.as_chunks::<6>();
        if !rest.is_empty() || header.has(flag::ACK) && !payload.is_empty() {
            return Err(ErrorCode::FrameSize);
        }
        self.count_idle(1)?;
        if header.has(flag::ACK) {
            return Ok(());
        }
        let mut window = self.first_send_window;
        for &[a, b, value @ ..] in settings {
            match (u16::from_be_bytes([a, b]), u32::from_be_bytes(value)) {
                (setting::HEADER_TABLE_SIZE, size) => self.encoder.set_table_size(size),
                (setting::ENABLE_PUSH, 2..) => return Err(ErrorCode::Protocol),
                (setting::INITIAL_WINDOW_SIZE, size @ ..=MAX_31_BITS) => window = size.into(),
                (setting::INITIAL_WINDOW_SIZE, _) => return Err(ErrorCode::FlowControl),
                (setting::MAX_FRAME_SIZE, size) => match size as usize {
                    size @ MAX_PAYLOAD..=LARGEST_MAX_PAYLOAD => self.max_send_payload = size,
                    _ => return Err(ErrorCode::Protocol),
                },
                _ => {}
            }
        }
        frame::put(&mut self.owed, kind::SETTINGS, flag::ACK, 0, &[]);
        let change = window - std::mem::replace(&mut self.first_send_window, window);
        if change != 0 {
            self.count_idle(self.streams.len() / STREAMS_PER_IDLE_FRAME)?;
            for (&id, stream) in &mut self.streams {
                widen(&mut stream.send_window, change)?;
                stream.join(id, &mut self.line);
            }
        }
        Ok(())
    }

    fn on_ping(&mut self, header: Header, data: [u8; 8], now: Instant) -> Result<(), ErrorCode> {
        match (header.has(flag::ACK), data) {
            (true, LIVENESS_PING) => self.awaits_pong = false,
            (true, PARTING_PING) if self.parting == Parting::Announced => {
                self.go_away(ErrorCode::NoError);
            }
            (true, _) => {}
            (false, bandwidth_probe::PAYLOAD) if self.probe.withhold(now) => {}
            (false, _) => frame::put(&mut self.owed, kind::PING, flag::ACK, 0, &data),
        }
        self.count_idle(1)
    }

    fn on_window_update(&mut self, id: u32, gain: u32) -> Result<(), ErrorCode> {
        self.count_idle((gain < CRUMB_BYTES).into())?;
        let widened = |window: &mut i64| match gain {
            0 => Err(ErrorCode::Protocol),
            _ => widen(window, gain.into()),
        };
        if id == 0 {
            return widened(&mut self.send_window);
        }
        self.require_used(id)?;
        if let Some(stream) = self.streams.get_mut(&id) {
            match widened(&mut stream.send_window) {
                Ok(()) => stream.join(id, &mut self.line),
                Err(code) => self.fault(id, code)?,
            }
        }
        Ok(())
    }
}

impl<B> Stream<B> {
    /// Counts `len` more bytes of the request against its `content-length`.
    fn keeps_promise(&mut self, len: usize, ends: bool) -> bool {
        let Some(promised) = self.promised else {
            return true;
        };
        self.promised = promised.checked_sub(len as u64);
        self.promised.is_some_and(|left| left == 0 || !ends)
    }

    fn note_input(&mut self, ends: bool) {
        self.has_request_ended = ends;
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

fn widen(window: &mut i64, change: i64) -> Result<(), ErrorCode> {
    *window += change;
    match *window > MAX_31_BITS.into() {
        true => Err(ErrorCode::FlowControl),
        false => Ok(()),
    }
}

/// The stream that a priority depends on.
fn parent([stream @ .., _weight]: [u8; 5]) -> u32 {
    read_31_bits(stream)
}
