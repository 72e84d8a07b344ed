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
//! A checkpoint gives way to clients until the next member's turn comes. Then it is *pressing*: it
//! waits for nothing, and outranks clients for cores and the disk, or on busy cores it would last
//! through everyone's turn. During a load a member lets every other turn go, and presses in the rest.
//!
//! A flood leaves no time for turns, and two periods' work makes a checkpoint pressing. Further behind,
//! write credit [paces writes](tidewater_flow::sealing), which holds replay to its [`ReplayBudget`].
//! One is also pressing while the log waits for room on a full disk, or apply for memory.

use std::time::Duration;

use tidewater_flow::sealing::Unsealed;

use super::{
    newest::OldValues,
    replay_budget::ReplayBudget,
    replay_cost::{BYTE_WORK, PUT_WORK},
};
use crate::machine::store::Store;

/// About what a checkpoint takes.
const TURN: Duration = Duration::from_secs(1);
/// Writes that make a period's work in this long are a flood.
const FLOOD_PERIOD: Duration = Duration::from_secs(2);
/// The rate of writes is taken over this long.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// In a flood, a checkpoint is written gently until the last one is this many periods' work behind.
const PRESSING_PERIODS: u64 = 2;

pub(crate) struct CheckpointSchedule {
    /// The work that is heeded, when it was last raised, and what it was at the newest checkpoint.
    heeded: u64,
    raised_at: Duration,
    heeded_then: u64,
    /// Whether the first turn since then came during a load.
    has_passed: bool,
    /// When the rate of writes was last taken, and the work by then.
    sampled: (Duration, u64),
    pub flooded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    None,
    Due,
    Pressing,
}

/// One member's marks.
struct Marks {
    period: u64,
    phase: u64,
    members: u64,
}

impl CheckpointSchedule {
    pub fn new(work: u64) -> Self {
        Self {
            heeded: work,
            raised_at: Duration::ZERO,
            heeded_then: work,
            has_passed: false,
            sampled: (Duration::ZERO, work),
            flooded: false,
        }
    }

    /// Call often. Returns whether a checkpoint is due.
    pub fn observe(&mut self, store: &Store, now: Duration) -> bool {
        let work = store.apply.work();
        let (then, work_then) = self.sampled;
        if now >= then + RATE_INTERVAL {
            let periods = work.saturating_sub(work_then) as f64 / period(store) as f64;
            self.flooded = (now - then).div_duration_f64(FLOOD_PERIOD) < periods;
            self.sampled = (now, work);
        }
        let is_loading = store.history.values().is_loading();
        let need = self.heed(work, &Marks::of(store), is_loading, now);
        store.checkpoint.set_late(need == Need::Pressing);
        need != Need::None || has_padded_log(store)
    }

    /// Call when a checkpoint begins.
    pub fn stamp(&self) -> u64 {
        self.heeded
    }

    /// Call with that stamp once it is durable.
    pub fn cover(&mut self, stamp: u64) {
        (self.heeded_then, self.has_passed) = (stamp, false);
    }

    fn heed(&mut self, work: u64, marks: &Marks, is_loading: bool, now: Duration) -> Need {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.raised_at, now));
        let share = (marks.period / marks.members).max(1);
        let rise = elapsed.div_duration_f64(TURN) * share as f64;
        let least = work.saturating_sub(marks.period);
        self.heeded = self.heeded.saturating_add(rise as u64).clamp(least, work);
        let marks_by = |work: u64| (work + marks.phase) / marks.period;
        let turns_by = |work: u64| marks_by(work).saturating_sub(marks_by(self.heeded_then));
        // A restarting fleet needs the cores, and history that is sealed now is written twice. A
        // turn that was only put off would come to every member at the end of the load.
        self.has_passed |= is_loading && turns_by(self.heeded) > 0;
        if turns_by(self.heeded) <= self.has_passed.into() {
            return Need::None;
        }
        let is_late = match self.heeded == least && self.flooded {
            true => (self.heeded - self.heeded_then) / PRESSING_PERIODS >= marks.period,
            false => turns_by(self.heeded.saturating_sub(share)) > 0,
        };
        if is_late { Need::Pressing } else { Need::Due }
    }
}

impl Store {
    /// Whether finishing a checkpoint now matters more than clients' latency.
    pub fn is_checkpoint_pressing(&self) -> bool {
        let (work, budget) = (self.uncovered_work(), budget(self));
        work >= budget.paced_from()
            || (work >= budget.period && self.checkpoint.is_late())
            || self.space.is_log_waiting()
            || self.awaits_checkpoint_for_memory()
    }

    /// Whether apply must wait, since the checkpoint would keep more replaced values than fit.
    pub fn awaits_checkpoint_for_memory(&self) -> bool {
        self.checkpoint.old_values() == OldValues::FillMemory
    }

    /// What a start would replay, in the weight of write credit.
    pub fn uncovered_log(&self) -> Unsealed {
        let (work, budget) = (self.uncovered_work(), budget(self));
        let room = budget.limit.saturating_sub(work) / BYTE_WORK;
        Unsealed {
            bytes: work / BYTE_WORK,
            is_due: work >= budget.period,
            room: (work >= budget.paced_from()).then_some(room),
        }
    }

    fn uncovered_work(&self) -> u64 {
        let work = self.apply.work();
        work.saturating_sub(self.checkpoint.summary().work)
    }
}

impl Marks {
    fn of(store: &Store) -> Self {
        let writes = store.tuning.checkpoint_writes;
        let by_count = writes.map_or(u64::MAX, |writes| writes.saturating_mul(PUT_WORK));
        let period = period(store).min(by_count).max(1);
        let (count, rank) = store.view.with_membership(|membership| {
            let mut ids = membership.members.keys();
            (ids.len().max(1) as u64, ids.position(|id| *id == store.id))
        });
        Self {
            period,
            phase: match rank {
                Some(rank) => period / count * rank as u64,
                None => store.id.0 % period,
            },
            members: count,
        }
    }
}

/// Work counts what entries hold, and a start also reads the padding of their frames. That is most
/// of a log whose writes are small and come one at a time.
fn has_padded_log(store: &Store) -> bool {
    let (checkpointed, applied) = (store.checkpoint.index(), store.applied());
    let bytes =
        (store.log.bytes_after(checkpointed)).saturating_sub(store.log.bytes_after(applied));
    (bytes * BYTE_WORK).saturating_sub(store.uncovered_work()) >= period(store)
}

fn period(store: &Store) -> u64 {
    budget(store).period
}

fn budget(store: &Store) -> ReplayBudget {
    let index_bytes = store.checkpoint.summary().pure_index_bytes();
    ReplayBudget::new(
        store.tuning.checkpoint_work,
        index_bytes,
        store.apply.fleet_size(),
    )
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const PERIOD: u64 = 400_000;

    fn marks(rank: u64) -> Marks {
        Marks {
            period: PERIOD,
            phase: PERIOD / 5 * rank,
            members: 5,
        }
    }

    /// When five members on busy cores write checkpoints, in tenths of a second. One takes a second
    /// if it is pressing, and otherwise four.
    fn checkpoints(expiry: u64, load_ends: u64) -> Vec<Range<u64>> {
        // A fleet's ordinary work, and a period's worth in two seconds.
        let work = |tenths: u64| 4000 * tenths + 20_000 * tenths.saturating_sub(expiry).min(20);
        let mut all = Vec::new();
        for rank in 0..5 {
            let marks = marks(rank);
            let (mut schedule, mut covered, mut job) = (CheckpointSchedule::new(0), 0, None);
            for tenths in 0..600 {
                let now = Duration::from_millis(100 * tenths);
                let need = schedule.heed(work(tenths), &marks, tenths < load_ends, now);
                if job.is_none() && need != Need::None {
                    // Only a load lets a turn go.
                    let periods = if load_ends == 0 { 2 } else { 3 };
                    assert!(work(tenths) - covered <= periods * PERIOD);
                    job = Some((tenths, schedule.stamp(), 0));
                }
                if let Some((began, stamp, done)) = &mut job {
                    *done += if need == Need::Pressing { 4 } else { 1 };
                    if *done >= 40 {
                        schedule.cover(*stamp);
                        covered = work(*began);
                        all.push(*began..tenths + 1);
                        job = None;
                    }
                }
            }
        }
        all.sort_unstable_by_key(|span| span.start);
        all
    }

    #[test]
    fn a_mass_expiry_leaves_the_members_a_second_apart() {
        // A fleet's ordinary work, and from the tenth second on a period's worth in two.
        let work = |tenths: u64| 2000 * tenths + 20_000 * tenths.saturating_sub(100).min(20);
        let mut starts = Vec::new();
        for rank in 0..5 {
            let (mut schedule, mut covered) = (CheckpointSchedule::new(0), 0);
            for tenths in 0..300 {
                let (work, now) = (work(tenths), Duration::from_millis(100 * tenths));
                if schedule.heed(work, &marks(rank), false, now) != Need::None {
                    assert!(work - covered <= 2 * PERIOD);
                    schedule.cover(schedule.stamp());
                    covered = work;
                    starts.push(tenths);
                }
            }
        }
        starts.sort_unstable();
        assert!(starts.len() >= 10, "{starts:?}");
        assert!(starts.is_sorted_by(|a, b| a + 10 <= *b), "{starts:?}");
    }

    #[test]
    fn members_keep_their_turns_through_a_mass_expiry_and_the_end_of_a_load() {
        for expiry in (0..200).step_by(7) {
            for load_ends in [0, 150, 270, 600] {
                let all = checkpoints(expiry, load_ends);
                let case = format!("expiry at {expiry}, load until {load_ends}: {all:?}");
                assert!(all.len() >= 15, "{case}");
                assert!(all.is_sorted_by(|a, b| a.start + 10 <= b.start), "{case}");
                let at_once = |time| all.iter().filter(|span| span.contains(&time)).count();
                assert!((0..600).all(|time| at_once(time) <= 2), "{case}");
            }
        }
    }

    #[test]
    fn a_load_halves_the_checkpoints() {
        assert!(checkpoints(90, 600).len() <= checkpoints(90, 0).len() / 2);
    }
}
