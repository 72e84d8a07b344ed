//! Fills a new cluster with its data, users and limits.

use anyhow::{Result, bail};
use tidewater_state::{AuthOp, Caller, Credentials, LimitList, Op, Proposal};
use tidewater_wire::{
    authpb,
    operatorpb::{Limit, Resource, limit::Tenant},
    pb,
};

use crate::{
    cluster::VoterProcess,
    protocol::Call,
    workload::{PREFIXES, Workload},
};

const USERS: usize = 100;
const BATCH_BYTES: u64 = 1 << 20;
/// The limits are there to be counted against, and no run reaches them.
const AMPLE_LIMIT: u64 = 1 << 40;

pub fn prepare(voter: &mut VoterProcess, workload: &mut Workload) -> Result<()> {
    let options = workload.options.clone();
    let count = if options.auth { USERS } else { 0 };
    let users: Vec<String> = (0..count).map(|user| format!("team{user}")).collect();
    if options.auth {
        write(voter, enable_auth(&users).into_iter().map(Op::auth))?;
        let auth_revision = voter.status()?.auth_revision;
        let token = |user: &String| Caller::Token {
            user: user.as_str().into(),
            auth_revision,
        };
        workload.callers = users.iter().map(token).collect();
    }
    if options.limits {
        write(voter, [Op::auth(AuthOp::SetLimits(limits(&users)))])?;
    }
    let (keys, batch) = (
        options.data_keys(),
        BATCH_BYTES.div_ceil(options.data_value_bytes + 256),
    );
    for first in (0..keys).step_by(batch as usize) {
        crate::run::ensure_not_interrupted()?;
        write(
            voter,
            (first..keys.min(first + batch)).map(|key| workload.initial_put(key)),
        )?;
    }
    Ok(())
}

fn write(voter: &mut VoterProcess, ops: impl IntoIterator<Item = Op>) -> Result<()> {
    let response = voter.call(Call::Write(Proposal::of(Caller::Server, ops).encode()))?;
    let refusal = response.answers.into_iter().find_map(|answer| answer.error);
    match response.error.or(refusal) {
        Some(error) => bail!("cannot fill the cluster: {error}"),
        None => Ok(()),
    }
}

/// Gives each user a role of its own name, which may read and write the fleet's prefixes.
fn enable_auth(users: &[String]) -> Vec<AuthOp> {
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
    ops.push(AuthOp::Enable(rand::random::<[u8; 32]>().to_vec().into()));
    ops
}

fn limits(users: &[String]) -> LimitList {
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
