//! Fills gaps from a peer, by revision range.
//!
//! ```text
//! for gap in history.gaps() {
//!     let mut backfill = history.backfill_of(gap);
//!     while let Some(gap) = backfill.wanted() {
//!         backfill.receive(&history, &peer.export_from(gap, backfill.taken(), &mut bookmark, max_bytes)?)?;
//!     }
//! }
//! ```
//!
//! A long revision travels in parts, so that its sender never holds more than one of them.
//!
//! One backfill takes the newest part of its span: clients are likeliest to want those revisions,
//! and compaction is least likely to take them meanwhile.

use std::time::Duration;

use bytes::Bytes;
use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

use super::{
    Gap, History, HistoryError, Long, Page, Query, Upkeep,
    page::{cold_prev, memory_bytes, revision},
    read::Failure,
    segment::{self, SegmentReader},
    tail,
};
use crate::{
    codec::{self, Decoder, Encode, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::Pace,
};

const FORMAT: Format = Format {
    magic: *b"tidewater-hx",
    version: 1,
};
/// The same, but the last revision goes on in the next answer.
const UNFINISHED: Format = Format {
    magic: *b"tidewater-hu",
    version: 1,
};
const SOURCE: &str = "history from a peer";
/// What a revision is taken to weigh, to make one backfill about one segment.
const TYPICAL_REVISION_WEIGHT: u64 = 512;

/// Collects a peer's pages for part of a gap, and writes them a segment at a time. Dropping it
/// loses only what it has not written, which is still a gap.
pub struct Backfill {
    /// Received and not yet written.
    received: Gap,
    through: Revision,
    changes: Vec<Change>,
    /// The first changes of the next revision.
    unfinished: Vec<Change>,
    weight: u64,
    /// Of the last revision received, on history's clock.
    committed_by: Duration,
}

/// Where an export left off. In a long revision, that spares the next one a search.
#[derive(Clone, Copy, Default)]
pub struct Bookmark {
    revision: Revision,
    taken: usize,
    /// The serial of a segment, and an offset in it.
    place: Option<(u64, u64)>,
}

impl Bookmark {
    fn after(revision: Revision) -> Self {
        Self {
            revision: revision.next(),
            ..Self::default()
        }
    }

    /// The last revision that was exported whole, and how many changes of the next were too.
    pub fn position(&self) -> (Revision, usize) {
        (self.revision.previous(), self.taken)
    }
}

impl Backfill {
    /// What to ask a peer for next, or `None` when this part is done.
    pub fn wanted(&self) -> Option<Gap> {
        let (after, through) = (self.received.through, self.through);
        (after < through).then_some(Gap { after, through })
    }

    /// How many changes of the first revision that is wanted have come already.
    pub fn taken(&self) -> usize {
        self.unfinished.len()
    }

    /// Takes what an export returned for [`wanted`](Self::wanted). It must be of the same peer as
    /// the parts before it. After an error, drop this and start another.
    pub fn receive(&mut self, history: &History, exported: &[u8]) -> Result<()> {
        let is_unfinished = exported.starts_with(&UNFINISHED.magic);
        let format = if is_unfinished { UNFINISHED } else { FORMAT };
        let block = codec::open_block(format.check(SOURCE, exported)?, is_unfinished.into());
        let (span, age, changes) = block
            .and_then(decode)
            .filter(|(span, ..)| span.after == self.received.through)
            .filter(|(span, _, changes)| span.through <= self.through && fits(*span, changes))
            .filter(|(span, ..)| {
                let is_part = is_unfinished || self.taken() > 0;
                !is_part || span.through == span.after.next()
            })
            .ok_or_else(|| StorageError::damaged(SOURCE, "it is not what was asked for"))?;
        self.unfinished.extend(changes);
        if is_unfinished {
            return Ok(());
        }
        let changes = std::mem::take(&mut self.unfinished);
        self.weight += changes.iter().map(tail::weight).sum::<u64>();
        self.changes.extend(changes);
        self.received.through = span.through;
        self.committed_by = history.timeline.lock().date(age);
        if self.wanted().is_none() || self.weight >= history.options.segment_bytes {
            self.keep(history)?;
        }
        Ok(())
    }

    /// Writes what has been received.
    pub fn keep(&mut self, history: &History) -> Result<()> {
        let upkeep = &mut history.upkeep.lock();
        history.fill(
            upkeep,
            self.received,
            Some(self.committed_by),
            &self.changes,
        )?;
        self.received.after = self.received.through;
        self.changes.clear();
        self.weight = 0;
        Ok(())
    }
}

impl History {
    /// Starts on the newest part of the newest gap, if there is one.
    pub fn backfill(&self) -> Option<Backfill> {
        Some(self.backfill_of(self.gaps().pop()?))
    }

    /// Starts on the newest part of these revisions.
    pub fn backfill_of(&self, gap: Gap) -> Backfill {
        let revisions = self.options.segment_bytes.div_ceil(TYPICAL_REVISION_WEIGHT);
        let after = gap.after.max(Revision(gap.through.0 - revisions as i64));
        let through = after;
        Backfill {
            received: Gap { after, through },
            through: gap.through,
            changes: Vec::new(),
            unfinished: Vec::new(),
            weight: 0,
            committed_by: Duration::ZERO,
        }
    }

    /// Encodes about `max_bytes` of changes from the start of `gap`, for a peer's [`Backfill`] that
    /// has [`taken`](Backfill::taken) so many changes. A long revision goes in parts.
    pub fn export_from(
        &self,
        gap: Gap,
        taken: usize,
        bookmark: &mut Bookmark,
        max_bytes: usize,
    ) -> Result<Vec<u8>, HistoryError> {
        let long = Long::from_bytes(max_bytes);
        if taken == 0
            && let Some(page) = self.whole_revisions(gap, max_bytes, long)?
        {
            *bookmark = Bookmark::after(page.through);
            return Ok(self.encode(gap.after, &page, false));
        }
        let revision = gap.after.next();
        if (bookmark.revision, bookmark.taken) != (revision, taken) {
            let place = None;
            *bookmark = Bookmark {
                revision,
                taken,
                place,
            };
        }
        let (changes, next) = self.part_of_revision(*bookmark, max_bytes)?;
        let stubs = changes.iter().filter_map(cold_prev);
        if !self.values.fill_all(stubs).map_err(HistoryError::Io)? {
            return Err(self.explain_absence(gap.after));
        }
        *bookmark = next.unwrap_or(Bookmark::after(revision));
        let through = revision;
        Ok(self.encode(gap.after, &Page { changes, through }, next.is_some()))
    }

    /// `None` if the first is `long`.
    fn whole_revisions(
        &self,
        gap: Gap,
        max_bytes: usize,
        long: Long,
    ) -> Result<Option<Page>, HistoryError> {
        let query = Query {
            range: KeyRange::From(Bytes::new()),
            after: gap.after,
            through: gap.through,
            max_bytes,
            want_prev: true,
        };
        if gap.after >= gap.through.min(self.head()) {
            return Err(HistoryError::Missing);
        }
        Ok(Some(self.read_until(&query, long)?).filter(|page| page.through > gap.after))
    }

    /// About `max_bytes` of changes from `start` on, and where the revision goes on if it does.
    fn part_of_revision(
        &self,
        start: Bookmark,
        max_bytes: usize,
    ) -> Result<(Vec<Change>, Option<Bookmark>), HistoryError> {
        let after = start.revision.previous();
        self.with_view(|view, head| {
            let (mut changes, mut bytes) = (Vec::new(), 0);
            let mut take = |change: Change| {
                bytes += memory_bytes(&change);
                changes.push(change);
                bytes < max_bytes
            };
            let (goes_on, place) = if after >= view.tail.after() && after < head {
                let later = view.tail.changes_after(after).skip(start.taken);
                let mut rest = later.take_while(|change| revision(change) == start.revision);
                let is_full = !rest.all(|change| take(change.clone()));
                (is_full && rest.next().is_some(), None)
            } else {
                let segment = segment::segments_after(&view.segments, after).first();
                let segment = segment.filter(|segment| segment.after <= after);
                let segment = segment.ok_or(Failure::Absent(after))?;
                let place = start.place.filter(|place| place.0 == segment.serial);
                let resumed = (start.taken, place.map(|place| place.1));
                let next = SegmentReader::of_all(&self.shelf, segment)
                    .read_revision(start.revision, resumed, take)
                    .map_err(|error| (*segment, error))?;
                (next.is_some(), next.map(|offset| (segment.serial, offset)))
            };
            let taken = start.taken + changes.len();
            Ok((
                changes,
                goes_on.then_some(Bookmark {
                    taken,
                    place,
                    ..start
                }),
            ))
        })
    }

    fn encode(&self, after: Revision, page: &Page, is_unfinished: bool) -> Vec<u8> {
        let view = self.view.load();
        // Each node has its own clock, so an age travels rather than a time.
        let age = match segment::segments_after(&view.segments, page.through.previous()) {
            [segment, ..] => self.timeline.lock().age_of(segment.sealed_at),
            [] => Duration::ZERO,
        };
        let mut out = if is_unfinished { UNFINISHED } else { FORMAT }.preamble();
        out.varint(after.0.cast_unsigned());
        out.varint(page.through.0.cast_unsigned());
        out.varint(age.as_secs());
        for Change { record, prev } in &page.changes {
            out.sized(record.wire());
            out.sized(prev.as_ref().map_or(&[], Record::wire));
        }
        codec::close_block(&mut out, PREAMBLE_BYTES, is_unfinished.into());
        out
    }

    /// Durably adds all the changes in `span`, for an import or a restore. There may be none: a
    /// restore that jumps to a revision must say so here, or that revision would be a gap that no
    /// peer can fill. Whatever is on disk already is left as it is.
    ///
    /// # Panics
    /// If the changes are out of order or outside `span`.
    pub fn insert(&self, span: Gap, changes: &[Change]) -> Result<()> {
        assert!(
            span.after >= span.through || fits(span, changes),
            "changes outside {span:?}"
        );
        self.fill(&mut self.upkeep.lock(), span, None, changes)
    }

    pub(super) fn fill(
        &self,
        upkeep: &mut Upkeep,
        span: Gap,
        sealed_at: Option<Duration>,
        changes: &[Change],
    ) -> Result<()> {
        for gap in segment::uncovered(&self.view.load_full().segments, span) {
            let is_inside =
                |change: &&Change| (gap.after.next()..=gap.through).contains(&revision(change));
            let changes: Vec<_> = changes.iter().filter(is_inside).collect();
            self.add_segment(upkeep, gap, sealed_at, &changes, &[], Pace::Steady)?;
        }
        Ok(())
    }
}

fn decode(block: &[u8]) -> Option<(Gap, Duration, Vec<Change>)> {
    let mut input = Decoder(block);
    let span = Gap {
        after: Revision(input.varint()?.cast_signed()),
        through: Revision(input.varint()?.cast_signed()),
    };
    let age = Duration::from_secs(input.varint()?);
    let mut changes = Vec::new();
    while !input.is_empty() {
        let record = Record::from_wire(input.sized()?).ok()?;
        let prev = match input.sized()? {
            [] => None,
            wire => Some(Record::from_wire(wire).ok()?),
        };
        changes.push(Change { record, prev });
    }
    Some((span, age, changes))
}

fn fits(span: Gap, changes: &[Change]) -> bool {
    let revisions = changes.iter().map(revision);
    let bounded = [span.after.next()].into_iter().chain(revisions);
    bounded.chain([span.through]).is_sorted()
}
