//! TLS handshakes, each of which takes as long as a hundred renewals.
//!
//! They go a few to a pass, oldest first. But a client gives up on a handshake, and in a long line
//! the first is always about to, so serving each in turn would serve nobody. Once the first has run
//! out of patience, the newest goes ahead.

use std::time::{Duration, Instant};

use crate::{
    Ticket, Tuning,
    line::{self, Line, Tickets},
};

#[derive(Debug)]
pub struct Handshakes<T> {
    tuning: Tuning,
    tickets: Tickets,
    line: Line<T>,
}

impl<T> Handshakes<T> {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            line: Line::new(),
        }
    }

    pub fn join(&mut self, client: T, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        self.line.insert(ticket, client);
        ticket
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.line.remove(&ticket);
    }

    pub(crate) fn waiting(&self) -> usize {
        self.line.len()
    }

    /// A line that stands gets most of the pass, since any who are in it may be bringing a session.
    pub(crate) fn turns(&self, now: Instant) -> usize {
        match self.longest_wait(now) >= self.tuning.crowded {
            true => 2 * self.tuning.usual_turns,
            false => 1,
        }
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        line::first(&self.line).map_or(Duration::ZERO, |first| first.age(now))
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        let next = match self.longest_wait(now) < self.tuning.patience {
            true => self.line.pop_first(),
            false => self.line.pop_last(),
        };
        next.map(|(_, client)| client)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_goes_first_until_it_is_out_of_patience() {
        let (mut handshakes, now) = (Handshakes::new(Tuning::DEFAULT), Instant::now());
        let [gone, ..] = ["gone", "a", "b", "c"].map(|client| handshakes.join(client, now));
        handshakes.leave(gone);
        assert_eq!(handshakes.next(now), Some("a"));
        assert_eq!(handshakes.next(now + Tuning::DEFAULT.patience), Some("c"));
    }

    #[test]
    fn a_line_that_stands_gets_more_turns() {
        let (mut handshakes, now) = (Handshakes::new(Tuning::DEFAULT), Instant::now());
        handshakes.join((), now);
        assert_eq!(handshakes.turns(now), 1);
        assert_eq!(handshakes.turns(now + Tuning::DEFAULT.crowded), 6);
    }
}
