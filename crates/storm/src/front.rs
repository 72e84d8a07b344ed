//! A node's front end: it drives each shard's shipping [`Scheduler`], as the server does.

mod calls;
mod events;
mod replies;

use std::{
    cell::Cell,
    collections::VecDeque,
    net::IpAddr,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

pub use calls::{Call, Kind, Stage};
pub use events::Topic;
use rand::RngExt;
use tidewater_flow::{
    Scheduler, Ticket, Tuning, Turn,
    freshness::Slack,
    memory::{Account, Budget, Held, Purse},
    placement::{Counts, Outlook},
    starts::{Place, Waiting},
};

use crate::{
    client::Act,
    entrance::Entrance,
    node::Queue,
    setting::{NODES, SECOND, US},
    world::{BEAT, Event, World},
};

const ACCEPT: Duration = Duration::from_micros(40);
const STRANGERS_PATIENCE: Duration = Duration::from_secs(10);
const LISTINGS_EVERY: Duration = Duration::from_millis(500);
const INSTANCES_PER_HOST: u32 = 3;
const TEARDOWN: Duration = Duration::from_micros(100);
/// A socket write, with the task that makes it.
const WRITE: Duration = Duration::from_micros(27);

pub struct Shard {
    pub node: usize,
    pub cpu: Queue,
    pub entrance: Entrance,
    pub last_renewal: Duration,
    scheduler: Scheduler<Caller, usize>,
    slack: Slack,
    purse: Option<Rc<Purse>>,
    ticked: Duration,
    /// `None` while a pass is in the queue.
    rests_until: Option<Duration>,
}

#[derive(Clone, PartialEq)]
enum Caller {
    Instance(usize),
    /// It never finishes a handshake. This tells whether one has been spent on it.
    Stranger(Rc<Cell<bool>>),
}

impl Shard {
    pub fn new(node: usize, tuning: Tuning, memory: Option<Arc<Budget>>, now: Instant) -> Self {
        Self {
            node,
            purse: memory.map(Purse::new),
            cpu: Queue::default(),
            entrance: Entrance::default(),
            last_renewal: Duration::ZERO,
            scheduler: Scheduler::new(tuning, now),
            slack: Slack::default(),
            ticked: Duration::ZERO,
            rests_until: Some(Duration::ZERO),
        }
    }
}

#[derive(Default)]
pub struct Connection {
    instance: usize,
    shard: usize,
    pub is_closed: bool,
    place: Option<Place>,
    has_shaken_hands: bool,
    is_open: bool,
    /// Unless its client called first.
    greeted: Option<Duration>,
    is_greeted: bool,
    is_admitted: bool,
    has_begun: bool,
    has_called: bool,
    heard: Duration,
    unanswered: u32,
    held: Vec<Call>,
    memory: Option<Rc<Account>>,
    /// The memory of each list that has yet to leave, oldest first.
    replies: VecDeque<Held>,
    watches: usize,
    /// For each [`Topic`], whether its next event is on the agenda.
    awaits: [bool; 2],
    /// Its place among the deliveries, and since when it has been owed an event.
    owed: Option<(Ticket, Duration)>,
    owed_global_key: Option<Duration>,
}

impl Connection {
    fn address(&self) -> IpAddr {
        host(self.instance as u32 / INSTANCES_PER_HOST)
    }
}

fn host(number: u32) -> IpAddr {
    number.to_be_bytes().into()
}

impl World {
    pub fn node_of(&self, connection: usize) -> usize {
        self.shards[self.connections[connection].shard].node
    }

    pub fn is_silent(&self, connection: usize) -> bool {
        self.nodes[self.node_of(connection)].is_silent
    }

    pub fn start_shard(&mut self, shard: usize) {
        self.wake(shard);
        if self.policy.entrance {
            self.at(Duration::ZERO, Event::Enter(shard));
        }
        let each = self.setting.instances * self.setting.client.endpoints() / NODES;
        for _ in 0..each / self.setting.shards * usize::from(self.setting.after_blip) {
            let wait = self.shards[shard].scheduler.teardown.book(self.epoch);
            self.at(wait, Event::Teardown(shard));
        }
    }

    pub fn tear_down(&mut self, shard: usize) {
        self.compute(shard, TEARDOWN);
    }

    pub fn let_strangers_dial(&mut self, shard: usize) {
        let now = self.instant();
        for _ in 0..(self.setting.handshake_flood * BEAT).div_duration_f64(SECOND) as u32 {
            self.compute(shard, ACCEPT);
            let stranger = self.random.random_range(0..self.setting.flooding_hosts);
            let address = host(!stranger);
            let starts = &mut self.shards[shard].scheduler.starts;
            let place = starts.place(address, now);
            starts.join(place, Waiting::Unknown, Caller::Stranger(Rc::default()));
            self.at(
                self.now + STRANGERS_PATIENCE,
                Event::StrangerTimeout(shard, place),
            );
            self.wake(shard);
        }
    }

    pub fn connect(&mut self, instance: usize, node: usize) -> usize {
        let shard = node * self.setting.shards + self.random.random_range(0..self.setting.shards);
        let connection = self.connections.len();
        self.connections.push(Connection {
            instance,
            shard,
            ..Connection::default()
        });
        if self.nodes[node].is_silent {
            return connection;
        }
        if self.nodes[node].is_dead || self.now < self.setting.store_starts {
            self.close(connection, self.setting.round_trip);
        } else {
            let trips = self.receive(node) + self.transmit(node, 1.0, true) + self.receive(node);
            self.at(self.now + trips, Event::Accept(connection));
        }
        connection
    }

    /// Only the deference is played: no client here takes advice to move.
    pub fn compare(&mut self, node: usize) {
        let now = self.instant();
        let shards = self.shards.iter().filter(|it| it.node == node);
        let counts =
            (shards.map(|it| it.scheduler.gauges(now))).fold(Counts::default(), Counts::with_shard);
        let others = (self.nodes.iter().enumerate()).filter(|&(n, it)| n != node && !it.is_dead);
        let outlook = Outlook {
            own: self.nodes[node].listed,
            others: others.map(|(_, it)| it.listed).collect(),
        };
        let node = &mut self.nodes[node];
        let reading = node.meter.read(now, counts);
        node.placer.step(now, reading, &outlook, false);
        if (self.now.as_millis()).is_multiple_of(LISTINGS_EVERY.as_millis()) {
            node.listed.reading = reading;
        }
    }

    pub fn accept(&mut self, id: usize) {
        let (now, shard) = (self.instant(), self.connections[id].shard);
        self.compute(shard, ACCEPT);
        let connection = &mut self.connections[id];
        let starts = &mut self.shards[shard].scheduler.starts;
        connection.place = Some(starts.place(connection.address(), now));
        let deference = self.nodes[self.node_of(id)].placer.deference();
        let deference = deference.min(self.policy.flow.longest_greeting);
        match self.brings(id) != Waiting::Pressing && !deference.is_zero() {
            true => self.at(self.now + deference, Event::Join(id)),
            false => self.join(id),
        }
    }

    fn brings(&self, id: usize) -> Waiting {
        match self.instances[self.connections[id].instance].has_session() {
            _ if self.policy.entrance => Waiting::Pressing,
            _ if !self.setting.client.says_what_it_brings() => Waiting::Unknown,
            true if self.policy.begun_go_first => Waiting::Pressing,
            _ => Waiting::New,
        }
    }

    pub fn join(&mut self, id: usize) {
        let (waiting, connection) = (self.brings(id), &self.connections[id]);
        if let Some(place) = connection.place.filter(|_| !connection.is_closed) {
            let shard = connection.shard;
            (self.shards[shard].scheduler.starts).join(place, waiting, Caller::Instance(id));
            self.wake(shard);
        }
    }

    pub fn drop_stranger(&mut self, shard: usize, place: Place) {
        self.shards[shard].scheduler.starts.leave(place);
    }

    pub fn handshaken(&mut self, id: usize) {
        let connection = &mut self.connections[id];
        if connection.is_closed {
            return;
        }
        connection.is_open = true;
        let (shard, instance) = (connection.shard, connection.instance);
        (self.shards[shard].scheduler.starts).note_opened(|it| *it == Caller::Instance(id));
        self.wake(shard);
        self.greet(id);
        if self.setting.client.calls_at_once() {
            self.act(instance, Act::Usable(id));
        }
    }

    /// The client learns of it after `delay`.
    pub fn close(&mut self, id: usize, delay: Duration) {
        let connection = &mut self.connections[id];
        if std::mem::replace(&mut connection.is_closed, true) {
            return;
        }
        connection.replies.clear();
        let scheduler = &mut self.shards[connection.shard].scheduler;
        (connection.place).inspect(|&place| scheduler.starts.leave(place));
        scheduler.starts.end(|it| *it == Caller::Instance(id));
        if let Some((ticket, _)) = connection.owed.take() {
            scheduler.deliveries.leave(ticket);
        }
        let closed = Event::Client(connection.instance, Act::Closed(id));
        self.at(self.now + delay, closed);
    }

    fn wake(&mut self, shard: usize) {
        if self.shards[shard].rests_until.take().is_some() {
            let turn = self.compute(shard, US);
            self.at(turn, Event::Pass(shard));
        }
    }

    pub fn timer_fired(&mut self, shard: usize) {
        if self.shards[shard].rests_until == Some(self.now) {
            self.wake(shard);
        }
    }

    pub fn pass(&mut self, index: usize) {
        let (now, mut turns) = (self.instant(), Vec::new());
        let apply_lag = self.apply_lag(self.shards[index].node);
        let packet = self.next_packet(self.shards[index].node);
        let shard = &mut self.shards[index];
        if now >= shard.scheduler.tick_due() {
            let (node, ticked) = (&self.nodes[shard.node], shard.ticked);
            let is_busy = |caller: &Caller| match caller {
                Caller::Stranger(_) => false,
                &Caller::Instance(id) => {
                    let it = &self.connections[id];
                    it.has_called && !it.is_closed && (it.heard >= ticked || it.unanswered > 0)
                }
            };
            if self.policy.counts_losses {
                shard.scheduler.starts.count_packets(|_| packet);
            }
            let link = node.link_delay.get(now);
            // A timer that finds the shard at work waits for it, so what is queued has been done.
            let busy = std::mem::take(&mut shard.cpu.worked);
            (shard.scheduler).tick(now, link, apply_lag, busy, is_busy);
            shard.entrance.observe(link);
            shard.ticked = self.now;
        }
        let rest_until = shard.scheduler.pass(now, &mut turns);
        for turn in turns {
            match turn {
                Turn::Deliver(id) => self.deliver(id),
                Turn::Admit(Caller::Instance(id)) => self.admit(id),
                Turn::Greet(Caller::Instance(id)) => {
                    self.connections[id].is_admitted = false;
                    self.greet(id);
                }
                Turn::Admit(Caller::Stranger(is_spent))
                | Turn::Greet(Caller::Stranger(is_spent)) => {
                    if !is_spent.replace(true) {
                        self.shake_hands(index, None);
                    }
                }
            }
        }
        // Timers count whole milliseconds.
        let rest_until = rest_until.map(|until| {
            let millis = (until - self.epoch).as_nanos().div_ceil(1_000_000);
            Duration::from_millis(millis as u64).max(self.now)
        });
        self.shards[index].rests_until = Some(rest_until.unwrap_or(self.now));
        match rest_until {
            Some(until) => self.at(until, Event::Wake(index)),
            None => self.wake(index),
        }
    }

    fn shake_hands(&mut self, shard: usize, client: Option<usize>) {
        let (done, node) = (
            self.compute(shard, self.setting.handshake),
            self.shards[shard].node,
        );
        let trip = self.transmit(node, 2000.0, true) + self.receive(node);
        if let Some(id) = client {
            self.at(done + trip, Event::Handshaken(id));
        }
    }

    /// Shakes hands first, if that is still to do.
    fn greet(&mut self, id: usize) {
        let connection = &mut self.connections[id];
        if !std::mem::replace(&mut connection.has_shaken_hands, true) {
            let shard = connection.shard;
            return self.shake_hands(shard, Some(id));
        }
        if !connection.is_open {
            return;
        }
        if std::mem::replace(&mut connection.is_greeted, true) {
            return;
        }
        connection.greeted = Some(self.now);
        let (shard, instance) = (connection.shard, connection.instance);
        let sent = self.compute(shard, WRITE);
        let arrives = sent + self.transmit(self.node_of(id), 100.0, true);
        self.at(arrives, Event::Client(instance, Act::Usable(id)));
    }

    pub fn admit(&mut self, id: usize) {
        self.greet(id);
        self.connections[id].is_admitted = true;
        for call in std::mem::take(&mut self.connections[id].held) {
            self.execute(call);
        }
    }
}
