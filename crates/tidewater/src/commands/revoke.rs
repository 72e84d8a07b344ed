//! `revoke`: ends a session. A command that exits in an outage leaves one behind to do so later.
//!
//! Leases do not age during an outage. Left alone, the lock of a holder that gave up in one would
//! stay taken for a TTL after the cluster's return.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{ExitCode, Stdio},
};

use tidewater_client::{
    Error, LeaseId, Session, SessionState,
    wire::{Method, errors, pb},
};

use super::parse_lease;
use crate::{connect::ConnectArgs, job::this_program};

/// After an outage of this many TTLs, one more adds little.
const PATIENCE_IN_TTLS: u32 = 20;

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// In hex, as `locks` prints it
    #[arg(value_parser = parse_lease)]
    lease: LeaseId,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: RevokeArgs) -> anyhow::Result<ExitCode> {
    let request = pb::LeaseRevokeRequest { id: args.lease.0 };
    let client = args.connect.client()?;
    let reply: Result<pb::LeaseRevokeResponse, _> =
        client.write_repeatably(Method::LeaseRevoke, &request).await;
    match reply {
        // An attempt that went unanswered has ended it, or it is gone anyway.
        Err(Error::OutcomeUnknown(last)) if last.is(&errors::LEASE_NOT_FOUND) => {}
        reply => _ = reply?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Leaves a process behind that keeps trying. Call it only once the session's work has stopped.
fn in_background(session: &Session, connect: &ConnectArgs) -> io::Result<()> {
    let patience = session.ttl() * PATIENCE_IN_TTLS;
    this_program()
        .args(["revoke", &session.id().to_string()])
        .arg(format!("--timeout={}", patience.as_secs()))
        .envs(connect.variables()?)
        .current_dir("/")
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .map(drop)
}

/// Ends a command's own session, in the background if the cluster is out of reach.
pub async fn close(session: &Session, connect: &ConnectArgs) {
    // A session in doubt has just shown that the cluster is out of reach.
    let is_closed = match session.state() {
        SessionState::Alive => session.close().await.is_ok(),
        SessionState::InDoubt => false,
        SessionState::Lost => true,
    };
    if !is_closed && let Err(error) = in_background(session, connect) {
        eprintln!("warning: the session is left to expire: {error}");
    }
}
