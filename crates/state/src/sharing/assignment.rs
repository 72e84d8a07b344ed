//! Dividing a name's partitions among its workers.
//!
//! Partition 17 is the lock `NAME/17`, and its owner's key is `NAME/17/ID+of=COUNT.NONCE`. A
//! transaction puts that key only while no leased key is under the lock, and only the owner or the end
//! of its lease deletes it. So there is one owner however stale the plan that chose it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_wire::{
    Code, KeyRange, Status,
    claim_keys::{Kind, owner_suffix, partition_owner, split_partition},
    pb::{
        self,
        compare::{CompareTarget, TargetUnion},
        request_op::Request,
    },
    sharingpb::{MAX_VALUE_BYTES, Partition, Standing},
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Claim, balance::quotas};
use crate::{Caller, Limits, Op, Record, State, has, validate::require};

/// The most partitions that one transaction takes.
const BATCH: usize = 64;

const NO_WORKER: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a worker's claim must end in +partitions=N",
);
const LONG_VALUE: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: a worker's value may have at most 1,024 bytes",
);

/// A claim for partitions.
#[derive(Clone, Debug)]
pub struct Worker {
    claim: Claim,
    /// How many partitions the name has.
    count: u32,
    value: Bytes,
}

/// What a [`Worker`] has, and what it should take.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub standing: Standing,
    /// In order of their numbers.
    pub partitions: Vec<Partition>,
    /// The free partitions that are this worker's to take.
    pub due: Vec<u32>,
    /// Whether any of the name's partitions has an owner.
    pub has_begun: bool,
}

/// A leased key under `NAME/NUMBER/`.
struct Occupant<'a> {
    number: u32,
    record: &'a Record,
    /// Its worker's ID and count of partitions. `None` for a plain lock.
    worker: Option<(&'a [u8], u32)>,
}

impl Worker {
    pub fn new(claim: Claim, value: Bytes) -> Result<Self, Status> {
        require(value.len() <= MAX_VALUE_BYTES, LONG_VALUE)?;
        match claim.kind {
            Kind::Partitions(count) => Ok(Self {
                claim,
                count,
                value,
            }),
            Kind::Shared | Kind::Limit(_) => Err(NO_WORKER),
        }
    }

    /// Fails where [`Claim::turn`] does, and for a caller who may not write every key under the name.
    pub fn assignment(&self, state: &State, caller: &Caller) -> Result<Assignment, Status> {
        let claim = &self.claim;
        state.auth().may_write(caller, &claim.queue())?;
        let mut standing = claim.turn(state, caller)?.standing();
        let occupant = |record| Occupant::of(record, &claim.prefix);
        let occupants: Vec<Occupant> = state.records(&claim.queue()).filter_map(occupant).collect();
        // Under another count the same work has other numbers, so all of those must be released first.
        let has_other_count =
            |it: &Occupant| it.worker.is_some_and(|(_, count)| count != self.count);
        if standing == Standing::Holding && occupants.iter().any(has_other_count) {
            standing = Standing::Waiting;
        }
        let (quota, due) = match standing {
            Standing::Holding => self.share(state, &occupants),
            Standing::Waiting | Standing::Gone => (0, Vec::new()),
        };
        let is_own = |it: &&Occupant| {
            it.owner() == Some((&claim.id, claim.lease.0))
                && it.record.create_revision() > claim.token
        };
        let mut own: Vec<&Occupant> = occupants.iter().filter(is_own).collect();
        own.sort_by_key(|it| it.number);
        let partitions = own.iter().enumerate().map(|(rank, it)| Partition {
            number: it.number,
            key: Bytes::copy_from_slice(it.record.key()),
            token: it.record.create_revision().0,
            should_release: rank >= quota,
        });
        Ok(Assignment {
            standing,
            partitions: partitions.collect(),
            due,
            has_begun: !occupants.is_empty(),
        })
    }

    /// This worker's quota, and the free partitions that fall to it. They are dealt in runs, oldest worker
    /// first, so workers that take theirs at the same time do not collide. The claim must hold.
    fn share(&self, state: &State, occupants: &[Occupant]) -> (usize, Vec<u32>) {
        let workers = self.workers(state);
        let ranks: BTreeMap<(&[u8], i64), usize> = workers.iter().copied().zip(0..).collect();
        let (mut held, mut is_free) = (vec![0; workers.len()], vec![true; self.count as usize]);
        for occupant in occupants.iter().filter(|it| it.number < self.count) {
            is_free[occupant.number as usize] = false;
            if let Some(&rank) = occupant.owner().and_then(|owner| ranks.get(&owner)) {
                held[rank] += 1;
            }
        }
        let quotas = quotas(self.count as usize, &held);
        let lack = |rank: usize| quotas[rank].saturating_sub(held[rank]);
        let own = ranks[&(&self.claim.id[..], self.claim.lease.0)];
        let free = (0..self.count).filter(|&number| is_free[number as usize]);
        let due = free.skip((0..own).map(lack).sum()).take(lack(own));
        (quotas[own], due.collect())
    }

    /// The ID and lease of each worker whose claim holds, oldest first.
    fn workers<'a>(&self, state: &'a State) -> Vec<(&'a [u8], i64)> {
        let mut line: Vec<&Record> = self.claim.line(state).collect();
        line.sort_by_key(|it| it.create_revision());
        let worker = |record: &'a Record| {
            let (id, kind) = Kind::split(&record.key()[self.claim.prefix.len()..])?;
            (kind == self.claim.kind && record.lease().0 != 0).then_some((id, record.lease().0))
        };
        line.into_iter().map_while(worker).collect()
    }

    /// The transaction that takes the first of `due`, each only if it is still free and the claim is still
    /// there. `nonce` must be fresh, so that a late deletion of an earlier tenure's key misses this one.
    pub fn take(&self, due: &[u32], nonce: u64, limits: &Limits) -> Op {
        let claim = &self.claim;
        let suffix = owner_suffix(self.count, nonce);
        let op = |request| pb::RequestOp {
            request: Some(request),
        };
        let take_one = |number: &u32| {
            let lock = Bytes::from([&claim.prefix, format!("{number}/").as_bytes()].concat());
            let put = pb::PutRequest {
                key: [&lock, &claim.id, suffix.as_bytes()].concat().into(),
                value: self.value.clone(),
                lease: claim.lease.0,
                ..Default::default()
            };
            op(Request::RequestTxn(pb::TxnRequest {
                compare: vec![all_have_lease(KeyRange::prefix(lock), 0)],
                success: vec![op(Request::RequestPut(put))],
                failure: Vec::new(),
            }))
        };
        // A nested transaction needs one operation that its parent leaves over.
        let batch = limits.max_txn_ops.saturating_sub(1).clamp(1, BATCH);
        Op::Txn(pb::TxnRequest {
            compare: vec![
                has(
                    claim.key.clone(),
                    TargetUnion::CreateRevision(claim.token.0),
                ),
                all_have_lease(KeyRange::Key(claim.key.clone()), claim.lease.0),
            ],
            success: due.iter().take(batch).map(take_one).collect(),
            failure: Vec::new(),
        })
    }
}

impl Assignment {
    /// A positive hash of what the worker is told.
    pub fn digest(&self) -> i64 {
        let mut hasher = Xxh3Default::new();
        hasher.update(&[self.standing as u8]);
        for partition in &self.partitions {
            hasher.update(&partition.key);
            hasher.update(&[partition.should_release.into()]);
        }
        (hasher.digest() >> 1).max(1) as i64
    }
}

impl<'a> Occupant<'a> {
    fn of(record: &'a Record, prefix: &[u8]) -> Option<Self> {
        let text = &record.key()[prefix.len()..];
        let (number, _) = split_partition(text)?;
        (record.lease().0 != 0).then(|| Self {
            number,
            record,
            worker: partition_owner(text),
        })
    }

    /// Its worker's ID and lease.
    fn owner(&self) -> Option<(&'a [u8], i64)> {
        self.worker.map(|(id, _)| (id, self.record.lease().0))
    }
}

/// A `lease` of 0 stands for none, and then an empty range passes too.
fn all_have_lease(range: KeyRange, lease: i64) -> pb::Compare {
    let (key, range_end) = range.into_wire();
    pb::Compare {
        target: CompareTarget::Lease.into(),
        target_union: Some(TargetUnion::Lease(lease)),
        key,
        range_end,
        ..Default::default()
    }
}
