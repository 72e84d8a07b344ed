//! Changes to users and roles, with etcd's errors in etcd's order.

use bytes::Bytes;
use tidewater_wire::{Status, authpb, errors, pb};

use super::{Auth, ROOT, User};
use crate::{AuthOp, Caller, Credentials, Rules, range::key_range, requests::require};

impl Auth {
    pub(crate) fn apply(
        &mut self,
        caller: &Caller,
        op: AuthOp,
        rules: Rules,
    ) -> Result<(), Status> {
        self.require_root(caller)?;
        match op {
            AuthOp::Enable(secret) => return self.enable(&secret),
            AuthOp::Disable(()) if !self.enabled() => return Ok(()),
            AuthOp::Disable(()) => {
                self.settings.enabled = false;
                self.settings.token_secret.clear();
            }
            AuthOp::RotateSecret(secret) => self.rotate_secret(&secret)?,
            AuthOp::ExtendTokens(extension) => {
                self.extend_tokens(extension);
                return Ok(());
            }
            AuthOp::SetLimits(list) => return self.set_limits(&list.limits),
            AuthOp::RemoveLimits(list) => return self.remove_limits(&list.limits),
            AuthOp::UserAdd(credentials) => self.add_user(credentials)?,
            AuthOp::UserDelete(request) => {
                self.protect_root(request.name == ROOT)?;
                self.user(&request.name)?;
                self.remove_user(&request.name);
            }
            AuthOp::UserChangePassword(credentials) => {
                let user = self.user(&credentials.name)?.clone();
                self.set_password(user, &credentials.password_hash);
            }
            AuthOp::UserGrantRole(request) => {
                let mut user = self.user(&request.user)?.clone();
                if request.role != ROOT {
                    self.role(&request.role)?;
                }
                let Err(at) = user.roles.binary_search(&request.role) else {
                    return Ok(());
                };
                user.roles.insert(at, request.role);
                self.put_user(user);
            }
            AuthOp::UserRevokeRole(request) => {
                self.protect_root(request.name == ROOT && request.role == ROOT)?;
                let user = self.user(&request.name)?.clone();
                require(user.holds(&request.role), errors::ROLE_NOT_GRANTED)?;
                self.revoke_role(user, &request.role);
            }
            AuthOp::RoleAdd(request) => {
                require(!request.name.is_empty(), errors::ROLE_EMPTY)?;
                require(self.role(&request.name).is_err(), errors::ROLE_EXISTS)?;
                self.put_role(authpb::Role {
                    name: request.name.into(),
                    key_permission: Vec::new(),
                });
            }
            AuthOp::RoleDelete(request) => self.delete_role(&request.role)?,
            AuthOp::RoleGrantPermission(request) => self.grant_permission(request, rules)?,
            AuthOp::RoleRevokePermission(request) => {
                let mut role = self.role(&request.role)?.clone();
                let withdrawn = withdraw(&mut role, &request.key, &request.range_end);
                require(withdrawn, errors::PERMISSION_NOT_GRANTED)?;
                self.put_role(role);
            }
        }
        self.review_limits();
        self.settings.revision += 1;
        Ok(())
    }

    fn enable(&mut self, secret: &[u8]) -> Result<(), Status> {
        if !self.enabled() {
            let root = self.users.get(ROOT).ok_or(errors::ROOT_USER_MISSING)?;
            require(root.holds(ROOT), errors::ROOT_ROLE_MISSING)?;
            self.settings.enabled = true;
            self.settings.token_secret = secret.to_vec();
        }
        Ok(())
    }

    fn rotate_secret(&mut self, secret: &[u8]) -> Result<(), Status> {
        require(self.enabled(), errors::AUTH_NOT_ENABLED)?;
        self.settings.token_secret = secret.to_vec();
        // Calls that are already open have had their signatures checked.
        let password_revision = self.revision() + 1;
        for user in self.users.clone().values().cloned() {
            self.put_user(User {
                password_revision,
                ..user
            });
        }
        Ok(())
    }

    /// Refuses a change that would lock everyone out.
    fn protect_root(&self, touches_root: bool) -> Result<(), Status> {
        require(
            !(self.enabled() && touches_root),
            errors::INVALID_AUTH_MANAGEMENT,
        )
    }

    fn add_user(&mut self, credentials: Credentials) -> Result<(), Status> {
        require(!credentials.name.is_empty(), errors::USER_EMPTY)?;
        require(self.user(&credentials.name).is_err(), errors::USER_EXISTS)?;
        let user = User {
            name: credentials.name,
            no_password: credentials.no_password,
            ..User::default()
        };
        self.set_password(user, &credentials.password_hash);
        Ok(())
    }

    fn set_password(&mut self, mut user: User, hash: &[u8]) {
        if !user.no_password {
            user.password_hash = hash.to_vec();
        }
        user.password_revision = self.revision() + 1;
        self.put_user(user);
    }

    fn revoke_role(&mut self, mut user: User, role: &str) {
        user.roles.retain(|held| held != role);
        self.put_user(user);
    }

    fn delete_role(&mut self, name: &str) -> Result<(), Status> {
        self.protect_root(name == ROOT)?;
        self.role(name)?;
        self.remove_role(name);
        let holders: Vec<_> = self
            .users()
            .filter(|user| user.holds(name))
            .cloned()
            .collect();
        for user in holders {
            self.revoke_role(user, name);
        }
        Ok(())
    }

    fn grant_permission(
        &mut self,
        request: pb::AuthRoleGrantPermissionRequest,
        rules: Rules,
    ) -> Result<(), Status> {
        let asked = request.perm.ok_or(errors::PERMISSION_NOT_GIVEN)?;
        let valid = !asked.key.is_empty() && !key_range(&asked.key, &asked.range_end).is_empty();
        require(valid, errors::INVALID_AUTH_MANAGEMENT)?;
        let mut role = self.role(&request.name)?.clone();
        // Copied, so that the rule does not keep the whole log entry in memory.
        let permission = authpb::Permission {
            perm_type: asked.perm_type,
            key: Bytes::copy_from_slice(&asked.key),
            range_end: Bytes::copy_from_slice(&asked.range_end),
        };
        let held = &mut role.key_permission;
        let is_same =
            |old: &authpb::Permission| old.key == asked.key && old.range_end == asked.range_end;
        match held.iter().position(is_same) {
            // An import brings etcd's repeats along.
            Some(at) if rules >= Rules::Format3 => {
                held.retain(|old| !is_same(old));
                held.insert(at, permission);
            }
            Some(at) => held[at] = permission,
            None => held.insert(held.partition_point(|old| old.key <= asked.key), permission),
        }
        self.put_role(role);
        Ok(())
    }
}

/// Returns whether the role had a permission on exactly this range.
fn withdraw(role: &mut authpb::Role, key: &[u8], range_end: &[u8]) -> bool {
    let before = role.key_permission.len();
    role.key_permission
        .retain(|held| held.key != key || held.range_end != range_end);
    role.key_permission.len() < before
}
