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

    /// Long passes get more, so that other work cannot starve them.
    pub(crate) fn turns(&self, last_pass: Duration) -> usize {
        let more = last_pass.div_duration_f64(self.tuning.tolerated) as usize;
        1 + more.min(self.tuning.usual_turns)
    }

    pub(crate) fn next(&mut self, now: Instant) -> Option<T> {
        let next = match line::first(&self.line)?.age(now) < self.tuning.patience {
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
}
