//! Keys without their values, as a checkpoint's index holds them.
//!
//! ```text
//! flags | bytes shared with the key before | the rest of the key | step in mod_revision
//!       | age and version? | lease? | value length? | digest of the whole record
//! ```
//!
//! The flags say which of the parts marked `?` are there. Keys that were loaded in order take 13
//! bytes each, of which 8 are the digest.

use bytes::{Buf, BufMut};
use prost::encoding::{decode_varint, encode_varint};
use tidewater_wire::{LeaseId, Revision};

use super::KEYS;
use crate::{
    Record,
    record::Outline,
    zigzag::{unzigzag, zigzag},
};

/// Half a millisecond of a disk's time for each request, and a few of a core's for each chunk.
const CHUNK_BYTES: usize = 512 << 10;

const REWRITTEN: u8 = 1;
const LEASED: u8 = 2;
const RESIZED: u8 = 4;

/// Turns records, in key order, into chunks of keys.
#[derive(Default)]
pub struct IndexEncoder {
    chunk: Vec<u8>,
    /// Of the record before.
    key: Vec<u8>,
    modified: Revision,
    value_len: usize,
}

impl IndexEncoder {
    /// Returns a chunk if this record fills one.
    pub fn push(&mut self, record: &Record) -> Option<Vec<u8>> {
        let (out, key, modified) = (&mut self.chunk, record.key(), record.mod_revision());
        if out.is_empty() {
            out.push(KEYS);
        }
        let age = modified.0.wrapping_sub(record.create_revision().0);
        let flag = |flag: u8, is_set: bool| if is_set { flag } else { 0 };
        let flags = flag(REWRITTEN, age != 0 || record.version() != 1)
            | flag(LEASED, record.lease().0 != 0)
            | flag(RESIZED, record.value_len() != self.value_len);
        let pairs = key.iter().zip(&self.key);
        let shared = pairs.take_while(|(new, old)| new == old).count();
        out.push(flags);
        encode_varint(shared as u64, out);
        encode_varint((key.len() - shared) as u64, out);
        out.put_slice(&key[shared..]);
        encode_varint(zigzag(modified.0.wrapping_sub(self.modified.0)), out);
        if flags & REWRITTEN != 0 {
            encode_varint(age.cast_unsigned(), out);
            encode_varint(record.version().cast_unsigned(), out);
        }
        if flags & LEASED != 0 {
            out.put_i64_le(record.lease().0);
        }
        if flags & RESIZED != 0 {
            encode_varint(record.value_len() as u64, out);
        }
        out.put_u64_le(record.digest());
        self.key.truncate(shared);
        self.key.put_slice(&key[shared..]);
        (self.modified, self.value_len) = (modified, record.value_len());
        (out.len() >= CHUNK_BYTES).then(|| self.finish())?
    }

    /// The chunk that is under way, if any.
    pub fn finish(&mut self) -> Option<Vec<u8>> {
        Some(std::mem::take(self).chunk).filter(|chunk| !chunk.is_empty())
    }
}

impl Record {
    /// All but the value, as the index has it.
    pub fn outline(&self) -> Vec<u8> {
        let mut encoder = IndexEncoder::default();
        let mut chunk = encoder.push(self).unwrap_or(encoder.chunk);
        chunk.split_off(size_of_val(&KEYS))
    }

    /// The stub for what [`Record::outline`] returned.
    pub fn from_outline(outline: &[u8]) -> Option<Self> {
        let [stub] = decode(outline)?.try_into().ok()?;
        Some(stub)
    }
}

/// A stub for each key, or its whole record if the value is empty.
pub(super) fn decode(mut rest: &[u8]) -> Option<Vec<Record>> {
    let number = |rest: &mut &[u8]| decode_varint(rest).ok();
    let (mut records, mut key) = (Vec::new(), Vec::new());
    let (mut modified, mut value_len) = (0i64, 0);
    while let Ok(flags) = rest.try_get_u8() {
        let shared = usize::try_from(number(&mut rest)?).ok()?;
        let len = usize::try_from(number(&mut rest)?).ok()?;
        let suffix = rest.split_off(..len)?;
        if suffix <= key.get(shared..)? && !records.is_empty() {
            return None;
        }
        key.truncate(shared);
        key.put_slice(suffix);
        modified = modified.wrapping_add(unzigzag(number(&mut rest)?));
        let (age, version) = match flags & REWRITTEN {
            0 => (0, 1),
            _ => (number(&mut rest)?, number(&mut rest)?),
        };
        let lease = match flags & LEASED {
            0 => 0,
            _ => rest.try_get_i64_le().ok()?,
        };
        if flags & RESIZED != 0 {
            value_len = u32::try_from(number(&mut rest)?).ok()?;
        }
        records.push(Record::stub(&Outline {
            key: &key,
            created: Revision(modified.wrapping_sub_unsigned(age)),
            modified: Revision(modified),
            version: version.cast_signed(),
            lease: LeaseId(lease),
            value_len,
            digest: rest.try_get_u64_le().ok()?,
        }));
    }
    Some(records)
}
