//! The KV service.

use std::sync::Arc;

use futures_util::future::OptionFuture;
use tidewater_flow::{long_work::reply_weight, starts::shedding::Trouble};
use tidewater_state::{
    Body, Caller, Op, State, is_read_only, is_serializable, validate_range, validate_txn,
};
use tidewater_wire::{
    Code, Method, Revision, Status, errors,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
    },
};

use super::lapsed::require_no_candidate;
use crate::{
    backend::Read,
    call::{Answer, Call, Outbound},
    front::{connection::refusal, shard::Service},
};

/// A chunk ends with the record that passes this, and should stay under 1 MiB. For anything longer
/// Go's client takes whichever large buffer it used last, however vast, and clears all of it.
const STREAM_CHUNK_BYTES: usize = 896 << 10;
/// A read-only transaction that compares more keys than this runs on a worker.
const QUICK_COMPARISON_KEYS: usize = 1024;
/// `RangeStreamResponse.range_response`.
const RANGE_RESPONSE: u32 = 1;

const UNSTREAMABLE_ORDER: Status = Status::constant(
    Code::Unimplemented,
    "RangeStream does not support custom sort orders",
);
const UNSTREAMABLE_FILTER: Status = Status::constant(
    Code::Unimplemented,
    "RangeStream does not support revision filters",
);

/// Whether a node that is cut off must see the request to know if it can answer.
pub(super) fn may_be_serializable(method: Method) -> bool {
    matches!(method, Method::Range | Method::RangeStream | Method::Txn)
}

/// On a node that is not current, or was paused, refuses the call or marks its replies as stale.
fn allow_for_staleness(call: &Call, outbound: &Outbound, serializable: bool) -> Result<(), Status> {
    if call.shard().service() == Service::NotCurrent {
        let age = call.backend().staleness().filter(|_| serializable);
        outbound.mark_stale(age.ok_or(errors::REFUSED)?);
    } else if serializable && let Some(age) = call.backend().excess_staleness() {
        outbound.mark_stale(age);
    } else if !serializable && call.connection.trouble() == Some(Trouble::CutOff) {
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
        let prefix = State::queue_of_read(&request);
        Box::pin(require_no_candidate(call, &prefix, token)).await?;
    }
    Ok(answer(call, found))
}

fn answer(call: &Call, (revision, body): (Revision, Body)) -> Answer {
    Answer::with_header(call.shard().header(revision), body)
}

pub(super) async fn range_stream(
    call: &Call,
    request: pb::RangeRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    allow_for_staleness(call, outbound, request.serializable)?;
    validate_range(&request)?;
    match (request.sort_order(), request.sort_target()) {
        (SortOrder::None, _) | (SortOrder::Ascend, SortTarget::Key) => {}
        _ => return Err(UNSTREAMABLE_ORDER),
    }
    let filters = [
        request.min_create_revision,
        request.max_create_revision,
        request.min_mod_revision,
        request.max_mod_revision,
    ];
    if filters != [0; 4] {
        return Err(UNSTREAMABLE_FILTER);
    }
    let read = |state: &State, caller: &Caller| state.range(caller, &request);
    let (revision, mut body) = call.read_reply(request.serializable, read).await?;
    let header = call.shard().header(revision);
    let _memory = refusal::reply_permit(&call.connection, body.len(), body.held_bytes())?;
    let mut review = call.reviewer();
    let turn = reply_weight(body.len()).map(|it| call.turn_on_link(it, || review(&[&body])));
    let turn = OptionFuture::from(turn).await.transpose()?;
    let sending = async {
        while let Some(chunk) = body.split_records(STREAM_CHUNK_BYTES) {
            let chunk = Answer::without_header(chunk).nested_in(RANGE_RESPONSE);
            (outbound.send_reviewed(chunk, |rest| review(&[rest, &body]))).await?;
        }
        let last = Answer::with_header(header, body).nested_in(RANGE_RESPONSE);
        outbound.send_reviewed(last, |rest| review(&[rest])).await
    };
    match turn {
        Some(turn) => turn.send(outbound, sending).await,
        None => sending.await,
    }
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
