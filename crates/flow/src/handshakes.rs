//! TLS handshakes, each of which takes as long as a hundred renewals.
//!
//! Addresses take turns, so a host that floods the node waits behind itself. But a client gives up on
//! a handshake, and in a long line the first is always about to, so serving each in turn would serve
//! nobody. Once the first has run out of patience, the newest goes ahead. That starves the oldest, who
//! may be bringing a session from a failed node, so a line that is on its way there gets twice the turns.
//! And a line in which many have lately brought sessions is no flood: it stays in order twice as long,
//! and uses that time to catch up.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use crate::{
    Ticket, Tuning,
    line::{self, Line, Tickets},
};

/// Sessions are on the move while one handshake in this many brings one.
const MOVING_ONE_IN: f64 = 4.0;
/// Their line gets this many times the usual turns once its first is out of the usual patience.
const RESCUE_FACTOR: usize = 8;

#[derive(Debug)]
pub struct Handshakes<T> {
    tuning: Tuning,
    tickets: Tickets,
    addresses: Line<IpAddr>,
    /// Each address's place in `addresses`, and its clients. It has at least one.
    clients: BTreeMap<IpAddr, (Ticket, Line<T>)>,
    waiting: usize,
    /// Handshakes, and connections that turned out to be an instance's that began elsewhere. Each
    /// fades away over [`Tuning::memory`].
    recent: f64,
    recent_begun: f64,
}

impl<T> Handshakes<T> {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            addresses: Line::new(),
            clients: BTreeMap::new(),
            waiting: 0,
            recent: 0.0,
            recent_begun: 0.0,
        }
    }

    pub fn join(&mut self, address: IpAddr, client: T, now: Instant) -> Ticket {
        let ticket = self.tickets.issue(now);
        let (_, clients) = self.clients.entry(address).or_insert_with(|| {
            self.addresses.insert(ticket, address);
            (ticket, Line::new())
        });
        clients.insert(ticket, client);
        self.waiting += 1;
        ticket
    }

    pub fn leave(&mut self, address: IpAddr, ticket: Ticket) -> Option<T> {
        let (place, clients) = self.clients.get_mut(&address)?;
        let client = clients.remove(&ticket)?;
        self.waiting -= 1;
        if clients.is_empty() {
            self.addresses.remove(place);
            self.clients.remove(&address);
        }
        Some(client)
    }

    pub(crate) fn waiting(&self) -> usize {
        self.waiting
    }

    pub(crate) fn tick(&mut self, passed: Duration, begun: u32) {
        let fading = self.tuning.fading(passed);
        self.recent *= fading;
        self.recent_begun = self.recent_begun * fading + f64::from(begun);
    }

    /// Gives one pass's turns, and no two to one address.
    pub(crate) fn serve(&mut self, now: Instant, mut give: impl FnMut(T)) {
        let are_moving = self.recent_begun * MOVING_ONE_IN > self.recent.max(MOVING_ONE_IN);
        let patience = self.tuning.patience * (1 + u32::from(are_moving));
        let late = self.tuning.patience / 8..patience;
        let oldest = (self.addresses.values().next())
            .and_then(|address| line::first(&self.clients[address].1));
        let waited = oldest.map_or(Duration::ZERO, |oldest| oldest.age(now));
        let factor = match are_moving && waited >= self.tuning.patience {
            true => RESCUE_FACTOR,
            false => 1 + usize::from(late.contains(&waited)),
        };
        let turns = self.tuning.handshake_turns * factor;
        let chosen = std::iter::from_fn(|| {
            self.addresses
                .remove(&next(&self.addresses, patience, now)?)
        });
        for address in Vec::from_iter(chosen.take(turns)) {
            let (place, clients) = self.clients.get_mut(&address).expect("it was in line");
            *place = self.tickets.issue(now);
            self.addresses.insert(*place, address);
            let ticket = next(clients, patience, now).expect("it has a client");
            self.recent += 1.0;
            give(self.leave(address, ticket).expect("it was in line"));
        }
    }
}

fn next<T>(line: &Line<T>, patience: Duration, now: Instant) -> Option<Ticket> {
    let first = line::first(line).filter(|first| first.age(now) < patience);
    first.or_else(|| line.keys().next_back().copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TUNING: Tuning = Tuning::DEFAULT;

    fn host(number: u8) -> IpAddr {
        [10, 0, 0, number].into()
    }

    fn served<T>(handshakes: &mut Handshakes<T>, now: Instant) -> Vec<T> {
        let mut served = Vec::new();
        handshakes.serve(now, |client| served.push(client));
        served
    }

    #[test]
    fn the_oldest_goes_first_until_it_is_out_of_patience() {
        let (mut handshakes, now) = (Handshakes::new(TUNING), Instant::now());
        let [gone, ..] = ["gone", "a", "b", "c"].map(|it| handshakes.join(host(0), it, now));
        handshakes.leave(host(0), gone);
        assert_eq!(served(&mut handshakes, now), ["a"]);
        assert_eq!(served(&mut handshakes, now + TUNING.patience), ["c"]);

        let mut handshakes = Handshakes::new(TUNING);
        for number in 0..100 {
            handshakes.join(host(number), number, now);
        }
        assert_eq!(served(&mut handshakes, now), [0, 1, 2, 3, 4, 5]);
        let late = served(&mut handshakes, now + TUNING.patience / 2);
        assert_eq!(late, Vec::from_iter(6..18));
        assert_eq!(
            served(&mut handshakes, now + TUNING.patience),
            [99, 98, 97, 96, 95, 94]
        );
    }

    #[test]
    fn the_oldest_is_not_passed_over_so_soon_while_sessions_move_here() {
        let first_served = |begun, wait: Duration| {
            let (mut handshakes, now) = (Handshakes::new(TUNING), Instant::now());
            for number in 0..200 {
                handshakes.join(host(number), number, now);
            }
            (0..10).for_each(|_| drop(served(&mut handshakes, now)));
            handshakes.tick(TUNING.tick, begun);
            served(&mut handshakes, now + wait)[0]
        };
        assert_eq!(first_served(30, TUNING.patience * 3 / 2), 60);
        assert_eq!(first_served(30, TUNING.patience * 2), 199);
        assert_eq!(first_served(3, TUNING.patience * 3 / 2), 199);
    }

    #[test]
    fn only_a_late_line_of_moving_sessions_gets_many_turns() {
        let turns = |begun, wait: Duration| {
            let (mut handshakes, now) = (Handshakes::new(TUNING), Instant::now());
            for number in 0..200 {
                handshakes.join(host(number), number, now);
            }
            handshakes.tick(TUNING.tick, begun);
            served(&mut handshakes, now + wait).len()
        };
        assert_eq!(turns(30, TUNING.patience / 2), 12);
        assert_eq!(turns(30, TUNING.patience), 48);
        assert_eq!(turns(0, TUNING.patience), 6);
    }

    #[test]
    fn a_flood_from_one_address_has_one_turn_in_a_pass() {
        let (mut handshakes, now) = (Handshakes::new(TUNING), Instant::now());
        for _ in 0..1000 {
            handshakes.join(host(0), "flood", now);
        }
        handshakes.join(host(1), "real", now);
        assert_eq!(served(&mut handshakes, now), ["flood", "real"]);
        assert_eq!(served(&mut handshakes, now), ["flood"]);
        assert_eq!(handshakes.waiting(), 998);
    }
}
