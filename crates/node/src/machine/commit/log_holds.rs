//! How other jobs keep the log from being trimmed.

use parking_lot::Mutex;
use tidewater_wire::LogIndex;

#[derive(Default)]
pub(crate) struct LogHolds(Mutex<Holds>);

#[derive(Default)]
struct Holds {
    snapshot_served: Option<LogIndex>,
    is_whole_log_held: bool,
}

impl LogHolds {
    /// Call for each chunk sent of the snapshot at `index`. Its receiver needs the entries after it.
    pub fn hold_after_snapshot(&self, index: LogIndex) {
        let served = &mut self.0.lock().snapshot_served;
        *served = Some(served.map_or(index, |older| older.min(index)));
    }

    /// The oldest snapshot of which a chunk was sent since the last call.
    pub(super) fn take_snapshot_served(&self) -> Option<LogIndex> {
        self.0.lock().snapshot_served.take()
    }

    /// Keeps every entry while the data folder is [provisional](crate::machine::Identity::provisional).
    pub fn hold_whole_log(&self, is_held: bool) {
        self.0.lock().is_whole_log_held = is_held;
    }

    pub fn is_whole_log_held(&self) -> bool {
        self.0.lock().is_whole_log_held
    }
}
