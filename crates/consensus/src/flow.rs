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

/// The least gap between rounds under load. A round costs the leader a dozen system calls.
const BUSY_GAP: Duration = Duration::from_micros(600);
const BUSY_READ_GAP: Duration = Duration::from_micros(200);
/// How long a round waits for the one before it. On a quick network and disk that has finished by
/// then, so that one message brings both an entry and the news that the last has committed.
pub const ROUND_PATIENCE: Duration = Duration::from_micros(1500);
/// The gap before a round that is full, which waiting would make little cheaper for each request.
const SHORT_GAP: Duration = Duration::from_micros(300);
/// What one node gathers in a gap only from a crowd of clients that each wait for their answer.
pub const FULL_ROUND_READS: usize = 32;
pub const FULL_ROUND_BYTES: usize = 8 << 10;
/// A round that serves this many means that waiting will gather more.
const BUSY_ROUND: usize = 3;
/// While apply is behind, entries are this fraction of its lag apart, up to [`LONGEST_GAP`].
const GAPS_PER_LAG: u32 = 3;
const LONGEST_GAP: Duration = Duration::from_millis(5);

/// Starts a round at once when idle, as the last one finishes when busy, and sooner when full.
#[derive(Default)]
pub struct Pacer {
    started: Duration,
    is_hurried: bool,
    busy: bool,
    invites_a_pair: bool,
}

impl Pacer {
    /// When the next round may start, given whether an earlier one is still unfinished.
    pub fn next_round(&self, unfinished: bool) -> Duration {
        match (unfinished, self.busy) {
            (false, false) => Duration::ZERO,
            _ if self.is_hurried => self.started + SHORT_GAP,
            (false, true) => self.started + BUSY_GAP,
            (true, _) => self.started + ROUND_PATIENCE,
        }
    }

    /// When the next entry may be made, given how long entries now wait to be applied. Made sooner, it
    /// would only wait longer, and apply can share its work among threads only if entries are large.
    /// While expiry is paced, apply is short of time without lagging, since the lease clock waits instead.
    pub fn next_round_for_apply(&self, lag: Duration, is_expiry_paced: bool) -> Duration {
        let lag = if is_expiry_paced { Duration::MAX } else { lag };
        self.started + LONGEST_GAP.min(lag / GAPS_PER_LAG)
    }

    /// As [`next_round`](Self::next_round), for reads. They need no sync, so a round may follow a finished one sooner.
    pub fn next_read_round(&self, unfinished: bool) -> Duration {
        let next = self.next_round(unfinished);
        match unfinished {
            true => next,
            false => next.min(self.started + BUSY_READ_GAP),
        }
    }

    /// When the next round may start by the leader's beat.
    pub fn next_beat(&self, cue: Cue) -> Duration {
        self.started + cue.gap()
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// Lets one more round start beside the last, for a request that only just misses it. As a lock
    /// changes hands, the old holder's next request and the new holder's release come so.
    pub fn invite_a_pair(&mut self) {
        self.invites_a_pair = true;
    }

    pub fn allows_a_pair(&self, now: Duration) -> bool {
        self.invites_a_pair && now < self.started + SHORT_GAP
    }

    /// Lets the next round start sooner.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn start_round(&mut self, now: Duration, served: usize) {
        (self.started, self.is_hurried, self.invites_a_pair) = (now, false, false);
        self.busy = served >= BUSY_ROUND;
    }
}

/// The beat, as one kind of round is to follow it in one poll.
#[derive(Clone, Copy, Default)]
pub struct Cue {
    pub beat: Duration,
    /// The node sends something in this poll anyway, so the round would share its wake-up or its packets.
    pub has_company: bool,
}

impl Cue {
    pub fn is_on(self) -> bool {
        !self.beat.is_zero()
    }

    /// The least gap after the last round. A round goes a little early for company, or waits a little for it.
    pub fn gap(self) -> Duration {
        self.beat * if self.has_company { 2 } else { 4 } / 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_furthest_apart_while_expiry_is_paced() {
        let (mut pacer, now) = (Pacer::default(), Duration::from_secs(1));
        pacer.start_round(now, 1);
        let next = [false, true].map(|paced| pacer.next_round_for_apply(Duration::ZERO, paced));
        assert_eq!(next, [now, now + LONGEST_GAP]);
    }

    #[test]
    fn only_the_round_that_is_hurried_starts_sooner() {
        let (mut pacer, now) = (Pacer::default(), Duration::from_secs(1));
        pacer.start_round(now, BUSY_ROUND);
        pacer.hurry();
        assert_eq!(pacer.next_round(false), now + SHORT_GAP);
        pacer.start_round(now, BUSY_ROUND);
        assert_eq!(pacer.next_round(false), now + BUSY_GAP);
        assert_eq!(pacer.next_round(true), now + ROUND_PATIENCE);
    }
}
