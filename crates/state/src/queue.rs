//! The keys under one name, as the line for a lock or an election.

mod claim;
mod join;
mod lapsed;
mod orphans;
mod outlook;
mod owners;
mod release;
mod withdrawal;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status, errors,
    pb::{
        self,
        compare::TargetUnion,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
    },
};

pub(crate) use self::lapsed::EmptyCandidates;
pub(crate) use self::owners::{KeyOwner, KeyOwners};
pub use self::{
    claim::KeyClaim,
    join::{Join, Place, Position},
    orphans::{Orphans, RunVerdict},
    outlook::{Concern, Outlook},
    owners::{CallId, NodeRun},
    release::Release,
    withdrawal::{Withdraw, Withdrawal, guarded, has, still_there},
};
use crate::{
    Record, State, costs::SESSION_TTL, range::key_range, requests::requests, tree::Summary,
};

/// How many withdrawals are remembered. A call that waits on the key looks within moments.
const KEPT_WITHDRAWALS: usize = 4096;

/// For how long after a restore's hold, or an import, a read from the lost history may yet arrive.
/// gRPC's clients dial again at least every two minutes.
const LOST_WAITERS_MS: u64 = 600_000;

/// The tokens of keys that a node has withdrawn although a call may still have been waiting on them.
/// They are neither hashed nor saved, and no command depends on them.
pub(crate) type Withdrawals = Arc<VecDeque<Revision>>;

/// Whether `key` is named as a candidate with this lease names it.
pub(crate) fn is_key_of(key: &[u8], lease: LeaseId) -> bool {
    lease.0 != 0 && key.ends_with(format!("/{lease}").as_bytes())
}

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

    /// The put of a transaction that, like etcd's `Mutex`, has found its key there and takes it for
    /// its own, if a Lock call may have made that key and may yet withdraw it. Making the put all
    /// the same disarms the withdrawal. Only entries under the rules of format 3 do that.
    pub(crate) fn format_3_takeover<'a>(
        &self,
        txn: &'a pb::TxnRequest,
    ) -> Option<&'a pb::PutRequest> {
        let ([is_absent], [first, reads @ ..]) = (&txn.compare[..], &txn.success[..]) else {
            return None;
        };
        let Some(Request::RequestPut(put)) = &first.request else {
            return None;
        };
        let is_mutex = *is_absent == has(put.key.clone(), TargetUnion::CreateRevision(0))
            && put.value.is_empty()
            && requests(reads)
                .chain(requests(&txn.failure))
                .all(|it| matches!(it, Request::RequestRange(_)));
        let is_lock_calls = |old: &Record| {
            (old.version(), old.value_len(), old.lease().0) == (1, 0, put.lease)
                && is_key_of(&put.key, old.lease())
        };
        (is_mutex && self.get(&put.key).is_some_and(is_lock_calls)).then_some(put)
    }

    /// A waiter of etcd's clients reads the last key that was created, or written, before its own, and
    /// has won if there is none. That must fail if its own was created in a history that is lost.
    pub(crate) fn check_waiter_is_not_lost(&self, read: &pb::RangeRequest) -> Result<(), Status> {
        let (least, ahead) = match read.sort_target() {
            SortTarget::Create => (read.min_create_revision, Revision(read.max_create_revision)),
            SortTarget::Mod => (read.min_mod_revision, Revision(read.max_mod_revision)),
            _ => return Ok(()),
        };
        let is_waiters =
            ahead.0 > 0 && (read.limit, least, read.sort_order()) == (1, 0, SortOrder::Descend);
        let is_lost = || {
            let is_restored = self.grants_from_ms > 0;
            (is_restored && ahead < self.epoch)
                || (ahead < self.revision && self.skipped_around(ahead.next()).is_some())
        };
        if is_waiters && self.awaits_lost_waiters() && is_lost() {
            let tree = &self.keys.tree;
            let span = tree.span(&key_range(&read.key, &read.range_end));
            let first_from = |revision| {
                let keys = tree.summarize(span.clone(), &(revision..=Revision::MAX));
                tree.created_at(span.clone(), keys.oldest)
            };
            // A key without a lease shows that this is no lock's queue, unless a restore has moved
            // leased keys behind it.
            let is_leased = |key: &Record| key.lease().0 != 0;
            let would_win = first_from(Revision(0)).is_none_or(|first| {
                first.create_revision() > ahead
                    && (is_leased(first) || first_from(self.epoch).is_some_and(is_leased))
            });
            if would_win {
                return Err(errors::compacted(self.skipped.end.max(self.compacted)));
            }
        }
        Ok(())
    }

    /// Whether a restore or import is so recent that a waiter's read from before it may still come.
    /// A waiter whose watch has carried on reads only when the inherited key ahead of it expires.
    pub(crate) fn awaits_lost_waiters(&self) -> bool {
        let last_expiry_ms = self.grants_from_ms.saturating_add(self.inherited_ttl_ms);
        (self.grants_from_ms > 0 || !self.skipped.is_empty())
            && self.leases.now_ms() < last_expiry_ms.saturating_add(LOST_WAITERS_MS)
    }

    /// Call it before a transaction with a condition makes `puts`. A lock is such a put of a new key.
    pub(crate) fn note_lock_ttls(&mut self, puts: &[&pb::PutRequest]) {
        for put in puts.iter().filter(|put| put.lease != 0) {
            let ttl = self
                .lease_ttl(LeaseId(put.lease))
                .unwrap_or(0)
                .min(SESSION_TTL);
            if ttl > self.longest_lock_ttl && self.get(&put.key).is_none() {
                self.longest_lock_ttl = ttl;
            }
        }
    }

    /// Whether a node, and no client, is known to have deleted the key that was created at `token`.
    pub fn was_withdrawn(&self, token: Revision) -> bool {
        self.withdrawals.contains(&token)
    }

    fn note_withdrawn(&mut self, token: Revision) {
        let withdrawals = Arc::make_mut(&mut self.withdrawals);
        if withdrawals.len() == KEPT_WITHDRAWALS {
            withdrawals.pop_back();
            self.withdrawals_forgotten_at = self.revision;
        }
        withdrawals.push_front(token);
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
