//! Passing over a worker that keeps its session, and does not take the partitions that fall to it.
//!
//! Such a worker is *idle* while its claim's version is even. Another worker's call makes it so, by
//! writing the claim again, and the worker's own next call undoes that in the same way. Only the shares
//! depend on it, so a wrong verdict moves a few partitions and never gives one a second owner.

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use tidewater_wire::{
    Revision,
    pb::{self, compare::TargetUnion, request_op::Request},
};

use super::{Assignment, Claim};
use crate::{Op, Record, has};

/// One version of a worker's claim, and how many partitions the worker had with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    key: Bytes,
    modified: Revision,
    held: usize,
}

/// One node's record of the workers that leave partitions free.
#[derive(Default)]
pub struct Laggards {
    by_prefix: HashMap<Bytes, Watched>,
    swept_at: Duration,
}

struct Watched {
    looked_at: Duration,
    since: HashMap<Progress, Duration>,
}

pub(super) fn is_idle(claim: &Record) -> bool {
    claim.version() % 2 == 0
}

impl Progress {
    pub(super) fn new(claim: &Record, held: usize) -> Self {
        Self {
            key: Bytes::copy_from_slice(claim.key()),
            modified: claim.mod_revision(),
            held,
        }
    }

    /// Makes the worker idle, or ends that, unless its claim has been written since.
    pub fn toggle_idleness(&self) -> Op {
        let put = pb::PutRequest {
            key: self.key.clone(),
            ignore_value: true,
            ignore_lease: true,
            ..Default::default()
        };
        let is_unchanged = has(self.key.clone(), TargetUnion::ModRevision(self.modified.0));
        Op::Txn(pb::TxnRequest {
            compare: vec![is_unchanged],
            success: vec![pb::RequestOp {
                request: Some(Request::RequestPut(put)),
            }],
            failure: Vec::new(),
        })
    }
}

impl Laggards {
    /// How long a worker may take none of the free partitions that fall to it.
    pub const PATIENCE: Duration = Duration::from_secs(10);
    /// A name is forgotten when nobody has asked about it here for this long.
    const MEMORY: Duration = Duration::from_secs(60);

    /// Notes the lagging workers that the worker of `claim` has `found`, and returns those that are now to
    /// be made idle. `now` is the lease clock, which stands while faults or overload hold every worker up.
    pub fn overdue(&mut self, claim: &Claim, found: &Assignment, now: Duration) -> Vec<Progress> {
        if now >= self.swept_at + Self::MEMORY {
            (self.by_prefix).retain(|_, it| now < it.looked_at + Self::MEMORY);
            self.swept_at = now;
        }
        if !found.is_active {
            return Vec::new();
        }
        let before = self.by_prefix.remove(&claim.prefix);
        let mut since = before.map(|it| it.since).unwrap_or_default();
        let began = |it: &Progress| (it.clone(), since.get(it).copied().unwrap_or(now));
        let others: Vec<_> = found.lagging.iter().map(began).collect();
        // A worker never lists itself, and asking in vain is no progress.
        since.retain(|it, _| it.key == claim.key && !found.due.is_empty());
        since.extend(others.iter().cloned());
        if !since.is_empty() {
            let watched = Watched {
                looked_at: now,
                since,
            };
            (self.by_prefix).insert(Bytes::copy_from_slice(&claim.prefix), watched);
        }
        let overdue = |(worker, began)| (now >= began + Self::PATIENCE).then_some(worker);
        others.into_iter().filter_map(overdue).collect()
    }
}
