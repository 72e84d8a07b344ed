//! Whether a read is answered from the mirror, and how a watch keeps its range coming.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all};
use prost::{Message, encoding};
use tidewater_feed::{Reading, Worth};
use tidewater_server::backend::{Following, Pending, Read};
use tidewater_state::{Body, Caller, coverage::Level};
use tidewater_wire::{
    KeyRange, Method, Revision, Status, errors,
    pb::{self, range_request::SortTarget, request_op::Request},
};
use tokio::{sync::oneshot, time::timeout};

use crate::{call::call, shared::Shared};

/// A read waits this long for its range's keys, and is then passed on.
const KEYS_PATIENCE: Duration = Duration::from_secs(1);
const FOLLOW_PATIENCE: Duration = Duration::from_secs(7);

pub fn read_elsewhere<'a>(
    shared: &'a Arc<Shared>,
    read: Read<'a>,
    caller: &dyn Fn() -> Result<Caller, Status>,
) -> Option<Pending<'a, Option<(Revision, Body)>>> {
    let mut ranges = Vec::new();
    let is_plain = match read {
        Read::Range(range) => add_range(range, &mut ranges),
        Read::Txn(txn) => add_ranges_of(txn, &mut ranges),
        Read::Lapsed(_) => false,
    };
    let is_held = |ranges: &[(KeyRange, Worth)]| {
        let coverage = shared.mirror.coverage();
        (ranges.iter()).all(|(range, _)| coverage.least(range) == Level::Keys)
    };
    let caller = match caller() {
        Ok(caller) => caller,
        Err(status) => return Some(Box::pin(async { Err(status) })),
    };
    let mut arrivals = Vec::new();
    if is_plain {
        // Nobody makes an edge fetch what they may not read.
        let auth = shared.mirror.auth();
        let may_read = (ranges.iter()).all(|(range, _)| auth.may_read(&caller, range).is_ok());
        let mut waiter = || {
            let (waiter, arrived) = oneshot::channel();
            arrivals.push(arrived);
            waiter
        };
        let is_hopeless = shared.want(|wants, now| {
            let mut ranges = ranges.iter().filter(|(range, _)| !range.is_empty());
            ranges.any(|(range, worth)| {
                let worth = if may_read { *worth } else { Worth::No };
                wants.read(range, worth, now, &mut waiter) == Reading::Elsewhere
            })
        });
        if is_held(&ranges) {
            return None;
        }
        arrivals.retain(|_| !is_hopeless);
    }
    Some(Box::pin(async move {
        if !shared.health.borrow().serving {
            return Err(errors::REFUSED);
        }
        let _ = timeout(KEYS_PATIENCE, join_all(arrivals)).await;
        if is_plain && is_held(&ranges) {
            return Ok(None);
        }
        let (method, request) = match read {
            Read::Range(range) | Read::Lapsed(range) => (Method::Range, range.encode_to_vec()),
            Read::Txn(txn) => (Method::Txn, txn.encode_to_vec()),
        };
        let request = Bytes::from(request);
        let pass_on = async || {
            let mut replies = call(shared, method, &caller, request.clone());
            replies.next().await.unwrap_or(Err(errors::TIMED_OUT))
        };
        let asked_at = tidewater_host::uptime();
        let reply = match pass_on().await {
            // Its link broke, and a read is safe to repeat on the next.
            Err(status)
                if status.is(&errors::TIMED_OUT)
                    && tidewater_host::uptime() < asked_at + FOLLOW_PATIENCE / 2 =>
            {
                pass_on().await
            }
            reply => reply,
        };
        without_header(reply?).map(Some)
    }))
}

/// False if only a full node can answer it, which has old revisions.
fn add_range(range: &pb::RangeRequest, ranges: &mut Vec<(KeyRange, Worth)>) -> bool {
    let worth = if range.range_end.is_empty() || (range.limit <= 0 && !range.count_only) {
        Worth::Yes
    } else if range.count_only || range.sort_target() == SortTarget::Key {
        Worth::No
    } else {
        Worth::InNumbers
    };
    let range_of_keys = KeyRange::new(range.key.clone(), range.range_end.clone());
    ranges.push((range_of_keys, worth));
    range.revision <= 0
}

fn add_ranges_of(txn: &pb::TxnRequest, ranges: &mut Vec<(KeyRange, Worth)>) -> bool {
    for compare in &txn.compare {
        let range = KeyRange::new(compare.key.clone(), compare.range_end.clone());
        let is_key = compare.range_end.is_empty();
        ranges.push((range, if is_key { Worth::Yes } else { Worth::No }));
    }
    (txn.success.iter().chain(&txn.failure)).all(|op| match &op.request {
        Some(Request::RequestRange(range)) => add_range(range, ranges),
        Some(Request::RequestTxn(nested)) => add_ranges_of(nested, ranges),
        _ => false,
    })
}

/// A node writes the header first.
fn without_header(mut reply: Bytes) -> Result<(Revision, Body), Status> {
    let (_, kind) = encoding::decode_key(&mut reply)?;
    let mut header = pb::ResponseHeader::default();
    encoding::message::merge(kind, &mut header, &mut reply, Default::default())?;
    Ok((Revision(header.revision), Body::shared(reply)))
}

/// Keeps a range followed.
struct Pin {
    shared: Arc<Shared>,
    range: KeyRange,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.shared
            .want(|wants, now| wants.unwatch(&self.range, now));
    }
}

pub async fn follow(shared: &Arc<Shared>, range: KeyRange) -> Result<Following, Status> {
    let mut arrival = None;
    let waiter = || {
        let (waiter, arrived) = oneshot::channel();
        arrival = Some(arrived);
        waiter
    };
    let pin = Pin {
        range: shared.want(|wants, now| wants.watch(&range, now, waiter)),
        shared: Arc::clone(shared),
    };
    if let Some(arrival) = arrival {
        let arrived = timeout(FOLLOW_PATIENCE, arrival).await;
        arrived.ok().and_then(Result::ok).ok_or(errors::REFUSED)?;
    }
    Ok(Box::new(pin))
}
