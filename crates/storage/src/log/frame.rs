//! The log's bytes.
//!
//! ```text
//! segment = preamble | block(salt) | frame | frame | ... | blank | zeroes, or a recycled file's leftovers
//! frame   = block(magic, body length, frame number) | block(summary, entries, stride) | padding
//! ```
//!
//! A frame's checksums are seeded with the salt, the segment's number and the frame's offset.
//! So a leftover frame of a recycled file is invalid, and so is a value crafted to look like one.
//!
//! A frame is padded to a multiple of its *stride*, so that the next one is written to other blocks
//! of the device. A *blank* stands where the next frame will go, and proves that none has. Older
//! builds wrote no stride, and no blank but a spare's. They pass over both, and over the padding.

use bytes::Bytes;
use tidewater_wire::{LogIndex, NodeId, Term};

use super::{Entry, HardState, Position};
use crate::{
    codec::{self, CHECKSUM_BYTES, Decoder, Encode, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::PAGE_BYTES,
};

pub(super) const FORMAT: Format = Format {
    magic: *b"tidewater-lg",
    version: 1,
};
const MAGIC: [u8; 8] = *b"\xf7frame\xf7\n";
const BLANK: [u8; 8] = *b"\xf7blank\xf7\n";
const HEADER_BYTES: usize = 24 + CHECKSUM_BYTES;
pub(super) const BLANK_BYTES: usize = BLANK.len() + CHECKSUM_BYTES;
const SUFFIX: &str = ".log";
pub(super) const ALIGNMENT: usize = 8;
pub(super) const FIRST_FRAME_OFFSET: usize = PREAMBLE_BYTES + 8 + CHECKSUM_BYTES;

/// Names a segment and seeds its checksums.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentId {
    pub number: u64,
    pub salt: u64,
}

impl SegmentId {
    /// For a frame that is kept outside any segment.
    pub const NONE: Self = Self { number: 0, salt: 0 };

    pub fn name(number: u64) -> String {
        format!("{number:020}{SUFFIX}")
    }

    pub fn number_in(name: &str) -> Option<u64> {
        name.strip_suffix(SUFFIX)?.parse().ok()
    }

    /// What the segment's file starts with.
    pub fn encode(self) -> Vec<u8> {
        let mut out = FORMAT.preamble();
        out.extend_from_slice(&self.salt.to_le_bytes());
        codec::close_block(&mut out, PREAMBLE_BYTES, self.number);
        out
    }

    /// What stands at `offset` until a frame is written there.
    pub fn blank(self, offset: u64) -> Vec<u8> {
        let mut out = BLANK.to_vec();
        codec::close_block(&mut out, 0, self.seed(offset));
        out
    }

    pub fn decode(path: &str, number: u64, file: &[u8]) -> Result<Self> {
        let block = FORMAT.check(path, file)?.get(..8 + CHECKSUM_BYTES);
        block
            .and_then(|block| Decoder(codec::open_block(block, number)?).fixed())
            .map(|salt| Self { number, salt })
            .ok_or_else(|| StorageError::damaged(path, "its header is wrong"))
    }

    /// What stands where the salt should, in a header that may be damaged.
    pub fn unchecked_salt(file: &[u8]) -> Option<u64> {
        Decoder(file.get(PREAMBLE_BYTES..)?).fixed()
    }

    fn seed(self, offset: u64) -> u64 {
        self.salt ^ self.number.rotate_left(32) ^ offset
    }
}

/// What a log is once a frame has taken effect. Every frame has all of it, so that old segments
/// can go without anything being carried forward.
#[derive(Clone, Debug, Default)]
pub(super) struct Summary {
    pub hard_state: HardState,
    pub base: Position,
    pub last: Position,
}

/// Everything that one sync made durable.
#[derive(Debug, Default)]
pub(super) struct Frame {
    /// Counts from 1, without holes, across segments.
    pub number: u64,
    pub summary: Summary,
    /// Consecutive, and ending at `summary.last`. They replace any with the same indexes.
    pub entries: Vec<Entry>,
    /// The next frame, or else a blank, is at the next multiple of this.
    pub stride: Option<u64>,
}

/// The start of a frame. It can be intact when the rest is not.
pub(super) struct Header {
    pub number: u64,
    body_len: usize,
}

/// Refuses a number that no log reaches, so that counting on from it cannot overflow.
fn countable(number: u64) -> Option<u64> {
    i64::try_from(number).is_ok().then_some(number)
}

impl Header {
    pub fn frame_len(&self) -> u64 {
        self.body_len.saturating_add(HEADER_BYTES) as u64
    }

    /// Reads the header that `bytes`, found at `offset` in the segment, start with.
    pub fn decode(bytes: &[u8], segment: SegmentId, offset: u64) -> Option<Self> {
        let block = bytes.get(..HEADER_BYTES)?;
        block.strip_prefix(&MAGIC)?;
        let mut fields = Decoder(&codec::open_block(block, segment.seed(offset))?[MAGIC.len()..]);
        Some(Self {
            body_len: usize::try_from(fields.fixed()?).ok()?,
            number: countable(fields.fixed()?)?,
        })
    }
}

impl Frame {
    /// Where the next one goes, if this one ends at `end`.
    pub fn next_offset(&self, end: u64) -> u64 {
        end.next_multiple_of(self.stride.unwrap_or(1))
    }

    /// The frame with its padding and the blank that follows, and its length without those.
    pub fn encode_as_last(&self, segment: SegmentId, offset: u64) -> (Vec<u8>, u64) {
        let mut out = self.encode(segment, offset);
        let len = out.len() as u64;
        let next = self.next_offset(offset + len);
        out.resize((next - offset) as usize, 0);
        out.extend(segment.blank(next));
        (out, len)
    }

    /// At least the encoded length.
    pub fn max_len(&self) -> u64 {
        const PER_FRAME: usize = 160;
        const PER_ENTRY: usize = 20;
        let entries = self.entries.iter();
        let entries: usize = entries.map(|entry| PER_ENTRY + entry.data.len()).sum();
        (PER_FRAME + self.summary.hard_state.floor.len() + entries) as u64
    }

    pub fn encode(&self, segment: SegmentId, offset: u64) -> Vec<u8> {
        let (hard_state, base, last) = {
            let summary = &self.summary;
            (&summary.hard_state, summary.base, summary.last)
        };
        let mut out = Vec::with_capacity(self.max_len() as usize);
        out.resize(HEADER_BYTES, 0);
        out.varint(hard_state.term.0);
        out.varint(hard_state.vote.map_or(0, |vote| vote.0));
        out.varint(hard_state.commit.0);
        out.sized(&hard_state.floor);
        out.varint(hard_state.lost_entries.into());
        for position in [base, last] {
            out.varint(position.index.0);
            out.varint(position.term.0);
        }
        out.varint(self.entries.len() as u64);
        for entry in &self.entries {
            out.varint(entry.term.0);
            out.sized(&entry.data);
        }
        self.stride.into_iter().for_each(|it| out.varint(it));
        codec::close_block(&mut out, HEADER_BYTES, segment.seed(offset) ^ self.number);

        let body_len = (out.len() - HEADER_BYTES) as u64;
        let mut header = [MAGIC, body_len.to_le_bytes(), self.number.to_le_bytes()].concat();
        codec::close_block(&mut header, 0, segment.seed(offset));
        out[..HEADER_BYTES].copy_from_slice(&header);
        out.resize(out.len().next_multiple_of(ALIGNMENT), 0);
        out
    }

    /// Reads the frame that `bytes` start with, and its length without the padding.
    pub fn decode(bytes: &Bytes, segment: SegmentId, offset: u64) -> Option<(Self, usize)> {
        let Header { number, body_len } = Header::decode(bytes, segment, offset)?;
        let block = bytes[HEADER_BYTES..].get(..body_len)?;
        let mut body = Decoder(codec::open_block(block, segment.seed(offset) ^ number)?);
        let hard_state = HardState {
            term: Term(body.varint()?),
            vote: Some(NodeId(body.varint()?)).filter(|vote| vote.0 != 0),
            commit: LogIndex(body.varint()?),
            floor: Bytes::copy_from_slice(body.sized()?),
            lost_entries: body.varint()? != 0,
        };
        let mut position = || {
            let (index, term) = (LogIndex(countable(body.varint()?)?), Term(body.varint()?));
            Some(Position { index, term })
        };
        let (base, last) = (position()?, position()?);
        let before_first = last.index.0.checked_sub(body.varint()?)?;
        let entries = (before_first..last.index.0).map(|previous| {
            Some(Entry {
                index: LogIndex(previous + 1),
                term: Term(body.varint()?),
                data: bytes.slice_ref(body.sized()?),
            })
        });
        let entries = entries.collect::<Option<_>>()?;
        let frame = Self {
            number,
            entries,
            stride: body.varint().filter(|it| (1..=PAGE_BYTES).contains(it)),
            summary: Summary {
                hard_state,
                base,
                last,
            },
        };
        Some((frame, HEADER_BYTES + body_len))
    }
}
