//! A line in which a host that floods the node waits behind itself.
//!
//! Hosts are served in the order in which they came. A host's further clients count as if they had come
//! a spacing apart, so a few lose next to nothing, and thousands get one turn in each round.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use crate::{
    Ticket,
    line::{self, Line},
};

/// A connection's place, for as long as it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub(super) host: IpAddr,
    pub(super) ticket: Ticket,
}

impl Place {
    pub fn age(self, now: Instant) -> Duration {
        self.ticket.age(now)
    }
}

#[derive(Debug)]
pub(super) struct HostLine<T> {
    spacing: Duration,
    turns: Line<IpAddr>,
    /// Each host's key in `turns`, and its clients. It has at least one.
    hosts: BTreeMap<IpAddr, (Ticket, Line<T>)>,
    len: usize,
}

impl<T> HostLine<T> {
    pub fn new(spacing: Duration) -> Self {
        Self {
            spacing,
            turns: Line::new(),
            hosts: BTreeMap::new(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn join(&mut self, Place { host, ticket }: Place, client: T) {
        let (_, clients) = self.hosts.entry(host).or_insert_with(|| {
            self.turns.insert(ticket, host);
            (ticket, Line::new())
        });
        self.len += usize::from(clients.insert(ticket, client).is_none());
    }

    pub fn leave(&mut self, Place { host, ticket }: Place) -> Option<T> {
        let (turn, clients) = self.hosts.get_mut(&host)?;
        let client = clients.remove(&ticket)?;
        self.len -= 1;
        if clients.is_empty() {
            self.turns.remove(turn);
            self.hosts.remove(&host);
        }
        Some(client)
    }

    /// The oldest client of the host whose turn it is.
    pub fn first(&self) -> Option<Place> {
        let (_, &host) = self.turns.first_key_value()?;
        let ticket = line::first(&self.hosts[&host].1)?;
        Some(Place { host, ticket })
    }

    /// Serves the first, unless it has waited for `patience`. Then the newest goes ahead.
    pub fn serve(&mut self, patience: Duration, now: Instant) -> Option<T> {
        let (turn, is_in_order) = next(&self.turns, patience, now)?;
        let host = self.turns[&turn];
        let (ticket, _) = next(&self.hosts[&host].1, patience, now)?;
        let client = self.leave(Place { host, ticket });
        if let Some((key, clients)) = self.hosts.get_mut(&host) {
            let oldest = line::first(clients).expect("it has a client");
            // A host that was served from the back must not stay there, or it would have every turn.
            *key = match is_in_order {
                true => oldest.not_before(turn.at_age(self.spacing).min(now)),
                false => oldest,
            };
            self.turns.remove(&turn);
            self.turns.insert(*key, host);
        }
        client
    }
}

/// Also tells whether that is the first.
fn next<T>(line: &Line<T>, patience: Duration, now: Instant) -> Option<(Ticket, bool)> {
    let (first, last) = (line::first(line)?, *line.last_key_value()?.0);
    let is_in_order = first.age(now) < patience;
    Some((if is_in_order { first } else { last }, is_in_order))
}
