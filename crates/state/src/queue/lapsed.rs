//! Recognises the read by which a candidate of etcd's `Election` would win after its key has gone.
//!
//! etcd's Go `Campaign` puts a key, and then reads the newest key that was created before its own.
//! It wins when that read is empty, and never looks at its own key again. The read's
//! `max_create_revision` is the candidate's token less one, so a node can look for the key instead:
//!
//! 1. [`State::lapsed_token`] finds an empty read of that form whose token has no live key.
//! 2. The node fetches that revision from history, and [`State::creates_candidate`] says whether it
//!    made a candidate's key. If so, or if the revision is compacted, the read fails.
//!
//! Only a plain Range is checked. Nodes keep different amounts of history, so apply must not ask.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tidewater_wire::{
    LeaseId, Revision, Status,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
    },
};

use super::is_key_of;
use crate::{
    Change, State,
    queues::{is_named_in_decimal, queue_of},
    range::key_range,
    requests::requests,
};

const MOST_EMPTY_CANDIDATES: usize = 1024;

/// The revisions that may have put a candidate's key with an empty value, other than for etcd's `Mutex`.
/// They are not hashed, and no command depends on them.
#[derive(Clone, Default)]
pub(crate) struct EmptyCandidates {
    /// Any revision up to this one may have.
    unknown_through: Revision,
    /// The later ones, in order.
    recent: Arc<VecDeque<Revision>>,
}

impl EmptyCandidates {
    pub fn unknown_through(revision: Revision) -> Self {
        Self {
            unknown_through: revision,
            recent: Arc::default(),
        }
    }

    /// A checkpoint keeps only this.
    pub fn last(&self) -> Revision {
        *self.recent.back().unwrap_or(&self.unknown_through)
    }

    fn note(&mut self, revision: Revision) {
        let recent = Arc::make_mut(&mut self.recent);
        recent.push_back(revision);
        if recent.len() > MOST_EMPTY_CANDIDATES {
            self.unknown_through = recent.pop_front().expect("it is full");
        }
    }

    fn may_have(&self, revision: Revision) -> bool {
        revision <= self.unknown_through || self.recent.binary_search(&revision).is_ok()
    }
}

impl State {
    /// The token that `read` names, if it is a waiter's read that finds nobody ahead although no
    /// live key under its prefix has that token.
    ///
    /// Fails with "compacted" if an import or a restore skipped the token. History shows no change at
    /// such a revision, though another cluster may have made a candidate's key there.
    pub fn lapsed_token(&self, read: &pb::RangeRequest) -> Result<Option<Revision>, Status> {
        if !is_waiters_read(read) || read.max_create_revision >= self.revision.0 {
            return Ok(None);
        }
        let (token, prefix) = (
            Revision(read.max_create_revision).next(),
            Self::queue_of_read(read),
        );
        let holder = self.oldest(&prefix);
        let is_lapsed = holder.is_none_or(|holder| holder.create_revision() > token);
        if is_lapsed && self.skipped_around(token).is_some() && self.may_be_queue(&prefix) {
            self.check_readable(token.0)?;
        }
        Ok(is_lapsed.then_some(token))
    }

    /// The prefix that a waiter's `read` covers. A client that reads a whole namespace, as npm's `etcd3`
    /// does, starts at the prefix and a zero byte.
    pub fn queue_of_read(read: &pb::RangeRequest) -> Bytes {
        let prefix = read.key.strip_suffix(b"\0").unwrap_or(&read.key);
        read.key.slice_ref(prefix)
    }

    /// Whether `prefix` has no keys, or its oldest key is named as a contender's is.
    pub fn may_be_queue(&self, prefix: &[u8]) -> bool {
        (self.oldest(prefix)).is_none_or(|holder| queue_of(holder).is_some())
    }

    /// Call it before `puts` are made. Only the transaction tells the key of etcd's `Mutex` from that of a
    /// candidate with an empty value: a `Mutex` reads the holder after its put.
    pub(crate) fn note_empty_candidates(
        &mut self,
        puts: &[&pb::PutRequest],
        txn: Option<&pb::TxnRequest>,
    ) {
        let is_empty =
            |put: &&pb::PutRequest| put.value.is_empty() && is_key_of(&put.key, LeaseId(put.lease));
        let reads = |txn: &pb::TxnRequest| {
            requests(&txn.success).any(|it| matches!(it, Request::RequestRange(_)))
        };
        if puts.iter().any(is_empty) && !txn.is_some_and(reads) {
            self.empty_candidates.note(self.revision.next());
        }
    }

    /// Whether `change` created the key of a candidate in the election under `prefix`.
    ///
    /// A key that is known to be that of etcd's `Mutex` does not count. It checks its own key after
    /// the read and gives its caller `ErrSessionExpired`, which a failed read would hide.
    pub fn creates_candidate(&self, change: &Change, prefix: &[u8]) -> bool {
        let record = &change.record;
        let is_mutex = record.value_len() == 0
            && !self.empty_candidates.may_have(record.mod_revision())
            && !is_named_in_decimal(record);
        record.version() == 1 && !is_mutex && queue_of(record) == Some(prefix)
    }
}

fn is_waiters_read(read: &pb::RangeRequest) -> bool {
    let other_bounds = [
        read.revision,
        read.min_create_revision,
        read.min_mod_revision,
        read.max_mod_revision,
    ];
    let prefix = State::queue_of_read(read);
    read.max_create_revision > 0
        && (read.limit, other_bounds, read.count_only) == (1, [0; 4], false)
        && (read.sort_target(), read.sort_order()) == (SortTarget::Create, SortOrder::Descend)
        && prefix.ends_with(b"/")
        && key_range(&prefix, &read.range_end).is_prefix()
}
