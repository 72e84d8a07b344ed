//! Reading ahead of apply, so that the cache misses of many writes overlap.
//!
//! Doing so or not makes no difference to any result.

use tidewater_wire::{
    LeaseId,
    pb::{self, request_op::Request},
};

use crate::{Command, Op, State, requests::requests, tree::BATCH_KEYS};

/// More would push the first ones out of the cache again.
const MAX_RENEWALS: usize = 1024;
/// Fewer searches overlap too little to pay for being made twice.
const MIN_KEYS: usize = 4;

impl State {
    /// Prepares for calls of [`State::renew`].
    pub fn look_ahead_to_renewals(&self, leases: impl Iterator<Item = LeaseId>) {
        self.leases.warm(leases.take(MAX_RENEWALS));
    }

    /// Prepares for the first of `commands`, and returns for how many.
    pub fn look_ahead<'a>(&self, commands: impl Iterator<Item = &'a Command>) -> usize {
        let mut keys: Vec<&[u8]> = Vec::new();
        let mut covered = 0;
        for command in commands.take(BATCH_KEYS) {
            match &command.op {
                Op::Put(put) => keys.push(&put.key),
                Op::DeleteRange(delete) => keys.push(&delete.key),
                op => (op.txn().into_iter()).for_each(|txn| add_searched_keys(txn, &mut keys)),
            }
            covered += 1;
            if keys.len() >= BATCH_KEYS {
                break;
            }
        }
        if keys.len() >= MIN_KEYS {
            self.keys.tree.warm(&keys[..keys.len().min(2 * BATCH_KEYS)]);
        }
        covered
    }
}

/// The bounds of the ranges that it compares, and the keys that it writes if every comparison holds.
fn add_searched_keys<'a>(txn: &'a pb::TxnRequest, keys: &mut Vec<&'a [u8]>) {
    for compare in txn.compare.iter().filter(|it| !it.range_end.is_empty()) {
        keys.extend([&compare.key[..], &compare.range_end]);
    }
    for request in requests(&txn.success) {
        match request {
            Request::RequestPut(put) => keys.push(&put.key),
            Request::RequestDeleteRange(delete) => keys.push(&delete.key),
            Request::RequestTxn(nested) => add_searched_keys(nested, keys),
            Request::RequestRange(_) => {}
        }
    }
}

/// The leases of the puts that `op` makes if it succeeds, apart from nested ones.
pub(crate) fn leases_named(op: &Op) -> impl Iterator<Item = LeaseId> {
    let (put, branch) = match op {
        Op::Put(put) => (Some(put), &[][..]),
        Op::Txn(txn) => (None, &txn.success[..]),
        _ => (None, &[][..]),
    };
    let puts = requests(branch).filter_map(|request| match request {
        Request::RequestPut(put) => Some(put),
        _ => None,
    });
    let leases = put.into_iter().chain(puts).map(|put| LeaseId(put.lease));
    leases.filter(|lease| lease.0 != 0)
}
