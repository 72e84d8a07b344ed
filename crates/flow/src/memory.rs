//! One budget for all the memory that a node holds for its clients.
//!
//! Each [`Use`] has a part of the budget to itself, so that no use can starve another, and they
//! borrow from the rest. A client has an [`Account`]. Three rules decide everything:
//!
//! 1. **A client may hold half as much as is still free.** One alone gets a third of what a use can
//!    have. A hundred greedy ones get equal shares, and leave as much again for a newcomer. A little
//!    is always allowed, so that a modest client never notices. The last of the room for calls is
//!    kept for the clients that are furthest behind.
//! 2. **What must be whole is granted whole,** before it is received or built. Two halves can then
//!    never wait for each other. A reply or a revision has a [`Claim`].
//! 3. **A client that does not take its bytes is cut off:** soon if others need the room, and at last
//!    anyway.
//!
//! Bytes that many clients are owed count against each one's share, and once against the node.
//! A small call touches only its own thread's [`Purse`].
//!
//! What stays for as long as a client likes is state, and is not counted here: connections have a
//! limit on their number, and streams and watches a [`Stock`] of their own.

mod account;
mod arrival;
mod claim;
mod line;
mod stock;

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed},
    },
    time::Duration,
};

pub use account::{Account, Held, Owed, Purse, Shared, Waiting};
pub use arrival::Arrival;
pub use claim::Claim;
use claim::Seat;
pub use line::{Claimant, Line, Pace, Standing};
pub use stock::{Holding, Stock};

/// What memory is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Calls that the node is working on, queued writes among them, with their short requests.
    Calls,
    /// Requests that are not being worked on: unfinished, waiting for room, or being refused.
    Arriving,
    /// Long requests, from their second window to their answer. Granted whole.
    Uploads,
    Replies,
    Renewals,
    Events,
    /// Bytes that a full socket has not taken.
    Sockets,
}

const USES: usize = Use::ALL.len();
/// A client is getting on while it moves one part in this many of its bytes within the budget's patience.
/// How long the whole would take says nothing: it is a matter of its link.
const PROGRESS_PARTS: usize = 8;

impl Use {
    pub const ALL: [Self; 7] = [
        Self::Calls,
        Self::Arriving,
        Self::Uploads,
        Self::Replies,
        Self::Renewals,
        Self::Events,
        Self::Sockets,
    ];

    fn is_granted_whole(self) -> bool {
        self == Self::Uploads
    }

    /// Whether only the client can free it, by reading.
    fn waits_for_client(self) -> bool {
        !matches!(self, Self::Calls | Self::Arriving | Self::Uploads)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Half is divided among the uses, and half is there to borrow.
    pub total_bytes: usize,
    /// What a call in progress takes beside its request: its task, stream and headers.
    pub call_bytes: usize,
    /// The calls that a client may have in progress however full the node is.
    pub least_calls: usize,
    /// A client with this much waiting in its socket may use half of the room that is kept back, and
    /// with twice as much two thirds.
    pub backlog_bytes: usize,
    /// What a client may hold for any other use however full the node is.
    pub least_bytes: usize,
    /// How long a client may go without getting on, while others need the room.
    pub crowded_patience: Duration,
    /// The same while they do not.
    pub patience: Duration,
}

impl Tuning {
    /// Half of the 512 MiB by which clients may make a node grow. The rest is for what the
    /// allocator wastes, and for the log and history that their writes fill.
    pub const DEFAULT: Self = Self {
        total_bytes: 256 << 20,
        call_bytes: 5 << 10,
        least_calls: 32,
        backlog_bytes: 64 << 10,
        least_bytes: 16 << 10,
        crowded_patience: Duration::from_secs(4),
        patience: Duration::from_mins(10),
    }
    .checked();

    pub const fn checked(self) -> Self {
        assert!(self.least_calls * self.call_bytes < self.own_bytes());
        assert!(self.call_bytes < self.least_bytes && self.least_bytes < self.own_bytes());
        assert!(self.crowded_patience.as_millis() < self.patience.as_millis());
        self
    }

    const fn own_bytes(&self) -> usize {
        self.total_bytes / 2 / USES
    }

    /// More than a flood overshoots by, since a connection is read in turns of many calls.
    const fn kept_back_bytes(&self) -> usize {
        self.common_bytes() / 4
    }

    const fn common_bytes(&self) -> usize {
        self.total_bytes / 2
    }
}

/// The node's side of the books, shared by its threads.
#[derive(Debug)]
pub struct Budget {
    tuning: Tuning,
    used: [AtomicIsize; USES],
    /// Clients that wait for a whole grant or a claim.
    waiting: [AtomicIsize; USES],
    lacks_relay_room: AtomicBool,
    seats: claim::Seats,
    /// Of the claims that have seats.
    seated_bytes: AtomicIsize,
    claiming: Mutex<()>,
    /// By address and length: how many hold the bytes, and the use that they were first held for.
    shared: Mutex<HashMap<(usize, usize), (usize, Use)>>,
}

impl Budget {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            used: Default::default(),
            waiting: Default::default(),
            lacks_relay_room: Default::default(),
            seats: Default::default(),
            seated_bytes: Default::default(),
            claiming: Mutex::default(),
            shared: Mutex::default(),
        }
    }

    pub fn tuning(&self) -> &Tuning {
        &self.tuning
    }

    /// Exact to within what the [`Purse`]s have not settled.
    pub fn used(&self, purpose: Use) -> usize {
        self.used[purpose as usize].load(Relaxed).max(0) as usize
    }

    /// For all uses, with the claims that lie outside the budget.
    pub fn used_in_all(&self) -> usize {
        let within: usize = Use::ALL.map(|purpose| self.used(purpose)).iter().sum();
        within + self.seated_bytes.load(Relaxed).max(0) as usize
    }

    /// Whether a few megabytes may be taken without asking.
    pub fn has_plenty(&self, purpose: Use) -> bool {
        self.free(purpose) > self.tuning.common_bytes() / 2
    }

    /// Whether this use has no room left, and has taken most of it itself.
    pub fn is_overdrawn(&self, purpose: Use) -> bool {
        self.used(purpose) > self.tuning.common_bytes() / 2 && self.free(purpose) == 0
    }

    /// Whether the use that these [shared](Account::hold_shared_at) bytes are held for is overdrawn, and
    /// so few clients hold them that each frees much by letting go.
    pub fn is_overdrawn_by(&self, block: (usize, usize)) -> bool {
        let shared = self.shared.lock().expect("nothing panics under the lock");
        shared.get(&block).is_some_and(|&(holders, purpose)| {
            block.1 / holders > 2 * self.tuning.least_bytes && self.is_overdrawn(purpose)
        })
    }

    fn is_awaited(&self, purpose: Use) -> bool {
        self.waiting[purpose as usize].load(Relaxed) > 0
    }

    pub fn is_borrowing(&self, purpose: Use) -> bool {
        self.used(purpose) > self.tuning.own_bytes()
    }

    /// An edge has room of its own for the replies that it passes on. While one waits for that, stopped
    /// readers make way.
    pub fn note_relay_room(&self, is_lacking: bool) {
        self.lacks_relay_room.store(is_lacking, Relaxed);
    }

    /// How long a client may hold memory for `purpose` without getting on.
    pub fn patience(&self, purpose: Use) -> Duration {
        // Readers are not blamed for a shortage that another use has made.
        let is_crowded = match purpose.is_granted_whole() {
            true => self.is_awaited(purpose),
            false if purpose == Use::Replies && self.lacks_relay_room.load(Relaxed) => true,
            false => {
                self.used(purpose) > self.tuning.common_bytes() / 2
                    && self.free(purpose) < self.tuning.own_bytes()
            }
        };
        match is_crowded {
            true => self.tuning.crowded_patience,
            false => self.tuning.patience,
        }
    }

    fn free(&self, purpose: Use) -> usize {
        let own = self.tuning.own_bytes();
        let borrowed = Use::ALL.map(|other| self.used(other).saturating_sub(own));
        let common = self.tuning.common_bytes();
        let free =
            own.saturating_sub(self.used(purpose)) + common.saturating_sub(borrowed.iter().sum());
        match purpose {
            // The log takes a few MiB at a time. More uploads would only wait longer, whole.
            Use::Uploads => free.min((own + common / 4).saturating_sub(self.used(purpose))),
            _ => free,
        }
    }

    fn add(&self, purpose: Use, bytes: isize) {
        self.used[purpose as usize].fetch_add(bytes, Relaxed);
    }

    fn share(&self, block: (usize, usize), purpose: Use) {
        let mut shared = self.shared.lock().expect("nothing panics under the lock");
        let (holders, _) = shared.entry(block).or_insert_with(|| {
            self.add(purpose, block.1.cast_signed());
            (0, purpose)
        });
        *holders += 1;
    }

    fn unshare(&self, block: (usize, usize)) {
        let mut shared = self.shared.lock().expect("nothing panics under the lock");
        if let Entry::Occupied(mut entry) = shared.entry(block) {
            entry.get_mut().0 -= 1;
            if entry.get().0 == 0 {
                self.add(entry.remove().1, -block.1.cast_signed());
            }
        }
    }
}

#[cfg(test)]
mod tests;
