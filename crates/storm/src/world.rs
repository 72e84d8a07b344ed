//! The event loop.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_flow::{
    memory::{self, Budget},
    starts::Place,
};

use crate::{
    Outcome, Policy, Setting,
    client::{Act, Instance},
    flood::Replica,
    front::{Call, Connection, Shard, Stage, Topic},
    node::{Node, Queue},
    outcome::percentile,
    setting::{MS, NODES, SECOND},
};

/// A run that has collapsed is ended here.
const LONGEST_RUN: Duration = Duration::from_secs(100);
pub const BEAT: Duration = Duration::from_millis(20);

pub enum Event {
    Beat,
    GlobalKey,
    /// An instance's own.
    Client(usize, Act),
    /// A call has come to this stage of its trip.
    Call(Call, Stage),
    /// These name a connection.
    Accept(usize),
    Join(usize),
    Handshaken(usize),
    ReplyLeft(usize),
    Owed(usize, Topic),
    /// These name a shard. A wake-up puts a pass at the back of its queue.
    Wake(usize),
    Pass(usize),
    Enter(usize),
    Teardown(usize),
    StrangerTimeout(usize, Place),
    /// This names a replica.
    FloodApplied(usize),
    NodeDies,
    TwoCutOff,
}

pub struct World {
    pub setting: Setting,
    pub policy: Policy,
    pub now: Duration,
    pub epoch: Instant,
    pub random: Xoshiro256PlusPlus,
    /// Times in nanoseconds, and places in `events`.
    agenda: BinaryHeap<Reverse<(u64, u32)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<u32>,

    pub instances: Vec<Instance>,
    pub connections: Vec<Connection>,
    pub shards: Vec<Shard>,
    pub nodes: Vec<Node>,
    pub replicas: Vec<Replica>,
    pub log: Queue,
    /// Registrations, each fading over a second, which makes it their rate.
    pub recent_starts: f64,

    pub outcome: Outcome,
    pub ready: Vec<Duration>,
    pub renewals: Vec<Duration>,
    pub monitor_events: Vec<Duration>,
    pub ends: Duration,
}

/// The same arguments always give the same outcome.
pub fn play(setting: Setting, policy: Policy) -> Outcome {
    let mut world = World::new(setting, policy);
    world.begin();
    while let Some(Reverse((at, place))) = world.agenda.pop()
        && Duration::from_nanos(at) <= world.ends
    {
        world.now = Duration::from_nanos(at);
        world.vacant.push(place);
        let event = world.events[place as usize].take();
        world.handle(event.expect("it is on the agenda"));
    }
    world.finish()
}

impl World {
    fn new(setting: Setting, policy: Policy) -> Self {
        let epoch = Instant::now();
        let budget = |total_bytes| {
            Arc::new(Budget::new(memory::Tuning {
                total_bytes,
                ..memory::Tuning::DEFAULT
            }))
        };
        let budgets = [(); NODES].map(|()| setting.memory.map(budget));
        Self {
            setting,
            policy,
            now: Duration::ZERO,
            epoch,
            random: Xoshiro256PlusPlus::seed_from_u64(setting.seed),
            agenda: BinaryHeap::new(),
            events: Vec::new(),
            vacant: Vec::new(),
            instances: Vec::new(),
            connections: Vec::new(),
            shards: (0..NODES * setting.shards)
                .map(|shard| shard / setting.shards)
                .map(|node| Shard::new(node, policy.flow, budgets[node].clone(), epoch))
                .collect(),
            nodes: setting
                .speeds
                .map(|speed| Node::new(speed, policy.flow, epoch))
                .into(),
            replicas: (0..setting.flooding_replicas)
                .map(|_| Replica::new(&setting, policy.credit, epoch))
                .collect(),
            log: Queue::default(),
            recent_starts: 0.0,
            outcome: Outcome::default(),
            ready: Vec::new(),
            renewals: Vec::new(),
            monitor_events: Vec::new(),
            ends: LONGEST_RUN,
        }
    }

    fn begin(&mut self) {
        self.at(Duration::ZERO, Event::Beat);
        self.at(Duration::ZERO, Event::GlobalKey);
        self.add_instances();
        (0..self.shards.len()).for_each(|shard| self.start_shard(shard));
        (0..self.replicas.len()).for_each(|replica| self.flood(replica));
        if let Some(at) = self.setting.node_dies {
            self.at(at, Event::NodeDies);
        }
        if let Some(at) = self.setting.two_cut_off {
            self.at(at, Event::TwoCutOff);
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Beat => {
                self.recent_starts *= 1.0 - BEAT.div_duration_f64(SECOND);
                (0..NODES).for_each(|node| self.ping(node));
                (0..NODES).for_each(|node| self.compare(node));
                (0..self.shards.len()).for_each(|shard| self.let_strangers_dial(shard));
                self.at(self.now + BEAT, Event::Beat);
            }
            Event::Client(instance, act) => self.act(instance, act),
            Event::Call(call, stage) => self.advance(call, stage),
            Event::Accept(connection) => self.accept(connection),
            Event::Join(connection) => self.join(connection),
            Event::Handshaken(connection) => self.handshaken(connection),
            Event::StrangerTimeout(shard, place) => self.drop_stranger(shard, place),
            Event::Owed(connection, topic) => self.event_came(connection, topic),
            Event::ReplyLeft(connection) => self.release_reply(connection),
            Event::GlobalKey => self.change_global_key(),
            Event::Wake(shard) => self.timer_fired(shard),
            Event::Pass(shard) => self.pass(shard),
            Event::Enter(shard) => self.let_one_enter(shard),
            Event::Teardown(shard) => self.tear_down(shard),
            Event::FloodApplied(replica) => self.repay(replica),
            Event::TwoCutOff => {
                for node in &mut self.nodes[NODES - 2..] {
                    (node.is_dead, node.is_silent) = (true, true);
                }
                self.instances
                    .iter_mut()
                    .for_each(Instance::outlast_stopped_clock);
            }
            Event::NodeDies => {
                self.nodes[0].is_dead = !self.setting.node_restarts;
                for connection in 0..self.connections.len() {
                    if self.node_of(connection) == 0 {
                        self.close(connection, 10 * MS);
                    }
                }
            }
        }
    }

    fn finish(mut self) -> Outcome {
        let never_ready = self.setting.instances - self.ready.len();
        self.ready.resize(self.setting.instances, LONGEST_RUN);
        self.charge_the_unfinished();
        Outcome {
            never_ready,
            ready_p50: percentile(&mut self.ready, 50),
            ready_p99: percentile(&mut self.ready, 99),
            renewal_p99: percentile(&mut self.renewals, 99),
            monitor_event_p99: percentile(&mut self.monitor_events, 99),
            ..self.outcome
        }
    }

    pub fn at(&mut self, time: Duration, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        let nanos = time.max(self.now).as_nanos() as u64;
        self.agenda.push(Reverse((nanos, place)));
    }

    /// Now, as the policies are told it.
    pub fn instant(&self) -> Instant {
        self.epoch + self.now
    }

    pub fn between(&mut self, least: f64, most: f64) -> f64 {
        self.random.random_range(least..most)
    }
}
