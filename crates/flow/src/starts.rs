//! A window on the clients that are starting.
//!
//! A start is some 27 round trips in a row, so a node finishes a few quickly or all of them late. A
//! connection therefore takes a place in the window when it is admitted, and keeps it until its
//! client goes quiet. Whatever slows a start then slows admission by itself. The window grows while
//! no queue stands, so a slow disk or a long path only widens it.
//!
//! **A client is held before its greeting,** the server's HTTP/2 settings. gRPC's libraries dial
//! every endpoint, and send each call to the next one that has greeted them. So the first node with
//! room starts the instance, none of its calls ever waits at a node that has greeted it, and a node
//! with a long line holds up nobody. A slow node also greets late, by what a start would lose
//! there. That takes it out of the rotation if others are quicker, and only delays if none is.
//!
//! Two kinds of client are greeted before they are admitted: one that calls without waiting, and
//! one that has waited for so long that a session could be at stake. Their renewals pass, and their
//! other calls wait at the connection's place in line, however often they are repeated.

use std::time::{Duration, Instant};

use crate::{
    Ticket, Tuning,
    delay::Delays,
    line::{self, Line, Tickets},
};

/// What a stock client's start multiplies a delay by.
const ROUND_TRIPS: u32 = 27;
/// Each tick moves the window, and the mean delay, by one part in this many.
const STEPS: u32 = 16;

/// Why a connection stands in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    ForGreeting,
    /// It has been greeted, and has a call that waits.
    WithCall,
    /// The same, from an instance that began elsewhere. These go ahead of all others.
    Begun,
}

/// Whether a call on a connection that waited in vain, and was greeted so long ago, is from an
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
    tuning: Tuning,
    tickets: Tickets,
    /// One for each kind of [`Waiting`].
    lines: [Line<T>; 3],
    starting: Vec<Start<T>>,
    window: usize,
    delays: Delays,
    /// Steadier than the worst of `delays`, so that one good tick does not put a slow node back.
    mean_delay: Duration,
}

#[derive(Debug)]
struct Start<T> {
    client: T,
    admitted: Instant,
    last_busy: Instant,
}

impl<T: Clone> Starts<T> {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            lines: Default::default(),
            starting: Vec::new(),
            window: tuning.usual_window,
            delays: Delays::default(),
            mean_delay: Duration::ZERO,
        }
    }

    /// A connection's place, for as long as it lasts.
    pub fn ticket(&mut self, now: Instant) -> Ticket {
        self.tickets.issue(now)
    }

    /// Puts a connection in line, or moves it to another.
    pub fn join(&mut self, ticket: Ticket, waiting: Waiting, client: T) {
        self.leave(ticket);
        self.lines[waiting as usize].insert(ticket, client);
    }

    pub fn leave(&mut self, ticket: Ticket) {
        for line in &mut self.lines {
            line.remove(&ticket);
        }
    }

    /// Whether a new client that checks the node's health as it waits had better come back later.
    /// Thousands of those fill a link by themselves, and a node that is behind the log may be the
    /// only one. A line that is long only because the shard is busy moves as fast as any other.
    pub fn is_worth_leaving(&self, now: Instant) -> bool {
        let first = line::first(&self.lines[Waiting::WithCall as usize]);
        first.is_some_and(|first| first.age(now) > self.tuning.patience)
            && self.delays.link.max(self.delays.apply) > self.tuning.tolerated
    }

    pub(crate) fn waiting(&self) -> usize {
        self.lines.iter().map(Line::len).sum()
    }

    pub(crate) fn starting(&self) -> usize {
        self.starting.len()
    }

    pub(crate) fn window(&self) -> usize {
        self.window
    }

    pub(crate) fn greeting_delay(&self) -> Duration {
        self.mean_delay.saturating_sub(self.tuning.crowded) * ROUND_TRIPS
    }

    pub(crate) fn tick(&mut self, now: Instant, delays: Delays, is_busy: impl Fn(&T) -> bool) {
        let tuning = &self.tuning;
        self.starting.retain_mut(|start| {
            if is_busy(&start.client) {
                start.last_busy = now;
            }
            now - start.last_busy < tuning.quiet && now - start.admitted < tuning.longest_start
        });
        let step = self.window.div_ceil(STEPS as usize);
        self.window = match delays.worst() > tuning.crowded {
            true => (self.window - step).max(tuning.least_window),
            // A window that is not used proves nothing, and would let the next storm in at once.
            false => (self.window + step).min(tuning.usual_window.max(2 * self.starting.len())),
        };
        let telling = tuning.crowded + tuning.longest_greeting / ROUND_TRIPS;
        self.mean_delay = (self.mean_delay * (STEPS - 1) + delays.worst().min(telling)) / STEPS;
        self.delays = delays;
    }

    /// The next client that may start, if there is room.
    pub(crate) fn admit(&mut self, now: Instant) -> Option<T> {
        if self.starting.len() >= self.window {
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
        self.starting.push(Start {
            client: client.clone(),
            admitted: now,
            last_busy: now,
        });
        Some(client)
    }

    /// The next client that must be greeted although there is no room. It leaves the line until it
    /// makes a call.
    pub(crate) fn overdue_greeting(&mut self, now: Instant) -> Option<T> {
        let first = self.lines[Waiting::ForGreeting as usize].first_entry()?;
        (first.key().age(now) >= self.tuning.longest_greeting).then(|| first.remove())
    }
}

#[cfg(test)]
mod tests;
