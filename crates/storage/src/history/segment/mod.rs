//! An immutable file with every change in a span of revisions, and an index by key.
//!
//! ```text
//! preamble
//! carried items   records that were written before the segment and replaced inside it
//! change items    in revision order, each pointing at the item that it replaced
//! leaves          sorted keys, each with where its change items are
//! marks           the offset of a revision, about every 16 KiB
//! footer          where the above are; each leaf's outer keys, changes, creations and deletions
//! ```
//!
//! A leaf also says which changes create or delete their key, so an old count reads no item. In
//! version 1 neither leaves nor the footer do, and the footer does not begin with a zero.
//!
//! Every item has its own checksum, so delivering one event reads one item and not a block. A
//! previous value is stored only if the segment does not have it anyway, which is once for each
//! key. So a segment needs no other, and compaction unlinks whole files. One that is sealed during
//! a load [borrows](super::borrowing) some previous values until that is over.

mod buffered;
mod cache;
mod footer;
mod item;
mod read;
mod read_around;
mod salvage;
mod undo;
mod write;

use std::{sync::Arc, time::Duration};

use tidewater_wire::Revision;

pub(super) use self::{cache::Shelf, read::SegmentReader, write::write_segment};
use super::Gap;
use crate::codec::Format;

const FORMAT: Format = Format {
    magic: *b"tidewater-hs",
    version: 2,
};
const SUFFIX: &str = ".history";
const BORROWS: &str = "-borrows";

/// All that stays in memory about a segment. Apart from the size it is the file's name, so
/// start-up opens no segment.
#[derive(Clone, Copy, Debug, Eq)]
pub(super) struct Segment {
    pub after: Revision,
    pub through: Revision,
    /// When `through` had been committed by, in whole seconds of history's own clock.
    pub sealed_at: Duration,
    /// Of two segments that overlap, the one with the higher serial replaces the other.
    pub serial: u64,
    /// Whether some carried items may be stubs.
    pub borrows: bool,
    /// Zero after a start, until upkeep has looked.
    pub bytes: u64,
}

/// The same file, whether or not its size is known.
impl PartialEq for Segment {
    fn eq(&self, other: &Self) -> bool {
        (self.serial, self.span()) == (other.serial, other.span())
    }
}

impl Segment {
    pub fn name(&self) -> String {
        let (after, through) = (self.after.0, self.through.0);
        let seconds = self.sealed_at.as_secs();
        let borrows = if self.borrows { BORROWS } else { "" };
        format!(
            "{after:019}-{through:019}-{seconds}-{}{borrows}{SUFFIX}",
            self.serial
        )
    }

    /// Leaves `bytes` at zero.
    pub fn from_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(SUFFIX)?.split('-');
        let segment = Self {
            after: Revision(fields.next()?.parse().ok()?),
            through: Revision(fields.next()?.parse().ok()?),
            sealed_at: Duration::from_secs(fields.next()?.parse().ok()?),
            serial: fields.next()?.parse().ok()?,
            borrows: fields.next().is_some(),
            bytes: 0,
        };
        (segment.after < segment.through && segment.name() == name).then_some(segment)
    }

    pub fn span(&self) -> Gap {
        Gap {
            after: self.after,
            through: self.through,
        }
    }

    /// Ties the contents to the name: a file under another's name is damaged.
    fn seed(&self) -> u64 {
        self.after.0.cast_unsigned().rotate_left(32) ^ self.through.0.cast_unsigned().reverse_bits()
    }
}

/// Segments that do not overlap, oldest first.
pub(super) type Segments = Arc<[Segment]>;

/// The segments that end later than `after`.
pub(super) fn segments_after(segments: &[Segment], after: Revision) -> &[Segment] {
    &segments[segments.partition_point(|segment| segment.through <= after)..]
}

/// The parts of `span` that no segment covers, oldest first.
pub(super) fn uncovered(segments: &[Segment], span: Gap) -> Vec<Gap> {
    let later = segments_after(segments, span.after).iter();
    span.without_sorted(later.map(Segment::span))
}
