//! Keeping the cluster current. Changes come from one watch. What makes no revision is polled.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use tidewater_client::{Error as ClientError, WatchOptions};
use tidewater_state::MOVE_OVERTAKEN;
use tidewater_wire::{
    KeyRange, Method, Revision,
    operatorpb::{MoveStage, move_step_request::Step},
    pb,
};
use tokio::{sync::mpsc, time::sleep};

use super::{BEGIN_AGAIN, Move, News, Position, count_of, fallen_behind, of_etcd, refusal};
use crate::Error;

const POLL_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Replies of the watch that may wait while a request is on its way. They then go together.
const REPLIES_AHEAD: usize = 1024;
/// No more wait once they hold about this many KiB.
const KIB_AHEAD: usize = 64 << 10;

impl Error {
    /// Whether a failover or another command may be the cause.
    pub(super) fn may_pass(&self) -> bool {
        let (Self::Cluster(error) | Self::Etcd(error)) = self else {
            return false;
        };
        matches!(
            error,
            ClientError::Unavailable(_) | ClientError::OutcomeUnknown(_)
        ) || error.is(&MOVE_OVERTAKEN)
    }
}

impl Move<'_> {
    /// Follows etcd through any outage, and returns once the cluster has taken its place.
    pub async fn follow(&self) -> Result<(), Error> {
        let copying = async |at: &Position| {
            tokio::select! {
                outcome = self.copy_changes(at) => outcome,
                outcome = self.keep_polling() => outcome,
            }
        };
        // Wrong addresses must not pass for an outage.
        let at = self.position().await?;
        if at.stage() == MoveStage::Following {
            self.check_pair(&at).await?;
        }
        self.while_following(copying).await
    }

    /// Runs `work` whenever the cluster follows, until it is open or the work fails for good.
    pub(super) async fn while_following(
        &self,
        work: impl AsyncFn(&Position) -> Result<Infallible, Error>,
    ) -> Result<(), Error> {
        let is_following = async || {
            self.position()
                .await
                .map(|at| at.stage() == MoveStage::Following)
        };
        loop {
            let failure = match self.position().await {
                Ok(at) if at.stage() == MoveStage::Open => return Ok(()),
                Ok(at) if at.stage() == MoveStage::Sealed => None,
                Ok(at) => {
                    let Err(error) = work(&at).await;
                    // Once it is sealed, etcd stops, and Tidewater may take its addresses.
                    is_following().await.unwrap_or(true).then_some(error)
                }
                Err(error) => Some(error),
            };
            match failure {
                Some(error) if error.may_pass() => (self.tell)(News::Retrying(error)),
                Some(error) => return Err(error),
                None => {}
            }
            sleep(RETRY_AFTER).await;
        }
    }

    pub(super) async fn copy_changes(&self, at: &Position) -> Result<Infallible, Error> {
        self.check_pair(at).await?;
        let lost = |error| match error {
            ClientError::Compacted { .. } => fallen_behind(),
            error => of_etcd(error),
        };
        let options = WatchOptions {
            from: Some(at.revision().next()),
            previous_values: false,
        };
        let watching = (self.etcd.client).watch(KeyRange::prefix(Bytes::new()), options);
        let mut watch = watching.await.map_err(lost)?;
        let room = tokio::sync::Semaphore::new(KIB_AHEAD);
        let (sender, mut arrivals) = mpsc::channel(REPLIES_AHEAD);
        let receiving = async {
            loop {
                let events = watch.next().await.map_err(lost)?.events;
                let bytes: usize = events.iter().map(prost::Message::encoded_len).sum();
                let held = room.acquire_many((bytes >> 10).min(KIB_AHEAD) as u32).await;
                // The receiver lasts as long as this does.
                let _ = sender.send((events, held)).await;
            }
        };
        let sending = async {
            let mut replies = Vec::new();
            loop {
                arrivals.recv_many(&mut replies, REPLIES_AHEAD).await;
                let events = replies.iter_mut().flat_map(|(events, _)| events.drain(..));
                self.send_changes(at, events.collect()).await?;
                replies.clear();
            }
        };
        tokio::select! {
            outcome = receiving => outcome,
            outcome = sending => outcome,
        }
    }

    async fn keep_polling(&self) -> Result<Infallible, Error> {
        loop {
            let at = self.position().await?;
            if at.stage() != MoveStage::Following {
                return Err(ClientError::Rejected(MOVE_OVERTAKEN).into());
            }
            let (revision, theirs) = (at.revision(), self.etcd.header().await?.revision);
            let behind = theirs - revision.0;
            (self.tell)(News::Copied { revision, behind });
            self.copy_the_rest(&at).await?;
            sleep(POLL_EVERY).await;
        }
    }

    /// Copies what makes no revision.
    pub(super) async fn copy_the_rest(&self, at: &Position) -> Result<(), Error> {
        self.copy_leases().await?;
        self.copy_compaction(at).await?;
        if self.rules_revision_of_etcd(at).await? > at.rules_revision() {
            let news = "etcd's users or roles have changed: reading them from a new snapshot";
            (self.tell)(News::Step(news.into()));
            self.step(at, Step::Rules(self.download_rules().await?))
                .await?;
        }
        Ok(())
    }

    pub(super) async fn rules_revision_of_etcd(&self, at: &Position) -> Result<u64, Error> {
        let status: pb::AuthStatusResponse = self.etcd.read(Method::AuthStatus, &()).await?;
        match status.enabled == at.0.auth_enabled {
            true => Ok(status.auth_revision.max(1)),
            false => Err(refusal(format!(
                "etcd's authentication was switched on or off after the snapshot. {BEGIN_AGAIN}"
            ))),
        }
    }

    /// etcd names its compaction point only to a watch, which would replay all history. So this bisects.
    async fn copy_compaction(&self, at: &Position) -> Result<(), Error> {
        let is_compacted = async |revision: i64| {
            let request = count_of(&[0], &[], revision);
            match self
                .etcd
                .read::<pb::RangeResponse>(Method::Range, &request)
                .await
            {
                Err(Error::Etcd(ClientError::Compacted { .. })) => Ok(true),
                outcome => outcome.map(|_| false),
            }
        };
        let (mut gone, Revision(mut kept)) = (at.0.compacted.max(1), at.revision());
        if gone >= kept || !is_compacted(gone).await? {
            return Ok(());
        }
        while kept - gone > 1 {
            let middle = gone.midpoint(kept);
            *(if is_compacted(middle).await? {
                &mut gone
            } else {
                &mut kept
            }) = middle;
        }
        self.step(at, Step::Compact(kept)).await.map(drop)
    }
}
