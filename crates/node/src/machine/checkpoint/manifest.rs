//! What an index says besides its keys: where in the log it stands, and which runs have its values.
//!
//! Each checkpoint adds a run, and overwrites leave dead records in the older ones. Merging keeps
//! both in bounds, at the price of writing values again. Where the disk has room, large runs are left
//! to die as their keys are overwritten, and go for nothing. Otherwise, and among small runs, sizes
//! grow threefold from the newest run to the oldest, and all are merged once a fifth is dead.

use prost::Message;
use tidewater_storage::RunName;
use tidewater_wire::Revision;

use super::image::Point;
use crate::Fatal;

/// The newest runs are merged with the one before when they hold this many times its bytes.
const TIER_RATIO: u64 = 2;
/// All are merged when dead records add this part to the live ones.
const DEAD_DIVISOR: u64 = 4;
/// One run is written anew by itself if this part of it is dead.
const WASTEFUL_DIVISOR: u64 = 8;
/// With more files than this, merging comes before clients' latency.
const MAX_RUNS: usize = 24;
/// A run of this size is costly to write again.
const LARGE_RUN_BYTES: u64 = 16 << 20;
/// With room, large runs are merged only past this many files, each of which a start must open.
const MAX_LARGE_RUNS: usize = 32;
const LARGE_TIER_RATIO: u64 = 4;

/// The runs that an index names, oldest first.
#[derive(Clone, Message)]
pub(crate) struct Runs {
    #[prost(message, repeated, tag = "1")]
    pub all: Vec<NamedRun>,
    /// The index's revision, after which the next run starts.
    #[prost(int64, tag = "2")]
    pub through: i64,
}

#[derive(Clone, Copy, Message)]
pub(crate) struct NamedRun {
    #[prost(int64, tag = "1")]
    after: i64,
    #[prost(int64, tag = "2")]
    through: i64,
    #[prost(uint64, tag = "3")]
    pub file_bytes: u64,
    /// Of its records, and of those that the index still lists.
    #[prost(uint64, tag = "4")]
    pub record_bytes: u64,
    #[prost(uint64, tag = "5")]
    pub live_bytes: u64,
}

#[derive(Message)]
struct Encoded {
    #[prost(bytes, tag = "1")]
    point: Vec<u8>,
    #[prost(message, required, tag = "2")]
    runs: Runs,
}

pub(crate) fn encode(point: &Point, runs: &Runs) -> Vec<u8> {
    let (point, runs) = (point.encode(), runs.clone());
    Encoded { point, runs }.encode_to_vec()
}

pub(crate) fn decode(bytes: &[u8]) -> Result<(Point, Runs), Fatal> {
    let unreadable = |error| Fatal::unreadable("a checkpoint's list of runs", error);
    let Encoded { point, runs } = Encoded::decode(bytes).map_err(unreadable)?;
    Ok((Point::decode(&point)?, runs))
}

impl NamedRun {
    pub fn empty(RunName { after, through }: RunName) -> Self {
        Self {
            after: after.0,
            through: through.0,
            ..Self::default()
        }
    }

    fn is_large(&self) -> bool {
        self.record_bytes >= LARGE_RUN_BYTES
    }

    pub fn name(&self) -> RunName {
        RunName {
            after: Revision(self.after),
            through: Revision(self.through),
        }
    }
}

impl Runs {
    pub fn names(&self) -> impl Iterator<Item = RunName> {
        self.all.iter().map(NamedRun::name)
    }

    pub fn file_bytes(&self) -> u64 {
        self.all.iter().map(|run| run.file_bytes).sum()
    }

    /// Names a merged run in place of its parts.
    pub fn replace_parts(&mut self, merged: NamedRun) {
        (self.all).retain(|run| run.through <= merged.after || run.after >= merged.through);
        let at = self.all.partition_point(|run| run.after < merged.after);
        self.all.insert(at, merged);
    }

    /// The newest runs, if they are worth merging on a disk with so many bytes `free`.
    pub fn due_for_merge(&self, free: u64) -> Option<&[NamedRun]> {
        let ((live, dead), all) = (self.live_and_dead_bytes(), &self.all[..]);
        if !self.may_wait(free) {
            return match dead > live / DEAD_DIVISOR {
                true => Some(all),
                false => outgrown(all, TIER_RATIO, MAX_RUNS),
            };
        }
        if dead > live {
            return Some(all);
        }
        let small = all.rsplit(NamedRun::is_large).next()?;
        match all.len() > MAX_LARGE_RUNS {
            true => outgrown(all, LARGE_TIER_RATIO, MAX_LARGE_RUNS),
            false => outgrown(small, TIER_RATIO, MAX_RUNS),
        }
    }

    /// Whether the runs are large, and could grow to twice the live data, be merged, and still leave
    /// as much again.
    fn may_wait(&self, free: u64) -> bool {
        let (live, dead) = self.live_and_dead_bytes();
        self.all.iter().any(NamedRun::is_large) && free.saturating_add(dead) / 3 >= live
    }

    /// The run that it frees most to write anew, of those whose live part fits in `room`. However
    /// large it is, over `enough` dead bytes make it worth that.
    pub fn most_wasteful(&self, room: u64, enough: u64) -> Option<&NamedRun> {
        let dead = |run: &&NamedRun| run.record_bytes.saturating_sub(run.live_bytes);
        let is_worth_it =
            |run: &&NamedRun| dead(run) > enough.min(run.record_bytes / WASTEFUL_DIVISOR);
        let fitting = self.all.iter().filter(|run| run.live_bytes < room);
        fitting.filter(is_worth_it).max_by_key(dead)
    }

    /// Whether merging has fallen so far behind that it must go on even in a flood of writes.
    pub fn is_overgrown(&self, free: u64) -> bool {
        let (live, dead) = self.live_and_dead_bytes();
        match self.may_wait(free) {
            true => self.all.len() > MAX_LARGE_RUNS || dead > live + live / 2,
            false => self.all.len() > MAX_RUNS || dead > live / 2,
        }
    }

    fn live_and_dead_bytes(&self) -> (u64, u64) {
        let live: u64 = self.all.iter().map(|run| run.live_bytes).sum();
        let all: u64 = self.all.iter().map(|run| run.record_bytes).sum();
        (live, all.saturating_sub(live))
    }
}

/// The runs from the oldest that the newer ones outweigh `ratio` times, or enough to leave half of `most`.
fn outgrown(runs: &[NamedRun], ratio: u64, most: usize) -> Option<&[NamedRun]> {
    let (mut newer, mut first) = (0, None);
    for (at, run) in runs.iter().enumerate().rev() {
        if newer >= ratio * run.live_bytes {
            first = Some(at);
        }
        newer += run.live_bytes;
    }
    // Ever smaller runs never reach the ratio.
    let crowded = (runs.len() > most).then_some(most / 2);
    Some(&runs[first.into_iter().chain(crowded).min()?..])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds runs of these sizes, merging when that is due. Returns the most files, and bytes merged.
    fn grow(sizes: impl Iterator<Item = u64>, free: u64) -> (usize, u64) {
        let (mut runs, mut most, mut merged) = (Runs::default(), 0, 0);
        let sized = |after, through, bytes| NamedRun {
            record_bytes: bytes,
            live_bytes: bytes,
            ..NamedRun::empty(RunName { after, through })
        };
        for bytes in sizes {
            let after = Revision(runs.through);
            runs.through += 1;
            runs.all.push(sized(after, after.next(), bytes));
            most = most.max(runs.all.len());
            if let Some(parts) = runs.due_for_merge(free) {
                let bytes = parts.iter().map(|part| part.live_bytes).sum();
                runs.replace_parts(sized(parts[0].name().after, after.next(), bytes));
                merged += bytes;
            }
        }
        (most, merged)
    }

    #[test]
    fn a_growing_store_keeps_few_files_and_rewrites_each_byte_a_few_times() {
        let (files, merged) = grow(std::iter::repeat_n(40, 250), u64::MAX);
        assert!(files <= 12, "{files}");
        assert!(merged <= 5 * 40 * 250, "{merged}");
    }

    const RUN: u64 = 48 << 20;

    #[test]
    fn a_store_of_large_values_grows_to_32_gigabytes_with_under_two_rewrites() {
        let (files, merged) = grow(std::iter::repeat_n(RUN, 640), u64::MAX);
        assert!(files <= MAX_LARGE_RUNS + 1, "{files}");
        assert!(merged < 2 * 640 * RUN, "{}", merged / RUN);
    }

    /// Overwrites a store of ten runs' worth, the oldest keys first or at random. Returns the bytes
    /// merged for each that was written, and the most on disk for each that is live.
    fn churn(is_random: bool, free: u64) -> (f64, f64) {
        let (mut runs, mut merged, mut most) = (Runs::default(), 0, 0);
        let sized = |after, through, bytes| NamedRun {
            record_bytes: bytes,
            live_bytes: bytes,
            ..NamedRun::empty(RunName { after, through })
        };
        for turn in 0..410 {
            let mut owed = if turn < 10 { 0 } else { RUN };
            for run in &mut runs.all {
                let dying = owed.min(run.live_bytes / if is_random { 10 } else { 1 });
                (run.live_bytes, owed) = (run.live_bytes - dying, owed - dying);
            }
            runs.all.retain(|run| run.live_bytes > 0);
            runs.all
                .push(sized(Revision(turn), Revision(turn + 1), RUN));
            most = most.max(runs.all.iter().map(|run| run.record_bytes).sum());
            if let Some(parts) = runs.due_for_merge(free) {
                let bytes = parts.iter().map(|part| part.live_bytes).sum();
                runs.replace_parts(sized(parts[0].name().after, Revision(turn + 1), bytes));
                merged += bytes;
            }
        }
        (
            merged as f64 / (410 * RUN) as f64,
            most as f64 / (10 * RUN) as f64,
        )
    }

    #[test]
    fn churn_costs_few_rewrites_if_the_disk_has_room_and_little_room_if_not() {
        assert_eq!(churn(false, u64::MAX), (0.0, 1.0));
        let (rewrites, size) = churn(true, u64::MAX);
        assert!(rewrites < 1.0 && size < 2.2, "{rewrites} {size}");
        let (rewrites, size) = churn(true, 20 * RUN);
        assert!(rewrites > 3.0 && size < 1.4, "{rewrites} {size}");
    }

    #[test]
    fn ever_smaller_runs_do_not_pile_up() {
        let (files, _) = grow((0..60).rev().map(|power| 1 << power), 0);
        assert_eq!(files, MAX_RUNS + 1);
    }
}
