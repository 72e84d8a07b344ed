//! Locks and elections. An election is a lock whose holder publishes a value.
//!
//! No lock can stop a holder that was paused from acting after its time. What stops it is the
//! fencing token: writes through a [`Grant`] check it in the same step, and another system can
//! refuse any token below the highest that it has seen.

use bytes::Bytes;
use tidewater_wire::pb::{self, response_op::Response};

use crate::{
    Client, Condition, Error, EventType, KeyRange, KeyValue, Operation, Result, Revision, Session,
    SessionState, Txn, View,
    client::{NO_ANSWER, revision_of},
    queue::{self, Claim},
    txn::first_reply,
};

/// A lock or a leadership, while it is held. Dropping it releases it in the background.
#[derive(Debug)]
#[must_use = "dropping a grant releases it"]
pub struct Grant(Claim);

/// Proof of one grant. It can be handed to another process, for [`Client::guarded`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fence {
    /// The holder's key.
    pub key: Bytes,
    /// The revision that created the key. It rises from each holder to the next.
    pub token: Revision,
}

/// Follows who holds a lock or leads an election.
pub struct Leaders(View);

impl Session {
    /// Waits for a lock, in order of arrival and through any outage.
    ///
    /// Cancelling the wait gives up the place in the queue. Names must not nest: `a` also waits
    /// for the holders of `a/b`.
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
        value: impl Into<Bytes>,
    ) -> Result<Option<Grant>> {
        let client = &self.lease().client;
        let claim = Claim::join(client, self, name.as_ref(), value.into()).await?;
        if claim.ahead(client).await?.is_none() {
            return match self.state() {
                SessionState::Alive => Ok(Some(Grant(claim))),
                SessionState::InDoubt => Err(Error::Unavailable(NO_ANSWER)),
                SessionState::Lost => Err(Error::SessionLost),
            };
        }
        claim.withdraw().await?;
        Ok(None)
    }

    /// Waits to become the leader, as [`Self::lock`] does. Observers see `value` while it leads.
    pub async fn campaign(&self, name: impl AsRef<[u8]>, value: impl Into<Bytes>) -> Result<Grant> {
        tokio::select! {
            biased;
            () = self.lost() => Err(Error::SessionLost),
            grant = self.wait_in_queue(name.as_ref(), value.into()) => grant,
        }
    }

    async fn wait_in_queue(&self, name: &[u8], value: Bytes) -> Result<Grant> {
        let client = self.lease().client.patient();
        let claim = Claim::join(&client, self, name, value).await?;
        loop {
            match claim.ahead(&client).await? {
                Some((key, seen)) => {
                    queue::perhaps_changed(&client, key, seen, EventType::Delete).await?;
                }
                // The answer may have been so long on its way that the lease has ended since.
                None if self.state() != SessionState::Alive => {
                    self.changed_from(SessionState::InDoubt).await;
                }
                None => return Ok(Grant(claim)),
            }
        }
    }
}

impl Grant {
    /// The fencing token.
    pub fn token(&self) -> Revision {
        self.0.fence.token
    }

    /// The key and the token.
    pub fn fence(&self) -> &Fence {
        &self.0.fence
    }

    /// The session that holds it.
    pub fn session(&self) -> &Session {
        &self.0.session
    }

    fn client(&self) -> &Client {
        &self.session().lease().client
    }

    /// Sets a key, or fails with [`Error::Fenced`] if this grant has ended.
    pub async fn put(&self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Result<Revision> {
        self.apply(Operation::put(key, value)).await
    }

    /// Deletes keys, or fails with [`Error::Fenced`].
    pub async fn delete(&self, range: KeyRange) -> Result<Revision> {
        self.apply(Operation::delete(range)).await
    }

    /// Runs a transaction, or fails with [`Error::Fenced`].
    pub async fn txn(&self, txn: Txn) -> Result<pb::TxnResponse> {
        self.client().guarded(self.fence(), txn).await
    }

    /// Changes the value that observers see, or fails with [`Error::Fenced`].
    pub async fn proclaim(&self, value: impl Into<Bytes>) -> Result<Revision> {
        let key = self.fence().key.clone();
        self.apply(Operation::put_leased(key, value, self.session().id()))
            .await
    }

    async fn apply(&self, operation: Operation) -> Result<Revision> {
        let reply = self.txn(Txn::new().then(operation)).await?;
        Ok(revision_of(reply.header))
    }

    /// Waits until the grant can no longer be relied on: its key is gone, or its session is in
    /// doubt or lost. Race the holder's work against this.
    pub async fn ended(&self) {
        let client = self.client().patient();
        let key_is_gone = async {
            loop {
                let read = client.guarded(self.fence(), Txn::new()).await?;
                let (key, seen) = (self.fence().key.clone(), revision_of(read.header));
                queue::perhaps_changed(&client, key, seen, EventType::Delete).await?;
            }
        };
        tokio::select! {
            _ = self.session().changed_from(SessionState::Alive) => {}
            Err::<(), Error>(_) = key_is_gone => {}
        }
    }

    /// Hands the lock or leadership to the next in the queue.
    pub async fn release(self) -> Result<()> {
        self.0.withdraw().await
    }
}

impl Fence {
    /// Holds as long as the grant does.
    pub fn condition(&self) -> Condition {
        Condition::created_at(self.key.clone(), self.token)
    }
}

impl Client {
    /// Runs `txn` if the grant behind `fence` is still held, or fails with [`Error::Fenced`].
    pub async fn guarded(&self, fence: &Fence, txn: Txn) -> Result<pb::TxnResponse> {
        // A missing key compares as revision 0, so that token would pass exactly when it must not.
        if fence.token.0 <= 0 {
            return Err(Error::Fenced);
        }
        let outer = Txn::new().when(fence.condition()).then(Operation::txn(txn));
        let reply = self.txn(outer).await?;
        let header = reply.header;
        match first_reply(reply) {
            Some(Response::ResponseTxn(inner)) => Ok(pb::TxnResponse { header, ..inner }),
            _ => Err(Error::Fenced),
        }
    }

    /// The holder of a lock or election, followed by those who wait, in order.
    pub async fn contenders(&self, name: impl AsRef<[u8]>) -> Result<Vec<KeyValue>> {
        let mut entries = self.list(queue::keys_of(name.as_ref())).await?.entries;
        entries.sort_by_key(|entry| entry.create_revision);
        Ok(entries)
    }

    /// Follows an election without taking part.
    pub async fn observe(&self, name: impl AsRef<[u8]>) -> Result<Leaders> {
        Ok(Leaders(self.view(queue::keys_of(name.as_ref())).await?))
    }
}

impl Leaders {
    /// The leader's key and value. Its `create_revision` is the fencing token.
    pub fn current(&self) -> Option<&KeyValue> {
        let entries = self.0.entries().values();
        entries.min_by_key(|entry| entry.create_revision)
    }

    /// Waits for another leader, another value, or for there to be no leader.
    pub async fn changed(&mut self) -> Result<()> {
        let known = self.current().cloned();
        while self.current() == known.as_ref() {
            self.0.changed().await?;
        }
        Ok(())
    }
}
