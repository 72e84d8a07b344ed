//! What each limit's keys take, and the writes that this refuses.
//!
//! Usage follows from the keys and the limits, so it is not saved. It is counted when a state is
//! loaded or a limit's keys change, in at most one pass, and kept up from each write's changes.

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

use smallvec::SmallVec;
use tidewater_wire::{
    LeaseId, Status,
    operatorpb::{LimitUse, Resource, limit::Tenant},
    pb,
};

use super::{TenantLimits, user_of};
use crate::{
    Caller, Change, Record, Rules, State, Sweep, costs::cost, deletions::Deletions,
    lease_map::LeaseMap,
};

#[derive(Clone, Default)]
pub(crate) struct Usage {
    /// Those that `tallies` were counted for.
    limits: Arc<TenantLimits>,
    tallies: Arc<Vec<Tally>>,
}

/// One limit's keys. Only the part for its resource is kept.
#[derive(Clone, Default)]
struct Tally {
    bytes: u64,
    /// How many of them each lease has. Never zero.
    leases: LeaseMap<u64>,
}

impl Tally {
    fn add(&mut self, resource: Resource, record: &Record) {
        match resource {
            Resource::Bytes => self.bytes += cost(record.key(), record.value_len()),
            Resource::Leases => self.add_keys(record.lease(), 1),
            _ => {}
        }
    }

    fn add_keys(&mut self, lease: LeaseId, keys: u64) {
        match self.leases.get_mut(lease) {
            Some(count) => *count += keys,
            None if lease.0 != 0 => self.leases.insert(lease, keys),
            None => {}
        }
    }

    fn subtract_key(&mut self, lease: LeaseId) {
        match self.leases.get_mut(lease) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.leases.remove(lease)),
        }
    }
}

impl TenantLimits {
    /// The limits that count `key` and can refuse a put of it by `caller`, in order.
    fn binding(&self, caller: &Caller, key: &[u8]) -> impl Iterator<Item = usize> {
        // Of a user's limits, only that on bytes counts keys.
        let own = self.of_user(caller, Resource::Bytes);
        let own = own.filter(|own| {
            self.byte_index
                .at(key)
                .binary_search(&self.tally_of[*own])
                .is_ok()
        });
        own.into_iter()
            .chain(self.prefix_index.at(key).iter().copied())
    }
}

/// What some changes add to the bytes of each stretch of keys. A hundred users' limits may count one
/// key, so a batch is summed like this before any limit's tally is touched.
#[derive(Default)]
pub(crate) struct ByteGrowth(SmallVec<[(usize, i64); RECENT_STRETCHES]>);

/// A change is added to an earlier one's sum only if that is among this many of the latest.
const RECENT_STRETCHES: usize = 8;

/// Each changed key, with its version before and after.
fn versions<'a>(
    changes: &'a [Change],
    sweep: Option<&'a Sweep>,
) -> impl Iterator<Item = (&'a [u8], Option<&'a Record>, Option<&'a Record>)> {
    let others = sweep.into_iter().flat_map(Sweep::others);
    let changed = changes.iter().chain(others).map(|Change { record, prev }| {
        let new = Some(record).filter(|record| !record.is_tombstone());
        (record.key(), prev.as_ref(), new)
    });
    let swept = sweep.into_iter().flat_map(|sweep| &sweep.removed);
    changed.chain(swept.map(|old| (old.key(), Some(old), None)))
}

impl Usage {
    /// Takes note of what a command or an expiry did.
    #[inline]
    pub fn note(&mut self, changes: &[Change], sweep: Option<&Sweep>) {
        if !self.limits.is_empty() && (!changes.is_empty() || sweep.is_some()) {
            self.note_bytes(self.measure_bytes(changes, sweep));
            self.note_leases(changes, sweep);
        }
    }

    /// The part of [`Usage::note`] that any thread can do.
    pub fn measure_bytes(&self, changes: &[Change], sweep: Option<&Sweep>) -> ByteGrowth {
        let (index, ByteGrowth(mut sums)) = (&self.limits.byte_index, ByteGrowth::default());
        if index.is_empty() {
            return ByteGrowth(sums);
        }
        let bytes = |record: Option<&Record>| {
            record.map_or(0, |it| cost(it.key(), it.value_len()).cast_signed())
        };
        for (key, old, new) in versions(changes, sweep) {
            let (stretch, growth) = (index.stretch_of(key), bytes(new) - bytes(old));
            let mut recent = sums.iter_mut().rev().take(RECENT_STRETCHES);
            match recent.find(|(known, _)| *known == stretch) {
                Some((_, sum)) => *sum += growth,
                None => sums.push((stretch, growth)),
            }
        }
        ByteGrowth(sums)
    }

    pub fn note_bytes(&mut self, ByteGrowth(sums): ByteGrowth) {
        let tallies = Arc::make_mut(&mut self.tallies);
        for (stretch, growth) in sums {
            for &at in self.limits.byte_index.counting(stretch) {
                tallies[at].bytes = tallies[at].bytes.strict_add_signed(growth);
            }
        }
    }

    pub fn note_leases(&mut self, changes: &[Change], sweep: Option<&Sweep>) {
        if self.limits.lease_index.is_empty() {
            return;
        }
        let tallies = Arc::make_mut(&mut self.tallies);
        for (key, old, new) in versions(changes, sweep) {
            for &at in self.limits.lease_index.at(key) {
                new.inspect(|new| tallies[at].add_keys(new.lease(), 1));
                old.inspect(|old| tallies[at].subtract_key(old.lease()));
            }
        }
    }
}

impl State {
    /// Every limit, with its use if that is of bytes or leases.
    pub fn limit_uses(&self) -> Vec<LimitUse> {
        let limits = self.keys.usage.limits.limits.iter().enumerate();
        let with_use = limits.map(|(at, limit)| LimitUse {
            limit: Some(limit.clone()),
            used: self.limit_used(at).unwrap_or(0),
            hits: 0,
        });
        with_use.collect()
    }

    fn limit_used(&self, at: usize) -> Option<u64> {
        let (limit, tally) = (
            &self.keys.usage.limits.limits[at],
            &self.keys.usage.tallies[self.keys.usage.limits.tally_of[at]],
        );
        match (limit.resource(), &limit.tenant) {
            (Resource::Bytes, _) => Some(tally.bytes),
            (Resource::Leases, Some(Tenant::User(user))) => Some(self.leases.owners.count(user)),
            (Resource::Leases, _) => Some(tally.leases.len() as u64),
            _ => None,
        }
    }

    /// Follows the access rules' limits. Only those whose keys differ from before are counted.
    pub(crate) fn count_usage(&mut self) {
        let (old, limits) = (&self.keys.usage, self.auth.limits());
        if Arc::ptr_eq(&old.limits, limits) {
            return;
        }
        let kept = |at: usize| {
            let before = old.limits.position(&limits.limits[at])?;
            (old.limits.ranges[before] == limits.ranges[at])
                .then(|| old.tallies[old.limits.tally_of[before]].clone())
        };
        let kept: Vec<_> = limits.positions().map(kept).collect();
        let mut counted = vec![Tally::default(); kept.len()];
        for (resource, index) in [
            (Resource::Bytes, &limits.byte_index),
            (Resource::Leases, &limits.lease_index),
        ] {
            for (range, counting) in index.stretches() {
                let due: Vec<_> = counting.iter().filter(|at| kept[**at].is_none()).collect();
                if due.is_empty() {
                    continue;
                }
                let mut part = Tally::default();
                let span = self.keys.tree.span(&range);
                self.effort.keys += span.len();
                (self.records_from(span.start).take(span.len()))
                    .for_each(|record| part.add(resource, record));
                for &at in due {
                    counted[at].bytes += part.bytes;
                    for (lease, keys) in part.leases.iter() {
                        counted[at].add_keys(lease, *keys);
                    }
                }
            }
        }
        let tallies = kept.into_iter().zip(counted);
        self.keys.usage = Usage {
            limits: Arc::clone(limits),
            tallies: Arc::new(tallies.map(|(kept, new)| kept.unwrap_or(new)).collect()),
        };
    }

    /// Returns the user to note as the lease's owner, if any.
    pub(crate) fn check_limits_for_lease<'a>(
        &self,
        caller: &'a Caller,
    ) -> Result<Option<&'a Arc<str>>, Status> {
        let Some(at) = self.keys.usage.limits.of_user(caller, Resource::Leases) else {
            return Ok(None);
        };
        self.check_limit(at, 1)?;
        Ok(user_of(caller))
    }

    /// Refuses puts that would grow a tenant past its bytes, or bring one lease too many under a
    /// prefix. From format 3 on, all that the same request takes away counts in its favour.
    #[inline]
    pub(crate) fn check_limits_for_puts(
        &self,
        caller: &Caller,
        puts: &[&pb::PutRequest],
        deletions: &Deletions,
        rules: Rules,
    ) -> Result<(), Status> {
        match self.keys.usage.limits.is_empty() {
            true => Ok(()),
            false => self.check_each_limit(caller, puts, deletions, rules),
        }
    }

    /// Whether each limit that binds `caller` at `key` has room for this many more bytes and leases.
    #[inline]
    pub(crate) fn limits_leave_room(
        &self,
        caller: &Caller,
        key: &[u8],
        bytes: u64,
        leases: u64,
    ) -> bool {
        let limits = &*self.keys.usage.limits;
        limits.is_empty()
            || limits
                .binding(caller, key)
                .all(|at| match limits.limits[at].resource() {
                    Resource::Bytes => self.is_within_limit(at, bytes),
                    _ => self.is_within_limit(at, leases),
                })
    }

    fn check_each_limit(
        &self,
        caller: &Caller,
        puts: &[&pb::PutRequest],
        deletions: &Deletions,
        rules: Rules,
    ) -> Result<(), Status> {
        let limits = &*self.keys.usage.limits;
        let mut touched = SmallVec::<[(usize, &pb::PutRequest); 8]>::new();
        for &put in puts {
            touched.extend(limits.binding(caller, &put.key).map(|at| (at, put)));
        }
        touched.sort_unstable_by_key(|(at, _)| *at);
        // By limit. It is counted only if the puts alone do not fit.
        let deleted = LazyCell::new(|| {
            let mut tallies = BTreeMap::<usize, Tally>::new();
            for record in deletions.records(self, puts) {
                for at in limits.binding(caller, record.key()) {
                    (tallies.entry(at).or_default()).add(limits.limits[at].resource(), record);
                }
            }
            tallies
        });
        for group in touched.chunk_by(|a, b| a.0 == b.0) {
            let (at, puts) = (group[0].0, group.iter().map(|(_, put)| *put));
            match limits.limits[at].resource() {
                Resource::Bytes => {
                    let added = (puts.clone().map(|put| cost(&put.key, put.value.len()))).sum();
                    // Most writes fit even if they replace nothing, and need no look at the keys.
                    if !self.is_within_limit(at, added) {
                        let replaced: u64 = puts.map(|put| self.freed_by(put)).sum();
                        let freed = replaced + deleted.get(&at).map_or(0, |tally| tally.bytes);
                        self.check_limit(at, added.saturating_sub(freed))?;
                    }
                }
                Resource::Leases => {
                    let known = &self.keys.usage.tallies[at].leases;
                    let mut new: SmallVec<[_; 8]> = (puts.clone().map(|put| self.lease_after(put)))
                        .filter(|lease| lease.0 != 0 && known.get(*lease).is_none())
                        .collect();
                    new.sort_unstable();
                    new.dedup();
                    let mut more = new.len() as u64;
                    if rules >= Rules::Format3 && !self.is_within_limit(at, more) {
                        let mut leaving = deleted.get(&at).cloned().unwrap_or_default();
                        for old in puts.clone().filter_map(|put| self.get(&put.key)) {
                            leaving.add(Resource::Leases, old);
                        }
                        for put in puts {
                            leaving.leases.remove(self.lease_after(put));
                        }
                        let gone = (leaving.leases.iter())
                            .filter(|(lease, keys)| known.get(*lease) == Some(*keys));
                        more = more.saturating_sub(gone.count() as u64);
                    }
                    self.check_limit(at, more)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A tenant that is over a limit that has been lowered may still do what adds nothing.
    fn is_within_limit(&self, at: usize, more: u64) -> bool {
        let max = self.keys.usage.limits.limits[at].max;
        more == 0 || self.limit_used(at).is_none_or(|used| used + more <= max)
    }

    fn check_limit(&self, at: usize, more: u64) -> Result<(), Status> {
        match self.is_within_limit(at, more) {
            true => Ok(()),
            false => Err(self.keys.usage.limits.limits[at].exceeded()),
        }
    }
}
