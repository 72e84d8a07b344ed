//! An instance: it connects, starts in 27 round trips, and then renews its session and watches.
//!
//! Go's client dials every endpoint and uses those that have greeted it. Calls take them in turn,
//! and its two streams stay where they opened. A call has 5 s, a dial 20 s, and a failed dial is
//! followed by a wait that grows 1.6 times. It gives a session up by its own clock.

use std::time::Duration;

use rand::seq::SliceRandom;

use crate::{
    Client,
    front::{Call, Kind},
    setting::{MS, NODES, SECOND},
    world::{Event, World},
};

const TTL: Duration = Duration::from_secs(8);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const DIAL_TIMEOUT: Duration = Duration::from_secs(20);
const SINGLE_DIAL_TIMEOUT: Duration = Duration::from_millis(2500);
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
const WATCHES: u32 = 20;
/// One instance in so many keeps a single watch.
const MONITORS: usize = 200;

/// The steps of a start: a grant, three puts, the lists, each watch, and a campaign's put and read.
const LISTS: u32 = 4;
const FIRST_WATCH: u32 = LISTS + 1;
const CAMPAIGN: u32 = FIRST_WATCH + WATCHES;
const READY: u32 = CAMPAIGN + 2;

impl Client {
    pub(crate) fn endpoints(self) -> usize {
        match self {
            Self::Single => 1,
            Self::Go(endpoints) => endpoints,
        }
    }

    pub(crate) fn says_what_it_brings(self) -> bool {
        self == Self::Single
    }

    pub(crate) fn calls_at_once(self) -> bool {
        self == Self::Single
    }
}

pub enum Act {
    Start,
    /// This names an endpoint.
    Dial(usize),
    /// These name a connection.
    DialTimeout(usize),
    Usable(usize),
    Closed(usize),
    Answered(Call),
    Repeat(Call),
    /// Looks at the step's deadline, or checks the node's health.
    Timer,
    Retry,
    Renew,
    /// Looks at whether a renewal has been answered.
    RenewalTimer,
}

#[derive(Default)]
struct Endpoint {
    node: usize,
    connection: usize,
    is_usable: bool,
    failures: i32,
}

#[derive(Default)]
pub struct Instance {
    due: Duration,
    endpoints: Vec<Endpoint>,
    turn: usize,
    step: u32,
    attempt: u32,
    attempted: Duration,
    /// The step's calls are out. Otherwise it waits for a connection.
    has_sent: bool,
    lists_left: u32,
    /// The moment from which its watches are to begin.
    watches_from: Duration,
    has_timer: bool,
    is_ready: bool,
    watch_stream: Option<usize>,
    renewal_stream: Option<usize>,
    session_ends: Option<Duration>,
    renewing_since: Option<Duration>,
    has_renewal_timer: bool,
    /// Since when a health check has been unanswered.
    checking_since: Option<Duration>,
    has_lost_session: bool,
    pub moving_since: Option<Duration>,
}

impl Instance {
    fn next_connection(&mut self) -> Option<usize> {
        let usable = self.endpoints.iter().filter(|it| it.is_usable);
        self.turn += 1;
        let place = self.turn.checked_rem(usable.clone().count())?;
        usable.map(|it| it.connection).nth(place)
    }

    fn endpoint(&mut self, connection: usize) -> Option<(usize, &mut Endpoint)> {
        let mut endpoints = self.endpoints.iter_mut().enumerate();
        endpoints.find(|(_, it)| it.connection == connection)
    }

    /// The lease clock stops for at least this long when several nodes fall silent together.
    pub fn outlast_stopped_clock(&mut self) {
        self.session_ends = self.session_ends.map(|at| at + 2 * SECOND);
    }

    pub fn has_session(&self) -> bool {
        self.session_ends.is_some()
    }

    fn is_done(&self) -> bool {
        self.step == READY || (self.is_ready && self.step == CAMPAIGN)
    }
}

impl World {
    pub fn add_instances(&mut self) {
        for id in 0..self.setting.instances {
            let mut nodes: [usize; NODES] = std::array::from_fn(|node| node);
            nodes.shuffle(&mut self.random);
            let nodes = nodes.into_iter().take(self.setting.client.endpoints());
            let due = self.setting.first_due
                + self.setting.spread * id as u32 / self.setting.instances as u32;
            let endpoints = nodes.map(|node| Endpoint {
                node,
                ..Endpoint::default()
            });
            self.instances.push(Instance {
                due,
                endpoints: endpoints.collect(),
                lists_left: WATCHES,
                ..Instance::default()
            });
            self.at(due, Event::Client(id, Act::Start));
        }
    }

    pub fn act(&mut self, id: usize, act: Act) {
        let instance = &mut self.instances[id];
        if instance.session_ends.is_some_and(|at| at < self.now) && !instance.has_lost_session {
            instance.has_lost_session = true;
            self.outcome.sessions_lost += 1;
        }
        match act {
            Act::Start => {
                (0..instance.endpoints.len()).for_each(|endpoint| self.dial(id, endpoint));
                self.attempt(id);
            }
            Act::Dial(endpoint) => self.dial(id, endpoint),
            Act::DialTimeout(connection) if self.connections[connection].is_closed => {}
            Act::DialTimeout(connection) => {
                let has_session = instance.has_session();
                let is_unusable =
                    (instance.endpoint(connection)).is_some_and(|(_, it)| !it.is_usable);
                // A knock tells Tidewater's own client that the node runs, so a newcomer keeps its place.
                let stays = self.setting.client == Client::Single
                    && !has_session
                    && !self.is_silent(connection);
                if is_unusable && stays {
                    self.later(id, SINGLE_DIAL_TIMEOUT, Act::DialTimeout(connection));
                } else if is_unusable {
                    self.outcome.passed_over +=
                        usize::from(has_session && !self.is_silent(connection));
                    self.close(connection, Duration::ZERO);
                }
            }
            Act::Usable(connection) if self.connections[connection].is_closed => {}
            Act::Usable(connection) => {
                let (_, endpoint) = instance.endpoint(connection).expect("it is open");
                (endpoint.is_usable, endpoint.failures) = (true, 0);
                self.resume(id);
            }
            Act::Closed(connection) => self.closed(id, connection),
            Act::Answered(call) => self.answered(id, call),
            Act::Repeat(call) => self.send(call),
            Act::Timer => self.look_at_step(id),
            Act::RenewalTimer => self.look_at_renewal(id),
            Act::Retry => self.attempt(id),
            Act::Renew => {
                self.later(id, TTL / 3, Act::Renew);
                self.renew(id);
            }
        }
    }

    fn later(&mut self, id: usize, wait: Duration, act: Act) {
        self.at(self.now + wait, Event::Client(id, act));
    }

    fn dial(&mut self, id: usize, endpoint: usize) {
        let connection = self.connect(id, self.instances[id].endpoints[endpoint].node);
        self.instances[id].endpoints[endpoint].connection = connection;
        let limit = match self.setting.client {
            Client::Single => SINGLE_DIAL_TIMEOUT,
            Client::Go(_) => DIAL_TIMEOUT,
        };
        self.later(id, limit, Act::DialTimeout(connection));
    }

    fn closed(&mut self, id: usize, connection: usize) {
        let (jitter, hop) = (self.between(0.8, 1.2), 1 + id % (NODES - 1));
        let instance = &mut self.instances[id];
        let (index, endpoint) = instance.endpoint(connection).expect("it closes once");
        let was_usable = std::mem::take(&mut endpoint.is_usable);
        let backoff = 1.6f64.powi(endpoint.failures) * jitter;
        endpoint.failures += i32::from(!was_usable);
        let wait = match self.setting.client {
            Client::Go(_) if was_usable => Duration::ZERO,
            Client::Go(_) => SECOND.mul_f64(backoff.min(120.0)),
            Client::Single => {
                endpoint.node = (endpoint.node + hop) % NODES;
                (100 * MS).mul_f64(backoff.min(20.0))
            }
        };
        instance.checking_since = None;
        let lost_watches = instance.watch_stream.take_if(|it| *it == connection);
        if lost_watches.is_some() {
            if instance.step >= CAMPAIGN {
                instance.watches_from = self.now;
            }
            instance.step = FIRST_WATCH;
            instance.moving_since = instance.moving_since.or(Some(self.now));
        }
        instance.renewal_stream.take_if(|it| *it == connection);
        if lost_watches.is_some() || (was_usable && !instance.is_done()) {
            self.attempt(id);
        }
        self.resume(id);
        self.later(id, wait, Act::Dial(index));
    }

    /// Sends whatever waited for a connection.
    fn resume(&mut self, id: usize) {
        let instance = &self.instances[id];
        if instance.session_ends.is_some() && instance.renewal_stream.is_none() {
            self.renew(id);
        }
        self.send_step(id);
    }

    fn attempt(&mut self, id: usize) {
        let instance = &mut self.instances[id];
        instance.attempt += 1;
        (instance.attempted, instance.has_sent) = (self.now, false);
        if !std::mem::replace(&mut instance.has_timer, true) {
            self.later(id, HEALTH_INTERVAL, Act::Timer);
        }
        self.send_step(id);
    }

    fn send_step(&mut self, id: usize) {
        let instance = &mut self.instances[id];
        let usable = instance.endpoints.iter().filter(|it| it.is_usable).count() as u32;
        if instance.has_sent || instance.is_done() || usable == 0 {
            return;
        }
        instance.has_sent = true;
        let (lists, attempt) = (instance.lists_left, instance.attempt);
        let calls = match instance.step {
            LISTS => usable.min(lists),
            _ => 1,
        };
        for nth in 0..calls {
            let instance = &mut self.instances[id];
            let next = instance.next_connection().expect("one is usable");
            let (kind, connection) = match instance.step {
                0 => (Kind::Grant, next),
                1..LISTS | CAMPAIGN => (Kind::Put, next),
                LISTS => (Kind::Lists((lists + nth) / calls), next),
                FIRST_WATCH..CAMPAIGN => (Kind::Watch, *instance.watch_stream.get_or_insert(next)),
                _ => (Kind::Lists(1), next),
            };
            self.send(Call {
                connection,
                kind,
                attempt,
            });
        }
    }

    fn look_at_step(&mut self, id: usize) {
        let instance = &mut self.instances[id];
        instance.has_timer = !instance.is_done();
        if instance.is_done() {
            return;
        }
        let (waited, attempt) = (self.now - instance.attempted, instance.attempt);
        let is_usable = instance.endpoints[0].is_usable;
        let open: Vec<_> = instance.endpoints.iter().map(|it| it.connection).collect();
        match self.setting.client {
            Client::Single
                if is_usable
                    && self.is_silent(open[0])
                    && waited >= HEALTH_INTERVAL + HEALTH_TIMEOUT =>
            {
                self.close(open[0], Duration::ZERO);
            }
            Client::Single if waited >= HEALTH_INTERVAL && self.is_holding_calls(open[0]) => {
                self.send(Call {
                    connection: open[0],
                    kind: Kind::Health,
                    attempt,
                });
            }
            // A watch that is being resumed has no deadline.
            Client::Go(_) if waited >= CALL_TIMEOUT && !self.instances[id].is_ready => {
                self.outcome.calls_timed_out += 1;
                let instance = &mut self.instances[id];
                instance.attempt += 1;
                (instance.attempted, instance.has_sent) = (self.now, true);
                open.into_iter().for_each(|it| self.cancel(it));
                let pause = (200 * MS).mul_f64(self.between(0.0, 1.0));
                self.later(id, pause, Act::Retry);
            }
            _ => {}
        }
        let left = CALL_TIMEOUT.checked_sub(waited).filter(|it| !it.is_zero());
        let wait = left.map_or(HEALTH_INTERVAL, |left| left.min(HEALTH_INTERVAL));
        self.later(id, wait, Act::Timer);
    }

    /// A late renewal is sent again, with a health check.
    fn look_at_renewal(&mut self, id: usize) {
        let (now, instance) = (self.now, &mut self.instances[id]);
        instance.has_renewal_timer = false;
        let (Some(_), Some(connection)) = (instance.renewing_since, instance.renewal_stream) else {
            instance.checking_since = None;
            return;
        };
        let since = *instance.checking_since.get_or_insert(now);
        if now - since >= HEALTH_TIMEOUT {
            self.outcome.walked_out += usize::from(!self.is_silent(connection));
            return self.close(connection, Duration::ZERO);
        }
        if since == now {
            self.send(Call {
                connection,
                kind: Kind::Health,
                attempt: 0,
            });
        }
        self.renew(id);
    }

    fn answered(&mut self, id: usize, call: Call) {
        let instance = &mut self.instances[id];
        match call.kind {
            Kind::Lists(_) if instance.is_ready && id < self.setting.restless => {
                return self.later(id, 20 * MS, Act::Repeat(call));
            }
            Kind::Renewal => {
                instance.session_ends = Some(self.now + TTL);
                let since = instance.renewing_since.take();
                return self.renewals.extend(since.map(|since| self.now - since));
            }
            Kind::Health => return instance.checking_since = None,
            _ if call.attempt != instance.attempt => return,
            Kind::Watch if self.now - instance.watches_from > self.setting.history => {
                self.outcome.lists_repeated += 1;
                (instance.step, instance.lists_left) = (LISTS, WATCHES);
                return self.attempt(id);
            }
            Kind::Lists(count) if instance.step == LISTS => {
                if instance.lists_left == WATCHES {
                    instance.watches_from = instance.attempted;
                }
                instance.lists_left -= count;
                if instance.lists_left > 0 {
                    return;
                }
            }
            _ => {}
        }
        instance.step += 1;
        match instance.step {
            1 => {
                instance.session_ends = Some(self.now + CALL_TIMEOUT);
                self.recent_starts += 1.0;
                self.act(id, Act::Renew);
            }
            CAMPAIGN => {
                let moved =
                    (instance.moving_since.take()).map_or(Duration::ZERO, |at| self.now - at);
                self.outcome.longest_move = self.outcome.longest_move.max(moved);
                let is_monitor = id.is_multiple_of(MONITORS);
                self.watch(
                    call.connection,
                    if is_monitor { 1 } else { WATCHES as usize },
                );
            }
            READY => {
                instance.is_ready = true;
                self.ready.push(self.now - instance.due);
                self.outcome.all_ready = self.now;
                if id < self.setting.restless {
                    self.send(call);
                }
                if self.ready.len() == self.setting.instances {
                    let last_fault = self.setting.node_dies.unwrap_or_default();
                    self.ends = self.now.max(last_fault) + self.setting.aftermath;
                }
            }
            _ => {}
        }
        self.attempt(id);
    }

    fn renew(&mut self, id: usize) {
        let instance = &mut self.instances[id];
        instance.renewing_since.get_or_insert(self.now);
        instance.renewal_stream = (instance.renewal_stream).or_else(|| instance.next_connection());
        if let Some(connection) = instance.renewal_stream {
            if self.setting.client == Client::Single
                && !std::mem::replace(&mut instance.has_renewal_timer, true)
            {
                self.later(id, HEALTH_INTERVAL, Act::RenewalTimer);
            }
            self.send(Call {
                connection,
                kind: Kind::Renewal,
                attempt: 0,
            });
        }
    }
}
