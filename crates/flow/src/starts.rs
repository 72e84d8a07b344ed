//! Admission: which new connection a shard pays for next, and when.
//!
//! A start is a TLS handshake and up to 27 round trips in a row, so a node finishes a few quickly or all
//! of them late. A connection therefore waits for a slot in the [`window`] **before its handshake,** where
//! it costs nothing, and keeps the slot until its client goes quiet or leaves. Whatever slows a start
//! then slows admission by itself. Nobody is refused.
//!
//! gRPC's libraries dial every endpoint, and call on those that have sent their HTTP/2 settings, the
//! *greeting*. So the first node with room starts the instance, and a long line holds up nobody.
//!
//! A live session must not wait behind newcomers, and only Tidewater's libraries say before the
//! handshake whether they have one. Any other client that has waited for [`Tuning::longest_greeting`] gets
//! a *hearing*: a handshake and a greeting, but no slot. Its renewals then pass. Its other calls wait at
//! the connection's place, however often they are repeated, or ahead of all newcomers if it has begun.
//!
//! ```text
//! Unknown --1.8 s--> overdue --+--> hearing --a call--> Begun --+--> slot
//! Pressing --------------------+               or       New ----+
//! Unknown, in time ---------------------------------------------+
//! ```

mod hosts;
mod window;

use std::{
    collections::VecDeque,
    net::IpAddr,
    time::{Duration, Instant},
};

use self::{hosts::HostLine, window::Window};
pub use self::{hosts::Place, window::Packets};
use crate::{Tuning, delay::Delays, line::Tickets};

/// What is known of a connection that stands in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Nothing. It has not been greeted.
    Unknown,
    /// It has said that it has no session, or has a call that waits.
    New,
    /// It has a call that waits, from an instance that began elsewhere. These get the first slots.
    Begun,
    /// It has said that it has a session, or may be a health probe. These get the first hearings.
    Pressing,
}

/// The line of those that were [`Waiting::Unknown`] for too long.
const OVERDUE: usize = Waiting::Pressing as usize + 1;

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
    tuning: Tuning,
    tickets: Tickets,
    /// One for each kind of [`Waiting`], and the [`OVERDUE`].
    lines: [HostLine<T>; OVERDUE + 1],
    /// Those that have lately joined as [`Waiting::Unknown`], oldest first. Some have left.
    unknown: VecDeque<Place>,
    window: Window,
    starting: Vec<Slot<T>>,
    hearings: Vec<Slot<T>>,
    /// Whether the last hearing was the oldest's.
    heard_oldest: bool,
    lapsed: Vec<T>,
    /// Admissions, each fading away over [`Tuning::memory`].
    recent: f64,
    started: u64,
    /// Slots that were given back since the last tick.
    ended: usize,
}

#[derive(Debug)]
struct Slot<T> {
    client: T,
    since: Instant,
    has_called: bool,
    /// It only goes on here with what it began elsewhere, so it is given no time to think of its next call.
    /// Waiting for that would make a dead node's sessions hold up newcomers on an idle one.
    has_begun: bool,
    /// Counts ticks, not time: a shard that is late has not read what its clients sent.
    quiet: Duration,
}

impl<T: Clone> Slot<T> {
    fn new(client: &T, since: Instant) -> Self {
        Self {
            client: client.clone(),
            since,
            has_called: false,
            has_begun: false,
            quiet: Duration::ZERO,
        }
    }
}

impl<T: Clone> Starts<T> {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            tickets: Tickets::default(),
            lines: std::array::from_fn(|_| HostLine::new(tuning.quiet)),
            unknown: VecDeque::new(),
            window: Window::new(tuning),
            starting: Vec::new(),
            hearings: Vec::new(),
            heard_oldest: false,
            lapsed: Vec::new(),
            recent: 0.0,
            started: 0,
            ended: 0,
        }
    }

    pub fn place(&mut self, host: IpAddr, now: Instant) -> Place {
        let ticket = self.tickets.issue(now);
        Place { host, ticket }
    }

    /// Puts a connection in line, or moves it to another.
    pub fn join(&mut self, place: Place, waiting: Waiting, client: T) {
        for (index, line) in self.lines.iter_mut().enumerate() {
            if index != waiting as usize {
                line.leave(place);
            }
        }
        self.lines[waiting as usize].join(place, client);
        if waiting == Waiting::Unknown {
            self.unknown.push_back(place);
        }
    }

    pub fn leave(&mut self, place: Place) {
        for line in &mut self.lines {
            line.leave(place);
        }
    }

    /// A client is ready for its greeting. That ends a hearing, and shows that a start goes on.
    pub fn note_opened(&mut self, is_it: impl Fn(&T) -> bool) {
        self.hearings.retain(|slot| !is_it(&slot.client));
        if let Some(slot) = self.starting.iter_mut().find(|slot| is_it(&slot.client)) {
            slot.quiet = Duration::ZERO;
        }
    }

    /// A client's first call has shown that it has a session.
    pub fn note_begun(&mut self, is_it: impl Fn(&T) -> bool) {
        if let Some(slot) = self.starting.iter_mut().find(|slot| is_it(&slot.client)) {
            slot.has_begun = true;
        }
    }

    /// Frees the slot of a client that has finished or gone, and tells whether it had one.
    pub fn end(&mut self, is_it: impl Fn(&T) -> bool) -> bool {
        self.hearings.retain(|slot| !is_it(&slot.client));
        let slot = self.starting.iter().position(|slot| is_it(&slot.client));
        let slot = slot.map(|slot| self.starting.swap_remove(slot));
        self.started += u64::from(slot.is_some());
        self.ended += usize::from(slot.is_some());
        slot.is_some()
    }

    pub(crate) fn recent(&self) -> f64 {
        self.recent
    }

    pub(crate) fn waiting(&self) -> usize {
        self.lines.iter().map(HostLine::len).sum()
    }

    /// How long the next newcomer has waited.
    pub(crate) fn line_wait(&self, now: Instant) -> Duration {
        let firsts = self.lines.iter().filter_map(HostLine::first);
        (firsts.map(|first| first.age(now)).max()).unwrap_or_default()
    }

    pub(crate) fn starting(&self) -> usize {
        self.starting.len()
    }

    pub(crate) fn started(&self) -> u64 {
        self.started
    }

    pub(crate) fn window(&self) -> usize {
        self.window.size()
    }

    /// Call before each tick. `packets` tells what a client has been sent since it was last asked. That
    /// takes a system call, so it is asked only while losses would count.
    pub fn count_packets(&mut self, mut packets: impl FnMut(&T) -> Packets) {
        if !self.window.counts_losses() {
            return;
        }
        for slot in &mut self.starting {
            let packets = packets(&slot.client);
            self.window.count(packets);
            // If one that waits for a lost reply passed for finished, losses would free slots.
            if packets.are_overdue && slot.has_called {
                slot.quiet = Duration::ZERO;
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
        let starting = self.starting.len();
        // A client whose reply stands in the link's queue has not finished. If it passed for that, a
        // longer queue would free slots faster, and so grow without end.
        let quiet = tuning.quiet + 2 * delays.link;
        self.hearings.retain_mut(|slot| {
            slot.quiet += tuning.tick;
            slot.quiet < quiet
        });
        self.starting.retain_mut(|slot| {
            slot.quiet += tuning.tick;
            if is_busy(&slot.client) {
                (slot.has_called, slot.quiet) = (true, Duration::ZERO);
            }
            let quiet = match slot.has_begun && slot.has_called {
                true => tuning.tick + 2 * delays.link,
                false => quiet,
            };
            let goes_on = slot.quiet < quiet && now - slot.since < tuning.longest_start;
            if !goes_on && !slot.has_called {
                self.lapsed.push(slot.client.clone());
            }
            self.started += u64::from(!goes_on && slot.has_called);
            goes_on
        });
        let ended = std::mem::take(&mut self.ended) + starting - self.starting.len();
        self.window.tick(now, passed, delays, starting, ended);
        let is_overdue = |place: &mut Place| place.age(now) >= tuning.longest_greeting;
        while let Some(place) = self.unknown.pop_front_if(is_overdue) {
            if let Some(client) = self.lines[Waiting::Unknown as usize].leave(place) {
                self.lines[OVERDUE].join(place, client);
            }
        }
        self.recent *= tuning.fading(passed);
    }

    /// Those that were admitted and made no call. If they kept their admission, a fleet that dials
    /// and then pauses would start all at once.
    pub(crate) fn lapsed(&mut self) -> impl Iterator<Item = T> {
        self.lapsed.drain(..)
    }

    /// The next client that may start, if there is room.
    pub(crate) fn admit(&mut self, now: Instant) -> Option<T> {
        if self.starting.len() >= self.window() {
            return None;
        }
        let [unknown, new, begun, ..] = &mut self.lines;
        let has_begun = begun.len() > 0;
        let client = match (unknown.first(), new.first()) {
            _ if has_begun => begun.serve(Duration::MAX, now),
            // Those that are passed over will have a hearing, so a flood need not make everyone late.
            (Some(first), other) if other.is_none_or(|other| first.ticket < other.ticket) => {
                unknown.serve(self.tuning.patience, now)
            }
            _ => new.serve(Duration::MAX, now),
        }?;
        self.recent += 1.0;
        self.starting.push(Slot {
            has_begun,
            ..Slot::new(&client, now)
        });
        Some(client)
    }

    /// The next client that must be greeted although it may not start. It leaves the line until it
    /// makes a call.
    ///
    /// Clients give up on a dial, and the first of a long line is always about to. But one that is passed
    /// over for ever may lose its session. So the oldest and the newest take turns.
    pub(crate) fn hear(&mut self, now: Instant) -> Option<T> {
        let late = self.tuning.patience;
        let has_room = self.hearings.len() < self.tuning.usual_window;
        let (line, late) = match self.lines[Waiting::Pressing as usize].len() {
            0 if !has_room => return None,
            0 => (OVERDUE, late + self.tuning.longest_greeting),
            _ => (Waiting::Pressing as usize, late),
        };
        let patience = if self.heard_oldest {
            late
        } else {
            Duration::MAX
        };
        let client = self.lines[line].serve(patience, now)?;
        self.heard_oldest = !self.heard_oldest;
        if line == OVERDUE {
            self.hearings.push(Slot::new(&client, now));
        }
        Some(client)
    }
}

#[cfg(test)]
mod tests;
