//! Follows the cluster's log into an archive.
//!
//! The archive elects the uploader: only one can create the next segment, and whoever fails to
//! stands by until segments stop appearing. So the cluster holds no lease or key for its backup,
//! and an uploader that was paused can overwrite nothing.

use std::{convert::Infallible, pin::pin, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
use object_store::ObjectStoreExt;
use prost::Message;
use tidewater_client::Error;
use tidewater_node::machine::LOG_DISCONTINUED;
use tidewater_wire::{
    ClusterId, Code,
    operatorpb::{LogPosition, ReadLogRequest, ReadLogResponse},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};
use tracing::{info, warn};

use crate::{
    Archive, Clocks, Recipients, Segment, Source,
    archive::{Unusable, segment_path},
    encryption::AGE_MAGIC,
    location::has_expired_keys,
    messages::describe,
    owners::Owner,
    pruning::Pruner,
    segment::Link,
};

/// An uploader that has stored nothing for this many intervals is replaced.
const SILENT_INTERVALS: u32 = 3;
/// A node keeps only so much log for an archive, and a burst can fill that within an interval. So the log
/// is read at least this often, and is stored early if [`BURST_BYTES`] of it wait.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const BURST_BYTES: usize = 1 << 20;
/// How long a few MiB of log may take to arrive, from a node that answers short calls in time.
const SLOW_READ_TIME: Duration = Duration::from_secs(180);
/// A command that does not follow gives up on the time after this many intervals of doubt.
const DOUBTFUL_INTERVALS: u32 = 5;

pub struct Uploader<S> {
    /// A random number, by which it knows its own segments.
    pub id: u64,
    pub client: S,
    /// A client for each node by itself, since one may still have entries that another has dropped.
    pub nodes: Vec<S>,
    /// How long a node may pause while it sends a full backup.
    pub timeout: Duration,
    pub archive: Archive,
    pub recipients: Recipients,
    pub schedule: Schedule,
    pub clocks: Clocks<S>,
}

#[derive(Clone, Copy)]
pub struct Schedule {
    /// Between two segments.
    pub interval: Duration,
    /// The longest time between two full backups.
    pub full_interval: Duration,
    /// How far back a restore must be able to go. With `None`, nothing is deleted.
    pub keep: Option<Duration>,
}

/// What the archive holds of the chain that this uploader is extending.
#[derive(Clone, Copy, Default)]
pub(crate) struct Saved {
    /// The number of its last segment, or 0 before this uploader has stored one.
    pub segment: u64,
    pub link: Link,
    /// When the last segment was read, since 1970, unless that is in doubt.
    pub now_seconds: Option<u64>,
    /// Whether another uploader has taken over.
    pub is_over: bool,
    /// When the first full backup of the chain that this uploader relies on was taken, since 1970.
    pub full_seconds: Option<u64>,
}

impl Saved {
    /// The latest time, since 1970, to which the chain can be restored.
    fn restorable_seconds(&self) -> Option<u64> {
        let reached = self.link.timeline?.reached_seconds;
        (self.full_seconds? <= reached).then_some(reached)
    }
}

/// The archive's last segment, and when this uploader first knew of it.
#[derive(Default)]
struct LastSeen(Option<(u64, Instant)>);

impl LastSeen {
    /// Returns since when `number` has been the last.
    fn note(&mut self, number: u64) -> Instant {
        self.0.take_if(|(seen, _)| *seen != number);
        self.0.get_or_insert((number, Instant::now())).1
    }
}

/// Whether takeovers, none of them a rehearsal, have led from `cluster` to that of `log`.
fn succeeds(log: &ReadLogResponse, cluster: u64) -> bool {
    log.taken_over_from == Some(cluster) || log.earlier_predecessors.contains(&cluster)
}

impl<S: Source> Uploader<S> {
    /// Uploads until the archive turns out to be unusable, or the cluster rejects the first call.
    pub async fn follow(&self) -> Result<Infallible> {
        if let Err(error) = self.read_log(ReadLogRequest::default()).await
            && matches!(
                error.downcast_ref(),
                Some(Error::Rejected(_) | Error::Invalid(_))
            )
        {
            return Err(error);
        }
        let (mut seen, mut pruner) = (LastSeen::default(), Pruner::default());
        loop {
            let turn = async {
                self.lead(true, &mut seen, &mut pruner).await?;
                self.stand_by(&mut seen).await
            };
            if let Err(error) = turn.await {
                self.pause_after(error).await?;
            }
        }
    }

    /// Brings the archive up to date. Returns the time, since 1970, to which it can be restored.
    pub async fn catch_up(&self) -> Result<u64> {
        let (mut seen, mut pruner) = (LastSeen::default(), Pruner::default());
        match self.lead(false, &mut seen, &mut pruner).await {
            Ok(Some(seconds)) => Ok(seconds),
            Ok(None) => bail!("another uploader is writing there"),
            Err(error) => bail!(describe(&error)),
        }
    }

    /// Returns the error if there is no point in trying again.
    pub(crate) async fn pause_after(&self, error: anyhow::Error) -> Result<()> {
        if error.is::<Unusable>() || has_expired_keys(&error) {
            return Err(error);
        }
        warn!(
            "the backup failed, and will be tried again: {}",
            describe(&error)
        );
        sleep(self.schedule.interval).await;
        Ok(())
    }

    /// Uploads until another uploader takes over. Unless it `follows`, it also ends once the
    /// archive is up to date, and then returns the time that it reaches.
    async fn lead(
        &self,
        follows: bool,
        seen: &mut LastSeen,
        pruner: &mut Pruner,
    ) -> Result<Option<u64>> {
        let saved = watch::Sender::new(Saved::default());
        let outcome = {
            let mut full_backups = pin!(self.keep_full_backups(&saved, follows, pruner));
            let outcome = tokio::select! {
                biased;
                outcome = self.store_segments(&saved, follows, seen) => outcome,
                Err(error) = &mut full_backups => Err(error),
            };
            // A full backup that is under way is finished, or runs that overlap would never store one.
            if matches!(outcome, Ok(None)) && saved.borrow().segment > 0 {
                saved.send_modify(|saved| saved.is_over = true);
                full_backups.await?;
            }
            outcome
        };
        if (outcome.as_ref()).is_err_and(|error| error.is::<object_store::Error>()) {
            // The first error is the one to report.
            let _ = self.make_room(pruner).await;
        }
        outcome
    }

    async fn stand_by(&self, seen: &mut LastSeen) -> Result<()> {
        info!("standing by: another uploader is writing");
        let (mut number, mut silences) = (self.archive.last_segment().await?, 0);
        while silences < SILENT_INTERVALS {
            seen.note(number);
            sleep(self.schedule.interval).await;
            silences += 1;
            while self.archive.has_segment(number + 1).await? {
                (number, silences) = (number + 1, 0);
            }
        }
        Ok(())
    }

    /// Whether the cluster whose log has the end `log` may write to the archive now. A takeover's
    /// cluster inherits the archive once nobody extends it for the old one.
    async fn may_write(
        &self,
        log: &ReadLogResponse,
        follows: bool,
        seen: &mut LastSeen,
    ) -> Result<bool> {
        let own = Owner::of(log.last.unwrap_or_default());
        // An archive that has vanished is not begun again, as on the disk below its volume.
        if seen.0.is_some() {
            self.archive.check_reach().await?;
        }
        loop {
            let (owner, former) = self.archive.claim(own).await?;
            if owner == own {
                return Ok(true);
            }
            let (own_id, owner_id) = (ClusterId(own.cluster), ClusterId(owner.cluster));
            // The old cluster is about to be stopped, and other endpoints may lead to the new one.
            ensure!(
                !former.contains(&own),
                "cluster {owner_id} has taken over from {own_id}, which answered"
            );
            ensure!(
                self.has_taken_over(log, owner).await,
                Unusable("it holds the backup of another cluster: name a new folder or prefix")
            );
            ensure!(
                follows,
                "it holds the backup from before a takeover: give --follow once to go on in it, or name a new folder or prefix"
            );
            let asked = Instant::now();
            let since = seen.note(self.archive.last_segment().await?);
            if asked < since + SILENT_INTERVALS * self.schedule.interval {
                warn!(
                    "cluster {own_id} has taken over, and is backed up once the backup of {owner_id} is silent"
                );
                return Ok(false);
            }
            info!("handing the archive from cluster {owner_id} to {own_id}, which has taken over");
            let first = former.first().copied().unwrap_or(owner);
            self.archive.hand_over(first, owner, own).await?;
        }
    }

    /// Only a takeover's survivors know of it, so every node of `log`'s cluster may have to be asked.
    async fn has_taken_over(&self, log: &ReadLogResponse, from: Owner) -> bool {
        let confirms = |other: &ReadLogResponse| {
            succeeds(other, from.cluster) && other.last.map(Owner::of) == log.last.map(Owner::of)
        };
        confirms(log)
            || self
                .ask_every_node(ReadLogRequest::default(), confirms)
                .await
                .is_some()
    }

    /// The first reply that `is_wanted`. It asks all at once, since a node that is down takes a whole timeout.
    async fn ask_every_node(
        &self,
        request: ReadLogRequest,
        is_wanted: impl Fn(&ReadLogResponse) -> bool,
    ) -> Option<ReadLogResponse> {
        let mut replies =
            FuturesUnordered::from_iter(self.nodes.iter().map(|node| node.read_log(request)));
        while let Some(reply) = replies.next().await {
            if let Some(log) = reply.ok().filter(&is_wanted) {
                return Some(log);
            }
        }
        None
    }

    async fn store_segments(
        &self,
        saved: &watch::Sender<Saved>,
        follows: bool,
        seen: &mut LastSeen,
    ) -> Result<Option<u64>> {
        let (asked, start) = (
            Instant::now(),
            self.read_log(ReadLogRequest::default()).await?,
        );
        if !self.may_write(&start.log, follows, seen).await? {
            return Ok(None);
        }
        let first = self.archive.last_segment().await? + 1;
        let inherited = self.link_to(first - 1).await?;
        let has_same_keys = |link: &Link| link.recipients == self.recipients.fingerprint();
        let mut after = inherited.filter(has_same_keys).map(|link| link.last);
        let mut link = Link {
            uploader: self.id,
            leaps: self.archive.leaps(inherited).await?,
            ..inherited.unwrap_or_default()
        };
        let archive = *link.archive.get_or_insert(self.id);
        let timeline = link.timeline.unwrap_or_default();
        self.clocks.archived_seconds.set(timeline.reached_seconds);
        let start = self.with_agreed_times(asked, start).await;
        let (mut number, mut due) = (first, Instant::now());
        let (mut wanted_seconds, mut doubts) = (start.ended_seconds(), 0);
        loop {
            let began = Instant::now();
            let reached = saved.borrow().restorable_seconds();
            let request = ReadLogRequest {
                after,
                saved_seconds: reached.unwrap_or(0),
                archive,
                place: self.archive.place,
            };
            let segment = self.read_log(request).await?;
            // That call has also set the node's metric.
            if !follows && wanted_seconds.is_some() && reached >= wanted_seconds {
                return Ok(reached);
            }
            ensure!(
                follows || doubts < DOUBTFUL_INTERVALS || saved.borrow().full_seconds.is_none(),
                "the writes are saved, but without their times: the nodes' clocks disagree, or too few nodes answer"
            );
            let is_current = segment.log.state_hash.is_some();
            let is_small = is_current && segment.encoded_len() < BURST_BYTES;
            if is_small && segment.after.is_some() && began < due {
                sleep_until(due.min(began + LONGEST_PAUSE)).await;
                continue;
            }
            let segment = self.with_agreed_times(began, segment).await;
            if segment.after.is_none() && !self.may_write(&segment.log, follows, seen).await? {
                return Ok(None);
            }
            link.extend(number, &segment);
            link.uploaders_seconds = (self.clocks.own)().as_secs();
            let object = segment.seal(link, &self.recipients)?;
            // After a long pause this number may be free only because its segment was pruned.
            let is_outdated = number > first && !self.archive.has_segment(number - 1).await?;
            if is_outdated || !self.create_segment(number, object).await? {
                return Ok(None);
            }
            // The pause may also have come after that check. Pruning always leaves a later full backup.
            let newest = self.archive.full_backups().await?.pop();
            if newest.is_some_and(|full| full.segment >= number) {
                return Ok(None);
            }
            seen.note(number);
            // The volume may have gone since that check, and the put has then made its folders again.
            self.archive.check_reach().await?;
            self.archive.note_end(number).await?;
            if number == first {
                info!("uploading, from segment {number}");
            }
            saved.send_modify(|saved| {
                *saved = Saved {
                    segment: number,
                    link,
                    now_seconds: segment.began_seconds(),
                    is_over: false,
                    full_seconds: (saved.full_seconds).filter(|_| saved.link.chain == link.chain),
                };
            });
            // A leap back must not leave the command waiting for the time before it.
            wanted_seconds = wanted_seconds
                .into_iter()
                .chain(segment.ended_seconds())
                .min();
            doubts = match link.timeline.is_some_and(|it| it.is_in_doubt()) {
                true => doubts + u32::from(is_current),
                false => 0,
            };
            (after, number) = (Some(link.last), number + 1);
            due = began + self.schedule.interval;
            if is_small {
                sleep_until(due.min(began + LONGEST_PAUSE)).await;
            }
        }
    }

    /// Returns false if another uploader was quicker.
    async fn create_segment(&self, number: u64, object: Vec<u8>) -> Result<bool> {
        let path = segment_path(number);
        // A put whose answer was lost is repeated, and then finds its own object.
        Ok(self.archive.create(&path, object.clone()).await?
            || (self.archive.get(&path).await?).is_some_and(|stored| stored == object))
    }

    /// Fails if this uploader would go on in the clear in an encrypted archive.
    async fn link_to(&self, number: u64) -> Result<Option<Link>> {
        let link = self.archive.link(number).await?;
        if self.recipients.is_empty() {
            let is_encrypted = match link {
                Some(link) => link.recipients != self.recipients.fingerprint(),
                None => self.was_encrypted().await?,
            };
            ensure!(
                !is_encrypted,
                Unusable("it is encrypted: give --encrypt-to, or name a new folder or prefix")
            );
        }
        Ok(link)
    }

    /// Judges by the last segment that can be read, or else by the newest full backup.
    async fn was_encrypted(&self) -> Result<bool> {
        for number in self.archive.segments_after(0).await?.into_iter().rev() {
            if let Some(link) = self.archive.link(number).await? {
                return Ok(link.recipients != self.recipients.fingerprint());
            }
        }
        let (all, length) = (self.archive.full_backups().await?, AGE_MAGIC.len() as u64);
        Ok(match all.iter().rfind(|full| full.bytes >= length) {
            Some(full) => {
                self.archive
                    .store
                    .get_range(&full.path(), 0..length)
                    .await?
                    == AGE_MAGIC
            }
            None => false,
        })
    }

    /// Replaces the times of a `segment` that was asked for at `asked`, or marks them as in doubt.
    async fn with_agreed_times(&self, asked: Instant, mut segment: Segment) -> Segment {
        let log = &mut segment.log;
        // A node of 0.4.0 does not tell. The spare full backup covers a leap of about this much.
        let usual_wait = self.schedule.full_interval + self.schedule.interval;
        log.steady_seconds.get_or_insert(usual_wait.as_secs());
        let agreed = self
            .date(asked, log.began_seconds..=log.ended_seconds)
            .await;
        match agreed {
            Some(agreed) => (log.began_seconds, log.ended_seconds) = agreed.into_inner(),
            None => segment.is_in_doubt = true,
        }
        segment
    }

    pub(crate) async fn dated_log_end(&self) -> Result<Segment> {
        let (asked, end) = (
            Instant::now(),
            self.read_log(ReadLogRequest::default()).await?,
        );
        Ok(self.with_agreed_times(asked, end).await)
    }

    pub(crate) async fn log_end(&self) -> Result<LogPosition> {
        Ok(self
            .read_log(ReadLogRequest::default())
            .await?
            .log
            .last
            .unwrap_or_default())
    }

    /// The entries that are `wanted`, or the start of a new chain if no node has them.
    async fn read_log(&self, wanted: ReadLogRequest) -> Result<Segment> {
        let (mut after, request) = (wanted.after, |after| ReadLogRequest { after, ..wanted });
        let mut reply = self.client.read_log(request(after)).await;
        if after.is_some() && matches!(reply, Err(Error::Unavailable(_))) {
            self.client.read_log(request(None)).await?;
            let patient = self.client.with_timeout(SLOW_READ_TIME.max(self.timeout));
            reply = patient.read_log(request(after)).await;
        }
        if let Some(last) = after
            && reply
                .as_ref()
                .is_err_and(|error| error.is(&LOG_DISCONTINUED))
        {
            let end = self.client.read_log(request(None)).await?;
            // The nodes that a takeover left behind would each take a whole timeout.
            if !succeeds(&end, last.cluster) {
                if let Some(log) = self.ask_every_node(request(after), |_| true).await {
                    return Ok(Segment::new(after, log));
                }
                warn!(
                    "no node has the log entries that come next: starting over with a full backup"
                );
            }
            after = None;
            reply = self.client.read_log(request(None)).await;
        }
        match reply {
            Err(Error::Rejected(status)) if status.code == Code::Unimplemented => {
                let error = anyhow::Error::new(Error::Rejected(status));
                Err(error
                    .context("the node is too old for a continuous backup, or is not Tidewater"))
            }
            reply => Ok(Segment::new(after, reply?)),
        }
    }
}
