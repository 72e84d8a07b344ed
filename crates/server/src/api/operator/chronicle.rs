//! From times to revisions and back. Any user may ask: neither call names a key.

use std::time::Duration;

use tidewater_state::Cause;
use tidewater_wire::{
    Code, Revision, Status, errors,
    operatorpb::{
        self as pb, DateRevisionsRequest, DateRevisionsResponse, FindTimeRequest, FindTimeResponse,
    },
};

use crate::call::{Answer, Call, FullCall};

const MAX_REVISIONS: usize = 4096;
const TOO_MANY: Status = Status::constant(
    Code::InvalidArgument,
    "tidewater: at most 4096 revisions can be dated in one call",
);
/// An empty store is at revision 1.
const FIRST_CHANGE: Revision = Revision(2);

pub(super) async fn find_time(
    call: &FullCall<'_>,
    request: FindTimeRequest,
) -> Result<Answer, Status> {
    // Before the read is confirmed, which may wait for an election.
    let now = call.node().date().as_secs();
    let time = match request.is_age {
        true => now.saturating_sub(request.seconds),
        false => request.seconds,
    };
    let found = call.read_slowly(false, move |state, caller| {
        state.auth().require_user(caller)?;
        let (head, oldest) = (state.revision(), state.oldest_start().max(Revision(1)));
        // One more than is retained, to tell whether the time is before all that is.
        let first = oldest.previous().max(FIRST_CHANGE);
        let edge = Duration::from_secs(time.saturating_add(request.at_end.into()));
        let bounds = state.chronicle().bounds_at(edge, first, head);
        let response = FindTimeResponse {
            header: None,
            earliest: bounds.earliest.0,
            latest: bounds.latest.0,
            oldest: oldest.0,
            oldest_time: seconds(state.chronicle().time_of(oldest)),
            time,
            now,
            lease_lag: state.chronicle().lease_lag_at(head.next()).unwrap_or(0),
        };
        Ok((head, response))
    });
    let (head, mut response) = found.await?;
    response.header = call.header(head);
    Ok(response.into())
}

pub(super) async fn date_revisions(
    call: &Call,
    request: DateRevisionsRequest,
) -> Result<Answer, Status> {
    if request.revisions.len() > MAX_REVISIONS {
        return Err(TOO_MANY);
    }
    let found = call.read_slowly(false, move |state, caller| {
        state.auth().require_user(caller)?;
        let (head, chronicle) = (state.revision(), state.chronicle());
        if request.revisions.iter().any(|revision| *revision > head.0) {
            return Err(errors::FUTURE_REVISION);
        }
        let date = |revision| pb::Date {
            time: seconds(chronicle.time_of(revision)),
            cause: match chronicle.cause_of(revision) {
                None => pb::Cause::Unknown,
                Some(Cause::Deleted) => pb::Cause::Deleted,
                Some(Cause::Revoked) => pb::Cause::Revoked,
                Some(Cause::Expired) => pb::Cause::Expired,
            } as i32,
            lease_lag: chronicle.lease_lag_at(revision).unwrap_or(0),
        };
        let revisions = request.revisions.into_iter().map(Revision);
        Ok((head, revisions.map(date).collect()))
    });
    let (head, dates) = found.await?;
    let header = call.header(head);
    Ok(DateRevisionsResponse { header, dates }.into())
}

fn seconds(time: Option<Duration>) -> u64 {
    time.unwrap_or_default().as_secs()
}
