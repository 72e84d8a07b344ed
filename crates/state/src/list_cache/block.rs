//! A run of a cached list's records, with their encoding.

use std::{iter, sync::Arc};

use bytes::{Bytes, BytesMut};
use prost::Message;
use tidewater_wire::pb;

use crate::{Body, Record, body::BlockRef};

/// A block that grows past this is split. It is what the server puts in one socket write.
const MAX_BLOCK_BYTES: usize = 128 << 10;
/// What a block costs beyond its bytes and its records' entries.
const OVERHEAD_BYTES: usize = 192;

/// A block has at least one record.
pub(super) struct Block {
    records: Arc<Vec<Record>>,
    /// The length of each record's part of `reply`.
    lens: Vec<usize>,
    /// A whole `RangeResponse` of these records.
    reply: Bytes,
    /// `reply` without the count that ends it.
    encoded: Arc<Bytes>,
}

/// The records that are to replace a block, before they are encoded.
pub(super) struct Draft {
    entries: Vec<Entry>,
    earlier_reply: Bytes,
    len: usize,
}

struct Entry {
    record: Record,
    len: usize,
    /// Where the earlier block has this record's encoding, if it does.
    offset: Option<usize>,
}

impl Block {
    /// The `RangeResponse` that lists the `count` records of `blocks`.
    pub fn reply(blocks: &[Self], count: usize) -> Body {
        if let [only] = blocks {
            return Body::shared(only.reply.clone());
        }
        let mut body = Body::default();
        for block in blocks {
            let reference = BlockRef {
                records: Arc::clone(&block.records),
                encoded: Arc::downgrade(&block.encoded),
            };
            body.push_block(reference, block.len());
        }
        body.push_message_fields(&trailer(count));
        body
    }

    pub fn count(&self) -> usize {
        self.lens.len()
    }

    /// The bytes that its records take in a reply.
    pub fn len(&self) -> usize {
        self.encoded.len()
    }

    pub fn weight(&self) -> usize {
        OVERHEAD_BYTES + self.reply.len() + self.count() * size_of::<(Record, usize)>()
    }

    pub fn last_key(&self) -> &[u8] {
        self.records.last().expect("a block has a record").key()
    }

    /// Whether `live`, which must be as many, are the very records that it was made from.
    pub fn matches<'a>(&self, live: impl Iterator<Item = &'a Record>) -> bool {
        (live.zip(self.records.iter())).all(|(live, kept)| live.is_same(kept))
    }

    fn new(entries: Vec<Entry>, len: usize, earlier_reply: &[u8]) -> Self {
        let trailer = trailer(entries.len());
        let mut reply = BytesMut::with_capacity(len + trailer.encoded_len());
        let are_adjacent =
            |a: &Entry, b: &Entry| a.offset.is_some_and(|at| b.offset == Some(at + a.len));
        for run in entries.chunk_by(are_adjacent) {
            let len = run.iter().map(|entry| entry.len).sum();
            match run[0].offset {
                Some(offset) => reply.extend_from_slice(&earlier_reply[offset..][..len]),
                None => BlockRef::FIELD.encode(&run[0].record, &mut reply),
            }
        }
        trailer.encode_raw(&mut reply);
        let reply = reply.freeze();
        let (records, lens) = entries.into_iter().map(|it| (it.record, it.len)).unzip();
        Self {
            records: Arc::new(records),
            lens,
            encoded: Arc::new(reply.slice(..len)),
            reply,
        }
    }
}

impl Draft {
    /// Takes the `count` records of `live`, and notes those that `earlier` has encoded. It stops early at
    /// a value that is not loaded, or when the allowance of `new_keys` or of `bytes` runs out.
    pub fn new<'a>(
        earlier: Option<Block>,
        live: impl Iterator<Item = &'a Record>,
        count: usize,
        new_keys: &mut usize,
        bytes: &mut usize,
    ) -> Self {
        let parts = |it: Block| (Arc::unwrap_or_clone(it.records), it.lens, it.reply);
        let (records, lens, earlier_reply) = earlier.map(parts).unwrap_or_default();
        let mut entries = Vec::with_capacity(count.min(records.len() + *new_keys));
        let mut kept = iter::zip(records, lens).peekable();
        let (mut position, mut total) = (0, 0);
        for record in live {
            let is_gone =
                |(old, _): &(Record, _)| !old.is_same(record) && old.key() <= record.key();
            while let Some((_, len)) = kept.next_if(is_gone) {
                position += len;
            }
            let (record, len, offset) = match kept.next_if(|(old, _)| old.is_same(record)) {
                Some((old, len)) => {
                    position += len;
                    (old, len, Some(position - len))
                }
                None if record.is_cold() || *new_keys == 0 => break,
                None => {
                    *new_keys -= 1;
                    (record.clone(), BlockRef::FIELD.len(record), None)
                }
            };
            if len > *bytes {
                *bytes = 0;
                break;
            }
            *bytes -= len;
            total += len;
            entries.push(Entry {
                record,
                len,
                offset,
            });
        }
        Self {
            entries,
            earlier_reply,
            len: total,
        }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Encodes the records as blocks of about equal length.
    pub fn encode(mut self) -> impl Iterator<Item = Block> {
        iter::from_fn(move || {
            let wanted = self.len.checked_div(self.len.div_ceil(MAX_BLOCK_BYTES))?;
            let (mut count, mut len) = (0, 0);
            while len < wanted {
                len += self.entries[count].len;
                count += 1;
            }
            let rest = self.entries.split_off(count);
            let entries = std::mem::replace(&mut self.entries, rest);
            self.len -= len;
            Some(Block::new(entries, len, &self.earlier_reply))
        })
    }
}

/// The fields that follow a list's records.
fn trailer(count: usize) -> pb::RangeResponse {
    pb::RangeResponse {
        count: count as i64,
        ..Default::default()
    }
}
