//! Setting, removing and listing the limits for tenants.

use tidewater_state::{AuthOp, LimitList, Op};
use tidewater_wire::{
    Method, Status,
    operatorpb::{LimitChangeRequest, LimitListResponse},
};

use crate::call::{Answer, Call};

pub(super) async fn change(call: &Call, request: LimitChangeRequest) -> Result<Answer, Status> {
    call.require_root(false).await?;
    let limits = LimitList {
        limits: request.limits,
    };
    let change = match call.method {
        Method::LimitSet => AuthOp::SetLimits(limits),
        _ => AuthOp::RemoveLimits(limits),
    };
    call.commit(Op::auth(change)).await
}

pub(super) async fn list(call: &Call) -> Result<Answer, Status> {
    let listed = call.read(false, |state, caller| {
        state.auth().require_root(caller)?;
        Ok((state.revision(), state.limit_uses()))
    });
    let (revision, uses) = listed.await?;
    Ok(LimitListResponse {
        header: call.header(revision),
        limits: call.server().tenants.complete(call.backend(), uses),
    }
    .into())
}
