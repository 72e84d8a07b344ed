//! Old ranges, kept whole for the client that is paging through them.
//!
//! Every page of a list is read at the first page's revision, and must count the keys that are
//! left. Undoing the later changes again for each page would cost pages times changes: minutes for
//! a million keys of which a tenth have changed. So one page keeps the rest of its range, and the
//! pages after it are slices of that. The past never changes, so nothing here goes stale, and a
//! page that finds no room costs only time.

use std::{
    ops::Bound,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tidewater_wire::{KeyRange, Revision};

use crate::Record;

/// A listing keeps records alive that the store has replaced, so it goes even if it is in use.
const LIFETIME: Duration = Duration::from_secs(10);
const MAX_LISTINGS: usize = 32;
/// No listing is added while they hold this much. None is evicted for another: with more readers
/// than room, every page would then build one.
const MAX_BYTES: usize = 256 << 20;
/// Undoing fewer changes than this costs less than sending a page.
const MIN_UNDONE: usize = 64;
/// With one change undone for this many keys, a listing costs about as much as ten pages.
const MAX_KEYS_PER_UNDONE: usize = 512;

/// The listings that a node keeps. Any thread may call any method.
#[derive(Default)]
pub struct Listings(Mutex<Vec<Kept>>);

struct Kept {
    listing: Arc<Listing>,
    /// Set by the first [`Listings::expire`] that sees it.
    since: Option<Duration>,
}

/// Every record of a range at one revision, in key order.
pub(crate) struct Listing {
    pub range: KeyRange,
    pub revision: Revision,
    pub records: Vec<Record>,
    /// The memory that it does not share with the live keys.
    pub bytes: usize,
}

impl Listings {
    /// Drops the listings that have had their time. `now` is monotonic, from any origin.
    pub fn expire(&self, now: Duration) {
        let is_over = |kept: &mut Kept| now >= *kept.since.get_or_insert(now) + LIFETIME;
        // Freed after the lock is released: a large one takes long.
        let _over: Vec<_> = self.lock().extract_if(.., is_over).collect();
    }

    /// Whether to keep a `range` of so many `keys`, when its first page had `undone` changes to undo.
    pub(crate) fn wants(&self, range: &KeyRange, keys: usize, undone: usize) -> bool {
        // Clients ask for the next page by adding a zero byte to the last key.
        let pays =
            range.start().ends_with(&[0]) || undone >= MIN_UNDONE.max(keys / MAX_KEYS_PER_UNDONE);
        let all = self.lock();
        let bytes: usize = all.iter().map(|kept| kept.listing.bytes).sum();
        pays && all.len() < MAX_LISTINGS && bytes < MAX_BYTES
    }

    pub(crate) fn find(&self, range: &KeyRange, revision: Revision) -> Option<Arc<Listing>> {
        let all = self.lock();
        let mut listings = all.iter().map(|kept| &kept.listing);
        listings
            .find(|listing| listing.revision == revision && listing.covers(range))
            .cloned()
    }

    pub(crate) fn keep(&self, listing: Arc<Listing>) {
        self.lock().push(Kept {
            listing,
            since: None,
        });
    }

    pub(crate) fn forget(&self, listing: &Arc<Listing>) {
        self.lock()
            .retain(|kept| !Arc::ptr_eq(&kept.listing, listing));
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Kept>> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Listing {
    /// The records in `range`, which this listing covers.
    pub fn within(&self, range: &KeyRange) -> &[Record] {
        let start = (self.records).partition_point(|record| record.key() < range.start());
        let rest = &self.records[start..];
        &rest[..rest.partition_point(|record| range.contains(record.key()))]
    }

    fn covers(&self, range: &KeyRange) -> bool {
        let ends_within = match (range.end(), self.range.end()) {
            (_, Bound::Unbounded) => true,
            (Bound::Excluded(end), Bound::Excluded(own)) => end <= own,
            _ => false,
        };
        ends_within && self.range.start() <= range.start()
    }
}
