//! The quota on live data, and the reserve beyond it that only sessions may use.
//!
//! A job that fills the store must not stop every instance from starting. So a lease, and its first
//! few small keys, may go past the quota by [`Terms::reserve_bytes`]. Nothing latches: writes resume
//! as soon as deletes or expiry have made room.
//!
//! A filler that takes a short lease for every few small keys looks just like a fleet, and can use
//! up the reserve too. So other users' sessions may go on into a second reserve of the same size,
//! each until it has taken as much as is left. One user alone never gets past the first.

use std::collections::BTreeMap;

use tidewater_wire::{
    LeaseId, Status, errors,
    pb::{self, AlarmType},
};

use crate::{
    Caller, Rules, State, Terms,
    costs::{LEASE_BYTES, SESSION_KEY_BYTES, SESSION_KEYS, SESSION_TTL, cost},
    deletions::Deletions,
    requests::require,
    tree::Tree,
};

impl State {
    pub(crate) fn check_room_for_lease(
        &self,
        caller: &Caller,
        ttl: i64,
        terms: Terms,
    ) -> Result<(), Status> {
        let fits = self.has_room_for(caller, LEASE_BYTES, terms, || ttl <= SESSION_TTL);
        require(fits && !self.alarmed(AlarmType::Nospace), errors::NO_SPACE)
    }

    pub(crate) fn check_room_for_puts(
        &self,
        caller: &Caller,
        puts: &[&pb::PutRequest],
        deletions: &Deletions,
        terms: Terms,
    ) -> Result<(), Status> {
        let added = puts.iter().map(|put| cost(&put.key, put.value.len())).sum();
        if self.has_room_for(caller, added, terms, || false) {
            return Ok(());
        }
        let mut growth = added.saturating_sub(puts.iter().map(|put| self.freed_by(put)).sum());
        let mut deleted = deletions.records(self, puts);
        while growth > 0
            && let Some(record) = deleted.next()
        {
            growth = growth.saturating_sub(cost(record.key(), record.value_len()));
        }
        let are_sessions = || self.are_sessions(puts, terms.rules);
        require(
            growth == 0 || self.has_room_for(caller, growth, terms, are_sessions),
            errors::NO_SPACE,
        )
    }

    /// What `put` replaces counts for this much.
    pub(crate) fn freed_by(&self, put: &pb::PutRequest) -> u64 {
        self.get(&put.key).map_or(0, |old| {
            let value_len = if put.ignore_value { 0 } else { old.value_len() };
            cost(old.key(), value_len)
        })
    }

    /// The lease that the key of `put` will have.
    pub(crate) fn lease_after(&self, put: &pb::PutRequest) -> LeaseId {
        let kept = put.ignore_lease.then(|| self.get(&put.key)).flatten();
        kept.map_or(LeaseId(put.lease), |old| old.lease())
    }

    /// Whether each of `puts` writes a small key of a session.
    fn are_sessions(&self, puts: &[&pb::PutRequest], rules: Rules) -> bool {
        let mut joining = BTreeMap::<LeaseId, usize>::new();
        for put in puts {
            let lease = self.lease_after(put);
            let is_new = self.get(&put.key).is_none_or(|old| old.lease() != lease);
            let keys = joining.entry(lease).or_default();
            *keys = match rules {
                Rules::Original => puts.len(),
                _ => *keys + usize::from(is_new),
            };
        }
        let is_session = |(lease, joining)| {
            self.lease_ttl(lease).is_some_and(|ttl| ttl <= SESSION_TTL)
                && (self.keys.leased.of(lease))
                    .is_some_and(|keys| keys.len() + joining <= SESSION_KEYS)
        };
        (puts.iter()).all(|put| put.key.len() + put.value.len() <= SESSION_KEY_BYTES)
            && joining.into_iter().all(is_session)
    }

    /// What a session counts against the quota.
    pub(crate) fn session_bytes(&self, lease: LeaseId) -> u64 {
        let keys = self.keys.leased.of(lease).into_iter().flat_map(Tree::iter);
        let costs = (keys.take(SESSION_KEYS)).map(|record| cost(record.key(), record.value_len()));
        LEASE_BYTES + costs.sum::<u64>()
    }

    /// What has been added beyond the quota since the live bytes were `before`.
    pub(crate) fn taken_of_reserve(&self, before: u64, terms: Terms) -> u64 {
        match terms.quota_bytes {
            0 => 0,
            quota => self.live_bytes().saturating_sub(before.max(quota)),
        }
    }

    fn has_room_for(
        &self,
        caller: &Caller,
        bytes: u64,
        terms: Terms,
        is_sessions: impl Fn() -> bool,
    ) -> bool {
        let excess = (self.live_bytes() + bytes).saturating_sub(terms.quota_bytes);
        let fits_a_reserve = || {
            let left = terms.reserve_bytes.saturating_mul(2).saturating_sub(excess);
            excess <= terms.reserve_bytes
                || (self.reserved_by(caller, terms))
                    .is_some_and(|own| own.saturating_add(bytes) <= left)
        };
        terms.quota_bytes == 0 || excess == 0 || (fits_a_reserve() && is_sessions())
    }
}
