//! Leases and the clock that ends them.
//!
//! The clock moves only when the log says so. Every node therefore expires the same leases at the
//! same entry, and time in which the cluster could not take renewals does not count.

mod grace;
mod tally;
mod wheel;

use std::time::Duration;

use tidewater_wire::{LeaseId, lengthening::lengthened_seconds, planted::Bug};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::grace::{Grace, Habit};
use self::tally::Tally;
use self::wheel::{Item, Wheel};
use crate::{
    Rules, Terms,
    lease_map::LeaseMap,
    tenants::{Grantees, Owners},
};

/// Shorter TTLs are raised to this many seconds, as etcd does at its default election timeout.
pub const MIN_TTL: i64 = 2;
/// etcd's longest TTL, in seconds.
pub const MAX_TTL: i64 = 9_000_000_000;

/// A renewal is late if it comes this close to its lease's end.
const LATE_RENEWAL_SECONDS: u64 = 2;

/// Picked ids start above this, so that all have 16 hex digits and lock keys sort by age.
const FIRST_PICKED_ID: i64 = 1 << 60;

#[derive(Clone)]
pub(crate) struct Leases {
    by_id: LeaseMap<Lease>,
    by_deadline: Wheel,
    /// How many leases were granted for each TTL.
    by_ttl: Tally<i64>,
    /// How many end in each second, of those whose holders are not known to be punctual.
    unpunctual_by_end: Tally<u64>,
    /// The sum of every lease's digest.
    digest: u64,
    pub owners: Owners,
    pub grantees: Grantees,
    /// The lease clock and all grace. Deadlines are by this.
    pub clock_ms: u64,
    pub grace: Grace,
    pub last_picked: LeaseId,
}

#[derive(Clone)]
pub(crate) struct Lease {
    /// In seconds.
    pub ttl: i64,
    /// It lacks any grace that is still owed.
    pub deadline_ms: u64,
    pub habit: Habit,
}

impl Default for Leases {
    fn default() -> Self {
        Self {
            by_id: LeaseMap::default(),
            by_deadline: Wheel::default(),
            by_ttl: Tally::default(),
            unpunctual_by_end: Tally::default(),
            digest: 0,
            owners: Owners::default(),
            grantees: Grantees::default(),
            clock_ms: 0,
            grace: Grace::default(),
            last_picked: LeaseId(FIRST_PICKED_ID),
        }
    }
}

impl Leases {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn shortest_ttl(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.by_ttl.least()?.unsigned_abs()))
    }

    /// See [`crate::State::awaits_late_renewal`].
    pub fn awaits_late_renewal(&self) -> bool {
        let last = self.clock_ms / 1000 + LATE_RENEWAL_SECONDS;
        (self.unpunctual_by_end.least()).is_some_and(|second| second <= last)
    }

    pub fn digest(&self) -> u64 {
        (self.digest.wrapping_add(self.owners.digest())).wrapping_add(self.grantees.digest())
    }

    /// Whether it holds anything that older formats do not hash.
    pub fn needs_format_7(&self) -> bool {
        self.grace != Grace::default() || self.iter().any(|(_, it)| it.habit != Habit::default())
    }

    /// The lease clock, which stands still during grace.
    pub fn now_ms(&self) -> u64 {
        self.clock_ms.saturating_sub(self.grace.total_ms)
    }

    /// When a lease ends by the lease clock, unless more grace is given.
    pub fn end_ms(&self, lease: &Lease) -> u64 {
        (lease.graced_deadline_ms(&self.grace)).saturating_sub(self.grace.total_ms)
    }

    /// Whole seconds left, with any slack or lengthening hidden.
    pub fn remaining(&self, lease: &Lease) -> i64 {
        let seconds = self.end_ms(lease).saturating_sub(self.now_ms()) / 1000;
        lease.ttl.min(seconds as i64)
    }

    /// Lets time pass, and puts off the leases that have come due and get [`grace`]. No other lease is
    /// touched, so the cost follows the expiries and not the fleet.
    pub fn pass_time(&mut self, advance_ms: u64, grace_ms: u64) {
        self.grace.give(grace_ms, self.now_ms());
        self.clock_ms = (self.clock_ms.saturating_add(advance_ms)).saturating_add(grace_ms);
        if self.grace == Grace::default() {
            return;
        }
        let (grace, clock_ms) = (self.grace, self.clock_ms);
        let put_off = |(deadline_ms, id)| {
            let later_ms = self.get(id)?.put_off_ms(&grace, clock_ms);
            (later_ms > deadline_ms).then_some((id, later_ms))
        };
        let due = self.by_deadline.before(clock_ms, is_live(&self.by_id));
        for (id, later_ms) in Vec::from_iter(due.filter_map(put_off)) {
            self.change(id, |lease| lease.deadline_ms = later_ms);
        }
    }

    /// Settles the grace of a lease, if it exists, and then lets `change` move its deadline on.
    fn change(&mut self, id: LeaseId, change: impl FnOnce(&mut Lease)) {
        let Some(lease) = self.by_id.get_mut(id) else {
            return;
        };
        let (before, end_before) = (lease.deadline_ms, lease.unpunctual_end());
        self.digest = self.digest.wrapping_sub(lease.digest(id));
        lease.deadline_ms = lease.graced_deadline_ms(&self.grace);
        lease.habit.settled_ms = self.grace.total_ms;
        change(lease);
        self.digest = self.digest.wrapping_add(lease.digest(id));
        (self.unpunctual_by_end).replace(end_before, lease.unpunctual_end());
        let after = lease.deadline_ms;
        if after != before {
            self.by_deadline.remove((before, id), is_live(&self.by_id));
            self.by_deadline.insert((after, id));
        }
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
    pub fn grant(&mut self, id: LeaseId, ttl: i64, slack: Duration, rules: Rules) -> i64 {
        let ttl = ttl.clamp(MIN_TTL, MAX_TTL);
        let mut lease = Lease {
            ttl,
            deadline_ms: deadline_ms(self.clock_ms, ttl, slack),
            habit: Habit {
                settled_ms: self.grace.total_ms,
                ..Habit::default()
            },
        };
        if rules >= Rules::Format7 {
            lease.habit.hear(self.now_ms(), lease.ttl_ms(), false);
        }
        self.insert(id, lease);
        ttl
    }

    pub fn insert(&mut self, id: LeaseId, lease: Lease) {
        self.digest = self.digest.wrapping_add(lease.digest(id));
        self.by_deadline.insert((lease.deadline_ms, id));
        self.by_ttl.replace(None, Some(lease.ttl));
        self.unpunctual_by_end.replace(None, lease.unpunctual_end());
        self.by_id.insert(id, lease);
    }

    /// Returns the TTL to tell the holder. A deadline never moves closer: an earlier renewal for longer
    /// was acknowledged too.
    pub fn renew(&mut self, id: LeaseId, terms: Terms) -> Option<i64> {
        let (clock_ms, now_ms, mut told) = (self.clock_ms, self.now_ms(), None);
        let mut had_lapsed = false;
        self.change(id, |lease| {
            let ttl = match terms.lengthens {
                true => lengthened_seconds(lease.ttl),
                false => lease.ttl,
            };
            told = Some(ttl);
            had_lapsed = lease.habit.has_lapsed(now_ms, lease.ttl_ms());
            if terms.rules >= Rules::Format7 {
                lease.habit.hear(now_ms, lease.ttl_ms(), ttl > lease.ttl);
            }
            let ttl = match Bug::UnloggedLengthening.is_planted() {
                true => lease.ttl,
                false => ttl,
            };
            lease.deadline_ms = (lease.deadline_ms).max(deadline_ms(clock_ms, ttl, terms.slack));
        });
        if told.is_some() {
            self.grace.note_renewal(now_ms, had_lapsed, terms.lengthens);
        }
        told
    }

    /// Removes a lease that exists.
    pub fn remove(&mut self, id: LeaseId) {
        let lease = self.by_id.remove(id).expect("the lease exists");
        self.by_deadline
            .remove((lease.deadline_ms, id), is_live(&self.by_id));
        self.digest = self.digest.wrapping_sub(lease.digest(id));
        self.by_ttl.replace(Some(lease.ttl), None);
        self.unpunctual_by_end.replace(lease.unpunctual_end(), None);
        self.owners.forget(id);
        self.grantees.forget(id);
    }

    pub fn remove_all(&mut self, ids: &[LeaseId]) {
        self.owners.warm(ids);
        self.grantees.warm(ids);
        ids.iter().for_each(|id| self.remove(*id));
    }

    pub fn warm(&self, ids: impl Iterator<Item = LeaseId>) {
        drop(self.by_id.get_all(ids));
    }

    /// The leases that end if the clock moves by `within`, soonest first, with how far it must move.
    pub fn ending_within(&self, within: Duration) -> impl Iterator<Item = (Duration, LeaseId)> {
        let end_ms = self.clock_ms.saturating_add(millis_up(within));
        (self.by_deadline.before(end_ms, is_live(&self.by_id)))
            .map(|(deadline_ms, id)| (self.time_until_past(deadline_ms), id))
            .take_while(move |(time, _)| *time <= within)
    }

    /// See [`crate::State::time_until_ended`]. `keys_of` counts a lease's keys.
    pub fn time_until_ended(
        &self,
        items: usize,
        within: Duration,
        keys_of: impl Fn(LeaseId) -> usize,
    ) -> Option<Duration> {
        let end_ms = self.clock_ms.saturating_add(millis_up(within));
        let mut sample = self.by_deadline.sample_before(end_ms, is_live(&self.by_id));
        let mut ended = 0;
        let ((deadline_ms, _), _) = sample.find(|((_, id), leases)| {
            ended += leases * (1 + keys_of(*id));
            ended >= items
        })?;
        Some(self.time_until_past(deadline_ms)).filter(|time| *time <= within)
    }

    fn time_until_past(&self, deadline_ms: u64) -> Duration {
        Duration::from_millis(deadline_ms.saturating_sub(self.clock_ms).saturating_add(1))
    }

    /// Sorts and looks up what [`Leases::offer_due`] will come to next, and returns those ids.
    pub fn prepare_due(&mut self, max: usize) -> Vec<LeaseId> {
        let due = self.by_deadline.first_before(self.clock_ms, max);
        let ids: Vec<_> = due.iter().map(|(_, id)| *id).collect();
        self.by_id.warm(&ids);
        ids
    }

    /// Offers up to `max` overdue leases to `take`, the longest overdue first. It returns how many of
    /// them the caller will [remove](Self::remove), and those are not offered again. False if none is due.
    pub fn offer_due(&mut self, max: usize, take: impl FnOnce(&[LeaseId]) -> usize) -> bool {
        // The clock must have passed the deadline, because it counts in whole milliseconds.
        let due = self.by_deadline.first_before(self.clock_ms, max);
        if due.is_empty() {
            return false;
        }
        drop(self.by_id.get_all(due.iter().map(|(_, id)| *id)));
        let (positions, ids): (Vec<usize>, Vec<LeaseId>) = (due.iter().enumerate())
            .filter(|(_, item)| is_live(&self.by_id)(**item))
            .map(|(position, (_, id))| (position, id))
            .unzip();
        let first_left = positions.get(take(&ids)).copied();
        let passed = first_left.unwrap_or(due.len());
        self.by_deadline.pass(passed);
        true
    }
}

impl Lease {
    fn ttl_ms(&self) -> u64 {
        self.ttl as u64 * 1000
    }

    /// The second in which it ends, unless its holder renews long before that.
    fn unpunctual_end(&self) -> Option<u64> {
        (!self.habit.is_punctual).then_some(self.deadline_ms / 1000)
    }

    fn graced_deadline_ms(&self, grace: &Grace) -> u64 {
        (self.deadline_ms).saturating_add(grace.owed_ms(self.habit, self.ttl_ms()))
    }

    /// The deadline of a lease that has come due, with any grace and reprieve.
    fn put_off_ms(&self, grace: &Grace, clock_ms: u64) -> u64 {
        let mut deadline_ms = self.graced_deadline_ms(grace);
        while deadline_ms < clock_ms {
            let end_ms = deadline_ms.saturating_sub(grace.total_ms);
            match grace.reprieve_ms(self.habit, self.ttl_ms(), end_ms) {
                0 => break,
                reprieve_ms => deadline_ms += reprieve_ms,
            }
        }
        deadline_ms
    }

    fn digest(&self, id: LeaseId) -> u64 {
        let numbers = [
            id.0 as u64,
            self.ttl as u64,
            self.deadline_ms,
            self.habit.heard_ms.map_or(0, u64::from),
            self.habit.is_punctual.into(),
            self.habit.settled_ms,
        ];
        // A lease of an older format than 7 must keep its digest.
        let count = if self.habit == Habit::default() { 3 } else { 6 };
        xxh3_64(numbers.map(u64::to_le_bytes)[..count].as_flattened())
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
