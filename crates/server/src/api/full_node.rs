//! The calls that need every key or lease, the log or the members. A backend that lacks those relays
//! them whole, so the handlers that are named here may use the node itself.

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt};
use prost::Message;
use tidewater_host::uptime;
use tidewater_state::State;
use tidewater_wire::{
    Code, LeaseId, Method, Revision, Status, electionpb, errors, lockpb,
    operatorpb::{LimitListResponse, SpaceResponse},
    pb,
};

use super::{
    CANCELLED, OVERDUE, cluster, election, lease, maintenance, operator, pushes, queue, sharing,
};
use crate::{
    API_VERSION,
    backend::{Relay, Whole},
    call::{Answer, Call, FullCall, Outbound},
};

pub(super) async fn answer(call: &Call, request: Bytes) -> Result<Answer, Status> {
    let call = &match call.backend().whole() {
        Whole::Here(node) => FullCall::new(call, node),
        Whole::Elsewhere(relay) if call.method == Method::Status => return status(call, relay),
        Whole::Elsewhere(relay) => {
            call.require_timely()?;
            let mut replies = relay.relay(call.method, call.caller()?, request);
            let reply = async { replies.next().await.unwrap_or(Err(errors::TIMED_OUT)) };
            return as_own(call, call.proposing(reply).await?);
        }
    };
    match call.method {
        Method::LeaseTimeToLive => lease::time_to_live(call, Message::decode(request)?).await,
        Method::LeaseLeases => lease::list(call, Message::decode(request)?).await,
        Method::Unlock => queue::unlock(call, Message::decode(request)?).await,
        Method::Leader => election::leader(call, Message::decode(request)?).await,
        Method::Resign => election::resign(call, Message::decode(request)?).await,
        _ => Box::pin(answer_operator(call, request)).await,
    }
}

/// Operators' tools ask each node these, and check who has answered.
fn as_own(call: &Call, reply: Bytes) -> Result<Answer, Status> {
    let own = |header: Option<pb::ResponseHeader>| call.header(Revision(header?.revision));
    Ok(match call.method {
        Method::LimitList => {
            let LimitListResponse { header, limits } = Message::decode(reply)?;
            let limits = call.server().tenants.complete(call.backend(), limits);
            let header = own(header);
            LimitListResponse { header, limits }.into()
        }
        Method::Space => {
            let space = SpaceResponse::decode(reply)?;
            let header = own(space.header);
            SpaceResponse { header, ..space }.into()
        }
        _ => Answer::encoded(reply),
    })
}

fn status(call: &Call, relay: &dyn Relay) -> Result<Answer, Status> {
    call.backend().auth().require_user(&call.caller()?)?;
    let (server, mut status) = (call.server(), relay.status());
    (status.version, status.storage_version) = (API_VERSION.into(), API_VERSION.into());
    status.errors.extend(maintenance::stop_problem(server));
    let node = status.node.get_or_insert_default();
    node.connections = server.connection_limit.taken() as u64;
    node.watches = server.load.sum(|shard| &shard.watches);
    node.lagging_watches = server.metrics.lagging_watches.get() as u64;
    Ok(status.into())
}

async fn answer_operator(call: &FullCall<'_>, request: Bytes) -> Result<Answer, Status> {
    match call.method {
        Method::MemberList => cluster::list(call, Message::decode(request)?).await,
        Method::MemberAdd => cluster::add(call, Message::decode(request)?).await,
        Method::MemberRemove => cluster::remove(call, Message::decode(request)?).await,
        Method::MemberUpdate => cluster::update(call, Message::decode(request)?).await,
        Method::MemberPromote => cluster::promote(call, Message::decode(request)?).await,
        Method::Push => pushes::push(call, Message::decode(request)?).await,
        Method::PushLog => pushes::log(call, Message::decode(request)?).await,
        Method::Status => maintenance::status(call).await,
        Method::Defragment => maintenance::defragment(call).await,
        Method::Hash => maintenance::hash(call).await,
        Method::HashKV => maintenance::hash_kv(call, Message::decode(request)?).await,
        Method::MoveLeader => maintenance::move_leader(call, Message::decode(request)?).await,
        Method::Downgrade => maintenance::downgrade(call, Message::decode(request)?).await,
        _ => operator::answer_from_node(call, request).await,
    }
}

/// The same for calls that may last.
pub(super) async fn answer_at_length(
    call: &Call,
    request: Bytes,
    outbound: &Outbound,
) -> Result<(), Status> {
    let call = &match call.backend().whole() {
        Whole::Here(node) => FullCall::new(call, node),
        Whole::Elsewhere(relay) => return relay_at_length(call, relay, request, outbound).await,
    };
    match call.method {
        Method::Lock => queue::lock(call, Message::decode(request)?, outbound).await,
        Method::Campaign => election::campaign(call, Message::decode(request)?, outbound).await,
        Method::Observe => election::observe(call, Message::decode(request)?, outbound).await,
        Method::Turn => sharing::turn(call, Message::decode(request)?, outbound).await,
        Method::Assign => sharing::assign(call, Message::decode(request)?, outbound).await,
        Method::Snapshot => maintenance::snapshot(call, outbound).await,
        other => Err(Status::new(Code::Unimplemented, other.path())),
    }
}

async fn relay_at_length(
    call: &Call,
    relay: &dyn Relay,
    request: Bytes,
    outbound: &Outbound,
) -> Result<(), Status> {
    call.require_timely()?;
    if matches!(call.method, Method::Lock | Method::Campaign) {
        return relay_candidate(call, relay, request, outbound).await;
    }
    let mut replies = relay.relay(call.method, call.caller()?, request);
    while let Some(reply) = replies.next().await.transpose()? {
        // Only this front end knows whether its client needs authentication to be on.
        call.caller()?;
        outbound.send(Answer::encoded(reply)).await?;
    }
    Ok(())
}

async fn relay_candidate(
    call: &Call,
    relay: &dyn Relay,
    request: Bytes,
    outbound: &Outbound,
) -> Result<(), Status> {
    let lease = LeaseId(match call.method {
        Method::Lock => lockpb::LockRequest::decode(request.clone())?.lease,
        _ => electionpb::CampaignRequest::decode(request.clone())?.lease,
    });
    let names_lease = lease.0 != 0;
    let grant = (relay.contend(call.method, call.caller()?, request, names_lease)).await?;
    let len = grant.reply.len();
    match names_lease {
        true => {
            call.proposing(clear_grant(call, lease, len, outbound))
                .await?
        }
        false => outbound.clear(len).await,
    }
    call.caller()?;
    if call.is_overdue() {
        return Err(OVERDUE);
    }
    if call.connection.has_hung_up() || outbound.closed().now_or_never().is_some() {
        return Err(CANCELLED);
    }
    (grant.keep)();
    outbound.send(Answer::encoded(grant.reply)).await
}

/// A grant may have waited on the link, or may wait for its client. This returns when it can leave at
/// once, and its lease is sure not to have run out.
async fn clear_grant(
    call: &Call,
    lease: LeaseId,
    len: usize,
    outbound: &Outbound,
) -> Result<(), Status> {
    let (backend, rounds) = (call.backend(), &call.shard().rounds);
    loop {
        outbound.clear(len).await;
        let currency = rounds.currency();
        // The lock is held, so no failure may pass for a refusal.
        let terms = (backend.lease_terms(&[lease]).await).map_err(|_| errors::TIMED_OUT)?;
        let term = (terms.first().copied().flatten()).ok_or(errors::SESSION_EXPIRED)?;
        let left = (term.deadline).saturating_sub(backend.read(State::lease_clock).await);
        if currency.lasts_until(left) <= uptime() {
            (rounds.read_lease_clock().await).map_err(|_| errors::TIMED_OUT)?;
        } else if outbound.is_clear(len) {
            return Ok(());
        }
    }
}
