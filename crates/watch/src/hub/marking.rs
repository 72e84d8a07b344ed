//! Reads the change feed, and marks the watches and streams that are owed something.

use smallvec::SmallVec;
use tidewater_state::{Change, Record};
use tidewater_storage::History;
use tidewater_wire::{KeyRange, Revision};

use super::{Hub, Position};
use crate::{WatchedRanges, groups::GroupId};

/// Changes matched in one call, so that a burst of them cannot keep the thread from its requests.
const FEED_SLICE: usize = 1024;
/// Changes matched before any is kept, so that the cache misses of their groups overlap.
const MATCH_BATCH: usize = 32;
/// Matches made in one call. Thousands of overlapping ranges, or one vast revision, could
/// otherwise hold the thread for seconds.
const MAX_MATCHES: usize = 100_000;

/// Why a stream is due, which decides how soon it is served. The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// A change to a key that hardly anyone else watches, such as the release that a lock's next waiter
    /// needs. These cost no more than the writes that cause them, and are not held back.
    Direct,
    /// A change to a single key that many watch and that cannot wait long: a key that is leased or
    /// deleted, as a lock's is, or the one that a whole fleet watches. Also any single key's reminder.
    Key,
    /// Any other change or reminder. These may wait for a renewal's answer.
    FanOut,
}

impl<T> Hub<T> {
    pub fn watched_ranges(&self) -> WatchedRanges {
        self.groups.index.clone()
    }

    /// Matches a slice of the changes that history has gained. Returns whether more are left.
    pub fn follow(&mut self, history: &History) -> bool {
        let newest = history.head();
        if newest <= self.head {
            return false;
        }
        if self.groups.is_empty() {
            self.head = newest;
            return false;
        }
        let matched = history.feed(self.head, FEED_SLICE, |changes, through| {
            (self.match_all(changes), through)
        });
        match matched {
            Some((true, through)) => self.head = through,
            Some((false, through)) => self.skip_to(newest.max(through)),
            // The feed has moved on, a snapshot has replaced it, or the next revision is vast.
            None => self.skip_to(newest),
        }
        self.head < newest
    }

    /// Returns false if it gave up at [`MAX_MATCHES`].
    fn match_all(&mut self, changes: &[&Change]) -> bool {
        let (mut groups, mut matches) = (Vec::new(), 0);
        let mut matched = SmallVec::<[_; 2 * MATCH_BATCH]>::new();
        for batch in changes.chunks(MATCH_BATCH) {
            let index = self.groups.index.lock();
            for &change in batch {
                index.matching(change.record.key(), &mut groups);
                matches += groups.len();
                if matches > MAX_MATCHES {
                    return false;
                }
                for group in groups.drain(..) {
                    self.groups.prefetch(group);
                    change.prev.iter().for_each(Record::prefetch);
                    matched.push((group, change));
                }
            }
            drop(index);
            (matched.iter()).for_each(|(group, _)| self.groups[*group].latest.prefetch_end());
            for (group, change) in matched.drain(..) {
                let record = &change.record;
                let may_be_lock = || record.is_tombstone() || record.lease().0 != 0;
                self.mark(group, record.mod_revision().previous(), may_be_lock);
                self.groups.keep(group, change);
            }
        }
        true
    }

    /// Moves the head without matching. Every cursor reads the stretch that was missed from
    /// history, in its own stream's turn, or learns that it is gone.
    fn skip_to(&mut self, head: Revision) {
        for group in self.groups.restart_at(head) {
            self.mark(group, self.head, || true);
        }
        self.head = head;
    }

    /// An upper bound on the streams that are due in `lane`.
    pub fn due_count(&self, lane: Lane) -> usize {
        self.due[lane as usize].len()
    }

    /// Takes the longest-waiting place in `lane`. Returns its stream's owner, who should now call
    /// [`Hub::fill`], unless that stream has been filled or closed in the meantime.
    pub fn take_due(&mut self, lane: Lane) -> Option<&T> {
        let id = self.due[lane as usize].pop_front()?;
        let stream = self.streams.get_mut(id.0)?;
        stream.due.take().map(|_| &stream.owner)
    }

    /// The owner of the stream that has `ahead` places before it in `lane`.
    pub fn peek_due(&self, lane: Lane, ahead: usize) -> Option<&T> {
        let id = self.due[lane as usize].get(ahead)?;
        Some(&self.streams.get(id.0)?.owner)
    }

    /// Queues the group's waiting watches, which have missed nothing up to `current_through`.
    fn mark(&mut self, id: GroupId, current_through: Revision, may_be_lock: impl Fn() -> bool) {
        let group = &self.groups[id];
        let lane = (self.groups.audiences).lane(&group.range, group.members, may_be_lock);
        let group = &mut self.groups[id];
        if group.waiting.len() == group.members {
            group.latest.forget_events();
        }
        let mut waiting = std::mem::take(&mut group.waiting);
        for slot in waiting.drain(..) {
            self.queue(slot, current_through, lane);
        }
        self.groups[id].waiting = waiting;
    }

    /// Marks the watches whose clients would resume from before `horizon`, which compaction is
    /// nearing. [`Hub::fill`] sends each a progress notice once it is current.
    pub fn remind_before(&mut self, horizon: Revision) {
        let horizon = horizon.min(self.head);
        if horizon <= self.horizon {
            return;
        }
        self.horizon = horizon;
        for slot in 0..self.watches.capacity() {
            if let Some(watch) = self.watches.get(slot)
                && watch.needs_reminder(horizon)
                && let Position::Waiting(index) = watch.position
            {
                self.queue_reminder(slot, index);
            }
        }
    }

    /// For the watch that waits at `index` in its group. No change can hurry it once it is queued, and
    /// the next change to a single key may be a lock's release.
    pub(super) fn queue_reminder(&mut self, slot: usize, index: usize) {
        let group = self.watches[slot].group;
        let lane = match self.groups[group].range {
            KeyRange::Key(_) => Lane::Key,
            _ => Lane::FanOut,
        };
        self.stop_waiting(group, index);
        self.queue(slot, self.head, lane);
    }

    #[inline]
    pub(super) fn queue(&mut self, slot: usize, current_through: Revision, lane: Lane) {
        let watch = &mut self.watches[slot];
        // Moving the cursor over the quiet stretch keeps an idle watch ahead of compaction.
        watch.sent = watch.sent.max(current_through);
        watch.position = Position::Queued;
        let stream = &mut self.streams[watch.stream.0];
        stream.owed.push_back(slot);
        if stream.due.is_none_or(|due| lane < due) {
            stream.due = Some(lane);
            self.due[lane as usize].push_back(watch.stream);
        }
    }
}
