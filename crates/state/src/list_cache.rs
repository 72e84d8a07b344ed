//! Encoded replies to the lists that clients keep asking for.
//!
//! Records lie all over the heap, so encoding a list misses the CPU's cache twice for each. A cached
//! list is a few blocks of encoded records. Nothing has to invalidate it: each use walks the tree's
//! leaves and compares pointers with the records that each block was made from, which the block keeps
//! alive. Only the blocks that differ are rebuilt, so a change costs the same however long the list is.

mod block;

use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_wire::KeyRange;

use self::block::{Block, Draft};
use crate::{
    Body,
    tree::{Span, Tree},
};

/// A shorter list is as quick to encode as to find.
const MIN_KEYS: usize = 8;
/// The limits for one request. They bound the time for which it holds up apply, at about a millisecond.
const MAX_COMPARED_KEYS: usize = 65_536;
const MAX_ENCODED_KEYS: usize = 8192;
const MAX_REBUILT_BYTES: usize = 2 << 20;
/// A request gets no further list from the cache once it has had this much.
const MAX_TAKEN_BYTES: usize = 2 << 20;
/// One list may fill one part in this many of the cache.
const LONGEST_LIST_SHARE: usize = 4;
/// A thread that finds another at work on a list of up to this many keys encodes it by itself.
const SHORT_LIST_KEYS: usize = 1024;
/// What a list costs beyond its blocks.
const OVERHEAD_BYTES: usize = 256;

/// A node's lists, for any thread.
pub struct ListCache {
    index: Mutex<Index>,
    max_bytes: usize,
}

/// What one request may still take from the cache, and spend on it.
pub(crate) struct Allowance<'a> {
    cache: &'a ListCache,
    compared_keys: usize,
    encoded_keys: usize,
    rebuilt_bytes: usize,
    taken_bytes: usize,
}

/// The lists that were used least recently make room.
struct Index {
    /// Each list with the bytes that it counts for.
    lists: LruCache<KeyRange, (List, usize)>,
    bytes: usize,
}

/// Blocks in key order. Some may be out of date or missing, since each is checked before it is used.
type List = Arc<Mutex<Vec<Block>>>;

impl ListCache {
    /// Records that the store has since replaced may hold as much again as `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        let index = Mutex::new(Index {
            lists: LruCache::unbounded(),
            bytes: 0,
        });
        Self { index, max_bytes }
    }

    pub(crate) fn allowance(&self) -> Allowance<'_> {
        Allowance {
            cache: self,
            compared_keys: MAX_COMPARED_KEYS,
            encoded_keys: MAX_ENCODED_KEYS,
            rebuilt_bytes: MAX_REBUILT_BYTES,
            taken_bytes: MAX_TAKEN_BYTES,
        }
    }

    fn find(&self, range: &KeyRange) -> Option<List> {
        Some(Arc::clone(&self.index.lock().lists.get(range)?.0))
    }

    /// Stores a list whose blocks take `block_bytes`, or forgets it if it has none.
    fn store(&self, range: &KeyRange, list: &List, block_bytes: usize) {
        // Evicted lists are freed after the index has been unlocked.
        let mut evicted = Vec::new();
        let mut index = self.index.lock();
        let range = match index.lists.pop_entry(range) {
            Some((range, (_, bytes))) => {
                index.bytes -= bytes;
                range
            }
            None => range.detached(),
        };
        if block_bytes > 0 {
            let bytes = OVERHEAD_BYTES + range.byte_len() + block_bytes;
            index.bytes += bytes;
            index.lists.put(range, (Arc::clone(list), bytes));
        }
        while index.bytes > self.max_bytes
            && let Some((_, (list, bytes))) = index.lists.pop_lru()
        {
            index.bytes -= bytes;
            evicted.push(list);
        }
    }
}

impl Allowance<'_> {
    /// Every record of `range`, which is at `span` in `keys`. `None` if they are too few or too many,
    /// if a value is not loaded yet, or if the list needs more work than one request may do. That
    /// work is kept, so the next request goes on from there.
    pub fn list(&mut self, keys: &Tree, range: &KeyRange, span: Span) -> Option<Body> {
        let count = span.len();
        if !(MIN_KEYS..=self.compared_keys).contains(&count) || self.taken_bytes == 0 {
            return None;
        }
        self.compared_keys -= count;
        let list = self.cache.find(range).unwrap_or_default();
        let mut blocks = match count <= SHORT_LIST_KEYS {
            true => list.try_lock()?,
            false => list.lock(),
        };
        let weigh = |blocks: &[Block]| blocks.iter().map(Block::weight).sum::<usize>();
        let earlier_weight = weigh(&blocks);
        let is_current = self.update(&mut blocks, keys, span);
        if weigh(&blocks) != earlier_weight {
            self.cache.store(range, &list, weigh(&blocks));
        }
        let body = is_current.then(|| Block::reply(&blocks, count))?;
        self.taken_bytes = self.taken_bytes.saturating_sub(body.len());
        Some(body)
    }

    /// Makes `blocks` hold exactly the records at `span`. Returns false if it had to stop early.
    fn update(&mut self, blocks: &mut Vec<Block>, keys: &Tree, span: Span) -> bool {
        let (mut index, mut start) = (0, span.start);
        while start < span.end {
            let is_last = index + 1 >= blocks.len();
            if let Some(block) = blocks.get(index)
                && let end = start + block.count()
                && (end == span.end || (end < span.end && !is_last))
                && block.matches(keys.records(start..end))
            {
                (index, start) = (index + 1, end);
                continue;
            }
            if self.rebuilt_bytes == 0 || self.encoded_keys == 0 {
                return false;
            }
            let end = match is_last {
                true => span.end,
                false => (keys.position_after(blocks[index].last_key())).clamp(start, span.end),
            };
            let earlier = (index < blocks.len()).then(|| blocks.remove(index));
            let draft = Draft::new(
                earlier,
                keys.records(start..end),
                end - start,
                &mut self.encoded_keys,
                &mut self.rebuilt_bytes,
            );
            start += draft.count();
            let bytes = blocks[..index].iter().map(Block::len).sum::<usize>() + draft.len();
            let expected_bytes = bytes * span.len() / (start - span.start).max(1);
            if expected_bytes > self.cache.max_bytes / LONGEST_LIST_SHARE {
                blocks.clear();
                return false;
            }
            for block in draft.encode() {
                blocks.insert(index, block);
                index += 1;
            }
            if start < end {
                return false;
            }
        }
        blocks.truncate(index);
        true
    }
}
