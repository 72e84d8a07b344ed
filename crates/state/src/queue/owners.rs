//! Records which Lock or Campaign call owns a key, from format 4 on.
//!
//! A node may withdraw a key only for the call that owns it. A call owns the key that it created, and
//! a repeat of the call inherits it. A client takes the key from the call by writing it, or by finding
//! it there in a create-if-absent transaction, as etcd's `Mutex` and `Election` do. The second way
//! changes only this record, so a transaction that fails writes no key.
//!
//! Invariant: each record describes the present version of a live, leased key.

use imbl::OrdMap;
use prost::Message;
use tidewater_wire::{
    LeaseId, Revision,
    pb::{self, compare::TargetUnion, request_op::Request},
};
use xxhash_rust::xxh3::xxh3_64;

use super::is_key_of;
use crate::{Change, Record, Rules, State, Sweep, leased_keys::LeasedKeys, requests::requests};

/// Identifies one attempt of a Lock or Campaign call to join its line.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct CallId {
    #[prost(message, required, tag = "1")]
    pub run: NodeRun,
    /// Tells the attempt from the others of the same run.
    #[prost(fixed64, tag = "2")]
    pub number: u64,
}

/// Identifies one process of a node, from its start to its stop or crash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct NodeRun {
    /// The id by which clients know the node.
    #[prost(fixed64, tag = "1")]
    pub member: u64,
    /// Drawn at random when the process starts.
    #[prost(fixed64, tag = "2")]
    pub boot: u64,
}

/// Who owns the key of `lease` that was created at `token` and last written at `modified`.
#[derive(Clone, Copy, Message)]
pub(crate) struct KeyOwner {
    #[prost(int64, tag = "1")]
    pub token: i64,
    #[prost(int64, tag = "2")]
    pub modified: i64,
    #[prost(sfixed64, tag = "3")]
    pub lease: i64,
    /// `None` if a client has taken the key for its own, so that no node may withdraw it.
    #[prost(message, optional, tag = "4")]
    pub call: Option<CallId>,
    /// No call has granted the name by this key, or will before a [claim](super::KeyClaim).
    #[prost(bool, tag = "5")]
    pub is_unclaimed: bool,
}

#[derive(Clone, Default)]
pub(crate) struct KeyOwners {
    by_token: OrdMap<i64, KeyOwner>,
    /// The sum of every record's digest.
    digest: u64,
}

impl KeyOwners {
    pub fn is_empty(&self) -> bool {
        self.by_token.is_empty()
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The records with a token of `first` or more, in the order of their tokens.
    pub fn starting_at(&self, first: i64) -> impl Iterator<Item = &KeyOwner> {
        self.by_token.range(first..).map(|(_, owner)| owner)
    }

    pub fn of(&self, key: &Record) -> Option<&KeyOwner> {
        let owner = self.by_token.get(&key.create_revision().0)?;
        ((owner.modified, owner.lease) == (key.mod_revision().0, key.lease().0)).then_some(owner)
    }

    pub fn insert(&mut self, owner: KeyOwner) {
        self.digest = self.digest.wrapping_add(owner.digest());
        if let Some(old) = self.by_token.insert(owner.token, owner) {
            self.digest = self.digest.wrapping_sub(old.digest());
        }
    }

    fn remove(&mut self, token: i64) {
        if let Some(old) = self.by_token.remove(&token) {
            self.digest = self.digest.wrapping_sub(old.digest());
        }
    }

    /// Drops the records of the keys that a command or an expiry has just replaced or deleted.
    #[inline]
    pub fn forget_replaced(
        &mut self,
        changes: &[Change],
        sweep: Option<&Sweep>,
        leased: &LeasedKeys,
    ) {
        if self.is_empty() {
            return;
        }
        let changes = changes
            .iter()
            .chain(sweep.into_iter().flat_map(Sweep::others));
        for replaced in changes.filter_map(|change| change.prev.as_ref()) {
            self.forget(replaced);
        }
        let swept = sweep.map_or(&[][..], |sweep| &sweep.removed);
        // Earlier builds go through the keys of a mixed revision, and all must forget the same records.
        let is_mixed = sweep.is_some_and(|sweep| sweep.change_count() > swept.len());
        if is_mixed || swept.len() <= self.by_token.len() {
            return swept.iter().for_each(|key| self.forget(key));
        }
        // A sweep may have millions of keys, so the shorter list is the one to go through.
        for owner in self.by_token.clone().values() {
            if owner.key_in(leased).is_none() {
                self.remove(owner.token);
            }
        }
    }

    fn forget(&mut self, replaced: &Record) {
        if replaced.lease().0 != 0 && self.of(replaced).is_some() {
            self.remove(replaced.create_revision().0);
        }
    }
}

impl KeyOwner {
    pub fn new(key: &Record, call: Option<CallId>) -> Self {
        Self {
            token: key.create_revision().0,
            modified: key.mod_revision().0,
            lease: key.lease().0,
            call,
            is_unclaimed: false,
        }
    }

    /// The version of the key that this describes, if that is live.
    pub fn key_in<'a>(&self, leased: &'a LeasedKeys) -> Option<&'a Record> {
        let keys = leased.of(LeaseId(self.lease))?;
        keys.created_at(0..keys.len(), Revision(self.token))
            .filter(|key| key.mod_revision().0 == self.modified)
    }

    fn digest(&self) -> u64 {
        let call = self.call.unwrap_or_default();
        let numbers = [
            self.token.cast_unsigned(),
            self.modified.cast_unsigned(),
            self.lease.cast_unsigned(),
            u64::from(self.call.is_some()) | u64::from(self.is_unclaimed) << 1,
            call.run.member,
            call.run.boot,
            call.number,
        ];
        xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
    }
}

impl State {
    /// The Lock or Campaign call that owns this version of a key.
    pub fn owning_call(&self, key: &Record) -> Option<CallId> {
        self.keys.owners.of(key)?.call
    }

    /// Whether `key` is that of a Lock or Campaign call which cannot have been told that it won.
    pub fn is_unclaimed(&self, key: &Record) -> bool {
        self.keys
            .owners
            .of(key)
            .is_some_and(|owner| owner.is_unclaimed)
    }

    /// Gives the client each call's key that `txn` would have created, had the key been absent.
    pub(crate) fn note_takeovers(&mut self, txn: &pb::TxnRequest, succeeded: bool, rules: Rules) {
        let untaken = if succeeded {
            &txn.failure
        } else {
            &txn.success
        };
        for request in requests(untaken) {
            if let Request::RequestPut(put) = request
                && put.lease != 0
                && txn.compare.iter().any(|it| tests_existence(it, &put.key))
                && let Some(key) = self.get(&put.key).filter(|key| key.lease().0 == put.lease)
                && (self.owning_call(key).is_some()
                    || (rules >= Rules::Format4 && may_be_of_format_3_call(key)))
            {
                let owner = KeyOwner::new(key, None);
                self.keys.owners.insert(owner);
            }
        }
    }
}

fn tests_existence(compare: &pb::Compare, key: &[u8]) -> bool {
    use TargetUnion::{CreateRevision, ModRevision, Version};
    compare.key == key
        && matches!(
            compare.target_union,
            None | Some(CreateRevision(0) | ModRevision(0) | Version(0))
        )
}

/// A call that began before the cluster moved to format 4 has no record, and may still withdraw.
fn may_be_of_format_3_call(key: &Record) -> bool {
    is_key_of(key.key(), key.lease())
}
