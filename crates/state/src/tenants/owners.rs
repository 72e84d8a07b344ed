//! Who was granted each lease. It is noted only for a user whose leases are limited, so other
//! grants cost nothing more.

use std::sync::Arc;

use foldhash::quality::RandomState;
use imbl::{GenericHashMap, shared_ptr::DefaultSharedPtr};
use tidewater_wire::LeaseId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{lease_map::LeaseMap, tree::BATCH_KEYS};

#[derive(Clone, Default)]
pub(crate) struct Owners {
    by_lease: LeaseMap<Arc<str>>,
    /// Never zero.
    counts: GenericHashMap<Arc<str>, u64, RandomState, DefaultSharedPtr>,
    /// The sum of each pair's digest.
    digest: u64,
}

impl Owners {
    pub fn of(&self, lease: LeaseId) -> Option<&Arc<str>> {
        self.by_lease.get(lease)
    }

    pub fn count(&self, user: &str) -> u64 {
        self.counts.get(user).copied().unwrap_or(0)
    }

    pub fn warm(&self, leases: &[LeaseId]) {
        self.by_lease.warm(leases);
    }

    pub fn forget_all(&mut self, leases: &[LeaseId]) {
        for some in leases.chunks(BATCH_KEYS) {
            self.warm(some);
            some.iter().for_each(|lease| self.forget(*lease));
        }
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// For a lease that has no owner yet.
    pub fn note(&mut self, lease: LeaseId, user: &str) {
        // One copy of the name serves all its leases.
        let known = self.counts.get_key_value(user);
        let user = known.map_or_else(|| user.into(), |(known, _)| Arc::clone(known));
        self.digest = self.digest.wrapping_add(digest(lease, &user));
        *self.counts.entry(Arc::clone(&user)).or_default() += 1;
        self.by_lease.insert(lease, user);
    }

    /// Returns how many leases it looked at.
    pub fn forget_user(&mut self, user: &str) -> usize {
        if self.count(user) == 0 {
            return 0;
        }
        let all = self.by_lease.clone();
        for (lease, _) in all.iter().filter(|(_, owner)| ***owner == *user) {
            self.forget(lease);
        }
        all.len()
    }

    #[inline]
    pub fn forget(&mut self, lease: LeaseId) {
        if !self.by_lease.is_empty()
            && let Some(user) = self.by_lease.remove(lease)
        {
            self.digest = self.digest.wrapping_sub(digest(lease, &user));
            match self.counts.get_mut(&user) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.counts.remove(&user)),
            }
        }
    }
}

fn digest(lease: LeaseId, user: &str) -> u64 {
    xxh3_64_with_seed(user.as_bytes(), lease.0.cast_unsigned())
}
