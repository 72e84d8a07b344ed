//! A queue in which a place belongs to its ticket, so that one who leaves can come back to it.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// A place in line. Earlier tickets go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    since: Instant,
    serial: u64,
}

impl Ticket {
    pub fn age(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.since)
    }

    pub(crate) fn not_before(self, time: Instant) -> Self {
        let since = self.since.max(time);
        Self { since, ..self }
    }

    pub(crate) fn at_age(self, age: Duration) -> Instant {
        self.since + age
    }
}

#[derive(Debug, Default)]
pub(crate) struct Tickets(u64);

impl Tickets {
    pub fn issue(&mut self, since: Instant) -> Ticket {
        self.0 += 1;
        Ticket {
            since,
            serial: self.0,
        }
    }
}

/// A connection, or a batch of its streams, stands in a line once at most, which bounds it.
pub(crate) type Line<T> = BTreeMap<Ticket, T>;

pub(crate) fn first<T>(line: &Line<T>) -> Option<Ticket> {
    line.first_key_value().map(|(&ticket, _)| ticket)
}
