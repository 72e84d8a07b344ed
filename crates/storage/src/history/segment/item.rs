//! One record in a segment.
//!
//! ```text
//! length of the body | body | 32 bits of the body's checksum
//! body = revision, age, version, lease, where the previous item is, key, value
//! ```
//!
//! A stub has the version -1, and its outline in place of the value.

use tidewater_state::Record;
use tidewater_wire::{LeaseId, Revision};

use crate::{
    codec::{Decoder, Encode, checksum},
    files::Extent,
};

const STUB_VERSION: i64 = -1;
const CHECKSUM_BYTES: usize = 4;

/// A checked item, still in the buffer that it was read into.
pub(super) struct Item<'a> {
    pub revision: Revision,
    pub key: &'a [u8],
    pub prev: Option<Extent>,
    /// On disk.
    pub len: u64,
    pub stub: Option<Record>,
    created: Revision,
    version: i64,
    lease: LeaseId,
    value: &'a [u8],
}

/// Encodes items, reusing its buffers.
#[derive(Default)]
pub(super) struct ItemEncoder {
    body: Vec<u8>,
    item: Vec<u8>,
}

impl ItemEncoder {
    pub fn encode(
        &mut self,
        record: &Record,
        prev: Option<Extent>,
        offset: u64,
        seed: u64,
    ) -> &[u8] {
        let (body, item) = (&mut self.body, &mut self.item);
        let (revision, created) = (record.mod_revision().0, record.create_revision().0);
        let outline = record.is_cold().then(|| record.outline());
        let version = outline.as_ref().map_or(record.version(), |_| STUB_VERSION);
        body.clear();
        for number in [revision, revision.wrapping_sub(created), version] {
            body.varint(number.cast_unsigned());
        }
        body.varint(record.lease().0.cast_unsigned());
        body.varint(prev.map_or(0, |prev| prev.len));
        if let Some(prev) = prev {
            body.varint(offset - prev.offset);
        }
        body.sized(record.key());
        body.extend_from_slice(outline.as_deref().unwrap_or_else(|| record.value()));
        item.clear();
        item.sized(body);
        item.extend_from_slice(&short_checksum(body, seed ^ offset));
        item
    }
}

impl<'a> Item<'a> {
    /// Reads the item that `bytes`, found at `offset`, start with.
    pub fn decode(bytes: &'a [u8], offset: u64, seed: u64) -> Option<Self> {
        let mut rest = Decoder(bytes);
        let body = rest.sized()?;
        let rest = rest.0.strip_prefix(&short_checksum(body, seed ^ offset))?;
        let mut body = Decoder(body);
        let mut number = || body.varint().map(u64::cast_signed);
        let (revision, age, version, lease) = (number()?, number()?, number()?, number()?);
        let prev = match body.varint()? {
            0 => None,
            len => Some(Extent {
                offset: offset.checked_sub(body.varint()?)?,
                len,
            }),
        };
        let key = body.sized()?;
        let stub = match version {
            STUB_VERSION => Some(Record::from_outline(body.0)?),
            _ => None,
        };
        Some(Self {
            revision: Revision(revision),
            key,
            stub,
            prev,
            len: (bytes.len() - rest.len()) as u64,
            created: Revision(revision.wrapping_sub(age)),
            version,
            lease: LeaseId(lease),
            value: body.0,
        })
    }

    /// Whether the item that `bytes` start with claims to go on beyond them.
    pub fn is_cut_short(bytes: &[u8]) -> bool {
        let mut rest = Decoder(bytes);
        rest.sized().is_none() || rest.0.len() < CHECKSUM_BYTES
    }

    /// As [`Change::growth`](tidewater_state::Change::growth).
    pub fn growth(&self) -> i8 {
        i8::from(self.version != 0) - i8::from(self.prev.is_some())
    }

    pub fn record(&self) -> Record {
        if let Some(stub) = &self.stub {
            return stub.clone();
        }
        let (key, value) = (self.key, self.value);
        Record::new(
            key,
            value,
            self.created,
            self.revision,
            self.version,
            self.lease,
        )
    }
}

fn short_checksum(body: &[u8], seed: u64) -> [u8; CHECKSUM_BYTES] {
    (checksum(body, seed) as u32).to_le_bytes()
}
