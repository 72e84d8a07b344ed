//! RangeStream: a list of any length, at one revision, that takes one page of memory.
//!
//! A page is read only when the client has taken the last, and is queued as one whole message. So
//! whatever ends the call, its status follows a message that the client can read.

use futures_util::future::OptionFuture;
use tidewater_flow::{
    long_work::reply_weight,
    memory::{Held, Use},
};
use tidewater_state::{ListPage, Listing, validate_range};
use tidewater_wire::{
    Code, Status,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
    },
};
use tokio::time::sleep;

use super::kv::allow_for_staleness;
use crate::{
    call::{Answer, Call, Outbound},
    front::connection::CHECK_EVERY,
};

/// A page ends with the record that passes this, and should stay under 1 MiB. For anything longer
/// Go's client takes whichever large buffer it used last, however vast, and clears all of it.
const PAGE_BYTES: usize = 896 << 10;
/// While memory is short.
const SHORT_PAGE_BYTES: usize = 32 << 10;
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

pub(super) async fn range_stream(
    call: &Call,
    request: pb::RangeRequest,
    outbound: &Outbound,
) -> Result<(), Status> {
    allow_for_staleness(call, outbound, request.serializable)?;
    validate(&request)?;
    let begun = call.read(request.serializable, |state, caller| {
        let listing = state.listing(caller, &request)?;
        let hold = call.backend().history().hold(listing.revision());
        Ok((state.revision(), listing, hold))
    });
    let (revision, listing, _hold) = begun.await?;
    let header = call.shard().header(revision);
    let first = read_page(call, outbound, &listing, true).await?;
    let turn = reply_weight(first.0.body.len()).map(|it| call.turn_on_link(it, || Ok(())));
    let turn = OptionFuture::from(turn).await.transpose()?;
    let sending = async {
        let (mut page, mut memory) = first;
        while let Some(rest) = page.rest {
            outbound.send_whole(Answer::without_header(page.body).nested_in(RANGE_RESPONSE))?;
            drop(memory);
            (page, memory) =
                (read_page(call, outbound, &rest, false).await).inspect_err(|error| {
                    let client = call.connection.credentials.address;
                    tracing::warn!(%client, %revision, %error, "a streamed list cannot go on");
                })?;
        }
        outbound.send_whole(Answer::with_header(header, page.body).nested_in(RANGE_RESPONSE))
    };
    outbound.mark_as_flow();
    match turn {
        Some(turn) => turn.send(outbound, sending).await,
        None => sending.await,
    }
}

pub(super) fn validate(request: &pb::RangeRequest) -> Result<(), Status> {
    validate_range(request)?;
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
    (filters == [0; 4]).then_some(()).ok_or(UNSTREAMABLE_FILTER)
}

/// Waits for its client and for memory, however long that takes. Only the first may be refused.
async fn read_page(
    call: &Call,
    outbound: &Outbound,
    listing: &Listing,
    is_first: bool,
) -> Result<(ListPage, Held), Status> {
    let memory = &call.connection.memory;
    let has_room = |it| memory.has_room(Use::Replies, it) && memory.node_has_room(Use::Replies, it);
    let mut is_short = false;
    loop {
        outbound.room().await;
        is_short |= !memory.budget().has_plenty(Use::Replies) || !has_room(PAGE_BYTES);
        let bytes = if is_short {
            SHORT_PAGE_BYTES
        } else {
            PAGE_BYTES
        };
        let ListPage { body, rest } = call.read_page(listing, bytes, is_first).await?;
        let len = body.len();
        if let Some(held) = memory.try_hold(Use::Replies, len) {
            let body = call.loaded(body).await?;
            return Ok((ListPage { body, rest }, held));
        }
        drop(body);
        // This has stopped readers make way.
        let _waiting = memory.wait(Use::Replies);
        // A full page is read again as a short one.
        while is_short && !has_room(len) {
            sleep(CHECK_EVERY.mul_f64(rand::random_range(0.05..0.25))).await;
        }
        is_short = true;
    }
}
