//! Locks and elections. An election is a lock whose holder publishes a value.
//!
//! No lock can stop a holder that was paused from acting after its time. What stops it is the
//! fencing token: writes through a [`Grant`] check it in the same step, and another system can
//! refuse any token below the highest that it has seen.

use bytes::Bytes;
use tidewater_wire::pb::{self};
use tokio::{sync::watch, time::Instant};

use crate::{
    KeyRange, Revision,
    client::calls::{Client, revision_of},
    error::{Error, Result},
    recipes::queue::{Claim, Place},
    session::{
        fence::Fence, handle::Session, lease::Renewal, roll::Ownership, state::SessionState,
        tenure::Tenure,
    },
    txn::{Operation, Txn},
};

/// A lock or a leadership, while it is held. Dropping it releases it in the background.
#[derive(Debug)]
#[must_use = "dropping a grant releases it"]
pub struct Grant {
    tenure: Tenure,
    claim: Claim,
    /// Keeps the lease from being revoked.
    counted: Option<watch::Receiver<()>>,
}

/// Whether a [`Grant`] can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GrantState {
    /// Its session is being renewed, and its key is there.
    Held,
    /// It may pass on at [`Grant::valid_until`], so stop acting as the holder. It is held again,
    /// with the same token, if the cluster then shows that nobody else has had it.
    InDoubt,
    /// It has ended, for good.
    Gone,
}

/// A claim, and what it found when it last looked. Waiting on it can be cancelled and taken up again.
pub(crate) struct Candidate {
    claim: Claim,
    turn: Turn,
}

enum Turn {
    Unknown,
    Won(Tenure),
    /// It is first, but the answer was so long on its way that the lease may have ended since.
    InDoubt,
    Behind(Ownership, Revision),
    Gone,
}

impl Session {
    /// Waits for a lock, in order of arrival and through any outage.
    ///
    /// Cancelling the wait gives up the place in the queue. Names must not nest: `a` also waits
    /// for the holders of `a/b`. It fails with [`Error::PlainKey`] rather than wait for ever.
    pub async fn lock(&self, name: impl AsRef<[u8]>) -> Result<Grant> {
        self.campaign(name, Bytes::new()).await
    }

    /// Takes a lock if nobody holds it.
    pub async fn try_lock(&self, name: impl AsRef<[u8]>) -> Result<Option<Grant>> {
        self.try_campaign(name, Bytes::new()).await
    }

    /// Becomes the leader if there is none.
    pub async fn try_campaign(
        &self,
        name: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<Option<Grant>> {
        let client = &self.lease().client;
        loop {
            let claim = Claim::for_try(self, name.as_ref())
                .send(client, value.as_ref())
                .await?;
            if !claim.exists {
                return self.unless_lost(async { Ok(None) }).await;
            }
            let mut candidate = Candidate::new(claim);
            candidate.look(client).await?;
            return match candidate.turn {
                Turn::Won(tenure) => Ok(Some(Grant::new(tenure, candidate.claim))),
                Turn::Unknown | Turn::InDoubt => Err(client.unavailable()),
                Turn::Behind(..) => {
                    // The answer is known, and a withdrawal that fails goes on in the background.
                    let _ = candidate.claim.withdraw().await;
                    Ok(None)
                }
                // If the key has gone with the lease, joining again says so.
                Turn::Gone if self.state() != SessionState::Lost => {
                    candidate.claim.withdraw().await?;
                    continue;
                }
                Turn::Gone => Err(Error::SessionLost),
            };
        }
    }

    /// Waits to become the leader, as [`Self::lock`] does. Observers see `value` while it leads.
    pub async fn campaign(&self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<Grant> {
        let client = self.lease().client.patient();
        self.wait_in_queue(&client, &mut None, name.as_ref(), value.as_ref())
            .await
    }

    /// Carries on with the candidate in `slot`, or joins the queue if there is none.
    pub(crate) async fn wait_in_queue(
        &self,
        client: &Client,
        slot: &mut Option<Candidate>,
        name: &[u8],
        value: &[u8],
    ) -> Result<Grant> {
        let wait = async {
            loop {
                let candidate = match slot {
                    Some(candidate) => candidate,
                    None => slot.insert(Candidate::new(
                        Claim::new(self, name).send(client, value).await?,
                    )),
                };
                let won = candidate.wait(client).await?;
                // If the key has gone with the lease, joining again says so.
                if let Some((tenure, candidate)) = won.zip(slot.take()) {
                    return Ok(Grant::new(tenure, candidate.claim));
                }
            }
        };
        self.unless_lost(std::pin::pin!(wait)).await
    }

    pub(super) async fn unless_lost<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.lost() => Err(Error::SessionLost),
            outcome = work => outcome,
        }
    }
}

impl Candidate {
    pub fn new(claim: Claim) -> Self {
        Self {
            claim,
            turn: Turn::Unknown,
        }
    }

    pub fn session(&self) -> &Session {
        &self.claim.session
    }

    /// Waits until it is first, or returns `None` if its key is gone.
    async fn wait(&mut self, client: &Client) -> Result<Option<Tenure>> {
        loop {
            match &self.turn {
                Turn::Won(tenure) if tenure.state() == SessionState::Alive => {
                    return Ok(Some(tenure.clone()));
                }
                Turn::Won(_) | Turn::Unknown => {}
                Turn::InDoubt => _ = self.session().changed_from(SessionState::InDoubt).await,
                Turn::Behind(next, seen) => {
                    self.session().lease().perhaps_ended(next, *seen).await?
                }
                Turn::Gone => return Ok(None),
            }
            self.look(client).await?;
        }
    }

    pub async fn look(&mut self, client: &Client) -> Result<()> {
        let before = self.session().lease().renewal().ok_or(Error::SessionLost)?;
        let place = self.claim.place(client).await?;
        self.note(before, place);
        Ok(())
    }

    /// Takes the place that was found by a call made after the renewal `before`.
    pub fn note(&mut self, before: Renewal, place: Place) {
        self.turn = match place {
            Place::First(seen) => {
                let fence = self.claim.fence.clone();
                let tenure = Tenure::begin(self.session().lease(), fence, before, seen);
                match tenure.state() {
                    SessionState::Alive => Turn::Won(tenure),
                    SessionState::InDoubt => Turn::InDoubt,
                    SessionState::Lost => Turn::Gone,
                }
            }
            Place::Behind(next, seen) => Turn::Behind(next, seen),
            Place::Gone => Turn::Gone,
        };
    }
}

impl From<SessionState> for GrantState {
    fn from(state: SessionState) -> Self {
        match state {
            SessionState::Alive => Self::Held,
            SessionState::InDoubt => Self::InDoubt,
            SessionState::Lost => Self::Gone,
        }
    }
}

impl Grant {
    fn new(tenure: Tenure, claim: Claim) -> Self {
        Self {
            counted: Some(claim.session.lease().count_grant()),
            tenure,
            claim,
        }
    }

    /// For a claim that held at revision `seen`, in a call made after the renewal `before`. It gives the
    /// claim back if the answer was so long on its way that the lease may have ended since.
    pub(super) fn of(
        claim: Claim,
        before: Renewal,
        seen: Revision,
    ) -> std::result::Result<Self, Box<Claim>> {
        let tenure = Tenure::begin(claim.session.lease(), claim.fence.clone(), before, seen);
        match tenure.state() {
            SessionState::Alive => Ok(Self::new(tenure, claim)),
            SessionState::InDoubt | SessionState::Lost => Err(Box::new(claim)),
        }
    }

    /// No work goes on under a grant that the program does not have, so no closing waits for it.
    pub(super) fn set_handed_out(&mut self, is_handed_out: bool) {
        self.counted = is_handed_out.then(|| self.session().lease().count_grant());
    }

    /// The fencing token.
    pub fn token(&self) -> Revision {
        self.claim.fence.token
    }

    /// The key and the token.
    pub fn fence(&self) -> &Fence {
        &self.claim.fence
    }

    /// The session that holds it.
    pub fn session(&self) -> &Session {
        &self.claim.session
    }

    fn client(&self) -> &Client {
        &self.session().lease().client
    }

    /// Sets a key, or fails with [`Error::Fenced`] if this grant has ended.
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<Revision> {
        self.apply(Operation::put(key, value)).await
    }

    /// Deletes keys, or fails with [`Error::Fenced`].
    pub async fn delete(&self, range: KeyRange) -> Result<Revision> {
        self.apply(Operation::delete(range)).await
    }

    /// Runs a transaction, or fails with [`Error::Fenced`].
    pub async fn txn(&self, txn: Txn) -> Result<pb::TxnResponse> {
        let reply = self.client().guarded(self.fence(), txn).await;
        if reply == Err(Error::Fenced) {
            self.tenure.end();
        }
        reply
    }

    /// Changes the value that observers see, or fails with [`Error::Fenced`].
    pub async fn proclaim(&self, value: impl AsRef<[u8]>) -> Result<Revision> {
        let key = self.fence().key.clone();
        self.apply(Operation::put_leased(key, value, self.session().id()))
            .await
    }

    async fn apply(&self, operation: Operation) -> Result<Revision> {
        let reply = self.txn(Txn::new().then(operation)).await?;
        Ok(revision_of(reply.header))
    }

    /// The state now. It reads the clock, so it is right even just after a pause or a suspend.
    pub fn state(&self) -> GrantState {
        self.tenure.state().into()
    }

    /// Whether it is safe to act as the holder. Ask before each step of the work.
    pub fn is_held(&self) -> bool {
        self.state() == GrantState::Held
    }

    /// The lease cannot expire before this moment, so work must have stopped by then. `None` once
    /// the grant is gone. A suspend of the machine brings it forward, so ask again rather than keep it.
    pub fn valid_until(&self) -> Option<Instant> {
        self.tenure.valid_until()
    }

    /// Waits until the state is no longer `known`, and returns it.
    pub async fn changed_from(&self, known: GrantState) -> GrantState {
        let known = match known {
            GrantState::Held => SessionState::Alive,
            GrantState::InDoubt => SessionState::InDoubt,
            GrantState::Gone => SessionState::Lost,
        };
        self.tenure.changed_from(known).await.into()
    }

    /// Waits until the grant is in doubt or gone. Race the holder's work against this.
    pub async fn ended(&self) {
        self.changed_from(GrantState::Held).await;
    }

    /// Waits until the grant is gone for good.
    pub async fn gone(&self) {
        self.tenure.gone().await;
    }

    /// Hands the lock or leadership to the next in the queue. If that takes longer than the
    /// client's timeout, this fails with [`Error::OutcomeUnknown`], and goes on in the background.
    pub async fn release(self) -> Result<()> {
        drop(self.tenure);
        self.claim.withdraw().await.map_err(Error::still_going)
    }
}
