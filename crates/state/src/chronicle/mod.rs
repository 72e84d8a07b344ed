//! When each revision was made, and why those that deleted keys did.
//!
//! Both follow from the log, and travel in checkpoints and snapshots, so nodes agree on them. Both
//! are stored only where they change: a fleet's expiry is one mark of cause, and a mark of time for
//! each second.
//!
//! They are for people. Nothing in the state depends on them, and they are not in its hash: a node
//! of format 1 keeps neither, dates no entry when it leads, and sends snapshots without them. What
//! is missing is unknown.

mod marks;

use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::Revision;

use self::marks::{Mark, Marks};
use crate::State;

/// Times outlive compaction by this much, to date a lock that has been held for long. That is a day
/// of writes in every second.
const OLD_TIMES_BYTES: usize = 256 << 10;
const UNDATED: i64 = 0;
/// Both clocks are read in whole seconds, so a smaller change of their difference may be rounding.
const LEAST_LAG_STEP: u64 = 2;

/// Times are since 1970, in whole seconds, by the clock of the leader that logged the change. They
/// go back when that clock does.
#[derive(Clone, Default)]
pub struct Chronicle {
    times: Marks,
    causes: Marks,
    lags: Marks,
}

/// Why keys were deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Deleted = 1,
    Revoked = 2,
    Expired = 3,
}

/// The store was at one of these revisions, or between them. They differ if some changes are
/// undated, or if a clock went back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub earliest: Revision,
    pub latest: Revision,
}

#[derive(prost::Message)]
pub(crate) struct Saved {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    times: Vec<Bytes>,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    causes: Vec<Bytes>,
    /// From format 6 on.
    #[prost(bytes = "bytes", repeated, tag = "3")]
    lags: Vec<Bytes>,
}

impl State {
    /// Notes how far the lease clock is behind `time`, for the revisions that follow.
    pub fn note_lease_lag(&mut self, time: Duration) {
        let lag = (time.as_secs().wrapping_sub(self.lease_clock().as_secs())).cast_signed();
        let lags = &mut self.chronicle.lags;
        if (lags.latest()).is_none_or(|former| former.abs_diff(lag) >= LEAST_LAG_STEP) {
            lags.note(self.revision.next(), lag);
        }
    }
}

impl Chronicle {
    /// `revision` must not be in the future.
    pub fn time_of(&self, revision: Revision) -> Option<Duration> {
        let seconds = self.times.at(revision).filter(|time| *time != UNDATED)?;
        Some(Duration::from_secs(seconds.try_into().ok()?))
    }

    /// It means something only if `revision` deleted a key.
    pub fn cause_of(&self, revision: Revision) -> Option<Cause> {
        let value = self.causes.at(revision)?;
        let mut causes = [Cause::Deleted, Cause::Revoked, Cause::Expired].into_iter();
        causes.find(|cause| *cause as i64 == value)
    }

    /// The date less the lease clock, in seconds. It grows by the time for which leases do not age.
    pub fn lease_lag_at(&self, revision: Revision) -> Option<i64> {
        self.lags.at(revision).filter(|lag| *lag != UNDATED)
    }

    /// Where the store stood when the second of `time` began, going by the revisions from `first`
    /// through `head`. If that was before `first`, the answer is just before it.
    pub fn bounds_at(&self, time: Duration, first: Revision, head: Revision) -> Bounds {
        let time = i64::try_from(time.as_secs()).unwrap_or(i64::MAX);
        // The last revision that is dated before the time, and the one before the first that is not.
        let (mut earlier, mut until_later) = (first.previous(), head);
        let marks = self.times.starting_near(first);
        let mut marks = marks.take_while(|mark| mark.from <= head).peekable();
        while let Some(Mark { from, value }) = marks.next() {
            let through = marks.peek().map_or(head, |next| next.from.previous());
            if through < first || value == UNDATED {
                continue;
            } else if value < time {
                earlier = through;
            } else {
                until_later = until_later.min(from.max(first).previous());
            }
        }
        Bounds {
            earliest: earlier.min(until_later),
            latest: earlier.max(until_later),
        }
    }

    /// Dates `next` and the revisions after it.
    pub(crate) fn note_time(&mut self, next: Revision, time: Option<Duration>) {
        let seconds = time.and_then(|time| time.as_secs().try_into().ok());
        self.times.note(next, seconds.unwrap_or(UNDATED));
    }

    /// Gives the cause of deletions in `next` and the revisions after it. Call it before any.
    #[inline]
    pub(crate) fn note_cause(&mut self, next: Revision, cause: Cause) {
        self.causes.note(next, cause as i64);
    }

    /// Leaves `next` and the revisions after it without a cause.
    pub(crate) fn note_unknown_cause(&mut self, next: Revision) {
        self.causes.note(next, 0);
    }

    /// Leaves `next` and the revisions after it without a date or a cause.
    pub(crate) fn note_ignorance(&mut self, next: Revision) {
        self.note_time(next, None);
        self.note_unknown_cause(next);
        if self.lags.latest().is_some() {
            self.lags.note(next, UNDATED);
        }
    }

    pub(crate) fn compact(&mut self, oldest: Revision) {
        self.times.forget_before(oldest.previous(), OLD_TIMES_BYTES);
        self.causes.forget_before(oldest, 0);
        self.lags.forget_before(oldest, 0);
    }

    pub(crate) fn save(&self) -> Saved {
        Saved {
            times: self.times.encode(),
            causes: self.causes.encode(),
            lags: self.lags.encode(),
        }
    }
}

impl From<Saved> for Chronicle {
    fn from(saved: Saved) -> Self {
        Self {
            times: Marks::decode(&saved.times),
            causes: Marks::decode(&saved.causes),
            lags: Marks::decode(&saved.lags),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Revisions 2, 3 and so on have these times, where 0 is none.
    fn bounds(times: &[u64], first: i64, at: u64) -> (i64, i64) {
        let mut chronicle = Chronicle::default();
        // The last is of an entry that changed nothing.
        for (revision, &time) in (2..).zip(times.iter().chain(&[1])) {
            chronicle.note_time(Revision(revision), Some(Duration::from_secs(time)));
        }
        let head = Revision(times.len() as i64 + 1);
        let found = chronicle.bounds_at(Duration::from_secs(at), Revision(first), head);
        (found.earliest.0, found.latest.0)
    }

    #[test]
    fn a_time_names_the_last_revision_before_its_second() {
        let times = [10, 10, 12, 12, 15];
        for (at, revision) in [(9, 1), (10, 1), (11, 3), (12, 3), (13, 5), (99, 6)] {
            assert_eq!(bounds(&times, 2, at), (revision, revision), "at {at}");
        }
        assert_eq!(bounds(&times, 5, 11), (4, 4));
        assert_eq!(bounds(&[], 2, 11), (1, 1));
    }

    #[test]
    fn undated_changes_leave_a_doubt_only_around_themselves() {
        let times = [0, 0, 10, 0, 20];
        assert_eq!(bounds(&times, 2, 5), (1, 3));
        assert_eq!(bounds(&times, 2, 15), (4, 5));
        assert_eq!(bounds(&times, 2, 21), (6, 6));
    }

    #[test]
    fn a_clock_that_was_wrong_leaves_a_doubt_until_that_is_compacted() {
        assert_eq!(bounds(&[10, 9_999, 11, 12], 2, 12), (2, 4));
        assert_eq!(bounds(&[10, 9_999, 11, 12], 4, 12), (4, 4));
        assert_eq!(bounds(&[10, 11, 3, 12], 2, 11), (2, 4));
        assert_eq!(bounds(&[10, 11, 3, 12], 2, 12), (4, 4));
    }
}
