//! Follows the cluster's log into an archive.
//!
//! The archive elects the uploader: only one can create the next segment, and whoever fails to
//! stands by until segments stop appearing. So the cluster holds no lease or key for its backup,
//! and an uploader that was paused can overwrite nothing.

use std::{convert::Infallible, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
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
    Archive, Recipients, Segment, Source,
    archive::{Unusable, segment_path},
    messages::describe,
    owners::Owner,
    pruning::Pruner,
    segment::Link,
};

/// An uploader that has stored nothing for this many intervals is replaced.
const SILENT_INTERVALS: u32 = 3;
/// A node may keep as little as 64 MiB of log, which a burst can fill within an interval. So the log
/// is read at least this often, and is stored early if [`BURST_BYTES`] of it wait.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const BURST_BYTES: usize = 1 << 20;

pub struct Uploader<S> {
    pub client: S,
    /// A client for each node by itself, since one may still have entries that another has dropped.
    pub nodes: Vec<S>,
    /// How long a node may pause while it sends a full backup.
    pub timeout: Duration,
    pub archive: Archive,
    pub recipients: Recipients,
    pub schedule: Schedule,
    /// This machine's time, since 1970.
    pub wall_clock: Box<dyn Fn() -> Duration>,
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
    /// The numbers of its first and last segments, or 0 before this uploader has stored one.
    pub chain: u64,
    pub segment: u64,
    pub last: LogPosition,
    /// The cluster's time, since 1970, when the last segment was read.
    pub now_seconds: u64,
    /// The last second, since 1970, whose writes are all stored.
    pub complete_seconds: u64,
    /// The size of the segments that this uploader has stored.
    pub log_bytes: u64,
    /// When the first full backup of the chain that this uploader relies on was taken, since 1970.
    pub full_seconds: Option<u64>,
}

impl Saved {
    /// The latest time, since 1970, to which the chain can be restored.
    fn restorable_seconds(&self) -> Option<u64> {
        (self.full_seconds? <= self.complete_seconds).then_some(self.complete_seconds)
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

impl<S: Source> Uploader<S> {
    /// Uploads until the archive turns out to be unusable, or the cluster rejects the first call.
    pub async fn follow(&self) -> Result<Infallible> {
        if let Err(error) = self.read_log(None, 0).await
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
        if error.is::<Unusable>() {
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
        let outcome = tokio::select! {
            biased;
            outcome = self.store_segments(&saved, follows, seen) => outcome,
            Err(error) = self.keep_full_backups(&saved, follows) => Err(error),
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
            other.taken_over_from == Some(from.cluster)
                && other.last.map(Owner::of) == log.last.map(Owner::of)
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
        let start = self.read_log(None, 0).await?.log;
        if !self.may_write(&start, follows, seen).await? {
            return Ok(None);
        }
        let first = self.archive.last_segment().await? + 1;
        let link = self.link_to(first - 1).await?;
        let (mut after, mut chain) = (
            link.map(|link| link.last),
            link.map_or(first, |link| link.chain),
        );
        let (mut number, mut due) = (first, Instant::now());
        loop {
            let began = Instant::now();
            let reached = saved.borrow().restorable_seconds();
            let segment = self.read_log(after, reached.unwrap_or(0)).await?;
            // That call has also set the node's metric.
            if !follows && reached >= Some(start.began_seconds) {
                return Ok(reached);
            }
            let is_current = segment.complete_seconds().is_some();
            let is_small = is_current && segment.encoded_len() < BURST_BYTES;
            if is_small && segment.after.is_some() && began < due {
                sleep_until(due.min(began + LONGEST_PAUSE)).await;
                continue;
            }
            let last = segment.log.last.unwrap_or_default();
            if segment.after.is_none() {
                if !self.may_write(&segment.log, follows, seen).await? {
                    return Ok(None);
                }
                chain = number;
            }
            let object = segment.seal(chain, &self.recipients)?;
            let bytes = object.len() as u64;
            // After a long pause this number may be free only because its segment was pruned.
            let is_outdated = number > first && !self.archive.has_segment(number - 1).await?;
            if is_outdated || !self.archive.create(&segment_path(number), object).await? {
                return Ok(None);
            }
            // The pause may also have come after that check. Pruning always leaves a later full backup.
            let newest = self.archive.full_backups().await?.pop();
            if newest.is_some_and(|full| full.segment >= number) {
                return Ok(None);
            }
            seen.note(number);
            if number == first {
                info!("uploading, from segment {number}");
            }
            saved.send_modify(|saved| {
                *saved = Saved {
                    chain,
                    segment: number,
                    last,
                    now_seconds: segment.log.ended_seconds,
                    complete_seconds: segment.complete_seconds().unwrap_or(saved.complete_seconds),
                    log_bytes: saved.log_bytes + bytes,
                    full_seconds: saved.full_seconds.filter(|_| saved.chain == chain),
                };
            });
            (after, number) = (Some(last), number + 1);
            due = began + self.schedule.interval;
            if is_small {
                sleep_until(due.min(began + LONGEST_PAUSE)).await;
            }
        }
    }

    /// `None` if the next segment has to start a new chain.
    async fn link_to(&self, number: u64) -> Result<Option<Link>> {
        let path = segment_path(number);
        let link = self.archive.get(&path).await?.and_then(|object| {
            Link::of(&object)
                .inspect_err(|error| warn!("cannot go on from {path}: {error}"))
                .ok()
        });
        let has_same_keys = |link: &Link| link.recipients == self.recipients.fingerprint();
        ensure!(
            !self.recipients.is_empty() || link.as_ref().is_none_or(has_same_keys),
            Unusable("it is encrypted: give --encrypt-to, or name a new folder or prefix")
        );
        Ok(link.filter(has_same_keys))
    }

    pub(crate) async fn log_end(&self) -> Result<LogPosition> {
        Ok(self.read_log(None, 0).await?.log.last.unwrap_or_default())
    }

    /// The entries that follow `after`, or the start of a new chain if no node has them.
    async fn read_log(
        &self,
        mut after: Option<LogPosition>,
        saved_seconds: u64,
    ) -> Result<Segment> {
        let request = |after| ReadLogRequest {
            after,
            saved_seconds,
        };
        let mut reply = self.client.read_log(request(after)).await;
        if let Some(last) = after
            && reply
                .as_ref()
                .is_err_and(|error| error.is(&LOG_DISCONTINUED))
        {
            let end = self.client.read_log(request(None)).await?;
            // The nodes that a takeover left behind would each take a whole timeout.
            if end.taken_over_from != Some(last.cluster) {
                if let Some(log) = self.ask_every_node(request(after), |_| true).await {
                    return Ok(Segment { after, log });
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
            reply => Ok(Segment { after, log: reply? }),
        }
    }
}
