//! Taking the key of a call that gave up out of its line, and the guarded writes that this needs.

use bytes::Bytes;
use tidewater_wire::pb::{self, compare::TargetUnion, request_op::Request};

use crate::{Op, Record, State};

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

impl Withdrawal {
    /// What deletes the key, unless it is gone or must stay.
    pub fn op(&self, state: &State) -> Option<Op> {
        match self.own(state)?.version() {
            1 => Some(self.delete_if(None)),
            // This call is a repeat. Once nobody is ahead, the earlier one may have been told that
            // it won, on a node that is further on, and must keep what it holds.
            _ => self.op_while_waiting(state),
        }
    }

    /// The same, but only for as long as somebody is ahead, and so nobody holds the name by it.
    pub fn op_while_waiting(&self, state: &State) -> Option<Op> {
        let ahead = state.newest_before(&self.prefix, self.own(state)?.create_revision())?;
        Some(self.delete_if(Some(still_there(ahead))))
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

pub fn deletion(key: Bytes) -> pb::DeleteRangeRequest {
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
