//! Dividing a name's partitions among its workers.
//!
//! Partition 17 is the lock `NAME/17`, and its owner's key is `NAME/17/ID+of=COUNT.NONCE`. A
//! transaction puts that key only while no leased key is under the lock, and only the owner or the end
//! of its lease deletes it. So there is one owner however stale the plan that chose it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_wire::{
    Code, KeyRange, Revision, Status,
    claim_keys::{Kind, owner_suffix, partition_owner, split_partition},
    pb::{
        self,
        compare::{CompareTarget, TargetUnion},
        request_op::Request,
    },
    sharingpb::{MAX_VALUE_BYTES, Partition, Standing},
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    Claim,
    balance::quotas_without_idle,
    idleness::{Progress, is_idle},
};
use crate::{
    Caller, Limits, Op, Record, State, Terms, costs::cost, deletions::Deletions, has,
    requests::require,
};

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

/// How much the store takes now. By default there is no quota.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    /// Those of a write at this node.
    pub own_terms: Terms,
    /// The quota at other nodes, which this node's own disk or memory may not lower. Zero is none.
    pub shared_quota_bytes: u64,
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
    /// Whether this worker's claim holds and is not idle. If not, `lagging` says nothing.
    pub is_active: bool,
    /// The other workers to whom free partitions fall.
    pub lagging: Vec<Progress>,
    /// This worker's own, if it counts as idle and should no longer.
    pub comeback: Option<Progress>,
}

/// What falls to a worker whose claim holds. See [`Assignment`].
#[derive(Default)]
struct Share {
    quota: usize,
    due: Vec<u32>,
    is_active: bool,
    lagging: Vec<Progress>,
    comeback: Option<Progress>,
}

/// What the limits on one caller, and the quota, leave for its worker's partitions.
#[derive(Clone, Copy)]
struct Room<'a> {
    worker: &'a Worker,
    state: &'a State,
    caller: &'a Caller,
    capacity: Capacity,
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
    pub fn assignment(
        &self,
        state: &State,
        caller: &Caller,
        capacity: Capacity,
    ) -> Result<Assignment, Status> {
        let (claim, room) = (
            &self.claim,
            Room {
                worker: self,
                state,
                caller,
                capacity,
            },
        );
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
        let mut share = match standing {
            Standing::Holding => self.share(room, &occupants),
            Standing::Waiting | Standing::Gone => Share::default(),
        };
        let rival = self.first_rival(state);
        if rival.is_some() {
            share.due.clear();
            share.lagging.clear();
        }
        // Its transaction was under way as the rival came. No answer has listed it as one to keep.
        let is_late = |it: &Occupant| rival.is_some_and(|at| it.record.create_revision() >= at);
        let is_own = |it: &&Occupant| {
            it.owner() == Some((&claim.id, claim.lease.0))
                && it.record.create_revision() > claim.token
        };
        let mut own: Vec<&Occupant> = occupants.iter().filter(is_own).collect();
        own.sort_by_key(|it| it.number);
        // In a full store, nobody could take what is released only to even the shares.
        if standing == Standing::Holding
            && !room.allows_handing_over(own.iter().skip(share.quota).map(|it| it.bytes()).sum())
        {
            share.quota = own.len();
        }
        let partitions = own.iter().enumerate().map(|(rank, it)| Partition {
            number: it.number,
            key: Bytes::copy_from_slice(it.record.key()),
            token: it.record.create_revision().0,
            should_release: rank >= share.quota || is_late(it),
        });
        Ok(Assignment {
            standing,
            partitions: partitions.collect(),
            due: share.due,
            has_begun: !occupants.is_empty(),
            is_active: share.is_active,
            lagging: share.lagging,
            comeback: share.comeback,
        })
    }

    /// Deals the free partitions in runs, oldest worker first, so workers that take theirs at the same
    /// time do not collide. The claim must hold.
    fn share(&self, room: Room, occupants: &[Occupant]) -> Share {
        let (workers, claims): (Vec<_>, Vec<_>) = self.workers(room.state).into_iter().unzip();
        let ranks: BTreeMap<(&[u8], i64), usize> = workers.iter().copied().zip(0..).collect();
        let (mut held, mut is_free) = (vec![0; workers.len()], vec![true; self.count as usize]);
        let mut bytes_each = vec![0; workers.len()];
        for occupant in occupants.iter().filter(|it| it.number < self.count) {
            is_free[occupant.number as usize] = false;
            if let Some(&rank) = occupant.owner().and_then(|owner| ranks.get(&owner)) {
                held[rank] += 1;
                bytes_each[rank] = occupant.bytes();
            }
        }
        let idle: Vec<bool> = claims.iter().map(|it| is_idle(it)).collect();
        let quotas = quotas_without_idle(self.count as usize, &held, &idle);
        let own = ranks[&(&self.claim.id[..], self.claim.lease.0)];
        let free = Vec::from_iter((0..self.count).filter(|&number| is_free[number as usize]));
        let progress = |rank: usize| Progress::new(claims[rank], held[rank]);
        let mut share = Share {
            quota: quotas[own],
            is_active: !idle[own],
            ..Share::default()
        };
        let mut undealt = &free[..];
        for rank in 0..workers.len() {
            let lack = quotas[rank].saturating_sub(held[rank]);
            let (dealt, rest) = undealt.split_at(lack.min(undealt.len()));
            undealt = rest;
            if rank == own {
                // One stays even if it does not fit, so that the worker hears of the limit.
                let fitting = room.fitting(dealt).max(1);
                share.due = dealt.iter().copied().take(fitting).collect();
            } else if !(dealt.is_empty() || idle[rank] || idle[own]) {
                share.lagging.push(progress(rank));
            }
        }
        // If all of its share would not fit, the others would release that in vain.
        let has_room = || {
            let mut idle = idle.clone();
            idle[own] = false;
            let quotas = quotas_without_idle(self.count as usize, &held, &idle);
            let lack = quotas[own].saturating_sub(held[own]).max(free.len());
            let released =
                |rank: usize| held[rank].saturating_sub(quotas[rank]) as u64 * bytes_each[rank];
            let longest = Vec::from_iter((0..self.count).rev().take(lack));
            room.fits_after(&longest, (0..workers.len()).map(released).sum())
        };
        share.comeback = (idle[own] && has_room()).then(|| progress(own));
        share
    }

    /// The ID and lease of each worker whose claim holds, with that claim, oldest first.
    fn workers<'a>(&self, state: &'a State) -> Vec<((&'a [u8], i64), &'a Record)> {
        let mut line: Vec<&Record> = self.claim.line(state).collect();
        line.sort_by_key(|it| it.create_revision());
        let worker = |record: &'a Record| {
            let (id, kind) = Kind::split(&record.key()[self.claim.prefix.len()..])?;
            let lease = record.lease().0;
            (kind == self.claim.kind && lease != 0).then_some(((id, lease), record))
        };
        line.into_iter().map_while(worker).collect()
    }

    /// When the first lock, reader or permit that waits for the whole name joined its line. It waits only
    /// for older keys, so no partition that was taken later may be worked on.
    fn first_rival(&self, state: &State) -> Option<Revision> {
        let claim = &self.claim;
        let is_rival = |it: &&Record| {
            it.lease().0 != 0
                && !it.key()[claim.prefix.len()..].contains(&b'/')
                && !matches!(claim.kind_of(it), Some(Kind::Partitions(_)))
        };
        let rivals = claim.line(state).filter(is_rival);
        rivals.map(Record::create_revision).min()
    }

    fn lock_of(&self, number: u32) -> Bytes {
        [&self.claim.prefix, format!("{number}/").as_bytes()]
            .concat()
            .into()
    }

    /// The put of the key by which this worker owns a partition.
    fn put(&self, number: u32, nonce: u64) -> pb::PutRequest {
        let suffix = owner_suffix(self.count, nonce);
        let key = [&self.lock_of(number), &self.claim.id, suffix.as_bytes()];
        pb::PutRequest {
            key: key.concat().into(),
            value: self.value.clone(),
            lease: self.claim.lease.0,
            ..Default::default()
        }
    }

    /// The transaction that takes the first of `due`, each only if it is still free and the claim is still
    /// there. `nonce` must be fresh, so that a late deletion of an earlier tenure's key misses this one.
    pub fn take(&self, due: &[u32], nonce: u64, limits: &Limits) -> Op {
        let claim = &self.claim;
        let op = |request| pb::RequestOp {
            request: Some(request),
        };
        let take_one = |number: &u32| {
            let put = self.put(*number, nonce);
            op(Request::RequestTxn(pb::TxnRequest {
                compare: vec![all_have_lease(KeyRange::prefix(self.lock_of(*number)), 0)],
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

impl Room<'_> {
    /// How many of `numbers`, from the first on, to try. The quota is asked only about the first batch.
    fn fitting(self, numbers: &[u32]) -> usize {
        let puts = self.puts(&numbers[..numbers.len().min(BATCH)]);
        let fits = |count: &usize| {
            self.is_within_limits(bytes_of(&puts[..*count]))
                && self.is_within_quota(&puts[..*count])
        };
        match (1..=puts.len()).rev().find(fits).unwrap_or(0) {
            BATCH => numbers.len(),
            fewer => fewer,
        }
    }

    /// Whether all of `numbers` fit once others have `released` some bytes. A limit counts the keys
    /// of every worker, but room under the quota may go to any other writer.
    fn fits_after(self, numbers: &[u32], released: u64) -> bool {
        let puts = self.puts(numbers);
        self.is_within_limits(bytes_of(&puts).saturating_sub(released).max(1))
            && self.is_within_quota(&puts)
    }

    /// Whether keys of this many bytes could be put again after their release.
    fn allows_handing_over(self, bytes: u64) -> bool {
        let quota = self.capacity.shared_quota_bytes;
        self.is_within_limits(1) && (quota == 0 || self.state.live_bytes() + bytes <= quota)
    }

    fn puts(self, numbers: &[u32]) -> Vec<pb::PutRequest> {
        (numbers.iter().map(|&it| self.worker.put(it, u64::MAX))).collect()
    }

    fn is_within_limits(self, bytes: u64) -> bool {
        (self.state).limits_leave_room(self.caller, &self.worker.claim.key, bytes, 0)
    }

    fn is_within_quota(self, puts: &[pb::PutRequest]) -> bool {
        let (puts, none) = (Vec::from_iter(puts), Deletions::default());
        (self
            .state
            .check_room_for_puts(self.caller, &puts, &none, self.capacity.own_terms))
        .is_ok()
    }
}

fn bytes_of(puts: &[pb::PutRequest]) -> u64 {
    puts.iter().map(|it| cost(&it.key, it.value.len())).sum()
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

    fn bytes(&self) -> u64 {
        cost(self.record.key(), self.record.value_len())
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
