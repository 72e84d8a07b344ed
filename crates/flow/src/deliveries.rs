//! When a connection is sent the events that it is owed.
//!
//! A socket write costs as much as dozens of events in it, and events are the only packets that a
//! node can make fewer. So a connection waits from its first event for a *hold*, and one write
//! carries all that have come by then. If the connection is written to sooner, as for the answer to a
//! renewal, the events ride on that write and cost no packet at all.
//!
//! There are two holds. The long one outlasts the time between two renewals, and is for those who
//! have one coming, or are one of a fleet. [`Deliveries::wait_for`] says who waits for which.
//!
//! ```text
//!                                            brief hold     long hold
//! nothing starts, and there is room          none           none
//! clients are starting                       0 to 160 ms    the same
//! the shard queues, and is 75 to 100% busy   none           0 to 3 s
//! a queue of 3 to 6 ms stands on the link    0 to 0.5 s     0 to 3 s
//! one of 6 to 20 ms                          up to 3 s      3 s
//! ```
//!
//! Past that, a full shard's lines just grow, and each write carries more.
//!
//! A few deliveries in each hold need not wait for it, which keeps a small audience current.
//! Connections with few watches have a line of their own under the same rule, so a monitor is such an
//! audience even beside a fleet.

mod spacing;

use std::time::{Duration, Instant};

use self::spacing::Spacing;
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
    /// One for each [`Wait`]. They take turns, so that none stands behind another that is late.
    lines: [Line<T>; Wait::ALL.len()],
    last_served: usize,
    brief_hold: Duration,
    long_hold: Duration,
    /// Token buckets for monitors and for the rest, as the times up to which early deliveries have
    /// been spent.
    spent_until: [Instant; 2],
    /// Deliveries that have shared a renewal's write since the last pass.
    riders: usize,
    spacing: Spacing,
}

/// What a delivery waits for. The shortest wait comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// The brief hold, in a line of its own.
    Monitor,
    Brief,
    Long,
    /// [`Tuning::longest_hold`], even on a calm node.
    Patient,
}

/// Who is owed an event.
#[derive(Clone, Copy, Debug)]
pub struct Audience {
    /// Those of the whole connection.
    pub watches: usize,
    /// The connection has a stream of renewals.
    pub renews: bool,
    /// Its client has asked that events wait for a renewal's answer.
    pub is_patient: bool,
}

impl Wait {
    const ALL: [Self; 4] = [Self::Monitor, Self::Brief, Self::Long, Self::Patient];

    pub fn is_for_renewal(self) -> bool {
        self >= Self::Long
    }

    /// The bucket from which it may go early, if any.
    fn bucket(self) -> Option<usize> {
        (self != Self::Patient).then_some(usize::from(self != Self::Monitor))
    }
}

impl<T> Deliveries<T> {
    pub(crate) fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            lines: Default::default(),
            last_served: 0,
            brief_hold: Duration::ZERO,
            long_hold: Duration::ZERO,
            spent_until: [now; 2],
            riders: 0,
            spacing: Spacing::new(tuning, now),
        }
    }

    /// An event `is_urgent` if it may hand over a lock, or is on the key that everyone watches.
    pub fn wait_for(&self, audience: Audience, is_urgent: bool) -> Wait {
        // etcd's Go client often renews on another node than the one that has its watches.
        let waiting = [Wait::Brief, Wait::Long].map(|wait| self.lines[wait as usize].len());
        let is_in_fleet = waiting.iter().sum::<usize>() > self.tuning.early_deliveries as usize;
        if audience.is_patient && !is_urgent {
            Wait::Patient
        } else if audience.watches <= self.tuning.few_watches {
            Wait::Monitor
        } else if (audience.renews || is_in_fleet) && !is_urgent {
            Wait::Long
        } else {
            Wait::Brief
        }
    }

    /// `delivery` is one write's worth.
    pub fn join(&mut self, delivery: T, wait: Wait, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        self.lines[wait as usize].insert(ticket, delivery);
        ticket
    }

    /// For a delivery that has gained an event which can `wait` only so long. The time that it has
    /// waited counts.
    pub fn hurry(&mut self, ticket: Ticket, wait: Wait) {
        let later = &mut self.lines[wait as usize + 1..];
        let delivery = later.iter_mut().find_map(|line| line.remove_entry(&ticket));
        self.lines[wait as usize].extend(delivery);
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
        self.lines.iter_mut().find_map(|line| line.remove(&ticket))
    }

    pub(crate) fn hold(&self, wait: Wait) -> Duration {
        match wait {
            Wait::Monitor | Wait::Brief => self.brief_hold,
            Wait::Long => self.long_hold,
            Wait::Patient => self.tuning.longest_hold,
        }
    }

    /// The longest that any has waited, apart from the time that it may wait for a renewal.
    pub(crate) fn lag(&self, now: Instant) -> Duration {
        let lag_of = |wait: Wait| {
            let age = line::first(&self.lines[wait as usize])?.age(now);
            Some(age.saturating_sub(self.hold(wait) * wait.is_for_renewal().into()))
        };
        let lags = Wait::ALL.into_iter().filter_map(lag_of);
        lags.max().unwrap_or_default()
    }

    /// The shard has been `busy` for that part of its time, and has just admitted so many `starts`.
    pub(crate) fn tick(&mut self, passed: Duration, link: Duration, busy: f64, starts: f64) {
        (self.spacing).tick(passed, link, self.lines.iter().map(Line::len).sum());
        let tuning = &self.tuning;
        let part_of = |hold: Duration, part: f64| hold.mul_f64(part.clamp(0.0, 1.0));
        let excess = link.saturating_sub(tuning.tolerated);
        let queue = excess.div_duration_f64(tuning.crowded - tuning.tolerated);
        // Every call and commit waits in that queue, and riding costs nothing but the events' age.
        let slight_queue = excess.div_duration_f64(tuning.tolerated);
        let shortage = 1.0 - 100.0 * (1.0 - busy) / f64::from(tuning.spare_percent);
        // Their registrations are about to go to everyone.
        let for_starts = part_of(
            tuning.usual_hold,
            starts.floor() / (2 * tuning.least_window) as f64,
        );
        for (hold, pressure) in [
            (&mut self.brief_hold, queue),
            (&mut self.long_hold, slight_queue.max(shortage)),
        ] {
            // A hold that grows as fast as time passes has already stopped every delivery.
            *hold = part_of(tuning.longest_hold, pressure)
                .clamp(hold.saturating_sub(passed / FALL), *hold + passed)
                .max(for_starts);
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
        let dues = Wait::ALL.into_iter().filter_map(|wait| self.due_of(wait));
        dues.min().map(|at| at.max(self.spacing.due()))
    }

    fn due_of(&self, wait: Wait) -> Option<Instant> {
        let (line, hold) = (&self.lines[wait as usize], self.hold(wait));
        let held_until = line::first(line)?.at_age(hold);
        let most = self.tuning.early_deliveries;
        // A large audience gains nothing from a few, and each is a write that would have been saved.
        let is_worth_it = wait != Wait::Long || line.len() <= most as usize;
        let bucket = wait.bucket().filter(|_| is_worth_it);
        let early = bucket.map(|bucket| self.spent_until[bucket] + hold / most);
        Some(early.map_or(held_until, |early| early.min(held_until)))
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        if now < self.spacing.due() {
            return None;
        }
        let wait = (1..=Wait::ALL.len())
            .map(|step| Wait::ALL[(self.last_served + step) % Wait::ALL.len()])
            .find(|&wait| self.due_of(wait).is_some_and(|at| at <= now))?;
        self.last_served = wait as usize;
        let joined = line::first(&self.lines[wait as usize])?.at_age(Duration::ZERO);
        (self.spacing).note_delivery(self.due_of(wait)?.max(joined), now);
        if let Some(bucket) = wait.bucket() {
            let hold = self.hold(wait);
            let unspent = (now - self.spent_until[bucket]).min(hold);
            self.spent_until[bucket] =
                now - unspent.saturating_sub(hold / self.tuning.early_deliveries);
        }
        let (_, delivery) = self.lines[wait as usize].pop_first()?;
        Some(delivery)
    }
}

#[cfg(test)]
mod tests;
