//! Writes `WatchResponse` messages, each with its gRPC prefix.
//!
//! Records are stored in wire form, so an event is a few tag bytes around a copy. A revision of any
//! size goes in one message, so the events of a long one are encoded only as the client takes them.

use std::{collections::VecDeque, mem, vec};

use bytes::{BufMut, BytesMut};
use prost::{Message, encoding};
use tidewater_state::{Change, Record};
use tidewater_wire::{
    Revision,
    frame::{self, field_len, open_field},
    mvccpb::event::EventType,
    pb,
};

use crate::spec::Options;

/// The id on a reply that concerns no single watch.
pub(crate) const NO_WATCH: i64 = -1;

const FIRST_BYTES: usize = 2 << 10;

// Field numbers of `WatchResponse` and of `Event`.
const EVENTS: u32 = 11;
const TYPE: u32 = 1;
const KV: u32 = 2;
const PREV_KV: u32 = 3;

/// Longer messages are encoded as they are taken, about `CHUNK_BYTES` at a time.
const EAGER_BYTES: usize = 512 << 10;
const CHUNK_BYTES: usize = 128 << 10;
/// No client takes a message of 2 GiB, and gRPC cannot express one of 4 GiB. A revision as large
/// as this goes in fragments whether they were asked for or not.
const MAX_MESSAGE_BYTES: usize = (2 << 30) - (1 << 20);

/// Messages for one stream.
#[derive(Debug)]
pub struct Output {
    /// What comes before `bytes`. Usually nothing.
    pieces: VecDeque<Piece>,
    piece_bytes: usize,
    bytes: BytesMut,
    header: pb::ResponseHeader,
    fragment_bytes: usize,
    events: u64,
}

#[derive(Debug)]
enum Piece {
    Encoded(BytesMut),
    Events(vec::IntoIter<Change>, Options),
}

impl Output {
    /// Every message gets `header`, with a revision of its own. A watch that asked for fragments
    /// gets messages of about `fragment_bytes` at most.
    pub fn new(header: pb::ResponseHeader, fragment_bytes: usize) -> Self {
        Self {
            pieces: VecDeque::new(),
            piece_bytes: 0,
            bytes: BytesMut::new(),
            header,
            fragment_bytes,
            events: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.piece_bytes + self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many events have been written.
    pub fn event_count(&self) -> u64 {
        self.events
    }

    /// Takes the next bytes to send, which need not end where a message does.
    pub fn take_chunk(&mut self) -> BytesMut {
        let chunk = match self.pieces.pop_front() {
            None => return mem::take(&mut self.bytes),
            Some(Piece::Encoded(bytes)) => bytes,
            Some(Piece::Events(mut changes, options)) => {
                let mut chunk = BytesMut::new();
                while chunk.len() < CHUNK_BYTES
                    && let Some(change) = changes.next()
                {
                    encode_event(&change, options, &mut chunk);
                }
                if changes.len() > 0 {
                    self.pieces.push_front(Piece::Events(changes, options));
                }
                chunk
            }
        };
        self.piece_bytes -= chunk.len();
        chunk
    }

    /// Everything at once.
    pub fn into_bytes(mut self) -> BytesMut {
        let mut all = self.take_chunk();
        while !self.is_empty() {
            all.unsplit(self.take_chunk());
        }
        all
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
            MAX_MESSAGE_BYTES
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
                let len = field_len(EVENTS, event_len(change, options));
                if count > 0 && bytes + len > limit {
                    response.fragment = true;
                    break;
                }
                count += 1;
                bytes += len;
            }
            self.begin(&response, bytes);
            self.events += count as u64;
            let events = rest.by_ref().take(count);
            if bytes <= EAGER_BYTES {
                events.for_each(|change| encode_event(change, options, &mut self.bytes));
            } else {
                self.piece_bytes += self.bytes.len() + bytes;
                self.pieces.extend([
                    Piece::Encoded(mem::take(&mut self.bytes)),
                    Piece::Events(Vec::from_iter(events.cloned()).into_iter(), options),
                ]);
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
        let eager_len = if event_bytes <= EAGER_BYTES {
            len
        } else {
            len - event_bytes
        };
        // A busy stream is owed a few messages, and growing costs more than the room does.
        let least = if event_bytes > 0 && self.bytes.is_empty() {
            FIRST_BYTES
        } else {
            0
        };
        self.bytes.reserve(least.max(frame::PREFIX_LEN + eager_len));
        self.bytes.put_slice(&frame::prefix(len));
        response.encode_raw(&mut self.bytes);
    }
}

fn encode_event(change: &Change, options: Options, out: &mut BytesMut) {
    open_field(EVENTS, event_len(change, options), out);
    if change.record.is_tombstone() {
        encoding::int32::encode(TYPE, &(EventType::Delete as i32), out);
    }
    encode_record(KV, &change.record, out);
    if let Some(prev) = wanted_prev(change, options) {
        encode_record(PREV_KV, prev, out);
    }
}

fn encode_record(field: u32, record: &Record, out: &mut BytesMut) {
    open_field(field, record.wire().len(), out);
    out.extend_from_slice(record.wire());
}

fn wanted_prev(change: &Change, options: Options) -> Option<&Record> {
    let wanted = options.prev_kv && change.record.mod_revision() > options.compacted;
    change.prev.as_ref().filter(|_| wanted)
}

/// The encoded size of one `Event`.
pub(crate) fn event_len(change: &Change, options: Options) -> usize {
    let kind = if change.record.is_tombstone() { 2 } else { 0 };
    let prev = wanted_prev(change, options).map_or(0, |prev| field_len(PREV_KV, prev.wire().len()));
    kind + field_len(KV, change.record.wire().len()) + prev
}

#[cfg(test)]
mod tests {
    use tidewater_wire::LeaseId;

    use super::*;
    use crate::WatchSpec;

    #[test]
    fn a_revision_too_large_for_grpc_goes_in_fragments_and_is_encoded_as_it_is_taken() {
        let (revision, value) = (Revision(2), vec![b'v'; 1 << 20]);
        let record = Record::new(b"key", &value, revision, revision, 1, LeaseId(0));
        let changes = vec![Change { record, prev: None }; 5000];
        let spec = WatchSpec::from(&pb::WatchCreateRequest::default());
        let mut out = Output::new(pb::ResponseHeader::default(), 0);
        assert!(out.events(0, spec.options, changes.iter()));
        assert!(out.len() > changes.len() * value.len());

        let head = out.take_chunk();
        assert!(
            pb::WatchResponse::decode(&head[frame::PREFIX_LEN..])
                .unwrap()
                .fragment
        );
        assert!(out.take_chunk().len() < 2 * value.len());
    }
}
