//! A lease's grant and a transaction that uses the lease, in one commit.

use tidewater_state::{NO_LEASED_TXNS, Op, Reply, Rules, validate_txn};
use tidewater_wire::{
    Code, LeaseId, Status,
    attach::{Join, Joined},
    errors, pb,
};

use crate::{api::lease::note_holder, call::Call};

const MAX_REPLY_BYTES: usize = 1 << 20;

const LONG_REPLY: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: the reply to the join's transaction has over 1 MiB; the join's lease is revoked",
);

/// Returns the TTL too.
pub(super) async fn join(call: &Call, join: Join) -> Result<(i64, Joined), Status> {
    // The command leaves out parts that cannot matter, and those must be valid too.
    (join.txn.iter())
        .try_for_each(|txn| validate_txn(txn, &call.server().config.limits.requests))?;
    require_format_7(call).await?;
    let has_txn = join.txn.is_some();
    let reply = (call.write(Op::LeasedTxn(Box::new(join.into()))).await?).value;
    let granted = reply.granted().ok_or(errors::TIMED_OUT)?;
    note_holder(call, LeaseId(granted.lease), granted.ttl);
    let txn = response(call, reply).await;
    // A node that is in trouble should not hold up the client's move with another write.
    if txn.as_ref().is_err_and(|it| it.code != Code::Unavailable) {
        // If that fails, the lease expires.
        let revocation = pb::LeaseRevokeRequest { id: granted.lease };
        drop(call.write(Op::LeaseRevoke(revocation)).await);
    }
    let joined = Joined {
        lease: granted.lease,
        granted_at: granted.revision,
        txn: Some(txn?).filter(|_| has_txn),
    };
    Ok((granted.ttl, joined))
}

/// An edge does not know the format, and passes on its source's refusal.
async fn require_format_7(call: &Call) -> Result<(), Status> {
    let is_old = || (call.backend().full_node()).is_some_and(|it| it.rules() < Rules::Format7);
    if is_old() {
        // This node may not yet know that the upgrade is over.
        call.shard().confirm().await?;
        if is_old() {
            return Err(NO_LEASED_TXNS);
        }
    }
    Ok(())
}

async fn response(call: &Call, reply: Reply) -> Result<pb::TxnResponse, Status> {
    let (header, body) = (call.header(reply.revision), call.body(reply).await?);
    if body.len() > MAX_REPLY_BYTES {
        return Err(LONG_REPLY);
    }
    Ok(pb::TxnResponse {
        header,
        ..body.decode()?
    })
}
