//! When a checkpoint is due.
//!
//! Every node counts the same replay work for the same log. Each checkpoints whenever that count
//! crosses its own marks, and the members' marks are evenly interleaved, so two do not load their
//! disks at once however long they run:
//!
//! ```text
//! work      0         1         2         3   (in periods)
//! first     |         |         |         |
//! second       |         |         |
//! third            |         |         |
//! ```
//!
//! A fleet's expiry is a whole period's work in two seconds, which would cross every member's mark
//! at once. So the count that is heeded rises by one member's share a second at most, and trails the
//! true one by up to a period.
//!
//! What a start would replay is held to five periods:
//!
//! | Periods behind | |
//! |---|---|
//! | 1 | A checkpoint is due, and gives way to clients. During a load it waits |
//! | 2 | It is *pressing*: it waits for nothing, and outranks clients for cores and the disk |
//! | 3 | Write credit [paces writes](tidewater_flow::sealing), so that the rest lasts until it is done |

use std::time::Duration;

use tidewater_flow::sealing::Unsealed;

use super::{
    Store,
    apply::{BYTE_WORK, PUT_WORK},
};

/// About what a checkpoint takes.
const TURN: Duration = Duration::from_secs(1);
/// Writes that make a period's work in this long are a flood.
const FLOOD_PERIOD: Duration = Duration::from_secs(2);
/// The rate of writes is taken over this long.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// A checkpoint is written gently until the last one is this many periods' work behind.
const PRESSING_PERIODS: u64 = 2;
/// Writes are paced from this many periods behind, to stay within the limit.
const PACED_PERIODS: u64 = 3;
const LIMIT_PERIODS: u64 = 5;
/// A period is as many times longer as the index takes this long to read.
const INDEX_WORK: u64 = 400_000_000;

pub(super) struct Cadence {
    /// The work that is heeded, when it was last raised, and what it was at the newest checkpoint.
    heeded: u64,
    raised_at: Duration,
    heeded_then: u64,
    /// When the rate of writes was last taken, and the work by then.
    sampled: (Duration, u64),
    pub flooded: bool,
}

/// One member's marks.
struct Marks {
    period: u64,
    phase: u64,
    members: u64,
}

impl Cadence {
    pub fn new(work: u64) -> Self {
        Self {
            heeded: work,
            raised_at: Duration::ZERO,
            heeded_then: work,
            sampled: (Duration::ZERO, work),
            flooded: false,
        }
    }

    /// Call often. Returns whether a checkpoint is due.
    pub fn observe(&mut self, store: &Store, now: Duration) -> bool {
        let work = store.notes().work;
        let (then, work_then) = self.sampled;
        if now >= then + RATE_INTERVAL {
            let periods = work.saturating_sub(work_then) as f64 / period(store) as f64;
            self.flooded = (now - then).div_duration_f64(FLOOD_PERIOD) < periods;
            self.sampled = (now, work);
        }
        self.heed(work, &Marks::of(store), now)
    }

    /// Call when a checkpoint begins.
    pub fn stamp(&self) -> u64 {
        self.heeded
    }

    /// Call with that stamp once it is durable.
    pub fn cover(&mut self, stamp: u64) {
        self.heeded_then = stamp;
    }

    fn heed(&mut self, work: u64, marks: &Marks, now: Duration) -> bool {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.raised_at, now));
        let rise = elapsed.div_duration_f64(TURN) * (marks.period / marks.members).max(1) as f64;
        let least = work.saturating_sub(marks.period);
        self.heeded = self.heeded.saturating_add(rise as u64).clamp(least, work);
        let passed = |work: u64| (work + marks.phase) / marks.period;
        passed(self.heeded) > passed(self.heeded_then)
    }
}

impl Store {
    /// Whether a start would now replay so much that clients' latency matters less.
    pub fn is_checkpoint_pressing(&self) -> bool {
        self.uncovered_work() / PRESSING_PERIODS >= period(self)
    }

    /// What a start would replay, in the weight of write credit.
    pub fn uncovered_log(&self) -> Unsealed {
        let (bytes, period) = (self.uncovered_work() / BYTE_WORK, period(self) / BYTE_WORK);
        let room = (period * LIMIT_PERIODS).saturating_sub(bytes);
        Unsealed {
            bytes,
            is_due: bytes >= period,
            room: (bytes / PACED_PERIODS >= period).then_some(room),
        }
    }

    fn uncovered_work(&self) -> u64 {
        let notes = self.notes();
        notes.work.saturating_sub(notes.covered_work)
    }
}

impl Marks {
    fn of(store: &Store) -> Self {
        let writes = store.tuning.checkpoint_writes;
        let by_count = writes.map_or(u64::MAX, |writes| writes.saturating_mul(PUT_WORK));
        let period = period(store).min(by_count).max(1);
        let members = &store.notes().membership.members;
        let count = members.len().max(1) as u64;
        Self {
            period,
            phase: match members.keys().position(|id| *id == store.id) {
                Some(rank) => period / count * rank as u64,
                None => store.id.0 % period,
            },
            members: count,
        }
    }
}

/// Each checkpoint writes the whole index, so a large one is written less often.
fn period(store: &Store) -> u64 {
    let index_work = match &store.notes().contents {
        contents if contents.is_format_1 => 0,
        contents => contents.index_bytes * BYTE_WORK,
    };
    (store.tuning.checkpoint_work).saturating_mul((index_work / INDEX_WORK).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mass_expiry_leaves_the_members_a_second_apart() {
        const PERIOD: u64 = 400;
        // A fleet's ordinary work, and from the tenth second on a period's worth in two.
        let work = |tenths: u64| 2 * tenths + 20 * tenths.saturating_sub(100).min(20);
        let mut starts = Vec::new();
        for rank in 0..5 {
            let marks = Marks {
                period: PERIOD * 1000,
                phase: PERIOD * 1000 / 5 * rank,
                members: 5,
            };
            let (mut cadence, mut covered) = (Cadence::new(0), 0);
            for tenths in 0..300 {
                let work = 1000 * work(tenths);
                if cadence.heed(work, &marks, Duration::from_millis(100 * tenths)) {
                    assert!(work - covered <= 2 * marks.period);
                    cadence.cover(cadence.stamp());
                    covered = work;
                    starts.push(tenths);
                }
            }
        }
        starts.sort_unstable();
        assert!(starts.len() >= 10, "{starts:?}");
        assert!(starts.is_sorted_by(|a, b| a + 10 <= *b), "{starts:?}");
    }
}
