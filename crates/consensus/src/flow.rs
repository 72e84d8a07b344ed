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

/// Starts a round at once when idle, about once a millisecond when busy, and sooner when full.
#[derive(Default)]
pub struct Pacer {
    started: Duration,
    gap: Duration,
    busy: bool,
}

impl Pacer {
    /// When the next round may start, given whether an earlier one is still unfinished.
    pub fn next_round(&self, unfinished: bool) -> Duration {
        if unfinished || self.busy {
            self.started + self.gap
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
        pacer.start_round(now, BUSY_ROUND);
        pacer.hurry();
        assert_eq!(pacer.next_round(false), now + SHORT_GAP);
        pacer.start_round(now, BUSY_ROUND);
        assert_eq!(pacer.next_round(false), now + ROUND_GAP);
    }
}
