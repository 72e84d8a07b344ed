//! Writes `WatchResponse` messages, each with its gRPC prefix.
//!
//! Records are stored in wire form, so an event is a few tag bytes around a copy. A revision of any
//! size goes in one message, so the events of a long one are encoded only as the client takes them.
//! A large record is not copied at all: thousands of streams may be owed it at once.

use std::{any::Any, collections::VecDeque, iter, mem, ops::Range, sync::Arc};

use bytes::{BufMut, Bytes, BytesMut};
use prost::{
    Message,
    encoding::{self, WireType},
};
use tidewater_state::{Change, Record};
use tidewater_wire::{
    Revision,
    frame::{self, field_len, open_field},
    pb,
};

use crate::{
    LongRevision,
    event::{EVENTS, KV, PREV_KV, encode_event, encode_record, event_len, open_event, wanted_prev},
    large_records::LARGE_RECORD_BYTES,
    latest::Encoded,
    spec::Options,
};

/// The id on a reply that concerns no single watch.
pub(crate) const NO_WATCH: i64 = -1;

// Field numbers of `WatchResponse` and of its header.
const HEADER: u32 = 1;
const REVISION: u32 = 3;
const WATCH_ID: u32 = 2;
const CREATED: u32 = 3;
const FRAGMENT: u32 = 7;

/// A revision, an id and a flag, with their keys.
const NUMBERS_BYTES: usize = 11 + 11 + 2;

/// The most that is written at a time. A message that is over half as long again, or has a large
/// record, is encoded as it is taken.
const STEP_BYTES: usize = 64 << 10;
/// No client takes a message of 2 GiB, and gRPC cannot express one of 4 GiB. A revision as large
/// as this goes in fragments whether they were asked for or not.
pub(crate) const MAX_MESSAGE_BYTES: usize = (2 << 30) - (1 << 20);

/// Messages for one stream.
#[derive(Clone, Debug)]
pub struct Output {
    /// What comes before `bytes`. Usually nothing.
    pieces: VecDeque<Piece>,
    piece_bytes: usize,
    bytes: BytesMut,
    header: pb::ResponseHeader,
    /// Its fields but for the revision, encoded. They are most of a short message.
    sender: Vec<u8>,
    fragment_bytes: usize,
    events: u64,
    step_bytes: usize,
    is_for_changes: bool,
    /// What counts the records that are still to be encoded.
    claims: Vec<Arc<dyn Any + Send + Sync>>,
}

/// The events of one message.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cut {
    count: usize,
    bytes: usize,
    longest: usize,
    is_fragment: bool,
}

/// Divides events into messages of at most `limit` bytes, or of one event.
pub(crate) fn cuts<'a>(
    changes: impl Iterator<Item = &'a Change>,
    options: Options,
    limit: usize,
) -> impl Iterator<Item = Cut> {
    let mut lens = changes
        .map(move |change| field_len(EVENTS, event_len(change, options)))
        .peekable();
    iter::from_fn(move || {
        let mut cut = Cut::default();
        while let Some(len) = lens.next_if(|len| cut.count == 0 || cut.bytes + len <= limit) {
            cut.count += 1;
            cut.bytes += len;
            cut.longest = cut.longest.max(len);
        }
        cut.is_fragment = lens.peek().is_some();
        Some(cut).filter(|cut| cut.count > 0)
    })
}

#[derive(Clone, Debug)]
enum Piece {
    Encoded(BytesMut),
    Events(Events),
}

/// Events that are still to be encoded.
#[derive(Clone, Debug)]
struct Events {
    /// The `prev_kv` that ends an event whose `kv` has been taken.
    prev: Option<Record>,
    changes: Arc<Vec<Change>>,
    rest: Range<usize>,
    options: Options,
}

impl Events {
    /// Encodes a chunk's worth, or as far as a large record, which it returns.
    fn encode_some(&mut self, out: &mut BytesMut, step_bytes: usize) -> Option<Record> {
        while out.len() < step_bytes {
            let (field, record) = match self.prev.take() {
                Some(prev) => (PREV_KV, prev),
                None => {
                    let change = &self.changes[self.rest.next()?];
                    open_event(change, self.options, out);
                    self.prev = wanted_prev(change, self.options).cloned();
                    (KV, change.record.clone())
                }
            };
            if record.wire().len() >= LARGE_RECORD_BYTES {
                open_field(field, record.wire().len(), out);
                return Some(record);
            }
            encode_record(field, &record, out);
        }
        None
    }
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
            sender: without_revision(header),
            fragment_bytes,
            events: 0,
            step_bytes: STEP_BYTES,
            is_for_changes: false,
            claims: Vec::new(),
        }
    }

    /// Makes steps so short that they seldom pass `bytes`, for a client that takes little at a time.
    pub fn limit_steps(&mut self, bytes: usize) {
        self.step_bytes = (bytes / 3 * 2).min(STEP_BYTES);
    }

    /// A fill stops once it has written this much. It never splits a revision, so it may write more.
    pub(crate) fn step_bytes(&self) -> usize {
        self.step_bytes
    }

    fn eager_bytes(&self) -> usize {
        match self.is_for_changes {
            true => 0,
            false => self.step_bytes + self.step_bytes / 2,
        }
    }

    /// Keeps `claim` for as long as any records are still to be encoded.
    pub fn keep(&mut self, claim: Arc<dyn Any + Send + Sync>) {
        self.claims
            .extend(self.encoded().is_none().then_some(claim));
    }

    pub fn has_claim(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Makes it as new, with the room that it has.
    pub fn reset(&mut self, header: pb::ResponseHeader) {
        self.pieces.clear();
        self.claims.clear();
        self.step_bytes = STEP_BYTES;
        self.bytes.clear();
        (self.piece_bytes, self.events) = (0, 0);
        if mem::replace(&mut self.header, header) != header {
            self.sender = without_revision(header);
        }
    }

    /// Everything, unless some is still to be encoded.
    pub fn encoded(&self) -> Option<&[u8]> {
        self.pieces.is_empty().then_some(&self.bytes)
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

    /// Where the first record lies that is still to be encoded. Streams that are owed the same
    /// records have the same address.
    pub fn unencoded_address(&self) -> Option<usize> {
        self.pieces.iter().find_map(|piece| match piece {
            Piece::Events(events) => Some(events.changes[0].record.wire().as_ptr().addr()),
            Piece::Encoded(_) => None,
        })
    }

    /// Takes the next bytes to send, which need not end where a message does: some that were
    /// written for this stream, then some that it shares with others.
    pub fn take_chunk(&mut self) -> (BytesMut, Bytes) {
        let mut own = match self.pieces.pop_front() {
            None => return (mem::take(&mut self.bytes), Bytes::new()),
            Some(Piece::Encoded(bytes)) => bytes,
            Some(events) => {
                self.pieces.push_front(events);
                BytesMut::new()
            }
        };
        let mut shared = Bytes::new();
        if let Some(Piece::Events(events)) = self.pieces.front_mut() {
            if let Some(large) = events.encode_some(&mut own, self.step_bytes) {
                shared = large.into_wire();
            }
            if events.prev.is_none() && events.rest.is_empty() {
                self.pieces.pop_front();
            }
        }
        self.piece_bytes -= own.len() + shared.len();
        (own, shared)
    }

    /// Makes it encode no event, for a reader that uses [`Output::take_change`].
    pub fn unencoded(mut self) -> Self {
        self.is_for_changes = true;
        self
    }

    /// Takes the next event as the change that it tells of. Other messages are dropped.
    pub fn take_change(&mut self) -> Option<Change> {
        assert!(self.is_for_changes, "some events may have been encoded");
        loop {
            if let Piece::Events(events) = self.pieces.front_mut()?
                && let Some(next) = events.rest.next()
            {
                return Some(events.changes[next].clone());
            }
            self.pieces.pop_front();
        }
    }

    /// Everything at once.
    pub fn into_bytes(mut self) -> BytesMut {
        let mut all = BytesMut::new();
        while !self.is_empty() {
            let (own, shared) = self.take_chunk();
            all.unsplit(own);
            all.extend_from_slice(&shared);
        }
        all
    }

    pub(crate) fn created(&mut self, id: i64, revision: Revision) {
        self.begin(id, revision, Some(CREATED), 0);
    }

    pub(crate) fn refused(&mut self, revision: Revision, reason: &str) {
        let mut response = self.response(NO_WATCH, revision);
        response.created = true;
        response.canceled = true;
        response.cancel_reason = reason.to_owned();
        self.write(&response);
    }

    pub(crate) fn cancelled(&mut self, id: i64, revision: Revision, reason: &str) {
        let mut response = self.response(id, revision);
        response.canceled = true;
        response.cancel_reason = reason.to_owned();
        self.write(&response);
    }

    pub(crate) fn compacted(&mut self, id: i64, revision: Revision, oldest: Revision) {
        let mut response = self.response(id, revision);
        response.canceled = true;
        response.compact_revision = oldest.0;
        self.write(&response);
    }

    /// Promises that everything through `revision` has been delivered.
    pub(crate) fn progress(&mut self, id: i64, revision: Revision) {
        self.begin(id, revision, None, 0);
    }

    /// Writes events that are already encoded. False if the watch wants them otherwise, or they are too
    /// many to copy for each stream.
    pub(crate) fn try_copy(&mut self, id: i64, options: Options, events: &Encoded) -> bool {
        let len = events.bytes.len();
        let fits = len <= self.eager_bytes().min(self.message_limit(options))
            && options.has_plain_events();
        if fits {
            self.begin(id, events.last, None, len);
            self.bytes.extend_from_slice(events.bytes);
            self.events += events.count as u64;
        }
        fits
    }

    fn message_limit(&self, options: Options) -> usize {
        match options.fragment {
            true => self.fragment_bytes,
            false => MAX_MESSAGE_BYTES,
        }
    }

    /// Writes those of `changes` that the watch wants, and returns the last one's revision.
    ///
    /// The header names the last event's revision, not the store's. Some clients resume from the
    /// header, and would otherwise skip what lies between the two.
    pub(crate) fn events<'a>(
        &mut self,
        id: i64,
        options: Options,
        changes: impl Iterator<Item = &'a Change> + Clone,
    ) -> Option<Revision> {
        let mut rest = changes.filter(move |change| options.wants(change));
        let last = rest.clone().last()?.record.mod_revision();
        for cut in cuts(rest.clone(), options, self.message_limit(options)) {
            self.begin_events(id, last, cut);
            let events = rest.by_ref().take(cut.count);
            if cut.bytes <= self.eager_bytes() && cut.longest < LARGE_RECORD_BYTES {
                self.bytes.reserve(cut.bytes);
                events.for_each(|change| encode_event(change, options, &mut self.bytes));
            } else {
                let mut own = Vec::with_capacity(cut.count);
                own.extend(events.cloned());
                self.defer(Arc::new(own), 0, cut, options);
            }
        }
        Some(last)
    }

    /// As [`Output::events`], in a time that does not depend on their number.
    pub(crate) fn long_events(
        &mut self,
        id: i64,
        options: Options,
        long: &LongRevision,
    ) -> Option<Revision> {
        let cuts = match options.fragment {
            true => &long.fragments,
            false => &long.messages,
        };
        let mut start = 0;
        for &cut in cuts {
            self.begin_events(id, long.revision, cut);
            self.defer(Arc::clone(&long.changes), start, cut, long.options);
            start += cut.count;
        }
        (start > 0).then_some(long.revision)
    }

    fn begin_events(&mut self, id: i64, revision: Revision, cut: Cut) {
        self.begin(id, revision, cut.is_fragment.then_some(FRAGMENT), cut.bytes);
        self.events += cut.count as u64;
    }

    fn defer(&mut self, changes: Arc<Vec<Change>>, start: usize, cut: Cut, options: Options) {
        self.piece_bytes += self.bytes.len() + cut.bytes;
        self.pieces.extend([
            Piece::Encoded(mem::take(&mut self.bytes)),
            Piece::Events(Events {
                prev: None,
                changes,
                rest: start..start + cut.count,
                options,
            }),
        ]);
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

    /// For the rarer messages.
    fn write(&mut self, response: &pb::WatchResponse) {
        self.bytes.put_slice(&frame::prefix(response.encoded_len()));
        response.encode_raw(&mut self.bytes);
    }

    /// Starts a message that `event_bytes` of events will complete. `flag` is a field that is true.
    fn begin(&mut self, id: i64, revision: Revision, flag: Option<u32>, event_bytes: usize) {
        let mut numbers = [0; NUMBERS_BYTES];
        let mut rest = &mut numbers[..];
        if revision.0 != 0 {
            encoding::int64::encode(REVISION, &revision.0, &mut rest);
        }
        let header_len = self.sender.len() + NUMBERS_BYTES - rest.len();
        if id != 0 {
            encoding::int64::encode(WATCH_ID, &id, &mut rest);
        }
        if let Some(flag) = flag {
            encoding::bool::encode(flag, &true, &mut rest);
        }
        let used = NUMBERS_BYTES - rest.len();
        // The header's length takes one byte, and so does its key.
        let opening = [
            (HEADER << 3) as u8 | WireType::LengthDelimited as u8,
            header_len as u8,
        ];
        let len = opening.len() + self.sender.len() + used + event_bytes;
        for part in [
            &frame::prefix(len)[..],
            &opening,
            &self.sender,
            &numbers[..used],
        ] {
            self.bytes.extend_from_slice(part);
        }
    }
}

fn without_revision(header: pb::ResponseHeader) -> Vec<u8> {
    pb::ResponseHeader {
        revision: 0,
        ..header
    }
    .encode_to_vec()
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
        assert_eq!(out.events(0, spec.options, changes.iter()), Some(revision));
        assert!(out.len() > changes.len() * value.len());

        let (head, first) = out.take_chunk();
        let start = [&head[frame::PREFIX_LEN..], &first].concat();
        assert!(pb::WatchResponse::decode(&start[..]).unwrap().fragment);
        let (own, second) = out.take_chunk();
        assert!(own.len() < 100);
        assert_eq!(second.as_ptr(), changes[1].record.wire().as_ptr());
    }
}
