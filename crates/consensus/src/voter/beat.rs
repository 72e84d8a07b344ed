//! Paces rounds by how long a commit takes, while a crowd of writes is in flight.
//!
//! A round costs the same packets whatever it carries, and on a loaded network each packet lengthens the
//! queue in which all wait. More than a few rounds for each trip gain next to nothing. So the leader
//! names a *beat*, and every node makes about one entry, forward and round of reads in each.
//!
//! A few clients that each wait for their answer are no crowd. Waiting would only slow them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::LogIndex;

use crate::flow::ROUND_PATIENCE;
use crate::proto::{Origin, Run};

/// How many beats a trip has.
const BEATS_PER_TRIP: u32 = 3;
const LONGEST_BEAT: Duration = Duration::from_millis(10);
/// Between machines, a shorter beat loses more in the queue than it saves in waiting.
const NETWORK_BEAT: Duration = Duration::from_millis(3);
/// A stall counts as no longer a trip than this.
const LONGEST_TRIP: Duration = LONGEST_BEAT.saturating_mul(BEATS_PER_TRIP);
/// Quicker commits are paced by each other.
const SHORTEST_PACED_TRIP: Duration = Duration::from_millis(2);
/// The usual trip and crowd are averages over about this many.
const TRIPS_AVERAGED: u32 = 8;
/// A crowd has gone once no trip has been timed for this long.
const CROWD_LAPSES_AFTER: Duration = Duration::from_millis(100);
/// This much is worth a round at any time, since its packets are full.
pub const FULL_BEAT_BYTES: usize = 64 << 10;

/// The leader's measure of its commits. It times one entry at a time.
#[derive(Default)]
pub struct Trips {
    timed: Option<(LogIndex, Duration)>,
    usual: Duration,
    /// How many batches each origin had in flight, of those that have sent one during this trip.
    in_flight: BTreeMap<Origin, u64>,
    /// The usual sum of those.
    crowd: f64,
    ended_at: Duration,
}

impl Trips {
    /// A run says how many batches its origin waits for, which is never more than it has clients.
    pub fn note_run(&mut self, run: &Run) {
        if let Some(last) = run.batches.last() {
            let in_flight = last.seq.saturating_sub(run.oldest) + 1;
            self.in_flight.insert(last.origin, in_flight);
        }
    }

    pub fn note_entry(&mut self, index: LogIndex, now: Duration) {
        let (timed, _) = *self.timed.get_or_insert((index, now));
        assert!(timed <= index, "a leader's log only grows");
    }

    /// `least_crowd` is as in [`Limits`](crate::Limits).
    pub fn note_commit(&mut self, committed: LogIndex, least_crowd: usize, now: Duration) {
        let Some((_, since)) = self.timed.take_if(|(index, _)| *index <= committed) else {
            return;
        };
        let (trip, others) = (LONGEST_TRIP.min(now - since), TRIPS_AVERAGED - 1);
        self.usual = (self.usual * others + trip) / TRIPS_AVERAGED;
        // One burst is no crowd, and a large crowd is forgotten as soon as a small one.
        let in_flight: u64 = std::mem::take(&mut self.in_flight).into_values().sum();
        let crowd = in_flight.min(2 * least_crowd as u64) as f64;
        self.crowd = (self.crowd * f64::from(others) + crowd) / f64::from(TRIPS_AVERAGED);
        self.ended_at = now;
    }

    /// From an entry's leaving to its commit.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    /// Zero while rounds are not paced by the trip. `network` is a trip without its sync.
    pub fn beat(&self, least_crowd: usize, network: Duration, now: Duration) -> Duration {
        let crowd = self.crowd * f64::from(now < self.ended_at + CROWD_LAPSES_AFTER);
        match crowd >= least_crowd as f64 && self.usual >= SHORTEST_PACED_TRIP {
            true => (self.usual / BEATS_PER_TRIP).max(network.clamp(ROUND_PATIENCE, NETWORK_BEAT)),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const CROWD: usize = 24;

    /// Times `count` trips, and returns the beat at the end of the last.
    fn beat_after(trips: &mut Trips, count: u32, trip: Duration, batches: u64) -> Duration {
        for _ in 0..count {
            let now = trips.ended_at;
            let last = crate::proto::Batch {
                seq: batches,
                ..Default::default()
            };
            trips.note_run(&Run {
                oldest: 1,
                batches: vec![last],
                ..Run::default()
            });
            trips.note_entry(LogIndex(1), now);
            trips.note_commit(LogIndex(1), CROWD, now + trip);
        }
        trips.beat(CROWD, trip, trips.ended_at)
    }

    #[test]
    fn only_a_lasting_crowd_on_slow_trips_has_a_beat() {
        for (count, trip, batches, is_paced) in [
            (100, 12 * MS, 100, true),
            (100, 12 * MS, 20, false),
            (100, MS, 100, false),
            (1, 30 * MS, 10_000, false),
        ] {
            let beat = beat_after(&mut Trips::default(), count, trip, batches);
            assert_eq!(!beat.is_zero(), is_paced, "{count} of {trip:?}, {batches}");
        }
    }

    #[test]
    fn the_beat_is_bounded_and_ends_with_its_crowd() {
        let mut trips = Trips::default();
        assert!(beat_after(&mut trips, 100, 5000 * MS, 10_000) <= LONGEST_BEAT);
        let later = trips.ended_at + CROWD_LAPSES_AFTER;
        assert_eq!(trips.beat(CROWD, MS, later), Duration::ZERO);
        assert_eq!(beat_after(&mut trips, 6, 12 * MS, 1), Duration::ZERO);
    }
}
