//! What the background puts say about pauses and recovery.

use std::ops::Range;
use std::time::Duration;

use super::SECOND;
use crate::clock::Moment;
use crate::evidence::Write;
use crate::latency::Latencies;

/// Background put p99 at or below this counts as normal after an overload.
const NORMAL_PUT_MS: f64 = 25.0;

/// The background puts.
#[derive(Default)]
pub struct PutLog {
    pub writes: Vec<Write>,
    /// From due to acknowledged.
    pub times: Vec<Range<Moment>>,
    /// From due to sent.
    pub lag: Latencies,
    pub failed: u64,
}

impl PutLog {
    /// The longest time without an acknowledgement among those that end after `from`.
    pub(super) fn longest_silence(&self, from: Moment, end: Moment) -> Option<Range<Moment>> {
        let mut acknowledged: Vec<_> = self.times.iter().map(|time| time.end).collect();
        acknowledged.sort_unstable();
        acknowledged.push(end);
        let silences = acknowledged
            .windows(2)
            .filter(|pair| pair[1] > from)
            .map(|pair| pair[0]..pair[1]);
        silences.max_by_key(|silence| silence.end - silence.start)
    }

    /// How long after `from` the first second began in which the puts due had a normal p99.
    pub(super) fn recovery(&self, from: Moment, end: Moment) -> Option<Duration> {
        let later: Vec<_> = self
            .times
            .iter()
            .filter(|time| time.start >= from)
            .collect();
        let mut starts = (0..)
            .map(|tenth| from + SECOND / 10 * tenth)
            .take_while(|&start| start + SECOND <= end);
        let normal = starts.find(|&start| {
            let due = later
                .iter()
                .filter(|time| (start..start + SECOND).contains(&time.start));
            due.map(|time| time.end - time.start)
                .collect::<Latencies>()
                .p99_ms()
                .is_some_and(|p99| p99 <= NORMAL_PUT_MS)
        });
        Some(normal? - from)
    }
}
