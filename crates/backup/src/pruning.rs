//! Deletes what `--keep` no longer needs, once a full backup that replaces it has been read back.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use tokio::time::Instant;
use tracing::warn;

use crate::{
    Archive,
    archive::{FullBackup, segment_path},
    messages::describe,
};

/// Each attempt downloads a full backup, so the pause after a failure doubles, up to this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
const FIRST_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Pruner {
    /// Those that have failed their check. One that has passed may be damaged later, so it is
    /// checked again before each deletion.
    unsound: BTreeSet<FullBackup>,
    /// When the last attempt failed, and how long to pause.
    backoff: Option<(Instant, Duration)>,
}

impl Pruner {
    /// Deletes what no restore to `seconds` since 1970, or to a later time, needs.
    pub async fn prune(&mut self, archive: &Archive, all: &[FullBackup], seconds: u64) {
        if (self.backoff).is_some_and(|(failed, pause)| failed.elapsed() < pause) {
            return;
        }
        let pause = (self.backoff.take()).map_or(FIRST_BACKOFF, |(_, pause)| pause * 2);
        if let Err(error) = self.try_prune(archive, all, seconds).await {
            warn!("cannot delete old backups: {}", describe(&error));
            self.backoff = Some((Instant::now(), pause.min(LONGEST_BACKOFF)));
        }
    }

    async fn try_prune(
        &mut self,
        archive: &Archive,
        all: &[FullBackup],
        seconds: u64,
    ) -> Result<()> {
        let count = all
            .iter()
            .take_while(|full| full.seconds <= seconds)
            .count();
        let mut old = &all[..count];
        while let Some((&kept, unneeded @ [_, ..])) = old.split_last() {
            if !self.unsound.contains(&kept) && archive.is_sound(kept).await? {
                // The full backups go last, so that a deletion that is interrupted is taken up again.
                let segments = archive.segments_after(0).await?.into_iter();
                let segments = segments.filter(|&number| number < kept.segment);
                archive.delete(segments.map(segment_path).collect()).await?;
                archive
                    .delete(unneeded.iter().map(|full| full.path()).collect())
                    .await?;
                return archive.delete_checksums_before(kept).await;
            }
            self.unsound.insert(kept);
            old = unneeded;
        }
        Ok(())
    }
}
