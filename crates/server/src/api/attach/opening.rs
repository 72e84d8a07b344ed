//! One `Open` of an Attach stream: its admission, its join and the start of its views.

use std::collections::BTreeSet;

use futures_util::future::{OptionFuture, try_join_all};
use tidewater_flow::memory::Held;
use tidewater_state::State;
use tidewater_watch::ViewSpec;
use tidewater_wire::{
    Code, KeyRange, Revision, Status,
    attach::{AttachResponse, Follow, MAX_VIEW_KEYS, MAX_VIEWS, Open},
    errors, pb,
};

use super::join;
use crate::{api::wait_for_admission, backend::Read, call::Call, watches::views::Viewer};

/// A longer range would take more than a view counts for.
const MAX_RANGE_BYTES: usize = 1024;

const LONG_RANGE: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: the bounds of a view's range may have 1024 bytes in all",
);

pub(super) async fn open(
    call: &Call,
    viewer: &Viewer,
    id: u64,
    open: Open,
    _held: Held,
) -> Result<(), Status> {
    let (connection, joins) = (&call.connection, open.join.is_some());
    open.drop.iter().for_each(|&it| viewer.drop_view(it));
    check_numbers(viewer.numbers(), &open.follow)?;
    if joins {
        connection.intake.note_session();
    }
    if !connection.start.admits_call() {
        if connection.turns_away() {
            return Err(errors::REFUSED);
        }
        wait_for_admission(call, joins).await?;
    }
    let in_progress = connection.start.count_unary_call();
    // A join's own write confirms the state, but comes too late to learn of a right.
    match joins {
        true => call.confirm_rules().await?,
        false => call.shard().confirm().await?,
    }
    call.caller_anew()?;

    let is_known = open.cluster_id == call.backend().cluster_id().0;
    let (mut specs, mut refused) = (Vec::with_capacity(open.follow.len()), Vec::new());
    for follow in open.follow {
        let range = KeyRange::new(follow.key, follow.range_end);
        if range.byte_len() > MAX_RANGE_BYTES {
            refused.push((follow.view, LONG_RANGE));
            continue;
        }
        match viewer.admit(&range) {
            Ok(permit) => specs.push(ViewSpec {
                number: follow.view,
                range,
                known: Revision(if is_known { follow.known } else { 0 }),
                is_patient: follow.patient,
                guard: permit.map(|it| Box::new(it) as _),
            }),
            Err(status) if joins => return Err(status),
            Err(status) => refused.push((follow.view, status)),
        }
    }
    if call.backend().full_node().is_none() {
        try_join_all(specs.iter_mut().map(|spec| fetch(call, spec))).await?;
    }
    if call.backend().is_loading() {
        call.backend().prefetch(|state| cold(state, &specs)).await?;
    }

    let mut answer = AttachResponse {
        answers: id,
        ..AttachResponse::default()
    };
    if let Some(request) = open.join {
        let (ttl, joined) = join::join(call, request).await?;
        (answer.ttl, answer.joined) = (ttl, Some(joined));
    }
    let has_views = !specs.is_empty();
    viewer.begin(specs, refused, answer).await;
    call.forget_proposals();
    drop(in_progress);
    if joins || has_views {
        // The node knows that this start is over, and need not wait for the client to be quiet.
        viewer.taken().await;
        connection.start.end();
    }
    Ok(())
}

fn check_numbers(running: Vec<u32>, new: &[Follow]) -> Result<(), Status> {
    let invalid = |message: String| Err(Status::new(Code::InvalidArgument, message));
    if running.len() + new.len() > MAX_VIEWS {
        return invalid(format!("tidewater: a stream may have {MAX_VIEWS} views"));
    }
    let mut numbers = BTreeSet::from_iter(running);
    match new.iter().find(|follow| !numbers.insert(follow.view)) {
        Some(follow) => invalid(format!("tidewater: view {} is in use", follow.view)),
        None => Ok(()),
    }
}

/// Has a partial backend follow the range for as long as the view runs, and hold its keys now, as
/// for a read. If it will not hold them, the view ends as it begins.
async fn fetch(call: &Call, spec: &mut ViewSpec) -> Result<(), Status> {
    let (key, range_end) = spec.range.clone().into_wire();
    let list = pb::RangeRequest {
        key,
        range_end,
        keys_only: true,
        ..Default::default()
    };
    let following = OptionFuture::from(call.backend().follow(&spec.range));
    let (following, _) = tokio::join!(following, call.read_elsewhere(Read::Range(&list)));
    spec.guard = Some(Box::new((spec.guard.take(), following.transpose()?)));
    Ok(())
}

/// The views' records whose values are still on disk. Past the first so many, a view ends instead.
fn cold(state: &State, specs: &[ViewSpec]) -> Vec<tidewater_state::Record> {
    let small = (specs.iter()).filter(|spec| state.count(&spec.range) <= MAX_VIEW_KEYS);
    let records = small.flat_map(|spec| state.records(&spec.range));
    let cold = records.take(4 * MAX_VIEW_KEYS).filter(|it| it.is_cold());
    cold.cloned().collect()
}
