//! The KV service.

use std::sync::Arc;

use tidewater_state::{
    Body, Caller, Op, State, is_read_only, is_serializable, validate_range, validate_txn,
};
use tidewater_wire::{Method, Revision, Status, errors, pb};

use super::lapsed::require_no_candidate;
use crate::{
    backend::Read,
    call::{Answer, Call, Outbound},
    front::shard::Service,
};

/// A read-only transaction that compares more keys than this runs on a worker.
const QUICK_COMPARISON_KEYS: usize = 1024;

/// Whether a node that is cut off must see the request to know if it can answer.
pub(super) fn may_be_serializable(method: Method) -> bool {
    matches!(method, Method::Range | Method::RangeStream | Method::Txn)
}

/// On a node that is not current, or was paused, refuses the call or marks its replies as stale.
pub(super) fn allow_for_staleness(
    call: &Call,
    outbound: &Outbound,
    serializable: bool,
) -> Result<(), Status> {
    if call.shard().service() == Service::NotCurrent {
        let age = call.backend().staleness().filter(|_| serializable);
        outbound.mark_stale(age.ok_or(errors::REFUSED)?);
    } else if serializable && let Some(age) = call.backend().excess_staleness() {
        outbound.mark_stale(age);
    } else if !serializable && call.connection.is_cut_off() {
        return Err(errors::REFUSED);
    }
    Ok(())
}

pub(super) async fn range(
    call: &Call,
    request: pb::RangeRequest,
    outbound: &Outbound,
) -> Result<Answer, Status> {
    allow_for_staleness(call, outbound, request.serializable)?;
    validate_range(&request)?;
    if let Some(found) = call.read_elsewhere(Read::Range(&request)).await? {
        return Ok(answer(call, found));
    }
    let mut lapsed_token = None;
    let found = call.read_reply(request.serializable, |state, caller| {
        let reply = state.range_through(&call.server().lists, caller, &request)?;
        lapsed_token = state.lapsed_token(&request)?;
        Ok(reply)
    });
    let found = found.await?;
    if let Some(token) = lapsed_token {
        if let Some(found) = call.read_elsewhere(Read::Lapsed(&request)).await? {
            return Ok(answer(call, found));
        }
        let prefix = State::queue_of_read(&request);
        Box::pin(require_no_candidate(call, &prefix, token)).await?;
    }
    Ok(answer(call, found))
}

fn answer(call: &Call, (revision, body): (Revision, Body)) -> Answer {
    Answer::with_header(call.shard().header(revision), body)
}

pub(super) async fn put(call: &Call, request: pb::PutRequest) -> Result<Answer, Status> {
    call.commit(Op::Put(request)).await
}

pub(super) async fn delete_range(
    call: &Call,
    request: pb::DeleteRangeRequest,
) -> Result<Answer, Status> {
    call.commit(Op::DeleteRange(request)).await
}

pub(super) async fn txn(
    call: &Call,
    request: pb::TxnRequest,
    outbound: &Outbound,
) -> Result<Answer, Status> {
    let read_only = is_read_only(&request);
    let serializable = read_only && is_serializable(&request);
    allow_for_staleness(call, outbound, serializable)?;
    if !read_only {
        return call.commit(Op::Txn(request)).await;
    }
    validate_txn(&request, &call.server().config.limits.requests)?;
    if let Some(found) = call.read_elsewhere(Read::Txn(&request)).await? {
        return Ok(answer(call, found));
    }
    if call.backend().is_loading() {
        Box::pin(
            call.backend()
                .prefetch(|state| state.cold_for_txn(&request)),
        )
        .await?;
    }
    let slow = call.keys_compared(&request) > QUICK_COMPARISON_KEYS;
    let found = if slow {
        let server = Arc::clone(call.server());
        let read =
            move |state: &State, caller: &Caller| state.read_txn(&server.lists, caller, &request);
        Box::pin(call.read_reply_slowly(serializable, read)).await?
    } else {
        let lists = &call.server().lists;
        call.read_reply(serializable, |state, caller| {
            state.read_txn(lists, caller, &request)
        })
        .await?
    };
    Ok(answer(call, found))
}

pub(super) async fn compact(call: &Call, request: pb::CompactionRequest) -> Result<Answer, Status> {
    call.commit(Op::Compact(request)).await
}
