//! Deletes what `--keep` no longer needs, once two full backups that replace it have been read back.
//!
//! The older of the two is a spare, since the other may be damaged at any time afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use anyhow::Result;
use tokio::time::Instant;
use tracing::warn;

use crate::{
    Archive,
    archive::{FullBackup, segment_path},
    messages::describe,
    timeline::runs_backwards,
};

/// Each attempt downloads a full backup, so the pause after a failure doubles, up to this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
const SOUND_COPIES: usize = 2;

#[derive(Default)]
pub(crate) struct Pruner {
    /// Those that are damaged. One that has passed may be damaged later, so it is
    /// checked again before each deletion.
    unsound: BTreeSet<FullBackup>,
    /// When the last attempt failed, and how long to pause.
    backoff: Option<(Instant, Duration)>,
    /// The last time, since 1970, that had kept pace with this process's monotonic clock.
    steady: Option<(Instant, u64)>,
    /// The [total of leaps](crate::leaps::Leaps) as of the segment that each full backup follows.
    leaps: BTreeMap<FullBackup, i64>,
}

impl Pruner {
    /// The first second that `keep` covers. Even clocks that agree may all have leapt, as when a
    /// sole node shares the uploader's machine. So a leap counts only once it has lasted for `keep`.
    fn oldest_kept(&mut self, now_seconds: u64, keep: Duration) -> u64 {
        let now = (Instant::now(), now_seconds);
        let (since, seconds) = *self.steady.get_or_insert(now);
        let mut paced = seconds + since.elapsed().as_secs();
        let has_leapt = runs_backwards(now_seconds, paced) || runs_backwards(paced, now_seconds);
        if !has_leapt || since.elapsed() > keep {
            (self.steady, paced) = (Some(now), now_seconds);
        }
        now_seconds.min(paced).saturating_sub(keep.as_secs())
    }

    /// Deletes what no restore within `keep` of `now_seconds` since 1970 needs. `leap_seconds`
    /// is the [total of leaps](crate::leaps::Leaps) up to that time.
    pub async fn prune(
        &mut self,
        archive: &Archive,
        all: &[FullBackup],
        now_seconds: u64,
        leap_seconds: i64,
        keep: Duration,
    ) {
        let period = self.oldest_kept(now_seconds, keep)..=now_seconds;
        self.leaps.retain(|full, _| all.binary_search(full).is_ok());
        if (self.backoff).is_some_and(|(failed, pause)| failed.elapsed() < pause) {
            return;
        }
        let pause = (self.backoff.take()).map_or(FIRST_BACKOFF, |(_, pause)| pause * 2);
        if let Err(error) = self.try_prune(archive, all, period, leap_seconds).await {
            warn!("cannot delete old backups: {}", describe(&error));
            self.backoff = Some((Instant::now(), pause.min(LONGEST_BACKOFF)));
        }
    }

    async fn leaps_before(&mut self, archive: &Archive, full: FullBackup) -> Result<i64> {
        if let Some(&known) = self.leaps.get(&full) {
            return Ok(known);
        }
        let link = archive.link(full.segment).await?.unwrap_or_default();
        Ok(*self.leaps.entry(full).or_insert(link.leaps.total_seconds))
    }

    async fn try_prune(
        &mut self,
        archive: &Archive,
        all: &[FullBackup],
        period: RangeInclusive<u64>,
        leap_seconds: i64,
    ) -> Result<()> {
        let is_old_enough = |&at: &usize| {
            let seconds = all[at].seconds;
            // Of two dates that are out of order either may be wrong, unless one is yet to come.
            let contradicts =
                |earlier: &FullBackup| (seconds + 1..=*period.end()).contains(&earlier.seconds);
            seconds <= *period.start() && !all[..at].iter().any(contradicts)
        };
        let candidates = (1..all.len()).filter(|&at| !self.unsound.contains(&all[at]));
        let mut candidates = Vec::from_iter(candidates.filter(is_old_enough));
        let mut wanted = SOUND_COPIES;
        while candidates.len() >= wanted
            && let Some(at) = candidates.pop()
        {
            let (kept, unneeded) = (all[at], &all[..at]);
            // Time that no node has seen pass may be a leap of the wall clocks.
            let leapt = leap_seconds.saturating_sub(self.leaps_before(archive, kept).await?);
            if kept.seconds.saturating_add_signed(leapt) > *period.start() {
                continue;
            }
            if !archive.is_sound(kept).await? {
                self.unsound.insert(kept);
            } else if wanted > 1 {
                wanted -= 1;
            } else {
                // The full backups go last, so that a deletion that is interrupted is taken up again.
                let segments = archive.segments_after(0).await?.into_iter();
                let segments = segments.filter(|&number| number < kept.segment);
                archive.delete(segments.map(segment_path).collect()).await?;
                archive
                    .delete(unneeded.iter().map(|full| full.path()).collect())
                    .await?;
                return archive.delete_checksums_before(kept).await;
            }
        }
        Ok(())
    }
}
