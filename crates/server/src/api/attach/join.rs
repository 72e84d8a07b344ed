//! A lease's grant, and then a transaction that uses the lease.
//!
//! They are the commands that LeaseGrant and Txn propose. So access rules, limits, read-only mode and the
//! audit stream treat them alike, and a node of any version can apply them.

use tidewater_state::{Op, validate_txn};
use tidewater_wire::{
    Code, LeaseId, Status,
    attach::{Join, Joined, OF_THE_GRANT},
    pb::{self, compare::TargetUnion, request_op::Request},
};

use crate::{api::lease::note_holder, call::Call};

const MAX_REPLY_BYTES: usize = 1 << 20;

const LONG_REPLY: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: the reply to the join's transaction has over 1 MiB; the join's lease is revoked",
);

/// Returns the TTL too.
pub(super) async fn join(call: &Call, join: Join) -> Result<(i64, Joined), Status> {
    if let Some(txn) = &join.txn {
        validate_txn(txn, &call.server().config.limits.requests)?;
    }
    let grant = pb::LeaseGrantRequest {
        ttl: join.ttl,
        id: 0,
    };
    // A lease whose reply is lost expires unused, so until the transaction a refusal is still one.
    let reply = call.write(Op::LeaseGrant(grant)).await;
    call.forget_proposals();
    let reply = reply?.value;
    let granted_at = reply.revision.0;
    let granted: pb::LeaseGrantResponse = call.body(reply).await?.decode()?;
    note_holder(call, LeaseId(granted.id), granted.ttl);
    let mut joined = Joined {
        lease: granted.id,
        granted_at,
        txn: None,
    };
    if let Some(mut txn) = join.txn {
        fill_in(&mut txn, &joined);
        let reply = commit(call, txn).await;
        // A node that is in trouble should not hold up the client's move with another write.
        if reply
            .as_ref()
            .is_err_and(|it| it.code != Code::Unavailable || it.is_limited)
        {
            revoke(call, granted.id).await;
        }
        joined.txn = Some(reply?);
    }
    Ok((granted.ttl, joined))
}

async fn commit(call: &Call, txn: pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
    let reply = call.write(Op::Txn(txn)).await?.value;
    let (header, body) = (call.header(reply.revision), call.body(reply).await?);
    if body.len() > MAX_REPLY_BYTES {
        return Err(LONG_REPLY);
    }
    Ok(pb::TxnResponse {
        header,
        ..body.decode()?
    })
}

/// If that fails, the lease expires.
async fn revoke(call: &Call, id: i64) {
    let had_proposed = call.has_proposed();
    drop((call.write(Op::LeaseRevoke(pb::LeaseRevokeRequest { id }))).await);
    if !had_proposed {
        call.forget_proposals();
    }
}

/// Replaces each [`OF_THE_GRANT`]. The transaction has been validated, which bounds its depth.
fn fill_in(txn: &mut pb::TxnRequest, joined: &Joined) {
    for compare in &mut txn.compare {
        match &mut compare.target_union {
            Some(TargetUnion::Lease(lease @ OF_THE_GRANT)) => *lease = joined.lease,
            Some(TargetUnion::ModRevision(at @ OF_THE_GRANT)) => *at = joined.granted_at + 1,
            _ => {}
        }
    }
    for op in txn.success.iter_mut().chain(&mut txn.failure) {
        match &mut op.request {
            Some(Request::RequestPut(put)) if put.lease == OF_THE_GRANT => put.lease = joined.lease,
            Some(Request::RequestTxn(nested)) => fill_in(nested, joined),
            _ => {}
        }
    }
}
