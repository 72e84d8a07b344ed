//! Tells a queue on the node's link from a path that has become longer, or that jitters.
//!
//! Both make pings slower than their baseline, and the node at first holds events and starts back for
//! either. That shortens a queue and does nothing to a path. So a delay that stays level while the node
//! holds back is put to a trial: the node discounts it, and thereby sends more. If the delay then rises,
//! it was a queue. The node holds back again, and waits twice as long before the next trial.
//!
//! ```text
//! a longer path    measured   0   25  25  25 | 25  25  25  25
//!                  reported   0   25  25  25 |  0   0   0   0
//! a full link      measured   0   25  25  25 | 26  31  38  33
//!                  reported   0   25  25  25 |  1   6  38  33
//! ```

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::Tuning;

/// A delay is judged over at least this long, and over at least this many readings.
const LEVEL_FOR: Duration = Duration::from_millis(500);
const LEVEL_READINGS: usize = 8;
/// A delay that has not changed counts as a new reading after this long.
const REPEAT_GAP: Duration = Duration::from_millis(80);
/// Readings that lie further apart come from a queue that fills and drains, and not from jitter.
const WIDEST_JITTER: Duration = Duration::from_millis(40);
const TRIAL_LASTS: Duration = Duration::from_secs(3);
/// The bounds of the wait after a trial that found a queue.
const SHORTEST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(16);
/// The discount falls to the highest reading of the last period of this length.
const PEAK_PERIOD: Duration = Duration::from_secs(2);

/// The part of the link's standing delay that the node can shorten by sending less.
#[derive(Debug)]
pub(crate) struct LinkQueue {
    tolerated: Duration,
    longest_detour: Duration,
    /// The latest standing delays, oldest first.
    readings: VecDeque<(Instant, Duration)>,
    /// The delay that is put down to the path.
    discount: Duration,
    /// When the present [`PEAK_PERIOD`] began, and its highest reading.
    peak: Option<(Instant, Duration)>,
    phase: Phase,
    /// The wait after the next trial, if that finds a queue.
    rest: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    Watching,
    Trial {
        ends: Instant,
        former_discount: Duration,
    },
    Resting {
        ends: Instant,
    },
}

impl LinkQueue {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tolerated: tuning.tolerated,
            longest_detour: tuning.longest_detour,
            readings: VecDeque::new(),
            discount: Duration::ZERO,
            peak: None,
            phase: Phase::Watching,
            rest: SHORTEST_REST,
        }
    }

    /// The queue in the link's `standing` delay. A trial begins only while the shard `is_calm`: it starts
    /// few clients, and is mostly idle. Otherwise the delay may well be the node's own doing.
    pub fn queue_in(&mut self, standing: Duration, is_calm: bool, now: Instant) -> Duration {
        let is_repeat =
            |&(at, last): &(Instant, Duration)| last == standing && now < at + REPEAT_GAP;
        if !self.readings.back().is_some_and(is_repeat) {
            self.record(standing, now);
            self.judge(is_calm, now);
        }
        standing.saturating_sub(self.discount)
    }

    fn judge(&mut self, is_calm: bool, now: Instant) {
        let tolerated = self.discount + self.tolerated;
        match self.phase {
            Phase::Trial {
                former_discount, ..
            } if self.half_means()[1] > tolerated => {
                self.discount = self.discount.min(former_discount);
                self.phase = Phase::Resting {
                    ends: now + self.rest,
                };
                self.rest = LONGEST_REST.min(self.rest * 2);
            }
            Phase::Trial { ends, .. } if now >= ends => {
                (self.phase, self.rest) = (Phase::Watching, SHORTEST_REST);
            }
            Phase::Resting { ends } if now >= ends => self.phase = Phase::Watching,
            Phase::Watching if is_calm && let Some(level) = self.level_above(tolerated) => {
                self.phase = Phase::Trial {
                    ends: now + TRIAL_LASTS,
                    former_discount: std::mem::replace(&mut self.discount, level),
                };
                self.peak = Some((now, level));
            }
            _ => {}
        }
    }

    fn record(&mut self, reading: Duration, now: Instant) {
        self.readings.push_back((now, reading));
        while self.readings.len() > LEVEL_READINGS && now >= self.readings[1].0 + LEVEL_FOR {
            self.readings.pop_front();
        }
        let (since, peak) = self.peak.get_or_insert((now, reading));
        *peak = reading.max(*peak);
        if now >= *since + PEAK_PERIOD {
            self.discount = self.discount.min(*peak);
            self.peak = None;
        }
    }

    /// The mean of the older half of the readings, and that of the newer half.
    fn half_means(&self) -> [Duration; 2] {
        let count = self.readings.len();
        [0..count / 2, count / 2..count].map(|half| {
            let readings = self.readings.range(half.clone());
            readings.map(|&(_, reading)| reading).sum::<Duration>() / half.len() as u32
        })
    }

    /// The highest reading, if the readings are often above `tolerated` and neither rise nor fall.
    fn level_above(&self, tolerated: Duration) -> Option<Duration> {
        let readings = || self.readings.iter().map(|&(_, reading)| reading);
        let (count, highest) = (self.readings.len(), readings().max()?);
        // The hold on events shrinks four times more slowly than it grows, so a fifth keeps it up.
        if count < LEVEL_READINGS || readings().filter(|&it| it > tolerated).count() * 5 < count {
            return None;
        }
        let (spread, [older, newer]) = (highest - readings().min()?, self.half_means());
        let is_level = older.abs_diff(newer) <= self.tolerated.max(spread / 4);
        (is_level && spread <= WIDEST_JITTER && highest <= self.longest_detour).then_some(highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delay::StandingDelay;

    const MS: Duration = Duration::from_millis(1);
    const TUNING: Tuning = Tuning::DEFAULT;

    struct Link {
        pings: StandingDelay,
        queue: LinkQueue,
        believed: Duration,
        now: Instant,
    }

    impl Link {
        fn new() -> Self {
            Self {
                pings: StandingDelay::default(),
                queue: LinkQueue::new(TUNING),
                believed: Duration::ZERO,
                now: Instant::now(),
            }
        }

        /// Pings every 10 ms. `wait` is given the queue that the node believes in. Returns the part of
        /// the time for which that was enough to hold events back.
        fn run(&mut self, millis: u32, mut wait: impl FnMut(Duration) -> Duration) -> f64 {
            let holding = (0..millis / 10).filter(|_| {
                self.now += 10 * MS;
                self.pings.observe(wait(self.believed), self.now);
                self.believed = self
                    .queue
                    .queue_in(self.pings.get(self.now), true, self.now);
                self.believed > TUNING.tolerated
            });
            holding.count() as f64 / f64::from(millis / 10)
        }
    }

    #[test]
    fn a_step_either_way_stops_passing_for_a_queue_within_a_second() {
        let mut link = Link::new();
        for path in [0, 25, 65, 300, 100, 5, 0] {
            link.run(800, |_| path * MS);
            assert_eq!(link.run(5000, |_| path * MS), 0.0, "{path} ms");
        }
        link.run(150, |_| 30 * MS);
        assert_eq!(link.believed, 30 * MS, "an old discount hid a queue");
    }

    #[test]
    fn jitter_is_seldom_taken_for_a_queue() {
        for jitter in [10, 20, 40] {
            let (mut link, mut state) = (Link::new(), 1_u32);
            let mut one_way = || {
                state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                (jitter * MS).mul_f64(f64::from(state) / f64::from(u32::MAX))
            };
            let holding = link.run(60_000, |_| one_way() + one_way());
            assert!(holding < 0.1, "{jitter} ms: {holding}");
        }
    }

    #[test]
    fn a_queue_that_grows_whenever_it_is_discounted_stays_short() {
        let (mut queue, mut longest) = (50 * MS, Duration::ZERO);
        let holding = Link::new().run(300_000, |believed| {
            queue = match believed > TUNING.crowded {
                true => (queue - MS).max(50 * MS),
                false => queue + MS / 2,
            };
            longest = longest.max(queue);
            queue
        });
        assert!(
            holding > 0.95 && longest < 80 * MS,
            "{holding}, {longest:?}"
        );
    }
}
