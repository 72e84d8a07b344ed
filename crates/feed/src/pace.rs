//! How often each end of a link sends.
//!
//! An edge's shards each have a few thousand questions a second, and a packet for each would fill its
//! source's link long before their bytes did. So a busy link sends at intervals, and whatever has gathered
//! leaves together. A calm one does not wait.

use std::time::Duration;

/// For each of a source's edges. So it sends and receives at most 4,000 messages a second, up to 16 edges.
const GAP_FOR_EACH_EDGE: Duration = Duration::from_micros(250);
const LONGEST_GAP: Duration = Duration::from_millis(4);
/// Messages that may follow one another at once after a lull.
const BURST: u32 = 16;

#[derive(Default)]
pub struct Pace {
    next_at: Duration,
}

impl Pace {
    /// Between the messages of a busy link whose source feeds so many `edges`.
    pub fn gap(edges: u32) -> Duration {
        (GAP_FOR_EACH_EDGE * edges.max(1)).min(LONGEST_GAP)
    }

    /// Counts a message, and returns the wait before the next.
    pub fn rest_after(&mut self, now: Duration, gap: Duration) -> Duration {
        let gap = gap.min(LONGEST_GAP);
        self.next_at = self.next_at.max(now.saturating_sub(gap * BURST)) + gap;
        self.next_at.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_allows_a_burst_and_then_a_source_keeps_to_its_rate() {
        for edges in [1, 8, 16] {
            let (mut pace, start) = (Pace::default(), Duration::from_secs(9));
            assert!((0..BURST).all(|_| pace.rest_after(start, Pace::gap(edges)).is_zero()));
            let (mut now, mut sent) = (start, 0);
            while now < start + Duration::from_secs(1) {
                now += pace.rest_after(now, Pace::gap(edges));
                sent += edges;
            }
            assert_eq!(sent, 4000);
        }
    }
}
