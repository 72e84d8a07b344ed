//! Fencing: writes that apply only while a key that a session created is still there.

use bytes::Bytes;
use tidewater_wire::pb::{self, response_op::Response};

use crate::{
    Revision,
    client::calls::Client,
    error::{Error, Result},
    txn::{Condition, Operation, Txn, first_reply},
};

/// Proof of one grant. It can be handed to another process, for [`Client::guarded`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fence {
    /// The holder's key.
    pub key: Bytes,
    /// The revision that created the key. It rises from each holder to the next.
    pub token: Revision,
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
