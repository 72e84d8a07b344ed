//! Changes to the limits for tenants, which are kept with the access rules.

use std::sync::Arc;

use tidewater_wire::{
    KeyRange, Status,
    authpb::permission::Type,
    operatorpb::{Limit, limit::Tenant},
};

use super::{Auth, ROOT};
use crate::{TenantLimits, range::key_range};

impl Auth {
    /// A change to any of them makes a new allocation.
    #[inline]
    pub fn limits(&self) -> &Arc<TenantLimits> {
        &self.limits
    }

    pub(super) fn set_limits(&mut self, limits: &[Limit]) -> Result<(), Status> {
        let all = self.limits.with(limits)?;
        for user in limits.iter().filter_map(user_of) {
            self.user(user)?;
        }
        self.put_limits(all);
        Ok(())
    }

    pub(super) fn remove_limits(&mut self, limits: &[Limit]) -> Result<(), Status> {
        self.put_limits(self.limits.without(limits)?);
        Ok(())
    }

    /// After a change to users or roles. A user's limits go with the user, and count other keys
    /// when its permissions change.
    pub(super) fn review_limits(&mut self) {
        let all = self.limits.all();
        if all.iter().any(|limit| user_of(limit).is_some()) {
            let stays = |limit: &&Limit| user_of(limit).is_none_or(|user| self.has_user(user));
            self.put_limits(all.iter().filter(stays).cloned().collect());
        }
    }

    pub(crate) fn put_limits(&mut self, limits: Vec<Limit>) {
        self.limits = TenantLimits::new(limits, |user| self.writable(user));
    }

    fn writable(&self, user: &str) -> Vec<KeyRange> {
        let Ok(user) = self.user(user) else {
            return Vec::new();
        };
        if user.holds(ROOT) {
            return vec![KeyRange::prefix(Default::default())];
        }
        let roles = user.roles.iter().filter_map(|name| self.role(name).ok());
        let granting = [Type::Write, Type::Readwrite].map(i32::from);
        (roles.flat_map(|role| &role.key_permission))
            .filter(|permission| granting.contains(&permission.perm_type))
            .map(|permission| key_range(&permission.key, &permission.range_end))
            .collect()
    }
}

fn user_of(limit: &Limit) -> Option<&str> {
    match &limit.tenant {
        Some(Tenant::User(user)) => Some(user),
        _ => None,
    }
}
