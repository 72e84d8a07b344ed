//! The limits that clients meet before the scheduler, and the refusal that they get past any limit.

use std::{rc::Rc, sync::Arc, time::Duration};

use rustix::process::{Resource, getrlimit};
use tidewater_flow::memory::{Held, Use};
use tidewater_wire::{Status, errors};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{
    connection::{self, Connection},
    listener::Arrival,
    shard::Shard,
};

/// Descriptors that clients never get, or a quarter of the limit if that is less.
const RESERVED_DESCRIPTORS: u64 = 512;
const MAX_SEATS: u64 = 1 << 20;
/// Shedding starts when fewer than one seat in this many is free.
const CROWDED_RATIO: usize = 50;

/// Handshakes started between two passes over a shard's other work.
const HANDSHAKES_PER_PASS: usize = 32;

/// A reply that is still to be encoded keeps replaced values alive. It counts as one part in this
/// many of its length.
const PINNED_PARTS: usize = 64;

/// Go's client retries a refusal at once, and gives up after 100 tries.
const REFUSAL_HOLD_MS: std::ops::Range<u64> = 50..150;
/// A refusal costs a good part of what a put does, so a busy shard that refused all that it could
/// read would serve nothing. Held this long, a few thousand a second fill it.
const BUSY_REFUSAL_HOLD_MS: std::ops::Range<u64> = 500..1500;
const RETRY_HINT_MS: std::ops::Range<u64> = 100..1000;

/// The number of client connections that the descriptor limit leaves room for.
pub(crate) struct Seats {
    free: Arc<Semaphore>,
    total: u32,
}

pub(super) type Seat = OwnedSemaphorePermit;

impl Seats {
    pub fn within_descriptor_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let total = (limit - RESERVED_DESCRIPTORS.min(limit / 4)).min(MAX_SEATS) as u32;
        Self {
            free: Arc::new(Semaphore::new(total as usize)),
            total,
        }
    }

    pub fn taken(&self) -> usize {
        self.total as usize - self.free.available_permits()
    }

    pub(super) fn take(&self) -> Option<Seat> {
        Arc::clone(&self.free).try_acquire_owned().ok()
    }

    pub(super) fn are_crowded(&self) -> bool {
        self.free.available_permits() <= self.total as usize / CROWDED_RATIO
    }

    pub(super) async fn all_free(&self) {
        drop(self.free.acquire_many(self.total).await);
    }
}

/// Starts handshakes a few at a time, so that a wave of them cannot hold up everything else.
pub(super) async fn open_door(shard: Rc<Shard>, mut door: mpsc::Receiver<Arrival>) {
    let mut arrivals = Vec::new();
    while door.recv_many(&mut arrivals, HANDSHAKES_PER_PASS).await > 0 {
        for arrival in arrivals.drain(..) {
            tokio::task::spawn_local(connection::serve(Rc::clone(&shard), arrival));
        }
        tokio::task::yield_now().await;
    }
}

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
    match bytes < memory.budget().tuning().least_bytes {
        true => Ok(memory.hold(Use::Replies, bytes)),
        false => memory.try_hold(Use::Replies, bytes).ok_or(errors::REFUSED),
    }
}
