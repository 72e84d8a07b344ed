//! The refusal that a client gets past any limit.

use std::time::Duration;

use tidewater_flow::memory::{Held, Use};
use tidewater_wire::{Status, errors};

use super::Connection;

/// A reply that is still to be encoded keeps replaced values alive. It counts as one part in this
/// many of its length.
const PINNED_PARTS: usize = 64;

/// Go's client retries a refusal at once, and gives up after 100 tries.
const REFUSAL_HOLD_MS: std::ops::Range<u64> = 50..150;
/// A refusal costs a good part of what a put does, so a busy shard that refused all that it could
/// read would serve nothing. Held this long, a few thousand a second fill it.
const BUSY_REFUSAL_HOLD_MS: std::ops::Range<u64> = 500..1500;
const RETRY_HINT_MS: std::ops::Range<u64> = 100..1000;

/// The answer to a request that was not proposed, and is safe to send again. Until it is given, the
/// call counts against its connection, which slows a client that retries without a pause.
pub(crate) async fn refuse(connection: &Connection, hint: Option<Duration>) -> Status {
    connection.shard.load().refusals.add(1);
    let hold_ms = match connection.intake.is_shard_busy() {
        false => REFUSAL_HOLD_MS,
        true => BUSY_REFUSAL_HOLD_MS,
    };
    if let Some(_admitted) = connection.intake.admit_refusal() {
        tokio::time::sleep(Duration::from_millis(rand::random_range(hold_ms))).await;
    }
    errors::refused(hint.unwrap_or(Duration::from_millis(rand::random_range(RETRY_HINT_MS))))
}

/// Leave to send a reply of `len` bytes that holds `held` of memory, to be kept until it is sent.
pub(crate) fn reply_permit(
    connection: &Connection,
    len: usize,
    held: usize,
) -> Result<Held, Status> {
    let (memory, bytes) = (&connection.memory, held.max(len / PINNED_PARTS));
    let tuning = memory.budget().tuning();
    // The call stays until a long reply has been read, so only so many of those are a little.
    let is_one_of_few =
        len < tuning.least_bytes || connection.passing_calls() <= tuning.least_calls;
    match bytes < tuning.least_bytes && is_one_of_few {
        true => Ok(memory.hold(Use::Replies, bytes)),
        false => (memory.try_hold(Use::Replies, bytes + tuning.call_bytes)).ok_or(errors::REFUSED),
    }
}
