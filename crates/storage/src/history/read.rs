//! The ways to read history: the feed, and pages of a range.

use tidewater_state::Change;
use tidewater_wire::{Code, Revision, Status, errors};

use super::{
    EMPTY_STORE, History, Long, Page, Query, View, floor,
    page::{Pager, cold_prev, revision},
    segment::{self, Segment, SegmentReader},
};
use crate::StorageError;

/// Why history could not be read. A failed read never looks like an empty one.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("history before revision {oldest} has been compacted")]
    Compacted { oldest: Revision },
    /// Wait, or ask another node.
    #[error("this node is still fetching that part of history from its peers")]
    Missing,
    /// The segment is a gap until it is salvaged: the next read says [`Missing`](Self::Missing).
    #[error(transparent)]
    Damaged(StorageError),
    #[error(transparent)]
    Io(StorageError),
}

impl From<HistoryError> for Status {
    fn from(error: HistoryError) -> Self {
        match error {
            HistoryError::Compacted { oldest } => errors::compacted(oldest),
            HistoryError::Missing | HistoryError::Damaged(_) | HistoryError::Io(_) => Self::new(
                Code::Unavailable,
                "this node cannot read that history now; try another",
            ),
        }
    }
}

/// More changes than most rounds bring.
const USUAL_FEED: usize = 128;

impl History {
    /// The change feed: lends `read` whole revisions later than `after`, up to the one that makes
    /// `max` changes or more, and the last revision covered. `None` if `after` has left memory,
    /// history has jumped past it, or the next revision is too large to hand out whole.
    ///
    /// Every shard reads every change and keeps few, and a clone would have their cores fight over
    /// its reference count.
    pub fn feed<T>(
        &self,
        after: Revision,
        max: usize,
        read: impl FnOnce(&[&Change], Revision) -> T,
    ) -> Option<T> {
        let head = self.head();
        if after >= head {
            return Some(read(&[], after));
        }
        let (after, view) = (after.max(EMPTY_STORE), self.view.load());
        if after < view.tail.after() {
            return None;
        }
        let (mut changes, mut reached) = (Vec::with_capacity(max.min(USUAL_FEED)), after);
        for chunk in view.tail.chunks_after(after) {
            match chunk.vast_revision() {
                Some(vast) if vast > head => break,
                Some(vast) if vast > after => {
                    return (reached > after).then(|| read(&changes, reached));
                }
                _ => {}
            }
            (chunk.changes_after(after).take(max)).for_each(|change| change.record.prefetch());
            for change in chunk.changes_after(after) {
                let next = revision(change);
                if next > head {
                    return Some(read(&changes, head));
                }
                if next > reached && changes.len() >= max.max(1) {
                    return Some(read(&changes, reached));
                }
                reached = next;
                changes.push(change);
            }
        }
        Some(read(&changes, head))
    }

    /// Like [`read`](Self::read), but `None` if it would need the disk, take long, or begin with a
    /// revision that is [long](Long::USUAL). It takes no lock.
    pub fn read_recent(&self, query: &Query) -> Option<Page> {
        self.read_recent_counting(query, &mut 0)
    }

    /// The same, and adds to `effort` about the number of changes that it looked at.
    pub fn read_recent_counting(&self, query: &Query, effort: &mut usize) -> Option<Page> {
        let mut pager = Pager::hurried(query, self.head());
        if query.after < pager.through() {
            let view = self.view.load();
            if query.after.max(EMPTY_STORE) < view.tail.after() || !self.covers(query) {
                return None;
            }
            view.tail.read(&mut pager);
            *effort += pager.effort();
            if pager.through() <= query.after {
                return None;
            }
        }
        Some(pager.finish()).filter(|page| !page.changes.iter().any(|it| cold_prev(it).is_some()))
    }

    /// Reads one page, blocking on the disk for a bounded amount of work. Compacted revisions are
    /// served for as long as they are still here.
    pub fn read(&self, query: &Query) -> Result<Page, HistoryError> {
        self.read_until(query, Long::NEVER)
    }

    /// The same, but the page ends before a revision that is `long`, and so may not advance.
    pub fn read_until(&self, query: &Query, long: Long) -> Result<Page, HistoryError> {
        let pager = self.read_with_stubs(|head| Pager::new(query, head).stopping_before(long))?;
        let mut page = pager.finish();
        let stubs = page.changes.iter().filter_map(cold_prev);
        self.values.fill_all(stubs).map_err(HistoryError::Io)?;
        // What comes before a damaged value need not wait for its repair.
        if let Some(cold) = page.changes.iter().find(|it| cold_prev(it).is_some()) {
            page.through = revision(cold).previous();
            (page.changes).retain(|change| revision(change) <= page.through);
            if page.through <= query.after {
                return Err(self.explain_absence(query.after));
            }
        }
        Ok(page)
    }

    /// The [memory](Page::memory_bytes) that [`read`](Self::read) would take. This takes none.
    pub fn measure(&self, query: &Query) -> Result<usize, HistoryError> {
        let pager = self.read_with_stubs(|head| Pager::new(query, head).measuring())?;
        Ok(pager.measured())
    }

    pub(super) fn explain_absence(&self, after: Revision) -> HistoryError {
        let oldest = self.oldest();
        match after < floor(oldest) {
            true => HistoryError::Compacted { oldest },
            false => HistoryError::Missing,
        }
    }

    /// Fills the pager that `begin` makes for the head.
    fn read_with_stubs<'a>(
        &self,
        begin: impl Fn(Revision) -> Pager<'a>,
    ) -> Result<Pager<'a>, HistoryError> {
        self.with_view(|view, head| {
            let mut pager = begin(head);
            let query = pager.query;
            let mut reached = query.after.max(EMPTY_STORE);
            if reached < pager.through() && !self.covers(query) {
                return Err(Failure::Absent(reached));
            }
            let in_memory = view.tail.after();
            for segment in segment::segments_after(&view.segments, reached) {
                if reached >= in_memory || segment.after > reached || !pager.reach(reached.next()) {
                    break;
                }
                // A segment may overlap the tail, and this reads it to its end.
                let reader = SegmentReader::new(&self.shelf, segment);
                reader.read(&mut pager).map_err(|error| (*segment, error))?;
                reached = segment.through;
            }
            if reached >= in_memory {
                pager.skip_through(reached);
                view.tail.read(&mut pager);
            } else if reached > query.after.max(EMPTY_STORE) {
                pager.stop_at(reached);
            } else if reached < pager.through() {
                return Err(Failure::Absent(reached));
            }
            Ok(pager)
        })
    }

    /// Runs `read` on the current view, and again if a segment was replaced under it.
    pub(super) fn with_view<T>(
        &self,
        read: impl Fn(&View, Revision) -> Result<T, Failure>,
    ) -> Result<T, HistoryError> {
        loop {
            let head = self.head();
            match read(&self.view.load_full(), head) {
                Ok(answer) => return Ok(answer),
                Err(Failure::Absent(after)) => return Err(self.explain_absence(after)),
                Err(Failure::Segment(segment, error)) => {
                    if self.view.load().segments.contains(&segment) {
                        return Err(self.handle_failure(segment, error));
                    }
                }
            }
        }
    }

    /// Turns a segment that cannot be read into a gap, unless the cause may pass by itself.
    pub(super) fn handle_failure(&self, segment: Segment, error: StorageError) -> HistoryError {
        if !is_loss(&error) {
            return HistoryError::Io(error);
        }
        tracing::error!(%error, "a history segment is damaged: keeping what is intact, and asking peers for the rest");
        self.condemn(&[segment], None);
        // Its revisions that are still in memory are no gap, and the next full segment may take days.
        self.seal_soon(segment.through);
        HistoryError::Damaged(error)
    }
}

/// Whether the bytes that a read asked for are gone for good.
pub(super) fn is_loss(error: &StorageError) -> bool {
    match error {
        StorageError::Damaged { .. } | StorageError::NotFound(_) => true,
        StorageError::Io(_, cause) => {
            rustix::io::Errno::from_io_error(cause) == Some(rustix::io::Errno::IO)
        }
        _ => false,
    }
}

pub(super) enum Failure {
    /// Nothing here has the revision after this one.
    Absent(Revision),
    Segment(Segment, StorageError),
}

impl From<(Segment, StorageError)> for Failure {
    fn from((segment, error): (Segment, StorageError)) -> Self {
        Self::Segment(segment, error)
    }
}
