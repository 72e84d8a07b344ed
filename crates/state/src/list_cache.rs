//! Encoded replies to the lists that clients keep asking for.
//!
//! Records lie all over the heap, so encoding a list misses the cache twice for each. A kept reply
//! is one block. Nothing has to invalidate it: each use walks the tree's leaves and compares
//! pointers with the records that it was made from, which it keeps alive. Only those that differ
//! are read and encoded.

use bytes::{Bytes, BytesMut};
use lru::LruCache;
use parking_lot::Mutex;
use prost::Message;
use tidewater_wire::{KeyRange, pb};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Body, Record,
    body::RecordField,
    range::KVS,
    tree::{Span, Tree},
};

/// A shorter list is as quick to encode as to find.
const MIN_KEYS: usize = 8;
/// These bound the time for which one request's lists hold up apply, at about a millisecond.
const MAX_KEYS: usize = 8192;
const MAX_BYTES: usize = 2 << 20;
/// Each part has a lock, and room for a few of the longest lists.
const PARTS: usize = 16;
/// What a list costs beyond its bytes and its records' entries.
const OVERHEAD_BYTES: usize = 256;
const FIELD: RecordField = RecordField::whole(KVS);

/// A node's lists, for any thread. One that finds another at work on the same part does without.
pub struct ListCache([Mutex<Part>; PARTS]);

/// What one request may still take from the cache.
pub(crate) struct Allowance<'a> {
    cache: &'a ListCache,
    keys: usize,
    bytes: usize,
}

/// The lists that were used least lately make room.
#[repr(align(128))]
struct Part {
    lists: LruCache<KeyRange, List>,
    bytes: usize,
    max_bytes: usize,
}

#[derive(Default)]
struct List {
    /// Each with the length of its part of `reply`.
    records: Vec<(Record, usize)>,
    reply: Bytes,
}

impl ListCache {
    /// Records that the store has since replaced may hold as much again as `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self([(); PARTS].map(|()| {
            Mutex::new(Part {
                lists: LruCache::unbounded(),
                bytes: 0,
                max_bytes: max_bytes / PARTS,
            })
        }))
    }

    pub(crate) fn allowance(&self) -> Allowance<'_> {
        Allowance {
            cache: self,
            keys: MAX_KEYS,
            bytes: MAX_BYTES,
        }
    }
}

impl Allowance<'_> {
    /// Every record of `range`, which is at `span` in `keys`. `None` if too few or too many, or
    /// if a value is not loaded yet.
    pub fn list(&mut self, keys: &Tree, range: &KeyRange, span: Span) -> Option<Body> {
        if !(MIN_KEYS..=self.keys).contains(&span.len()) || self.bytes == 0 {
            return None;
        }
        self.keys -= span.len();
        let part = &self.cache.0[xxh3_64(range.start()) as usize % PARTS];
        let body = part.try_lock()?.list(keys, range, span)?;
        self.bytes = self.bytes.saturating_sub(body.len());
        Some(body)
    }
}

impl Part {
    fn list(&mut self, keys: &Tree, range: &KeyRange, span: Span) -> Option<Body> {
        let (count, live) = (span.len(), keys.records(span));
        if let Some(list) = self.lists.get(range)
            && list.records.len() == count
            && (live.clone().zip(&list.records)).all(|(live, (kept, _))| live.is_same(kept))
        {
            return Some(Body::shared(list.reply.clone()));
        }
        let (range, earlier) = match self.lists.pop_entry(range) {
            Some((range, earlier)) => {
                self.bytes -= earlier.weight(&range);
                (range, earlier)
            }
            None => (range.detached(), List::default()),
        };
        let list = earlier.renewed(live, count)?;
        let body = Body::shared(list.reply.clone());
        self.bytes += list.weight(&range);
        self.lists.put(range, list);
        while self.bytes > self.max_bytes
            && let Some((range, list)) = self.lists.pop_lru()
        {
            self.bytes -= list.weight(&range);
        }
        Some(body)
    }
}

impl List {
    /// The list of `count` `live` records, copying whatever runs of them this one has.
    fn renewed<'a>(self, live: impl Iterator<Item = &'a Record>, count: usize) -> Option<Self> {
        let trailer = pb::RangeResponse {
            count: count as i64,
            ..Default::default()
        };
        let mut kept = self.records.into_iter().peekable();
        let mut records = Vec::with_capacity(count);
        let mut sources = Vec::new();
        let (mut offset, mut bytes) = (0, trailer.encoded_len());
        for record in live {
            let is_gone =
                |(old, _): &(Record, _)| !old.is_same(record) && old.key() <= record.key();
            while let Some((_, len)) = kept.next_if(is_gone) {
                offset += len;
            }
            let entry = match kept.next_if(|(old, _)| old.is_same(record)) {
                Some((old, len)) => {
                    match sources.last_mut() {
                        Some(Source::Kept(run)) if run.end == offset => run.end += len,
                        _ => sources.push(Source::Kept(offset..offset + len)),
                    }
                    offset += len;
                    (old, len)
                }
                None if record.is_cold() => return None,
                None => {
                    sources.push(Source::New(record));
                    (record.clone(), FIELD.len(record))
                }
            };
            bytes += entry.1;
            if bytes > MAX_BYTES {
                return None;
            }
            records.push(entry);
        }
        let mut reply = BytesMut::with_capacity(bytes);
        for source in sources {
            match source {
                Source::Kept(run) => reply.extend_from_slice(&self.reply[run]),
                Source::New(record) => FIELD.encode(record, &mut reply),
            }
        }
        trailer.encode_raw(&mut reply);
        let reply = reply.freeze();
        Some(Self { records, reply })
    }

    fn weight(&self, range: &KeyRange) -> usize {
        OVERHEAD_BYTES + range.byte_len() + self.reply.len() + size_of_val(&self.records[..])
    }
}

/// Where a part of a renewed reply comes from.
enum Source<'a> {
    Kept(std::ops::Range<usize>),
    New(&'a Record),
}
