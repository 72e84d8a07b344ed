//! Finds the requests that may have waited out a long pause of their shard.
//!
//! Their clients have probably given up and written again elsewhere, and a late write would undo that.
//! A request that sat in a socket or the listen queue looks new, so all that are read just after the
//! pause count as well. Times are by [`Node::write_clock`].

use std::{cell::Cell, time::Duration};

use tokio::time::sleep;

use super::scheduling::work_line::WorkLine;
use crate::backend::Backend;

/// Shorter than the time-outs that clients commonly have.
const LONG_PAUSE: Duration = Duration::from_secs(3);
/// How often the shard notes that it runs. It also lets the listener wake after a pause.
const TICK: Duration = Duration::from_millis(200);
/// A socket that holds this much after a pause may have been full, with more waiting at the client.
const MAY_BE_FULL_BYTES: usize = 32 << 10;
/// The most that Linux keeps in a sender's buffer by default.
const SENDERS_BYTES: usize = 4 << 20;
/// How long those bytes may take to follow, once there is room for them.
const OVERFLOW_TAKES: Duration = Duration::from_secs(1);

/// Dates one connection's requests. All that are read before its socket is next empty may have come
/// together, however long the connection takes to work through them.
pub(crate) struct Arrival {
    /// When the shard began to read the connection.
    opened_at: Duration,
    came_at: Cell<Duration>,
    is_drained: Cell<bool>,
    /// After a pause, how many more bytes may have waited it out.
    old_bytes: Cell<Option<usize>>,
    /// Whether those include what a full socket had left at the client.
    has_overflow: Cell<bool>,
    /// Until then an empty socket does not show that the overflow has ended.
    overflow_ends: Cell<Option<Duration>>,
}

impl Arrival {
    /// The connection had `waited` this long to be accepted and read.
    pub fn new(opened_at: Duration, waited: Duration) -> Self {
        Self {
            opened_at,
            came_at: Cell::new(opened_at.saturating_sub(waited)),
            is_drained: Cell::new(false),
            old_bytes: Cell::new(None),
            has_overflow: Cell::new(false),
            overflow_ends: Cell::new(None),
        }
    }

    /// When the request that is being read counts as having come.
    pub fn date(&self) -> Duration {
        self.came_at.get()
    }

    /// Call it whenever the socket is readable. What comes in the connection's first moments may have
    /// waited with it, for the server's greeting.
    pub fn note_input(&self, now: impl FnOnce() -> Duration) {
        if self.is_drained.take() {
            let now = now();
            if now >= self.opened_at + TICK && Some(now) >= self.overflow_ends.get() {
                self.overflow_ends.set(None);
                self.came_at.set(now);
            }
        }
    }

    /// Call it when a read finds nothing.
    pub fn note_drained(&self) {
        self.is_drained.set(true);
        self.old_bytes.set(None);
        self.has_overflow.set(false);
    }

    /// Call it when a read has taken so many `bytes`. A busy client's socket is never empty, so after a
    /// pause it counts as drained once the bytes that were then `unread` have been taken, and those
    /// for which it may have had no room.
    pub fn note_read(&self, bytes: usize, pauses: &Pauses, unread: impl FnOnce() -> usize) {
        if self.date() < pauses.drained_at.get() {
            let count = || {
                let unread = unread();
                let is_full = unread + bytes >= MAY_BE_FULL_BYTES;
                self.has_overflow
                    .set(is_full && self.overflow_ends.get().is_none());
                unread + SENDERS_BYTES * usize::from(self.has_overflow.get())
            };
            let left = (self.old_bytes.get()).map_or_else(count, |left| left.saturating_sub(bytes));
            if self.has_overflow.get() {
                self.overflow_ends
                    .set(Some(pauses.ran_at.get() + OVERFLOW_TAKES));
            }
            match left {
                0 => self.note_drained(),
                left => self.old_bytes.set(Some(left)),
            }
        }
    }
}

pub(crate) struct Pauses {
    ran_at: Cell<Duration>,
    /// By this time the shard had read everything that came during its last long pause.
    drained_at: Cell<Duration>,
}

impl Pauses {
    pub fn new(now: Duration) -> Self {
        Self {
            ran_at: Cell::new(now),
            drained_at: Cell::default(),
        }
    }

    /// Whether a request that came at `came_at` may have been sent before the end of a long pause.
    pub fn may_have_delayed(&self, came_at: Duration, now: Duration) -> bool {
        self.has_just_woken(now) || came_at < self.drained_at.get()
    }

    fn has_just_woken(&self, now: Duration) -> bool {
        now >= self.ran_at.get() + LONG_PAUSE
    }

    /// Runs for ever. `reads` is the line of the shard's readable sockets.
    pub async fn watch(&self, backend: &dyn Backend, reads: &WorkLine) {
        loop {
            sleep(TICK).await;
            let is_draining = self.drained_at.get() == Duration::MAX;
            if is_draining {
                // An overloaded shard always has a backlog, and must not go on refusing writes.
                let _ = tokio::time::timeout(LONG_PAUSE / 2, reads.backlog()).await;
            }
            let now = backend.write_clock();
            if self.has_just_woken(now) {
                self.drained_at.set(Duration::MAX);
            } else if is_draining {
                self.drained_at.set(now);
            }
            self.ran_at.set(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_requests_of_a_connection_that_queued_in_a_pause_count_as_delayed() {
        let seconds = Duration::from_secs;
        let pauses = Pauses::new(seconds(12));
        pauses.drained_at.set(seconds(10));
        let is_delayed = |waited, now| {
            let arrival = Arrival::new(seconds(12), seconds(waited));
            arrival.note_drained();
            arrival.note_input(|| seconds(now));
            pauses.may_have_delayed(arrival.date(), seconds(now))
        };
        assert!(is_delayed(3, 12));
        assert!(!is_delayed(1, 12));
        assert!(!is_delayed(3, 13));
    }

    /// The shard has caught up with a pause at 10 s, and reads 8 kB at each of the `times`, in
    /// milliseconds after that. Returns whether the last read counts as delayed.
    fn is_last_delayed(backlog: usize, empties: bool, times: impl Iterator<Item = u64>) -> bool {
        let woke = Duration::from_secs(10);
        let (pauses, arrival) = (Pauses::new(woke), Arrival::new(TICK, Duration::ZERO));
        pauses.drained_at.set(woke);
        for now in times.map(|millis| woke + Duration::from_millis(millis)) {
            pauses.ran_at.set(now);
            arrival.note_input(|| now);
            arrival.note_read(8_000, &pauses, || backlog);
            if empties {
                arrival.note_drained();
            }
        }
        pauses.may_have_delayed(arrival.date(), pauses.ran_at.get())
    }

    #[test]
    fn what_a_full_socket_had_left_at_the_client_counts_as_delayed_too() {
        for empties in [false, true] {
            assert!(is_last_delayed(64_000, empties, 0..500));
            assert!(!is_last_delayed(64_000, empties, 0..2_000));
            assert!(!is_last_delayed(8_000, empties, 0..3));
        }
        assert!(is_last_delayed(64_000, false, (0..40).map(|it| it * 500)));
        assert!(!is_last_delayed(64_000, true, [0, 2_000].into_iter()));
    }
}
