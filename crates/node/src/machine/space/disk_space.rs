//! What the node last measured of its disks, and which jobs are waiting for room.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewater_wire::Revision;

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// Whether puts must be refused. Every proposal reads it, so it takes no lock.
    pub(super) is_short: AtomicBool,
    pub(super) usage: Mutex<Usage>,
}

#[derive(Default)]
pub(super) struct Usage {
    pub is_checkpoint_cramped: bool,
    pub is_log_waiting: bool,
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

    /// Says whether the last checkpoint failed to fit on the disk.
    pub fn set_checkpoint_cramped(&self, is_cramped: bool) {
        self.usage.lock().is_checkpoint_cramped = is_cramped;
    }

    /// Whether a write to the log is waiting for room.
    pub fn is_log_waiting(&self) -> bool {
        self.usage.lock().is_log_waiting
    }
}
