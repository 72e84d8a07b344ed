//! bbolt, the B+tree file that etcd's snapshots are copies of.
//!
//! ```text
//! page     id u64 | kind u16 | count u16 | overflow u32 | body, running over 1 + overflow pages
//! meta     magic u32 | version u32 | page size u32 | flags u32 | root u64 | sequence u64 |
//!          free list u64 | pages u64 | transaction u64 | FNV-1a of all that, u64
//! branch   count × (key offset u32 | key length u32 | child page u64), then the keys
//! leaf     count × (flags u32 | key offset u32 | key length u32 | value length u32), then the data
//! bucket   a leaf value: root page u64 | sequence u64 | a whole leaf page if the root is 0
//! ```
//!
//! Numbers are little-endian, and offsets count from their own element. Pages 0 and 1 are metas,
//! and the newer valid one names the root, whose keys are the buckets.

mod read;
mod write;

pub(crate) use read::{Database, Entries, Entry, is_database};
pub(crate) use write::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Writer};

const MAGIC: [u8; 4] = 0xED0C_DAED_u32.to_le_bytes();
const VERSION: u32 = 2;
/// The size of a page's header, of an element, and of a bucket's header.
const HEADER_BYTES: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
const IS_BUCKET: u32 = 1;

fn fnv1a(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}
