//! Reads a segment in large blocks once many small reads have come to it.
//!
//! A narrow range's changes lie scattered, so from a cold disk each is an operation. Thousands of
//! catch-ups between them want most of a segment, and a disk gives that far sooner in bulk. One
//! alone must not pay for the bulk, so a segment is read item by item until that has cost about a
//! quarter of what all its blocks would. From then on, the first read in each block takes the
//! whole block into the page cache. `journal/history-reads.md` has the numbers.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use crate::files::Extent;

/// On an ordinary disk this costs as much as eight small reads.
const BLOCK_BYTES: u64 = 256 << 10;
const SMALL_READS_PER_BLOCK: u64 = 2;
/// Reads further apart than this are no crowd, and the page cache may have let the blocks go.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(in crate::history) struct ReadAround(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    since: Duration,
    /// By serial.
    segments: HashMap<u64, Demand>,
}

#[derive(Default)]
struct Demand {
    small_reads: u64,
    blocks_read: HashSet<u64>,
}

impl ReadAround {
    /// Notes a small read within a segment's first `size` bytes, and returns what to read before it.
    pub(super) fn block_for(&self, serial: u64, size: u64, wanted: Extent) -> Option<Extent> {
        if wanted.len >= BLOCK_BYTES || wanted.end() > size {
            return None;
        }
        let mut recent = self.0.lock();
        let demand = recent.segments.entry(serial).or_default();
        demand.small_reads += 1;
        let offset = wanted.offset - wanted.offset % BLOCK_BYTES;
        let len = BLOCK_BYTES.min(size - offset);
        let is_crowded = demand.small_reads > SMALL_READS_PER_BLOCK * size.div_ceil(BLOCK_BYTES);
        (is_crowded && demand.blocks_read.insert(offset)).then_some(Extent { offset, len })
    }

    /// `now` is monotonic, from any origin.
    pub fn expire(&self, now: Duration) {
        let mut recent = self.0.lock();
        if now >= recent.since + MEMORY {
            recent.since = now;
            recent.segments.clear();
        }
    }
}
