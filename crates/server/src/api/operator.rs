//! The Operator service: Tidewater's own calls, which etcd does not have.

mod limits;

mod chronicle;

mod clients;
mod moving;
mod read_log;
mod read_only;
mod sessions;

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use prost::Message;
use tidewater_state::State;
use tidewater_wire::{
    Code, Method, Revision, Status,
    operatorpb::{LocksRequest, LocksResponse, SpaceRequest, SpaceResponse},
};

use crate::call::{Answer, Call, FullCall};

const MAX_PARTS: u32 = 10_000;
const MAX_QUEUES: u32 = 10_000;
const MAX_WAITERS: u32 = 1000;

/// Whether [`answer`] has the call, which then needs no full node.
pub(super) fn is_for_front_end(method: Method) -> bool {
    use Method::*;
    matches!(
        method,
        Clients | LeaseHolders | Sessions | Habits | Kick | LimitSet | LimitRemove
    )
}

pub(super) async fn answer(call: &Call, request: Bytes) -> Result<Answer, Status> {
    match call.method {
        Method::Clients => clients::list(call, Message::decode(request)?).await,
        Method::LeaseHolders => clients::holders(call, Message::decode(request)?).await,
        Method::Sessions => sessions::list(call).await,
        Method::Habits => clients::habits(call).await,
        Method::Kick => clients::kick(call, Message::decode(request)?).await,
        Method::LimitSet | Method::LimitRemove => {
            limits::change(call, Message::decode(request)?).await
        }
        other => Err(Status::new(Code::Unimplemented, other.path())),
    }
}

pub(super) async fn answer_from_node(
    call: &FullCall<'_>,
    request: Bytes,
) -> Result<Answer, Status> {
    match call.method {
        Method::Locks => locks(call, Message::decode(request)?).await,
        Method::Space => space(call, Message::decode(request)?).await,
        Method::LimitList => limits::list(call).await,
        Method::FindTime => chronicle::find_time(call, Message::decode(request)?).await,
        Method::DateRevisions => chronicle::date_revisions(call, Message::decode(request)?).await,
        Method::ReadLog => read_log::read(call, Message::decode(request)?).await,
        Method::ReadOnlySet => read_only::set(call, Message::decode(request)?).await,
        Method::MoveGet => moving::get(call, Message::decode(request)?).await,
        Method::MoveStep | Method::MoveCopy => moving::step(call, Message::decode(request)?).await,
        Method::ReadOnlyGet => read_only::get(call).await,
        other => Err(Status::new(Code::Unimplemented, other.path())),
    }
}

async fn space(call: &Call, request: SpaceRequest) -> Result<Answer, Status> {
    let found = call.read_slowly(true, move |state, caller| {
        state.auth().require_root(caller)?;
        let limit = request.limit.min(MAX_PARTS) as usize;
        Ok((state.revision(), state.space(&request.prefix, limit)))
    });
    let (revision, (parts, total)) = found.await?;
    let response = SpaceResponse {
        header: call.header(revision),
        parts,
        total: Some(total),
    };
    Ok(response.into())
}

async fn locks(call: &Call, request: LocksRequest) -> Result<Answer, Status> {
    let found = call.read_slowly(false, move |state, caller| {
        state.auth().require_root(caller)?;
        let limit = request.limit.min(MAX_QUEUES) as usize;
        let waiters = request.waiters.min(MAX_WAITERS) as usize;
        let (mut queues, has_more) = state.queues(&request.prefix, limit, waiters);
        for contender in queues.iter_mut().flat_map(|queue| &mut queue.contenders) {
            contender.age_seconds = age_seconds(state, Revision(contender.token));
        }
        Ok((state.revision(), queues, has_more))
    });
    let (revision, queues, has_more) = found.await?;
    let response = LocksResponse {
        header: call.header(revision),
        queues,
        has_more,
    };
    Ok(response.into())
}

/// How long ago `revision` was committed, if that is known.
fn age_seconds(state: &State, revision: Revision) -> Option<u64> {
    let committed = UNIX_EPOCH + state.chronicle().time_of(revision)?;
    Some(committed.elapsed().unwrap_or_default().as_secs())
}
