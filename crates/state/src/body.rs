//! A response message, without its header, that is encoded as it is sent.
//!
//! Small parts are bytes. A long list stays a list of records until the client has room for it,
//! so a slow reader of gigabytes holds eight bytes a key.

use std::{
    collections::VecDeque,
    iter, mem, slice,
    sync::{Arc, Weak},
    vec,
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::{DecodeError, Message};
use tidewater_wire::frame::{field_len, open_field};

use crate::{Record, State, prefetch::ahead};

/// `RangeResponse.kvs`.
pub(crate) const KVS: u32 = 2;
const LONG_BLOCK_BYTES: usize = 64 << 10;
/// The most that the numbers after a list take.
const TRAILER_BYTES: usize = 16;
/// Of a list's records, about this many are looked up to tell what it shares with the store.
const SAMPLED_RECORDS: usize = 64;
const PREFETCHED_RECORDS: usize = 16;

/// The fields of a response after its header. Taking bytes from the front consumes them.
#[derive(Clone, Debug, Default)]
pub struct Body {
    pieces: VecDeque<Piece>,
    /// The bytes that follow the pieces. For most replies this is everything.
    tail: Vec<u8>,
    len: usize,
    /// Whether a piece held a stub when it was added.
    has_stubs: bool,
}

#[derive(Clone, Debug)]
enum Piece {
    Bytes(Bytes),
    /// What is left of a long record.
    Begun(Bytes, Record),
    Records(RecordField, vec::IntoIter<Record>, Marks),
    /// With its length. Becomes one of the others when its turn comes.
    Cached(BlockRef, usize),
}

/// A cached list's block as a part of a reply that is being sent.
///
/// It does not keep the encoding alive. If the cache has dropped that by the time a slow client gets
/// this far, the records are encoded again. So a long reply holds no more memory than an uncached one.
#[derive(Clone, Debug)]
pub(crate) struct BlockRef {
    pub records: Arc<Vec<Record>>,
    pub encoded: Weak<Bytes>,
}

impl BlockRef {
    pub const FIELD: RecordField = RecordField::whole(KVS);

    pub fn encoded(&self) -> Option<Bytes> {
        self.encoded.upgrade().as_deref().cloned()
    }
}

/// A [`sample`] of a list: how many records follow each chosen one, and the memory that it stands for.
type Marks = Box<[(usize, usize)]>;

/// Chooses an item for about every `step` bytes, to stand for the bytes since the last. A choice by
/// position would miss a few large values among many small ones.
fn sample<T>(
    items: impl Iterator<Item = (T, usize)>,
    step: usize,
) -> impl Iterator<Item = (T, usize)> {
    let mut items = items.fuse();
    iter::from_fn(move || {
        let (mut chosen, mut sum) = items.next()?;
        while sum < step
            && let Some((item, bytes)) = items.next()
        {
            (chosen, sum) = (item, sum + bytes);
        }
        Some((chosen, sum))
    })
}

fn marks(records: &[Record]) -> Marks {
    marks_of_sizes(records.iter().map(Record::memory_bytes))
}

fn marks_of_sizes(sizes: impl DoubleEndedIterator<Item = usize> + Clone) -> Marks {
    let step = sizes.clone().sum::<usize>() / SAMPLED_RECORDS;
    sample(sizes.rev().enumerate(), step).collect()
}

impl Piece {
    fn of_records(field: RecordField, records: Vec<Record>) -> Self {
        let marks = marks(&records);
        Self::Records(field, records.into_iter(), marks)
    }

    /// About the memory of the records that it keeps alive.
    fn record_bytes(&self) -> usize {
        match self {
            Self::Bytes(_) => 0,
            Self::Begun(_, record) => record.memory_bytes(),
            Self::Records(_, _, marks) => self.marked(marks).map(|(_, bytes)| bytes).sum(),
            Self::Cached(_, len) => *len,
        }
    }

    /// Those of the chosen records that have not been sent.
    fn marked(&self, marks: &Marks) -> impl Iterator<Item = (&Record, usize)> {
        (marks.iter())
            .filter_map(|&(after, bytes)| Some((self.records().iter().nth_back(after)?, bytes)))
    }

    /// The part of [`Piece::record_bytes`] that it answers for, going by a record in every `step` bytes.
    fn unshared_part(&self, state: &State, step: usize) -> f64 {
        let (marks, own_references) = match self {
            Self::Records(_, _, marks) => (marks, 1),
            // Its bytes are a reference too.
            Self::Begun(..) => (&marks(self.records()), 2),
            _ => (&marks(self.records()), 1),
        };
        let (mut all, mut unshared) = (0, 0);
        for (record, bytes) in sample(self.marked(marks), step) {
            all += bytes;
            if (state.get(record.key())).is_none_or(|live| live.digest() != record.digest()) {
                unshared += bytes * own_references / (record.holders() * self.sharers());
            }
        }
        unshared as f64 / all.max(1) as f64
    }

    /// The records that it keeps alive.
    fn records(&self) -> &[Record] {
        match self {
            Self::Bytes(_) => &[],
            Self::Begun(_, record) => slice::from_ref(record),
            Self::Records(_, records, _) => records.as_slice(),
            Self::Cached(block, _) => &block.records,
        }
    }

    /// How many hold its records through the same references.
    fn sharers(&self) -> usize {
        match self {
            Self::Cached(block, _) => Arc::strong_count(&block.records),
            _ => 1,
        }
    }

    fn resolve(&mut self) {
        if let Self::Cached(block, _) = self {
            *self = match block.encoded() {
                Some(bytes) => Self::Bytes(bytes),
                None => Self::of_records(BlockRef::FIELD, Vec::clone(&block.records)),
            };
        }
    }
}

/// How to encode records as a field of a response.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordField {
    pub number: u32,
    pub keys_only: bool,
}

impl Body {
    /// The bytes still to come.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The memory that it holds, apart from the records that it shares with the store.
    pub fn held_bytes(&self) -> usize {
        let pieces = self.pieces.iter().map(|piece| match piece {
            Piece::Bytes(bytes) => bytes.len(),
            _ => size_of_val(piece.records()),
        });
        self.tail.len() + pieces.sum::<usize>()
    }

    /// An estimate of the memory that its records take and `state` does not: they are old, or have
    /// been replaced since it was made. Those who hold the same record each answer for a part.
    pub fn unshared_bytes(&self, state: &State) -> usize {
        let pieces = self
            .pieces
            .iter()
            .map(|piece| (piece, piece.record_bytes()));
        let step = pieces.clone().map(|(_, bytes)| bytes).sum::<usize>() / SAMPLED_RECORDS;
        let unshared = sample(pieces.filter(|(_, bytes)| *bytes > 0), step)
            .map(|(piece, bytes)| piece.unshared_part(state, step) * bytes as f64);
        unshared.sum::<f64>() as usize
    }

    /// Whether the next bytes are the rest of a long record.
    pub fn is_within_record(&self) -> bool {
        matches!(self.pieces.front(), Some(Piece::Begun(..)))
    }

    /// All that is still to come, if it is a few bytes that need no encoding.
    pub fn encoded(&self) -> Option<&[u8]> {
        (self.tail.len() == self.len).then_some(&self.tail)
    }

    /// The stubs that must be filled before any byte is taken.
    pub fn cold(&self) -> Vec<Record> {
        if !self.has_stubs {
            return Vec::new();
        }
        let records = self.pieces.iter().flat_map(|piece| match piece {
            Piece::Records(field, records, _) if !field.keys_only => records.as_slice(),
            _ => &[],
        });
        records.filter(|record| record.is_cold()).cloned().collect()
    }

    /// Moves the next `max` bytes to `out`, or all that remain if they are fewer.
    pub fn write_next(&mut self, out: &mut BytesMut, max: usize) {
        let mut room = max.min(self.len);
        self.len -= room;
        out.reserve(room);
        if self.pieces.is_empty() && self.len == 0 {
            return out.put_slice(&mem::take(&mut self.tail));
        }
        self.seal_tail();
        while room > 0 {
            match self.pieces.front_mut().expect("`len` counts the pieces") {
                Piece::Bytes(bytes) | Piece::Begun(bytes, _) if !bytes.is_empty() => {
                    let taken = room.min(bytes.len());
                    out.put_slice(&bytes[..taken]);
                    bytes.advance(taken);
                    room -= taken;
                }
                Piece::Records(field, records, _) if records.len() > 0 => {
                    let record = records.next().expect("a record remains");
                    (records.as_slice().get(PREFETCHED_RECORDS)).inspect(|it| it.prefetch());
                    let len = field.len(&record);
                    if len <= room {
                        field.encode(&record, out);
                        room -= len;
                    } else {
                        // A long value is not copied, since many slow clients may be reading it.
                        let mut start = Vec::new();
                        if field.keys_only {
                            field.encode(&record, &mut start);
                        } else {
                            open_field(field.number, record.wire_len(), &mut start);
                            let wire = record.clone().into_wire();
                            self.pieces.push_front(Piece::Begun(wire, record));
                        }
                        self.pieces.push_front(Piece::Bytes(start.into()));
                    }
                }
                cached @ Piece::Cached(..) => cached.resolve(),
                _ => drop(self.pieces.pop_front()),
            }
        }
    }

    /// Takes up to `max` of the next bytes without copying, if they are held in one block. Short
    /// blocks with more behind them are left to be copied, so that they can share a write. So is the
    /// last block of a list, with the numbers that follow it.
    pub fn take_block(&mut self, max: usize) -> Option<Bytes> {
        let piece = self.pieces.front_mut()?;
        piece.resolve();
        let (Piece::Bytes(bytes) | Piece::Begun(bytes, _)) = piece else {
            return None;
        };
        if bytes.is_empty()
            || bytes.len() < max.min(self.len).min(LONG_BLOCK_BYTES)
            || (1..=TRAILER_BYTES).contains(&(self.len - bytes.len()))
        {
            return None;
        }
        let block = bytes.split_to(max.min(bytes.len()));
        if bytes.is_empty() {
            self.pieces.pop_front();
        }
        self.len -= block.len();
        Some(block)
    }

    /// Everything at once. A small reply is not copied.
    pub fn into_bytes(mut self) -> Bytes {
        if self.pieces.is_empty() {
            return self.tail.into();
        }
        let mut out = BytesMut::new();
        self.write_next(&mut out, usize::MAX);
        out.freeze()
    }

    /// The response as a message, with no header.
    pub fn decode<M: Message + Default>(self) -> Result<M, DecodeError> {
        M::decode(self.into_bytes())
    }

    pub fn of(message: &impl Message) -> Self {
        let mut body = Self::default();
        body.push_message_fields(message);
        body
    }

    /// One record as field `number`. A long one is not copied.
    pub fn of_record(number: u32, record: &Record) -> Self {
        let (mut body, field) = (Self::default(), RecordField::whole(number));
        body.push_records(field, [record].into_iter(), &mut (8 << 10));
        body
    }

    /// Fields that are already encoded.
    pub fn copy_of(encoded: &[u8]) -> Self {
        Self {
            len: encoded.len(),
            tail: encoded.to_vec(),
            ..Self::default()
        }
    }

    pub fn shared(bytes: Bytes) -> Self {
        Self {
            len: bytes.len(),
            pieces: [Piece::Bytes(bytes)].into(),
            ..Self::default()
        }
    }

    /// Adds a block of a cached list, whose records take `len` bytes.
    pub(crate) fn push_block(&mut self, block: BlockRef, len: usize) {
        self.seal_tail();
        self.pieces.push_back(Piece::Cached(block, len));
        self.len += len;
    }

    pub(crate) fn push_message_fields(&mut self, message: &impl Message) {
        let len = message.encoded_len();
        self.len += len;
        self.tail.reserve(len);
        message.encode_raw(&mut self.tail);
    }

    /// Adds `records`. They are copied now if they fit in `copy_budget`, which is cheaper than
    /// counting references to records that other cores are reading too.
    pub(crate) fn push_records<'a>(
        &mut self,
        field: RecordField,
        records: impl Iterator<Item = &'a Record> + Clone,
        copy_budget: &mut usize,
    ) {
        let is_stub = |record: &Record| record.is_cold() && !field.keys_only;
        let copied = records.clone().try_fold(0, |len, record| {
            Some(len + field.len(record)).filter(|len| len <= copy_budget && !is_stub(record))
        });
        if let Some(len) = copied {
            *copy_budget -= len;
            self.len += len;
            self.tail.reserve(len + TRAILER_BYTES);
            return records.for_each(|record| field.encode(record, &mut self.tail));
        }
        // Each record is a cache miss, so it is asked for early and looked at once.
        let (held, sizes): (Vec<_>, Vec<_>) = ahead(records, |record| record.prefetch())
            .map(|record| {
                self.len += field.len(record);
                self.has_stubs |= is_stub(record);
                (record.clone(), record.memory_bytes())
            })
            .unzip();
        self.seal_tail();
        let marks = marks_of_sizes(sizes.iter().copied());
        (self.pieces).push_back(Piece::Records(field, held.into_iter(), marks));
    }

    /// Adds the tag and length of a nested message, whose `len` bytes must be added next.
    pub(crate) fn open_field(&mut self, number: u32, len: usize) {
        self.len += field_len(number, len) - len;
        open_field(number, len, &mut self.tail);
    }

    pub(crate) fn push_bytes(&mut self, number: u32, bytes: &[u8]) {
        self.open_field(number, bytes.len());
        self.tail.extend_from_slice(bytes);
        self.len += bytes.len();
    }

    pub(crate) fn append(&mut self, other: Self) {
        if !other.pieces.is_empty() {
            self.seal_tail();
        }
        self.pieces.extend(other.pieces);
        self.tail.extend_from_slice(&other.tail);
        self.len += other.len;
        self.has_stubs |= other.has_stubs;
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            let tail = mem::take(&mut self.tail);
            self.pieces.push_back(Piece::Bytes(tail.into()));
        }
    }
}

impl RecordField {
    pub const fn whole(number: u32) -> Self {
        Self {
            number,
            keys_only: false,
        }
    }

    pub fn len(self, record: &Record) -> usize {
        let len = match self.keys_only {
            true => record.wire_around_value().map(<[u8]>::len).iter().sum(),
            false => record.wire_len(),
        };
        field_len(self.number, len)
    }

    pub fn encode(self, record: &Record, out: &mut impl BufMut) {
        let [front, back] = self.parts(record);
        open_field(self.number, front.len() + back.len(), out);
        out.put_slice(front);
        if !back.is_empty() {
            out.put_slice(back);
        }
    }

    fn parts(self, record: &Record) -> [&[u8]; 2] {
        if self.keys_only {
            record.wire_around_value()
        } else {
            [record.wire(), &[]]
        }
    }
}
