//! What an index says besides its keys: where in the log it stands, and which runs have its values.
//!
//! Each checkpoint adds a run, and overwrites leave dead records in the older ones. Merging keeps
//! both in bounds. Sizes grow threefold from the newest run to the oldest, so 10 GB is in about ten
//! files, and all are merged once a fifth of their bytes is dead.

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

    /// The newest runs, if they are worth merging.
    pub fn due_for_merge(&self) -> Option<&[NamedRun]> {
        let (live, dead) = self.live_and_dead_bytes();
        if dead > live / DEAD_DIVISOR {
            return Some(&self.all);
        }
        let (mut newer, mut first) = (0, None);
        for (at, run) in self.all.iter().enumerate().rev() {
            if newer >= TIER_RATIO * run.live_bytes {
                first = Some(at);
            }
            newer += run.live_bytes;
        }
        // Ever smaller runs never reach the ratio.
        let crowded = (self.all.len() > MAX_RUNS).then_some(MAX_RUNS / 2);
        Some(&self.all[first.into_iter().chain(crowded).min()?..])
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
    pub fn is_overgrown(&self) -> bool {
        let (live, dead) = self.live_and_dead_bytes();
        self.all.len() > MAX_RUNS || dead > live / 2
    }

    fn live_and_dead_bytes(&self) -> (u64, u64) {
        let live: u64 = self.all.iter().map(|run| run.live_bytes).sum();
        let all: u64 = self.all.iter().map(|run| run.record_bytes).sum();
        (live, all.saturating_sub(live))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds runs of these sizes, merging when that is due. Returns the most files, and bytes merged.
    fn grow(sizes: impl Iterator<Item = u64>) -> (usize, u64) {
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
            if let Some(parts) = runs.due_for_merge() {
                let bytes = parts.iter().map(|part| part.live_bytes).sum();
                runs.replace_parts(sized(parts[0].name().after, after.next(), bytes));
                merged += bytes;
            }
        }
        (most, merged)
    }

    #[test]
    fn a_growing_store_keeps_few_files_and_rewrites_each_byte_a_few_times() {
        let (files, merged) = grow(std::iter::repeat_n(40, 250));
        assert!(files <= 12, "{files}");
        assert!(merged <= 5 * 40 * 250, "{merged}");
    }

    #[test]
    fn ever_smaller_runs_do_not_pile_up() {
        let (files, _) = grow((0..60).rev().map(|power| 1 << power));
        assert_eq!(files, MAX_RUNS + 1);
    }
}
