//! An instance with one connection, as in the drill: it starts, renews, and moves when it must.

use std::time::Duration;

use rand::RngExt;
use tidewater_flow::{
    freshness::{AckDeadline, LEAST_SLACK},
    placement::SHORT_WAIT,
    repeats::{Handling, doubled},
    starts::{Place, Waiting},
};

use super::{
    costs,
    node::SHARDS,
    world::{TTL, VOTERS, World},
};

/// A grant, three puts and a campaign.
const WRITES: u8 = 5;
/// After this long a client repeats a renewal, or asks after the health of a node that holds it.
const OVERDUE: Duration = Duration::from_millis(500);
const LEAST_BACKOFF: Duration = Duration::from_millis(50);
const MOST_BACKOFF: Duration = Duration::from_secs(1);
/// A refusal's usual hold and retry hint together, in milliseconds.
const REFUSAL_PAUSE_MS: std::ops::Range<u64> = 150..1150;

/// Names a client's connection. Whatever names an earlier one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    pub client: u32,
    pub generation: u32,
}

#[derive(Clone, Copy)]
pub enum Timer {
    Dial,
    Renew,
    /// A call still waits in line.
    Wait,
}

#[derive(Default)]
pub struct Client {
    pub due_at: Duration,
    pub ready_at: Option<Duration>,
    pub generation: u32,
    pub node: Option<usize>,
    /// Its place in line, until it is admitted.
    ticket: Option<Place>,
    writes_done: u8,
    /// Whether its watches are open on its present connection.
    is_watching: bool,
    next_renewal: Duration,
    /// When its oldest unanswered renewal was sent.
    renewal_sent_at: Option<Duration>,
    unanswered_renewals: u8,
    /// Its lease lasts until a TTL after this.
    slack_ends: Duration,
    backoff: Duration,
    /// When its lease runs out by the lease clock, and whether it has done so before.
    lease_ends: Duration,
    has_lapsed: bool,
}

impl Client {
    pub fn is_starting(&self) -> bool {
        self.writes_done < WRITES || !self.is_watching
    }

    pub fn has_lost_session(&self, lease_time: Duration) -> bool {
        self.has_lapsed || self.has_lease() && lease_time > self.lease_ends
    }

    fn extend_lease(&mut self, lease_time: Duration) {
        self.has_lapsed = self.has_lost_session(lease_time);
        self.lease_ends = lease_time + TTL + LEAST_SLACK;
    }

    fn has_lease(&self) -> bool {
        self.writes_done > 0
    }
}

impl Connection {
    pub fn index(self) -> usize {
        self.client as usize
    }

    fn shard(self) -> usize {
        self.index() % SHARDS
    }
}

impl World {
    /// The node at the other end, if the connection is still open.
    pub fn node_of(&self, connection: Connection) -> Option<usize> {
        let client = &self.clients[connection.index()];
        client
            .node
            .filter(|_| client.generation == connection.generation)
    }

    pub fn fire(&mut self, connection: Connection, timer: Timer) {
        match (timer, self.node_of(connection)) {
            (Timer::Dial, _) => self.dial(connection),
            (Timer::Renew, Some(node)) => self.renew(connection, node),
            (Timer::Wait, Some(node)) => self.wait(connection, node),
            (_, None) => {}
        }
    }

    fn dial(&mut self, connection: Connection) {
        let (index, instant) = (
            self.random.random_range(VOTERS..self.nodes.len()),
            self.instant(),
        );
        let (client, node) = (
            &mut self.clients[connection.index()],
            &mut self.nodes[index],
        );
        if !node.is_serving {
            node.note_refused_dial(self.now, &self.timing);
            let is_prompt =
                node.is_dead || client.has_lease() && self.setting.relief.hurries_sessions;
            let pause_ms = if is_prompt {
                0
            } else {
                self.random.random_range(REFUSAL_PAUSE_MS)
            };
            return self.redial(connection, Duration::from_millis(pause_ms));
        }
        let starts = &mut node.shards[connection.shard()].starts;
        let host = (connection.index() as u32).to_be_bytes().into();
        let ticket = starts.place(host, instant);
        let waiting = if client.has_lease() {
            Waiting::Begun
        } else {
            Waiting::New
        };
        starts.join(ticket, waiting, connection);
        (client.node, client.ticket) = (Some(index), Some(ticket));
        node.clients += 1;
        node.accepted.push(connection);
        node.sessions += u32::from(client.has_lease());
        self.outcome.most_clients = self.outcome.most_clients.max(node.clients);
        if client.has_lease() {
            self.set_timer(self.now, connection, Timer::Renew);
        }
        self.set_timer(self.now + SHORT_WAIT, connection, Timer::Wait);
    }

    fn wait(&mut self, connection: Connection, node: usize) {
        let (client, node) = (&self.clients[connection.index()], &mut self.nodes[node]);
        if client.ticket.is_none() || !self.setting.relief.leaves_long_lines {
            return;
        }
        let is_turned_away = node.is_stopped && !client.has_lease() && node.placer.allows_move();
        if is_turned_away || node.placer.shortens_line() {
            self.outcome.moves += 1;
            self.disconnect(connection, Duration::ZERO);
        } else {
            self.set_timer(self.now + SHORT_WAIT, connection, Timer::Wait);
        }
    }

    fn redial(&mut self, connection: Connection, pause: Duration) {
        let client = &mut self.clients[connection.index()];
        client.backoff = (client.backoff * 2).clamp(LEAST_BACKOFF, MOST_BACKOFF);
        let backoff = client.backoff.mul_f64(self.random.random_range(0.5..1.5));
        self.set_timer(self.now + pause + backoff, connection, Timer::Dial);
    }

    /// Closes an open connection. Its client dials again after `pause` and its own backoff.
    pub fn disconnect(&mut self, connection: Connection, pause: Duration) {
        let client = &mut self.clients[connection.index()];
        let node = &mut self.nodes[client.node.take().expect("the connection is open")];
        node.clients -= 1;
        node.sessions -= u32::from(client.has_lease());
        let starts = &mut node.shards[connection.shard()].starts;
        if let Some(ticket) = client.ticket.take() {
            starts.leave(ticket);
        }
        starts.end(|&other| other == connection);
        (client.next_renewal, client.renewal_sent_at) = (self.now, None);
        client.unanswered_renewals = 0;
        client.is_watching = false;
        client.generation += 1;
        let generation = client.generation;
        self.redial(
            Connection {
                generation,
                ..connection
            },
            pause,
        );
    }

    /// Makes the next call of an admitted client. It opens its watches before it campaigns.
    pub fn proceed(&mut self, connection: Connection) {
        let Some(node) = self.node_of(connection) else {
            return;
        };
        let instant = self.instant();
        let (client, node) = (&mut self.clients[connection.index()], &mut self.nodes[node]);
        client.ticket = None;
        if client.writes_done >= WRITES - 1 && !client.is_watching {
            let work = client.ready_at.map_or(costs::START, |_| costs::RESUME);
            node.link.owed += client.ready_at.map_or(costs::LIST_BYTES, |_| 0.0);
            node.read(connection, self.log.len(), work);
        } else if client.writes_done < WRITES {
            node.write(Some(connection), instant);
        } else {
            client.ready_at.get_or_insert(self.now);
            client.backoff = Duration::ZERO;
        }
    }

    pub fn read_answered(&mut self, connection: Connection) {
        if self.node_of(connection).is_some() {
            self.clients[connection.index()].is_watching = true;
            self.proceed(connection);
        }
    }

    pub fn write_answered(&mut self, connection: Connection) {
        let Some(node) = self.node_of(connection) else {
            return;
        };
        let client = &mut self.clients[connection.index()];
        if !client.has_lease() {
            client.extend_lease(self.lease_time);
        }
        client.writes_done += 1;
        if client.writes_done == 1 {
            self.nodes[node].sessions += 1;
            self.renew_after(TTL / 3, connection);
        }
        self.proceed(connection);
    }

    fn renew_after(&mut self, delay: Duration, connection: Connection) {
        self.clients[connection.index()].next_renewal = self.now + delay;
        self.set_timer(self.now + delay, connection, Timer::Renew);
    }

    fn renew(&mut self, connection: Connection, node: usize) {
        let client = &mut self.clients[connection.index()];
        // An answer has put the next renewal off since this timer was set.
        if self.now < client.next_renewal {
            return;
        }
        let sent_at = *client.renewal_sent_at.get_or_insert(self.now);
        if self.now >= sent_at + TTL / 3 {
            self.outcome.renewals_timed_out += 1;
            return self.disconnect(connection, Duration::ZERO);
        }
        client.unanswered_renewals += 1;
        client.extend_lease(self.lease_time);
        self.nodes[node].renewals.push(connection);
        self.renew_after(OVERDUE, connection);
    }

    /// Answers a renewal whose round has been applied, or has the node renew again.
    pub fn renewal_applied(
        &mut self,
        connection: Connection,
        round: AckDeadline,
        handling: Handling,
    ) {
        let Some(index) = self.node_of(connection) else {
            return;
        };
        let (client, node) = (
            &mut self.clients[connection.index()],
            &mut self.nodes[index],
        );
        let mut note_logged = |round: AckDeadline| {
            client.slack_ends = client.slack_ends.max(round.proposed + round.slack);
            Some(round)
        };
        let deadline = match handling {
            Handling::Log => note_logged(round),
            Handling::LogWithDoubleSlack => note_logged(doubled(round)),
            Handling::LookUp => {
                let left = (client.slack_ends + TTL).saturating_sub(round.proposed);
                node.repeats.look_up(&connection.client, round, TTL, left)
            }
        };
        match deadline.is_some_and(|deadline| deadline.is_fresh(self.now)) {
            true => self.renewal_answered(connection, index),
            false => node.renewals.push(connection),
        }
    }

    fn renewal_answered(&mut self, connection: Connection, node: usize) {
        let client = &mut self.clients[connection.index()];
        let sent_at = client.renewal_sent_at.expect("a renewal was sent");
        let is_quiet = !client.is_starting();
        client.unanswered_renewals -= 1;
        // A client keeps repeating until none is unanswered, so for as long as its node lags.
        if client.unanswered_renewals > 0 {
            client.renewal_sent_at = Some(sent_at + OVERDUE);
        } else {
            client.renewal_sent_at = None;
            self.renew_after((sent_at + TTL / 3).saturating_sub(self.now), connection);
        }
        if self.nodes[node].sends_session_away(is_quiet) {
            self.outcome.moves += 1;
            self.disconnect(connection, Duration::ZERO);
        }
    }
}
