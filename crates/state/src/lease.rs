//! Leases and the clock that ends them.
//!
//! The clock moves only when the log says so. Every node therefore expires the same leases at the
//! same entry, and time in which the cluster could not take renewals does not count.

mod wheel;

use std::time::Duration;

use tidewater_wire::{KeyRange, LeaseId};
use xxhash_rust::xxh3::xxh3_64;

use self::wheel::{Item, Wheel};
use crate::{
    Record,
    lease_map::LeaseMap,
    tenants::{Grantees, Owners},
    tree::Tree,
};

/// Shorter TTLs are raised to this many seconds, as etcd does at its default election timeout.
pub const MIN_TTL: i64 = 2;
/// etcd's longest TTL, in seconds.
pub const MAX_TTL: i64 = 9_000_000_000;

/// Picked ids start above this, so that all have 16 hex digits and lock keys sort by age.
const FIRST_PICKED_ID: i64 = 1 << 60;

#[derive(Clone)]
pub(crate) struct Leases {
    by_id: LeaseMap<Lease>,
    /// Of the same leases. They are apart so that a renewal after a snapshot copies only numbers.
    keys: LeaseMap<Tree>,
    by_deadline: Wheel,
    /// The sum of every lease's digest.
    digest: u64,
    pub owners: Owners,
    pub grantees: Grantees,
    pub clock_ms: u64,
    pub last_picked: LeaseId,
}

#[derive(Clone)]
pub(crate) struct Lease {
    /// In seconds.
    pub ttl: i64,
    pub deadline_ms: u64,
}

impl Default for Leases {
    fn default() -> Self {
        Self {
            by_id: LeaseMap::default(),
            keys: LeaseMap::default(),
            by_deadline: Wheel::default(),
            digest: 0,
            owners: Owners::default(),
            grantees: Grantees::default(),
            clock_ms: 0,
            last_picked: LeaseId(FIRST_PICKED_ID),
        }
    }
}

impl Leases {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn digest(&self) -> u64 {
        (self.digest.wrapping_add(self.owners.digest())).wrapping_add(self.grantees.digest())
    }

    pub fn get(&self, id: LeaseId) -> Option<&Lease> {
        self.by_id.get(id)
    }

    /// The leases with an id of `first` or more, in id order.
    pub fn starting_at(&self, first: LeaseId) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.by_id.starting_at(first)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.starting_at(LeaseId(i64::MIN))
    }

    /// The keys attached to a lease that exists.
    pub fn keys(&self, id: LeaseId) -> Option<&Tree> {
        self.keys.get(id)
    }

    pub fn keys_of_each(&self) -> impl Iterator<Item = &Tree> {
        let all = self.keys.starting_at(LeaseId(i64::MIN));
        all.map(|(_, keys)| keys)
    }

    /// Moves id picking to a stretch of 2^32 ids that `seed` chooses.
    pub fn seed(&mut self, seed: u64) {
        let stretch = xxh3_64(&seed.to_le_bytes()) >> 34;
        self.last_picked = LeaseId(FIRST_PICKED_ID + (stretch << 32) as i64);
    }

    /// Moves id picking to one of 2^62 places, so that two clusters all but never meet.
    pub fn pick_from(&mut self, lineage: u64) {
        let offset = xxh3_64(&lineage.to_le_bytes()) >> 2;
        self.last_picked = LeaseId(FIRST_PICKED_ID + offset.cast_signed());
    }

    pub fn pick_id(&mut self) -> LeaseId {
        loop {
            self.last_picked.0 += 1;
            if self.get(self.last_picked).is_none() {
                return self.last_picked;
            }
        }
    }

    /// Adds a lease that does not exist, and returns its TTL.
    pub fn grant(&mut self, id: LeaseId, ttl: i64, slack: Duration) -> i64 {
        let ttl = ttl.clamp(MIN_TTL, MAX_TTL);
        self.insert(id, ttl, deadline_ms(self.clock_ms, ttl, slack));
        ttl
    }

    pub fn insert(&mut self, id: LeaseId, ttl: i64, deadline_ms: u64) {
        let lease = Lease { ttl, deadline_ms };
        self.digest = self.digest.wrapping_add(lease.digest(id));
        self.by_deadline.insert((deadline_ms, id));
        self.by_id.insert(id, lease);
        self.keys.insert(id, Tree::default());
    }

    /// Returns the TTL. A deadline never moves closer: an earlier renewal with more slack was
    /// acknowledged too.
    pub fn renew(&mut self, id: LeaseId, slack: Duration) -> Option<i64> {
        let lease = self.by_id.get_mut(id)?;
        let (ttl, before) = (lease.ttl, lease.deadline_ms);
        let deadline_ms = deadline_ms(self.clock_ms, ttl, slack);
        if deadline_ms > before {
            self.digest = self.digest.wrapping_sub(lease.digest(id));
            lease.deadline_ms = deadline_ms;
            self.digest = self.digest.wrapping_add(lease.digest(id));
            self.by_deadline.remove((before, id), is_live(&self.by_id));
            self.by_deadline.insert((deadline_ms, id));
        }
        Some(ttl)
    }

    /// Returns its keys.
    pub fn remove(&mut self, id: LeaseId) -> Option<Tree> {
        let lease = self.by_id.remove(id)?;
        self.by_deadline
            .remove((lease.deadline_ms, id), is_live(&self.by_id));
        self.digest = self.digest.wrapping_sub(lease.digest(id));
        self.owners.forget(id);
        self.grantees.forget(id);
        self.keys.remove(id)
    }

    pub fn warm(&self, ids: impl Iterator<Item = LeaseId>) {
        drop(self.by_id.get_all(ids));
    }

    pub fn time_until_ended(&self, items: usize, within: Duration) -> Option<Duration> {
        let time_until = |deadline_ms: u64| {
            Duration::from_millis(deadline_ms.saturating_sub(self.clock_ms).saturating_add(1))
        };
        let mut ended = 0;
        let end_ms = self.clock_ms.saturating_add(millis_up(within));
        let (deadline_ms, _) = self
            .by_deadline
            .before(end_ms, is_live(&self.by_id))
            .take_while(|(deadline_ms, _)| time_until(*deadline_ms) <= within)
            .find(|(_, id)| {
                ended += 1 + self.keys(*id).map_or(0, Tree::len);
                ended >= items
            })?;
        Some(time_until(deadline_ms))
    }

    /// Removes up to `max` overdue leases, longest first, and returns the keys of each. It stops
    /// early once they have `enough_keys`, so a lease with that many can only be the last.
    pub fn remove_due(&mut self, max: usize, enough_keys: usize) -> Vec<Tree> {
        let (mut ended, mut keys) = (Vec::new(), 0);
        while ended.is_empty() {
            // The clock must have passed the deadline, because it counts in whole milliseconds.
            let due = self.by_deadline.first_before(self.clock_ms, max).to_vec();
            if due.is_empty() {
                break;
            }
            ended.reserve(due.len());
            let ids = due.iter().map(|(_, id)| *id);
            self.warm(ids.clone());
            self.keys.get_all(ids).for_each(Tree::prefetch);
            for item in due {
                self.by_deadline.pass();
                if is_live(&self.by_id)(item) {
                    let leased = self.remove(item.1).expect("it is live");
                    keys += leased.len();
                    ended.push(leased);
                }
                if keys >= enough_keys {
                    break;
                }
            }
        }
        ended
    }

    /// Files `record` under its lease. Returns false if it names one that does not exist.
    pub fn attach(&mut self, record: &Record) -> bool {
        record.lease().0 == 0
            || self
                .keys
                .get_mut(record.lease())
                .map(|keys| keys.insert(record.clone()))
                .is_some()
    }

    pub fn detach(&mut self, record: &Record) {
        if record.lease().0 != 0
            && let Some(keys) = self.keys.get_mut(record.lease())
        {
            keys.remove(record.key());
        }
    }

    pub fn detach_range(&mut self, id: LeaseId, range: &KeyRange) {
        if let Some(keys) = self.keys.get_mut(id) {
            keys.remove_span(keys.span(range));
        }
    }
}

impl Lease {
    /// Whole seconds left, with the slack hidden.
    pub fn remaining(&self, clock_ms: u64) -> i64 {
        let seconds = self.deadline_ms.saturating_sub(clock_ms) / 1000;
        self.ttl.min(seconds as i64)
    }

    fn digest(&self, id: LeaseId) -> u64 {
        let numbers = [id.0 as u64, self.ttl as u64, self.deadline_ms];
        xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
    }
}

fn is_live(by_id: &LeaseMap<Lease>) -> impl Fn(Item) -> bool + Copy {
    |(deadline_ms, id)| (by_id.get(id)).is_some_and(|lease| lease.deadline_ms == deadline_ms)
}

fn deadline_ms(clock_ms: u64, ttl: i64, slack: Duration) -> u64 {
    clock_ms
        .saturating_add(ttl as u64 * 1000)
        .saturating_add(millis_up(slack))
}

/// Rounds up, so that no lease ends early.
pub(crate) fn millis_up(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX)
}
