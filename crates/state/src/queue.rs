//! The keys under one name, as the line for a lock or an election.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tidewater_wire::{
    KeyRange, Revision,
    pb::{self, request_op::Request},
};

use crate::{Record, State, tree::Summary, validate::requests};

/// How many withdrawals are remembered. A call that waits on the key looks within moments.
const KEPT_WITHDRAWALS: usize = 4096;

/// The create revisions of keys that several calls had put, and that a node took out of their line
/// because one of those gave up. They are neither hashed nor saved, and no command depends on them.
pub(crate) type Withdrawals = Arc<VecDeque<Revision>>;

impl State {
    /// The first key created under `prefix`: a lock's holder.
    pub fn oldest(&self, prefix: &[u8]) -> Option<&Record> {
        self.in_queue(prefix, Revision::MAX, |queue| queue.oldest)
    }

    /// The last key under `prefix` that was created before `revision`: a waiter's predecessor.
    pub fn newest_before(&self, prefix: &[u8], revision: Revision) -> Option<&Record> {
        self.in_queue(prefix, revision.previous(), |queue| queue.newest)
    }

    /// Whether a key of another lease under `prefix` was created in the same revision as `own`.
    pub fn is_tied(&self, prefix: &[u8], own: &Record) -> bool {
        let tree = &self.keys.tree;
        let mut span = tree.span(&KeyRange::prefix(Bytes::copy_from_slice(prefix)));
        while let Some(other) = tree.created_at(span.clone(), own.create_revision()) {
            if other.lease() != own.lease() {
                return true;
            }
            span.start = tree
                .span(&KeyRange::Key(Bytes::copy_from_slice(other.key())))
                .end;
        }
        false
    }

    /// Whether a node, and no client, is known to have deleted the key that was created at `token`.
    pub fn was_withdrawn(&self, token: Revision) -> bool {
        self.withdrawals.contains(&token)
    }

    /// Call it before a node's own transaction takes its first branch.
    pub(crate) fn note_withdrawal(&mut self, txn: &pb::TxnRequest) {
        if let Some(Request::RequestDeleteRange(delete)) = requests(&txn.success).next()
            && let Some(record) = self.get(&delete.key).filter(|record| record.version() > 1)
        {
            let token = record.create_revision();
            let withdrawals = Arc::make_mut(&mut self.withdrawals);
            withdrawals.truncate(KEPT_WITHDRAWALS - 1);
            withdrawals.push_front(token);
        }
    }

    fn in_queue(
        &self,
        prefix: &[u8],
        through: Revision,
        pick: fn(Summary) -> Revision,
    ) -> Option<&Record> {
        let tree = &self.keys.tree;
        let span = tree.span(&KeyRange::prefix(Bytes::copy_from_slice(prefix)));
        let queue = tree.summarize(span.clone(), &(Revision(0)..=through));
        tree.created_at(span, pick(queue))
    }
}
