//! The join of the Attach call: a lease's grant and a transaction that uses the lease, as one command.
//!
//! Each half is checked as it would be alone. If the transaction is rejected there is no lease either.
//! A repeat takes the lease of an earlier attempt that has landed, and [bars](crate::repeats) those that
//! have not. `attach.proto` has the rules.

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{
    Code, KeyRange, LeaseId, Revision, Status,
    attach::{Join, OF_THE_GRANT},
    pb::{
        self,
        compare::{CompareResult, CompareTarget, TargetUnion},
        request_op::Request,
    },
};

use crate::{
    Caller, Reply, State, Terms,
    repeats::{Repeat, join_of},
    requests::require,
    write::Output,
};

/// A node refuses to propose the command with this, while some member could not read it.
pub const NO_LEASED_TXNS: Status = Status::constant(
    Code::Unimplemented,
    "tidewater: a join needs format 7: upgrade every member and replica first",
);
pub const JOIN_SUPERSEDED: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: this attempt at the join, or a later one, has been applied",
);

#[derive(Clone, PartialEq, Message)]
pub struct LeasedTxn {
    /// In seconds. The state picks the lease's id.
    #[prost(int64, tag = "1")]
    pub ttl: i64,
    /// [`OF_THE_GRANT`] stands for the lease as [`fill_in_grant`] says.
    #[prost(message, required, tag = "2")]
    pub txn: pb::TxnRequest,
    /// These three are those of a [`Join`].
    #[prost(fixed64, tag = "3")]
    pub id: u64,
    #[prost(uint32, tag = "4")]
    pub attempt: u32,
    #[prost(bytes = "bytes", repeated, tag = "5")]
    pub witnesses: Vec<Bytes>,
}

/// Its reply is a `TxnResponse` that has these fields too.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Granted {
    #[prost(int64, tag = "13")]
    pub lease: i64,
    #[prost(int64, tag = "14")]
    pub ttl: i64,
    /// The revision before the transaction's.
    #[prost(int64, tag = "15")]
    pub revision: i64,
}

impl From<Join> for LeasedTxn {
    /// Leaves out what cannot matter. No key is newer than the grant, so comparisons that ask for that
    /// would only lengthen the log, and make every node search for their keys.
    fn from(join: Join) -> Self {
        fn shorten(txn: &mut pb::TxnRequest) {
            txn.compare.retain(|compare| {
                compare.target != i32::from(CompareTarget::Mod)
                    || compare.result != i32::from(CompareResult::Less)
                    || compare.target_union != Some(TargetUnion::ModRevision(OF_THE_GRANT))
            });
            for op in txn.success.iter_mut().chain(&mut txn.failure) {
                if let Some(Request::RequestTxn(nested)) = &mut op.request {
                    shorten(nested);
                }
            }
        }
        let mut txn = join.txn.unwrap_or_default();
        shorten(&mut txn);
        Self {
            ttl: join.ttl,
            txn,
            id: join.id,
            attempt: join.attempt,
            witnesses: join.witnesses,
        }
    }
}

/// Replaces each [`OF_THE_GRANT`]: by `lease`, or as a `mod_revision` by the one after `granted_at`.
pub fn fill_in_grant(txn: &mut pb::TxnRequest, lease: LeaseId, granted_at: Revision) {
    for compare in &mut txn.compare {
        match &mut compare.target_union {
            Some(TargetUnion::Lease(id @ OF_THE_GRANT)) => *id = lease.0,
            Some(TargetUnion::ModRevision(at @ OF_THE_GRANT)) => *at = granted_at.next().0,
            _ => {}
        }
    }
    for op in txn.success.iter_mut().chain(&mut txn.failure) {
        match &mut op.request {
            Some(Request::RequestPut(put)) if put.lease == OF_THE_GRANT => put.lease = lease.0,
            Some(Request::RequestTxn(nested)) => fill_in_grant(nested, lease, granted_at),
            _ => {}
        }
    }
}

impl State {
    pub(crate) fn grant_and_transact(
        &mut self,
        caller: &Caller,
        mut command: LeasedTxn,
        terms: Terms,
        out: Output,
    ) -> Result<Reply, Status> {
        let request = pb::LeaseGrantRequest {
            id: 0,
            ttl: command.ttl,
        };
        self.check_grant(caller, &request)?;
        let (join, attempt) = (join_of(caller, command.id), command.attempt);
        require(!self.repeats.bars(join, attempt), JOIN_SUPERSEDED)?;
        let earlier = self.witnessed_lease(caller, &command.witnesses)?;
        let (last_picked, revision) = (self.leases.last_picked, self.revision);
        let lease = match earlier {
            Some(lease) => lease,
            None => LeaseId(self.grant(caller, &request, terms)?.id),
        };
        fill_in_grant(&mut command.txn, lease, revision);
        let reply = self.transact(caller, &command.txn, terms, out);
        if reply.is_err() && earlier.is_none() {
            self.keys.leased.remove_lease(lease);
            self.leases.remove(lease);
            self.leases.last_picked = last_picked;
        }
        let reply = reply?;

        self.note_takeovers(&command.txn, reply.succeeded(), terms.rules);
        if earlier.is_some() {
            let lengthens = false;
            self.renew(lease, Terms { lengthens, ..terms });
        }
        let at_ms = self.leases.now_ms();
        if command.id != 0 && attempt > 0 {
            self.repeats.note(Repeat {
                join,
                attempt,
                at_ms,
            });
        }
        self.repeats.forget_old(at_ms);
        Ok(reply.with_grant(Granted {
            lease: lease.0,
            ttl: self.lease_ttl(lease).expect("a transaction ends no lease"),
            revision: revision.0,
        }))
    }

    /// The lease of the first of `witnesses` that has one, if the caller may go on with it.
    fn witnessed_lease(
        &self,
        caller: &Caller,
        witnesses: &[Bytes],
    ) -> Result<Option<LeaseId>, Status> {
        for key in witnesses {
            self.auth.may_read(caller, &KeyRange::Key(key.clone()))?;
            if let Some(witness) = self.get(key).filter(|it| it.lease().0 != 0) {
                self.check_hold()?;
                self.may_renew(caller, witness.lease())?;
                return Ok(Some(witness.lease()));
            }
        }
        Ok(None)
    }
}
