//! What the node last measured of its disks, and which jobs are waiting for room.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_wire::Revision;

use super::full_disks::Room;

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// Whether puts must be refused. Every proposal reads it, so it takes no lock.
    pub(super) is_short: AtomicBool,
    /// Whether the log is about to lose its room too.
    pub(super) is_spent: AtomicBool,
    /// The sum of every [`KeptRoom`](super::needs::KeptRoom).
    pub(super) kept_bytes: Arc<AtomicU64>,
    pub(super) usage: Mutex<Usage>,
    /// How large the log may grow before puts are refused, once that has been measured.
    pub(super) log_room_bytes: Mutex<Option<u64>>,
}

#[derive(Default)]
pub(super) struct Usage {
    /// The room, in bytes, that the last checkpoint lacked. Zero if it was written.
    pub cramped_below: u64,
    pub is_log_waiting: bool,
    pub missing_ballast_bytes: u64,
    /// While the checkpointer writes, how much of a checkpoint's room it is known to have taken.
    pub draft_bytes: Option<u64>,
    /// Whether the data folder's disk was full when no checkpoint was last under way.
    pub was_full_at_rest: bool,
    /// The size of the live keys and values, when the state was last free to be read.
    pub live_bytes: u64,
    /// The size of history on disk, when it was last maintained.
    pub history_bytes: u64,
    /// The revision up to which history was dropped for lack of room, and its last segment's bytes.
    pub dropped: Option<(Revision, u64)>,
}

impl DiskSpace {
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    pub fn room(&self) -> Room {
        match self.is_short() {
            false => Room::Enough,
            true if self.is_spent.load(Relaxed) || self.is_log_waiting() => Room::Spent,
            true => Room::Little,
        }
    }

    pub fn log_room_bytes(&self) -> u64 {
        self.log_room_bytes.lock().unwrap_or(u64::MAX)
    }

    /// Says how much room the last checkpoint would have needed, or zero if it was written.
    pub fn set_cramped_below(&self, bytes: u64) {
        self.usage.lock().cramped_below = bytes;
    }

    /// Whether a write to the log is waiting for room.
    pub fn is_log_waiting(&self) -> bool {
        self.usage.lock().is_log_waiting
    }
}
