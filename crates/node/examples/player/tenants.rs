//! The fleet's prefixes, users and limits, which the benchmark of apply shares with the player.

use tidewater_state::{AuthOp, Credentials, LimitList};
use tidewater_wire::{
    authpb,
    operatorpb::{Limit, Resource, limit::Tenant},
    pb,
};

pub const DATA_PREFIX: &str = "/data/";
pub const PREFIXES: [&str; 5] = [
    "/services/",
    "/hosts/",
    "/status/",
    "/election/",
    DATA_PREFIX,
];
const USERS: usize = 100;
/// The limits are there to be counted against, and no run reaches them.
const AMPLE_LIMIT: u64 = 1 << 40;

pub fn users() -> Vec<String> {
    (0..USERS).map(|user| format!("team{user}")).collect()
}

/// Gives each user a role of its own name, which may read and write the fleet's prefixes.
pub fn enable_auth(users: &[String]) -> Vec<AuthOp> {
    let mut ops = Vec::new();
    for name in users.iter().map(String::as_str).chain(["root"]) {
        ops.extend([
            AuthOp::UserAdd(Credentials {
                name: name.into(),
                // Nobody logs in, since the player names each command's caller itself.
                password_hash: "unused".into(),
                ..Default::default()
            }),
            AuthOp::RoleAdd(pb::AuthRoleAddRequest { name: name.into() }),
            AuthOp::UserGrantRole(pb::AuthUserGrantRoleRequest {
                user: name.into(),
                role: name.into(),
            }),
        ]);
        ops.extend(PREFIXES.map(|prefix| {
            let perm = authpb::Permission {
                perm_type: authpb::permission::Type::Readwrite.into(),
                key: prefix.into(),
                // '0' is the byte after '/'.
                range_end: format!("{}0", prefix.trim_end_matches('/')).into(),
            };
            AuthOp::RoleGrantPermission(pb::AuthRoleGrantPermissionRequest {
                name: name.into(),
                perm: Some(perm),
            })
        }));
    }
    ops.push(AuthOp::Enable("no token is ever signed".into()));
    ops
}

pub fn limits(users: &[String]) -> LimitList {
    let limit = |tenant, resource: Resource| Limit {
        tenant: Some(tenant),
        resource: resource.into(),
        max: AMPLE_LIMIT,
    };
    let of_prefixes = PREFIXES.map(|prefix| limit(Tenant::Prefix(prefix.into()), Resource::Bytes));
    let of_users = users.iter().flat_map(|user| {
        [Resource::Bytes, Resource::Leases]
            .map(|resource| limit(Tenant::User(user.clone()), resource))
    });
    LimitList {
        limits: of_users.chain(of_prefixes).collect(),
    }
}
