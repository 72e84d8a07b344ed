//! How other jobs keep the log from being trimmed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_wire::LogIndex;

/// The log is held for this many archives. Further ones have what the node keeps anyway.
const MAX_ARCHIVES: usize = 16;

#[derive(Default)]
pub(crate) struct LogHolds(Mutex<Holds>);

#[derive(Default)]
struct Holds {
    snapshot_served: Option<LogIndex>,
    is_whole_log_held: bool,
    /// By archive, the last entry that it has.
    archived: BTreeMap<u64, LogIndex>,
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

    /// Call when the uploader of `archive` asks for the entries after `index`.
    pub fn hold_for_archive(&self, archive: u64, index: LogIndex) {
        let archived = &mut self.0.lock().archived;
        if archived.len() < MAX_ARCHIVES || archived.contains_key(&archive) {
            archived.insert(archive, index);
        }
    }

    /// The last entry that every archive has. One that is behind `least` will have a gap, and is
    /// forgotten, so a backup that has been given up costs nothing for long.
    pub(super) fn archived_through(&self, least: LogIndex) -> Option<LogIndex> {
        let archived = &mut self.0.lock().archived;
        archived.retain(|_, index| *index >= least);
        archived.values().copied().min()
    }

    /// Keeps every entry while the data folder is [provisional](crate::machine::Identity::provisional).
    pub fn hold_whole_log(&self, is_held: bool) {
        self.0.lock().is_whole_log_held = is_held;
    }

    pub fn is_whole_log_held(&self) -> bool {
        self.0.lock().is_whole_log_held
    }
}
