//! When a connection is sent the events that it is owed.
//!
//! A socket write costs as much as dozens of events in it, and events are the only packets that a
//! node can make fewer: held twice as long, the same events take half the writes. So a connection
//! waits from its first event for the *hold*, and one write carries all that have come by then. A
//! quiet shard has no hold.
//!
//! ```text
//!                                          hold
//! nothing starts, and there is room        none
//! clients are starting                     160 ms at least, or less for just a few
//! the shard is busy 75 to 100% of the time 0 to 1 s, except for single keys
//! a queue stands on the link               0 to 3 s
//! ```
//!
//! A delivery that has an event on a single key, such as a global switch, waits as if the shard had
//! time. Past that, a full shard's line just grows, and each write carries more.
//!
//! A few deliveries in each hold need not wait for it. That costs a fleet nothing, since they are
//! its oldest, and it keeps a small audience current. Connections with few watches have a line of
//! their own under the same rule, so a monitor is such an audience even beside a fleet.

use std::time::{Duration, Instant};

use crate::{
    Ticket, Tuning,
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
    last_class: usize,
    hold: Duration,
    key_hold: Duration,
    /// Deliveries that have shared a renewal's write since the last pass.
    riders: usize,
}

#[derive(Debug)]
struct Class<T> {
    /// Deliveries with events on ranges only, and those with one on a single key.
    lines: [Line<T>; 2],
    /// A token bucket, as the time up to which early deliveries have been spent.
    spent_until: Instant,
}

impl<T> Deliveries<T> {
    pub(crate) fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            classes: [(); 2].map(|()| Class {
                lines: Default::default(),
                spent_until: now,
            }),
            last_class: 0,
            hold: Duration::ZERO,
            key_hold: Duration::ZERO,
            riders: 0,
        }
    }

    /// `delivery` is one write's worth, for a connection with so many `watches`.
    pub fn join(&mut self, delivery: T, watches: usize, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        let class = &mut self.classes[usize::from(watches > self.tuning.few_watches)];
        class.lines[0].insert(ticket, delivery);
        ticket
    }

    /// For a delivery that has gained an event on a single key. The time that it has waited counts.
    pub fn note_single_key(&mut self, ticket: Ticket) {
        for Class {
            lines: [ranges, keys],
            ..
        } in &mut self.classes
        {
            keys.extend(ranges.remove_entry(&ticket));
        }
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
        let mut lines = self.classes.iter_mut().flat_map(|class| &mut class.lines);
        lines.find_map(|line| line.remove(&ticket))
    }

    pub(crate) fn hold(&self) -> Duration {
        self.hold
    }

    pub(crate) fn oldest(&self) -> Option<Ticket> {
        let lines = self.classes.iter().flat_map(|class| &class.lines);
        lines.filter_map(line::first).min()
    }

    /// The shard has been `busy` for that part of its time, and has just admitted so many `starts`.
    pub(crate) fn tick(&mut self, passed: Duration, link: Duration, busy: f64, starts: f64) {
        let tuning = &self.tuning;
        let part_of = |hold: Duration, part: f64| hold.mul_f64(part.clamp(0.0, 1.0));
        // Their registrations are about to go to everyone.
        let least = part_of(
            tuning.usual_hold,
            starts.floor() / tuning.least_window as f64,
        );
        let excess = link.saturating_sub(tuning.tolerated);
        let queue = excess.div_duration_f64(tuning.crowded - tuning.tolerated);
        let for_link = part_of(tuning.longest_hold, queue);
        let shortage = 1.0 - 100.0 * (1.0 - busy) / f64::from(tuning.spare_percent);
        let for_both = for_link.max(part_of(tuning.busy_hold, shortage));
        // A hold that grows as fast as time passes has already stopped every delivery.
        for (hold, wanted) in [(&mut self.hold, for_both), (&mut self.key_hold, for_link)] {
            *hold = wanted
                .clamp(hold.saturating_sub(passed / FALL), *hold + passed)
                .max(least);
        }
    }

    /// A few, and in a long pass enough for the slowest pace, toward which riders count. The length
    /// of the line has no say: more turns would only make each pass longer.
    pub(crate) fn turns(&mut self, last_pass: Duration) -> usize {
        let tuning = &self.tuning;
        let owed = last_pass.div_duration_f64(tuning.slowest_delivery).ceil() as usize;
        let riders = std::mem::take(&mut self.riders);
        (owed.min(tuning.most_turns).saturating_sub(riders)).max(tuning.usual_turns)
    }

    /// When [`Deliveries::next`] will have one.
    pub(crate) fn due(&self) -> Option<Instant> {
        let dues = self.classes.iter().map(|class| self.due_in(class));
        dues.flatten().min()
    }

    fn due_in(&self, class: &Class<T>) -> Option<Instant> {
        let (held_until, _) = self.first_in(class)?;
        let early = class.spent_until + self.hold / self.tuning.early_deliveries;
        Some(held_until.min(early))
    }

    /// When the first of the class's holds ends, and in which line.
    fn first_in(&self, class: &Class<T>) -> Option<(Instant, usize)> {
        let ends = |((line, hold), index)| Some((line::first(line)?.at_age(hold), index));
        self.with_holds(class).zip(0..).filter_map(ends).min()
    }

    fn with_holds<'a>(&self, class: &'a Class<T>) -> impl Iterator<Item = (&'a Line<T>, Duration)> {
        class.lines.iter().zip([self.hold, self.key_hold])
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        // The classes take turns, so that a monitor does not stand behind a fleet that is late.
        let is_due = |&index: &usize| {
            self.due_in(&self.classes[index])
                .is_some_and(|at| at <= now)
        };
        let index = [1 - self.last_class, self.last_class]
            .into_iter()
            .find(is_due)?;
        self.last_class = index;
        let (_, line) = self.first_in(&self.classes[index])?;
        let class = &mut self.classes[index];
        let unspent = (now - class.spent_until).min(self.hold);
        class.spent_until = now - unspent.saturating_sub(self.hold / self.tuning.early_deliveries);
        class.lines[line].pop_first().map(|(_, delivery)| delivery)
    }
}

#[cfg(test)]
mod tests;
