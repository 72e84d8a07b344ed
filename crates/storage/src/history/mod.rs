//! Every retained change, in revision order and indexed by key.
//!
//! ```text
//!  compacted        on disk                             in memory
//! .........|[ segment ][ segment ]  gap  [ segment ][ segment ]
//!          ^ oldest                                     [ tail ............ ]
//!                                                                      head ^
//! ```
//!
//! The apply thread appends to the [`tail`]. In the background the tail is *sealed* into
//! [`segment`] files, and keeps the newest sealed changes too, for watches that lag a little.
//! What is not yet sealed is rebuilt from the log after a crash, which is why
//! [`History::seal_through`] must come before a checkpoint. A *gap* is left by a jump to a peer's
//! checkpoint or by damage, and is filled from peers by revision range, since each node cuts its
//! segments at its own points.
//!
//! Readers work on an immutable [`View`] that writers replace. They load the head before the view
//! and writers publish it after, so a view always has everything up to the head read with it.

mod borrowing;
mod cut;
mod holdings;
mod holds;
mod indexing;
mod key_index;
mod page;
mod pairs;
mod partial;
mod read;
mod remains;
mod retention;
mod rewrite;
mod room;
mod segment;
mod tail;
mod transfer;
mod undo;
mod upkeep;

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidewater_state::{Change, Record, Sweep};
use tidewater_wire::Revision;

use self::{
    borrowing::{Kept, Repayment},
    page::{cold_prev, revision},
    retention::Timeline,
    segment::{Segments, Shelf},
    tail::{Chunk, Tail},
    upkeep::{Condemned, Upkeep},
};
pub use self::{
    holds::Hold,
    page::{Long, Page, Query},
    pairs::RunBoth,
    read::HistoryError,
    transfer::{Backfill, Bookmark},
};
use crate::{Disk, Values, error::Result};

/// The revision of an empty store. No change has it.
const EMPTY_STORE: Revision = Revision(1);
/// This many segments' worth of unsealed changes means that the disk is not keeping up.
const BACKLOG_SEGMENTS: u64 = 4;
/// Appending asks for records this many changes ahead, since other cores may have made them.
const PREFETCH_AHEAD: usize = 24;

/// The store's changes. Any thread may call any method.
pub struct History {
    head: AtomicI64,
    oldest: AtomicI64,
    /// See [`give_up`](Self::give_up).
    given_up: AtomicI64,
    /// See [`seal_when_it_fits`](Self::seal_when_it_fits).
    overdue: AtomicI64,
    /// See [`leave_free`](Self::leave_free).
    claimed_bytes: AtomicU64,
    /// See [`seal_soon`](Self::seal_soon).
    promised: AtomicI64,
    /// Of everything ever appended, as [`tail::weight`] counts it.
    weight: AtomicU64,
    view: ArcSwap<View>,
    /// The chunk being filled. Readers never take this lock.
    filling: Mutex<Arc<Chunk>>,
    /// Held while the tail's runs are rebuilt or dropped.
    indexing: Mutex<()>,
    aging: Mutex<indexing::Aging>,
    /// Keeps dropped runs until their readers are gone, so that freeing a run never falls to a
    /// reader or to the apply thread.
    retired: Mutex<Vec<Arc<tail::Run>>>,
    /// See [`delegate_tail`](Self::delegate_tail).
    is_tail_delegated: AtomicBool,
    /// The rate of changes by which chunks are sized, when it was taken, and the changes since.
    changes_per_chunk_time: AtomicUsize,
    rate_taken_at: Mutex<Duration>,
    changes_since_rate: AtomicUsize,
    /// Held across I/O while the set of segments changes.
    upkeep: Mutex<Upkeep>,
    /// Damaged or replaced, and no longer read. Each file goes once its span is not a gap.
    condemned: Mutex<Vec<Condemned>>,
    /// See [`hold`](Self::hold).
    holds: Mutex<Vec<Weak<Revision>>>,
    timeline: Mutex<Timeline>,
    values: Values,
    kept: Mutex<Kept>,
    /// Taken before `upkeep`.
    repayment: Mutex<Option<Repayment>>,
    shelf: Shelf,
    options: HistoryOptions,
    /// Only a [partial](Self::partial) history has one.
    coverage: Option<Arc<ArcSwap<tidewater_state::coverage::Coverage>>>,
}

#[derive(Clone)]
struct View {
    segments: Segments,
    tail: Tail,
    /// Nothing waits for changes up to here to be sealed: they are compacted, or the disk had no
    /// room. [`rewrite`] writes those that are still in memory when there is.
    skipped: Revision,
}

/// The weight of history that is only in memory, and of one segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub unsealed: u64,
    pub segment: u64,
}

impl Backlog {
    /// Whether there is a segment to seal.
    pub fn is_due(self) -> bool {
        self.unsealed >= self.segment
    }

    /// Whether more has come during a seal than does outside a flood. A fleet's expiry is not one.
    fn is_growing_fast(self) -> bool {
        self.unsealed > self.segment + self.segment / 3
    }

    /// Whether half of the next one has come too.
    pub fn is_behind(self) -> bool {
        self.unsealed > self.segment + self.segment / 2
    }

    /// What may still be appended before [`History::is_backlogged`].
    pub fn room(self) -> u64 {
        (BACKLOG_SEGMENTS * self.segment).saturating_sub(self.unsealed)
    }
}

/// The revisions `(after, through]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub after: Revision,
    pub through: Revision,
}

/// Sizes in memory count both records of each change, and about 160 bytes of overhead.
#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// How much of the tail is sealed at a time. The file is typically half of this.
    pub segment_bytes: u64,
    /// How much of the tail stays in memory even when it is sealed.
    pub recent_bytes: u64,
    /// For segments' indexes and decoded records.
    pub cache_bytes: u64,
    /// The newest changes are scanned rather than indexed until there are this many.
    pub chunk_changes: usize,
    /// A revision with more than this many chunks' worth of changes is vast. At least 1.
    pub vast_chunks: usize,
    /// How long compacted segments stay readable, for catch-ups that are under way.
    pub compaction_grace: Duration,
    /// One segment is checked for damage this often.
    pub scrub_interval: Duration,
    /// Set it to seal two segments at once when sealing is behind.
    pub run_both: Option<RunBoth>,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 96 << 20,
            recent_bytes: 64 << 20,
            cache_bytes: 128 << 20,
            chunk_changes: 64,
            vast_chunks: 1024,
            compaction_grace: Duration::from_secs(15),
            scrub_interval: Duration::from_secs(60),
            run_both: None,
        }
    }
}

impl History {
    /// Opens the folder for a state that is at revision `head` and compacted at `oldest`. Replay
    /// of the log then appends from there, whether or not the changes are on disk already.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: HistoryOptions,
        head: Revision,
        oldest: Revision,
    ) -> Result<Self> {
        let shelf = Shelf::new(disk, options.cache_bytes);
        let (upkeep, segments, condemned) = Upkeep::open(&shelf)?;
        let timeline = Mutex::new(Timeline::resume(&segments));
        let chunk = Arc::new(Chunk::new(0, head, 0, options.chunk_changes));
        Ok(Self {
            head: head.0.into(),
            oldest: oldest.0.into(),
            given_up: i64::MIN.into(),
            overdue: 0.into(),
            claimed_bytes: 0.into(),
            promised: 0.into(),
            weight: 0.into(),
            view: ArcSwap::from_pointee(View {
                segments,
                tail: Tail::new(chunk.clone()),
                skipped: Revision(0),
            }),
            filling: Mutex::new(chunk),
            indexing: Mutex::default(),
            aging: Mutex::default(),
            retired: Mutex::default(),
            is_tail_delegated: false.into(),
            changes_per_chunk_time: 0.into(),
            rate_taken_at: Mutex::default(),
            changes_since_rate: 0.into(),
            upkeep: Mutex::new(upkeep),
            condemned: Mutex::new(condemned),
            holds: Mutex::default(),
            timeline,
            values: Values::default(),
            kept: Mutex::default(),
            repayment: Mutex::default(),
            shelf,
            options,
            coverage: None,
        })
    }

    /// Fills the stubs among previous values, which the live state shares.
    pub fn values(&self) -> &Values {
        &self.values
    }

    /// The newest revision.
    pub fn head(&self) -> Revision {
        Revision(self.head.load(Ordering::Acquire))
    }

    /// The compaction point: the oldest revision that a watch may start from. Zero or less if
    /// there has been no compaction.
    pub fn oldest(&self) -> Revision {
        let oldest = self.oldest.load(Ordering::Acquire);
        Revision(oldest + i64::from(self.given_up.load(Ordering::Acquire) == oldest))
    }

    /// Publishes whole revisions, in order. It never waits for I/O, a reader or the background.
    ///
    /// # Panics
    /// If a revision is not later than the head.
    pub fn append(&self, changes: Vec<Change>) {
        let mut chunk = self.filling.lock();
        let mut head = self.head();
        let mut weight = self.appended_weight();
        (self.changes_since_rate).fetch_add(changes.len(), Ordering::Relaxed);
        changes.iter().take(PREFETCH_AHEAD).for_each(prefetch);
        let mut changes = changes.into_iter();
        while let Some(next) = changes.as_slice().first().map(revision) {
            assert!(next > head, "revision {next} appended after {head}");
            let rest = changes.as_slice().iter();
            let count = rest.take_while(|change| revision(change) == next).count();
            if chunk.room() < count || weight - chunk.weight_before > self.max_run_weight() {
                let capacity = count.max(self.chunk_capacity());
                *chunk = Arc::new(Chunk::new(chunk.next_number(), head, weight, capacity));
                self.update(|view| view.tail.loose.push(chunk.clone()));
            }
            let later = changes.as_slice().iter().skip(PREFETCH_AHEAD);
            later.take(count).for_each(prefetch);
            let mut inherited = 0;
            for change in changes.by_ref().take(count) {
                let added = tail::weight(&change);
                weight += added;
                inherited += tail::inherited_weight(&change, added);
                chunk.push(change);
            }
            if inherited > 0 {
                chunk.inherit(inherited);
            }
            if self.is_vast(count) {
                chunk.mark_vast();
            }
            head = next;
        }
        self.weight.store(weight, Ordering::Relaxed);
        self.head.store(head.0, Ordering::Release);
        self.close_if_vast(&mut chunk);
    }

    /// The chunk being filled is not indexed, and every read at an old revision would scan this one.
    fn close_if_vast(&self, chunk: &mut Arc<Chunk>) {
        if chunk.vast_revision().is_some() {
            let (weight, capacity) = (self.appended_weight(), self.chunk_capacity());
            *chunk = Arc::new(Chunk::new(
                chunk.next_number(),
                self.head(),
                weight,
                capacity,
            ));
            self.update(|view| view.tail.loose.push(chunk.clone()));
        }
    }

    /// Publishes a [vast](Self::is_vast) deletion, in a time that does not depend on how many keys it took.
    ///
    /// # Panics
    /// If its revision is not later than the head.
    pub fn append_sweep(&self, sweep: Arc<Sweep>) {
        let mut chunk = self.filling.lock();
        let (head, next, weight) = (self.head(), sweep.revision, self.appended_weight());
        assert!(next > head, "revision {next} appended after {head}");
        let (added, _) = tail::sweep_weights(&sweep);
        *chunk = Arc::new(Chunk::swept(chunk.next_number(), head, weight, sweep));
        self.update(|view| view.tail.loose.push(chunk.clone()));
        self.weight.store(weight + added, Ordering::Relaxed);
        self.head.store(next.0, Ordering::Release);
        self.close_if_vast(&mut chunk);
    }

    /// Moves the head to a later revision, for a checkpoint that came from a peer. The revisions
    /// passed over become a gap, and so do any that were not sealed.
    ///
    /// At the same revision the tail stays, unless it holds stubs: the new checkpoint cannot fill them.
    pub fn jump(&self, head: Revision) {
        let mut chunk = self.filling.lock();
        let has_stubs = || {
            let tail = &self.view.load().tail;
            (tail.changes_after(tail.after())).any(|it| cold_prev(it).is_some())
        };
        if head > self.head() || (head == self.head() && has_stubs()) {
            self.restart_tail(&mut chunk, head);
        }
    }

    /// Makes a gap of whatever is not sealed, for a caller that has no use for history.
    pub fn forget_recent(&self) {
        self.restart_tail(&mut self.filling.lock(), self.head());
    }

    fn restart_tail(&self, chunk: &mut Arc<Chunk>, head: Revision) {
        let _no_indexing_meanwhile = self.indexing.lock();
        (self.retired.lock()).extend(self.view.load().tail.runs.iter().cloned());
        let weight = self.appended_weight();
        *chunk = Arc::new(Chunk::new(0, head, weight, self.options.chunk_changes));
        self.update(|view| view.tail = Tail::new(chunk.clone()));
        self.head.store(head.0, Ordering::Release);
    }

    /// Notes a committed compaction. The files go later, in [`maintain`](Self::maintain).
    pub fn compact(&self, oldest: Revision) {
        self.oldest.fetch_max(oldest.0, Ordering::AcqRel);
    }

    /// The retained revisions that this node does not have, oldest first.
    pub fn gaps(&self) -> Vec<Gap> {
        let view = self.view.load();
        let (after, through) = (floor(self.oldest()), view.tail.after());
        segment::uncovered(&view.segments, Gap { after, through })
    }

    /// Whether sealing is so far behind that the caller must stop taking writes, which is what
    /// bounds the tail when the disk is slow or full.
    ///
    /// Deletions do not count. What they hold was in memory before, as live keys, and waiting for
    /// gigabytes to be sealed would keep renewals unanswered until clients gave their sessions up.
    pub fn is_backlogged(&self) -> bool {
        // The first test spares the apply thread a search of the tail for deletions.
        self.unsealed_weight() >= BACKLOG_SEGMENTS * self.options.segment_bytes
            && self.backlog().room() == 0
    }

    /// How far sealing is behind. Deletions are looked for only when they could matter.
    pub fn backlog(&self) -> Backlog {
        let mut backlog = Backlog {
            unsealed: self.unsealed_weight(),
            segment: self.options.segment_bytes,
        };
        if backlog.is_behind() {
            backlog.unsealed = (backlog.unsealed).saturating_sub(self.unsealed_deletions());
        }
        backlog
    }

    /// Whether a revision with this many changes is too large for a busy thread to go through.
    pub fn is_vast(&self, changes: usize) -> bool {
        changes > self.options.vast_chunks * self.options.chunk_changes
    }

    fn appended_weight(&self) -> u64 {
        self.weight.load(Ordering::Relaxed)
    }

    /// Runs are the unit in which the tail leaves memory.
    fn max_run_weight(&self) -> u64 {
        self.options.recent_bytes / 2
    }

    /// Publishes a changed view. `change` runs again if another thread got in first.
    fn update(&self, change: impl Fn(&mut View)) {
        self.view.rcu(|old| {
            let mut view = View::clone(old);
            change(&mut view);
            view
        });
    }
}

fn prefetch(change: &Change) {
    change.record.prefetch();
    change.prev.iter().for_each(Record::prefetch);
}

/// Changes after this revision must be kept when the compaction point is `oldest`.
fn floor(oldest: Revision) -> Revision {
    oldest.previous().max(EMPTY_STORE)
}
