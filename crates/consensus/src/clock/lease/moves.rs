//! When a replica took its source, by which a former source can tell that its reports are stale.

pub use crate::proto::Move;

impl Move {
    /// Whether the move came after `time_ms` of the run `boot`. Two runs' times cannot be compared.
    pub fn is_after(self, boot: u64, time_ms: u64) -> bool {
        self.boot == boot && self.at_ms > time_ms
    }
}
