//! Fills gaps from a peer, by revision range.
//!
//! ```text
//! for gap in history.gaps() {
//!     let mut backfill = history.backfill_of(gap);
//!     while let Some(gap) = backfill.wanted() {
//!         backfill.receive(&history, &peer.export(gap, max_bytes)?)?;
//!     }
//! }
//! ```
//!
//! One backfill takes the newest part of its span: clients are likeliest to want those revisions,
//! and compaction is least likely to take them meanwhile.

use std::time::Duration;

use bytes::Bytes;
use tidewater_state::{Change, Record};
use tidewater_wire::{KeyRange, Revision};

use super::{Gap, History, HistoryError, Query, Upkeep, page::revision, segment, tail};
use crate::{
    codec::{self, Decoder, Encode, Format, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::Pace,
};

const FORMAT: Format = Format {
    magic: *b"tidewater-hx",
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
    weight: u64,
    /// Of the last revision received, on history's clock.
    committed_by: Duration,
}

impl Backfill {
    /// What to ask a peer for next, or `None` when this part is done.
    pub fn wanted(&self) -> Option<Gap> {
        let (after, through) = (self.received.through, self.through);
        (after < through).then_some(Gap { after, through })
    }

    /// Takes what [`History::export`] returned for [`wanted`](Self::wanted). After an error, drop
    /// this and start another.
    pub fn receive(&mut self, history: &History, exported: &[u8]) -> Result<()> {
        let block = codec::open_block(FORMAT.check(SOURCE, exported)?, 0);
        let (span, age, changes) = block
            .and_then(decode)
            .filter(|(span, ..)| span.after == self.received.through)
            .filter(|(span, _, changes)| span.through <= self.through && fits(*span, changes))
            .ok_or_else(|| StorageError::damaged(SOURCE, "it is not what was asked for"))?;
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
            weight: 0,
            committed_by: Duration::ZERO,
        }
    }

    /// Encodes about `max_bytes` of changes from the start of `gap`, for a peer's [`Backfill`].
    pub fn export(&self, gap: Gap, max_bytes: usize) -> Result<Vec<u8>, HistoryError> {
        let page = self.read(&Query {
            range: KeyRange::From(Bytes::new()),
            after: gap.after,
            through: gap.through,
            max_bytes,
            want_prev: true,
        })?;
        if page.through == gap.after {
            return Err(HistoryError::Missing);
        }
        let view = self.view.load();
        // Each node has its own clock, so an age travels rather than a time.
        let age = match segment::segments_after(&view.segments, page.through.previous()) {
            [segment, ..] => self.timeline.lock().age_of(segment.sealed_at),
            [] => Duration::ZERO,
        };
        let mut out = FORMAT.preamble();
        out.varint(gap.after.0.cast_unsigned());
        out.varint(page.through.0.cast_unsigned());
        out.varint(age.as_secs());
        for Change { record, prev } in &page.changes {
            out.sized(record.wire());
            out.sized(prev.as_ref().map_or(&[], Record::wire));
        }
        codec::close_block(&mut out, PREAMBLE_BYTES, 0);
        Ok(out)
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
