//! When a connection is sent the events that it is owed.
//!
//! A socket write costs as much as dozens of events in it, and events are the only packets that a
//! node can make fewer. So a connection waits from its first event for a *hold*, and one write
//! carries all that have come by then. If the connection is written to sooner, as for the answer to a
//! renewal, the events ride on that write and cost no packet at all.
//!
//! There are two holds. The long one outlasts the time between two renewals, and so is for those
//! who have one coming. [`Deliveries::wait_for`] says who waits for which.
//!
//! ```text
//!                                            brief hold     long hold
//! nothing starts, and there is room          none           none
//! a few clients are starting                 0 to 160 ms    the same
//! a crowd is                                 160 ms         up to 3 s
//! the shard is busy 75 to 100% of the time   none           0 to 3 s
//! a queue stands on the link                 0 to 1 s       0 to 3 s
//! ```
//!
//! Past that, a full shard's lines just grow, and each write carries more.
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
    /// One for each [`Wait`]. They take turns, so that none stands behind another that is late.
    lanes: [Lane<T>; Wait::ALL.len()],
    last_served: usize,
    /// The parts of the brief and the long hold that follow a shortage, and so must fall slowly.
    for_shortage: [Duration; 2],
    /// Deliveries that have shared a renewal's write since the last pass.
    riders: usize,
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

#[derive(Debug)]
struct Lane<T> {
    line: Line<T>,
    hold: Duration,
    /// The time between two deliveries that go early, if any may.
    early_spacing: Option<Duration>,
    /// A token bucket, as the time up to which early deliveries have been spent.
    spent_until: Instant,
}

impl Wait {
    const ALL: [Self; 4] = [Self::Monitor, Self::Brief, Self::Long, Self::Patient];

    pub fn is_for_renewal(self) -> bool {
        self >= Self::Long
    }
}

impl<T> Deliveries<T> {
    pub(crate) fn new(tuning: Tuning, now: Instant) -> Self {
        let mut deliveries = Self {
            tuning,
            tickets: Tickets::default(),
            lanes: Wait::ALL.map(|_| Lane {
                line: Line::default(),
                hold: Duration::ZERO,
                early_spacing: None,
                spent_until: now,
            }),
            last_served: 0,
            for_shortage: Default::default(),
            riders: 0,
        };
        deliveries.set_holds(Duration::ZERO, Duration::ZERO);
        deliveries
    }

    /// An event `is_urgent` if it may hand over a lock, or is on the key that everyone watches.
    pub fn wait_for(&self, audience: Audience, is_urgent: bool) -> Wait {
        if audience.is_patient && !is_urgent {
            Wait::Patient
        } else if audience.watches <= self.tuning.few_watches {
            Wait::Monitor
        } else if audience.renews && !is_urgent {
            Wait::Long
        } else {
            Wait::Brief
        }
    }

    /// `delivery` is one write's worth.
    pub fn join(&mut self, delivery: T, wait: Wait, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        self.lanes[wait as usize].line.insert(ticket, delivery);
        ticket
    }

    /// For a delivery that has gained an event which can `wait` only so long. The time that it has
    /// waited counts.
    pub fn hurry(&mut self, ticket: Ticket, wait: Wait) {
        let (sooner, later) = self.lanes.split_at_mut(wait as usize + 1);
        let delivery = (later.iter_mut()).find_map(|lane| lane.line.remove_entry(&ticket));
        sooner[wait as usize].line.extend(delivery);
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
        (self.lanes.iter_mut()).find_map(|lane| lane.line.remove(&ticket))
    }

    pub(crate) fn hold(&self, wait: Wait) -> Duration {
        self.lanes[wait as usize].hold
    }

    /// The longest that any has waited, apart from the time that it may wait for a renewal.
    pub(crate) fn lag(&self, now: Instant) -> Duration {
        let lag_in = |(wait, lane): (Wait, &Lane<T>)| {
            let excused = lane.hold * wait.is_for_renewal().into();
            Some(line::first(&lane.line)?.age(now).saturating_sub(excused))
        };
        let lags = Wait::ALL.into_iter().zip(&self.lanes).filter_map(lag_in);
        lags.max().unwrap_or_default()
    }

    /// The shard has been `busy` for that part of its time, and has just admitted so many `starts`.
    /// It `has_starting` if some of those have yet to finish.
    pub(crate) fn tick(
        &mut self,
        passed: Duration,
        link: Duration,
        busy: f64,
        (starts, has_starting): (f64, bool),
    ) {
        let tuning = &self.tuning;
        let part_of = |hold: Duration, part: f64| hold.mul_f64(part.clamp(0.0, 1.0));
        let excess = link.saturating_sub(tuning.tolerated);
        let queue = excess.div_duration_f64(tuning.crowded - tuning.tolerated);
        let shortage = 1.0 - 100.0 * (1.0 - busy) / f64::from(tuning.spare_percent);
        let wanted = [
            part_of(tuning.brief_hold, queue),
            part_of(tuning.longest_hold, queue.max(shortage)),
        ];
        // A hold that grows as fast as time passes has already stopped every delivery.
        for (hold, wanted) in self.for_shortage.iter_mut().zip(wanted) {
            *hold = wanted.clamp(hold.saturating_sub(passed / FALL), *hold + passed);
        }
        // Their registrations are about to go to everyone.
        let (few, many) = (tuning.least_window as f64, tuning.usual_window as f64);
        let for_starts = part_of(tuning.usual_hold, starts.floor() / few) * has_starting.into();
        let for_crowd = part_of(tuning.longest_hold, (starts - few) / many);
        let brief = self.for_shortage[0].max(for_starts);
        self.set_holds(brief, self.for_shortage[1].max(for_crowd).max(brief));
    }

    fn set_holds(&mut self, brief: Duration, long: Duration) {
        for (wait, lane) in Wait::ALL.into_iter().zip(&mut self.lanes) {
            lane.hold = match wait {
                Wait::Monitor | Wait::Brief => brief,
                Wait::Long => long,
                Wait::Patient => self.tuning.longest_hold,
            };
            lane.early_spacing =
                (wait != Wait::Patient).then(|| lane.hold / self.tuning.early_deliveries);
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
        self.lanes.iter().filter_map(Lane::due).min()
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        let count = self.lanes.len();
        self.last_served = (1..=count)
            .map(|step| (self.last_served + step) % count)
            .find(|&index| self.lanes[index].due().is_some_and(|at| at <= now))?;
        self.lanes[self.last_served].pop(now)
    }
}

impl<T> Lane<T> {
    fn due(&self) -> Option<Instant> {
        let held_until = line::first(&self.line)?.at_age(self.hold);
        let early = self.early_spacing.map(|spacing| self.spent_until + spacing);
        Some(early.map_or(held_until, |early| early.min(held_until)))
    }

    fn pop(&mut self, now: Instant) -> Option<T> {
        let unspent = (now - self.spent_until).min(self.hold);
        self.spent_until = now - unspent.saturating_sub(self.early_spacing.unwrap_or_default());
        self.line.pop_first().map(|(_, delivery)| delivery)
    }
}

#[cfg(test)]
mod tests;
