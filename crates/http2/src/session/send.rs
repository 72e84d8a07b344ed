//! Responses. Only data waits for the client's windows. Heads, and ends that nothing precedes, are
//! framed at once.

use std::{collections::VecDeque, time::Instant};

use bytes::{Buf, BufMut};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use super::{Session, Stream};
use crate::{
    End, ErrorCode, bandwidth_probe,
    frame::{self, MAX_PAYLOAD, flag, kind},
};

impl<B: Buf> Session<B> {
    pub fn add_to_grpc_heads(&mut self, field: (HeaderName, HeaderValue)) {
        self.encoder.extra = Some(Box::new(field));
    }

    pub fn has_head(&self, id: u32) -> bool {
        self.streams.get(&id).is_some_and(|stream| stream.has_head)
    }

    pub fn send_head(&mut self, id: u32, head: (StatusCode, &HeaderMap), ends: bool) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        assert!(!stream.has_head, "a response has one head");
        (stream.has_head, stream.is_plain) = (true, true);
        self.encoder.put_head(&mut self.owed, id, head, ends);
        if ends {
            self.complete(id);
        }
        self.wake_driver();
    }

    /// A response that has no head yet gets gRPC's.
    pub fn send_data(&mut self, id: u32, chunk: B) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        if !std::mem::replace(&mut stream.has_head, true) {
            self.encoder.put_grpc_head(&mut self.owed, id);
        }
        if chunk.has_remaining() {
            stream.queued_bytes += chunk.remaining();
            stream.queue.push_back(chunk);
            stream.join(id, &mut self.line);
        }
        self.end_claim(id);
        self.wake_driver();
    }

    pub fn write_data(&mut self, id: u32, parts: &[&[u8]]) -> bool {
        let mut left: usize = parts.iter().map(|part| part.len()).sum();
        let is_claimed = self.claims.contains_key(&id) && left <= self.room_for_claim(id);
        if is_claimed {
            self.end_claim(id);
            self.wake_driver();
        }
        let unclaimed_window = self.unclaimed_window();
        let Some(stream) = self.streams.get_mut(&id) else {
            return true;
        };
        let is_next = stream.queue.is_empty() && self.line.is_empty();
        let window = stream.send_window.min(unclaimed_window);
        let fits = is_next && self.owed.len() + left < self.enough && left as i64 <= window;
        if !fits && !is_claimed {
            return false;
        }
        stream.send_window -= left as i64;
        self.send_window -= left as i64;
        self.probe.note_flow(left * usize::from(stream.is_flow));
        if !std::mem::replace(&mut stream.has_head, true) {
            self.encoder.put_grpc_head(&mut self.owed, id);
        }
        let mut room = 0;
        for mut part in parts.iter().copied() {
            while !part.is_empty() {
                if room == 0 {
                    room = left.min(self.max_send_payload);
                    left -= room;
                    frame::open(&mut self.owed, kind::DATA, 0, id, room);
                }
                let piece;
                (piece, part) = part.split_at(room.min(part.len()));
                self.owed.extend_from_slice(piece);
                room -= piece.len();
            }
        }
        true
    }

    pub fn send_end(&mut self, id: u32, end: End) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        assert!(stream.has_head, "a response begins with its head");
        stream.writer = None;
        if stream.queue.is_empty() {
            self.encoder.put_end(&mut self.owed, id, &end);
            self.complete(id);
            self.wake_driver();
        } else {
            stream.end = Some(end);
        }
    }

    pub fn mark_as_flow(&mut self, id: u32) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.is_flow = true;
        }
    }

    pub fn window_left(&self, id: u32) -> usize {
        let left = |it: &Stream<B>| usize::try_from(it.send_window - it.queued_bytes as i64).ok();
        self.streams.get(&id).and_then(left).unwrap_or(0)
    }

    pub fn end_slow_streams(
        &mut self,
        trailers: impl Fn() -> HeaderMap,
        mut must_end: impl FnMut(&B, Option<u16>) -> bool,
    ) {
        let mut waiting = Vec::new();
        for (&id, stream) in &mut self.streams {
            if stream.queued_bytes > 0 {
                let is_shut = stream.send_window <= 0;
                waiting.push((id, is_shut.then_some(stream.times_shut)));
                stream.times_shut = stream.times_shut.saturating_add(is_shut.into());
            }
        }
        for (id, times) in waiting {
            let stream = &self.streams[&id];
            if !must_end(&stream.queue[0], times) {
                continue;
            }
            if stream.is_plain {
                self.reset(id, ErrorCode::Internal);
            } else {
                let end = End::Trailers(Box::new(trailers()));
                self.encoder.put_end(&mut self.owed, id, &end);
                self.complete(id);
                self.wake_driver();
            }
        }
    }

    /// Resets a stream whose response will never be finished.
    pub fn abandon(&mut self, id: u32, code: ErrorCode) {
        if self.streams.get(&id).is_some_and(|it| it.end.is_none()) {
            self.reset(id, code);
        }
    }

    /// The response's last frame has been made. The rest of the request is not wanted.
    fn complete(&mut self, id: u32) {
        self.count_answer();
        match self.streams[&id].has_request_ended {
            true => self.remove(id),
            false => self.reset(id, ErrorCode::NoError),
        }
    }

    pub fn has_queued(&self) -> bool {
        self.unclaimed_window() > 0 && !self.line.is_empty()
    }

    pub fn take(&mut self, now: Instant) -> Vec<u8> {
        while self.owed.len() < self.enough
            && self.unclaimed_window() > 0
            && let Some(id) = self.line.pop_front()
        {
            self.write_queued(id);
        }
        if let Some(gain) = self.due_window_update() {
            self.receive_window += gain;
            frame::put_window_update(&mut self.owed, 0, gain);
        }
        if self.probe.note_written(self.owed.len(), now) {
            frame::put(
                &mut self.owed,
                kind::PING,
                flag::ACK,
                0,
                &bandwidth_probe::PAYLOAD,
            );
        }
        self.enough = 0;
        let taken = std::mem::take(&mut self.owed);
        self.wake_claimants();
        taken
    }

    /// One frame, from as many chunks as it takes, and the stream's end if that comes next.
    fn write_queued(&mut self, id: u32) {
        let unclaimed_window = self.unclaimed_window();
        let (out, enough) = (&mut self.owed, self.enough);
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        stream.is_in_line = false;
        let Ok(window @ 1..) = usize::try_from(stream.send_window.min(unclaimed_window)) else {
            return;
        };
        stream.times_shut = 0;
        let most = (enough - out.len()).clamp(MAX_PAYLOAD, self.max_send_payload);
        let len = stream.queued_bytes.min(window).min(most);
        stream.queued_bytes -= len;
        stream.send_window -= len as i64;
        self.send_window -= len as i64;
        self.probe.note_flow(len * usize::from(stream.is_flow));
        let end = stream.end.take_if(|_| stream.queued_bytes == 0);
        let flags = match end {
            Some(End::Plain) => flag::END_STREAM,
            _ => 0,
        };
        frame::open(out, kind::DATA, flags, id, len);
        stream.take(len, out);
        match end {
            None => return stream.join(id, &mut self.line),
            Some(End::Plain) => {}
            Some(trailers) => self.encoder.put_end(out, id, &trailers),
        }
        self.complete(id);
    }
}

impl<B: Buf> Stream<B> {
    pub(super) fn join(&mut self, id: u32, line: &mut VecDeque<u32>) {
        if !self.is_in_line && self.queued_bytes > 0 && self.send_window > 0 {
            self.is_in_line = true;
            line.push_back(id);
        }
    }

    fn take(&mut self, mut len: usize, out: &mut Vec<u8>) {
        while len > 0 {
            let chunk = &mut self.queue[0];
            let taken = len.min(chunk.remaining());
            out.put(chunk.take(taken));
            len -= taken;
            self.queue.pop_front_if(|chunk| !chunk.has_remaining());
        }
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
    }
}
