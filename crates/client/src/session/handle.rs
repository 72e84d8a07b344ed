//! Leases that renew themselves.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

use crate::{
    LeaseId, Revision,
    client::calls::{Attempts, Client},
    error::{Error, Result},
    routing::retry::Rejections,
    session::{lease::Lease, state::SessionState},
    task::Task,
};

/// A claim that has been sent is seen through even if its wait is cancelled, so a loop that
/// cancels without pause needs a bound.
const CLAIMS_IN_FLIGHT: usize = 256;

/// A lease, renewed in the background. Clones share it, and dropping the last revokes it.
#[derive(Clone, Debug)]
pub struct Session(Arc<Handle>);

/// What the clones share. The background task does not hold it, so it can be dropped.
#[derive(Debug)]
struct Handle {
    lease: Lease,
    claims: AtomicU64,
    claims_in_flight: Semaphore,
}

/// A session, and those that replace it when it is lost.
#[derive(Debug)]
pub(crate) struct Sessions {
    client: Client,
    ttl: Duration,
    /// The latest, and whether there may be another.
    state: Mutex<(Option<Session>, bool)>,
    /// All who find the session lost share its successor.
    opening: tokio::sync::Mutex<()>,
}

impl Sessions {
    pub fn new(client: &Client, ttl: Duration, first: Option<Session>) -> Arc<Self> {
        Arc::new(Self {
            client: client.clone(),
            ttl,
            state: Mutex::new((first, true)),
            opening: tokio::sync::Mutex::new(()),
        })
    }

    pub fn latest(&self) -> Option<Session> {
        self.state.lock().unwrap().0.clone()
    }

    /// A session that is not known to be lost, through any outage. It fails once they are closed.
    pub async fn live(self: &Arc<Self>) -> Result<Session> {
        // A caller that is not being polled must not keep the others from their turn.
        let sessions = self.clone();
        let mut opening = Task::spawn(async move { sessions.open_unless_live().await });
        opening.output().await
    }

    async fn open_unless_live(&self) -> Result<Session> {
        let _turn = self.opening.lock().await;
        match self.state.lock().unwrap().clone() {
            (_, false) => return Err(Error::SessionLost),
            (Some(session), _) if session.state() != SessionState::Lost => return Ok(session),
            _ => {}
        }
        self.adopt(self.client.wait_for_session(self.ttl).await?)
    }

    /// Makes `session` the latest, unless they are closed.
    pub fn adopt(&self, session: Session) -> Result<Session> {
        match &mut *self.state.lock().unwrap() {
            (latest, true) => Ok(latest.insert(session).clone()),
            (_, false) => Err(Error::SessionLost),
        }
    }

    /// The successor of a session that a call has shown to be lost.
    pub async fn after(self: &Arc<Self>, lost: &Session) -> Result<Session> {
        if lost.state() != SessionState::Lost {
            tracing::warn!(lease = %lost.id(), "the session is lost");
            lost.lease().close();
        }
        self.live().await
    }

    /// Replaces each session that is lost, until they are closed.
    pub async fn keep_replacing(self: &Arc<Self>) {
        let mut rejections = Rejections::default();
        loop {
            match self.live().await {
                Ok(session) => {
                    rejections = Rejections::default();
                    session.lost().await;
                }
                Err(Error::SessionLost) => return,
                Err(error) => {
                    tracing::error!(%error, "cannot open a new session");
                    rejections.pause().await;
                }
            }
        }
    }

    /// Closes the latest session, and returns it. There will be no other.
    pub fn close(&self) -> Option<Session> {
        let (latest, is_open) = &mut *self.state.lock().unwrap();
        *is_open = false;
        latest.clone().inspect(|session| session.lease().close())
    }
}

impl Client {
    /// Opens a session. The TTL is rounded up to whole seconds, and the cluster may raise it.
    pub async fn session(&self, ttl: Duration) -> Result<Session> {
        self.open_session(self, ttl).await
    }

    /// Opens a session as [`Self::session`] does, but waits through any outage.
    pub async fn wait_for_session(&self, ttl: Duration) -> Result<Session> {
        self.open_session(&self.patient(), ttl).await
    }

    async fn open_session(&self, through: &Self, ttl: Duration) -> Result<Session> {
        let request = pb::LeaseGrantRequest {
            ttl: ttl.as_secs_f64().ceil() as i64,
            id: 0,
        };
        // A grant whose reply is lost makes a lease that nobody uses, and that expires by itself.
        let (granted, attempts) = through.read_traced(Method::LeaseGrant, &request).await?;
        Ok(Session::of_grant(self.clone(), &granted, &attempts))
    }
}

impl Session {
    /// Takes over a lease that the last of `attempts` was granted.
    pub(crate) fn of_grant(
        client: Client,
        granted: &pb::LeaseGrantResponse,
        attempts: &Attempts,
    ) -> Self {
        Self(Arc::new(Handle {
            lease: Lease::start(client, granted, attempts),
            claims: AtomicU64::new(0),
            claims_in_flight: Semaphore::new(CLAIMS_IN_FLIGHT),
        }))
    }

    /// The lease's id.
    pub fn id(&self) -> LeaseId {
        self.lease().id
    }

    /// The TTL that the cluster granted. Under strain a renewal can last up to three times as long.
    pub fn ttl(&self) -> Duration {
        self.lease().ttl
    }

    /// How long before [`valid_until`](Self::valid_until) an unrenewed session comes into doubt.
    pub fn warning(&self) -> Duration {
        self.lease().warning()
    }

    /// The lease cannot expire before this moment. `None` once the session is lost.
    /// A suspend of the machine brings it forward, so ask again rather than keep it.
    pub fn valid_until(&self) -> Option<Instant> {
        Some(self.lease().expiry_after(self.lease().renewal()?))
    }

    /// The state now. It reads the clock, so it is right even just after a pause or a suspend.
    pub fn state(&self) -> SessionState {
        self.lease().state_after(self.lease().renewal())
    }

    /// Waits until the state is no longer `known`, and returns it.
    pub async fn changed_from(&self, known: SessionState) -> SessionState {
        self.lease().changed_from(known).await
    }

    /// Waits until the session is lost.
    pub async fn lost(&self) {
        self.lease().over().await;
    }

    /// Sets a key that is deleted when the session ends.
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<Revision> {
        let put = self.lease().client.put_leased(key, value, self.id());
        put.await.map_err(Error::in_session)
    }

    /// Ends the session and its grants, for every clone. Once those have been dropped it revokes the
    /// lease, which deletes its keys. If that takes longer than the client's timeout, this fails
    /// with [`Error::OutcomeUnknown`], and the work goes on in the background.
    pub async fn close(&self) -> Result<()> {
        self.lease().close();
        self.lease().closed_in_time().await
    }

    /// Closes the session as [`Self::close`] does, but waits through any outage. It fails if a grant
    /// is kept for a TTL.
    pub async fn close_and_wait(&self) -> Result<()> {
        self.lease().close();
        self.lease().closed().await
    }

    pub(crate) fn lease(&self) -> &Lease {
        &self.0.lease
    }

    /// A key under `name` that no other claim has.
    pub(crate) fn key_for_claim(&self, name: &[u8]) -> Bytes {
        let suffix = format!("/{}-{}", self.id(), self.0.claims.fetch_add(1, Relaxed));
        [name, suffix.as_bytes()].concat().into()
    }

    pub(crate) async fn room_for_claim(&self) -> SemaphorePermit<'_> {
        let permit = self.0.claims_in_flight.acquire().await;
        permit.expect("the semaphore is never closed")
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.lease.close();
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::time::timeout;

    use super::*;
    use crate::{
        client::calls::Config,
        join::{plan::Plan, presence::Presence},
    };

    #[tokio::test(start_paused = true)]
    async fn a_key_that_is_put_on_purpose_is_no_longer_swept_away() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config = Config::new([silent.local_addr().unwrap().to_string()]).unwrap();
        let client = Client::new(config).unwrap();
        let granted = pb::LeaseGrantResponse {
            id: 1,
            ttl: 600,
            ..Default::default()
        };
        let session = Session::of_grant(client.clone(), &granted, &Attempts::new());
        let keys = ["planned", "put", "abandoned"];
        keys.iter()
            .for_each(|&key| session.lease().strays.add(key.into()));

        let sessions = Sessions::new(&client, session.ttl(), Some(session.clone()));
        let plan = Plan::new(session.ttl()).key("planned", "");
        let writes = async {
            let join = Presence::establish(&client, &sessions, &plan, None, ready(Ok(())));
            tokio::join!(join, session.put("put", ""))
        };
        assert!(timeout(Duration::from_secs(1), writes).await.is_err());
        let are_strays = keys.map(|key| session.lease().strays.contains(key.as_bytes()));
        assert_eq!(are_strays, [false, false, true]);
    }
}
