//! The folder of segments, behind caches of a fixed size.
//!
//! Whatever the length of history, memory and descriptors stay within these caches. They are also
//! how catch-ups share work: the second client to resume a range finds its leaves and its decoded
//! records here.

use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::{
    OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use tidewater_state::Record;
use tidewater_wire::Revision;

use super::{Segment, footer::Footer, read_around::ReadAround};
use crate::{Disk, DiskFile, error::Result, files::Extent};

const MAX_OPEN_FILES: u64 = 128;
const SHARDS: usize = 4;
/// The cache's own slot, and the allocation's header.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A segment's serial, and an offset in it. Serials are never reused, so nothing goes stale.
type Key = (u64, u64);

/// The revision of the item at an offset. The first mark is at the first change.
pub(super) type Marks = [(Revision, u64)];

/// A decoded item: its record, and where the one that it replaced is.
pub(super) type CachedItem = (Record, Option<Extent>);

pub(in crate::history) struct Shelf {
    pub disk: Arc<dyn Disk>,
    pub read_around: ReadAround,
    files: Weighed<Arc<dyn DiskFile>>,
    pub(super) footers: Weighed<Arc<Footer>>,
    pub(super) marks: Weighed<Arc<Marks>>,
    pub(super) leaves: Weighed<Arc<[u8]>>,
    pub(super) items: Weighed<CachedItem>,
}

impl Shelf {
    pub fn new(disk: Arc<dyn Disk>, cache_bytes: u64) -> Self {
        let sixteenth = cache_bytes / 16;
        Self {
            disk,
            read_around: ReadAround::default(),
            files: Weighed::new(MAX_OPEN_FILES, 1, |_| 1),
            footers: Weighed::new(6 * sixteenth, 32 << 10, |footer| bytes(footer.heap_bytes())),
            marks: Weighed::new(sixteenth, 32 << 10, |marks| bytes(size_of_val(&**marks))),
            leaves: Weighed::new(4 * sixteenth, 2 << 10, |leaf| bytes(leaf.len())),
            items: Weighed::new(5 * sixteenth, 512, |item| bytes(item.0.wire_len())),
        }
    }

    pub(super) fn file(&self, segment: &Segment) -> Result<Arc<dyn DiskFile>> {
        self.files
            .get_or_load((segment.serial, 0), || self.disk.open(&segment.name()))
    }

    /// An open descriptor would keep a removed file's blocks allocated.
    pub fn close(&self, segment: &Segment) {
        self.files.0.remove(&(segment.serial, 0));
        self.footers.0.remove(&(segment.serial, 0));
        self.marks.0.remove(&(segment.serial, 0));
    }
}

fn bytes(len: usize) -> u64 {
    (len + ENTRY_OVERHEAD_BYTES) as u64
}

/// A cache whose behaviour depends only on the calls made, as the simulator needs.
pub(super) struct Weighed<V>(Cache<Key, V, Scale<V>, FixedState>);

#[derive(Clone)]
struct Scale<V>(fn(&V) -> u64);

impl<V> Weighter<Key, V> for Scale<V> {
    fn weight(&self, _: &Key, value: &V) -> u64 {
        self.0(value)
    }
}

impl<V: Clone> Weighed<V> {
    fn new(capacity: u64, typical_weight: u64, weigh: fn(&V) -> u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARDS)
            .weight_capacity(capacity)
            .estimated_items_capacity((capacity / typical_weight) as usize)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self(Cache::with_options(
            options,
            Scale(weigh),
            hasher,
            lifecycle,
        ))
    }

    pub fn get_or_load(&self, key: Key, load: impl FnOnce() -> Result<V>) -> Result<V> {
        if let Some(value) = self.0.get(&key) {
            return Ok(value);
        }
        let value = load()?;
        self.0.insert(key, value.clone());
        Ok(value)
    }
}
