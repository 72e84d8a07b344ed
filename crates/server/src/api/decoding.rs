//! What a request's lists will take once it is decoded. An item may be two bytes on the wire and
//! hundreds in memory.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tidewater_state::MAX_TXN_DEPTH;
use tidewater_wire::{Method, Status, attach, errors, operatorpb, pb};

/// The lists of one request may take this many times `--max-request-bytes`, or its default.
const MOST_GROWTH: usize = 32;

/// Fails if that is more than any request may take.
pub(super) fn list_bytes(
    method: Method,
    request: &[u8],
    max_request_bytes: usize,
) -> Result<usize, Status> {
    let bytes = match method {
        // Deep enough for whatever the decoder accepts.
        Method::Txn => txn_bytes(request, 2 * MAX_TXN_DEPTH),
        Method::Attach => attach_bytes(request),
        Method::MemberAdd | Method::MemberUpdate => vec_bytes::<String>(parts(request).count()),
        Method::LimitSet | Method::LimitRemove => {
            vec_bytes::<operatorpb::Limit>(parts(request).count())
        }
        Method::Push => vec_bytes::<operatorpb::Edit>(parts(request).count()),
        Method::MoveStep | Method::MoveCopy => move_bytes(request),
        Method::LeaseHolders | Method::DateRevisions => vec_bytes::<i64>(request.len()),
        _ => return Ok(0),
    };
    let longest = max_request_bytes.max(tidewater_state::Limits::default().max_request_bytes);
    match bytes / MOST_GROWTH <= longest {
        true => Ok(bytes),
        false => Err(errors::REQUEST_TOO_LARGE),
    }
}

fn attach_bytes(request: &[u8]) -> usize {
    // `AttachRequest.open`, `Open.join`, `Open.follow` and `Join.txn`.
    let (open, join, follow, txn) = (2, 1, 2, 2);
    let within = |message, number| {
        parts(message)
            .filter(move |it| it.0 == number)
            .map(|it| it.1)
    };
    let opens = || within(request, open);
    let txns = (opens().flat_map(|it| within(it, join))).flat_map(|it| within(it, txn));
    let follows = opens().flat_map(|it| within(it, follow)).count();
    // Each byte may be the number of a view to drop.
    let drops: usize = opens().map(|it| it.len() * size_of::<u32>()).sum();
    let lists: usize = txns.map(|txn| txn_bytes(txn, 2 * MAX_TXN_DEPTH)).sum();
    lists + drops + vec_bytes::<attach::Follow>(follows)
}

fn move_bytes(request: &[u8]) -> usize {
    // No item of a step's lists is larger, and none has a list of larger ones.
    let items = || parts(request).flat_map(|(_, step)| parts(step));
    let rules = parts(request).filter(|(field, _)| *field == 5);
    let rules = rules.flat_map(|(_, step)| parts(step));
    let inner: usize = rules.map(|(_, rule)| parts(rule).count()).sum();
    vec_bytes::<operatorpb::MovedChange>(items().count() + inner)
}

fn txn_bytes(txn: &[u8], depth_left: usize) -> usize {
    /// `RequestOp.request_txn`.
    const NESTED: u32 = 4;
    let (mut counts, mut nested_bytes) = ([0; 3], 0);
    for (field, part) in parts(txn).filter(|(field, _)| (1..=3).contains(field)) {
        counts[field as usize - 1] += 1;
        if field > 1 && depth_left > 0 {
            for (_, nested) in parts(part).filter(|(field, _)| *field == NESTED) {
                nested_bytes += txn_bytes(nested, depth_left - 1);
            }
        }
    }
    let [compare, success, failure] = counts;
    vec_bytes::<pb::Compare>(compare)
        + vec_bytes::<pb::RequestOp>(success)
        + vec_bytes::<pb::RequestOp>(failure)
        + nested_bytes
}

/// Of a `Vec` that was filled one item at a time.
fn vec_bytes<T>(items: usize) -> usize {
    match items {
        0 => 0,
        _ => items.next_power_of_two().max(4) * size_of::<T>(),
    }
}

/// The numbers and contents of the fields that have a length. They end where the decoder will fail.
fn parts(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (field, kind) = decode_key(&mut message).ok()?;
            if kind == WireType::LengthDelimited {
                let len = decode_varint(&mut message).ok()?;
                return Some((field, message.split_off(..usize::try_from(len).ok()?)?));
            }
            skip_field(kind, field, &mut message, DecodeContext::default()).ok()?;
        }
        None
    })
}
