//! How other jobs keep the log from being trimmed.

use parking_lot::Mutex;
use tidewater_wire::LogIndex;

use crate::machine::disk::archives::Archives;

/// The log is held for this many archives. Further ones have what the node keeps anyway.
const MAX_ARCHIVES: usize = 16;

#[derive(Default)]
pub(crate) struct LogHolds(Mutex<Holds>);

#[derive(Default)]
struct Holds {
    snapshot_served: Option<LogIndex>,
    is_whole_log_held: bool,
    archives: Archives,
}

impl LogHolds {
    /// After a start, with what was saved, and the entry that the log begins after.
    pub fn new(mut archives: Archives, base: LogIndex) -> Self {
        // A saved index lags, so the log may have been trimmed beyond it.
        (archives.reached.values_mut()).for_each(|index| *index = base.0.max(*index));
        Self(Mutex::new(Holds {
            archives,
            ..Holds::default()
        }))
    }

    pub fn archives(&self) -> Archives {
        self.0.lock().archives.clone()
    }

    /// Call when an uploader says that its archive is at `place`.
    pub fn note_place(&self, place: u64) {
        let places = &mut self.0.lock().archives.places;
        if !places.contains(&place) {
            places.push(place);
            places.drain(..places.len().saturating_sub(MAX_ARCHIVES));
        }
    }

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
        let archived = &mut self.0.lock().archives.reached;
        if archived.len() < MAX_ARCHIVES || archived.contains_key(&archive) {
            archived.insert(archive, index.0);
        }
    }

    /// The last entry that every archive has. One that is behind `least` will have a gap, and is
    /// forgotten, so a backup that has been given up costs nothing for long.
    pub(super) fn archived_through(&self, least: LogIndex) -> Option<LogIndex> {
        let archived = &mut self.0.lock().archives.reached;
        archived.retain(|_, index| *index >= least.0);
        archived.values().copied().min().map(LogIndex)
    }

    /// Keeps every entry while the data folder is [provisional](crate::machine::Identity::provisional).
    pub fn hold_whole_log(&self, is_held: bool) {
        self.0.lock().is_whole_log_held = is_held;
    }

    pub fn is_whole_log_held(&self) -> bool {
        self.0.lock().is_whole_log_held
    }
}
