//! Which readers of events may hold writers back.
//!
//! Only a *fast* reader counts: one that takes a node's whole share of credit within each longest
//! pause. One that is stuck or slow does not, nor does an instance of a fleet, however late its few
//! events are. A fast reader is *outrun* if it has kept up before, and is now owed changes that are
//! older than a write's tolerated delay. So a catch-up holds nobody back.
//!
//! Other clients' writes wait for it only as long as a stall lasts. If it is still late then, it has
//! many watches on the same keys, or the writers use other nodes, and waiting would not end.

use std::{
    collections::VecDeque,
    iter::Sum,
    time::{Duration, Instant},
};

use super::Tuning;

/// One stream of watches.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader {
    /// Since the last lap, each of which is a share.
    bytes: u64,
    last_lap: Option<Instant>,
    /// When it was last owed nothing.
    current_at: Option<Instant>,
    has_kept_up: bool,
    late_since: Option<Instant>,
}

/// Connections, of one shard or of the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Readers {
    pub fast: usize,
    pub outrun: usize,
}

/// Where the head of history was, a tolerated delay ago.
#[derive(Debug)]
pub struct Heads<R>(VecDeque<(Instant, R)>);

fn stall(tuning: &Tuning) -> Duration {
    tuning.longest_pause * tuning.parts as u32
}

impl Reader {
    /// Counts bytes that were sent. True if it has just shown itself to be fast.
    #[inline]
    pub fn take(&mut self, bytes: usize, tuning: &Tuning, now: impl FnOnce() -> Instant) -> bool {
        self.bytes += bytes as u64;
        if self.bytes < tuning.largest_share {
            return false;
        }
        let now = now();
        let is_fast = self.is_fast(tuning, now);
        // A hiccup must not excuse it for good, since it may never be current again.
        let stall = stall(tuning);
        let has_stalled = (self.last_lap.max(self.current_at)).is_none_or(|at| now - at > stall);
        (self.bytes, self.last_lap) = (0, Some(now));
        self.has_kept_up &= !has_stalled;
        is_fast
    }

    /// It is owed nothing. A sudden flood may leave it behind before it has shown itself to be fast.
    #[inline]
    pub fn note_current(&mut self, now: Instant) {
        (self.current_at, self.has_kept_up, self.late_since) = (Some(now), true, None);
    }

    pub fn is_fast(&self, tuning: &Tuning, now: Instant) -> bool {
        (self.last_lap).is_some_and(|at| now - at <= tuning.longest_pause)
    }

    /// It may have asked for the past.
    pub fn excuse(&mut self) {
        self.has_kept_up = false;
    }

    /// Whether a fast reader is outrun.
    pub fn judge(&mut self, is_late: bool, now: Instant) -> bool {
        self.has_kept_up |= !is_late;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        is_late && self.has_kept_up
    }

    /// Whether other clients' writes may still wait for it.
    pub fn is_worth_waiting_for(&self, tuning: &Tuning, now: Instant) -> bool {
        (self.late_since).is_none_or(|since| now - since <= stall(tuning))
    }
}

impl Readers {
    /// One reader may be slow by its own fault, and holds back only its own connection's writes.
    pub(super) fn are_outrun(self) -> bool {
        self.outrun > 1 && 2 * self.outrun >= self.fast
    }
}

impl Sum for Readers {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            fast: sum.fast + one.fast,
            outrun: sum.outrun + one.outrun,
        })
    }
}

impl<R: Copy> Heads<R> {
    pub fn starting_at(head: R, now: Instant) -> Self {
        Self([(now, head)].into())
    }

    /// Returns the head that a reader should have reached, or the first one noted.
    pub fn note(&mut self, head: R, tuning: &Tuning, now: Instant) -> R {
        self.0.push_back((now, head));
        while now - self.0[1].0 >= tuning.tolerated {
            self.0.pop_front();
        }
        self.0[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TUNING: &Tuning = &Tuning::DEFAULT;

    /// Whether it is fast after three seconds at this rate.
    fn reads(reader: &mut Reader, bytes_a_second: usize, now: &mut Instant) -> bool {
        let mut has_shown = false;
        for _ in 0..300 {
            *now += Duration::from_millis(10);
            has_shown |= reader.take(bytes_a_second / 100, TUNING, || *now);
        }
        has_shown && reader.is_fast(TUNING, *now)
    }

    #[test]
    fn only_a_reader_of_megabytes_a_second_is_fast() {
        let now = &mut Instant::now();
        let rates = [0, 1 << 20, 3 << 20];
        let fast = rates.map(|rate| reads(&mut Reader::default(), rate, now));
        assert_eq!(fast, [false, false, true]);
    }

    #[test]
    fn a_reader_that_catches_up_or_has_stalled_holds_nobody_back_until_it_has_kept_up() {
        let (reader, now) = (&mut Reader::default(), &mut Instant::now());
        reads(reader, 50 << 20, now);
        assert_eq!(
            [true, false, true].map(|late| reader.judge(late, *now)),
            [false, false, true]
        );

        *now += Duration::from_secs(30);
        reads(reader, 50 << 20, now);
        assert_eq!(
            [true, false, true].map(|late| reader.judge(late, *now)),
            [false, false, true]
        );

        reader.excuse();
        assert!(!reader.judge(true, *now));
    }

    #[test]
    fn others_wait_for_a_reader_only_until_it_has_been_late_for_long() {
        let (reader, start) = (&mut Reader::default(), Instant::now());
        let steps = [(0, true), (7, true), (9, true), (20, false), (21, true)];
        let is_awaited = steps.map(|(seconds, is_late)| {
            let now = start + Duration::from_secs(seconds);
            reader.judge(is_late, now);
            reader.is_worth_waiting_for(TUNING, now)
        });
        assert_eq!(is_awaited, [true, true, false, true, true]);
    }

    #[test]
    fn a_sudden_flood_outruns_a_reader_that_was_current_unless_it_then_stalled() {
        let outrun = [false, true].map(|stalls| {
            let (reader, now) = (&mut Reader::default(), &mut Instant::now());
            reader.note_current(*now);
            *now += Duration::from_secs(if stalls { 30 } else { 3 });
            reads(reader, 50 << 20, now) && reader.judge(true, *now)
        });
        assert_eq!(outrun, [true, false]);
    }

    #[test]
    fn neither_one_reader_nor_a_minority_holds_back_the_node() {
        let cases = [(1, 1), (5, 2), (4, 2), (2, 2)];
        let held = cases.map(|(fast, outrun)| Readers { fast, outrun }.are_outrun());
        assert_eq!(held, [false, false, true, true]);
    }

    #[test]
    fn a_reader_is_held_to_the_head_of_a_tolerated_delay_ago() {
        let start = Instant::now();
        let mut heads = Heads::starting_at(0, start);
        let due = [1, 2, 3, 4].map(|n| heads.note(n, TUNING, start + n * TUNING.tolerated / 2));
        assert_eq!(due, [0, 0, 1, 2]);
    }
}
