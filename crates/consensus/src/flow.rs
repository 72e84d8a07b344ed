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
/// A round that serves this many means that waiting will gather more.
const BUSY_ROUND: usize = 3;

/// Starts a round at once when idle, and about once a millisecond when busy.
#[derive(Default)]
pub struct Pacer {
    next: Duration,
    busy: bool,
}

impl Pacer {
    /// When the next round may start, given whether an earlier one is still unfinished.
    pub fn next_round(&self, unfinished: bool) -> Duration {
        if unfinished || self.busy {
            self.next
        } else {
            Duration::ZERO
        }
    }

    pub fn start_round(&mut self, now: Duration, served: usize) {
        self.next = now + ROUND_GAP;
        self.busy = served >= BUSY_ROUND;
    }
}
