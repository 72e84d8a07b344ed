//! What every check of a request uses.

use tidewater_wire::{
    Status,
    pb::{self, request_op::Request},
};

pub(crate) fn requests(branch: &[pb::RequestOp]) -> impl Iterator<Item = &Request> {
    branch.iter().filter_map(|op| op.request.as_ref())
}

pub(crate) fn both_branches(txn: &pb::TxnRequest) -> impl Iterator<Item = &Request> {
    requests(&txn.success).chain(requests(&txn.failure))
}

pub(crate) fn require(condition: bool, otherwise: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(otherwise) }
}
