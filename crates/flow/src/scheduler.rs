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
    handshakes::Handshakes,
    starts::Starts,
};

/// A call waits for the shard this many times: to be read, to leave in a batch, and to be answered.
/// So this many ticks make one trip. A shard that is kept off its core in bursts is often on time
/// for one tick, and seldom for all.
const TICKS_PER_TRIP: u32 = 3;
/// A timer may be this late on an idle shard, which is its baseline.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A shard that has work for less than this part of its time has room for more starts at once.
const IDLE_BELOW: f64 = 0.5;

/// One shard's. `C` stands for a client's connection, and `D` for a write's worth of events.
///
/// The driver calls [`Scheduler::tick`] if [`Scheduler::tick_due`] has come, and then
/// [`Scheduler::pass`]. It does so again when `pass` says, or sooner if someone joins a line.
#[derive(Debug)]
pub struct Scheduler<C, D> {
    pub handshakes: Handshakes<C>,
    pub starts: Starts<C>,
    pub deliveries: Deliveries<D>,
    /// How long a connection that has ended waits to be cleared away.
    pub teardown: Timetable,
    retries: Timetable,
    tuning: Tuning,
    lateness: StandingDelay,
    /// The ticks of the present trip, and how late they were in all.
    trip: (u32, Duration),
    ticked: Instant,
    /// The part of its time in which the shard has lately had work.
    busy: f64,
    /// When the last turns were given, unless the scheduler has rested since.
    pass_began: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Turn<C, D> {
    Deliver(D),
    /// Greet it if that is still to do, and let all its calls through from now on.
    Admit(C),
    /// Greet it if that is still to do. It is not admitted, or is so no more.
    Greet(C),
    Handshake(C),
}

/// Where the loops stand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    pub shard_delay: Duration,
    pub busy: f64,
    pub brief_hold: Duration,
    pub long_hold: Duration,
    /// How long the first connection in line has been owed an event, apart from waiting for a renewal.
    pub delivery_lag: Duration,
    pub window: usize,
    pub starting: usize,
    pub waiting: usize,
    pub greeting_delay: Duration,
    pub handshakes_waiting: usize,
}

impl<C: Clone, D> Scheduler<C, D> {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            handshakes: Handshakes::new(tuning),
            starts: Starts::new(tuning),
            deliveries: Deliveries::new(tuning, now),
            teardown: Timetable::new(tuning.teardown_spacing, 4 * tuning.patience),
            retries: Timetable::new(tuning.retry_spacing, tuning.longest_retry - tuning.patience),
            tuning,
            lateness: StandingDelay::new(tuning),
            trip: Default::default(),
            ticked: now,
            busy: 0.0,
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
        let late = (now - self.tick_due()).saturating_sub(TIMER_SLACK);
        self.trip = (self.trip.0 + 1, self.trip.1 + late);
        if self.trip.0 == TICKS_PER_TRIP {
            self.lateness.observe(std::mem::take(&mut self.trip).1, now);
        }
        let delays = Delays {
            link,
            shard: self.lateness.get(now),
            apply: apply_lag.saturating_sub(self.tuning.tolerated_apply),
        };
        let passed = now - std::mem::replace(&mut self.ticked, now);
        self.starts.tick(now, passed, delays, is_busy);
        (self.handshakes).tick(passed, std::mem::take(&mut self.starts.begun));
        let fading = self.tuning.fading(passed);
        let busy = busy.div_duration_f64(passed).min(1.0);
        self.starts.lend_places(busy.max(self.busy) < IDLE_BELOW);
        self.busy = self.busy * fading + busy * (1.0 - fading);
        let starts = match self.starts.starting() {
            0 => 0.0,
            _ => self.starts.recent(),
        };
        self.deliveries.tick(passed, link, self.busy, starts);
    }

    /// Adds this pass's turns to `turns`, in the order of service. Returns when to call again, or
    /// `None` for as soon as the shard's other work has had a pass.
    pub fn pass(&mut self, now: Instant, turns: &mut Vec<Turn<C, D>>) -> Option<Instant> {
        use std::iter::from_fn;
        let last_pass = self.pass_began.map_or(Duration::ZERO, |began| now - began);
        let (before, tuning) = (turns.len(), self.tuning);
        let is_crowded = last_pass > tuning.crowded;

        turns.extend(self.starts.lapsed().map(Turn::Greet));
        let count = self.deliveries.turns(last_pass);
        turns.extend(from_fn(|| self.deliveries.next(now).map(Turn::Deliver)).take(count));
        // Starts that run together share rounds, but a handshake may be bringing a session.
        let count = match self.handshakes.waiting() > tuning.handshake_turns {
            true => 1,
            false => tuning.usual_turns,
        };
        let admissions = from_fn(|| self.starts.admit(now, is_crowded).map(Turn::Admit));
        turns.extend(admissions.take(count));
        let greetings = from_fn(|| self.starts.overdue_greeting(now).map(Turn::Greet));
        turns.extend(greetings.take(tuning.usual_turns));
        (self.handshakes).serve(now, |client| turns.push(Turn::Handshake(client)));

        // After a long pass, only a short one can show that there is room again.
        self.pass_began = (turns.len() > before || is_crowded).then_some(now);
        let tick = self.tick_due();
        let rest_until = self.deliveries.due().map_or(tick, |due| due.min(tick));
        self.pass_began.is_none().then_some(rest_until)
    }

    /// When a new client that checks health as it waits should come back, if it had better leave.
    pub fn retry_after(&mut self, now: Instant) -> Option<Duration> {
        // It will go to another node, so a place in this one's timetable would only keep it idle.
        if self.starts.is_outdone() || self.starts.is_worth_changing_lines(now) {
            return Some(self.tuning.patience);
        }
        let is_worth_leaving = self.starts.is_worth_leaving(now);
        let pace = self.tuning.memory.div_f64(self.starts.recent().max(1.0));
        self.retries.spacing = pace.min(self.tuning.retry_spacing);
        is_worth_leaving.then(|| self.tuning.patience + self.retries.book(now))
    }

    pub fn gauges(&self, now: Instant) -> Gauges {
        Gauges {
            shard_delay: self.lateness.get(now),
            busy: self.busy,
            brief_hold: self.deliveries.hold(Wait::Brief),
            long_hold: self.deliveries.hold(Wait::Long),
            delivery_lag: self.deliveries.lag(now),
            window: self.starts.window(),
            starting: self.starts.starting(),
            waiting: self.starts.waiting(),
            greeting_delay: self.starts.greeting_delay(),
            handshakes_waiting: self.handshakes.waiting(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn a_late_node_sends_new_clients_to_better_ones_without_a_long_wait() {
        let hints = |is_badly_linked, link_ms: u32| {
            let mut scheduler = Scheduler::<(), ()>::new(Tuning::DEFAULT, Instant::now());
            scheduler.starts.is_badly_linked = is_badly_linked;
            let (now, none) = (scheduler.tick_due(), Duration::ZERO);
            scheduler.tick(now, link_ms * 1000 * MICROS, none, none, |()| false);
            [(); 1000].map(|()| scheduler.retry_after(now))
        };
        assert_eq!(hints(true, 850), [Some(Tuning::DEFAULT.patience); 1000]);
        assert_eq!(hints(true, 0), [None; 1000]);
        assert_eq!(hints(false, 850), [None; 1000]);
    }

    #[test]
    fn a_long_line_is_left_only_for_shorter_ones() {
        let (now, patience) = (Instant::now(), Tuning::DEFAULT.patience);
        let mut scheduler = Scheduler::<(), ()>::new(Tuning::DEFAULT, now);
        let ticket = scheduler.starts.ticket(now);
        (scheduler.starts).join(ticket, crate::starts::Waiting::WithCall, ());
        assert_eq!(scheduler.retry_after(now + 2 * patience), None);
        assert!(!(scheduler.starts).sends_session_on(ticket, now + 3 * patience));
        scheduler.starts.others_have_shorter_lines = true;
        assert!(!scheduler.starts.sends_session_on(ticket, now + patience));
        assert!((scheduler.starts).sends_session_on(ticket, now + 3 * patience));
        assert_eq!(scheduler.retry_after(now), None);
        assert_eq!(scheduler.retry_after(now + 2 * patience), Some(patience));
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
