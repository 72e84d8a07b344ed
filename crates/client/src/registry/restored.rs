//! Deleting an instance's keys after a restore or a takeover.
//!
//! Those move the keys to a lease that nobody renews, in a cluster with another id, and grant no new
//! lease for a while. The end of the instance's own session then removes nothing.

use bytes::Bytes;
use tidewater_wire::{Method, pb};

use crate::{
    KeyRange, Revision,
    client::calls::Client,
    error::{Error, Result},
    kv::batches::Batches,
    session::lease::Lease,
    txn::{Condition, Operation, Txn, range_request},
};

/// A key that was the instance's when it last looked.
#[derive(Clone, Debug)]
pub(crate) struct Owned {
    pub key: Bytes,
    pub value: Bytes,
    pub cluster: u64,
}

async fn ask_about(client: &Client, key: &Bytes) -> Result<pb::ResponseHeader> {
    let request = range_request(KeyRange::Key(key.clone()));
    let reply: pb::RangeResponse = client.read(Method::Range, &request).await?;
    Ok(reply.header.unwrap_or_default())
}

/// Fails if it was a restore, and so perhaps no other process, that took `key` from the lease.
pub(crate) async fn rule_out_restore(client: &Client, key: &Bytes, lease: &Lease) -> Result<()> {
    match ask_about(client, key).await?.cluster_id == lease.cluster() {
        true => Ok(()),
        false => Err(Error::SessionLost),
    }
}

/// Deletes those that another cluster now has, with the same value.
pub(crate) async fn delete_restored(client: &Client, mut keys: Vec<Owned>) -> Result<()> {
    let Some(first) = keys.first() else {
        return Ok(());
    };
    let header = ask_about(client, &first.key).await?;
    keys.retain(|owned| owned.cluster != header.cluster_id);
    let deletion = |Owned { key, value, .. }| {
        let txn = Txn::new()
            .when(Condition::holds(&key, value))
            .when(Condition::not_put_since(&key, Revision(header.revision)));
        Operation::txn(txn.then(Operation::delete(KeyRange::Key(key))))
    };
    let deletions: Vec<_> = keys.into_iter().map(deletion).collect();
    Batches::new(client, deletions).finish().await.map(drop)
}
