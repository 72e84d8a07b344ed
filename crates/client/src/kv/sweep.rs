//! Deleting a session's [strays](crate::strays).

use std::{collections::HashMap, convert::Infallible, time::Duration};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::time::{sleep, timeout};

use crate::{
    KeyRange, KeyValue, Revision,
    client::calls::Client,
    error::Result,
    kv::batches::Batches,
    strays::{Strays, StraysByLease},
    txn::{Condition, Operation, Txn, entries_in},
};

/// The pause between searches doubles from the first of these to the second.
const FIRST_SWEEP: Duration = Duration::from_millis(50);
const LONGEST_SWEEP: Duration = Duration::from_secs(4);

impl StraysByLease {
    /// Completes any unconfirmed deletion of the keys of `puts`. Otherwise a put could overtake
    /// that deletion, and then be deleted by it.
    pub async fn finish_deletions(&self, client: &Client, puts: &[&pb::PutRequest]) -> Result<()> {
        for put in puts {
            let strays = self.of(put);
            if let Some(strays) = strays {
                strays
                    .confirm(client, std::slice::from_ref(&put.key))
                    .await?;
            }
        }
        Ok(())
    }
}

impl Strays {
    pub async fn keep_sweeping(&self, client: &Client) -> Infallible {
        let (client, mut keys) = (client.patient(), self.keys.subscribe());
        let mut pause = FIRST_SWEEP;
        loop {
            let _ = keys.wait_for(|keys| !keys.is_empty()).await;
            sleep(FIRST_SWEEP).await;
            let unconfirmed: Vec<_> = self.unconfirmed.lock().unwrap().keys().cloned().collect();
            let confirmed = self.confirm(&client, &unconfirmed).await;
            if let Err(error) = self.sweep(&client).await.and(confirmed) {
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
            if self.stays_stray(&entry).await {
                let as_read = Condition::modified_at(&entry.key, Revision(entry.mod_revision));
                deletions.push(self.deletion(entry.key, as_read));
            }
        }
        Batches::new(client, deletions).finish().await.map(drop)
    }

    /// Deletes those of `keys` that are the session's, however they are updated meanwhile. A copy
    /// that lands late spares any that has been created again.
    ///
    /// Each comes with a revision by which it is known to have been created. That deletion needs no
    /// read, and the sweep goes on with it if this is dropped.
    pub async fn delete_now(&self, client: &Client, known: Vec<(Bytes, Revision)>) -> Result<()> {
        let keys: Vec<_> = known.iter().map(|(key, _)| key.clone()).collect();
        self.delete_created_by(client, known).await?;
        let newer = read(client, keys).await?.into_iter();
        let newer = newer.filter(|entry| entry.lease == self.lease.0);
        let newer = newer.map(|entry| (entry.key, Revision(entry.create_revision)));
        self.delete_created_by(client, newer.collect()).await
    }

    async fn delete_created_by(&self, client: &Client, keys: Vec<(Bytes, Revision)>) -> Result<()> {
        for (key, revision) in &keys {
            let deletion = self.deletion(key.clone(), Condition::not_created_since(key, *revision));
            self.unconfirmed
                .lock()
                .unwrap()
                .insert(key.clone(), deletion);
        }
        let keys: Vec<_> = keys.into_iter().map(|(key, _)| key).collect();
        self.confirm(client, &keys).await
    }

    /// Sends the unconfirmed deletions of `keys`, and forgets them once they are applied.
    async fn confirm(&self, client: &Client, keys: &[Bytes]) -> Result<()> {
        let deletion = |key| Some((key, self.unconfirmed.lock().unwrap().get(key)?.clone()));
        let sent: HashMap<_, _> = keys.iter().filter_map(deletion).collect();
        if !sent.is_empty() {
            Box::pin(Batches::new(client, sent.values().cloned()).finish()).await?;
            // A key may have got another deletion meanwhile.
            let mut unconfirmed = self.unconfirmed.lock().unwrap();
            unconfirmed
                .retain(|key, deletion| sent.get(key).is_none_or(|sent| sent.0 != deletion.0));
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
    async fn stays_stray(&self, entry: &KeyValue) -> bool {
        let stray = self.keys.borrow().get(&entry.key).cloned();
        let all_ended = async {
            for put in stray.unwrap_or_default().puts {
                put.closed().await;
            }
        };
        timeout(LONGEST_SWEEP, all_ended).await.is_ok() && self.covers(entry)
    }
}

/// Returns those that exist.
async fn read(client: &Client, keys: Vec<Bytes>) -> Result<Vec<KeyValue>> {
    let reads = keys
        .into_iter()
        .map(|key| Operation::get(KeyRange::Key(key)));
    let replies = Batches::new(client, reads).finish().await?.into_iter();
    Ok(replies.flat_map(|(_, reply)| entries_in(reply)).collect())
}
