//! The large records that were last read from the disk.
//!
//! Every read makes a copy of its own. Thousands of watches that catch up together would each
//! keep theirs for as long as their client takes.

use std::collections::VecDeque;

use tidewater_state::Record;

/// A record this long is shared between streams, and never copied for one.
pub(crate) const LARGE_RECORD_BYTES: usize = 8 << 10;
/// Watches that catch up together pass a record at about the same time, so a few are enough.
const KEPT_BYTES: usize = 4 << 20;

#[derive(Debug, Default)]
pub(crate) struct LargeRecords {
    /// Oldest first.
    kept: VecDeque<Record>,
    bytes: usize,
}

impl LargeRecords {
    /// Replaces `record` with an earlier copy, or keeps it for the next to ask.
    pub fn share(&mut self, record: &mut Record) {
        if record.wire().len() < LARGE_RECORD_BYTES {
            return;
        }
        let revision = record.mod_revision();
        let is_same = |kept: &&Record| kept.mod_revision() == revision && *kept == record;
        if let Some(kept) = self.kept.iter().find(is_same) {
            return record.clone_from(kept);
        }
        while self.bytes >= KEPT_BYTES
            && let Some(oldest) = self.kept.pop_front()
        {
            self.bytes -= oldest.wire().len();
        }
        self.bytes += record.wire().len();
        self.kept.push_back(record.clone());
    }
}
