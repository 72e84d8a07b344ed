//! Deleting an instance's keys after a restore or a takeover.
//!
//! Those move the keys to a lease that nobody renews, in a cluster with another id, and grant no new
//! lease for a while. The end of the instance's own session then removes nothing.

use bytes::Bytes;
use tidewater_wire::{Method, pb};

use crate::{
    KeyRange, LeaseId, Revision,
    client::calls::Client,
    error::{Error, Result},
    kv::batches::Batches,
    session::lease::Lease,
    txn::{Condition, Operation, Txn, entries_in, range_request},
};

/// A restore and a takeover keep these bits of a lease's id.
const KEPT_ID_BITS: i64 = (1 << 20) - 1;

/// A key that was the instance's when it last looked.
#[derive(Clone, Debug)]
pub(crate) struct Owned {
    pub key: Bytes,
    pub value: Bytes,
    pub cluster: u64,
    pub lease: LeaseId,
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

/// Deletes those that another cluster now has with the same value, unless they may be a newer instance's.
pub(crate) async fn delete_restored(client: &Client, mut keys: Vec<Owned>) -> Result<()> {
    let Some(first) = keys.first() else {
        return Ok(());
    };
    let cluster = ask_about(client, &first.key).await?.cluster_id;
    keys.retain(|owned| owned.cluster != cluster);
    let reads = keys
        .iter()
        .map(|owned| Operation::get(KeyRange::Key(owned.key.clone())));
    let replies = Batches::new(client, reads.collect::<Vec<_>>())
        .finish()
        .await?;
    let (mut own, mut others) = (Vec::new(), Vec::new());
    for (owned, (_, reply)) in keys.iter().zip(replies) {
        for entry in entries_in(reply)
            .into_iter()
            .filter(|it| it.value == owned.value)
        {
            match (entry.lease ^ owned.lease.0) & KEPT_ID_BITS {
                0 => own.push(entry),
                _ => others.push(entry),
            }
        }
    }
    // An old backup has the keys under an earlier session of this instance.
    if !others.is_empty() && has_granted_nothing(client).await? {
        own.append(&mut others);
    }
    let deletions = own.into_iter().map(|entry| {
        let as_read = Condition::modified_at(&entry.key, Revision(entry.mod_revision));
        let deletion = Operation::delete(KeyRange::Key(entry.key));
        Operation::txn(Txn::new().when(as_read).then(deletion))
    });
    Batches::new(client, deletions.collect::<Vec<_>>())
        .finish()
        .await
        .map(drop)
}

/// Whether nobody can have registered since the restore.
async fn has_granted_nothing(client: &Client) -> Result<bool> {
    match client.read(Method::Status, &pb::StatusRequest {}).await {
        Ok(pb::StatusResponse { node, .. }) => {
            Ok(node.is_some_and(|it| it.grants_held_seconds > 0))
        }
        Err(Error::Rejected(_)) => Ok(false),
        Err(error) => Err(error),
    }
}
