//! Two small tools that keep work in proportion: a window in bytes, and the pace of rounds.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::LogIndex;

/// Groups of entries that have been handed on and not yet acknowledged.
#[derive(Default)]
pub struct Window {
    groups: VecDeque<(LogIndex, usize)>,
    bytes: usize,
}

impl Window {
    pub fn push(&mut self, last: LogIndex, bytes: usize) {
        self.groups.push_back((last, bytes));
        self.bytes += bytes;
    }

    pub fn release(&mut self, through: LogIndex) {
        while let Some((_, bytes)) = self.groups.pop_front_if(|(last, _)| *last <= through) {
            self.bytes -= bytes;
        }
    }

    pub fn keep_newest(&mut self, count: usize) {
        let released = self.groups.len().saturating_sub(count);
        self.bytes -= self
            .groups
            .drain(..released)
            .map(|(_, bytes)| bytes)
            .sum::<usize>();
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The gap between rounds under load. A round costs the leader a dozen system calls.
const ROUND_GAP: Duration = Duration::from_millis(1);
/// The gap before a round that is full, which waiting would make little cheaper for each request.
const SHORT_GAP: Duration = Duration::from_micros(300);
/// What one node gathers in a gap only from a crowd of clients that each wait for their answer.
pub const FULL_ROUND_READS: usize = 32;
pub const FULL_ROUND_BYTES: usize = 8 << 10;
/// A round that serves this many means that waiting will gather more.
const BUSY_ROUND: usize = 3;

/// A round trip this short leaves the gaps as they are.
const QUICK_TRIP: Duration = Duration::from_millis(2);
/// A longer one counts as this long, so that an election's does not linger.
const SLOWEST_TRIP: Duration = Duration::from_millis(12);
const TRIPS_AVERAGED: u32 = 8;

/// How long confirming a read has lately taken, which is the network's time alone.
///
/// Where that is several gaps, a longer gap adds little to anyone's wait and saves most of the
/// packets between nodes. If a full link is the cause, that shortens the trip too.
#[derive(Clone, Copy, Default)]
pub struct RoundTrip(Duration);

impl RoundTrip {
    pub fn observe(&mut self, trip: Duration) {
        self.0 = (self.0 * (TRIPS_AVERAGED - 1) + trip.min(SLOWEST_TRIP)) / TRIPS_AVERAGED;
    }

    fn least_gap(self) -> Duration {
        self.0.saturating_sub(QUICK_TRIP) / 2
    }
}

/// Starts a round at once when idle, about once a millisecond when busy, and sooner when full.
#[derive(Default)]
pub struct Pacer {
    started: Duration,
    gap: Duration,
    busy: bool,
}

impl Pacer {
    /// When the next round may start, given whether an earlier one is still unfinished.
    pub fn next_round(&self, unfinished: bool, trip: RoundTrip) -> Duration {
        if unfinished || self.busy {
            self.started + self.gap.max(trip.least_gap())
        } else {
            Duration::ZERO
        }
    }

    /// Lets the next round start sooner.
    pub fn hurry(&mut self) {
        self.gap = self.gap.min(SHORT_GAP);
    }

    pub fn start_round(&mut self, now: Duration, served: usize) {
        (self.started, self.gap) = (now, ROUND_GAP);
        self.busy = served >= BUSY_ROUND;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_round_that_is_hurried_starts_sooner() {
        let (mut pacer, now) = (Pacer::default(), Duration::from_secs(1));
        let quick = RoundTrip::default();
        pacer.start_round(now, BUSY_ROUND);
        pacer.hurry();
        assert_eq!(pacer.next_round(false, quick), now + SHORT_GAP);
        pacer.start_round(now, BUSY_ROUND);
        assert_eq!(pacer.next_round(false, quick), now + ROUND_GAP);
    }

    #[test]
    fn slow_trips_lengthen_gaps_but_never_hold_up_a_lone_request() {
        let (mut pacer, mut trip) = (Pacer::default(), RoundTrip::default());
        let mut gap_after = |trips: Duration, served| {
            (0..100).for_each(|_| trip.observe(trips));
            pacer.start_round(Duration::ZERO, served);
            pacer.next_round(false, trip)
        };
        let slow = Duration::from_secs(1);
        assert!((4 * ROUND_GAP..=5 * ROUND_GAP).contains(&gap_after(slow, BUSY_ROUND)));
        assert_eq!(gap_after(slow, 1), Duration::ZERO);
        assert_eq!(gap_after(QUICK_TRIP, BUSY_ROUND), ROUND_GAP);
    }
}
