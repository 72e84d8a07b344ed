//! Writes `WatchResponse` messages, each with its gRPC prefix.
//!
//! Records are stored in wire form, so an event is a few tag bytes around a copy.

use bytes::{BufMut, BytesMut};
use prost::{
    Message,
    encoding::{self, WireType, encode_key, encode_varint, encoded_len_varint},
};
use tidewater_state::{Change, Record};
use tidewater_wire::{Revision, frame, mvccpb::event::EventType, pb};

use crate::spec::Options;

/// The id on a reply that concerns no single watch.
pub(crate) const NO_WATCH: i64 = -1;

// Field numbers of `WatchResponse` and of `Event`.
const EVENTS: u32 = 11;
const TYPE: u32 = 1;
const KV: u32 = 2;
const PREV_KV: u32 = 3;

/// Messages for one stream, to be sent in one piece.
#[derive(Debug)]
pub struct Output {
    bytes: BytesMut,
    header: pb::ResponseHeader,
    fragment_bytes: usize,
    events: u64,
}

impl Output {
    /// Every message gets `header`, with a revision of its own. A watch that asked for fragments
    /// gets messages of about `fragment_bytes` at most.
    pub fn new(header: pb::ResponseHeader, fragment_bytes: usize) -> Self {
        Self {
            bytes: BytesMut::new(),
            header,
            fragment_bytes,
            events: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// How many events have been written.
    pub fn event_count(&self) -> u64 {
        self.events
    }

    pub fn into_bytes(self) -> BytesMut {
        self.bytes
    }

    pub(crate) fn created(&mut self, id: i64, revision: Revision) {
        let mut response = self.response(id, revision);
        response.created = true;
        self.begin(&response, 0);
    }

    pub(crate) fn refused(&mut self, revision: Revision, reason: &str) {
        let mut response = self.response(NO_WATCH, revision);
        response.created = true;
        response.canceled = true;
        response.cancel_reason = reason.to_owned();
        self.begin(&response, 0);
    }

    pub(crate) fn cancelled(&mut self, id: i64, revision: Revision, reason: &str) {
        let mut response = self.response(id, revision);
        response.canceled = true;
        response.cancel_reason = reason.to_owned();
        self.begin(&response, 0);
    }

    pub(crate) fn compacted(&mut self, id: i64, revision: Revision, oldest: Revision) {
        let mut response = self.response(id, revision);
        response.canceled = true;
        response.compact_revision = oldest.0;
        self.begin(&response, 0);
    }

    /// Promises that everything through `revision` has been delivered.
    pub(crate) fn progress(&mut self, id: i64, revision: Revision) {
        self.begin(&self.response(id, revision), 0);
    }

    /// Writes those of `changes` that the watch wants, and says whether there were any.
    ///
    /// The header names the last event's revision, not the store's. Some clients resume from the
    /// header, and would otherwise skip what lies between the two.
    pub(crate) fn events<'a>(
        &mut self,
        id: i64,
        options: Options,
        changes: impl Iterator<Item = &'a Change> + Clone,
    ) -> bool {
        let limit = if options.fragment {
            self.fragment_bytes
        } else {
            usize::MAX
        };
        let mut rest = changes.filter(move |change| options.wants(change));
        let Some(last) = rest.clone().last() else {
            return false;
        };
        let mut response = self.response(id, last.record.mod_revision());
        loop {
            let (mut count, mut bytes) = (0, 0);
            response.fragment = false;
            for change in rest.clone() {
                let len = field_len(event_len(change, options));
                if count > 0 && bytes + len > limit {
                    response.fragment = true;
                    break;
                }
                count += 1;
                bytes += len;
            }
            self.begin(&response, bytes);
            for change in rest.by_ref().take(count) {
                self.event(change, options);
            }
            if !response.fragment {
                return true;
            }
        }
    }

    fn response(&self, watch_id: i64, revision: Revision) -> pb::WatchResponse {
        pb::WatchResponse {
            header: Some(pb::ResponseHeader {
                revision: revision.0,
                ..self.header
            }),
            watch_id,
            ..Default::default()
        }
    }

    /// Starts a message that `event_bytes` of events will complete.
    fn begin(&mut self, response: &pb::WatchResponse, event_bytes: usize) {
        let len = response.encoded_len() + event_bytes;
        self.bytes.reserve(frame::PREFIX_LEN + len);
        self.bytes.put_slice(&frame::prefix(len));
        response.encode_raw(&mut self.bytes);
    }

    fn event(&mut self, change: &Change, options: Options) {
        self.open_field(EVENTS, event_len(change, options));
        if change.record.is_tombstone() {
            encoding::int32::encode(TYPE, &(EventType::Delete as i32), &mut self.bytes);
        }
        self.record(KV, &change.record);
        if let Some(prev) = wanted_prev(change, options) {
            self.record(PREV_KV, prev);
        }
        self.events += 1;
    }

    fn record(&mut self, field: u32, record: &Record) {
        self.open_field(field, record.wire().len());
        self.bytes.extend_from_slice(record.wire());
    }

    fn open_field(&mut self, field: u32, len: usize) {
        encode_key(field, WireType::LengthDelimited, &mut self.bytes);
        encode_varint(len as u64, &mut self.bytes);
    }
}

fn wanted_prev(change: &Change, options: Options) -> Option<&Record> {
    let wanted = options.prev_kv && change.record.mod_revision() > options.compacted;
    change.prev.as_ref().filter(|_| wanted)
}

/// The encoded size of one `Event`.
pub(crate) fn event_len(change: &Change, options: Options) -> usize {
    let kind = if change.record.is_tombstone() { 2 } else { 0 };
    let prev = wanted_prev(change, options).map_or(0, |prev| field_len(prev.wire().len()));
    kind + field_len(change.record.wire().len()) + prev
}

/// The size of a field of `len` bytes whose tag takes one byte.
fn field_len(len: usize) -> usize {
    1 + encoded_len_varint(len as u64) + len
}
