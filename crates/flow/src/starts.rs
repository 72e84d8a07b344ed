//! A window on the clients that are starting.
//!
//! A start is some 27 round trips in a row, so a node finishes a few quickly or all of them late. A
//! connection therefore takes a place in the window when it is admitted, and keeps it until its
//! client goes quiet or leaves. Whatever slows a start then slows admission by itself. The window grows
//! while no queue stands, so a slow disk or a long path only widens it.
//!
//! **A client is held before its greeting,** the server's HTTP/2 settings. gRPC's libraries dial
//! every endpoint, and send each call to the next one that has greeted them. So the first node with
//! room starts the instance, and a node with a long line holds up nobody.
//! A slow node also greets late, by what a start would lose
//! there. That takes it out of the rotation if others are quicker, and only delays if none is.
//!
//! Three kinds of client have been greeted and are not admitted: one that calls without waiting, one
//! that has waited for so long that a session could be at stake, and one that made no use of its
//! admission. Their renewals pass. Their other calls wait at the connection's place in line, however
//! often they are repeated, or ahead of all new clients if the instance has begun.

mod losses;
pub mod shedding;

use std::time::{Duration, Instant};

pub use self::losses::Packets;
use self::{
    losses::Losses,
    shedding::{Shedder, Trouble},
};
use crate::{
    Ticket, Tuning,
    delay::Delays,
    line::{self, Line, Tickets},
};

/// What a stock client's start multiplies a delay by.
const ROUND_TRIPS: u32 = 27;

/// Why a connection stands in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    ForGreeting,
    /// It has been greeted, and has a call that waits.
    WithCall,
    /// The same, from an instance that began elsewhere. These go ahead of all others.
    Begun,
}

/// Whether a call on a connection that waited for its greeting, and has had it for so long, is from an
/// instance that has [`Waiting::Begun`]. One that had no other node would have called at once.
pub fn shows_a_start_elsewhere(
    tuning: &Tuning,
    since_greeting: Duration,
    asks_for_lease: bool,
) -> bool {
    since_greeting > tuning.quiet && !asks_for_lease
}

#[derive(Debug)]
pub struct Starts<T> {
    /// Another node's links are much better. Lost packets make no queue, so no delay shows this.
    pub is_badly_linked: bool,
    /// Most other replicas have much shorter lines.
    pub others_have_shorter_lines: bool,
    pub shedder: Shedder,
    tuning: Tuning,
    tickets: Tickets,
    /// One for each kind of [`Waiting`].
    lines: [Line<T>; 3],
    starting: Vec<Start<T>>,
    lapsed: Vec<T>,
    window: usize,
    /// Places beyond the window, lent while the shard is idle.
    spare: usize,
    losses: Losses,
    /// The starts of the present storm that have finished since the node was last crowded.
    carried: usize,
    delays: Delays,
    /// Steadier than the worst of `delays`, so that one good tick does not put a slow node back.
    mean_delay: Duration,
    /// Admissions, each fading away over [`Tuning::memory`].
    recent: f64,
    /// How many have joined as [`Waiting::Begun`] since this was last taken.
    pub(crate) begun: u32,
}

#[derive(Debug)]
struct Start<T> {
    client: T,
    admitted: Instant,
    has_called: bool,
    /// Counts ticks, not time: a shard that is late has not read what its clients sent.
    quiet: Duration,
}

impl<T: Clone> Starts<T> {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            is_badly_linked: false,
            others_have_shorter_lines: false,
            shedder: Shedder::new(&tuning),
            tuning,
            tickets: Tickets::default(),
            lines: Default::default(),
            starting: Vec::new(),
            lapsed: Vec::new(),
            window: tuning.usual_window,
            spare: 0,
            losses: Losses::new(tuning),
            carried: 0,
            delays: Delays::default(),
            mean_delay: Duration::ZERO,
            recent: 0.0,
            begun: 0,
        }
    }

    /// A connection's place, for as long as it lasts.
    pub fn ticket(&mut self, now: Instant) -> Ticket {
        self.tickets.issue(now)
    }

    /// Puts a connection in line, or moves it to another.
    pub fn join(&mut self, ticket: Ticket, waiting: Waiting, client: T) {
        let is_new = !self.lines[waiting as usize].contains_key(&ticket);
        self.begun += u32::from(waiting == Waiting::Begun && is_new);
        self.leave(ticket);
        self.lines[waiting as usize].insert(ticket, client);
    }

    pub fn leave(&mut self, ticket: Ticket) {
        for line in &mut self.lines {
            line.remove(&ticket);
        }
    }

    /// Frees the place of a client that has gone, and tells whether it had one.
    pub fn end(&mut self, is_it: impl Fn(&T) -> bool) -> bool {
        let place = self.starting.iter().position(|start| is_it(&start.client));
        place.map(|place| self.starting.remove(place)).is_some()
    }

    /// Whether a new client that checks the node's health as it waits had better come back later.
    /// Thousands of those fill a link by themselves, and a node that is behind the log may be the
    /// only one. A line that is long only because the shard is busy moves as fast as any other.
    pub fn is_worth_leaving(&self, now: Instant) -> bool {
        self.is_line_long(now) && self.delays.link.max(self.delays.apply) > self.tuning.tolerated
    }

    /// Whether such a client had better go to another node, whatever makes the line long here.
    pub fn is_worth_changing_lines(&self, now: Instant) -> bool {
        self.others_have_shorter_lines && self.is_line_long(now)
    }

    /// Whether a session that has waited in line with `ticket` should be moved, now that a renewal
    /// has been answered. Those of a failed node may be more than a starved one can ever admit.
    pub fn sends_session_on(&mut self, ticket: Ticket, now: Instant) -> bool {
        self.others_have_shorter_lines
            && ticket.age(now) > self.tuning.longest_start
            && self.shedder.allows_departure(now)
    }

    fn is_line_long(&self, now: Instant) -> bool {
        let first = line::first(&self.lines[Waiting::WithCall as usize]);
        first.is_some_and(|first| first.age(now) > self.tuning.patience)
    }

    /// Whether calls that wait here had better be made on another node. The window of a node that
    /// is this late starts only a few clients a second, however little it has to do.
    pub fn is_outdone(&self) -> bool {
        self.is_badly_linked && self.delays.link.max(self.delays.apply) > self.tuning.patience / 4
    }

    pub(crate) fn recent(&self) -> f64 {
        self.recent
    }

    pub(crate) fn waiting(&self) -> usize {
        self.lines.iter().map(Line::len).sum()
    }

    pub(crate) fn starting(&self) -> usize {
        self.starting.len()
    }

    pub(crate) fn window(&self) -> usize {
        (self.window + self.spare).min(self.losses.ceiling())
    }

    pub(crate) fn greeting_delay(&self) -> Duration {
        match self.shedder.trouble() {
            // A client that dials every node has started elsewhere by then, and one that dials them in
            // turn loses little before it is refused.
            Some(Trouble::CutOff) => 2 * self.tuning.quiet,
            Some(Trouble::Late) => self.tuning.longest_greeting,
            None if self.is_badly_linked => self.tuning.longest_greeting,
            None => self.mean_delay.saturating_sub(self.tuning.crowded) * ROUND_TRIPS,
        }
    }

    /// Call before each tick. `packets` tells what a client has been sent since it was last asked. That
    /// takes a system call, so it is asked only while losses would count.
    pub fn count_packets(&mut self, mut packets: impl FnMut(&T) -> Packets) {
        if !self.losses.has_seen_queue() {
            return;
        }
        for start in &mut self.starting {
            let packets = packets(&start.client);
            self.losses.count(packets);
            // If one that waits for a lost reply passed for finished, losses would free places.
            if packets.are_overdue && start.has_called {
                start.quiet = Duration::ZERO;
            }
        }
    }

    pub(crate) fn tick(
        &mut self,
        now: Instant,
        passed: Duration,
        delays: Delays,
        is_busy: impl Fn(&T) -> bool,
    ) {
        let tuning = &self.tuning;
        // A client whose reply stands in the link's queue has not finished. If it passed for that, a
        // longer queue would free places faster, and so grow without end.
        let quiet = tuning.quiet + 2 * delays.link;
        self.starting.retain_mut(|start| {
            start.quiet += tuning.tick;
            if is_busy(&start.client) {
                (start.has_called, start.quiet) = (true, Duration::ZERO);
            }
            let goes_on = start.quiet < quiet && now - start.admitted < tuning.longest_start;
            if !goes_on && !start.has_called {
                self.lapsed.push(start.client.clone());
            }
            self.carried += usize::from(!goes_on && start.has_called);
            goes_on
        });
        if delays.link.max(self.mean_delay) > tuning.crowded
            || self.starting.len() + self.waiting() == 0
        {
            self.carried = 0;
        }
        // It takes as long to grow by a part as to lose one, but a late tick earns no growth.
        let part = |time: Duration| {
            (self.window as f64 * time.div_duration_f64(tuning.memory)).ceil() as usize
        };
        self.window = if delays.worst() > tuning.crowded {
            self.window
                .saturating_sub(part(passed))
                .max(tuning.least_window)
        } else {
            // A window that is not used proves nothing, and would let the next storm in at once.
            let used = self
                .starting
                .iter()
                .filter(|start| start.has_called)
                .count();
            (self.window + part(tuning.tick)).min(tuning.usual_window.max(2 * used))
        };
        (self.losses).tick(now, passed, delays.link, self.window + self.spare);
        let telling = tuning.crowded + tuning.longest_greeting / ROUND_TRIPS;
        let kept = tuning.fading(tuning.tick);
        self.mean_delay =
            self.mean_delay.mul_f64(kept) + delays.worst().min(telling).mul_f64(1.0 - kept);
        self.delays = delays;
        self.recent *= tuning.fading(passed);
    }

    /// Call after each tick. The window takes a second to triple, which suits a link whose queue shows
    /// late. But after an election or a start, a line stands before a shard that has nothing to do. So
    /// an idle shard lends places quickly once its link has carried a few whole starts, and takes them
    /// back as quickly.
    pub(crate) fn lend_places(&mut self, is_idle: bool) {
        let tuning = &self.tuning;
        let in_use = self.starting.len().saturating_sub(self.window);
        self.spare = if self.delays.link.max(self.delays.apply) > tuning.tolerated
            || self.delays.shard > tuning.crowded
        {
            self.spare / 2
        } else if self.waiting() == 0 {
            self.spare.min(2 * in_use)
        } else if is_idle
            && !self.losses.has_seen_queue()
            && self.carried >= tuning.usual_window
            && self.starting.len() + tuning.usual_window > self.window()
        {
            self.spare + tuning.usual_window
        } else {
            self.spare
        }
        .min(tuning.idle_window.saturating_sub(self.window));
    }

    /// Those that were admitted and made no call. If they kept their admission, a fleet that dials
    /// and then pauses would start all at once.
    pub(crate) fn lapsed(&mut self) -> impl Iterator<Item = T> {
        self.lapsed.drain(..)
    }

    /// The next client that may start, if there is room. The window moves too slowly to keep passes
    /// short, so one that `is_crowded` closes it to its least at once.
    pub(crate) fn admit(&mut self, now: Instant, is_crowded: bool) -> Option<T> {
        let window = match is_crowded {
            true => self.tuning.least_window.min(self.window()),
            false => self.window(),
        };
        if self.starting.len() >= window {
            return None;
        }
        let delay = self.greeting_delay();
        let [for_greeting, with_call, begun] = &mut self.lines;
        let to_greet = line::first(for_greeting).filter(|first| first.age(now) >= delay);
        let line = match (to_greet, line::first(with_call)) {
            _ if !begun.is_empty() => begun,
            (Some(silent), Some(calling)) if silent < calling => for_greeting,
            (Some(_), None) => for_greeting,
            _ => with_call,
        };
        let (_, client) = line.pop_first()?;
        self.recent += 1.0;
        self.starting.push(Start {
            client: client.clone(),
            admitted: now,
            has_called: false,
            quiet: Duration::ZERO,
        });
        Some(client)
    }

    /// The next client that must be greeted although there is no room. It leaves the line until it
    /// makes a call.
    pub(crate) fn overdue_greeting(&mut self, now: Instant) -> Option<T> {
        let longest = match self.shedder.trouble() {
            Some(Trouble::CutOff) => self.greeting_delay(),
            _ => self.tuning.longest_greeting,
        };
        let first = self.lines[Waiting::ForGreeting as usize].first_entry()?;
        (first.key().age(now) >= longest).then(|| first.remove())
    }
}

#[cfg(test)]
mod tests;
