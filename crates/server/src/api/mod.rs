//! The handlers of etcd's API, and what every call goes through on its way to one.

mod attach;
mod auth;
mod cluster;
mod decoding;
mod election;
mod events;
mod full_node;
mod health;
mod kv;
mod lapsed;
mod lease;
mod maintenance;
mod operator;
mod pushes;
mod queue;
mod range_stream;
mod renewing;
mod sharing;
mod watch;
mod watch_rights;

use std::{
    borrow::Borrow,
    pin::pin,
    rc::Rc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{LocalBoxFuture, OptionFuture},
};
use prost::Message;
use tidewater_flow::{
    long_work::reply_weight,
    memory::{Held, Use},
    placement::Stance,
};
use tidewater_wire::{Code, Method, MethodKind, Status, errors};
use tokio::time::sleep_until;

use crate::{
    auth::stale_read_age,
    call::{Answer, Call, Inbound, OVERDUE, Outbound, Received, audit_trail},
    front::{
        connection::refusal,
        shard::{BRIEF_CATCH_UP, Service},
    },
};

/// How long a call waits for a node that is catching up, before its client is sent elsewhere.
const CATCH_UP_PATIENCE: Duration = Duration::from_millis(400);
/// Calls wait for a node that is starting until it is this old, since not every client retries.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// More than a transaction takes that has 128 items in each of its lists.
const USUAL_LIST_BYTES: usize = 64 << 10;

const CANCELLED: Status = Status::constant(Code::Cancelled, "context canceled");
/// Not "no leader", which would end a Go client's watches for good.
const NOT_CURRENT: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has lost touch with the cluster",
);

/// Runs a call to its end.
pub(crate) fn run(call: Call, inbound: Inbound, outbound: Outbound) -> LocalBoxFuture<'static, ()> {
    // Each kind of call has a future of its own type, so that the common, short ones stay small.
    match lasts(call.method) {
        true => Box::pin(serve(call, inbound, Rc::new(outbound), lasting)),
        false => Box::pin(serve(call, inbound, outbound, unary)),
    }
}

/// Whether the call may stay open for as long as its client likes.
fn lasts(method: Method) -> bool {
    method.kind() != MethodKind::Unary || method.waits_in_line()
}

/// Whether the call describes this node alone, and so is answered whatever state it is in.
fn is_local(method: Method) -> bool {
    matches!(
        method,
        Method::Status | Method::HealthCheck | Method::HealthWatch
    )
}

async fn serve<O: Borrow<Outbound>>(
    call: Call,
    inbound: Inbound,
    outbound: O,
    handler: impl AsyncFnOnce(&Call, Inbound, &O) -> Result<(), Status>,
) {
    let (calls, started) = (&call.shard().load().calls, Instant::now());
    let intake = &call.connection.intake;
    calls.started(call.method);
    let outcome = tokio::select! {
        biased;
        outcome = async {
            intake.wait(pin!(admit(&call))).await?;
            handler(&call, inbound, &outbound).await
        } => outcome.map_err(|status| call.final_status(status)),
        // Nobody is left to tell.
        () = outbound.borrow().closed() => Err(CANCELLED),
        Some(()) = OptionFuture::from(call.deadline.map(sleep_until)) => Err(call.final_status(OVERDUE)),
    };
    call.end_claim();
    let outcome = outcome.map_err(|status| never_timing_out_a_login(call.method, status));
    audit_trail::end_call(&call, outcome.as_ref().err());
    let status = match outcome {
        Ok(()) => Status::OK,
        Err(status) if let Some(hint) = hint_to_move(&call, &status) => Status {
            retry_after: Some(hint),
            ..status
        },
        Err(status) if status.is(&errors::REFUSED) => Status {
            is_limited: status.is_limited,
            ..Box::pin(refusal::refuse(&call.connection, status.retry_after)).await
        },
        Err(status) => status,
    };
    if !matches!(status.code, Code::Ok | Code::Cancelled) {
        call.connection.usage.count(|it| it.failures += 1);
    }
    if call.method == Method::RangeStream
        && call.client.needs_refused_stream
        && status.code == Code::Unavailable
        && !status.is(&errors::NO_LEADER)
    {
        outbound.borrow().refuse_stream();
    }
    if outbound.borrow().is_mid_message() && status.code == Code::Unavailable {
        call.connection.log_cut_reply(&status.message);
    }
    outbound.borrow().finish(&status);
    calls.handled(call.method, status.code, started.elapsed());
}

/// etcd's Go client logs in before it reopens a watch, and ends the watch for good if that times out.
/// A login changes nothing, so it is refused instead, which that client repeats on its next node.
fn never_timing_out_a_login(method: Method, status: Status) -> Status {
    match method == Method::Authenticate && status.is(&errors::TIMED_OUT) {
        true => errors::REFUSED,
        false => status,
    }
}

/// The retry hint for a call that failed without effect, if its client had better try another node now.
fn hint_to_move(call: &Call, status: &Status) -> Option<Duration> {
    let is_refusal = status.is(&errors::REFUSED) && !status.is_limited;
    if !is_refusal && !status.is(&errors::NO_LEADER) {
        return None;
    }
    let renews = matches!(call.method, Method::LeaseKeepAlive | Method::Attach);
    // The usual hold and hint take up to 2.5 s, so a few nodes that are behind would use up a session's TTL.
    let is_session_at_stake = renews && is_refusal && call.shard().is_behind();
    if call.shard().plan.get().stance == Stance::Behind && !is_session_at_stake {
        return None;
    }
    let hint = call.connection.hint_to_move()?;
    call.shard().load().refusals.add(is_refusal.into());
    // Released clients take any longer hint for overload, and would then stay past a session's end.
    Some(if is_refusal { hint } else { Duration::ZERO })
}

/// Whether a node in trouble turns the call away. An operator's calls are meant for the node that gets them.
fn suits_any_node(method: Method) -> bool {
    use Method::*;
    matches!(
        method,
        Range
            | RangeStream
            | Put
            | DeleteRange
            | Txn
            | LeaseGrant
            | LeaseKeepAlive
            | Watch
            | Lock
            | Campaign
            | Turn
            | Assign
            | Attach
            | Authenticate
    )
}

async fn admit(call: &Call) -> Result<(), Status> {
    let shard = call.shard();
    match call.method {
        Method::HealthCheck => call.connection.start.note_health_check(),
        Method::HealthWatch => call.connection.start.note_health_watch(),
        _ => {}
    }
    if matches!(call.method, Method::LeaseGrant | Method::LeaseKeepAlive) {
        call.connection.intake.note_session();
    }
    if is_local(call.method) {
        return Ok(());
    }
    if shard.is_starting() {
        let started = shard.service_becomes(|service| service != Service::NotCurrent);
        let patience = START_PATIENCE.saturating_sub(shard.service_age());
        let _ = Box::pin(tokio::time::timeout(patience, started)).await;
    }
    let is_cut_off = call.connection.is_cut_off();
    if is_cut_off && call.follows_login() {
        call.connection.leave_rotation();
    }
    // A stream outlasts an election, and so does one that is reopened during it.
    let is_electing = shard.service() == Service::Open && !is_cut_off;
    if lacks_required_leader(call) && !(is_electing && call.method.kind() != MethodKind::Unary) {
        return Err(errors::NO_LEADER);
    }
    let start = &call.connection.start;
    match call.method {
        // Its handler refuses it unless it is serializable, and that must not wait in line.
        method if is_cut_off && kv::may_be_serializable(method) => {}
        method if is_cut_off && suits_any_node(method) => return Err(errors::REFUSED),
        Method::LeaseKeepAlive => start.note_renewal(),
        // Such a client may have to log in first. Passwords have a queue of their own.
        Method::Authenticate => {}
        // Its handler admits each request but a renewal.
        Method::Attach => {}
        method if suits_any_node(method) && call.connection.turns_away() => {
            return Err(errors::REFUSED);
        }
        _ if start.admits_call() => {}
        method
            if suits_any_node(method)
                && method.kind() == MethodKind::Unary
                && start.shows_a_start_elsewhere(method == Method::LeaseGrant)
                && call.connection.sends_back() =>
        {
            return Err(errors::REFUSED);
        }
        _ => Box::pin(wait_for_admission(call, call.method == Method::LeaseGrant)).await?,
    }
    if shard.service() == Service::NotCurrent && !is_cut_off && shard.service_age() < BRIEF_CATCH_UP
    {
        let settled = shard.service_becomes(|service| service != Service::NotCurrent);
        let _ = Box::pin(tokio::time::timeout(CATCH_UP_PATIENCE, settled)).await;
    }
    match shard.service() {
        Service::Open => call.catch_up_with_token().await,
        Service::NotCurrent if may_read_stale(call) => Ok(()),
        Service::NotCurrent | Service::Stopping => Err(errors::REFUSED),
    }
}

/// Whether the node is cut off, and the call may turn out to be a serializable read.
fn may_read_stale(call: &Call) -> bool {
    kv::may_be_serializable(call.method) && stale_read_age(call.backend()).is_some()
}

async fn wait_for_admission(call: &Call, asks_for_lease: bool) -> Result<(), Status> {
    let connection = &call.connection;
    tokio::select! {
        biased;
        () = connection.start.turn_for_call(asks_for_lease) => Ok(()),
        () = connection.departure.calls_ended.notified() => Err(errors::REFUSED),
        () = connection.turned_from_line(), if suits_any_node(call.method) => Err(errors::REFUSED),
    }
}

/// Go's client takes "no leader" as final, so a node that is merely behind must not say it. Nor
/// must a shard whose copy of the node's health is.
fn lacks_required_leader(call: &Call) -> bool {
    call.require_leader
        && call.shard().health().leader.is_none()
        && call.backend().health().borrow().leader.is_none()
}

async fn unary(call: &Call, mut inbound: Inbound, outbound: &Outbound) -> Result<(), Status> {
    let _in_progress = call.connection.start.count_unary_call();
    let intake = &call.connection.intake;
    let Received { message, mut grant } = intake.wait(pin!(inbound.only())).await?;
    drop(inbound);
    // A client that is not reading its replies gets no more work done.
    if !outbound.has_room() {
        grant = None;
        let _waiting = set_aside(call, &message)?;
        intake.wait(pin!(outbound.room().map(Ok))).await?;
    }
    let ungranted = grant.as_ref().map_or(message.len(), |_| 0);
    let admitted =
        (intake.admit(ungranted + room_to_decode(call, &message)?)).ok_or(errors::REFUSED)?;
    call.trail.note_request(&message);
    let answer = tokio::select! {
        biased;
        answer = answer(call, message, outbound) => answer?,
        () = call.connection.departure.calls_ended.notified(), if suits_any_node(call.method) => {
            return Err(errors::REFUSED);
        }
    };
    audit_trail::end_call(call, None);
    drop((admitted, grant));
    // What a write did is told even without room, unless the client also chose what to read.
    let _memory = match call.has_proposed() && call.method != Method::Txn {
        true => (call.connection.memory).hold(Use::Replies, answer.held_bytes()),
        false => refusal::reply_permit(&call.connection, answer.len(), answer.held_bytes())?,
    };
    let mut review = call.reviewer();
    let is_list = kv::may_be_serializable(call.method) && !call.has_proposed();
    let Some(weight) = reply_weight(answer.len()).filter(|_| is_list) else {
        return outbound.send_reviewed(answer, |rest| review(&[rest])).await;
    };
    Box::pin(async {
        let turn = call
            .turn_on_link(weight, || review(&[answer.body()]))
            .await?;
        turn.send(
            outbound,
            outbound.send_reviewed(answer, |rest| review(&[rest])),
        )
        .await
    })
    .await
}

/// What `request` will take beside its own bytes. It is refused if that is much, and there is no room.
fn room_to_decode(call: &Call, request: &[u8]) -> Result<usize, Status> {
    let (memory, limits) = (&call.connection.memory, &call.server().config.limits);
    let bytes = decoding::list_bytes(call.method, request, limits.requests.max_request_bytes)?;
    let has_room = bytes <= USUAL_LIST_BYTES
        || (memory.has_room(Use::Calls, bytes) && memory.node_has_room(Use::Calls, bytes));
    has_room.then_some(bytes).ok_or(errors::REFUSED)
}

/// Counts a request that may wait for a long time, and so must not keep a grant from others.
fn set_aside(call: &Call, request: &Bytes) -> Result<Held, Status> {
    let held = call
        .connection
        .memory
        .try_hold(Use::Arriving, request.len());
    held.ok_or(errors::REFUSED)
}

async fn answer(call: &Call, request: Bytes, outbound: &Outbound) -> Result<Answer, Status> {
    match call.method {
        Method::Range => kv::range(call, Message::decode(request)?, outbound).await,
        Method::Put => kv::put(call, Message::decode(request)?).await,
        _ => Box::pin(answer_rarer(call, request, outbound)).await,
    }
}

async fn answer_rarer(call: &Call, request: Bytes, outbound: &Outbound) -> Result<Answer, Status> {
    match call.method {
        Method::DeleteRange => kv::delete_range(call, Message::decode(request)?).await,
        Method::Txn => kv::txn(call, Message::decode(request)?, outbound).await,
        Method::Compact => kv::compact(call, Message::decode(request)?).await,
        Method::LeaseGrant => lease::grant(call, Message::decode(request)?, outbound).await,
        Method::LeaseRevoke => lease::revoke(call, Message::decode(request)?).await,
        Method::Proclaim => election::proclaim(call, Message::decode(request)?).await,
        Method::HealthCheck => health::check(call, &Message::decode(request)?),
        _ => Box::pin(answer_rarest(call, request)).await,
    }
}

async fn answer_rarest(call: &Call, request: Bytes) -> Result<Answer, Status> {
    match call.method {
        Method::Alarm => maintenance::alarm(call, Message::decode(request)?).await,
        own if operator::is_for_front_end(own) => operator::answer(call, request).await,
        login if login.service() == Method::Authenticate.service() => {
            auth::answer(call, request).await
        }
        _ => full_node::answer(call, request).await,
    }
}

/// A node that cannot stay current never goes quiet: it ends these calls, so that clients move.
async fn lasting(call: &Call, inbound: Inbound, outbound: &Rc<Outbound>) -> Result<(), Status> {
    let counted = match call.method {
        Method::LeaseKeepAlive | Method::Attach => call.connection.count_stream_of_renewals(),
        _ => call.connection.count_lasting_call(),
    };
    let _counted = counted.ok_or(errors::REFUSED)?;
    let interrupted = call.shard().service_becomes(|service| match service {
        Service::Open => false,
        Service::NotCurrent => !is_local(call.method) && !may_read_stale(call),
        Service::Stopping => true,
    });
    let departure = &call.connection.departure;
    let ended = async {
        tokio::select! {
            biased;
            () = departure.watches_ended.notified(), if matches!(call.method, Method::Watch | Method::Attach) => {}
            () = departure.renewals_ended.notified(), if matches!(call.method, Method::LeaseKeepAlive | Method::Attach) => {}
            else => std::future::pending().await,
        }
        may_reopen(call)
    };
    let handler = async {
        match call.method {
            Method::Watch => watch::watch(call, inbound, outbound).await,
            Method::LeaseKeepAlive => lease::keep_alive(call, inbound, outbound).await,
            Method::Attach => Box::pin(attach::attach(call, inbound, outbound)).await,
            _ => Box::pin(lasting_on_one_request(call, inbound, outbound)).await,
        }
    };
    tokio::select! {
        biased;
        service = interrupted => Err(match service {
            Service::Stopping => errors::STOPPED,
            // On a write, "no leader" would claim that nothing was proposed.
            _ if lacks_required_leader(call) && call.method.kind() != MethodKind::Unary => errors::NO_LEADER,
            _ => NOT_CURRENT,
        }),
        outcome = handler => outcome,
        true = ended => Err(errors::BADLY_LINKED),
    }
}

/// Whether a stream can be ended early without harm. Go's client would give it up for good if it came
/// back to "no leader", so that risk is taken only if another node is known to have one.
fn may_reopen(call: &Call) -> bool {
    !call.require_leader || call.shard().plan.get().others_serve
}

async fn lasting_on_one_request(
    call: &Call,
    mut inbound: Inbound,
    outbound: &Outbound,
) -> Result<(), Status> {
    let request = inbound.only().await?.message;
    let _held = set_aside(call, &request)?;
    call.trail.note_request(&request);
    tokio::select! {
        biased;
        outcome = answer_at_length(call, request, outbound) => outcome,
        never = inbound.discard() => match never {},
    }
}

async fn answer_at_length(call: &Call, request: Bytes, outbound: &Outbound) -> Result<(), Status> {
    match call.method {
        Method::RangeStream if call.backend().full_node().is_some() => {
            range_stream::range_stream(call, Message::decode(request)?, outbound).await
        }
        Method::RangeStream => {
            // As on a full node, a bad request comes before a bad token.
            range_stream::validate(&Message::decode(request.clone())?)?;
            full_node::answer_at_length(call, request, outbound).await
        }
        Method::HealthWatch => health::watch(call, Message::decode(request)?, outbound).await,
        _ => full_node::answer_at_length(call, request, outbound).await,
    }
}
