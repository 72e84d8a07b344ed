//! Sealing while values are still being loaded.
//!
//! A checkpoint needs history sealed, and a segment holds the values that its changes replaced.
//! Waiting for those would let replay grow for the whole load. So a segment may *borrow* them: it
//! holds their stubs, and the values stay in the runs where the load would have found them.
//!
//! | While a segment borrows | |
//! |---|---|
//! | No run is removed | [`History::borrows`] |
//! | A reader that wants such a value reads its block | [`Values::fill`](crate::Values::fill) |
//! | Once the load ends, the segment is written again, whole | [`History::repay`] |
//! | A value that no run has intact costs its own revision, which peers then supply | The same |
//! | One that cannot be read is first tried again for minutes | The same |

use std::{collections::BTreeMap, time::Duration};

use tidewater_state::{Change, Record};
use tidewater_wire::Revision;

use super::{
    History, HistoryError,
    page::{cold_prev, revision},
    remains::Stretch,
    segment::Segment,
};
use crate::{Io, Patience, error::Result, files::Pace};

/// Borrowed values that are kept in memory as the loader brings them, so as not to be read twice.
const KEPT_BYTES: usize = 256 << 20;
/// One step reads about a megabyte.
const BLOCKS_PER_STEP: usize = 16;

/// The stubs that this process has sealed, which it shares with the loader.
#[derive(Default)]
pub(super) struct Kept {
    /// By the segment's serial.
    stubs: BTreeMap<u64, Vec<Record>>,
    bytes: usize,
}

/// A segment that is being made whole.
pub(super) struct Repayment {
    segment: Segment,
    changes: Vec<Change>,
    /// In key order, and how many have been looked for.
    stubs: Vec<Record>,
    tried: usize,
    /// When a read last failed, since the first of them was looked for.
    failed_at: Option<Duration>,
    patience: Patience,
}

impl Kept {
    pub fn add(&mut self, segment: &Segment, stubs: Vec<Record>) {
        let fits = |stub: &Record| {
            self.bytes += stub.wire_len();
            self.bytes <= KEPT_BYTES
        };
        let stubs = stubs.into_iter().take_while(fits).collect();
        self.stubs.insert(segment.serial, stubs);
    }
}

fn in_key_order(stubs: impl Iterator<Item = Record>) -> Vec<Record> {
    let mut stubs: Vec<_> = stubs.collect();
    stubs.sort_unstable_by(|a, b| a.key().cmp(b.key()));
    stubs
}

impl History {
    /// Whether any run may hold a value that history needs. Ask after looking at what the loader
    /// reads: this waits for a seal that began while it read more.
    pub fn borrows(&self) -> bool {
        let _no_seal_meanwhile = self.upkeep.lock();
        let condemned = self.condemned.lock();
        let mut to_salvage = condemned.iter().filter(|file| !file.is_salvaged);
        to_salvage.any(|file| file.segment.borrows && self.is_needed(&file.segment))
            || self.oldest_borrower().is_some()
    }

    /// The newest retained revision in memory whose previous value is not loaded. Once a load has
    /// ended, it never will be.
    pub fn newest_without_previous(&self) -> Option<Revision> {
        let tail = &self.view.load().tail;
        let retained = tail.changes_after(tail.after().max(self.retained().after));
        (retained
            .filter(|change| cold_prev(change).is_some())
            .map(revision))
        .last()
    }

    fn oldest_borrower(&self) -> Option<Segment> {
        let view = self.view.load();
        view.segments.iter().find(|it| it.borrows).copied()
    }

    /// Does a step towards making every segment whole, and returns whether there may be another.
    /// Call it from one thread, while nothing is loading. An error loses nothing.
    pub fn repay(&self) -> Result<bool> {
        let mut repayment = self.repayment.lock();
        let Some(segment) = self.oldest_borrower() else {
            (*repayment, *self.kept.lock()) = (None, Kept::default());
            self.values.close_lenders();
            return Ok(false);
        };
        let _io = Io::Loading.enter();
        let now = self.timeline.lock().age_of(Duration::ZERO);
        match repayment.as_mut().filter(|it| it.segment == segment) {
            None => *repayment = self.begin_repayment(segment)?,
            Some(it) if it.tried == 0 && !it.patience.is_due(now) => return Ok(false),
            Some(it) if it.tried < it.stubs.len() => {
                for _ in 0..BLOCKS_PER_STEP {
                    let rest = &it.stubs[it.tried..];
                    let Some(next) = rest.iter().position(Record::is_cold) else {
                        it.tried = it.stubs.len();
                        break;
                    };
                    if self.values.fill_first_from_runs(&rest[next..])? {
                        it.failed_at = Some(now);
                    }
                    it.tried += next + 1;
                }
            }
            Some(it) => {
                if let Some(failed_at) = it.failed_at.take()
                    && it.patience.endures(failed_at, self.options.read_patience())
                {
                    it.tried = 0;
                    return Ok(false);
                }
                self.rewrite(segment, &it.changes)?;
                *repayment = None;
            }
        }
        Ok(true)
    }

    fn begin_repayment(&self, segment: Segment) -> Result<Option<Repayment>> {
        let mut changes = Vec::new();
        if let Err(error) = self.read_whole(&segment, &mut changes) {
            let _upkeep = self.upkeep.lock();
            // It may have been compacted meanwhile.
            if self.view.load().segments.contains(&segment)
                && let HistoryError::Io(error) = self.handle_failure(segment, error)
            {
                return Err(error);
            }
            return Ok(None);
        }
        let stubs = in_key_order(changes.iter().filter_map(cold_prev).cloned());
        let kept = self.kept.lock().stubs.remove(&segment.serial);
        let loaded = in_key_order(kept.into_iter().flatten().filter(|it| !it.is_cold()));
        Record::fill_all(&stubs, loaded.iter().map(Record::wire));
        Ok(Some(Repayment {
            segment,
            changes,
            stubs,
            tried: 0,
            failed_at: None,
            patience: Patience::default(),
        }))
    }

    fn rewrite(&self, segment: Segment, changes: &[Change]) -> Result<()> {
        let (upkeep, _io) = (&mut self.upkeep.lock(), Io::Sealing.enter());
        if !self.view.load().segments.contains(&segment) {
            return Ok(());
        }
        let (span, sealed_at) = (segment.span(), Some(segment.sealed_at));
        if changes.iter().all(|change| cold_prev(change).is_none()) {
            let changes: Vec<_> = changes.iter().collect();
            return self.add_segment(upkeep, span, sealed_at, &changes, &[segment], Pace::Gentle);
        }
        tracing::warn!("some previous values are lost, so their revisions become gaps in history");
        self.condemn(&[segment], None);
        let left = [Stretch::without_stubs(span, changes)];
        self.keep_intact(upkeep, segment, &left, true)
    }
}
