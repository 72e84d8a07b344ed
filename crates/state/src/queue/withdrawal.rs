//! Taking the key of a call that gave up out of its line, and the guarded writes that this needs.

use bytes::Bytes;
use tidewater_wire::pb::{self, compare::TargetUnion, request_op::Request};

use crate::{Op, Record, State, requests::requests};

/// The key that a Lock or Campaign call put under `prefix`, at the revision `modified`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Withdrawal {
    #[prost(bytes = "bytes", tag = "1")]
    pub prefix: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub key: Bytes,
    #[prost(int64, tag = "3")]
    pub modified: i64,
}

/// The command that deletes the key of a call that has ended, if that call still owns it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Withdraw {
    #[prost(message, required, tag = "1")]
    pub withdrawal: Withdrawal,
    /// A client may have been granted the name by this key, which then stays if it is claimed and heads the line.
    #[prost(bool, tag = "2")]
    pub may_be_granted: bool,
}

impl Withdrawal {
    /// What deletes the key of a call that is known to have made no grant. `None` if the key is gone
    /// or must stay. `state` must have applied the put.
    pub fn op(&self, state: &State) -> Option<Op> {
        // If this call is a repeat, then once nobody is ahead the earlier one may have been told that
        // it won, on a node that is further on.
        self.op_unless_held(state, self.own(state)?.version() > 1)
    }

    /// What deletes the key for as long as it is unclaimed or somebody is ahead, and so nobody holds the name by it.
    pub fn op_while_waiting(&self, state: &State) -> Option<Op> {
        self.op_unless_held(state, true)
    }

    fn op_unless_held(&self, state: &State, may_be_granted: bool) -> Option<Op> {
        let own = self.own(state)?;
        if state.keys.owners.of(own).is_some() {
            let command = Withdraw {
                withdrawal: self.clone(),
                may_be_granted,
            };
            return command
                .target(state)
                .is_some()
                .then_some(Op::Withdraw(command));
        }
        // A call that began before format 4 has no record, and other nodes may not know `Withdraw`.
        let ahead = match may_be_granted {
            true => Some(state.newest_before(&self.prefix, own.create_revision())?),
            false => None,
        };
        Some(self.delete_if(ahead.map(still_there)))
    }

    /// A repeat of the call, perhaps on another node, puts the key again and keeps its place.
    fn own<'a>(&self, state: &'a State) -> Option<&'a Record> {
        (state.get(&self.key)).filter(|own| own.mod_revision().0 == self.modified)
    }

    fn delete_if(&self, condition: Option<pb::Compare>) -> Op {
        let is_own = has(self.key.clone(), TargetUnion::ModRevision(self.modified));
        let delete = Request::RequestDeleteRange(deletion(self.key.clone()));
        guarded([is_own].into_iter().chain(condition).collect(), delete)
    }
}

impl Withdraw {
    fn target<'a>(&self, state: &'a State) -> Option<&'a Record> {
        let own = self.withdrawal.own(state)?;
        state.owning_call(own)?;
        if self.may_be_granted && !state.is_unclaimed(own) {
            state.newest_before(&self.withdrawal.prefix, own.create_revision())?;
        }
        Some(own)
    }
}

impl State {
    /// Returns the deletion that `command` must make, if any, and tells other calls on the key of it.
    pub(crate) fn begin_withdrawal(
        &mut self,
        command: &Withdraw,
    ) -> Option<pb::DeleteRangeRequest> {
        let token = command.target(self)?.create_revision();
        if command.may_be_granted {
            self.note_withdrawn(token);
        }
        Some(deletion(command.withdrawal.key.clone()))
    }

    /// Call it before a node's own transaction takes its first branch. Returns false if that is a
    /// withdrawal in the form of format 3, and a client has since taken the key over.
    pub(crate) fn begin_format_3_withdrawal(&mut self, txn: &pb::TxnRequest) -> bool {
        if let Some(Request::RequestDeleteRange(delete)) = requests(&txn.success).next()
            && let Some(key) = self.get(&delete.key)
        {
            if self
                .keys
                .owners
                .of(key)
                .is_some_and(|owner| owner.call.is_none())
            {
                return false;
            }
            if key.version() > 1 {
                self.note_withdrawn(key.create_revision());
            }
        }
        true
    }
}

pub(super) fn deletion(key: Bytes) -> pb::DeleteRangeRequest {
    pb::DeleteRangeRequest {
        key,
        ..Default::default()
    }
}

/// The condition that the key has not been deleted since it was read.
pub fn still_there(record: &Record) -> pb::Compare {
    let created = TargetUnion::CreateRevision(record.create_revision().0);
    has(Bytes::copy_from_slice(record.key()), created)
}

/// The condition that one of the revisions of `key` is as `expected`.
pub fn has(key: Bytes, expected: TargetUnion) -> pb::Compare {
    let target = match expected {
        TargetUnion::CreateRevision(_) => pb::compare::CompareTarget::Create,
        _ => pb::compare::CompareTarget::Mod,
    };
    pb::Compare {
        target: target.into(),
        key,
        target_union: Some(expected),
        ..Default::default()
    }
}

/// A transaction that makes `request` only if all `conditions` hold.
pub fn guarded(conditions: Vec<pb::Compare>, request: Request) -> Op {
    Op::Txn(pb::TxnRequest {
        compare: conditions,
        success: vec![pb::RequestOp {
            request: Some(request),
        }],
        failure: Vec::new(),
    })
}
