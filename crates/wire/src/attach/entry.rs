//! The entries that set a view's slots.

use bytes::Bytes;
use prost::encoding::encode_varint;

use super::{BadUpdate, MAX_VIEW_BYTES, MAX_VIEW_KEYS, ViewUpdate, take_number, text};
use crate::mvccpb::KeyValue;

const EMPTY: u64 = 0;
const KNOWN: u64 = 1;
const WHOLE: u64 = 2;
const KINDS: u64 = 4;

/// A [`KeyValue`] that is borrowed.
#[derive(Clone, Copy, Debug)]
pub struct Version<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub create_revision: i64,
    pub mod_revision: i64,
    pub version: i64,
    pub lease: i64,
}

/// What a slot is set to.
#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    Empty,
    Known { key: &'a [u8], mod_revision: i64 },
    Whole(Version<'a>),
}

/// Reads the updates of one view, and keeps only their base. [`Table`](super::Table) keeps the slots too.
#[derive(Debug, Default)]
pub struct Decoder {
    base: KeyValue,
}

impl Decoder {
    /// Shows `visit` each entry and its slot.
    pub fn read(
        &mut self,
        update: &ViewUpdate,
        mut visit: impl FnMut(usize, Entry<'_>) -> Result<(), BadUpdate>,
    ) -> Result<(), BadUpdate> {
        if let Some(base) = &update.base {
            // A slice would keep the whole response alive.
            self.base = KeyValue {
                key: Bytes::copy_from_slice(&base.key),
                value: Bytes::copy_from_slice(&base.value),
                ..*base
            };
        }
        let (mut input, mut text, mut bytes) = (&update.entries[..], Vec::new(), 0);
        while !input.is_empty() {
            text.clear();
            let (slot, entry) = take(&mut input, &self.base, &mut text)?;
            visit(slot, entry)?;
            // A few bytes can copy the whole base.
            bytes += text.len();
            if bytes > MAX_VIEW_BYTES {
                return Err(BadUpdate::Malformed);
            }
        }
        Ok(())
    }
}

pub fn put_empty(slot: usize, out: &mut Vec<u8>) {
    encode_varint(KINDS * slot as u64 + EMPTY, out);
}

/// For a reader that has this version already.
pub fn put_known(slot: usize, version: &Version, base: &KeyValue, out: &mut Vec<u8>) {
    put_name(KINDS * slot as u64 + KNOWN, version, base, out);
}

pub fn put_whole(slot: usize, version: &Version, base: &KeyValue, out: &mut Vec<u8>) {
    put_name(KINDS * slot as u64 + WHOLE, version, base, out);
    let age = version.mod_revision.wrapping_sub(version.create_revision);
    encode_varint(age as u64, out);
    encode_varint(version.version as u64, out);
    put_offset(version.lease, base.lease, out);
    text::put(version.value, &base.value, out);
}

fn put_name(tag: u64, version: &Version, base: &KeyValue, out: &mut Vec<u8>) {
    encode_varint(tag, out);
    text::put(version.key, &base.key, out);
    put_offset(version.mod_revision, base.mod_revision, out);
}

fn put_offset(number: i64, base: i64, out: &mut Vec<u8>) {
    let offset = number.wrapping_sub(base);
    encode_varint(((offset << 1) ^ (offset >> 63)) as u64, out);
}

fn take_offset(input: &mut &[u8], base: i64) -> Result<i64, BadUpdate> {
    let zigzag = take_number(input)?;
    Ok(base.wrapping_add((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
}

/// Reads the entry at the start of `input`, and its slot. Its key and value go in `text`.
fn take<'a>(
    input: &mut &[u8],
    base: &KeyValue,
    text: &'a mut Vec<u8>,
) -> Result<(usize, Entry<'a>), BadUpdate> {
    let tag = take_number(input)?;
    let (slot, kind) = (tag / KINDS, tag % KINDS);
    if slot >= MAX_VIEW_KEYS as u64 || kind > WHOLE {
        return Err(BadUpdate::Malformed);
    }
    let slot = slot as usize;
    if kind == EMPTY {
        return Ok((slot, Entry::Empty));
    }
    text::take(input, &base.key, text)?;
    let (key_len, mod_revision) = (text.len(), take_offset(input, base.mod_revision)?);
    if kind == KNOWN {
        let key = &text[..];
        return Ok((slot, Entry::Known { key, mod_revision }));
    }
    let create_revision = mod_revision.wrapping_sub(take_number(input)? as i64);
    let (version, lease) = (take_number(input)? as i64, take_offset(input, base.lease)?);
    text::take(input, &base.value, text)?;
    let (key, value) = text.split_at(key_len);
    let whole = Version {
        key,
        create_revision,
        mod_revision,
        version,
        value,
        lease,
    };
    Ok((slot, Entry::Whole(whole)))
}
