//! Who may make each write. Apply asks, and so does a front end before it proposes one.

use tidewater_wire::{
    KeyRange, LeaseId, Status,
    attach::OF_THE_GRANT,
    errors,
    pb::{self, alarm_request::AlarmAction, request_op::Request},
};

use super::{Access, Auth};
use crate::{
    Caller, Op, Push,
    range::key_range,
    requests::{both_branches, require},
};

/// Whether the caller may write every key of a lease, which the rules alone cannot tell.
pub type LeaseCheck<'a> = &'a dyn Fn(LeaseId) -> Result<(), Status>;

impl Auth {
    /// The roles that limit `caller`. Root has none, nor has anyone while authentication is off.
    pub fn roles_of(&self, caller: &Caller) -> Result<&[String], Status> {
        Ok(self.restricted(caller)?.map_or(&[], |user| &user.roles))
    }

    /// Fails if `caller` lacks a right that `op` needs.
    pub fn authorize(&self, caller: &Caller, op: &Op, lease: LeaseCheck) -> Result<(), Status> {
        if self.restricted(caller)?.is_none() {
            return Ok(());
        }
        match op {
            Op::Put(put) => self.authorize_put(caller, put, lease),
            Op::DeleteRange(delete) => self.authorize_delete(caller, delete),
            Op::Txn(txn) => self.authorize_txn(caller, txn, lease),
            Op::LeasedTxn(leased) => self.authorize_txn(caller, &leased.txn, &|id| match id.0 {
                OF_THE_GRANT => Ok(()),
                _ => lease(id),
            }),
            Op::Join(join) => self.authorize_txn(caller, &join.txn(join.lease_key()), lease),
            Op::Push(push) => self.authorize_push(caller, push),
            Op::LeaseRevoke(request) => lease(LeaseId(request.id)),
            Op::LeaseGrant(_) | Op::ChosenGrant(_) => Ok(()),
            Op::Alarm(request) if request.action() == AlarmAction::Get => Ok(()),
            Op::Alarm(_)
            | Op::Compact(_)
            | Op::NoteQuiet(_)
            | Op::Auth(_)
            | Op::PublishMember(_)
            | Op::ShowCertificate(_)
            | Op::SwitchReadOnly(_)
            | Op::Move(_)
            | Op::Claim(_)
            | Op::Withdraw(_) => self.require_root(caller),
        }
    }

    pub(crate) fn authorize_txn(
        &self,
        caller: &Caller,
        txn: &pb::TxnRequest,
        lease: LeaseCheck,
    ) -> Result<(), Status> {
        let may_read = |key, range_end| self.may_read(caller, &key_range(key, range_end));
        for compare in &txn.compare {
            may_read(&compare.key, &compare.range_end)?;
        }
        both_branches(txn).try_for_each(|request| match request {
            Request::RequestRange(range) => may_read(&range.key, &range.range_end),
            Request::RequestPut(put) => self.authorize_put(caller, put, lease),
            Request::RequestDeleteRange(delete) => self.authorize_delete(caller, delete),
            Request::RequestTxn(nested) => self.authorize_txn(caller, nested, lease),
        })
    }

    pub(crate) fn authorize_put(
        &self,
        caller: &Caller,
        put: &pb::PutRequest,
        lease: LeaseCheck,
    ) -> Result<(), Status> {
        if !self.enabled() {
            return Ok(());
        }
        if let Some(user) = self.restricted(caller)? {
            let may = |access| {
                self.coverages(user, access)
                    .any(|role| role.contains(&put.key))
            };
            let is_allowed = may(Access::Write) && (!put.prev_kv || may(Access::Read));
            require(is_allowed, errors::PERMISSION_DENIED)?;
        }
        match put.lease {
            0 => Ok(()),
            id => lease(LeaseId(id)),
        }
    }

    pub(crate) fn authorize_delete(
        &self,
        caller: &Caller,
        delete: &pb::DeleteRangeRequest,
    ) -> Result<(), Status> {
        let range = key_range(&delete.key, &delete.range_end);
        self.authorize_write(caller, &range, delete.prev_kv)
    }

    /// Its reply tells whether any key under the prefix has changed, so it is a read too.
    pub(crate) fn authorize_push(&self, caller: &Caller, push: &Push) -> Result<(), Status> {
        self.authorize_write(caller, &push.range(), true)
    }

    fn authorize_write(
        &self,
        caller: &Caller,
        range: &KeyRange,
        prev_kv: bool,
    ) -> Result<(), Status> {
        if prev_kv {
            self.may_read(caller, range)?;
        }
        self.may_write(caller, range)
    }
}
