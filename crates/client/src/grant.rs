//! Locks and elections. An election is a lock whose holder publishes a value.
//!
//! No lock can stop a holder that was paused from acting after its time. What stops it is the
//! fencing token: writes through a [`Grant`] check it in the same step, and another system can
//! refuse any token below the highest that it has seen.

use bytes::Bytes;
use tidewater_wire::pb::{self, response_op::Response};
use tokio::{sync::watch, time::Instant};

use crate::{
    Client, Condition, Error, KeyRange, Operation, Result, Revision, Session, SessionState, Txn,
    client::revision_of,
    lease::Renewal,
    queue::{Claim, Place},
    roll::Ownership,
    tenure::Tenure,
    txn::first_reply,
};

/// A lock or a leadership, while it is held. Dropping it releases it in the background.
#[derive(Debug)]
#[must_use = "dropping a grant releases it"]
pub struct Grant {
    tenure: Tenure,
    claim: Claim,
    _counted: watch::Receiver<()>,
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

/// Proof of one grant. It can be handed to another process, for [`Client::guarded`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fence {
    /// The holder's key.
    pub key: Bytes,
    /// The revision that created the key. It rises from each holder to the next.
    pub token: Revision,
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
            let claim = Claim::join(client, self, name.as_ref(), value.as_ref()).await?;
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
                        Claim::join(client, self, name, value).await?,
                    )),
                };
                let won = candidate.wait(client).await?;
                // If the key has gone with the lease, joining again says so.
                if let Some((tenure, candidate)) = won.zip(slot.take()) {
                    return Ok(Grant::new(tenure, candidate.claim));
                }
            }
        };
        tokio::select! {
            biased;
            () = self.lost() => Err(Error::SessionLost),
            grant = wait => grant,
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
            _counted: claim.session.lease().count_grant(),
            tenure,
            claim,
        }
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

impl Fence {
    /// Holds as long as the grant does.
    pub fn condition(&self) -> Condition {
        Condition::created_at(&self.key, self.token)
    }

    /// A key that the holder left in its own queue would hold the lock after it, for good.
    fn refuse_plain_keys(&self, txn: &Txn) -> Result<()> {
        let Some(slash) = self.key.iter().rposition(|&byte| byte == b'/') else {
            return Ok(());
        };
        let queue = &self.key[..=slash];
        let is_plain = |put: &&pb::PutRequest| {
            put.key.starts_with(queue) && put.lease == 0 && !put.ignore_lease
        };
        txn.puts().into_iter().find(is_plain).map_or(Ok(()), |put| {
            Err(Error::Invalid(format!(
                "\"{}\" would hold the lock for good, since every key under \"{}\" is in its \
                 queue: choose a key outside that prefix",
                put.key.escape_ascii(),
                queue.escape_ascii(),
            )))
        })
    }
}

impl Client {
    /// Runs `txn` if the grant behind `fence` is still held, or fails with [`Error::Fenced`].
    /// It refuses to put a key without a lease in the lock's own queue.
    pub async fn guarded(&self, fence: &Fence, txn: Txn) -> Result<pb::TxnResponse> {
        // A missing key compares as revision 0, so that token would pass exactly when it must not.
        if fence.token.0 <= 0 {
            return Err(Error::Fenced);
        }
        fence.refuse_plain_keys(&txn)?;
        let outer = Txn::new().when(fence.condition()).then(Operation::txn(txn));
        let reply = self.txn(outer).await?;
        let header = reply.header;
        match first_reply(reply) {
            Some(Response::ResponseTxn(inner)) => Ok(pb::TxnResponse { header, ..inner }),
            _ => Err(Error::Fenced),
        }
    }
}
