//! Reading ahead of apply, so that the cache misses of many writes overlap.
//!
//! Calling these or not makes no difference to any result.

use tidewater_wire::pb::request_op::Request;

use crate::{Command, Op, Record, State, validate::requests};

/// What this many searches touch fits the core's own cache.
const MAX_KEYS: usize = 128;
/// Fewer searches overlap too little to pay for being made twice.
const MIN_KEYS: usize = 4;

impl State {
    /// Prepares for the first of `commands`, and returns for how many.
    pub fn look_ahead<'a>(&self, commands: impl Iterator<Item = &'a Command>) -> usize {
        let mut keys: Vec<&[u8]> = Vec::new();
        let mut covered = 0;
        for command in commands.take(MAX_KEYS) {
            match &command.op {
                Op::Put(put) => keys.push(&put.key),
                Op::DeleteRange(delete) => keys.push(&delete.key),
                Op::Txn(txn) => keys.extend(requests(&txn.success).filter_map(written_key)),
                _ => {}
            }
            covered += 1;
            if keys.len() >= MAX_KEYS {
                break;
            }
        }
        self.warm(&keys);
        covered
    }

    /// Prepares for the next calls of [`State::expire_next`], and returns for how many: 0 only if
    /// no lease is due.
    pub fn look_ahead_to_expiry(&self) -> usize {
        let mut records = Vec::new();
        let mut covered = 0;
        let due = self.leases.due().filter_map(|id| self.leases.keys(id));
        for keys in due.take(MAX_KEYS) {
            records.extend(keys.iter().take(MAX_KEYS));
            covered += 1;
            if records.len() >= MAX_KEYS {
                break;
            }
        }
        self.warm(&records.into_iter().map(Record::key).collect::<Vec<_>>());
        covered
    }

    fn warm(&self, keys: &[&[u8]]) {
        if keys.len() >= MIN_KEYS {
            self.keys.tree.warm(keys);
        }
    }
}

fn written_key(request: &Request) -> Option<&[u8]> {
    match request {
        Request::RequestPut(put) => Some(&put.key),
        Request::RequestDeleteRange(delete) => Some(&delete.key),
        Request::RequestRange(_) | Request::RequestTxn(_) => None,
    }
}
