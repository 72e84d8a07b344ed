//! This node's part in the limits for tenants: it paces writes and counts watches.
//!
//! Apply enforces bytes and leases. A rate has to act before a write reaches the log, and a watch
//! is known only to its node, so each node allows the whole of those two limits by itself.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crate::backend::Backend;
use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewater_flow::rate::Bucket;
use tidewater_state::{Caller, Op, TenantLimits};
use tidewater_wire::{
    KeyRange, Status, errors,
    operatorpb::{LimitUse, Resource},
    pb::{self, request_op::Request},
};

#[derive(Default)]
pub(crate) struct Tenants {
    meters: ArcSwap<Meters>,
    /// Held while they are replaced, so that no limit gets two.
    replacing: Mutex<()>,
}

/// One meter for each of some limits.
#[derive(Default)]
struct Meters {
    limits: Arc<TenantLimits>,
    each: Vec<Arc<Meter>>,
    /// Apply's refusal says which limit it means only in its message.
    by_refusal: HashMap<String, usize>,
}

/// It lasts as long as its limit, whatever happens to the maximum.
struct Meter {
    writes: Mutex<Bucket>,
    watches: AtomicU64,
    hits: AtomicU64,
}

/// One watch's place under some limits, given back on drop.
pub(crate) struct WatchPermit(SmallVec<[Arc<Meter>; 2]>);

/// The positions of some limits, and how many writes each is charged.
type Charges = SmallVec<[(usize, u64); 4]>;

impl Tenants {
    /// Gives `op` its turn under each limit on writes, and returns how long it must wait for that.
    /// If it would be longer than `patience`, it is refused and not charged.
    pub fn pace(
        &self,
        backend: &dyn Backend,
        caller: &Caller,
        op: &Op,
        patience: Duration,
    ) -> Result<Duration, Status> {
        let meters = self.meters(backend);
        let charges = charges(&meters.limits, caller, op);
        if charges.is_empty() {
            return Ok(Duration::ZERO);
        }
        let (limits, now) = (meters.limits.all(), Instant::now());
        for &(at, _) in &charges {
            if limits[at].max == 0 {
                return Err(meters.hit(at, limits[at].exceeded()));
            }
            let wait = meters.each[at].writes.lock().wait(limits[at].max, now);
            if wait > patience {
                let hint = wait.mul_f64(rand::random_range(1.0..1.5));
                let refusal = Status {
                    is_limited: true,
                    ..errors::refused(hint)
                };
                return Err(meters.hit(at, refusal));
            }
        }
        let waits = charges.iter().map(|&(at, writes)| {
            let wait = (meters.each[at].writes.lock()).charge(limits[at].max, writes, now);
            if wait.is_zero() {
                wait
            } else {
                meters.hit(at, wait)
            }
        });
        Ok(waits.max().unwrap_or_default())
    }

    /// Counts a watch against its user, and against each prefix under which its range starts.
    pub fn admit_watch(
        &self,
        backend: &dyn Backend,
        caller: &Caller,
        range: &KeyRange,
    ) -> Result<Option<WatchPermit>, Status> {
        let meters = self.meters(backend);
        let (limits, mut permit) = (&meters.limits, WatchPermit(SmallVec::new()));
        let of_prefixes = limits.of_prefixes(range.start(), Resource::Watches);
        for at in of_prefixes.chain(limits.of_user(caller, Resource::Watches)) {
            let (limit, meter) = (&limits.all()[at], &meters.each[at]);
            let one_more = |open| (open < limit.max).then_some(open + 1);
            (meter.watches.fetch_update(Relaxed, Relaxed, one_more))
                .map_err(|_| meters.hit(at, limit.exceeded()))?;
            permit.0.push(Arc::clone(meter));
        }
        Ok(Some(permit).filter(|permit| !permit.0.is_empty()))
    }

    /// Counts a write that apply refused, if it was for a limit.
    pub fn note_refusal(&self, backend: &dyn Backend, status: &Status) {
        let meters = self.meters(backend);
        if let Some(&at) = meters.by_refusal.get(&*status.message) {
            meters.hit(at, ());
        }
    }

    /// Adds what this node counts to what the state does.
    pub fn complete(&self, backend: &dyn Backend, mut uses: Vec<LimitUse>) -> Vec<LimitUse> {
        let meters = self.meters(backend);
        for LimitUse { limit, used, hits } in &mut uses {
            let Some(at) = limit.as_ref().and_then(|it| meters.limits.position(it)) else {
                continue;
            };
            let meter = &meters.each[at];
            *hits = meter.hits.load(Relaxed);
            match meters.limits.all()[at].resource() {
                Resource::Writes => *used = meter.writes.lock().last_second(Instant::now()),
                Resource::Watches => *used = meter.watches.load(Relaxed),
                _ => {}
            }
        }
        uses
    }

    /// Those of the limits that are now in force.
    fn meters(&self, backend: &dyn Backend) -> Guard<Arc<Meters>> {
        let meters = self.meters.load();
        if Arc::ptr_eq(&meters.limits, backend.auth().limits()) {
            return meters;
        }
        let _replacing = self.replacing.lock();
        let (old, limits) = (self.meters.load(), Arc::clone(backend.auth().limits()));
        if !Arc::ptr_eq(&old.limits, &limits) {
            self.meters.store(Arc::new(old.carried_over(limits)));
        }
        self.meters.load()
    }
}

impl Meters {
    fn carried_over(&self, limits: Arc<TenantLimits>) -> Self {
        let meter = |limit| match self.limits.position(limit) {
            Some(at) => Arc::clone(&self.each[at]),
            None => Arc::new(Meter {
                writes: Mutex::new(Bucket::new(Instant::now())),
                watches: AtomicU64::new(0),
                hits: AtomicU64::new(0),
            }),
        };
        let refusals = (limits.all().iter()).map(|limit| limit.exceeded().message.into_owned());
        Self {
            each: limits.all().iter().map(meter).collect(),
            by_refusal: refusals.zip(0..).collect(),
            limits,
        }
    }

    fn hit<T>(&self, at: usize, outcome: T) -> T {
        self.each[at].hits.fetch_add(1, Relaxed);
        outcome
    }
}

impl Drop for WatchPermit {
    fn drop(&mut self) {
        for meter in &self.0 {
            meter.watches.fetch_sub(1, Relaxed);
        }
    }
}

/// Puts and lease grants are charged. What frees space never is.
fn charges(limits: &TenantLimits, caller: &Caller, op: &Op) -> Charges {
    let user = limits.of_user(caller, Resource::Writes);
    let of_put = |put: &pb::PutRequest| {
        let binding = limits.of_prefixes(&put.key, Resource::Writes).chain(user);
        binding.map(|at| (at, 1)).collect()
    };
    match op {
        Op::Put(put) => of_put(put),
        Op::Txn(txn) => of_txn(txn, &of_put),
        Op::Push(push) => of_txn(&push.txn(), &of_put),
        Op::LeasedTxn(leased) => {
            let puts = of_txn(&leased.txn, &of_put).into_iter();
            merged(puts.chain(user.map(|at| (at, 1))), u64::saturating_add)
        }
        op if op.is_grant() => user.map(|at| (at, 1)).into_iter().collect(),
        _ => Charges::new(),
    }
}

/// Only apply knows which branch runs, so each limit is charged for the one that costs it more.
fn of_txn(txn: &pb::TxnRequest, of_put: &impl Fn(&pb::PutRequest) -> Charges) -> Charges {
    let of_branch = |branch: &[pb::RequestOp]| {
        let each = branch.iter().flat_map(|op| match &op.request {
            Some(Request::RequestPut(put)) => of_put(put),
            Some(Request::RequestTxn(nested)) => of_txn(nested, of_put),
            _ => Charges::new(),
        });
        merged(each, u64::saturating_add)
    };
    let both = of_branch(&txn.success).into_iter();
    merged(both.chain(of_branch(&txn.failure)), u64::max)
}

fn merged(charges: impl Iterator<Item = (usize, u64)>, merge: fn(u64, u64) -> u64) -> Charges {
    let mut charges: Charges = charges.collect();
    charges.sort_unstable();
    charges.dedup_by(|(at, writes), (kept_at, kept)| {
        if at == kept_at {
            *kept = merge(*kept, *writes);
        }
        at == kept_at
    });
    charges
}
