//! The user to whom each lease was granted, noted from format 3 on while authentication is on.
//!
//! It guards a lease that has no keys to guard it, and tells whose sessions fill the
//! [reserve](crate::quota).

use std::sync::Arc;

use imbl::OrdMap;
use prost::{Message, encoding::string};
use smallvec::SmallVec;
use tidewater_wire::{LeaseId, Status, errors, pb};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::user_of;
use crate::{
    Caller, Rules, State, Terms, auth::ROOT, costs::cost, lease_map::LeaseMap, prefetch::prefetch,
    requests::require, tree::BATCH_KEYS,
};

#[derive(Clone, Default)]
pub(crate) struct Grantees {
    by_lease: LeaseMap<Grantee>,
    /// The sum of each user's [`Grantee::reserved`]. Never zero.
    reserved: OrdMap<String, u64>,
    /// The sum of each pair's digest.
    digest: u64,
}

#[derive(Clone, Message)]
pub(crate) struct Grantee {
    #[prost(string, tag = "1")]
    user: String,
    /// Any user may use it. Before [`Rules::Format5`], that held if the client chose the id.
    #[prost(bool, tag = "2")]
    is_open: bool,
    /// Only users who share a writable key with this one may use it. Before
    /// [`Rules::Format5`], that held only once this user had put a key under it.
    #[prost(bool, tag = "3")]
    is_private: bool,
    /// The bytes that the lease and its keys have added beyond the quota.
    #[prost(uint64, tag = "4")]
    reserved: u64,
    /// The root role does not count as sharing a key. It is set from [`Rules::Format6`] on.
    #[prost(bool, tag = "5")]
    is_strict: bool,
    /// The roles that the user had, if it has been deleted. Its name is then empty.
    #[prost(string, repeated, tag = "6")]
    last_roles: Vec<String>,
}

impl Grantees {
    pub fn of(&self, lease: LeaseId) -> Option<&Grantee> {
        self.by_lease.get(lease)
    }

    pub fn is_empty(&self) -> bool {
        self.by_lease.is_empty()
    }

    /// Whether any lease is charged for a part of the reserve.
    pub fn has_charges(&self) -> bool {
        !self.reserved.is_empty()
    }

    pub fn warm(&self, leases: &[LeaseId]) {
        if !self.is_empty() {
            let grantees = self.by_lease.get_all(leases.iter().copied());
            grantees.for_each(|grantee| prefetch(grantee.user.as_str()));
        }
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

    pub fn set(&mut self, lease: LeaseId, grantee: Grantee) {
        self.forget(lease);
        self.digest = self.digest.wrapping_add(grantee.digest(lease));
        if grantee.reserved > 0 {
            let sum = self.reserved.entry(grantee.user.clone()).or_default();
            *sum = sum.wrapping_add(grantee.reserved);
        }
        self.by_lease.insert(lease, grantee);
    }

    /// Takes up to `bytes` off the charge of `from`, and adds them to that of `to`, if it has a user.
    fn move_charge(&mut self, from: LeaseId, to: LeaseId, bytes: u64) {
        let Some(mut source) = self.of(from).cloned() else {
            return;
        };
        let moved = bytes.min(source.reserved);
        source.reserved -= moved;
        self.set(from, source);
        if let Some(mut target) = self.of(to).cloned() {
            target.reserved = target.reserved.saturating_add(moved);
            self.set(to, target);
        }
    }

    /// From [`Rules::Format6`] on, the user's `roles` go on guarding its leases, so that a user who
    /// replaces it can keep them. Returns how many leases it looked at.
    pub fn forget_user(&mut self, user: &str, roles: &[String], rules: Rules) -> usize {
        let before = self.by_lease.clone();
        let own = before.iter().filter(|(_, grantee)| grantee.user == user);
        for (lease, grantee) in own {
            self.forget(lease);
            if rules >= Rules::Format6 && grantee.is_private {
                let orphan = Grantee {
                    is_private: true,
                    is_strict: true,
                    last_roles: roles.to_vec(),
                    ..Grantee::default()
                };
                self.set(lease, orphan);
            }
        }
        before.len()
    }

    #[inline]
    pub fn forget(&mut self, lease: LeaseId) {
        if !self.is_empty()
            && let Some(grantee) = self.by_lease.remove(lease)
        {
            self.digest = self.digest.wrapping_sub(grantee.digest(lease));
            match self.reserved.get_mut(&grantee.user) {
                Some(sum) if *sum > grantee.reserved => *sum -= grantee.reserved,
                Some(_) => drop(self.reserved.remove(&grantee.user)),
                None => {}
            }
        }
    }
}

impl Grantee {
    /// It leaves out the fields that 0.4.0 skips, or that release would call a sound backup damaged.
    fn digest(&self, lease: LeaseId) -> u64 {
        let mut known = SmallVec::<[u8; 64]>::new();
        if !self.user.is_empty() {
            known.resize(string::encoded_len(1, &self.user), 0);
            string::encode(1, &self.user, &mut known.as_mut_slice());
        }
        let rest = Self {
            user: String::new(),
            is_strict: false,
            last_roles: Vec::new(),
            ..*self
        };
        let start = known.len();
        known.resize(start + rest.encoded_len(), 0);
        rest.encode_raw(&mut &mut known[start..]);
        xxh3_64_with_seed(&known, !lease.0.cast_unsigned())
    }
}

impl State {
    /// The user as whom `caller` is granted leases, if they are noted.
    fn noted_user<'a>(&self, caller: &'a Caller, terms: Terms) -> Option<&'a Arc<str>> {
        user_of(caller).filter(|_| self.auth.enabled() && terms.rules >= Rules::Format3)
    }

    /// How much of the reserve the sessions of `caller` have taken, if that is known.
    pub(crate) fn reserved_by(&self, caller: &Caller, terms: Terms) -> Option<u64> {
        let user = self.noted_user(caller, terms)?;
        let reserved = self.leases.grantees.reserved.get(&**user);
        Some(reserved.copied().unwrap_or(0))
    }

    /// For a lease that has no keys.
    pub(crate) fn may_use_bare(&self, caller: &Caller, lease: LeaseId) -> Result<(), Status> {
        match self.leases.grantees.of(lease) {
            Some(grantee) if grantee.is_strict => {
                (self.auth).may_write_with(caller, &grantee.user, &grantee.last_roles)
            }
            Some(grantee) if !grantee.is_open => {
                (self.auth).may_act_for(caller, &grantee.user, grantee.is_private)
            }
            _ => Ok(()),
        }
    }

    /// Root's lease from before [`Rules::Format6`] is open to every writer, since it may have been handed
    /// over. So any of them could also give it a key. They may go on using it, but not end it.
    pub(crate) fn may_end(
        &self,
        caller: &Caller,
        lease: LeaseId,
        rules: Rules,
    ) -> Result<(), Status> {
        let is_roots = |it: &&Grantee| {
            (self.auth.roles_of_user(&it.user))
                .is_some_and(|roles| roles.iter().any(|it| it == ROOT))
        };
        let old =
            (self.leases.grantees.of(lease)).filter(|it| !it.is_strict && rules >= Rules::Format6);
        (old.filter(is_roots)).map_or(Ok(()), |it| self.auth.may_write_with(caller, &it.user, &[]))
    }

    /// Call it after a grant, with the live bytes before.
    pub(crate) fn note_grantee(
        &mut self,
        caller: &Caller,
        (lease, is_chosen): (LeaseId, bool),
        bytes_before: u64,
        terms: Terms,
    ) {
        if let Some(user) = self.noted_user(caller, terms) {
            let is_private = terms.rules >= Rules::Format5;
            let grantee = Grantee {
                user: user.to_string(),
                is_open: is_chosen && !is_private,
                is_private,
                reserved: self.taken_of_reserve(bytes_before, terms),
                is_strict: terms.rules >= Rules::Format6,
                last_roles: Vec::new(),
            };
            self.leases.grantees.set(lease, grantee);
        }
    }

    /// Call it before a request makes `puts`. A key that moves to another lease takes its part of
    /// the reserve along, or ending the old lease would clear the charge and leave the bytes. On a
    /// full quota it may not move to where nobody is charged.
    #[inline]
    pub(crate) fn move_charges(
        &mut self,
        puts: &[&pb::PutRequest],
        terms: Terms,
    ) -> Result<(), Status> {
        if terms.rules < Rules::Format4 || !self.leases.grantees.has_charges() {
            return Ok(());
        }
        let is_full = self.taken_of_reserve(0, terms) > 0;
        let mut moves = Vec::new();
        for put in puts {
            let (grantees, to) = (&self.leases.grantees, self.lease_after(put));
            if let Some(old) = self.get(&put.key).filter(|old| old.lease() != to)
                && (grantees.of(old.lease())).is_some_and(|from| from.reserved > 0)
            {
                require(!is_full || grantees.of(to).is_some(), errors::NO_SPACE)?;
                moves.push((old.lease(), to, cost(old.key(), old.value_len())));
            }
        }
        for (from, to, bytes) in moves {
            self.leases.grantees.move_charge(from, to, bytes);
        }
        Ok(())
    }

    /// Call it after a request has made `puts`, with the live bytes before.
    #[inline]
    pub(crate) fn note_use_of_leases(
        &mut self,
        caller: &Caller,
        puts: &[&pb::PutRequest],
        bytes_before: u64,
        terms: Terms,
    ) {
        let Some(user) = self.noted_user(caller, terms) else {
            return;
        };
        let mut taken = self.taken_of_reserve(bytes_before, terms);
        for put in puts {
            let lease = self.lease_after(put);
            let Some(old) = self.leases.grantees.of(lease) else {
                continue;
            };
            let is_private = old.is_private || old.user == **user;
            if taken == 0 && is_private == old.is_private {
                continue;
            }
            // Deletions are not followed, so a session that puts and deletes stops at its size.
            let reserved = match taken {
                0 => old.reserved,
                _ => (old.reserved.saturating_add(taken)).min(self.session_bytes(lease)),
            };
            taken -= reserved.saturating_sub(old.reserved);
            let grantee = Grantee {
                is_private,
                reserved,
                ..old.clone()
            };
            self.leases.grantees.set(lease, grantee);
        }
    }
}
