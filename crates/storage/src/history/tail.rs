//! The newest changes, in memory.
//!
//! ```text
//! older                                                     newer
//! [ run: 256 chunks ][ run: 64 ][ run: 4 ][ run: 1 ][ chunk ][ chunk, still filling
//!  \________________ indexed by key ______________/  \______ scanned ______/
//! ```
//!
//! The writer fills a chunk's slots and then publishes their count, so neither it nor a reader
//! ever takes a lock that the other could hold. In the background, full chunks become *runs* with
//! an index by key, and small runs merge into larger ones. A query is a binary search in each run
//! that it spans, plus a scan of the one or two chunks that are too new to be indexed.

use std::{
    ops::Range,
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
};

use tidewater_state::{Change, Record, Sweep, prefetch::ahead};
use tidewater_wire::{KeyRange, Revision};

use super::{
    Gap,
    key_index::KeyIndex,
    page::{Pager, cold_prev, revision, wire_bytes},
    undo::{FirstChanges, Replaced},
};

/// What a change costs in memory beyond its encoded records: their headers, a slot, an index entry.
const OVERHEAD_BYTES: usize = 160;
/// Runs merge this many at a time: a change is re-indexed at most a handful of times.
const MERGE_WIDTH: usize = 4;
/// A scan beats the index once more than one change in this many matches.
const SCAN_RATIO: usize = 8;
/// A thread with other work scans no more unindexed changes than this. The index falls behind just
/// when cores are short, and each of thousands of watches would scan the same backlog.
const HURRIED_SCAN: usize = 2048;

pub(super) fn weight(change: &Change) -> u64 {
    (wire_bytes(change) + OVERHEAD_BYTES) as u64
}

/// The part of its `weight` that a change took over from the live keys.
pub(super) fn inherited_weight(change: &Change, weight: u64) -> u64 {
    match change.record.is_tombstone() {
        true => weight,
        false => cold_prev(change).map_or(0, |prev| prev.wire_len() as u64),
    }
}

/// The weight of the whole revision, and its inherited part.
pub(super) fn sweep_weights(sweep: &Sweep) -> (u64, u64) {
    let removed = sweep.bytes + (sweep.removed.len() * OVERHEAD_BYTES) as u64;
    (sweep.others()).fold((removed, removed), |(whole, inherited), change| {
        let added = weight(change);
        (whole + added, inherited + inherited_weight(change, added))
    })
}

type Slots = Box<[OnceLock<Change>]>;

/// Consecutive whole revisions. One thread appends while others read.
pub(super) struct Chunk {
    /// Counts up from chunk to chunk.
    number: u32,
    /// The revision before the first.
    pub after: Revision,
    /// The weight of everything appended before this chunk.
    pub weight_before: u64,
    /// Those of a sweep take long to make, so a thread with other work must look at `vast` first.
    slots: LazyLock<Slots, Box<dyn FnOnce() -> Slots + Send>>,
    capacity: usize,
    len: AtomicUsize,
    /// The part of its weight that deletions and stubs took over from the live keys.
    inherited: AtomicU64,
    /// Set before the revision is published, if the chunk is one vast revision.
    vast: OnceLock<Vast>,
}

/// A revision with so many changes, such as a large deletion, that reading through it takes long.
/// A page cannot end within a revision, so no limit on effort would cut that short.
struct Vast {
    lowest: Record,
    highest: Record,
}

impl Vast {
    fn spanning<'a>(mut records: impl Iterator<Item = &'a Record>) -> Self {
        let first = records.next().expect("a revision has a change");
        let (mut lowest, mut highest) = (first, first);
        for record in records {
            if record.key() > highest.key() {
                highest = record;
            } else if record.key() < lowest.key() {
                lowest = record;
            }
        }
        Self {
            lowest: lowest.clone(),
            highest: highest.clone(),
        }
    }

    fn may_touch(&self, range: &KeyRange) -> bool {
        let (lowest, highest) = (self.lowest.key(), self.highest.key());
        range.contains(lowest) || (lowest..=highest).contains(&range.start())
    }
}

impl Chunk {
    pub fn new(number: u32, after: Revision, weight_before: u64, capacity: usize) -> Self {
        let chunk = Self {
            number,
            after,
            weight_before,
            slots: LazyLock::new(Box::new(move || {
                (0..capacity).map(|_| OnceLock::new()).collect()
            })),
            capacity,
            len: AtomicUsize::new(0),
            inherited: AtomicU64::new(0),
            vast: OnceLock::new(),
        };
        // Now, or the writer could have to wait for a reader that is making them.
        LazyLock::force(&chunk.slots);
        chunk
    }

    /// A full chunk with one vast revision, whose changes are made when they are first read.
    pub fn swept(number: u32, after: Revision, weight_before: u64, sweep: Arc<Sweep>) -> Self {
        let len = sweep.change_count();
        let tombstone = |at: usize| Record::tombstone(sweep.removed[at].key(), sweep.revision);
        let ends = [0, sweep.removed.len() - 1].map(tombstone);
        let vast = Vast::spanning(ends.iter().chain(sweep.others().map(|it| &it.record)));
        Self {
            number,
            after,
            weight_before,
            inherited: sweep_weights(&sweep).1.into(),
            slots: LazyLock::new(Box::new(move || {
                sweep.changes().map(OnceLock::from).collect()
            })),
            capacity: len,
            len: len.into(),
            vast: vast.into(),
        }
    }

    pub fn next_number(&self) -> u32 {
        self.number.wrapping_add(1)
    }

    pub fn room(&self) -> usize {
        self.capacity - self.len.load(Ordering::Relaxed)
    }

    /// Only one thread may call this at a time.
    pub fn push(&self, change: Change) {
        let len = self.len.load(Ordering::Relaxed);
        assert!(self.slots[len].set(change).is_ok(), "two writers");
        self.len.store(len + 1, Ordering::Release);
    }

    /// Notes weight that was in memory before, as live keys.
    pub fn inherit(&self, weight: u64) {
        self.inherited.fetch_add(weight, Ordering::Relaxed);
    }

    /// Notes that the chunk holds one vast revision.
    pub fn mark_vast(&self) {
        let records = self.slots.iter().map(|slot| &filled(slot).record);
        self.vast.get_or_init(|| Vast::spanning(records));
    }

    /// The chunk's revision, if it holds one vast one.
    pub fn vast_revision(&self) -> Option<Revision> {
        self.vast.get().map(|vast| vast.lowest.mod_revision())
    }

    pub fn changes_after(&self, after: Revision) -> impl ExactSizeIterator<Item = &Change> {
        let mut slots = match self.vast_revision() {
            Some(vast) if vast <= after => &[],
            _ => &self.slots[..self.len.load(Ordering::Acquire)],
        };
        if after > self.after {
            slots = &slots[slots.partition_point(|slot| revision(filled(slot)) <= after)..];
        }
        slots.iter().map(filled)
    }
}

/// The records have long left the cache, and lowering each count would wait for its miss.
impl Drop for Chunk {
    fn drop(&mut self) {
        let slots = LazyLock::get_mut(&mut self.slots).into_iter().flatten();
        let records = (slots.filter_map(OnceLock::take))
            .flat_map(|change| change.prev.into_iter().chain([change.record]));
        ahead(records, Record::prefetch_count).for_each(drop);
    }
}

fn filled(slot: &OnceLock<Change>) -> &Change {
    slot.get()
        .expect("slots are filled before they are counted")
}

/// The chunks that can hold a revision later than `after`.
fn chunks_after(chunks: &[Arc<Chunk>], after: Revision) -> &[Arc<Chunk>] {
    let later = chunks.partition_point(|chunk| chunk.after <= after);
    &chunks[later.saturating_sub(1)..]
}

/// Offers every change in these chunks to the pager.
fn scan(chunks: &[Arc<Chunk>], pager: &mut Pager) {
    let after = pager.after();
    for chunk in chunks_after(chunks, after) {
        if let Some(vast) = chunk.vast.get() {
            let revision = vast.lowest.mod_revision();
            if revision <= after || !vast.may_touch(&pager.query.range) {
                continue;
            }
            if !pager.reach(revision) || !pager.may_take_long() {
                return;
            }
        }
        for change in chunk.changes_after(after) {
            if !pager.reach(revision(change)) {
                return;
            }
            pager.spend(1);
            if pager.query.range.contains(change.record.key()) {
                push(pager, change);
            }
        }
    }
}

fn push(pager: &mut Pager, change: &Change) {
    let prev = change.prev.as_ref().filter(|_| pager.query.want_prev);
    pager.push(Change {
        record: change.record.clone(),
        prev: prev.cloned(),
    });
}

#[derive(Clone, Copy, Default)]
struct Place {
    chunk: u32,
    slot: u32,
    /// Copied from the change, so that counting keys reads no record.
    growth: i8,
}

/// Consecutive full chunks, with an index by key.
pub(super) struct Run {
    chunks: Vec<Arc<Chunk>>,
    index: KeyIndex<Place>,
    through: Revision,
    len: usize,
    weight: u64,
}

impl Run {
    /// Indexes `chunks`. The last one, which may still be filling, only marks the end.
    fn new(chunks: &[Arc<Chunk>]) -> Self {
        let (end, chunks) = chunks.split_last().expect("at least two chunks");
        let changes = chunks.iter().flat_map(|chunk| {
            let changes = chunk.changes_after(chunk.after).zip(0..);
            changes.map(|(change, slot)| (change, chunk.number, slot))
        });
        let changes = ahead(changes, |(change, ..)| change.record.prefetch());
        let changes = changes.map(|(change, chunk, slot)| {
            let place = Place {
                chunk,
                slot,
                growth: change.growth(),
            };
            (change.record.key(), place)
        });
        Self {
            len: chunks.iter().map(|c| c.len.load(Ordering::Acquire)).sum(),
            index: KeyIndex::build(changes),
            chunks: chunks.to_vec(),
            through: end.after,
            weight: end.weight_before - chunks[0].weight_before,
        }
    }

    fn merge(runs: &[Arc<Self>]) -> Self {
        Self {
            chunks: runs.iter().flat_map(|run| &run.chunks).cloned().collect(),
            index: KeyIndex::merge(runs.iter().map(|run| &run.index)),
            through: runs[runs.len() - 1].through,
            len: runs.iter().map(|run| run.len).sum(),
            weight: runs.iter().map(|run| run.weight).sum(),
        }
    }

    /// The numbers of its chunk among these, and of its slot. They order places by revision.
    fn position(&self, place: Place) -> (usize, usize) {
        let chunk = place.chunk.wrapping_sub(self.chunks[0].number);
        (chunk as usize, place.slot as usize)
    }

    /// The positions of the changes during `span`.
    fn positions(&self, span: Gap) -> Range<(usize, usize)> {
        let first_after = |revision| {
            let chunks = chunks_after(&self.chunks, revision);
            let earlier =
                chunks[0].len.load(Ordering::Acquire) - chunks[0].changes_after(revision).len();
            (self.chunks.len() - chunks.len(), earlier)
        };
        first_after(span.after)..first_after(span.through)
    }

    fn find_first_changes(&self, range: &KeyRange, span: Gap, first: &mut FirstChanges) {
        let during = self.positions(span);
        for (key, places) in self.index.within(range) {
            if !first.has_room_for(key) {
                return;
            }
            let earlier = places.partition_point(|place| self.position(*place) < during.start);
            let position = places.get(earlier).map(|place| self.position(*place));
            if let Some((chunk, slot)) = position.filter(|at| *at < during.end) {
                let prev = || filled(&self.chunks[chunk].slots[slot]).prev.clone();
                first.offer(key, || Replaced::Known(prev()));
            }
        }
    }

    fn growth(&self, range: &KeyRange, span: Gap) -> i64 {
        let (during, places) = (self.positions(span), self.index.find(range).iter());
        let places =
            places.filter(|place| place.growth != 0 && during.contains(&self.position(**place)));
        places.map(|place| i64::from(place.growth)).sum()
    }

    fn read(&self, pager: &mut Pager) {
        let places = self.index.find(&pager.query.range);
        if places.is_empty() {
            return;
        }
        let chunks = chunks_after(&self.chunks, pager.after());
        let changes_to_scan = self.len * chunks.len() / self.chunks.len();
        if places.len() * SCAN_RATIO > self.len || places.len() > changes_to_scan * SCAN_RATIO {
            return scan(chunks, pager);
        }
        // Chunk numbers wrap around, and so does the distance to a chunk before the first.
        let distance = |place: &Place| place.chunk.wrapping_sub(chunks[0].number) as usize;
        let mut in_order: Vec<_> = (places.iter())
            .map(|place| (distance(place), place.slot as usize))
            .filter(|&(chunk, _)| chunk < chunks.len())
            .collect();
        in_order.sort_unstable();
        pager.spend(places.len());
        for (chunk, slot) in in_order {
            let change = filled(&chunks[chunk].slots[slot]);
            if !pager.reach(revision(change)) {
                return;
            }
            if revision(change) > pager.after() {
                push(pager, change);
            }
        }
    }
}

/// One published state of the tail. It holds every change after [`after`](Self::after), and may
/// show some that are later than the published head.
#[derive(Clone)]
pub(super) struct Tail {
    pub runs: Arc<[Arc<Run>]>,
    /// Not yet indexed. Never empty: the last is the one being filled.
    pub loose: Vec<Arc<Chunk>>,
}

impl Tail {
    pub fn new(first: Arc<Chunk>) -> Self {
        Self {
            runs: Arc::default(),
            loose: vec![first],
        }
    }

    pub fn after(&self) -> Revision {
        self.chunks_after(Revision(i64::MIN))
            .next()
            .expect("a chunk")
            .after
    }

    fn runs_after(&self, after: Revision) -> &[Arc<Run>] {
        &self.runs[self.runs.partition_point(|run| run.through <= after)..]
    }

    pub fn chunks_after(&self, after: Revision) -> impl Iterator<Item = &Arc<Chunk>> {
        let runs = self.runs_after(after).iter();
        runs.flat_map(move |run| chunks_after(&run.chunks, after))
            .chain(chunks_after(&self.loose, after))
    }

    pub fn changes_after(&self, after: Revision) -> impl Iterator<Item = &Change> {
        self.chunks_after(after)
            .flat_map(move |chunk| chunk.changes_after(after))
    }

    /// The weight appended up to `revision`, to within a chunk.
    pub fn weight_through(&self, revision: Revision) -> u64 {
        self.chunks_after(revision)
            .next()
            .expect("a chunk")
            .weight_before
    }

    /// The weight that deletions later than `after` took over from the live keys, to within a chunk.
    pub fn inherited_after(&self, after: Revision) -> u64 {
        let inherited = |chunk: &Arc<Chunk>| chunk.inherited.load(Ordering::Relaxed);
        self.chunks_after(after).map(inherited).sum()
    }

    /// The first chunk boundary by which `weight` had been appended.
    pub fn revision_at_weight(&self, weight: u64) -> Option<Revision> {
        let mut chunks = self.chunks_after(self.after());
        Some(chunks.find(|chunk| chunk.weight_before >= weight)?.after)
    }

    pub fn read(&self, pager: &mut Pager) {
        for run in self.runs_after(pager.after()) {
            if !pager.reach(run.chunks[0].after.next()) {
                return;
            }
            run.read(pager);
        }
        let after = pager.after().max(self.loose[0].after);
        if self.is_slow_to_scan(after) && !(pager.reach(after.next()) && pager.may_take_long()) {
            return;
        }
        scan(&self.loose, pager);
    }

    /// Offers each key in `range` with its first change during `span`.
    pub fn find_first_changes(&self, range: &KeyRange, span: Gap, first: &mut FirstChanges) {
        for run in self.runs_after(span.after) {
            run.find_first_changes(range, span, first);
        }
        let mut loose = Vec::from_iter(self.loose_changes(range, span));
        loose.sort_by_key(|change| change.record.key());
        for change in loose {
            first.offer(change.record.key(), || Replaced::Known(change.prev.clone()));
        }
    }

    /// How many keys `range` gained during `span`.
    pub fn growth(&self, range: &KeyRange, span: Gap) -> i64 {
        let indexed = self
            .runs_after(span.after)
            .iter()
            .map(|run| run.growth(range, span));
        let loose = self
            .loose_changes(range, span)
            .map(|change| i64::from(change.growth()));
        indexed.chain(loose).sum()
    }

    fn loose_changes(&self, range: &KeyRange, span: Gap) -> impl Iterator<Item = &Change> {
        (chunks_after(&self.loose, span.after).iter())
            .filter(|chunk| chunk.vast.get().is_none_or(|vast| vast.may_touch(range)))
            .flat_map(move |chunk| chunk.changes_after(span.after))
            .take_while(move |change| revision(change) <= span.through)
            .filter(|change| range.contains(change.record.key()))
    }

    /// Leaves out vast revisions, which most ranges skip.
    fn is_slow_to_scan(&self, after: Revision) -> bool {
        let mut changes = 0;
        let chunks = chunks_after(&self.loose, after).iter();
        chunks
            .filter(|chunk| chunk.vast_revision().is_none())
            .any(|chunk| {
                changes += chunk.changes_after(after).len();
                changes > HURRIED_SCAN
            })
    }

    /// The runs after one more step of indexing, and how many loose chunks they take in. `None`
    /// if there is nothing to index. No run grows much past `max_weight`.
    pub fn index_step(&self, max_weight: u64) -> Option<(Arc<[Arc<Run>]>, usize)> {
        let limit = self.loose[0].weight_before + max_weight;
        let full = &self.loose[..self.loose.len() - 1];
        let taken = full.partition_point(|chunk| chunk.weight_before <= limit);
        if taken == 0 {
            return None;
        }
        let mut runs = self.runs.to_vec();
        runs.push(Arc::new(Run::new(&self.loose[..=taken])));
        while let Some(start) = worth_merging(&runs, max_weight) {
            let merged = Run::merge(&runs[start..]);
            runs.truncate(start);
            runs.push(Arc::new(merged));
        }
        Some((runs.into(), taken))
    }

    /// The weight at the end of the newest run that is heavier than `usual`, and ends by `weight`.
    pub fn end_of_outsize(&self, usual: u64, weight: u64) -> Option<u64> {
        let outsize = self.runs.iter().rev().filter(|run| run.weight > usual);
        (outsize.map(|run| run.chunks[0].weight_before + run.weight)).find(|&end| end <= weight)
    }

    /// How many of the oldest runs end by `revision` and by `weight`.
    pub fn runs_ending_by(&self, revision: Revision, weight: u64) -> usize {
        self.runs.partition_point(|run| {
            run.through <= revision && run.chunks[0].weight_before + run.weight <= weight
        })
    }
}

/// Where the longest suffix starts that fits `max_weight` and outweighs its first run
/// [`MERGE_WIDTH`] times. Merging those keeps the sizes falling geometrically.
fn worth_merging(runs: &[Arc<Run>], max_weight: u64) -> Option<usize> {
    let (mut len, mut weight, mut start) = (0, 0, None);
    for (number, run) in runs.iter().enumerate().rev() {
        len += run.len;
        weight += run.weight;
        if weight > max_weight {
            break;
        }
        if number + 1 < runs.len() && len >= run.len * MERGE_WIDTH {
            start = Some(number);
        }
    }
    start
}
