//! Deals out a shard's work that can wait, a little for each pass over the work that cannot.
//!
//! A *pass* is the time until everything that was ready to run has run once, and a renewal waits for
//! several. More turns in a pass would get no more done, since the next pass follows at once. They
//! would only make renewals late, and clients repeat a late renewal, which can fill a shard by itself.
//! So a pass has a few turns of each kind, however many wait. Those numbers
//! are the kinds' shares of the time that running clients leave.

use std::time::{Duration, Instant};

use crate::{
    Timetable, Tuning,
    delay::{Delays, StandingDelay},
    deliveries::{Deliveries, Wait},
    starts::Starts,
};

/// One shard's. `C` stands for a client's connection, and `D` for a write's worth of events.
///
/// The driver calls [`Scheduler::tick`] if [`Scheduler::tick_due`] has come, and then
/// [`Scheduler::pass`]. It does so again when `pass` says, or sooner if someone joins a line.
#[derive(Debug)]
pub struct Scheduler<C, D> {
    pub starts: Starts<C>,
    pub deliveries: Deliveries<D>,
    /// How long a connection that has ended waits to be cleared away.
    pub teardown: Timetable,
    tuning: Tuning,
    lateness: StandingDelay,
    ticked: Instant,
    /// The part of its time in which the shard has lately had work.
    busy: f64,
    delay: Duration,
    lag: Duration,
    /// When the last turns were given, unless the scheduler has rested since.
    pass_began: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Turn<C, D> {
    Deliver(D),
    /// Shake hands and greet it if that is still to do, and let all its calls through from now on.
    Admit(C),
    /// The same, but it is not admitted, or is so no more.
    Greet(C),
}

/// Where the loops stand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    pub shard_delay: Duration,
    /// What the three queues have lately added to a call, on average. A host that takes the CPU away in
    /// slices shows only here: between two of them the shard is on time, so no queue stands.
    pub delay: Duration,
    /// The part of that which is apply's.
    pub lag: Duration,
    pub busy: f64,
    pub brief_hold: Duration,
    pub long_hold: Duration,
    /// How long the first connection in line has been owed an event, apart from waiting for a renewal.
    pub delivery_lag: Duration,
    pub window: usize,
    pub starting: usize,
    /// All that have had a slot and used it.
    pub started: u64,
    /// In any line, before their handshake or after it.
    pub waiting: usize,
    /// For how long the next of those has waited.
    pub line_wait: Duration,
}

impl<C: Clone, D> Scheduler<C, D> {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            starts: Starts::new(tuning),
            deliveries: Deliveries::new(tuning, now),
            teardown: Timetable::new(tuning.teardown_spacing, 4 * tuning.patience),
            tuning,
            lateness: StandingDelay::new(tuning),
            ticked: now,
            busy: 0.0,
            delay: Duration::ZERO,
            lag: Duration::ZERO,
            pass_began: None,
        }
    }

    pub fn tick_due(&self) -> Instant {
        self.ticked + self.tuning.tick
    }

    /// Moves the loops. `link` is the network's standing delay, and `apply_lag` how long committed
    /// entries wait. Since the last tick, the shard has had work for `busy`. A client `is_busy` once it
    /// has made a call, if it has been heard in that time or awaits a reply.
    pub fn tick(
        &mut self,
        now: Instant,
        link: Duration,
        apply_lag: Duration,
        busy: Duration,
        is_busy: impl Fn(&C) -> bool,
    ) {
        let lateness = now - self.tick_due();
        self.lateness.observe(lateness, now);
        // Each tick has one vote however late it is, so that one stall is soon forgotten.
        let (kept, most) = (
            self.tuning.fading(self.tuning.tick),
            self.tuning.stale_after,
        );
        let mean =
            |old: Duration, new: Duration| old.mul_f64(kept) + new.min(most).mul_f64(1.0 - kept);
        self.delay = mean(self.delay, lateness + link + apply_lag);
        self.lag = mean(self.lag, apply_lag);
        let delays = Delays {
            link,
            shard: self.lateness.get(now),
            apply: apply_lag,
        };
        let passed = now - std::mem::replace(&mut self.ticked, now);
        self.starts.tick(now, passed, delays, is_busy);
        let fading = self.tuning.fading(passed);
        let busy = busy.div_duration_f64(passed).min(1.0);
        self.busy = self.busy * fading + busy * (1.0 - fading);
        let starts = match self.starts.starting() {
            0 => 0.0,
            _ => self.starts.recent(),
        };
        // A shard that keeps up is not short of CPU, however busy it is.
        let busy = self.busy * f64::from(delays.shard > self.tuning.tolerated);
        self.deliveries.tick(passed, link, busy, starts);
    }

    /// Adds this pass's turns to `turns`, in the order of service. Returns when to call again, or
    /// `None` for as soon as the shard's other work has had a pass.
    pub fn pass(&mut self, now: Instant, turns: &mut Vec<Turn<C, D>>) -> Option<Instant> {
        use std::iter::from_fn;
        let last_pass = self.pass_began.map_or(Duration::ZERO, |began| now - began);
        let (before, tuning) = (turns.len(), self.tuning);

        turns.extend(self.starts.lapsed().map(Turn::Greet));
        let count = self.deliveries.turns(last_pass);
        turns.extend(from_fn(|| self.deliveries.next(now).map(Turn::Deliver)).take(count));
        let count = 2 * tuning.usual_turns;
        turns.extend(from_fn(|| self.starts.hear(now).map(Turn::Greet)).take(count));
        // Each admission makes the next passes longer, and deliveries fall behind in very long ones.
        let count = match last_pass > 2 * tuning.crowded {
            true => 1,
            false => tuning.usual_turns,
        };
        turns.extend(from_fn(|| self.starts.admit(now).map(Turn::Admit)).take(count));

        self.pass_began = (turns.len() > before).then_some(now);
        let tick = self.tick_due();
        let rest_until = self.deliveries.due().map_or(tick, |due| due.min(tick));
        self.pass_began.is_none().then_some(rest_until)
    }

    pub fn gauges(&self, now: Instant) -> Gauges {
        Gauges {
            shard_delay: self.lateness.get(now),
            delay: self.delay,
            lag: self.lag,
            busy: self.busy,
            brief_hold: self.deliveries.hold(Wait::Brief),
            long_hold: self.deliveries.hold(Wait::Long),
            delivery_lag: self.deliveries.lag(now),
            window: self.starts.window(),
            starting: self.starts.starting(),
            waiting: self.starts.waiting(),
            started: self.starts.started(),
            line_wait: self.starts.line_wait(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::starts::Waiting;

    const MICROS: Duration = Duration::from_micros(1);

    /// A shard whose 2,000 connections are always owed events, with `requests` to do in each pass.
    /// Returns the longest wait for a delivery, and the mean pass, over the last 10 s of 20.
    fn fan_out(requests: Duration, delivery: Duration) -> (Duration, Duration) {
        let start = Instant::now();
        let mut scheduler = Scheduler::<(), Instant>::new(Tuning::DEFAULT, start);
        for _ in 0..2000 {
            scheduler.deliveries.join(start, Wait::Brief, start);
        }
        let (half, mut now, mut turns) = (Duration::from_secs(10), start, Vec::new());
        let (mut longest, mut passes) = (Duration::ZERO, 0);
        while now < start + 2 * half {
            if now >= scheduler.tick_due() {
                let (none, busy) = (Duration::ZERO, Duration::MAX);
                scheduler.tick(now, none, none, busy, |()| false);
            }
            scheduler.pass(now, &mut turns);
            let counts = now >= start + half;
            passes += u32::from(counts);
            for turn in turns.drain(..) {
                let Turn::Deliver(since) = turn else {
                    unreachable!("no client is new")
                };
                longest = longest.max((now - since) * u32::from(counts));
                now += delivery;
                scheduler.deliveries.join(now, Wait::Brief, now);
            }
            now += requests;
        }
        (longest, half / passes)
    }

    #[test]
    fn a_busy_shard_delays_events_only_once_it_falls_behind() {
        let hold_if_late_by = |lateness: Duration| {
            let mut scheduler = Scheduler::<(), ()>::new(Tuning::DEFAULT, Instant::now());
            for _ in 0..200 {
                let (now, none) = (scheduler.tick_due() + lateness, Duration::ZERO);
                scheduler.tick(now, none, none, Duration::MAX, |()| false);
            }
            scheduler.deliveries.hold(Wait::Long)
        };
        assert_eq!(hold_if_late_by(1000 * MICROS), Duration::ZERO);
        assert!(hold_if_late_by(10_000 * MICROS) > Duration::from_secs(2));
    }

    /// If late starts earned turns, a shard would admit more the slower it was.
    #[test]
    fn a_long_pass_admits_one_even_after_starts_that_were_too_slow() {
        let (start, none) = (Instant::now(), Duration::ZERO);
        let mut scheduler = Scheduler::<(), ()>::new(Tuning::DEFAULT, start);
        for _ in 0..20 {
            let place = scheduler.starts.place([127, 0, 0, 1].into(), start);
            scheduler.starts.join(place, Waiting::New, ());
        }
        scheduler.pass(start, &mut Vec::new());
        let (late, mut turns) = (start + Tuning::DEFAULT.longest_start, Vec::new());
        scheduler.tick(late, none, none, none, |()| true);
        scheduler.pass(late, &mut turns);
        let admitted = turns.iter().filter(|it| **it == Turn::Admit(()));
        assert_eq!(admitted.count(), 1);
    }

    #[test]
    fn whatever_they_cost_neither_requests_nor_deliveries_starve_the_other() {
        for requests in [50, 2_000, 20_000] {
            for delivery in [5, 25, 250] {
                let (wait, pass) = fan_out(requests * MICROS, delivery * MICROS);
                let case = format!("{requests} and {delivery} µs: {wait:?}, {pass:?}");
                assert!(wait <= Duration::from_secs(2), "{case}");
                assert!(pass <= 2 * requests * MICROS + 10_000 * MICROS, "{case}");
            }
        }
    }
}
