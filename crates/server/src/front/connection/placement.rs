//! Asks one connection's client to use another node. [`tidewater_flow::placement`] decides when.
//!
//! As a rule the connection stays open. So a client that knows no other node needs no new handshake, and
//! nor does etcd's Go client, which has a connection to every node already.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use tidewater_flow::{
    Tuning,
    placement::{Caller, Newcomer, Placer, Plan, SHORT_WAIT, Stance, Standing, Visit},
};
use tidewater_wire::{Code, Status, errors};
use tokio::{sync::Notify, time::sleep};

use super::{Connection, tcp_state};
use crate::resources::placing::Seat;

pub(crate) const MOVED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has more than its share of clients; use another if there is one",
);
/// In seconds. A shorter session might not outlast a new connection.
const LEAST_TTL: i64 = 5;
/// The retry hint for a client that would wait it out before it tried another node.
const SHORT_HINT_MS: std::ops::Range<u64> = 10..40;
/// A client with more calls in flight is at work, and would lose more by their unknown outcomes than by waiting.
const CALLS_OF_A_START: usize = 32;

#[derive(Default)]
pub(crate) struct Departure {
    /// Ends the unary calls that wait for the cluster.
    pub calls_ended: Notify,
    pub watches_ended: Notify,
    pub renewals_ended: Notify,
    /// Ends its watches, when its session is moved to even the nodes out.
    pub moved: Notify,
    visit: Cell<Visit>,
    has_short_session: Cell<bool>,
    /// It is to end with a reset, which needs no delivery of what the kernel still holds.
    pub is_reset: Cell<bool>,
}

/// One stream of renewals.
pub(crate) struct Placement<'a> {
    connection: &'a Connection,
    _seat: Seat<'a>,
}

impl<'a> Placement<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            _seat: connection.shard.server.placing.seat(),
        }
    }

    pub fn note_renewal(&self) {
        let connection = self.connection;
        // Its client has found no other node, and its grants are in doubt until it has read their keys
        // again. The line of a sick node may move too slowly for that.
        if connection.shard.plan.get().stance == Stance::Stopped
            && !connection.start.is_admitted()
            && !connection.rotates()
        {
            connection.start.admit_out_of_turn();
        }
    }

    pub fn note_answer(&mut self, ttl: i64) {
        if (1..LEAST_TTL).contains(&ttl) {
            self.connection.departure.has_short_session.set(true);
        }
    }

    /// Call it when a renewal has just been answered, and no other is waiting. The error ends the stream.
    pub fn decide(&self) -> Result<(), Status> {
        let connection = self.connection;
        if connection.shard.plan.get().stance != Stance::Open {
            let ends = connection.visit(|visit, placer, plan, _| visit.ends_session(placer, plan));
            return ends.then_some(errors::BADLY_LINKED).map_or(Ok(()), Err);
        }
        // A write that a move cut short would have no known outcome.
        let is_quiet = connection.open_calls.get() <= connection.lasting_calls.get() + 1;
        if connection.moves_unnoticed()
            && is_quiet
            && !connection.departure.has_short_session.get()
            && connection.shard.server.placing.placer.lock().evens_out()
        {
            connection.usage.client.was_moved.set(true);
            connection.wind_down();
            connection.departure.moved.notify_waiters();
            return Err(MOVED);
        }
        Ok(())
    }
}

impl Connection {
    fn moves_unnoticed(&self) -> bool {
        self.client.get().is_some_and(|client| client.moves)
    }

    fn visit<T>(&self, ask: impl FnOnce(&mut Visit, &mut Placer, Plan, Instant) -> T) -> T {
        let (mut visit, plan) = (self.departure.visit.get(), self.shard.plan.get());
        let placer = &mut self.shard.server.placing.placer.lock();
        let answer = ask(&mut visit, placer, plan, Instant::now());
        self.departure.visit.set(visit);
        answer
    }

    /// Whether this client's calls are refused because the node is cut off.
    pub fn is_cut_off(&self) -> bool {
        self.shard.plan.get().stance == Stance::CutOff && self.moves_unnoticed()
    }

    fn newcomer(&self) -> Newcomer {
        if self.start.has_no_choice() {
            Newcomer::WithoutChoice
        } else if self.start.has_tested_node() {
            Newcomer::Careful
        } else {
            Newcomer::Hasty {
                random: rand::random(),
            }
        }
    }

    fn is_repeating(&self) -> bool {
        self.descriptor.get().is_some_and(tcp_state::is_repeating)
    }

    fn rotates(&self) -> bool {
        self.client.get().is_some_and(|client| client.rotates)
    }

    /// Whether to refuse a call that any node could answer, so that its client tries another.
    pub fn turns_away(&self) -> bool {
        let plan = self.shard.plan.get();
        (!self.start.is_admitted() || (plan.others_serve && self.rotates())) && self.refuses(false)
    }

    /// Whether to refuse the call of an instance that has begun, because it would finish sooner on the node
    /// where it did. A refusal alone would not do: the client gives every node that has greeted it a turn
    /// at each call, so the slowest would set its pace. It dials again, and waits for that greeting.
    pub fn sends_back(&self) -> bool {
        // Among nodes that are all full, its new handshake would only add to the load.
        let is_slow = || !self.shard.server.placing.deference().is_zero();
        let does = self.rotates() && is_slow() && self.refuses(true);
        if does {
            self.wind_down();
        }
        does
    }

    /// Returns when a call that stands in line had better be refused. A client that knows no other node
    /// comes back to its place.
    pub async fn turned_from_line(&self) {
        loop {
            sleep(SHORT_WAIT).await;
            // A stock client waits for all its nodes' greetings at once, so a new one has found no other.
            let may_change_lines = self.client.get().is_some_and(|client| client.has_declared)
                || self.start.has_polled()
                || self.shard.plan.get().stance == Stance::Stopped;
            if self.refuses(may_change_lines)
                || (self.start.is_served_elsewhere() && self.sends_back())
            {
                return;
            }
        }
    }

    fn refuses(&self, may_change_lines: bool) -> bool {
        let caller = Caller {
            newcomer: self.newcomer(),
            may_change_lines,
            rotates: self.rotates(),
        };
        self.moves_unnoticed()
            && self.visit(|visit, placer, plan, now| visit.refuses(placer, plan, caller, now))
    }

    /// The retry hint for a refusal that should send its client to another node now.
    pub fn hint_to_move(&self) -> Option<Duration> {
        let hurries = self.moves_unnoticed()
            && self.visit(|visit, placer, plan, now| visit.hurries(placer, plan, now));
        // A client that tests a node before it calls takes a long hint as a reason to choose another.
        hurries.then(|| match self.start.has_tested_node() {
            true => Tuning::DEFAULT.patience,
            false => Duration::from_millis(rand::random_range(SHORT_HINT_MS)),
        })
    }

    /// For a stream that comes to a cut-off node just after its client has logged in. The login is
    /// repeated until it reaches a node that serves, so the stream would always come to the next one.
    pub fn leave_rotation(&self) {
        let placing = &self.shard.server.placing;
        *placing.others_served_at.lock() = Some(Instant::now());
        if placing.placer.lock().allows_move() {
            self.wind_down();
        }
    }

    /// Ends what had better go on at another node.
    pub fn sweep(&self) {
        let (departure, plan) = (&self.departure, self.shard.plan.get());
        if !self.moves_unnoticed() || !self.start.has_queued_before(plan.since) {
            return;
        }
        // On a link that loses packets, a polite end would wait behind all that has been lost.
        if plan.is_lossy && self.is_repeating() {
            departure.is_reset.set(true);
            return self.close();
        }
        if plan.stance == Stance::Behind {
            return;
        }
        let client = Standing {
            is_starting: departure.visit.get().is_unswept(plan)
                && self.passing_calls() <= CALLS_OF_A_START
                && self.start.withdraw_if_starting(),
            has_watches: self.watches.get() > 0,
            has_session: self.outbox.streams_of_renewals.get() > 0,
            awaits_renewal: self.renewals.get() > 0,
        };
        let ends = self.visit(|visit, placer, plan, now| visit.sweep(placer, plan, client, now));
        for (is_ended, calls) in [
            (ends.calls, &departure.calls_ended),
            (ends.renewals, &departure.renewals_ended),
            (ends.watches, &departure.watches_ended),
        ] {
            if is_ended {
                calls.notify_waiters();
            }
        }
    }
}
