//! The calls of a move from etcd.

use tidewater_state::{Caller, Op, Rules, State};
use tidewater_wire::{
    Code, Method, Status,
    operatorpb::{MoveGetRequest, MoveResponse, MoveStepRequest, move_step_request::Step},
};

use crate::call::{Answer, Call, FullCall};

const NOT_UPGRADED: Status =
    Status::constant(Code::FailedPrecondition, "tidewater: a move needs format 7");

pub(super) async fn step(call: &FullCall<'_>, request: MoveStepRequest) -> Result<Answer, Status> {
    call.require_root(false).await?;
    if call.node().rules() < Rules::Format7 {
        return Err(NOT_UPGRADED);
    }
    let is_audited = matches!(
        request.step,
        Some(Step::Rules(_) | Step::Seal(_) | Step::Enter(_))
    );
    if is_audited && call.method != Method::MoveStep {
        return Err(Status::new(
            Code::InvalidArgument,
            "tidewater: this step takes MoveStep",
        ));
    }
    call.write(Op::Move(Box::new(request))).await?;
    get(call, MoveGetRequest::default()).await
}

pub(super) async fn get(call: &Call, request: MoveGetRequest) -> Result<Answer, Status> {
    let describe = move |state: &State, caller: &Caller| {
        state.auth().require_root(caller)?;
        Ok((state.revision(), state.describe_move(request.with_leases)))
    };
    let (revision, described) = match request.with_leases {
        true => call.read_slowly(false, describe).await?,
        false => call.read(false, describe).await?,
    };
    let header = call.header(revision);
    Ok(MoveResponse {
        header,
        ..described
    }
    .into())
}
