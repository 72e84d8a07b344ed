//! Encodes a change as one `Event` of a `WatchResponse`.

use bytes::BufMut;
use prost::encoding;
use tidewater_state::{Change, Record};
use tidewater_wire::{
    frame::{field_len, open_field},
    mvccpb::event::EventType,
};

use crate::spec::Options;

// Field numbers of `WatchResponse.events` and of `Event`.
pub(crate) const EVENTS: u32 = 11;
const TYPE: u32 = 1;
pub(crate) const KV: u32 = 2;
pub(crate) const PREV_KV: u32 = 3;

pub(crate) fn open_event(change: &Change, options: Options, out: &mut impl BufMut) {
    open_field(EVENTS, event_len(change, options), out);
    if change.record.is_tombstone() {
        encoding::int32::encode(TYPE, &(EventType::Delete as i32), out);
    }
}

pub(crate) fn encode_event(change: &Change, options: Options, out: &mut impl BufMut) {
    open_event(change, options, out);
    encode_record(KV, &change.record, out);
    if let Some(prev) = wanted_prev(change, options) {
        encode_record(PREV_KV, prev, out);
    }
}

pub(crate) fn encode_record(field: u32, record: &Record, out: &mut impl BufMut) {
    open_field(field, record.wire().len(), out);
    out.put_slice(record.wire());
}

pub(crate) fn wanted_prev(change: &Change, options: Options) -> Option<&Record> {
    let wanted = options.prev_kv && change.record.mod_revision() > options.compacted;
    change.prev.as_ref().filter(|_| wanted)
}

/// The encoded size of one `Event`.
pub(crate) fn event_len(change: &Change, options: Options) -> usize {
    let kind = if change.record.is_tombstone() { 2 } else { 0 };
    let prev = wanted_prev(change, options).map_or(0, |prev| field_len(PREV_KV, prev.wire_len()));
    kind + field_len(KV, change.record.wire().len()) + prev
}
