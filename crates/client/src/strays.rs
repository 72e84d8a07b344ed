//! Keys that nobody wants, but that a request which went unanswered may yet create.
//!
//! They are deleted whenever they turn up, for as long as their session lives, or until the program
//! puts one on purpose. A sweep's deletion names the revision that it read, so however late it lands,
//! it never undoes such a put. An update on the condition that the key is there is not one.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{
    Method,
    pb::{self, request_op::Request},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Client, Condition, KeyRange, KeyValue, LeaseId, Operation, Result, Revision, Txn,
    batches::Batches,
    txn::{entries_in, range_request},
};

/// The pause between searches doubles from the first of these to the second.
const FIRST_SWEEP: Duration = Duration::from_millis(50);
const LONGEST_SWEEP: Duration = Duration::from_secs(4);

/// One session's. It gains one for each claim that was in flight when a connection broke.
#[derive(Debug)]
pub(crate) struct Strays {
    lease: LeaseId,
    /// With each key, a channel for each [`PutOfStray`], which holds the receiver.
    keys: watch::Sender<HashMap<Bytes, Vec<watch::Sender<()>>>>,
    /// By key, the deletions of [`Self::delete_now`] that were sent and may yet be applied.
    unconfirmed: Mutex<HashMap<Bytes, Operation>>,
}

/// Those of all of a client's sessions.
#[derive(Default)]
pub(crate) struct StraysByLease(Mutex<HashMap<LeaseId, Arc<Strays>>>);

/// A put of the program's that is in flight. Dropping this reclaims the key, unless the put is
/// known not to have been applied.
pub(crate) struct PutOfStray {
    strays: Arc<Strays>,
    key: Bytes,
    may_be_applied: bool,
    _in_flight: watch::Receiver<()>,
}

impl StraysByLease {
    pub fn open(&self, lease: LeaseId) -> Arc<Strays> {
        let keys = watch::Sender::default();
        let strays = Arc::new(Strays {
            lease,
            keys,
            unconfirmed: Mutex::default(),
        });
        self.0.lock().unwrap().insert(lease, strays.clone());
        strays
    }

    pub fn close(&self, lease: LeaseId) {
        self.0.lock().unwrap().remove(&lease);
    }

    /// Completes any unconfirmed deletion of the keys of `puts`. Otherwise a put could overtake
    /// that deletion, and then be deleted by it.
    pub async fn finish_deletions(&self, client: &Client, puts: &[&pb::PutRequest]) -> Result<()> {
        for put in puts {
            let strays = self.0.lock().unwrap().get(&LeaseId(put.lease)).cloned();
            if let Some(strays) = strays {
                strays
                    .confirm(client, std::slice::from_ref(&put.key))
                    .await?;
            }
        }
        Ok(())
    }

    /// For a put that is about to be sent. Returns `None` unless it is of a stray.
    pub fn note(&self, put: &pb::PutRequest) -> Option<PutOfStray> {
        let strays = self.0.lock().unwrap().get(&LeaseId(put.lease))?.clone();
        let mut in_flight = None;
        strays.keys.send_if_modified(|keys| {
            if let Some(puts) = keys.get_mut(&put.key) {
                let (sender, receiver) = watch::channel(());
                puts.retain(|put| !put.is_closed());
                puts.push(sender);
                in_flight = Some(receiver);
            }
            false
        });
        Some(PutOfStray {
            _in_flight: in_flight?,
            strays,
            key: put.key.clone(),
            may_be_applied: true,
        })
    }
}

impl PutOfStray {
    pub fn is(&self, put: &pb::PutRequest) -> bool {
        put.key == self.key && put.lease == self.strays.lease.0
    }

    pub fn end(mut self, may_be_applied: bool) {
        self.may_be_applied = may_be_applied;
    }
}

impl Drop for PutOfStray {
    fn drop(&mut self) {
        if self.may_be_applied {
            self.strays.reclaim(&self.key);
        }
    }
}

impl Strays {
    pub fn add(&self, key: Bytes) {
        self.keys
            .send_modify(|keys| _ = keys.entry(key).or_default());
    }

    /// Undoes [`Self::add`], for a key that is put on purpose.
    pub fn reclaim(&self, key: &[u8]) {
        self.keys
            .send_if_modified(|keys| keys.remove(key).is_some());
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.borrow().contains_key(key)
    }

    pub async fn keep_sweeping(&self, client: &Client) -> Infallible {
        let (client, mut keys) = (client.patient(), self.keys.subscribe());
        let mut pause = FIRST_SWEEP;
        loop {
            let _ = keys.wait_for(|keys| !keys.is_empty()).await;
            sleep(FIRST_SWEEP).await;
            if let Err(error) = self.sweep(&client).await {
                tracing::warn!(lease = %self.lease, %error, "cannot clear abandoned keys");
            }
            pause = match timeout(pause, keys.changed()).await {
                Ok(_) => FIRST_SWEEP,
                Err(_) => LONGEST_SWEEP.min(pause * 2),
            };
        }
    }

    /// One call lists all the lease's keys, so a thousand strays cost no more than one.
    async fn sweep(&self, client: &Client) -> Result<()> {
        let request = pb::LeaseTimeToLiveRequest {
            id: self.lease.0,
            keys: true,
        };
        let reply: pb::LeaseTimeToLiveResponse =
            client.read(Method::LeaseTimeToLive, &request).await?;
        let found = reply.keys.into_iter().filter(|key| self.contains(key));
        let mut deletions = Vec::new();
        for entry in read(client, found.collect::<Vec<_>>()).await? {
            if self.stays_stray(&entry.key).await {
                let as_read = Condition::modified_at(&entry.key, Revision(entry.mod_revision));
                deletions.push(self.deletion(entry.key, as_read));
            }
        }
        Batches::new(client, deletions).finish().await.map(drop)
    }

    /// Deletes those of `keys` that are the session's, however they are updated meanwhile. A copy
    /// that lands late spares any that has been created again.
    pub async fn delete_now(&self, client: &Client, keys: Vec<Bytes>) -> Result<()> {
        let deletions = read(client, keys.clone()).await?.into_iter().map(|entry| {
            let same_life = Condition::created_at(&entry.key, Revision(entry.create_revision));
            (entry.key.clone(), self.deletion(entry.key, same_life))
        });
        self.unconfirmed.lock().unwrap().extend(deletions);
        self.confirm(client, &keys).await
    }

    /// Sends the unconfirmed deletions of `keys`, and forgets them once they are applied.
    async fn confirm(&self, client: &Client, keys: &[Bytes]) -> Result<()> {
        let deletion = |key| self.unconfirmed.lock().unwrap().get(key).cloned();
        let deletions: Vec<_> = keys.iter().filter_map(deletion).collect();
        if !deletions.is_empty() {
            Box::pin(Batches::new(client, deletions).finish()).await?;
            let mut unconfirmed = self.unconfirmed.lock().unwrap();
            keys.iter().for_each(|key| drop(unconfirmed.remove(key)));
        }
        Ok(())
    }

    fn deletion(&self, key: Bytes, condition: Condition) -> Operation {
        let txn = Txn::new().when(Condition::leased_to(&key, self.lease));
        Operation::txn(
            txn.when(condition)
                .then(Operation::delete(KeyRange::Key(key))),
        )
    }

    /// Waits for the puts that are in flight, since a read may have seen one of them.
    async fn stays_stray(&self, key: &[u8]) -> bool {
        let puts = self.keys.borrow().get(key).cloned();
        let all_ended = async {
            for put in puts.into_iter().flatten() {
                put.closed().await;
            }
        };
        timeout(LONGEST_SWEEP, all_ended).await.is_ok() && self.contains(key)
    }
}

/// Returns those that exist, without their values.
async fn read(client: &Client, keys: Vec<Bytes>) -> Result<Vec<KeyValue>> {
    let reads = keys.into_iter().map(|key| {
        Operation(Request::RequestRange(pb::RangeRequest {
            keys_only: true,
            ..range_request(KeyRange::Key(key))
        }))
    });
    let replies = Batches::new(client, reads).finish().await?.into_iter();
    Ok(replies.flat_map(|(_, reply)| entries_in(reply)).collect())
}
