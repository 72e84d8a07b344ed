//! Locks with several holders: the readers of a read-write lock, and semaphores.
//!
//! The claim is put and deleted as a plain lock's is. A node says when it holds.

use std::time::Duration;

use tidewater_wire::{
    Code, Method, Status,
    claim_keys::Kind,
    sharingpb::{Standing, TurnRequest, TurnResponse},
};
use tokio::time::{Instant, sleep};

use crate::{
    client::calls::{Client, revision_of},
    error::{Error, Result},
    recipes::{grant::Grant, queue::Claim},
    routing::vigil::Limits,
    session::{handle::Session, lease::Renewal, state::SessionState},
};

const TOO_OLD: Status = Status::constant(
    Code::Unimplemented,
    "shared locks, semaphores and partitions need Tidewater 0.4.0 or later on every node",
);

/// How a lock is shared. Either way, it and a plain [`Session::lock`] of its name exclude each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// With any number of other readers. A reader queues behind a writer that is waiting.
    Read,
    /// As a semaphore with this many permits. A caller is rejected while another limit is in use.
    Limit(u32),
}

impl Session {
    /// Waits for a share of a lock, in order of arrival and through any outage. Cancelling the wait
    /// gives up the place in the queue.
    pub async fn lock_shared(&self, name: impl AsRef<[u8]>, share: Share) -> Result<Grant> {
        let client = self.lease().client.patient();
        let grant = self.take_share(&client, name.as_ref(), share, None).await?;
        Ok(grant.expect("the wait has no end"))
    }

    /// Takes a share of a lock if its turn comes within `wait`, which may be zero. `None` means that the
    /// cluster has said so; it has the client's timeout beyond `wait` for that.
    pub async fn try_lock_shared(
        &self,
        name: impl AsRef<[u8]>,
        share: Share,
        wait: Duration,
    ) -> Result<Option<Grant>> {
        let client = self.lease().client.with_more_time(wait);
        let until = Instant::now().checked_add(wait);
        client
            .in_time(self.take_share(&client, name.as_ref(), share, until))
            .await
    }

    async fn take_share(
        &self,
        client: &Client,
        name: &[u8],
        share: Share,
        until: Option<Instant>,
    ) -> Result<Option<Grant>> {
        let kind = match share {
            Share::Read => Kind::Shared,
            Share::Limit(0) => {
                return Err(Error::Invalid(
                    "a semaphore's limit must be at least 1".into(),
                ));
            }
            Share::Limit(limit) => Kind::Limit(limit),
        };
        let join = || Claim::of_kind(self, name, kind).send(client, b"");
        self.unless_lost(async {
            let mut claim = join().await?;
            loop {
                let before = self.renewal_beyond_doubt().await?;
                let left = until.map_or(Duration::MAX, |at| {
                    at.saturating_duration_since(Instant::now())
                });
                let wait = left.min(self.longest_poll(client).await?);
                // Without room for a long poll, it does the waiting itself.
                let long_poll = client.long_polls.try_acquire();
                let request = TurnRequest {
                    claim: Some(claim.to_wire()),
                    wait_ms: long_poll.as_ref().map_or(0, |_| whole_millis(wait)),
                    gives_up: left.is_zero(),
                };
                let reply: TurnResponse = client
                    .read(Method::Turn, &request)
                    .await
                    .map_err(name_old_node)?;
                let has_waited = long_poll.map(drop).is_ok();
                match reply.standing() {
                    Standing::Holding => {
                        match Grant::of(claim, before, revision_of(reply.header)) {
                            Ok(grant) => return Ok(Some(grant)),
                            Err(in_doubt) => claim = *in_doubt,
                        }
                    }
                    Standing::Waiting if left.is_zero() => {
                        // The answer is known, and a withdrawal that fails goes on in the background.
                        let _ = claim.withdraw().await;
                        return Ok(None);
                    }
                    Standing::Waiting if has_waited => {}
                    Standing::Waiting => sleep(wait).await,
                    // If the key has gone with the lease, joining again says so.
                    Standing::Gone => claim = join().await?,
                }
            }
        })
        .await
    }

    /// The latest renewal, once the session is not in doubt.
    pub(super) async fn renewal_beyond_doubt(&self) -> Result<Renewal> {
        self.changed_from(SessionState::InDoubt).await;
        self.lease().renewal().ok_or(Error::SessionLost)
    }

    /// For how long a node may put off its answer. The call must not pass for a silent one, and the
    /// renewal before it must still vouch for a grant.
    pub(super) async fn longest_poll(&self, client: &Client) -> Result<Duration> {
        let patience = Limits::of(client.route().await?.connection(), 0).patience;
        Ok((patience / 2).min(self.ttl() / 4))
    }
}

pub(super) fn whole_millis(time: Duration) -> u32 {
    u32::try_from(time.as_micros().div_ceil(1000)).unwrap_or(u32::MAX)
}

pub(super) fn name_old_node(error: Error) -> Error {
    match error {
        Error::Rejected(status) if status.code == Code::Unimplemented => Error::Rejected(TOO_OLD),
        error => error,
    }
}
