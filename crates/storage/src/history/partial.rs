//! The history of an edge: only in memory, and with the changes of only some ranges.

use std::sync::{Arc, atomic::Ordering};

use arc_swap::ArcSwap;
use tidewater_state::coverage::Coverage;
use tidewater_wire::Revision;

use super::{EMPTY_STORE, History, HistoryOptions, Query};
use crate::{Birthmark, Disk, DiskFile, FolderLock, StorageError, error::Result};

impl History {
    /// An empty one that keeps the last `recent_bytes`, and lacks what `coverage` does not name. Its
    /// upkeep is [`index`](Self::index) and [`free_retired`](Self::free_retired).
    pub fn partial(recent_bytes: u64, coverage: Arc<ArcSwap<Coverage>>) -> Self {
        let options = HistoryOptions {
            recent_bytes,
            cache_bytes: 1 << 20,
            ..HistoryOptions::default()
        };
        let opened = Self::open(Arc::new(NoDisk), options, EMPTY_STORE, Revision(-1));
        let mut history = opened.expect("it has no files to read");
        history.coverage = Some(coverage);
        history.update(|view| view.skipped = Revision::MAX);
        history
    }

    /// Moves the head over revisions that changed no covered range.
    pub fn pass_to(&self, head: Revision) {
        self.head.fetch_max(head.0, Ordering::AcqRel);
    }

    /// Whether `query` can be answered without the disk.
    pub fn has_in_memory(&self, query: &Query) -> bool {
        self.covers(query) && query.after.max(EMPTY_STORE) >= self.view.load().tail.after()
    }

    pub(super) fn covers(&self, query: &Query) -> bool {
        self.coverage.as_ref().is_none_or(|coverage| {
            let since = coverage.load().since(&query.range);
            since.is_some_and(|since| since <= query.after.max(EMPTY_STORE))
        })
    }
}

/// A folder that is empty, and stays so.
struct NoDisk;

fn absent<T>() -> Result<T> {
    Err(StorageError::NotFound("an edge's disk".into()))
}

impl Disk for NoDisk {
    fn folder(&self, _: &str) -> Result<Arc<dyn Disk>> {
        absent()
    }

    fn create(&self, _: &str) -> Result<Arc<dyn DiskFile>> {
        absent()
    }

    fn open(&self, _: &str) -> Result<Arc<dyn DiskFile>> {
        absent()
    }

    fn rename(&self, _: &str, _: &str) -> Result<()> {
        absent()
    }

    fn remove(&self, _: &str) -> Result<()> {
        absent()
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    fn sync_folder(&self) -> Result<()> {
        Ok(())
    }

    fn lock(&self) -> Result<FolderLock> {
        absent()
    }

    fn available_bytes(&self) -> Result<u64> {
        Ok(0)
    }

    fn capacity_bytes(&self) -> Result<u64> {
        Ok(0)
    }

    fn birthmark(&self) -> Result<Birthmark> {
        absent()
    }
}
