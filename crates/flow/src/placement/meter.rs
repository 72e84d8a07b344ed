//! Turns a node's counts into its [`Reading`].

use std::time::{Duration, Instant};

use super::{FEW, Fitness, REST, Reading, SETTLED, SHORT_WAIT};
use crate::{Gauges, Tuning};

/// A node is sick if it repeats this part of its packets to the average live client, and strained from
/// half of that.
const SICK_LOSS: f64 = 0.1;

/// The node as it is now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub sessions: u32,
    pub waiting: u32,
    /// All the clients that it has ever started.
    pub started: u64,
    /// That of its slowest shard.
    pub delay: Duration,
    pub lag: Duration,
    /// It has stopped for its lost packets.
    pub is_stopped: bool,
}

impl Counts {
    #[must_use]
    pub fn with_shard(self, shard: Gauges) -> Self {
        Self {
            waiting: self.waiting + shard.waiting as u32,
            started: self.started + shard.started,
            delay: self.delay.max(shard.delay),
            lag: self.lag.max(shard.lag),
            ..self
        }
    }
}

#[derive(Debug)]
pub struct Meter {
    read_at: Instant,
    started: u64,
    pace: f64,
    /// The clients whose losses were noted, and the sum of the parts that they lost. Both fade.
    witnesses: f64,
    lost: f64,
    lossy_since: Option<Instant>,
    /// Links that are all nearly full lose packets in turns, and must not vouch for each other in between.
    strained_until: Instant,
    /// A stopped node has no clients to lose packets to, so it cannot tell when it is well again.
    rests_until: Option<Instant>,
    rest: Duration,
    was_stopped: bool,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self {
            read_at: now,
            started: 0,
            pace: 0.0,
            witnesses: 0.0,
            lost: 0.0,
            lossy_since: None,
            strained_until: now,
            rests_until: None,
            rest: REST,
            was_stopped: false,
        }
    }

    /// Takes the packets to one client between two of its renewals, a second or more apart. It is known to be alive, and it has
    /// one vote however much it is sent.
    pub fn note_packets(&mut self, sent: u32, resent: u32) {
        self.witnesses += 1.0;
        self.lost += f64::from(resent.min(sent)) / f64::from(sent.max(1));
    }

    pub fn read(&mut self, now: Instant, counts: Counts) -> Reading {
        let passed = now - std::mem::replace(&mut self.read_at, now);
        let (memory, kept) = (Tuning::DEFAULT.memory, Tuning::DEFAULT.fading(passed));
        let started = counts.started.saturating_sub(self.started);
        self.started = counts.started;
        self.pace = self.pace * kept + started as f64 * kept.sqrt() / memory.as_secs_f64();

        let fitness = self.judge(now, counts);
        // A node with few clients must remember them for longer.
        let lasting = (-passed.div_duration_f64(SETTLED)).exp();
        let kept = (f64::from(FEW) / self.witnesses).clamp(kept.min(lasting), lasting);
        self.witnesses *= kept;
        self.lost *= kept;
        Reading {
            sessions: counts.sessions,
            waiting: counts.waiting,
            pace: self.pace.round() as u32,
            delay: counts.delay,
            lag: counts.lag,
            fitness,
        }
    }

    fn judge(&mut self, now: Instant, counts: Counts) -> Fitness {
        let (tuning, is_stopped) = (Tuning::DEFAULT, counts.is_stopped);
        let loss = self.lost / self.witnesses.max(f64::from(FEW));
        self.lossy_since = (loss > SICK_LOSS).then(|| self.lossy_since.unwrap_or(now));
        let lasts = match counts.sessions > tuning.early_deliveries {
            // One event for so many can cost each a packet, which they show with their next renewals.
            true => tuning.longest_hold + tuning.patience,
            // If every node is about to say the same, the others have said by then that they are strained.
            false => 2 * SHORT_WAIT,
        };
        let is_lossy = (self.lossy_since).is_some_and(|since| now >= since + lasts);
        if is_stopped && !self.was_stopped {
            let has_relapsed = (self.rests_until).is_some_and(|until| now < until + self.rest);
            self.rest = match has_relapsed {
                true => (self.rest * 2).min(REST * FEW),
                false => REST,
            };
            self.rests_until = Some(now + self.rest);
        } else if !is_stopped {
            self.rests_until = self.rests_until.filter(|&until| now >= until);
        }
        self.was_stopped = is_stopped;
        if loss > SICK_LOSS / 2.0 {
            self.strained_until = now + SETTLED;
        }
        if is_lossy || self.rests_until.is_some_and(|until| now < until) {
            Fitness::Sick
        } else if now < self.strained_until {
            Fitness::Strained
        } else {
            Fitness::Well
        }
    }
}
