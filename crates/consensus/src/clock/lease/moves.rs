//! When a replica took its source, by which a former source can tell that its reports are stale.

/// A replica's latest change of source.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Move {
    /// The replica's run, whose clock starts at zero.
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    /// The time of the move by that clock, which also stamps the replica's load reports.
    #[prost(uint64, tag = "2")]
    pub at_ms: u64,
}

impl Move {
    /// Whether the move came after `time_ms` of the run `boot`. Two runs' times cannot be compared.
    pub fn is_after(self, boot: u64, time_ms: u64) -> bool {
        self.boot == boot && self.at_ms > time_ms
    }
}
