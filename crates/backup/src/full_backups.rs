//! Takes full backups when they are due, and deletes old ones.
//!
//! This runs beside the upload of the log, so a long full backup leaves no write unsaved.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{MultipartUpload, ObjectStoreExt};
use tidewater_migrate::StreamCheck;
use tidewater_node::BackupHeader;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use tracing::{info, warn};

use crate::{
    Pieces, Source, Uploader,
    archive::{FullBackup, insist},
    checksum::Checksum,
    leaps::Leaps,
    messages::describe,
    owners::Owner,
    pruning::Pruner,
    segment::Link,
    uploader::Saved,
};

/// S3 takes 10,000 parts, so a full backup may have 78 GiB.
const PART_BYTES: usize = 8 << 20;
/// To bound the time of a restore, a full backup is due once the log since the last one is this many
/// times its size, and at least [`LEAST_LOG_BYTES`].
const LOG_RATIO: u64 = 4;
const LEAST_LOG_BYTES: u64 = 256 << 20;

/// What an uploader remembers from one review of the archive to the next.
struct Reviews<'a> {
    /// The newest full backup, and the link of the segment that it follows.
    newest: Option<(FullBackup, Link)>,
    /// When this uploader last took a full backup, or else began its turn.
    taken: Instant,
    /// Only an uploader that follows reads back a newest full backup that is already there. A command
    /// that ends may be run every minute.
    follows: bool,
    /// The last full backup that was read back as the newest, and whether it was sound.
    checked: Option<(FullBackup, bool)>,
    pruner: &'a mut Pruner,
}

impl<S: Source> Uploader<S> {
    /// Looks at the archive after each new segment, until the turn is over. Unless it `retries`, it
    /// ends at any failure.
    pub(crate) async fn keep_full_backups(
        &self,
        saved: &watch::Sender<Saved>,
        retries: bool,
        pruner: &mut Pruner,
    ) -> Result<()> {
        let mut changes = saved.subscribe();
        let mut reviews = Reviews {
            follows: retries,
            newest: None,
            taken: Instant::now(),
            checked: None,
            pruner,
        };
        loop {
            changes.changed().await?;
            if saved.borrow().is_over {
                return Ok(());
            }
            match self.review(saved, &mut reviews).await {
                Err(error) if retries => self.pause_after(error).await?,
                outcome => outcome?,
            }
        }
    }

    async fn review(
        &self,
        progress: &watch::Sender<Saved>,
        reviews: &mut Reviews<'_>,
    ) -> Result<()> {
        let saved = *progress.borrow();
        let publish = |full: FullBackup| {
            progress.send_if_modified(|saved| {
                if full.segment >= saved.link.chain {
                    let first = saved.full_seconds.unwrap_or(FullBackup::UNDATED);
                    saved.full_seconds = Some(first.min(full.seconds));
                }
                // Only a new segment calls for another review.
                false
            })
        };
        let mut all = self.archive.full_backups().await?;
        if let Some(&newest) = all.last()
            && reviews.follows
            && reviews.checked.is_none_or(|(full, _)| full != newest)
        {
            reviews.checked = Some((newest, self.reads_back(newest).await?));
        }
        let unsound = all.pop_if(|newest| reviews.checked == Some((*newest, false)));
        if let Some(&newest) = all.last()
            && reviews.newest.is_none_or(|(full, _)| full != newest)
        {
            let link = self.archive.link(newest.segment).await?;
            reviews.newest = Some((newest, link.unwrap_or_default()));
        }
        let covered = reviews.newest.map(|(_, link)| link).unwrap_or_default();
        let is_reliable = unsound.is_none() && covered.timeline.is_some();
        let inherited = all.last().copied().filter(|_| is_reliable);
        // A command that does not follow ends once this is published, and would cut the work below short.
        if let Some(newest) = inherited.filter(|_| reviews.follows) {
            publish(newest);
        }
        // Deleting comes first, since a full backup may need the room.
        let interval = self.schedule.full_interval;
        self.prune(reviews.pruner, &all, saved.now_seconds, saved.link.leaps)
            .await;
        let is_due = inherited.is_none_or(|newest| {
            let is_old = match saved.now_seconds {
                Some(now) => newest.seconds.abs_diff(now) >= interval.as_secs(),
                None => {
                    // A wrong clock can only bring a full backup early.
                    let by_own_clock = saved
                        .link
                        .uploaders_seconds
                        .abs_diff(covered.uploaders_seconds);
                    reviews.taken.elapsed() >= interval || by_own_clock >= interval.as_secs()
                }
            };
            is_old
                || newest.segment < saved.link.chain
                || saved.link.log_bytes.saturating_sub(covered.log_bytes)
                    > LEAST_LOG_BYTES.max(LOG_RATIO * newest.bytes)
        });
        let mut relied_on = inherited.filter(|full| full.segment >= saved.link.chain);
        if is_due {
            // An archive that has vanished lists no full backup either.
            self.archive.check_reach().await?;
            self.archive.remove_abandoned_files();
            let full = self
                .take_full_backup(saved)
                .await
                .context("cannot save a full backup")?;
            info!("saved {}, of {} bytes", full.path(), full.bytes);
            reviews.taken = Instant::now();
            reviews.checked = Some((full, true));
            relied_on.get_or_insert(full);
        }
        if let Some(full) = relied_on {
            publish(full);
        }
        Ok(())
    }

    /// Whether `full` is sound. One that cannot be read, while the archive can, is not.
    async fn reads_back(&self, full: FullBackup) -> Result<bool> {
        match insist(async || self.archive.is_sound(full).await).await {
            Err(error) => {
                self.archive.check_reach().await?;
                warn!(
                    "cannot read {}, so it is not relied on: {}",
                    full.path(),
                    describe(&error)
                );
                Ok(false)
            }
            verdict => verdict,
        }
    }

    /// Applies `--keep` after a failure, since a full archive gets no segment and so no review.
    pub(crate) async fn make_room(&self, pruner: &mut Pruner) -> Result<()> {
        self.archive.remove_abandoned_files();
        if self.schedule.keep.is_none() {
            return Ok(());
        }
        let end = self.dated_log_end().await?;
        let own = Owner::of(end.log.last.unwrap_or_default());
        if self.archive.is_owned_by(own).await? {
            let all = self.archive.full_backups().await?;
            let last = self.archive.last_segment().await?;
            let leaps = self.archive.leaps(self.archive.link(last).await?).await?;
            self.prune(pruner, &all, end.began_seconds(), leaps.after(&end.log))
                .await;
        }
        Ok(())
    }

    /// `agreed_seconds` is the time, since 1970, unless that is in doubt.
    async fn prune(
        &self,
        pruner: &mut Pruner,
        all: &[FullBackup],
        agreed_seconds: Option<u64>,
        leaps: Leaps,
    ) {
        if let Some((keep, agreed_seconds)) = self.schedule.keep.zip(agreed_seconds) {
            // The nodes may share a source of time that is ahead.
            let now_seconds = agreed_seconds.min((self.clocks.own)().as_secs());
            let leapt = (leaps.total_seconds).saturating_sub_unsigned(agreed_seconds - now_seconds);
            (pruner.prune(&self.archive, all, now_seconds, leapt, keep)).await;
        }
    }

    async fn take_full_backup(&self, saved: Saved) -> Result<FullBackup> {
        let asked = Instant::now();
        let mut replies = self.client.snapshot().await?;
        let first = self.next_piece(&mut replies).await?.unwrap_or_default();
        let header = BackupHeader::read(&first[..])?;
        let claimed = header.taken_at.duration_since(UNIX_EPOCH)?.as_secs();
        let seconds = self.date(asked, claimed..=claimed).await;
        // A cluster that was founded again has the same id. Only its log's lineage tells it apart.
        let (position, log) = (header.position.unwrap_or_default(), self.log_end().await?);
        ensure!(
            (header.cluster.0, log.lineage) == (saved.link.last.cluster, saved.link.last.lineage)
                && position.index.0 >= saved.link.last.index,
            "it came from another cluster than the log did"
        );
        let mut full = FullBackup {
            segment: saved.segment,
            seconds: seconds.map_or(FullBackup::UNDATED, |seconds| *seconds.end()),
            bytes: 0,
        };
        let mut upload = self.archive.store.put_multipart(&full.path()).await?;
        let copied = self.copy(full, first, &mut replies, &mut *upload).await;
        if copied.is_err() {
            drop(replies);
            // The first error is the one to report.
            let _ = upload.abort().await;
        }
        full.bytes = copied?;
        if !self.archive.is_sound(full).await? {
            self.archive
                .delete(vec![full.path(), full.checksum_path()])
                .await?;
            bail!("the archive did not return what was stored");
        }
        Ok(full)
    }

    /// Returns the object's size in bytes.
    async fn copy(
        &self,
        full: FullBackup,
        first: Bytes,
        replies: &mut Pieces,
        upload: &mut dyn MultipartUpload,
    ) -> Result<u64> {
        let (mut check, mut encryptor) = (StreamCheck::default(), self.recipients.encryptor()?);
        let (mut next, mut part, mut bytes) = (Some(first), Vec::new(), 0);
        let mut checksum = Checksum::new();
        while let Some(piece) = next {
            check.update(&piece);
            part.extend(encryptor.update(&piece)?);
            // Some servers insist on parts of one size, and on a last part that is not empty.
            while part.len() > PART_BYTES {
                let rest = part.split_off(PART_BYTES);
                checksum.update(&part);
                upload.put_part(part.into()).await?;
                (part, bytes) = (rest, bytes + PART_BYTES);
            }
            next = self.next_piece(replies).await?;
        }
        check.finish()?;
        part.extend(encryptor.finish()?);
        bytes += part.len();
        checksum.update(&part);
        upload.put_part(part.into()).await?;
        let line = checksum.line(full).into();
        self.archive.store.put(&full.checksum_path(), line).await?;
        upload.complete().await?;
        Ok(bytes as u64)
    }

    async fn next_piece(&self, replies: &mut Pieces) -> Result<Option<Bytes>> {
        timeout(self.timeout, replies.try_next())
            .await
            .context("the node stopped sending")?
    }
}
