//! Dividing partitions among workers. A node decides who gets which, and a worker keeps asking.

use std::{collections::HashMap, convert::Infallible, ops::Deref, time::Duration};

use bytes::Bytes;
use tidewater_wire::{
    Code, Method,
    claim_keys::Kind,
    sharingpb::{AssignRequest, AssignResponse, MAX_PARTITIONS, MAX_VALUE_BYTES, Standing},
};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    Revision,
    client::calls::{Client, revision_of},
    error::{Error, Result},
    recipes::{
        grant::Grant,
        queue::Claim,
        shared::{name_old_node, whole_millis},
    },
    routing::retry::Rejections,
    session::{fence::Fence, handle::Session, lease::delete_claim},
};

const DEFAULT_GATHER: Duration = Duration::from_secs(2);

/// How a session takes part in an assignment.
#[derive(Clone, Debug)]
pub struct AssignOptions {
    /// How many partitions there are, up to 4,096. A worker is rejected while another count is in use.
    pub partitions: u32,
    /// While no partition has an owner, the worker gives others this long to arrive.
    pub gather: Duration,
    /// What observers of `NAME/NUMBER` see while this worker owns that partition. Up to 1,024 bytes.
    pub value: Bytes,
}

/// A worker's part in an assignment. Dropping it leaves, and recalls all of the worker's partitions.
#[derive(Debug)]
#[must_use = "dropping an assignment leaves it"]
pub struct Assignment {
    partitions: mpsc::UnboundedReceiver<Result<Partition>>,
    failure: Option<Error>,
}

/// One partition, while it is owned. It is a [`Grant`], and nobody else gets it before it is released or
/// dropped, or its session ends. If that was not asked for, it may come back with a higher token.
#[derive(Debug)]
#[must_use = "dropping a partition releases it"]
pub struct Partition {
    number: u32,
    grant: Grant,
    /// Its sender is dropped to recall the partition.
    recall: watch::Receiver<()>,
}

/// The task behind an [`Assignment`].
struct Worker {
    client: Client,
    name: Bytes,
    options: AssignOptions,
    claim: Claim,
    joined_at: Instant,
    /// Of the last answer, or 0.
    digest: i64,
    /// The keys in the last answer, each with its means of recall unless that has been used.
    listed: HashMap<Bytes, Option<watch::Sender<()>>>,
    program: mpsc::UnboundedSender<Result<Partition>>,
}

impl AssignOptions {
    /// With 2 s to gather, and an empty value.
    pub fn new(partitions: u32) -> Self {
        Self {
            partitions,
            gather: DEFAULT_GATHER,
            value: Bytes::new(),
        }
    }
}

impl Session {
    /// Joins the workers that divide the partitions of `name`. Each gets an even share, give or take one.
    pub async fn assign(
        &self,
        name: impl AsRef<[u8]>,
        options: AssignOptions,
    ) -> Result<Assignment> {
        if !(1..=MAX_PARTITIONS).contains(&options.partitions)
            || options.value.len() > MAX_VALUE_BYTES
        {
            return Err(Error::Invalid(format!(
                "an assignment takes 1 to {MAX_PARTITIONS} partitions, and a value of up to {MAX_VALUE_BYTES} bytes"
            )));
        }
        let (client, name) = (&self.lease().client, Bytes::copy_from_slice(name.as_ref()));
        let claim = Claim::of_kind(self, &name, Kind::Partitions(options.partitions));
        let (program, partitions) = mpsc::unbounded_channel();
        let worker = Worker {
            claim: claim.send(client, &options.value).await?,
            client: client.patient(),
            name,
            options,
            joined_at: Instant::now(),
            digest: 0,
            listed: HashMap::new(),
            program,
        };
        tokio::spawn(worker.run());
        Ok(Assignment {
            partitions,
            failure: None,
        })
    }
}

impl Assignment {
    /// Waits for the next partition that this worker gets, through any outage. Cancelling the wait loses
    /// nothing. An error is final, and all of the worker's partitions are then recalled.
    pub async fn next(&mut self) -> Result<Partition> {
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            match self
                .partitions
                .recv()
                .await
                .unwrap_or(Err(Error::SessionLost))
            {
                Ok(mut partition) => {
                    partition.grant.set_handed_out(true);
                    if !partition.is_recalled() {
                        return Ok(partition);
                    }
                }
                Err(error) => self.failure = Some(error),
            }
        }
    }
}

impl Partition {
    /// From 0.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// Whether [`Self::recalled`] would return now.
    pub fn is_recalled(&self) -> bool {
        self.recall.has_changed().is_err() || !self.is_held()
    }

    /// Waits until the partition is wanted elsewhere, in doubt or gone. Then stop its work and release it.
    /// While [`Grant::is_held`] is true, there is time to finish a step or save a position.
    pub async fn recalled(&self) {
        let mut recall = self.recall.clone();
        tokio::select! {
            _ = recall.changed() => {}
            () = self.ended() => {}
        }
    }

    /// As [`Grant::release`].
    pub async fn release(self) -> Result<()> {
        self.grant.release().await
    }
}

impl Deref for Partition {
    type Target = Grant;

    fn deref(&self) -> &Grant {
        &self.grant
    }
}

impl Worker {
    async fn run(mut self) {
        let (session, program) = (self.claim.session.clone(), self.program.clone());
        tokio::select! {
            () = program.closed() => {}
            Err(error) = session.unless_lost(self.keep_asking()) => drop(program.send(Err(error))),
        }
        self.listed.values_mut().for_each(|recall| *recall = None);
        let mut rejections = Rejections::default();
        while let Err(error) = session.unless_lost(self.leave()).await
            && self.outlasts(&error)
        {
            rejections.pause().await;
        }
    }

    async fn keep_asking(&mut self) -> Result<Infallible> {
        let (mut rejections, mut standing) = (Rejections::default(), Standing::Waiting);
        loop {
            let outcome = match standing {
                Standing::Gone => self.join_again().await.map(|()| Standing::Waiting),
                Standing::Waiting | Standing::Holding => self.ask(Duration::MAX).await,
            };
            match outcome {
                Ok(now) => (rejections, standing) = (Rejections::default(), now),
                Err(error) if self.outlasts(&error) => rejections.pause().await,
                Err(error) => return Err(error),
            }
        }
    }

    /// A worker that has once been answered waits out a limit, a missing right or an old node, and says so.
    fn outlasts(&self, error: &Error) -> bool {
        let may_pass =
            matches!(error, Error::Rejected(status) if status.code != Code::FailedPrecondition);
        let outlasts = may_pass && self.digest != 0;
        if outlasts {
            tracing::warn!(name = ?self.name, %error, "cannot ask for partitions");
        }
        outlasts
    }

    async fn join_again(&mut self) -> Result<()> {
        let claim = Claim::of_kind(
            &self.claim.session,
            &self.name,
            Kind::Partitions(self.options.partitions),
        );
        self.claim = claim.send(&self.client, &self.options.value).await?;
        self.joined_at = Instant::now();
        Ok(())
    }

    /// Once the claim is gone nothing more can be given, so one answer lists whatever earlier calls took.
    async fn leave(&mut self) -> Result<()> {
        delete_claim(&self.client, self.claim.fence.key.clone()).await?;
        self.ask(Duration::ZERO).await.map(drop)
    }

    /// Waits up to `wait` for news, hands out the new partitions, and recalls those that should move.
    async fn ask(&mut self, wait: Duration) -> Result<Standing> {
        let session = &self.claim.session;
        let before = session.renewal_beyond_doubt().await?;
        let request = AssignRequest {
            claim: Some(self.claim.to_wire()),
            wait_ms: whole_millis(wait.min(session.longest_poll(&self.client).await?)),
            known_digest: self.digest,
            gather_ms: whole_millis(self.options.gather.saturating_sub(self.joined_at.elapsed())),
            value: self.options.value.clone(),
        };
        let reply = self.client.read(Method::Assign, &request).await;
        let reply: AssignResponse = reply.map_err(name_old_node).map_err(Error::in_session)?;
        let (standing, seen) = (reply.standing(), revision_of(reply.header));
        let mut earlier = std::mem::take(&mut self.listed);
        for listed in reply.partitions {
            let recall = earlier.remove(&listed.key).unwrap_or_else(|| {
                // Whatever does not reach the program is dropped, and so released.
                let fence = Fence {
                    key: listed.key.clone(),
                    token: Revision(listed.token),
                };
                let grant = Grant::of(Claim::given(session, fence), before, seen).ok();
                let mut grant = grant.filter(|_| !listed.should_release)?;
                grant.set_handed_out(false);
                let (sender, recall) = watch::channel(());
                let partition = Partition {
                    number: listed.number,
                    grant,
                    recall,
                };
                self.program.send(Ok(partition)).ok().map(|()| sender)
            });
            self.listed
                .insert(listed.key, recall.filter(|_| !listed.should_release));
        }
        self.digest = reply.digest;
        Ok(standing)
    }
}
