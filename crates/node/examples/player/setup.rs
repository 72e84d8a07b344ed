//! Fills a new cluster with its data, users and limits.

use anyhow::{Result, bail};
use tidewater_state::{AuthOp, Caller, Op, Proposal};

use crate::{
    cluster::VoterProcess,
    protocol::Call,
    tenants::{self, enable_auth, limits},
    workload::Workload,
};

const BATCH_BYTES: u64 = 1 << 20;

pub fn prepare(voter: &mut VoterProcess, workload: &mut Workload) -> Result<()> {
    let options = workload.options.clone();
    let users = if options.auth {
        tenants::users()
    } else {
        Vec::new()
    };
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
        crate::interrupts::ensure_not_interrupted()?;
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
