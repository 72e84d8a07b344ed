//! Upkeep of the tail in memory: indexing its chunks, freeing its old runs, and sizing new chunks.
//!
//! [`History::maintain`] does all of that between the steps of a seal. In the expiry of a large fleet
//! it is more than one core's work, so a node with cores to spare indexes and frees on other threads.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tidewater_wire::Revision;

use super::{History, upkeep::unsealed};

/// Under load, a chunk is made large enough for the changes of this long.
const CHUNK_TIME: Duration = Duration::from_millis(2);
/// Chunks also grow by their least size for each so many that wait to be indexed.
const LOOSE_CHUNKS_PER_GROWTH: usize = 8;
/// Readers scan the chunk that is being filled, even after the rush has passed.
const MAX_CHUNK_GROWTH: usize = 16;

/// How much had been appended one grace ago, or up to two.
#[derive(Default)]
pub(super) struct Aging {
    since: Duration,
    noted: u64,
    aged: u64,
}

impl History {
    /// From now on [`maintain`](Self::maintain) leaves [`index`](Self::index) and
    /// [`free_retired`](Self::free_retired) to other threads, which must each call one of them.
    pub fn delegate_tail(&self) {
        self.is_tail_delegated.store(true, Relaxed);
    }

    /// Indexes the chunks that have filled, and retires old runs that are on disk. Call it every
    /// 20 ms or so. It does no I/O.
    pub fn index(&self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.rate_taken_at.lock(), now));
        let changes = self.changes_since_rate.swap(0, Relaxed) as f64;
        let in_chunk_time = changes * CHUNK_TIME.div_duration_f64(elapsed.max(CHUNK_TIME));
        self.changes_per_chunk_time
            .store(in_chunk_time as usize, Relaxed);
        let mut aging = self.aging.lock();
        if now.saturating_sub(aging.since) >= self.options.compaction_grace {
            (aging.since, aging.aged, aging.noted) = (now, aging.noted, self.appended_weight());
        }
        drop(aging);
        self.index_chunks();
    }

    /// Frees the retired runs that no reader holds. Call it several times a second.
    pub fn free_retired(&self) {
        let mut retired = self.retired.lock();
        let unread = Vec::from_iter(retired.extract_if(.., |run| Arc::strong_count(run) == 1));
        drop(retired);
        drop(unread);
    }

    /// Keeps the tail in order during long work on files, unless other threads do.
    pub(super) fn tend_tail(&self) {
        if !self.is_tail_delegated.load(Relaxed) {
            self.free_retired();
            self.index_chunks();
        }
    }

    fn index_chunks(&self) {
        let Some(_indexing) = self.indexing.try_lock() else {
            return;
        };
        // Only what is here now, or a fast writer could keep this thread from ever sealing.
        let mut backlog = self.view.load().tail.loose.len() - 1;
        while backlog > 0
            && let Some((runs, taken)) =
                self.view.load_full().tail.index_step(self.max_run_weight())
        {
            self.update(|view| {
                view.tail.runs = runs.clone();
                view.tail.loose.drain(..taken);
            });
            backlog = backlog.saturating_sub(taken);
        }

        let view = self.view.load_full();
        let sealed = unsealed(&view, Revision::MAX).map_or(Revision::MAX, |span| span.after);
        let (recent, aged) = (self.options.recent_bytes, self.aging.lock().aged);
        // On a quiet node nothing would ever push a vast deletion out.
        let outsize = view.tail.end_of_outsize(recent, aged).unwrap_or(0);
        let old_weight = self.appended_weight().saturating_sub(recent).max(outsize);
        let (old, kept) = (view.tail.runs).split_at(view.tail.runs_ending_by(sealed, old_weight));
        if !old.is_empty() {
            self.retired.lock().extend_from_slice(old);
            self.update(|view| view.tail.runs = kept.into());
        }
    }

    /// Each new chunk copies the list of those not yet indexed. So chunks grow with the rate of changes,
    /// and with that list, or the writer would slow down just when the background has fallen behind.
    /// A vast revision must still fit in none.
    pub(super) fn chunk_capacity(&self) -> usize {
        let least = self.options.chunk_changes;
        let for_list = 1 + self.view.load().tail.loose.len() / LOOSE_CHUNKS_PER_GROWTH;
        let growth = for_list.max(self.changes_per_chunk_time.load(Relaxed) / least);
        least * growth.min(MAX_CHUNK_GROWTH).min(self.options.vast_chunks)
    }
}
