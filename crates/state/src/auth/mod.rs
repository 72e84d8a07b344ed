//! etcd's access model: users hold roles, and roles permit ranges of keys.
//!
//! Writes are checked when they are applied, against the rules as of that log entry, so a
//! withdrawn permission cannot be used by a request that was already on its way. While
//! authentication is off, every check passes.

mod change;
mod copies;
mod coverage;
mod extensions;
mod limits;
mod name_map;
mod writes;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{
    KeyRange, Status,
    authpb::{self, permission::Type},
    errors, pb,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::extensions::TokenExtension;
use self::{coverage::Coverage, extensions::ExtendedToken, name_map::NameMap};
use crate::{Caller, TenantLimits, requests::require, tree::Tree};

/// The user who must exist while authentication is on, and the role that may do anything.
pub(crate) const ROOT: &str = "root";

/// The access rules.
#[derive(Clone)]
pub struct Auth {
    pub(crate) settings: AuthSettings,
    users: NameMap<User>,
    roles: NameMap<Role>,
    limits: Arc<TenantLimits>,
    /// The sum of every user's and role's digest.
    digest: u64,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub(crate) struct AuthSettings {
    #[prost(bool, tag = "1")]
    pub enabled: bool,
    #[prost(uint64, tag = "2")]
    pub revision: u64,
    #[prost(bytes = "vec", tag = "3")]
    pub token_secret: Vec<u8>,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub(crate) struct User {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bytes = "vec", tag = "2")]
    pub password_hash: Vec<u8>,
    #[prost(bool, tag = "3")]
    pub no_password: bool,
    /// Sorted.
    #[prost(string, repeated, tag = "4")]
    pub roles: Vec<String>,
    /// The auth revision that last set the password or the secret. Older tokens are invalid.
    #[prost(uint64, tag = "5")]
    pub password_revision: u64,
    /// Sorted by id.
    #[prost(message, repeated, tag = "6")]
    pub extended_tokens: Vec<ExtendedToken>,
}

#[derive(Clone)]
struct Role {
    definition: authpb::Role,
    read: Coverage,
    write: Coverage,
}

#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    Write,
}

impl Default for Auth {
    fn default() -> Self {
        Self {
            settings: AuthSettings {
                revision: 1,
                ..AuthSettings::default()
            },
            users: NameMap::new(),
            roles: NameMap::new(),
            limits: Arc::default(),
            digest: 0,
        }
    }
}

impl Auth {
    pub fn enabled(&self) -> bool {
        self.settings.enabled
    }

    /// Counts changes to the rules. As in etcd, enabling authentication is not one.
    pub fn revision(&self) -> u64 {
        self.settings.revision
    }

    /// The key that signs tokens on every node. Each enabling brings a new one.
    pub fn token_secret(&self) -> &[u8] {
        &self.settings.token_secret
    }

    /// `None` if there is no such user, or the user cannot log in with a password.
    pub fn password_hash(&self, user: &str) -> Option<&[u8]> {
        let user = self.users.get(user)?;
        (!user.no_password).then_some(&user.password_hash)
    }

    pub fn has_user(&self, name: &str) -> bool {
        self.users.get(name).is_some()
    }

    pub fn may_read(&self, caller: &Caller, range: &KeyRange) -> Result<(), Status> {
        self.may(caller, Access::Read, range)
    }

    pub fn may_write(&self, caller: &Caller, range: &KeyRange) -> Result<(), Status> {
        self.may(caller, Access::Write, range)
    }

    /// Passes everyone but the holder of a token that is no longer valid.
    pub fn require_valid_token(&self, caller: &Caller) -> Result<(), Status> {
        match caller {
            Caller::Token { .. } => self.require_user(caller),
            _ => Ok(()),
        }
    }

    /// Passes any caller who has logged in.
    pub fn require_user(&self, caller: &Caller) -> Result<(), Status> {
        self.restricted(caller).map(drop)
    }

    pub fn require_root(&self, caller: &Caller) -> Result<(), Status> {
        require(
            self.restricted(caller)?.is_none(),
            errors::PERMISSION_DENIED,
        )
    }

    pub fn status(&self) -> pb::AuthStatusResponse {
        pb::AuthStatusResponse {
            header: None,
            enabled: self.enabled(),
            auth_revision: self.revision(),
        }
    }

    /// Users may look themselves up.
    pub fn user_get(&self, caller: &Caller, name: &str) -> Result<pb::AuthUserGetResponse, Status> {
        let allowed = self
            .restricted(caller)?
            .is_none_or(|user| user.name == name);
        require(allowed, errors::PERMISSION_DENIED)?;
        Ok(pb::AuthUserGetResponse {
            header: None,
            roles: self.user(name)?.roles.clone(),
        })
    }

    pub fn user_list(&self, caller: &Caller) -> Result<pb::AuthUserListResponse, Status> {
        self.require_root(caller)?;
        Ok(pb::AuthUserListResponse {
            header: None,
            users: self.users.names(),
        })
    }

    /// Users may look up the roles that they hold.
    pub fn role_get(&self, caller: &Caller, name: &str) -> Result<pb::AuthRoleGetResponse, Status> {
        let allowed = self.restricted(caller)?.is_none_or(|user| user.holds(name));
        require(allowed, errors::PERMISSION_DENIED)?;
        let role = self.role(name)?;
        let perm = match name {
            ROOT => vec![authpb::Permission {
                perm_type: Type::Readwrite.into(),
                key: Bytes::new(),
                range_end: Bytes::from_static(&[0]),
            }],
            _ => role.key_permission.clone(),
        };
        Ok(pb::AuthRoleGetResponse { header: None, perm })
    }

    pub fn role_list(&self, caller: &Caller) -> Result<pb::AuthRoleListResponse, Status> {
        self.require_root(caller)?;
        Ok(pb::AuthRoleListResponse {
            header: None,
            roles: self.roles.names(),
        })
    }

    pub(crate) fn may(
        &self,
        caller: &Caller,
        access: Access,
        range: &KeyRange,
    ) -> Result<(), Status> {
        let Some(user) = self.restricted(caller)? else {
            return Ok(());
        };
        let covered = coverage::covers(self.coverages(user, access), range);
        require(covered, errors::PERMISSION_DENIED)
    }

    /// Checks every key of `trees`. They are not looked at if the caller is unrestricted.
    pub(crate) fn may_each<'a>(
        &self,
        caller: &Caller,
        access: Access,
        mut trees: impl Iterator<Item = &'a Tree>,
    ) -> Result<(), Status> {
        let Some(user) = self.restricted(caller)? else {
            return Ok(());
        };
        let covered = trees.all(|keys| coverage::covers_each(self.coverages(user, access), keys));
        require(covered, errors::PERMISSION_DENIED)
    }

    /// Who may use a lease that was granted to `owner` and has no keys: whoever could have a key
    /// on it. If the lease `is_private`, that means a key which the owner may write too.
    pub(crate) fn may_act_for(
        &self,
        caller: &Caller,
        owner: &str,
        is_private: bool,
    ) -> Result<(), Status> {
        let other = self.restricted(caller)?.filter(|user| user.name != owner);
        let Some((user, owner)) = other.zip(self.users.get(owner)) else {
            return Ok(());
        };
        let [ours, theirs] = [user, owner].map(|user| self.coverages(user, Access::Write));
        let may = match is_private && !owner.holds(ROOT) {
            true => coverage::meet(ours, theirs),
            false => coverage::covers_any(ours),
        };
        require(may, errors::PERMISSION_DENIED)
    }

    /// Admits root, `owner`, and whoever may write a key that one of the owner's roles names. Those are
    /// `last_roles` if there is no such user. The root role does not count.
    pub(crate) fn may_write_with(
        &self,
        caller: &Caller,
        owner: &str,
        last_roles: &[String],
    ) -> Result<(), Status> {
        let Some(user) = self.restricted(caller)?.filter(|user| user.name != owner) else {
            return Ok(());
        };
        let roles = [&user.roles, self.roles_of_user(owner).unwrap_or(last_roles)];
        let [ours, theirs] = roles.map(|names| {
            let names = names.iter().filter(|name| *name != ROOT);
            names.filter_map(|name| Some(&self.roles.get(name)?.write))
        });
        require(coverage::meet(ours, theirs), errors::PERMISSION_DENIED)
    }

    pub(crate) fn roles_of_user(&self, user: &str) -> Option<&[String]> {
        Some(&self.users.get(user)?.roles)
    }

    pub(crate) fn users(&self) -> impl Iterator<Item = &User> {
        self.users.values()
    }

    /// The users as etcd stores them, with their password hashes.
    pub fn etcd_users(&self) -> impl Iterator<Item = authpb::User> {
        self.users().map(|user| authpb::User {
            name: user.name.clone().into(),
            password: user.password_hash.clone().into(),
            roles: user.roles.clone(),
            options: Some(authpb::UserAddOptions {
                no_password: user.no_password,
            }),
        })
    }

    pub fn roles(&self) -> impl Iterator<Item = &authpb::Role> {
        self.roles.values().map(|role| &role.definition)
    }

    pub(crate) fn digest(&self) -> u64 {
        let rules = self.digest.wrapping_add(self.limits.digest());
        xxh3_64_with_seed(&self.settings.encode_to_vec(), rules)
    }

    pub(crate) fn put_user(&mut self, user: User) {
        self.remove_user(&user.name);
        self.digest = self.digest.wrapping_add(digest(&user));
        self.users.insert(user.name.as_str().into(), user);
    }

    pub(crate) fn put_role(&mut self, definition: authpb::Role) {
        let name = String::from_utf8_lossy(&definition.name).into_owned();
        self.remove_role(&name);
        self.digest = self.digest.wrapping_add(digest(&definition));
        let role = Role {
            read: Coverage::new(&definition.key_permission, Type::Read),
            write: Coverage::new(&definition.key_permission, Type::Write),
            definition,
        };
        self.roles.insert(name.into(), role);
    }

    fn remove_user(&mut self, name: &str) {
        if let Some(user) = self.users.remove(name) {
            self.digest = self.digest.wrapping_sub(digest(&*user));
        }
    }

    fn remove_role(&mut self, name: &str) {
        if let Some(role) = self.roles.remove(name) {
            self.digest = self.digest.wrapping_sub(digest(&role.definition));
        }
    }

    fn user(&self, name: &str) -> Result<&User, Status> {
        self.users.get(name).ok_or(errors::USER_NOT_FOUND)
    }

    fn role(&self, name: &str) -> Result<&authpb::Role, Status> {
        let role = self.roles.get(name).ok_or(errors::ROLE_NOT_FOUND)?;
        Ok(&role.definition)
    }

    /// The user whose roles limit `caller`, or `None` if nothing does.
    fn restricted(&self, caller: &Caller) -> Result<Option<&User>, Status> {
        if !self.enabled() {
            return Ok(None);
        }
        let user = match caller {
            Caller::Server => return Ok(None),
            Caller::Anonymous => return Err(errors::USER_EMPTY),
            Caller::Certificate { user } => {
                self.users.get(user).ok_or(errors::PERMISSION_DENIED)?
            }
            Caller::Token {
                user,
                auth_revision,
            } => self
                .users
                .get(user)
                .filter(|user| !user.no_password && user.password_revision <= *auth_revision)
                .ok_or(errors::INVALID_AUTH_TOKEN)?,
        };
        Ok((!user.holds(ROOT)).then_some(user))
    }

    fn coverages<'a>(
        &'a self,
        user: &'a User,
        access: Access,
    ) -> impl Iterator<Item = &'a Coverage> + Clone {
        let roles = user.roles.iter().filter_map(|name| self.roles.get(name));
        roles.map(move |role| match access {
            Access::Read => &role.read,
            Access::Write => &role.write,
        })
    }
}

impl User {
    fn holds(&self, role: &str) -> bool {
        self.roles.iter().any(|held| held == role)
    }
}

fn digest(message: &impl Message) -> u64 {
    xxh3_64(&message.encode_to_vec())
}
