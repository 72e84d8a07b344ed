//! When a connection is sent the events that it is owed.
//!
//! A socket write costs as much as dozens of events in it, and events are the only packets that a
//! node can make fewer: held twice as long, the same events take half the writes. So a connection
//! waits from its first event for the *hold*, and one write carries all that have come by then. A
//! quiet shard has no hold.
//!
//! ```text
//!                                      hold
//! nothing starts, no queue stands      none
//! clients are starting                 160 ms at least
//! a queue of 3 to 20 ms stands         0 to 3 s; for the shard's own queue, 1 s unless clients wait
//! ```
//!
//! A few deliveries in each hold need not wait for it. That costs a fleet nothing, since they are
//! its oldest, and it keeps a small audience current. Connections with few watches have a line of
//! their own under the same rule, so a monitor is such an audience even beside a fleet.

use std::time::{Duration, Instant};

use crate::{
    Ticket, Tuning,
    delay::Delays,
    line::{self, Line, Tickets},
};

/// A hold shrinks this many times more slowly than time passes. One that shrinks sends extra
/// writes, so falling as fast as it rose would fill the link again.
const FALL: u32 = 4;

#[derive(Debug)]
pub struct Deliveries<T> {
    tuning: Tuning,
    tickets: Tickets,
    /// Connections with few watches, and the rest.
    classes: [Class<T>; 2],
    hold: Duration,
    /// Deliveries that have shared a renewal's write since the last pass.
    riders: usize,
}

#[derive(Debug)]
struct Class<T> {
    line: Line<T>,
    /// A token bucket, as the time up to which early deliveries have been spent.
    spent_until: Instant,
}

impl<T> Deliveries<T> {
    pub(crate) fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            classes: [(); 2].map(|()| Class {
                line: Line::new(),
                spent_until: now,
            }),
            hold: Duration::ZERO,
            riders: 0,
        }
    }

    /// `delivery` is one write's worth, for a connection with so many `watches`.
    pub fn join(&mut self, delivery: T, watches: usize, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        let class = &mut self.classes[usize::from(watches > self.tuning.few_watches)];
        class.line.insert(ticket, delivery);
        ticket
    }

    /// Takes out a delivery to share a renewal's write, if the pass has a turn left. That saves a
    /// packet but not the encoding, which would otherwise lengthen the pass without limit.
    pub fn ride(&mut self, ticket: Ticket) -> Option<T> {
        let has_turn = self.riders < self.tuning.most_turns;
        let delivery = has_turn.then(|| self.leave(ticket)).flatten()?;
        self.riders += 1;
        Some(delivery)
    }

    pub fn leave(&mut self, ticket: Ticket) -> Option<T> {
        let mut classes = self.classes.iter_mut();
        classes.find_map(|class| class.line.remove(&ticket))
    }

    pub(crate) fn hold(&self) -> Duration {
        self.hold
    }

    pub(crate) fn oldest(&self) -> Option<Ticket> {
        let firsts = self.classes.iter().map(|class| line::first(&class.line));
        firsts.flatten().min()
    }

    pub(crate) fn tick(&mut self, passed: Duration, delays: Delays, demand: Demand) {
        let tuning = &self.tuning;
        let in_proportion = |delay: Duration| {
            let excess = delay.min(tuning.crowded).saturating_sub(tuning.tolerated);
            let part = excess.div_duration_f64(tuning.crowded - tuning.tolerated);
            tuning.longest_hold.mul_f64(part)
        };
        let (least, most_for_shard) = match demand {
            Demand::None => (Duration::ZERO, tuning.busy_hold),
            Demand::Starting => (tuning.usual_hold, tuning.busy_hold),
            Demand::Waiting => (tuning.usual_hold, tuning.longest_hold),
        };
        let wanted =
            in_proportion(delays.link).max(in_proportion(delays.shard).min(most_for_shard));
        // A hold that grows as fast as time passes has already stopped every delivery.
        let reach = self.hold.saturating_sub(passed / FALL)..=self.hold + passed;
        self.hold = wanted.clamp(*reach.start(), *reach.end()).max(least);
    }

    /// Enough to serve the whole line in two holds, if passes stay as long as the last. Deliveries
    /// lengthen the pass too, so with more the heavy ones of an expiry would feed on themselves.
    /// Riders have had their turns already.
    pub(crate) fn turns(&mut self, last_pass: Duration) -> usize {
        let tuning = &self.tuning;
        let waiting: usize = self.classes.iter().map(|class| class.line.len()).sum();
        let part =
            last_pass.div_duration_f64(tuning.busy_hold.min(2 * self.hold.max(tuning.usual_hold)));
        let left = tuning.most_turns - std::mem::take(&mut self.riders);
        ((waiting as f64 * part).ceil() as usize)
            .min(left)
            .max(tuning.usual_turns)
    }

    /// When [`Deliveries::next`] will have one.
    pub(crate) fn due(&self) -> Option<Instant> {
        let dues = self.classes.iter().map(|class| self.due_in(class));
        dues.flatten().min()
    }

    fn due_in(&self, class: &Class<T>) -> Option<Instant> {
        let first = line::first(&class.line)?;
        let early = class.spent_until + self.hold / self.tuning.early_deliveries;
        Some(first.at_age(self.hold).min(early))
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        let due = |index: usize| Some((self.due_in(&self.classes[index])?, index));
        let (_, index) = (0..2).filter_map(due).min().filter(|&(at, _)| at <= now)?;
        let class = &mut self.classes[index];
        let unspent = (now - class.spent_until).min(self.hold);
        class.spent_until = now - unspent.saturating_sub(self.hold / self.tuning.early_deliveries);
        class.line.pop_first().map(|(_, delivery)| delivery)
    }
}

/// What new clients want of the shard.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Demand {
    None,
    /// Their registrations are about to go to everyone.
    Starting,
    /// They need the store more than a late event does.
    Waiting,
}

#[cfg(test)]
mod tests;
