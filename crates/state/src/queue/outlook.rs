//! Who will wait for a proposal, as far as its node can tell before it commits.
//!
//! A lock would change hands in two commits: the release, and then the next waiter's claim. So the
//! releasing node *hails* that waiter, whose call [claims](super::Place::claim_if_first) at once, and the
//! leader puts both in one entry. An outlook is only a guess. A wrong one costs time, and nothing else.

use std::ops::Deref;

use bytes::Bytes;
use tidewater_wire::{
    KeyRange, NodeId, Revision,
    pb::{self, request_op::Request},
};

use crate::{
    Op, Proposal, State,
    requests::{both_branches, requests},
};

/// A key that joins behind this many cannot have its turn before the entry that carries the next release.
const LONG_LINE: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    pub concern: Concern,
    /// The waiters whose turn it brings: the member that has each one's call, and its token.
    pub successors: Vec<(NodeId, Revision)>,
}

/// The most urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    /// It may end a key that a client of any node waits behind, or change the rules.
    #[default]
    Everyone,
    Proposer,
    /// It only joins long lines, and releases locks to its successors.
    NextClaim,
}

impl Proposal {
    /// `state` is asked only for the commands of locks, and may decline.
    pub fn outlook<S: Deref<Target = State>>(&self, state: impl Fn() -> Option<S>) -> Outlook {
        let mut successors = Vec::new();
        let joins = |prefix: Option<Bytes>| {
            let ahead = prefix.and_then(|it| Some(state()?.count(&KeyRange::prefix(it))));
            match ahead >= Some(LONG_LINE) {
                true => Concern::NextClaim,
                false => Concern::Proposer,
            }
        };
        let mut releases = |deletion: &pb::DeleteRangeRequest| {
            let key = deletion.range_end.is_empty().then_some(&deletion.key);
            let successor = key.and_then(|key| state()?.successor_of(key));
            successors.extend(successor);
            successor.map_or(Concern::Everyone, |_| Concern::NextClaim)
        };
        let concerns = self.commands.iter().map(|command| match &command.op {
            Op::Put(_) | Op::LeaseGrant(_) | Op::ChosenGrant(_) | Op::Claim(_) => Concern::Proposer,
            Op::LeasedTxn(leased) if !deletes(&leased.txn) => Concern::Proposer,
            // Leaders stay long, so a campaign would wait for a release in vain.
            Op::Join(join) => joins(join.names_token.then(|| join.prefix.clone())),
            Op::DeleteRange(deletion) => releases(deletion),
            Op::Txn(txn) if !deletes(txn) => joins(line_joined_by(txn)),
            Op::Txn(txn) => match requests(&txn.success).next() {
                Some(Request::RequestDeleteRange(deletion)) if txn.success.len() == 1 => {
                    releases(deletion)
                }
                _ => Concern::Everyone,
            },
            _ => Concern::Everyone,
        });
        let of_renewals = (!self.renewals.is_empty()).then_some(Concern::Proposer);
        let concern = concerns.chain(of_renewals).min().unwrap_or_default();
        Outlook {
            concern,
            successors,
        }
    }
}

fn deletes(txn: &pb::TxnRequest) -> bool {
    both_branches(txn).any(|request| match request {
        Request::RequestDeleteRange(_) => true,
        Request::RequestTxn(nested) => deletes(nested),
        _ => false,
    })
}

/// The prefix of the lock that `txn` queues for. etcd's `Mutex` and our libraries both create a leased
/// key without a value, and look at its line in the same branch.
fn line_joined_by(txn: &pb::TxnRequest) -> Option<Bytes> {
    let ([is_absent], [_, _]) = (&txn.compare[..], &txn.success[..]) else {
        return None;
    };
    requests(&txn.success).find_map(|request| match request {
        Request::RequestPut(put)
            if put.lease != 0 && put.value.is_empty() && put.key == is_absent.key =>
        {
            line_of(&put.key)
        }
        _ => None,
    })
}

fn line_of(key: &Bytes) -> Option<Bytes> {
    Some(key.slice(..=key.iter().rposition(|&byte| byte == b'/')?))
}

impl State {
    /// The waiter directly behind `key`, if that heads its line and the waiter's call has yet to claim.
    fn successor_of(&self, key: &Bytes) -> Option<(NodeId, Revision)> {
        if self.keys.owners.is_empty() {
            return None;
        }
        let holder = self.get(key).filter(|holder| holder.lease().0 != 0)?;
        let (tree, token) = (&self.keys.tree, holder.create_revision());
        let line = tree.span(&KeyRange::prefix(line_of(key)?));
        let oldest_from = |first| {
            tree.summarize(line.clone(), &(first..=Revision::MAX))
                .oldest
        };
        if oldest_from(Revision(0)) != token {
            return None;
        }
        let next = tree.created_at(line.clone(), oldest_from(token.next()))?;
        let call = self.owning_call(next).filter(|_| self.is_unclaimed(next))?;
        Some((NodeId(call.run.member), next.create_revision()))
    }
}
