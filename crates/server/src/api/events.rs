//! Waiting inside a call for keys to change.

use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{WatchCreateRequest, watch_create_request::FilterType},
};

use crate::{
    call::Call, front::scheduling::event_outbox::Purpose, watches::subscription::Subscription,
};

pub(super) fn changes_after(range: KeyRange, revision: Revision) -> WatchCreateRequest {
    let (key, range_end) = range.into_wire();
    WatchCreateRequest {
        key,
        range_end,
        start_revision: revision.next().0,
        ..Default::default()
    }
}

pub(super) fn deletions_after(range: KeyRange, revision: Revision) -> WatchCreateRequest {
    WatchCreateRequest {
        filters: vec![FilterType::Noput.into()],
        ..changes_after(range, revision)
    }
}

/// Returns when `watches` have had `count` events between them, or may have had.
pub(super) async fn await_events<const N: usize>(
    call: &Call,
    watches: [WatchCreateRequest; N],
    count: usize,
) -> Result<(), Status> {
    let mut subscription =
        Subscription::open(&call.connection, Ok(call.caller()?), Purpose::Waiting);
    subscription.catch_up();
    for watch in watches {
        subscription.try_create(&(&watch).into(), &mut subscription.output())?;
    }
    let mut seen = 0;
    loop {
        let mut out = subscription.output();
        subscription.fill(&mut out);
        seen += out.event_count();
        if seen >= count as u64 || subscription.watch_count() < N {
            return Ok(());
        }
        drop(out);
        subscription.ready().await?;
    }
}
