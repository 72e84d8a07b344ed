//! What other jobs may know of the newest durable checkpoint. Once the node runs, only the
//! checkpointer replaces it.

use parking_lot::Mutex;
use tidewater_wire::LogIndex;

use super::{files::Contents, image::Point, manifest::Runs};

pub(crate) struct NewestCheckpoint(Mutex<Facts>);

#[derive(Default)]
struct Facts {
    summary: Summary,
    runs: Runs,
    is_late: bool,
    is_damaged: bool,
    is_unreadable: bool,
    old_values: OldValues,
}

/// A checkpoint or a merge that is being written keeps every value that is replaced meanwhile.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum OldValues {
    #[default]
    NotKept,
    Kept,
    /// Memory has no room for more of them. The merge is given up, and apply waits for the checkpoint.
    FillMemory,
}

/// The figures of one checkpoint, read together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// The last log entry that the checkpoint covers. Zero if there is none, or it is not loaded yet.
    pub index: LogIndex,
    /// The replay work that the checkpoint covers.
    pub work: u64,
    /// The size of all its files.
    pub bytes: u64,
    /// The size of its index of keys, or of all its files in format 1.
    pub index_bytes: u64,
    is_format_1: bool,
}

impl Summary {
    /// The size of the index alone. Zero in format 1, which has none.
    pub fn pure_index_bytes(self) -> u64 {
        if self.is_format_1 {
            0
        } else {
            self.index_bytes
        }
    }
}

impl NewestCheckpoint {
    /// Covers no entry until [`adopt`](Self::adopt) is called, so the log is not trimmed before then.
    pub fn unloaded(work: u64) -> Self {
        let mut facts = Facts::default();
        facts.summary.work = work;
        Self(Mutex::new(facts))
    }

    /// Publishes a durable checkpoint, which lets the log be trimmed up to `point`.
    pub fn adopt(&self, point: &Point, contents: Contents) {
        let mut facts = self.0.lock();
        facts.summary = Summary {
            index: point.position.index,
            work: point.work,
            bytes: contents.bytes(),
            index_bytes: contents.index_bytes,
            is_format_1: contents.is_format_1,
        };
        (facts.runs, facts.is_unreadable) = (contents.runs, false);
    }

    pub fn summary(&self) -> Summary {
        self.0.lock().summary
    }

    /// See [`Summary::index`].
    pub fn index(&self) -> LogIndex {
        self.summary().index
    }

    pub fn runs(&self) -> Runs {
        self.0.lock().runs.clone()
    }

    /// Whether the next checkpoint is due, and this member's turn to write it has passed.
    pub(super) fn is_late(&self) -> bool {
        self.0.lock().is_late
    }

    pub(super) fn set_late(&self, is_late: bool) {
        self.0.lock().is_late = is_late;
    }

    pub fn old_values(&self) -> OldValues {
        self.0.lock().old_values
    }

    pub(super) fn set_keeps_old_values(&self, keeps: bool) {
        let old_values = &mut self.0.lock().old_values;
        *old_values = match (keeps, *old_values) {
            (false, _) => OldValues::NotKept,
            (true, OldValues::NotKept) => OldValues::Kept,
            (true, unchanged) => unchanged,
        };
    }

    pub fn note_memory_is_full(&self) {
        let old_values = &mut self.0.lock().old_values;
        if *old_values == OldValues::Kept {
            *old_values = OldValues::FillMemory;
        }
    }

    /// Whether damage has been found since every value was last written anew.
    pub(super) fn is_damaged(&self) -> bool {
        self.0.lock().is_damaged
    }

    pub(super) fn set_damaged(&self, is_damaged: bool) {
        self.0.lock().is_damaged = is_damaged;
    }

    /// Whether the start set the checkpoint aside only because a read failed, so it is worth a retry.
    pub(super) fn is_unreadable(&self) -> bool {
        self.0.lock().is_unreadable
    }

    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.0.lock().is_unreadable = is_unreadable;
    }
}
