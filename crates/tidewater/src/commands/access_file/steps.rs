//! The users and roles that a cluster has, and the calls that make them as wanted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use tidewater_client::{
    Client, Error,
    wire::{Method, Status, authpb, errors, pb},
};

use super::file::{Permissions, ROOT, Wanted};
use crate::{commands::permission::describe, output::escape};

pub struct Rules {
    is_enabled: bool,
    roles: BTreeMap<String, Permissions>,
    users: BTreeMap<String, BTreeSet<String>>,
}

pub struct Step {
    pub text: String,
    request: Request,
}

enum Request {
    AddRole(pb::AuthRoleAddRequest),
    Permit(pb::AuthRoleGrantPermissionRequest),
    Forbid(pb::AuthRoleRevokePermissionRequest),
    DeleteRole(pb::AuthRoleDeleteRequest),
    AddUser(pb::AuthUserAddRequest),
    Give(pb::AuthUserGrantRoleRequest),
    Take(pb::AuthUserRevokeRoleRequest),
    DeleteUser(pb::AuthUserDeleteRequest),
    Enable,
}

impl Rules {
    pub async fn read(client: &Client) -> Result<Self, Error> {
        let status: pb::AuthStatusResponse = client.read(Method::AuthStatus, &()).await?;
        let (mut roles, mut users) = (BTreeMap::new(), BTreeMap::new());
        let list: pb::AuthRoleListResponse = client.read(Method::RoleList, &()).await?;
        for role in list.roles {
            let request = pb::AuthRoleGetRequest { role };
            let found: pb::AuthRoleGetResponse = client.read(Method::RoleGet, &request).await?;
            let each = found
                .perm
                .iter()
                .map(|it| ((it.key.clone(), it.range_end.clone()), it.perm_type()));
            roles.insert(request.role, each.collect());
        }
        let list: pb::AuthUserListResponse = client.read(Method::UserList, &()).await?;
        for name in list.users {
            let request = pb::AuthUserGetRequest { name };
            let found: pb::AuthUserGetResponse = client.read(Method::UserGet, &request).await?;
            users.insert(request.name, found.roles.into_iter().collect());
        }
        let is_enabled = status.enabled;
        Ok(Self {
            is_enabled,
            roles,
            users,
        })
    }

    pub fn has_root(&self) -> bool {
        self.users.contains_key(ROOT)
    }

    /// Whether the steps would end this user's right to take them.
    pub fn would_demote(&self, user: &str, wanted: &Wanted, prunes: bool) -> bool {
        self.is_enabled && (wanted.users.get(user)).map_or(prunes, |roles| !roles.contains(ROOT))
    }

    /// Rights are given before any is withdrawn, so a running client keeps those that it has before and after.
    pub fn steps_to(&self, wanted: &Wanted, prunes: bool) -> Vec<Step> {
        let (mut giving, mut taking) = (Vec::new(), Vec::new());
        for (name, permissions) in &wanted.roles {
            self.role_steps(name, permissions, &mut giving, &mut taking);
        }
        for (name, roles) in &wanted.users {
            self.user_steps(
                name,
                roles,
                wanted.passwords.get(name),
                &mut giving,
                &mut taking,
            );
        }
        for name in self
            .users
            .keys()
            .filter(|name| prunes && !wanted.users.contains_key(*name))
        {
            let request = pb::AuthUserDeleteRequest { name: name.clone() };
            taking.push(step(
                format!("delete the user {}", shown(name)),
                Request::DeleteUser(request),
            ));
        }
        for name in self
            .roles
            .keys()
            .filter(|name| prunes && !wanted.roles.contains_key(*name))
        {
            let request = pb::AuthRoleDeleteRequest { role: name.clone() };
            taking.push(step(
                format!("delete the role {}", shown(name)),
                Request::DeleteRole(request),
            ));
        }
        let enabling =
            (!self.is_enabled).then(|| step("enable authentication".into(), Request::Enable));
        giving.into_iter().chain(taking).chain(enabling).collect()
    }

    fn role_steps(
        &self,
        name: &str,
        wanted: &Permissions,
        giving: &mut Vec<Step>,
        taking: &mut Vec<Step>,
    ) {
        let (present, role) = (self.roles.get(name), shown(name));
        if present.is_none() {
            let request = pb::AuthRoleAddRequest { name: name.into() };
            giving.push(step(
                format!("add the role {role}"),
                Request::AddRole(request),
            ));
        }
        // It may do everything, and lists that as a permission.
        if name == ROOT {
            return;
        }
        for (range, &access) in wanted {
            let had = present.and_then(|it| it.get(range));
            if had != Some(&access) {
                let (perm, text) = permission(range, access);
                let request = pb::AuthRoleGrantPermissionRequest {
                    name: name.into(),
                    perm: Some(perm),
                };
                // A grant replaces the one on the same range, so it can withdraw a right.
                let only_gives = had.is_none() || access == authpb::permission::Type::Readwrite;
                let steps = if only_gives {
                    &mut *giving
                } else {
                    &mut *taking
                };
                steps.push(step(
                    format!("grant {role} {text}"),
                    Request::Permit(request),
                ));
            }
        }
        for (range, &access) in present
            .into_iter()
            .flatten()
            .filter(|(range, _)| !wanted.contains_key(*range))
        {
            let (perm, text) = permission(range, access);
            let request = pb::AuthRoleRevokePermissionRequest {
                role: name.into(),
                key: perm.key,
                range_end: perm.range_end,
            };
            taking.push(step(
                format!("revoke from {role} {text}"),
                Request::Forbid(request),
            ));
        }
    }

    fn user_steps(
        &self,
        name: &str,
        wanted: &BTreeSet<String>,
        password: Option<&String>,
        giving: &mut Vec<Step>,
        taking: &mut Vec<Step>,
    ) {
        let (present, user) = (self.users.get(name).cloned(), shown(name));
        if present.is_none() {
            let no_password = password.is_none();
            let request = pb::AuthUserAddRequest {
                name: name.into(),
                password: password.cloned().unwrap_or_default(),
                options: Some(authpb::UserAddOptions { no_password }),
                ..Default::default()
            };
            giving.push(step(
                format!("add the user {user}"),
                Request::AddUser(request),
            ));
        }
        let present = present.unwrap_or_default();
        for role in wanted.difference(&present) {
            let request = pb::AuthUserGrantRoleRequest {
                user: name.into(),
                role: role.clone(),
            };
            giving.push(step(
                format!("give {user} the role {}", shown(role)),
                Request::Give(request),
            ));
        }
        for role in present.difference(wanted) {
            let request = pb::AuthUserRevokeRoleRequest {
                name: name.into(),
                role: role.clone(),
            };
            taking.push(step(
                format!("take from {user} the role {}", shown(role)),
                Request::Take(request),
            ));
        }
    }
}

impl Step {
    #[rustfmt::skip]
    pub async fn take(&self, client: &Client) -> Result<(), Error> {
        use {Method::*, errors::*};
        match &self.request {
            Request::AddRole(it) => ensure(client, RoleAdd, it, &[ROLE_EXISTS]).await,
            Request::Permit(it) => ensure(client, RoleGrantPermission, it, &[]).await,
            Request::Forbid(it) => ensure(client, RoleRevokePermission, it, &[PERMISSION_NOT_GRANTED]).await,
            Request::DeleteRole(it) => ensure(client, RoleDelete, it, &[ROLE_NOT_FOUND]).await,
            Request::AddUser(it) => ensure(client, UserAdd, it, &[USER_EXISTS]).await,
            Request::Give(it) => ensure(client, UserGrantRole, it, &[]).await,
            Request::Take(it) => ensure(client, UserRevokeRole, it, &[ROLE_NOT_GRANTED]).await,
            Request::DeleteUser(it) => ensure(client, UserDelete, it, &[USER_NOT_FOUND]).await,
            // Nobody is turned away until it is enabled.
            Request::Enable => ensure(client, AuthEnable, &(), &[USER_EMPTY, PERMISSION_DENIED]).await,
        }
    }
}

/// Repeats a call until it is answered. An unanswered attempt may take effect at any later time,
/// and the repeat then fails with one of `already_done`.
async fn ensure(
    client: &Client,
    method: Method,
    request: &impl Message,
    already_done: &[Status],
) -> Result<(), Error> {
    match client.write_repeatably(method, request).await {
        Err(Error::OutcomeUnknown(last)) if already_done.iter().any(|it| last.is(it)) => Ok(()),
        outcome => outcome,
    }
}

fn step(text: String, request: Request) -> Step {
    Step { text, request }
}

fn shown(name: &str) -> String {
    escape(name.as_bytes())
}

fn permission(
    (key, range_end): &(Bytes, Bytes),
    access: authpb::permission::Type,
) -> (authpb::Permission, String) {
    let permission = authpb::Permission {
        perm_type: access.into(),
        key: key.clone(),
        range_end: range_end.clone(),
    };
    let text = describe(permission.clone()).0.replace('\t', " ");
    (permission, text)
}
