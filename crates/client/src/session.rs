//! Leases that renew themselves.
//!
//! The cluster promises that a lease lasts a full TTL from when an acknowledged renewal was
//! *sent*. A session counts from that moment on the local monotonic clock:
//!
//! ```text
//! renewal sent        next renewal       in doubt   may expire
//!      |-------------------|----------------|----------|
//!      0                  1/3              4/5        TTL
//! ```
//!
//! Doubt is not loss. Leases do not age while the cluster has no leader, so a session keeps
//! trying, and is lost only when the cluster says so.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{Code, Method, Status, errors, pb};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{Client, Error, LeaseId, Result, Revision, retry::Backoff, route::Route};

const RENEWALS_PER_TTL: u32 = 3;
/// Doubt begins with this share of the TTL left, so that the holder has time to stop.
const WARNING_DIVISOR: u32 = 5;

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the renewal stream");

/// A lease, renewed in the background. Clones share it, and dropping the last revokes it.
#[derive(Clone, Debug)]
pub struct Session(Arc<Handle>);

/// Whether a session, and so its keys and locks, can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionState {
    /// Renewals are being acknowledged.
    Alive,
    /// They are not. The lease may expire at [`Session::valid_until`], so stop acting as a holder.
    /// The session becomes alive again if a renewal gets through.
    InDoubt,
    /// The lease has ended, for good.
    Lost,
}

/// What the clones share. The background task does not hold it, so it can be dropped.
#[derive(Debug)]
struct Handle {
    lease: Lease,
    claims: AtomicU64,
}

/// A session's lease, which does not keep the session open.
#[derive(Clone, Debug)]
pub(crate) struct Lease {
    pub client: Client,
    pub id: LeaseId,
    ttl: Duration,
    standing: watch::Sender<Standing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// With when the last acknowledged renewal was sent.
    Renewed(Instant),
    /// Dropped without [`Session::close`], so not yet revoked.
    Abandoned,
    Ended,
}

impl Client {
    /// Opens a session. The TTL is rounded up to whole seconds, and the cluster may raise it.
    pub async fn session(&self, ttl: Duration) -> Result<Session> {
        let request = pb::LeaseGrantRequest {
            ttl: ttl.as_secs_f64().ceil() as i64,
            id: 0,
        };
        let sent = Instant::now();
        // A grant whose reply is lost makes a lease that nobody uses, and that expires by itself.
        let reply: pb::LeaseGrantResponse = self.read(Method::LeaseGrant, &request).await?;
        let lease = Lease {
            client: self.clone(),
            id: LeaseId(reply.id),
            ttl: Duration::from_secs(reply.ttl.unsigned_abs()),
            standing: watch::Sender::new(Standing::Renewed(sent)),
        };
        tokio::spawn(lease.clone().maintain());
        Ok(Session(Arc::new(Handle {
            lease,
            claims: AtomicU64::new(0),
        })))
    }
}

impl Session {
    /// The lease's id.
    pub fn id(&self) -> LeaseId {
        self.0.lease.id
    }

    /// The TTL that the cluster granted.
    pub fn ttl(&self) -> Duration {
        self.0.lease.ttl
    }

    /// The lease cannot expire before this moment. `None` once the session is lost.
    pub fn valid_until(&self) -> Option<Instant> {
        Some(self.0.lease.renewed()? + self.ttl())
    }

    fn doubtful_from(&self) -> Option<Instant> {
        Some(self.valid_until()? - self.ttl() / WARNING_DIVISOR)
    }

    /// The state now. It reads the clock, so it is right even just after the process was paused.
    pub fn state(&self) -> SessionState {
        match self.doubtful_from() {
            Some(doubt) if Instant::now() < doubt => SessionState::Alive,
            Some(_) => SessionState::InDoubt,
            None => SessionState::Lost,
        }
    }

    /// Waits until the state is no longer `known`, and returns it.
    pub async fn changed_from(&self, known: SessionState) -> SessionState {
        let mut standing = self.0.lease.standing.subscribe();
        loop {
            let doubt = self.doubtful_from();
            match (self.state(), doubt) {
                (state, _) if state != known => return state,
                (SessionState::Alive, Some(doubt)) => {
                    _ = timeout_at(doubt, standing.changed()).await
                }
                _ => _ = standing.changed().await,
            }
        }
    }

    /// Waits until the session is lost.
    pub async fn lost(&self) {
        self.0.lease.over().await;
    }

    /// Sets a key that is deleted when the session ends.
    pub async fn put(&self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Result<Revision> {
        let client = &self.0.lease.client;
        let put = client.put_leased(key.into(), value.into(), self.id());
        put.await.map_err(Error::in_session)
    }

    /// Ends the session for every clone, and deletes its keys. If this fails, the lease expires.
    pub async fn close(&self) -> Result<()> {
        // First, so that no clone believes in a lock that the cluster has already passed on.
        self.0.lease.standing.send_replace(Standing::Ended);
        self.0.lease.revoke().await
    }

    pub(crate) fn lease(&self) -> &Lease {
        &self.0.lease
    }

    /// A number that no other claim of this session has.
    pub(crate) fn next_claim(&self) -> u64 {
        self.0.claims.fetch_add(1, Relaxed)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.lease.advance(Standing::Abandoned);
    }
}

impl Lease {
    fn renewed(&self) -> Option<Instant> {
        match *self.standing.borrow() {
            Standing::Renewed(sent) => Some(sent),
            Standing::Abandoned | Standing::Ended => None,
        }
    }

    /// A late acknowledgement must not bring a closed session back.
    fn advance(&self, next: Standing) {
        self.standing.send_modify(|standing| {
            if matches!(standing, Standing::Renewed(_)) {
                *standing = next;
            }
        });
    }

    pub async fn over(&self) {
        let is_over = |standing: &Standing| !matches!(standing, Standing::Renewed(_));
        let _ = self.standing.subscribe().wait_for(is_over).await;
    }

    async fn maintain(self) {
        tokio::select! {
            () = self.over() => {}
            () = self.renew_until_gone() => self.advance(Standing::Ended),
        }
        if *self.standing.borrow() == Standing::Abandoned {
            let _ = self.revoke().await;
        }
    }

    async fn renew_until_gone(&self) {
        let router = &self.client.router;
        let mut backoff = Backoff::default();
        loop {
            backoff.pause().await;
            let (route, failure) = match router.route().await {
                Ok(route) => match route.unless_left(self.renew_on(&route, &mut backoff)).await {
                    Ok(()) => return,
                    Err(status) => (Some(route), status),
                },
                Err(status) => (None, status),
            };
            // Even a final error, such as a changed password, does not show that the lease is
            // gone. The session falls into doubt, and recovers if the cause is put right.
            let _ = backoff.failed(router, route.as_deref(), &failure);
        }
    }

    /// Renews on one stream, until it breaks or the lease is gone.
    async fn renew_on(
        &self,
        route: &Route,
        backoff: &mut Backoff,
    ) -> std::result::Result<(), Status> {
        let connection = route.connection();
        let (mut requests, mut replies) =
            connection.stream(Method::LeaseKeepAlive, &route.metadata)?;
        let interval = self.ttl / RENEWALS_PER_TTL;
        while let Some(renewed) = self.renewed() {
            tokio::select! {
                () = sleep_until(renewed + interval) => {}
                // Nothing is owed, so this is the stream ending. Move now, with time to spare.
                end = replies.next_raw() => return Err(end.err().unwrap_or(ENDED)),
            }
            let sent = Instant::now();
            requests.send(&pb::LeaseKeepAliveRequest { id: self.id.0 });
            // A node can be alive and still unable to renew. Leave it while there is time.
            let reply: Option<pb::LeaseKeepAliveResponse> =
                timeout_at(sent + interval, route.probing(replies.next()))
                    .await
                    .unwrap_or(Err(errors::TIMED_OUT))?;
            if reply.ok_or(ENDED)?.ttl <= 0 {
                break;
            }
            self.advance(Standing::Renewed(sent));
            *backoff = Backoff::default();
        }
        Ok(())
    }

    async fn revoke(&self) -> Result<()> {
        let request = pb::LeaseRevokeRequest { id: self.id.0 };
        let reply: Result<pb::LeaseRevokeResponse> =
            self.client.read(Method::LeaseRevoke, &request).await;
        match reply {
            Err(error) if !error.is(&errors::LEASE_NOT_FOUND) => Err(error),
            _ => Ok(()),
        }
    }
}
