//! One version of one key, kept in the form in which clients receive it.
//!
//! A record is a single allocation behind a one-word pointer. It holds the encoded
//! `mvccpb.KeyValue`, so replies, watch events, history and checkpoints all copy bytes and
//! encode nothing. It never borrows from the request that made it, so a small key cannot keep a
//! large network buffer alive.
//!
//! A node that has just started holds *stubs*: records that lack only their value. A stub is *cold*
//! until it is filled, which happens once and for all its clones.

use std::{fmt, sync::OnceLock};

use bytes::Bytes;
use prost::encoding::{decode_varint, encoded_len_varint};
use smallvec::SmallVec;
use tidewater_wire::{LeaseId, Revision};
use triomphe::ThinArc;
use xxhash_rust::xxh3::xxh3_64;

use crate::prefetch::prefetch_at;

/// One version of one key, or its deletion. Cloning copies a pointer.
#[derive(Clone)]
pub struct Record(ThinArc<Fields, u8>);

/// What happened to one key in one revision, which is `record.mod_revision()`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The new version, or a tombstone.
    pub record: Record,
    /// The version that it replaced, if the key existed.
    pub prev: Option<Record>,
}

impl Change {
    /// The change that deletes `prev` at `revision`.
    pub fn deletion(prev: Record, revision: Revision) -> Self {
        Self {
            record: Record::tombstone(prev.key(), revision),
            prev: Some(prev),
        }
    }

    /// Asks for the numbers and keys of both versions.
    #[inline]
    pub fn prefetch(&self) {
        self.record.prefetch();
        self.prev.iter().for_each(Record::prefetch);
    }

    /// What it adds to the number of live keys.
    pub fn growth(&self) -> i8 {
        i8::from(!self.record.is_tombstone()) - i8::from(self.prev.is_some())
    }
}

/// The bytes are not an `mvccpb.KeyValue` with its fields in order and its zeros left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed key-value record")]
pub struct MalformedRecord;

/// The decoded numbers, stored in front of the encoding.
struct Fields {
    created: Revision,
    modified: Revision,
    version: i64,
    lease: LeaseId,
    digest: u64,
    value_len: u32,
    key_len: u32,
    /// Only a stub has this. Its own encoding leaves the value out.
    whole: Option<Box<OnceLock<Record>>>,
}

/// All of a record but its value.
pub(crate) struct Outline<'a> {
    pub key: &'a [u8],
    pub created: Revision,
    pub modified: Revision,
    pub version: i64,
    pub lease: LeaseId,
    pub value_len: u32,
    pub digest: u64,
}

// The tag byte of each field of `mvccpb.KeyValue`.
const KEY: u8 = 1 << 3 | 2;
const CREATED: u8 = 2 << 3;
const MODIFIED: u8 = 3 << 3;
const VERSION: u8 = 4 << 3;
const VALUE: u8 = 5 << 3 | 2;
const LEASE: u8 = 6 << 3;

/// Records up to this size are assembled on the stack, so that they cost one allocation.
type Scratch = SmallVec<[u8; 2048]>;

impl Record {
    /// # Panics
    /// If the key or the value is 4 GiB or longer.
    pub fn new(
        key: &[u8],
        value: &[u8],
        created: Revision,
        modified: Revision,
        version: i64,
        lease: LeaseId,
    ) -> Self {
        let mut wire = Scratch::new();
        encode(
            &mut wire,
            key,
            value,
            [created.0, modified.0, version, lease.0],
        );
        let fields = Fields {
            created,
            modified,
            version,
            lease,
            digest: xxh3_64(&wire),
            value_len: value.len().try_into().expect("a value under 4 GiB"),
            key_len: key.len().try_into().expect("a key under 4 GiB"),
            whole: None,
        };
        Self(ThinArc::from_header_and_slice(fields, &wire))
    }

    /// A cold record, or a whole one if its value is empty.
    pub(crate) fn stub(outline: &Outline) -> Self {
        let &Outline {
            key,
            created,
            modified,
            version,
            lease,
            value_len,
            digest,
        } = outline;
        if value_len == 0 {
            return Self::new(key, &[], created, modified, version, lease);
        }
        let mut wire = Scratch::new();
        encode(
            &mut wire,
            key,
            &[],
            [created.0, modified.0, version, lease.0],
        );
        let fields = Fields {
            created,
            modified,
            version,
            lease,
            digest,
            value_len,
            key_len: key.len().try_into().expect("a key under 4 GiB"),
            whole: Some(Box::default()),
        };
        Self(ThinArc::from_header_and_slice(fields, &wire))
    }

    /// Fills each of `stubs` whose record is among `wires`. Both are in key order. Only the very
    /// record that a stub stands for fills it, so the bytes need not be trusted.
    pub fn fill_all<'a>(mut stubs: &[Self], wires: impl IntoIterator<Item = &'a [u8]>) {
        for wire in wires {
            let rest = &mut &wire[..];
            let key = take_number(rest, KEY).map(|len| rest.get(..len as usize));
            let Ok(Some(key)) = key else { continue };
            let passed = stubs.iter().take_while(|stub| stub.key() < key).count();
            if let [stub, later @ ..] = &stubs[passed..]
                && stub.key() == key
            {
                if let Some(cell) = stub.fields().whole.as_ref().filter(|_| stub.is_cold())
                    && let Ok(whole) = Self::from_wire(wire)
                    && whole == *stub
                {
                    cell.get_or_init(|| whole);
                }
                stubs = later;
            }
        }
    }

    /// Whether it is a stub whose value has not been loaded.
    #[inline]
    pub fn is_cold(&self) -> bool {
        (self.fields().whole.as_ref()).is_some_and(|whole| whole.get().is_none())
    }

    /// The whole record, if this is a stub that has been filled.
    pub(crate) fn filling(&self) -> Option<&Self> {
        self.fields().whole.as_ref()?.get()
    }

    /// The mark that `key` was deleted at `revision`.
    pub fn tombstone(key: &[u8], revision: Revision) -> Self {
        Self::new(key, &[], Revision(0), revision, 0, LeaseId(0))
    }

    /// Copies bytes that [`Record::wire`] returned.
    pub fn from_wire(wire: &[u8]) -> Result<Self, MalformedRecord> {
        let rest = &mut &wire[..];
        let key_len = skip_bytes(rest, KEY)?;
        let created = Revision(take_number(rest, CREATED)?);
        let modified = Revision(take_number(rest, MODIFIED)?);
        let version = take_number(rest, VERSION)?;
        let value_len = skip_bytes(rest, VALUE)?;
        let lease = LeaseId(take_number(rest, LEASE)?);
        if !rest.is_empty() {
            return Err(MalformedRecord);
        }
        let fields = Fields {
            created,
            modified,
            version,
            lease,
            digest: xxh3_64(wire),
            value_len,
            key_len,
            whole: None,
        };
        Ok(Self(ThinArc::from_header_and_slice(fields, wire)))
    }

    /// The encoded `mvccpb.KeyValue`. A tombstone has only the key and `mod_revision`.
    ///
    /// # Panics
    /// If it is [cold](Self::is_cold). Only records from the live state and previous values can be.
    #[inline]
    pub fn wire(&self) -> &[u8] {
        match &self.fields().whole {
            None => &self.0.slice,
            Some(whole) => &whole.get().expect("the value is loaded first").0.slice,
        }
    }

    /// [`Record::wire`] without a copy.
    pub fn into_wire(self) -> Bytes {
        struct Wire(Record);
        impl AsRef<[u8]> for Wire {
            fn as_ref(&self) -> &[u8] {
                self.0.wire()
            }
        }
        Bytes::from_owner(Wire(self))
    }

    /// The length of [`Record::wire`], which a stub knows too.
    #[inline]
    pub fn wire_len(&self) -> usize {
        match self.fields().whole {
            None => self.0.slice.len(),
            Some(_) => self.0.slice.len() + number_len(self.value_len() as i64) + self.value_len(),
        }
    }

    #[inline]
    pub fn value_len(&self) -> usize {
        self.fields().value_len as usize
    }

    /// The encoding before the value and after it, which is what a `keys_only` range returns.
    pub(crate) fn wire_around_value(&self) -> [&[u8]; 2] {
        if self.fields().whole.is_some() {
            return [&self.0.slice, &[]];
        }
        let value_len = self.fields().value_len as usize;
        let end = self.wire().len() - number_len(self.lease().0);
        let start = end - value_len - number_len(value_len as i64);
        [&self.wire()[..start], &self.wire()[end..]]
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        let len = self.fields().key_len as usize;
        let start = number_len(len as i64);
        &self.0.slice[start..start + len]
    }

    /// # Panics
    /// If it is [cold](Self::is_cold).
    #[inline]
    pub fn value(&self) -> &[u8] {
        let end = self.wire().len() - number_len(self.lease().0);
        &self.wire()[end - self.fields().value_len as usize..end]
    }

    #[inline]
    pub fn create_revision(&self) -> Revision {
        self.fields().created
    }

    #[inline]
    pub fn mod_revision(&self) -> Revision {
        self.fields().modified
    }

    #[inline]
    pub fn version(&self) -> i64 {
        self.fields().version
    }

    #[inline]
    pub fn lease(&self) -> LeaseId {
        self.fields().lease
    }

    #[inline]
    pub fn is_tombstone(&self) -> bool {
        self.version() == 0
    }

    /// Asks for the numbers and the start of the key to be brought into the cache.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_at(self.0.heap_ptr(), 128);
    }

    /// Asks for what a clone or a drop changes.
    #[inline]
    pub fn prefetch_count(&self) {
        prefetch_at(self.0.heap_ptr(), 1);
    }

    /// Asks for the numbers, the key and all of a small value.
    #[inline]
    pub fn prefetch_value(&self) {
        prefetch_at(self.0.heap_ptr(), 384);
    }

    /// What it takes in memory.
    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Fields>() + 2 * size_of::<usize>() + self.wire_len()
    }

    /// How many clones there are.
    pub(crate) fn holders(&self) -> usize {
        ThinArc::strong_count(&self.0)
    }

    /// Whether the two are clones. It reads neither.
    #[inline]
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.0.heap_ptr() == other.0.heap_ptr()
    }

    /// A hash of the encoding, taken when the record was made.
    #[inline]
    pub(crate) fn digest(&self) -> u64 {
        self.fields().digest
    }

    #[inline]
    fn fields(&self) -> &Fields {
        &self.0.header.header
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        if self.is_cold() || other.is_cold() {
            let outline = |it: &Self| (it.digest(), it.wire_len(), it.mod_revision());
            return outline(self) == outline(other) && self.key() == other.key();
        }
        self.wire() == other.wire()
    }
}

impl Eq for Record {}

/// Shows the value's length only, since values may be secret and this may reach a log.
impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Record")
            .field("key", &format_args!("{}", self.key().escape_ascii()))
            .field("value_len", &self.value_len())
            .field("created", &self.create_revision().0)
            .field("modified", &self.mod_revision().0)
            .field("version", &self.version())
            .field("lease", &self.lease().0)
            .finish()
    }
}

/// The size of a number with its tag. Protobuf leaves zeros out.
#[inline]
fn number_len(number: i64) -> usize {
    match number {
        0 => 0,
        _ => 1 + encoded_len_varint(number as u64),
    }
}

#[inline]
fn encode(out: &mut Scratch, key: &[u8], value: &[u8], numbers: [i64; 4]) {
    let [created, modified, version, lease] = numbers;
    out.reserve(key.len() + value.len() + 6 * number_len(-1));
    put_bytes(out, KEY, key);
    put_number(out, CREATED, created);
    put_number(out, MODIFIED, modified);
    put_number(out, VERSION, version);
    put_bytes(out, VALUE, value);
    put_number(out, LEASE, lease);
}

fn put_number(out: &mut Scratch, tag: u8, number: i64) {
    if number != 0 {
        out.push(tag);
        let mut rest = number as u64;
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }
}

fn put_bytes(out: &mut Scratch, tag: u8, bytes: &[u8]) {
    put_number(out, tag, bytes.len() as i64);
    out.extend_from_slice(bytes);
}

/// Reads the field `tag` if it comes next. Only the shortest encoding passes, because
/// [`Record::key`] and [`Record::value`] work their offsets out from the numbers.
fn take_number(rest: &mut &[u8], tag: u8) -> Result<i64, MalformedRecord> {
    if rest.first() != Some(&tag) {
        return Ok(0);
    }
    let before = rest.len();
    *rest = &rest[1..];
    let number = decode_varint(rest).map_err(|_| MalformedRecord)? as i64;
    if before - rest.len() == number_len(number) {
        Ok(number)
    } else {
        Err(MalformedRecord)
    }
}

/// Steps over the field `tag` if it comes next, and returns its length.
fn skip_bytes(rest: &mut &[u8], tag: u8) -> Result<u32, MalformedRecord> {
    let len = u32::try_from(take_number(rest, tag)?).map_err(|_| MalformedRecord)?;
    *rest = rest.get(len as usize..).ok_or(MalformedRecord)?;
    Ok(len)
}
