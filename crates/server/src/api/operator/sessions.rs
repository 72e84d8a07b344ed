//! The call that says which sessions this node has heard from, for `tidewater fleet`.

use std::sync::Arc;

use tidewater_state::{Auth, Caller};
use tidewater_wire::{
    LeaseId, Status,
    operatorpb::{Session, SessionsResponse},
};
use tokio::sync::Semaphore;

use crate::{
    call::{Answer, Call},
    front::{clients::ask_all, connection::lease_holders::Holder},
};

/// Only front ends know this role. To the state it is a role like any other.
const MONITOR_ROLE: &str = "tidewater:monitor";

/// Each listing holds 32 bytes for every lease, so further ones wait.
static LISTINGS: Semaphore = Semaphore::const_new(2);

pub(super) async fn list(call: &Call) -> Result<Answer, Status> {
    call.read(true, |state, caller| may_monitor(state.auth(), caller))
        .await?;
    let _turn = LISTINGS.acquire().await;
    let backend = Arc::clone(&call.server().backend);
    let shards = ask_all(move |clients| {
        let backend = Arc::clone(&backend);
        async move {
            let mut sessions = Vec::new();
            let visit = |lease, holder: &Holder| sessions.push(session(lease, holder));
            let is_whole = clients.leases.sweep(&*backend, visit).await.is_ok();
            (sessions, !is_whole || clients.leases.is_full())
        }
    });
    let mut response = SessionsResponse {
        header: call.current_header(),
        ..Default::default()
    };
    for (mut sessions, is_partial) in shards.await? {
        response.sessions.append(&mut sessions);
        response.is_partial |= is_partial;
    }
    Ok(response.into())
}

fn may_monitor(auth: &Auth, caller: &Caller) -> Result<(), Status> {
    if auth
        .roles_of(caller)?
        .iter()
        .any(|role| role == MONITOR_ROLE)
    {
        return Ok(());
    }
    auth.require_root(caller)
}

fn session(lease: LeaseId, Holder { client, seen, ttl }: &Holder) -> Session {
    Session {
        lease: lease.0,
        ttl: *ttl,
        idle_ms: seen.elapsed().as_millis() as u64,
        has_hung_up: !(client.is_connected.get()
            || client.uses_gateway.get()
            || client.was_moved.get()),
    }
}
