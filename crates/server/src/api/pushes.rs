//! The Pushes service. `tidewater_state` has the rules.

use std::sync::Arc;

use tidewater_state::{Op, Push, Rules};
use tidewater_wire::{
    Code, Status,
    operatorpb::{PushLogRequest, PushRequest, PushResponse},
};

use crate::call::{Answer, Call, FullCall};

const NOT_UPGRADED: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: pushes need format 7: upgrade every member and replica first",
);

pub(super) async fn push(call: &FullCall<'_>, request: PushRequest) -> Result<Answer, Status> {
    if call.node().rules() < Rules::Format7 {
        // This node may not yet know that the upgrade is over.
        call.shard().confirm().await?;
        if call.node().rules() < Rules::Format7 {
            return Err(NOT_UPGRADED);
        }
    }
    let (id, base_revision) = (request.id, request.base_revision);
    let time = call.node().date().as_secs();
    let reply = call
        .write(Op::Push(Box::new(Push { request, time })))
        .await?
        .value;
    let revision = match reply.succeeded() {
        true => Some(reply.revision),
        false => {
            (call
                .backend()
                .read(|state| state.revision_of_push(id, base_revision)))
            .await
        }
    };
    let response = PushResponse {
        header: call.header(reply.revision),
        revision: revision.map_or(0, |it| it.0),
    };
    Ok(response.into())
}

pub(super) async fn log(call: &Call, request: PushLogRequest) -> Result<Answer, Status> {
    let history = Arc::clone(call.backend().history());
    let found = call.read_slowly(false, move |state, caller| {
        Ok((
            state.revision(),
            state.push_log(caller, &request, &*history)?,
        ))
    });
    let (revision, mut page) = found.await?;
    page.header = call.header(revision);
    Ok(page.into())
}
