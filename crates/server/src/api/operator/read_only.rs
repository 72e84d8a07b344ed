//! Switching read-only mode, and asking for it.

use tidewater_state::{Caller, Op, Rules, State};
use tidewater_wire::{
    Code, Status,
    operatorpb::{ReadOnlyResponse, ReadOnlySetRequest},
};

use crate::call::{Answer, Call, FullCall};

const NOT_UPGRADED: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: read-only mode needs format 7: upgrade every member and replica first",
);

pub(super) async fn set(
    call: &FullCall<'_>,
    request: ReadOnlySetRequest,
) -> Result<Answer, Status> {
    call.require_root(false).await?;
    if call.node().rules() < Rules::Format7 {
        return Err(NOT_UPGRADED);
    }
    call.write(Op::SwitchReadOnly(request)).await?;
    get(call).await
}

pub(super) async fn get(call: &Call) -> Result<Answer, Status> {
    let describe = |state: &State, caller: &Caller| {
        state.auth().require_root(caller)?;
        Ok(ReadOnlyResponse {
            header: call.header(state.revision()),
            read_only: state.is_read_only(),
            switches: state.read_only_switches(),
        })
    };
    Ok(call.read(false, describe).await?.into())
}
