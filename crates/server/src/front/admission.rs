//! What a node takes on, and in what order.
//!
//! Overload meets these in turn. The first three only delay, which suits every client.
//!
//! | Limit | Protects | When it is reached |
//! |---|---|---|
//! | [`Seats`] | Descriptors for the disk and the peers | Silent and idle connections are shed; then new ones are closed |
//! | [`open_door`], the shard's `gates` | Instances that are part-way up | New clients wait their turn |
//! | [`Intake`] | Other connections, and memory | The connection is not read until some of its calls finish |
//! | A lane's queue | Latency, and memory | The request is refused before it is proposed: see [`refuse`] |
//! | [`reply_permit`] | Memory | A read is refused while too many replies wait for their clients |

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tidewater_wire::{Status, errors};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};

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

/// Calls and request bytes that one connection may have in progress.
const CONNECTION_SHARE: Usage = Usage::new(4096, 8 << 20);
/// Past this much on the shard, a connection gets only `LEAST_SHARE`. It is more than the lane of
/// writes holds, so that a flood is read and refused rather than left to age in its sockets. A call
/// takes about 5 KiB, so this is some 200 MiB.
const FULL_SHARD: Usage = Usage::new(32_768, 32 << 20);
const LEAST_SHARE: Usage = Usage::new(32, 64 << 10);
/// Past this many calls on the shard, connections are read in shorter turns, so that renewals wait less.
const BUSY_SHARD_CALLS: usize = 4096;
const TURN_BYTES: usize = 32 << 10;
const BUSY_TURN_BYTES: usize = 4 << 10;

/// Memory that replies may hold while they wait for their clients.
pub(super) const CONNECTION_REPLY_BYTES: usize = 64 << 20;
pub(super) const SHARD_REPLY_BYTES: usize = 256 << 20;
/// A reply that holds less is not counted. [`Intake`] bounds their number.
const SMALL_REPLY_BYTES: usize = 16 << 10;
/// A reply this long may also keep many replaced values alive, so it counts as half of what its
/// connection may hold.
const LARGE_REPLY_BYTES: usize = 64 << 20;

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
    let (shard, _admitted) = (&connection.shard, connection.intake.admit(0));
    shard.load().refusals.add(1);
    let hold_ms = match shard.usage.get().calls < BUSY_SHARD_CALLS {
        true => REFUSAL_HOLD_MS,
        false => BUSY_REFUSAL_HOLD_MS,
    };
    tokio::time::sleep(Duration::from_millis(rand::random_range(hold_ms))).await;
    errors::refused(hint.unwrap_or(Duration::from_millis(rand::random_range(RETRY_HINT_MS))))
}

/// Leave to send a reply of `len` bytes that holds `held` of memory, to be kept until it is sent.
pub(crate) fn reply_permit(
    connection: &Connection,
    len: usize,
    held: usize,
) -> Result<Option<[SemaphorePermit<'_>; 2]>, Status> {
    let least = if len < LARGE_REPLY_BYTES {
        0
    } else {
        CONNECTION_REPLY_BYTES / 2
    };
    let charge = held.clamp(least, CONNECTION_REPLY_BYTES);
    if charge < SMALL_REPLY_BYTES {
        return Ok(None);
    }
    let own = connection.reply_memory.try_acquire_many(charge as u32);
    let shared = connection
        .shard
        .reply_memory
        .try_acquire_many(charge as u32);
    match (own, shared) {
        (Ok(own), Ok(shared)) => Ok(Some([own, shared])),
        _ => Err(errors::REFUSED),
    }
}

/// A number of calls, and the bytes of their requests.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub calls: usize,
    bytes: usize,
}

impl Usage {
    const fn new(calls: usize, bytes: usize) -> Self {
        Self { calls, bytes }
    }

    fn is_below(self, limit: Self) -> bool {
        self.calls < limit.calls && self.bytes < limit.bytes
    }
}

/// The calls that one connection has in progress. Only calls that finish without hearing from the
/// client again may count, or a connection that is not being read would wait for ever.
pub(crate) struct Intake {
    own: Cell<Usage>,
    shard: Rc<Cell<Usage>>,
    reader: RefCell<Option<Waker>>,
}

/// One call's part of an [`Intake`], given back on drop.
pub(crate) struct Admitted<'a> {
    intake: &'a Intake,
    bytes: usize,
}

impl Intake {
    pub(super) fn new(shard: Rc<Cell<Usage>>) -> Self {
        Self {
            own: Cell::default(),
            shard,
            reader: RefCell::default(),
        }
    }

    pub fn admit(&self, bytes: usize) -> Admitted<'_> {
        for usage in [&self.own, &*self.shard] {
            usage.update(|was| Usage::new(was.calls + 1, was.bytes + bytes));
        }
        Admitted {
            intake: self,
            bytes,
        }
    }

    /// Ready while the connection may be read.
    pub(super) fn poll_open(&self, cx: &Context<'_>) -> Poll<()> {
        if self.is_open() {
            return Poll::Ready(());
        }
        self.reader.replace(Some(cx.waker().clone()));
        Poll::Pending
    }

    pub(super) fn is_open(&self) -> bool {
        let share = if self.shard.get().is_below(FULL_SHARD) {
            CONNECTION_SHARE
        } else {
            LEAST_SHARE
        };
        self.own.get().is_below(share)
    }

    /// A connection that has been read this much lets the others have a turn. Calls count only once
    /// they start, so this is also how far past its share it can get.
    pub(super) fn turn_bytes(&self) -> usize {
        if self.shard.get().calls < BUSY_SHARD_CALLS {
            TURN_BYTES
        } else {
            BUSY_TURN_BYTES
        }
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        for usage in [&self.intake.own, &*self.intake.shard] {
            usage.update(|was| Usage::new(was.calls - 1, was.bytes - self.bytes));
        }
        if self.intake.is_open()
            && let Some(reader) = self.intake.reader.take()
        {
            reader.wake();
        }
    }
}
