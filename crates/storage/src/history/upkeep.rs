//! History's background work on files: seal, merge, unlink and scrub.
//!
//! The folder's listing is the only manifest. A segment appears by an atomic rename, and one that
//! replaces others has a higher serial, so every crash leaves a folder that can be read.
//!
//! | What is found | Remedy | Test in `tests/history` |
//! |---|---|---|
//! | A half-written or half-removed file | Removed | `a_crash_at_any_step_loses_nothing_sealed` |
//! | A merged segment beside its parts | The parts are removed | the same |
//! | Segments later than the checkpoint | Kept; replay does not seal them again. [Cut](super::cut) if the log may be old | the same |
//! | Revisions that no segment has | A gap, fetched from peers | `a_jump_leaves_a_gap_that_a_peer_fills` |
//! | A bad checksum, when read or scrubbed | What is intact is written again, and the rest is a gap | `damage_to_any_byte_is_never_served` |
//! | The same, in revisions that are still in memory | They are written again from there, and only then is the file removed | `a_damaged_segment_is_written_again_from_memory` |
//! | A read that fails | As for a bad checksum, but the rest is tried again for minutes before it counts as lost | `a_failed_read_costs_history_only_once_it_has_lasted` |
//! | A replaced file with revisions that no segment has | The same | `a_crash_during_salvage_loses_nothing_intact` |
//! | A newer format | Refused | `a_newer_format_is_refused` |

use std::{
    collections::{HashMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use bytes::Bytes;
use tidewater_state::Change;
use tidewater_wire::{KeyRange, Revision};

use super::{
    Gap, History, HistoryOptions, Query, View, floor,
    page::{Pager, cold_prev, revision},
    remains::Stretch,
    segment::{self, Segment, SegmentReader, Segments, Shelf},
};
use crate::{
    Io, Patience,
    error::{Result, StorageError},
    files::{self, Pace},
};

/// Checkpoints seal whatever there is. Up to this many small neighbours are merged into one.
const MERGE_WIDTH: usize = 8;
/// After a failure, most likely a full disk, nothing is written for this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Segments that fill this fast mean a flood, in which sealing sets the pace of writes.
const FLOOD_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Upkeep {
    pub next_serial: u64,
    /// Whether the sizes of the segments found at the start are known.
    is_measured: bool,
    /// Compactions whose grace is running: when each was seen, and its floor.
    in_grace: VecDeque<(Duration, Revision)>,
    /// Changes up to here may go.
    released: Revision,
    failed_at: Option<Duration>,
    /// When a segment last became due.
    filled_at: Option<Duration>,
    /// When a segment was last scrubbed, and where it ended.
    scrubbed: Option<(Duration, Revision)>,
    /// See [`History::seal_before_stop`].
    pub is_stopping: bool,
}

/// A file that is not read.
pub(super) struct Condemned {
    pub segment: Segment,
    /// Whether all that is intact in it has been copied, or was never needed.
    pub is_salvaged: bool,
    /// What it has of the revisions that could not be copied.
    pub remains: Vec<Stretch>,
    patience: Patience,
}

impl From<Segment> for Condemned {
    fn from(segment: Segment) -> Self {
        Self {
            segment,
            is_salvaged: false,
            remains: Vec::new(),
            patience: Patience::default(),
        }
    }
}

impl HistoryOptions {
    /// How long reads must fail before what they ask for is given up: five minutes by default.
    pub fn read_patience(&self) -> Duration {
        self.scrub_interval.saturating_mul(5)
    }
}

impl Upkeep {
    /// Also returns the segments to read, and those that newer ones have replaced.
    pub fn open(shelf: &Shelf) -> Result<(Self, Segments, Vec<Condemned>)> {
        let names = files::tidy_and_list(&*shelf.disk)?;
        let mut found: Vec<_> = names.iter().filter_map(|n| Segment::from_name(n)).collect();
        found.sort_by_key(|segment| std::cmp::Reverse(segment.serial));
        // A newer build would have written the newest file. Damage waits for a reader or a scrub.
        if let Some(newest) = found.first()
            && let Err(error @ StorageError::NewerFormat { .. }) =
                SegmentReader::new(shelf, newest).check_format()
        {
            return Err(error);
        }
        let upkeep = Self {
            next_serial: found.first().map_or(1, |newest| newest.serial + 1),
            is_measured: false,
            in_grace: VecDeque::new(),
            released: Revision(0),
            failed_at: None,
            filled_at: None,
            scrubbed: None,
            is_stopping: false,
        };
        let (mut segments, mut replaced) = (Vec::new(), Vec::new());
        for segment in found {
            if segment::uncovered(&segments, segment.span()) == [segment.span()] {
                insert_in_order(&mut segments, segment);
            } else {
                replaced.push(segment.into());
            }
        }
        Ok((upkeep, segments.into(), replaced))
    }
}

fn insert_in_order(segments: &mut Vec<Segment>, segment: Segment) {
    let at = segments.partition_point(|other| other.after < segment.after);
    segments.insert(at, segment);
}

/// Neighbours are merged once there is no room, in number or in size, for another like them. No
/// part is most of a merge, so a change is rewritten only a few times.
fn is_worth_merging(parts: &[Segment], limit: u64) -> bool {
    let total: u64 = parts.iter().map(|part| part.bytes).sum();
    let is_full = parts.len() == MERGE_WIDTH || total + total / parts.len() as u64 > limit;
    total <= limit
        && !parts.iter().any(|part| part.borrows)
        && is_full
        && parts.iter().all(|part| part.bytes * 5 <= total * 3)
        && parts.array_windows().all(|[a, b]| a.through == b.after)
}

fn has_passed(interval: Duration, since: Duration, now: Duration) -> bool {
    now.saturating_sub(since) >= interval
}

impl History {
    /// Does whatever background work is due. Call it every 20 ms or so, from a thread that does
    /// nothing else slow. `now` is monotonic time, from any origin. An error loses nothing: the
    /// work is tried again a little later.
    pub fn maintain(&self, now: Duration) -> Result<()> {
        self.timeline.lock().record(now, self.head());
        if !self.is_tail_delegated.load(Relaxed) {
            self.free_retired();
            self.index(now);
        }
        self.shelf.read_around.expire(now);
        // Whoever has the lock is writing a segment, and indexing must not wait for that.
        let Some(mut upkeep) = self.upkeep.try_lock() else {
            return Ok(());
        };
        if !upkeep.is_measured {
            self.measure_segments()?;
            upkeep.is_measured = true;
        }
        self.drop_compacted(&mut upkeep, now);
        self.remove_condemned()?;
        if (upkeep.failed_at).is_some_and(|at| !has_passed(RETRY_AFTER, at, now)) {
            return Ok(());
        }
        let result = self.maintain_files(&mut upkeep, now);
        upkeep.failed_at = result.is_err().then_some(now);
        result
    }

    /// Makes every change up to `through` durable, apart from gaps. A checkpoint at that revision
    /// must not be finished sooner, since replay will not bring those changes back.
    pub fn seal_through(&self, through: Revision) -> Result<()> {
        self.seal_at(Pace::Gentle, through)
    }

    /// The same, at the pace of a checkpoint that waits for it.
    pub fn seal_at(&self, pace: Pace, through: Revision) -> Result<()> {
        let (mut upkeep, _io) = (self.upkeep.lock(), Io::Sealing.enter());
        while self.seal_next(&mut upkeep, through, pace)? {}
        Ok(())
    }

    /// Has the background seal up to `through`, without waiting for a whole segment.
    pub fn seal_soon(&self, through: Revision) {
        self.promised.fetch_max(through.0, Relaxed);
    }

    /// Whether [`seal_through`](Self::seal_through) has nothing to write.
    pub fn is_sealed_through(&self, through: Revision) -> bool {
        let head = self.head();
        unsealed(&self.view.load(), through.min(head)).is_none()
    }

    /// With cold inodes each size can cost a read, which a start should not wait for.
    fn measure_segments(&self) -> Result<()> {
        let mut sizes = HashMap::new();
        for segment in self.view.load_full().segments.iter() {
            match self
                .shelf
                .disk
                .open(&segment.name())
                .and_then(|file| file.size())
            {
                Ok(bytes) => _ = sizes.insert(segment.serial, bytes),
                Err(error) => {
                    if let super::HistoryError::Io(error) = self.handle_failure(*segment, error) {
                        return Err(error);
                    }
                }
            }
        }
        let measured = |segment: &Segment| Segment {
            bytes: sizes.get(&segment.serial).copied().unwrap_or(segment.bytes),
            ..*segment
        };
        self.update(|view| view.segments = view.segments.iter().map(measured).collect());
        Ok(())
    }

    fn maintain_files(&self, upkeep: &mut Upkeep, now: Duration) -> Result<()> {
        // Merges and scrubs are short, and hold up the next seal, so they share its class.
        let _io = Io::Sealing.enter();
        if self.unsealed_weight() >= self.options.segment_bytes {
            let pace = match upkeep.filled_at.replace(now) {
                Some(last) if !has_passed(FLOOD_INTERVAL, last, now) => Pace::Hurried,
                _ => Pace::Gentle,
            };
            self.seal_next(upkeep, Revision::MAX, pace)?;
        } else if let Some(Gap { through, .. }) = self.overdue() {
            self.seal_next(upkeep, through, Pace::Gentle)?;
        } else if !self.seal_next(upkeep, Revision(self.promised.load(Relaxed)), Pace::Steady)? {
            self.scrub(upkeep, now);
        }
        self.salvage(upkeep, now)?;
        // A merge takes a second of a core and of the disk, which a node that has just started needs.
        if self.unsealed_weight() < self.options.segment_bytes && !self.values.is_loading() {
            self.merge_small_segments(upkeep)?;
        }
        Ok(())
    }

    pub(super) fn unsealed_weight(&self) -> u64 {
        let (head, view) = (self.head(), self.view.load());
        unsealed(&view, head).map_or(0, |span| {
            let sealed_weight = view.tail.weight_through(span.after);
            self.appended_weight().saturating_sub(sealed_weight)
        })
    }

    pub(super) fn unsealed_deletions(&self) -> u64 {
        let (head, view) = (self.head(), self.view.load());
        unsealed(&view, head).map_or(0, |span| view.tail.inherited_after(span.after))
    }

    /// Writes the oldest unsealed changes up to `through`. False if there are none.
    fn seal_next(&self, upkeep: &mut Upkeep, through: Revision, pace: Pace) -> Result<bool> {
        if self.seal_pair(upkeep, through, pace)? {
            return Ok(true);
        }
        let (head, view) = (self.head(), self.view.load_full());
        let Some(span) = self.next_to_seal(&view, through.min(head)) else {
            return Ok(false);
        };
        let is_loading = self.values.is_loading();
        let changes: Vec<_> = changes_in(&view, span).collect();
        if !is_loading && let Some(last) = changes.iter().rfind(|it| cold_prev(it).is_some()) {
            // The loader has given these values up, so their revisions become a gap.
            self.skip_through(revision(last));
            return Ok(true);
        }
        self.add_segment(upkeep, span, None, &changes, &[], pace)?;
        Ok(true)
    }

    /// The oldest unsealed revisions up to `through`, as many as make a segment.
    pub(super) fn next_to_seal(&self, view: &View, through: Revision) -> Option<Gap> {
        Some(self.first_segment_of(view, unsealed(view, through)?))
    }

    /// The start of a span of the tail, as many revisions as make a segment.
    pub(super) fn first_segment_of(&self, view: &View, mut span: Gap) -> Gap {
        let enough = view.tail.weight_through(span.after) + self.options.segment_bytes;
        if let Some(full_at) = view.tail.revision_at_weight(enough) {
            span.through = span.through.min(full_at);
        }
        span
    }

    /// Writes a segment and publishes it, in place of `replaced`. It is dated now by default.
    pub(super) fn add_segment(
        &self,
        upkeep: &mut Upkeep,
        span: Gap,
        sealed_at: Option<Duration>,
        changes: &[&Change],
        replaced: &[Segment],
        usual_pace: Pace,
    ) -> Result<()> {
        let stubs: Vec<_> = changes
            .iter()
            .copied()
            .filter_map(cold_prev)
            .cloned()
            .collect();
        let segment = Segment {
            borrows: !stubs.is_empty(),
            ..self.next_segment(upkeep, span, sealed_at)
        };
        self.require_room(upkeep, &segment, changes)?;
        upkeep.next_serial += 1;
        let segment = self.write_segment(segment, changes, usual_pace)?;
        if segment.borrows {
            self.kept.lock().add(&segment, stubs);
        }
        self.condemn(replaced, Some(segment));
        Ok(())
    }

    /// Describes the next file to be written. It is dated now by default.
    pub(super) fn next_segment(
        &self,
        upkeep: &Upkeep,
        span: Gap,
        sealed_at: Option<Duration>,
    ) -> Segment {
        Segment {
            after: span.after,
            through: span.through,
            sealed_at: sealed_at.unwrap_or_else(|| self.timeline.lock().date(Duration::ZERO)),
            serial: upkeep.next_serial,
            borrows: false,
            bytes: 0,
        }
    }

    /// Makes a segment durable, and does not publish it.
    pub(super) fn write_segment(
        &self,
        segment: Segment,
        changes: &[&Change],
        usual_pace: Pace,
    ) -> Result<Segment> {
        let pause = || {
            self.tend_tail();
            match self.backlog().is_growing_fast() {
                true => Pace::Hurried,
                false => usual_pace,
            }
        };
        segment::write_segment(&self.shelf.disk, segment, changes, &pause)
    }

    /// Stops reading these segments, and starts reading their replacement in the same step.
    pub(super) fn condemn(&self, segments: &[Segment], replacement: Option<Segment>) {
        let mut condemned = self.condemned.lock();
        // Two readers can find the same damage, and a file that is listed twice is never salvaged.
        let view = self.view.load_full();
        let newly = segments.iter().filter(|it| view.segments.contains(it));
        self.update(|view| {
            let mut kept = view.segments.to_vec();
            kept.retain(|segment| !segments.contains(segment));
            if let Some(segment) = replacement {
                insert_in_order(&mut kept, segment);
            }
            view.segments = kept.into();
        });
        condemned.extend(newly.copied().map(Condemned::from));
    }

    fn drop_compacted(&self, upkeep: &mut Upkeep, now: Duration) {
        let newest = upkeep
            .in_grace
            .back()
            .map_or(upkeep.released, |last| last.1);
        let floor = floor(self.oldest());
        if floor > newest {
            upkeep.in_grace.push_back((now, floor));
        }
        let is_urgent = !upkeep.in_grace.is_empty() && self.is_tight();
        let may_go = self.grace_rule();
        let is_over = |&mut (since, floor): &mut (Duration, Revision)| {
            is_urgent || may_go(floor, now.saturating_sub(since))
        };
        while let Some((_, floor)) = upkeep.in_grace.pop_front_if(is_over) {
            upkeep.released = floor;
            self.skip_through(floor);
        }
        let view = self.view.load();
        let compacted = view
            .segments
            .partition_point(|segment| segment.through <= upkeep.released);
        if compacted > 0 {
            self.condemn(&view.segments[..compacted], None);
        }
    }

    /// Copies what is intact in one damaged file, so that it is served again, to peers too.
    fn salvage(&self, upkeep: &mut Upkeep, now: Duration) -> Result<()> {
        let is_due = |file: &&Condemned| {
            !file.is_salvaged && file.patience.is_due(now) && self.is_needed(&file.segment)
        };
        let Some(segment) = self.condemned.lock().iter().find(is_due).map(|f| f.segment) else {
            return Ok(());
        };
        let (left, may_pass) = match SegmentReader::of_all(&self.shelf, &segment).salvage() {
            Ok(found) => found,
            Err(error) => {
                tracing::debug!(%error, "cannot salvage a history segment yet");
                return Ok(());
            }
        };
        let limit = self.options.read_patience();
        let endures =
            |file: &mut Condemned| file.segment == segment && file.patience.endures(now, limit);
        let is_final = !(may_pass && self.condemned.lock().iter_mut().any(endures));
        self.keep_intact(upkeep, segment, &left, is_final)
    }

    /// Writes what is left of a condemned segment. If that `is_final`, the rest is lost here.
    pub(super) fn keep_intact(
        &self,
        upkeep: &mut Upkeep,
        segment: Segment,
        left: &[Stretch],
        is_final: bool,
    ) -> Result<()> {
        for run in left.iter().flat_map(Stretch::intact) {
            self.fill(upkeep, run.span, Some(segment.sealed_at), &run.changes)?;
        }
        let broken = segment.span().within(&self.gaps());
        let parts = |span| left.iter().filter_map(move |stretch| stretch.part(span));
        let remains = broken.into_iter().flat_map(parts).collect();
        let mut condemned = self.condemned.lock();
        if let Some(file) = condemned.iter_mut().find(|file| file.segment == segment) {
            file.is_salvaged |= is_final;
            file.remains = remains;
        }
        Ok(())
    }

    pub(super) fn is_needed(&self, segment: &Segment) -> bool {
        self.gaps().iter().any(|gap| gap.overlaps(segment.span()))
    }

    /// Removes one file. A damaged one is kept until it has been replaced or compacted, since on
    /// a node without peers it is all that there is.
    fn remove_condemned(&self) -> Result<()> {
        let mut condemned = self.condemned.lock();
        let is_replaced = |Condemned { segment, .. }: &Condemned| {
            // A copy in memory is no replacement. The tail may drop it meanwhile, so gaps come second.
            (self.only_in_memory(&self.view.load(), segment.after, segment.through)).is_empty()
                && !self.is_needed(segment)
        };
        let Some(at) = condemned.iter().position(is_replaced) else {
            return Ok(());
        };
        let segment = condemned.remove(at).segment;
        drop(condemned);
        self.shelf.close(&segment);
        files::remove_gently(&*self.shelf.disk, &segment.name())
            .inspect_err(|_| self.condemned.lock().push(segment.into()))
    }

    /// Keeps the number of segments, and so of probes, in line with the size of history.
    fn merge_small_segments(&self, upkeep: &mut Upkeep) -> Result<()> {
        let view = self.view.load_full();
        let segments = segment::segments_after(&view.segments, floor(self.oldest()));
        let limit = self.options.segment_bytes / 2;
        let mut runs = (2..=MERGE_WIDTH)
            .rev()
            .flat_map(|width| segments.windows(width));
        let Some(parts) = runs.find(|parts| is_worth_merging(parts, limit)) else {
            return Ok(());
        };
        let mut changes = Vec::new();
        for part in parts {
            if let Err(error) = self.read_whole(part, &mut changes) {
                return match self.handle_failure(*part, error) {
                    super::HistoryError::Io(error) => Err(error),
                    _ => Ok(()),
                };
            }
        }
        let (first, last) = (parts[0], parts[parts.len() - 1]);
        let span = Gap {
            after: first.after,
            through: last.through,
        };
        let changes: Vec<_> = changes.iter().collect();
        self.add_segment(
            upkeep,
            span,
            Some(last.sealed_at),
            &changes,
            parts,
            Pace::Gentle,
        )
    }

    pub(super) fn read_whole(&self, segment: &Segment, changes: &mut Vec<Change>) -> Result<()> {
        let mut query = Query {
            range: KeyRange::From(Bytes::new()),
            after: segment.after,
            through: segment.through,
            max_bytes: usize::MAX,
            want_prev: true,
        };
        let reader = SegmentReader::of_all(&self.shelf, segment);
        while query.after < query.through {
            let mut pager = Pager::new(&query, segment.through);
            reader.read(&mut pager)?;
            let page = pager.finish();
            changes.extend(page.changes);
            query.after = page.through;
            self.tend_tail();
        }
        Ok(())
    }

    /// Finds damage while peers still have a good copy, rather than when a client needs it.
    fn scrub(&self, upkeep: &mut Upkeep, now: Duration) {
        let (since, after) = *upkeep.scrubbed.get_or_insert((now, Revision(0)));
        if !has_passed(self.options.scrub_interval, since, now) {
            return;
        }
        let view = self.view.load_full();
        let next = segment::segments_after(&view.segments, after).first();
        let next = next.or(view.segments.first());
        upkeep.scrubbed = Some((now, next.map_or(after, |segment| segment.through)));
        if let Some(segment) = next
            && let Err(error) = SegmentReader::of_all(&self.shelf, segment).verify()
        {
            self.handle_failure(*segment, error);
        }
    }
}

pub(super) fn changes_in(view: &View, span: Gap) -> impl Iterator<Item = &Change> {
    let changes = view.tail.changes_after(span.after);
    changes.take_while(move |change| revision(change) <= span.through)
}

/// The oldest revisions up to `through` that are in memory, and are yet to go to disk.
pub(super) fn unsealed(view: &View, through: Revision) -> Option<Gap> {
    let after = view.tail.after().max(view.skipped);
    let gaps = segment::uncovered(&view.segments, Gap { after, through });
    gaps.first().copied()
}
