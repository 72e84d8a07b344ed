//! What applied entries add to the next checkpoint.
//!
//! The log's size does not tell: a value that a put keeps is in the next run, but in no entry.
//! Each node counts for itself, so none of this is in the state or its hash.

use tidewater_state::Change;

/// Upper bounds, since what is replaced or deleted again is not taken off.
#[derive(Clone, Copy, Default)]
pub(crate) struct Growth {
    pub run_bytes: u64,
    pub index_bytes: u64,
}

impl Growth {
    pub fn count<'a>(&mut self, changes: impl IntoIterator<Item = &'a Change>) {
        for Change { record, prev } in changes {
            let (whole, value) = (record.wire_len() as u64, record.value_len() as u64);
            self.run_bytes += if value > 0 { whole } else { 0 };
            self.index_bytes += if prev.is_none() { whole - value } else { 0 };
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            run_bytes: self.run_bytes + other.run_bytes,
            index_bytes: self.index_bytes + other.index_bytes,
        }
    }

    pub fn minus(self, other: Self) -> Self {
        Self {
            run_bytes: self.run_bytes.saturating_sub(other.run_bytes),
            index_bytes: self.index_bytes.saturating_sub(other.index_bytes),
        }
    }

    /// The free space that it uses up. A larger index also needs that much more for its successor.
    pub fn room_bytes(self) -> u64 {
        self.run_bytes + 2 * self.index_bytes
    }
}
