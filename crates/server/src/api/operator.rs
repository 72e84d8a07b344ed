//! The Operator service: Tidewater's own calls, which etcd does not have.

mod limits;

mod chronicle;

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{
    Code, Method, Status,
    operatorpb::{SpaceRequest, SpaceResponse},
};

use crate::call::{Answer, Call};

const MAX_PARTS: u32 = 10_000;

pub(super) async fn answer(call: &Call, request: Bytes) -> Result<Answer, Status> {
    match call.method {
        Method::Space => space(call, Message::decode(request)?).await,
        Method::LimitSet | Method::LimitRemove => {
            limits::change(call, Message::decode(request)?).await
        }
        Method::LimitList => limits::list(call).await,
        Method::FindTime => chronicle::find_time(call, Message::decode(request)?).await,
        Method::DateRevisions => chronicle::date_revisions(call, Message::decode(request)?).await,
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
