//! The loop over steps: the log, the expiry, the fault, and what nodes decide about their clients.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_consensus::{LeaseClock, Listing, Serve, Timing};
use tidewater_flow::{Turn, credit::Grant};
use tidewater_wire::NodeId;

use super::{
    Outcome, Setting,
    client::{Client, Connection, Timer},
    costs,
    node::{Entry, Node, Round},
};
use crate::{Policy, outcome::percentile, setting::SECOND};

pub const STEP: Duration = Duration::from_millis(10);
pub const TTL: Duration = Duration::from_secs(8);
/// The first nodes are the voters. They take the background puts, and none of the fleet.
pub const VOTERS: usize = 5;
const RAMP: Duration = Duration::from_secs(30);
/// A run gives up 65 s after the last instance was due.
const LONGEST_RUN: Duration = Duration::from_secs(95);
const HEARTBEAT: Duration = Duration::from_millis(100);
/// Nothing commits for this long after the leader is killed.
const ELECTION: Duration = Duration::from_millis(500);
const PUTS_PER_INSTANCE_SECOND: f64 = 0.075;

pub struct World {
    pub setting: Setting,
    pub policy: Policy,
    pub now: Duration,
    pub random: Xoshiro256PlusPlus,
    pub clients: Vec<Client>,
    pub nodes: Vec<Node>,
    pub log: Vec<Entry>,
    pub outcome: Outcome,
    epoch: Instant,
    pub timing: Timing,
    /// The clients' timers, by the step in which they fire.
    timers: Vec<Vec<(Connection, Timer)>>,
    /// What the proposals for the next entry will cost to apply.
    proposed: Duration,
    proposed_start_writes: u32,
    leaderless_until: Duration,
    pub leader: usize,
    /// The leader's side of the lease clock, and the sum of the advances in the log.
    lease_clock: LeaseClock,
    pub lease_time: Duration,
    dead_leases: usize,
    puts: usize,
    topology: Vec<Listing>,
}

/// The same arguments always give the same outcome.
pub fn play(setting: Setting, policy: Policy) -> Outcome {
    let mut world = World::new(setting, policy);
    while world.now < LONGEST_RUN && !world.has_settled() {
        world.step();
    }
    let wait = |client: &Client| client.ready_at.unwrap_or(world.now) - client.due_at;
    let mut waits: Vec<Duration> = world.clients.iter().map(wait).collect();
    Outcome {
        ready_p50: percentile(&mut waits, 50),
        ready_p99: percentile(&mut waits, 99),
        never_ready: world
            .clients
            .iter()
            .filter(|client| client.ready_at.is_none())
            .count(),
        sessions_lost: (world.clients.iter())
            .filter(|it| it.has_lost_session(world.lease_time))
            .count(),
        ..world.outcome
    }
}

fn steps_in(time: Duration) -> usize {
    (time.as_nanos() as u64).div_ceil(STEP.as_nanos() as u64) as usize
}

impl World {
    fn new(setting: Setting, policy: Policy) -> Self {
        let (epoch, mut random) = (
            Instant::now(),
            Xoshiro256PlusPlus::seed_from_u64(setting.seed),
        );
        let replicas =
            (0..setting.replicas).map(|_| setting.replica_speed * random.random_range(0.85..1.15));
        let speeds = [1.0; VOTERS].into_iter().chain(replicas);
        let timing = Timing::new(HEARTBEAT, SECOND);
        let mut world = Self {
            nodes: speeds
                .map(|speed| Node::new(speed, &policy, &timing, epoch))
                .collect(),
            setting,
            policy,
            now: Duration::ZERO,
            random,
            clients: (0..setting.instances).map(|_| Client::default()).collect(),
            log: Vec::new(),
            outcome: Outcome::default(),
            epoch,
            leader: 0,
            lease_clock: LeaseClock::new(Duration::ZERO, &timing.lease_clock),
            lease_time: Duration::ZERO,
            timing,
            timers: vec![Vec::new(); steps_in(LONGEST_RUN) + 1],
            proposed: Duration::ZERO,
            proposed_start_writes: 0,
            leaderless_until: Duration::ZERO,
            dead_leases: setting.instances,
            puts: 0,
            topology: Vec::new(),
        };
        for client in 0..setting.instances as u32 {
            let due_at = RAMP * client / setting.instances as u32;
            world.clients[client as usize].due_at = due_at;
            world.set_timer(
                due_at,
                Connection {
                    client,
                    generation: 0,
                },
                Timer::Dial,
            );
        }
        if let Some(withheld) = setting.withheld {
            world.starve_links(withheld);
            world.share_topology();
        }
        world
    }

    /// Now, as the policies are told it.
    pub fn instant(&self) -> Instant {
        self.epoch + self.now
    }

    pub fn set_timer(&mut self, at: Duration, connection: Connection, timer: Timer) {
        if let Some(timers) = self.timers.get_mut(steps_in(at.max(self.now + STEP))) {
            timers.push((connection, timer));
        }
    }

    fn is_whole_second(&self) -> bool {
        self.now.subsec_nanos() == 0
    }

    fn has_settled(&self) -> bool {
        self.is_whole_second()
            && self.dead_leases == 0
            && !self.clients.iter().any(Client::is_starting)
    }

    fn has_leader(&self) -> bool {
        self.now >= self.leaderless_until
    }

    fn step(&mut self) {
        self.now += STEP;
        let step = steps_in(self.now);
        if self
            .setting
            .failover_at
            .is_some_and(|at| steps_in(at).max(1) == step)
        {
            self.fail_over();
        }
        for (connection, timer) in std::mem::take(&mut self.timers[step]) {
            self.fire(connection, timer);
        }
        if self.is_whole_second() {
            self.vary_steal();
        }
        self.put_in_background();
        let live: Vec<usize> = (0..self.nodes.len())
            .filter(|&node| !self.nodes[node].is_dead)
            .collect();
        let writers = live.len() as u32;
        for node in live {
            self.carry(node);
            self.nodes[node].work(&self.log, self.now);
            self.judge_health(node);
            if step.is_multiple_of(steps_in(HEARTBEAT)) {
                self.place(node);
            }
            self.answer(node);
            self.admit(node);
            self.propose(node, writers);
        }
        if self.has_leader() {
            self.commit();
            if self.is_whole_second() {
                self.share_topology();
            }
        }
    }

    fn vary_steal(&mut self) {
        for node in &mut self.nodes[VOTERS..] {
            if self.random.random_ratio(1, costs::STEAL_SECONDS) {
                let exponential = -self.random.random_range(1e-9..1.0_f64).ln();
                node.set_steal((costs::MEAN_STEAL * exponential).min(0.5));
            }
        }
    }

    fn fail_over(&mut self) {
        self.leaderless_until = self.now + ELECTION;
        self.leader = 1;
        self.lease_clock = LeaseClock::new(self.leaderless_until, &self.timing.lease_clock);
        (self.lease_clock).note_failover(self.leaderless_until, Duration::ZERO);
        for node in (VOTERS..self.nodes.len()).step_by(5).chain([0]) {
            (self.nodes[node].is_dead, self.nodes[node].is_serving) = (true, false);
            self.disconnect_all(node);
        }
    }

    fn disconnect_all(&mut self, node: usize) {
        let mut connections = std::mem::take(&mut self.nodes[node].accepted);
        connections.retain(|&connection| self.node_of(connection).is_some());
        connections.sort_unstable_by_key(|connection| connection.client);
        for connection in connections {
            self.disconnect(connection, Duration::ZERO);
        }
    }

    fn put_in_background(&mut self) {
        let rate = self.setting.instances as f64 * PUTS_PER_INSTANCE_SECOND;
        let (due, instant) = ((self.now.as_secs_f64() * rate) as usize, self.instant());
        let mut voters: Vec<_> = self.nodes[..VOTERS]
            .iter_mut()
            .filter(|node| !node.is_dead)
            .collect();
        for put in std::mem::replace(&mut self.puts, due)..due {
            let voter = put % voters.len();
            voters[voter].write(None, instant);
        }
    }

    /// Commits one entry. Dead leases fall due over the last third of their TTL on the lease clock.
    fn commit(&mut self) {
        let leader = &mut self.nodes[self.leader];
        let hold = leader.loads.hold(self.now, leader.health);
        let advance = Duration::from_millis(self.lease_clock.stamp(self.now, hold));
        self.lease_time += advance;
        let part_left = TTL
            .saturating_sub(self.lease_time)
            .div_duration_f64(TTL / 3);
        let left = (self.setting.instances as f64 * part_left.min(1.0)) as usize;
        let ended = std::mem::replace(&mut self.dead_leases, left) - left;
        if left == 0 {
            (self.outcome.expiry_late).get_or_insert(self.now.saturating_sub(TTL));
        }
        let expiry_cost = costs::APPLY_EXPIRY * ended as u32;
        self.log.push(Entry {
            committed_at: self.now,
            apply_cost: std::mem::take(&mut self.proposed) + expiry_cost,
            expiry_cost,
            advance,
            start_writes: std::mem::take(&mut self.proposed_start_writes),
        });
    }

    fn judge_health(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.examine(
            &self.log,
            self.now,
            &self.timing,
            self.setting.relief.resumes_late,
        );
        node.is_serving = node.health.serves() > Serve::StaleReads;
        if index != self.leader {
            let load = node.loads.sum(self.now, node.health);
            (self.nodes[self.leader].loads).report(self.now, NodeId(index as u64), load);
        }
        let node = &self.nodes[index];
        if !node.is_serving && node.clients > 0 {
            self.outcome.evictions += 1;
            self.outcome.moves += node.clients as u64;
            self.disconnect_all(index);
        }
    }

    /// The leader judges the replicas' listings, and tells each node of the others.
    fn share_topology(&mut self) {
        let now = self.now;
        let live = (0..self.nodes.len()).filter(|&index| !self.nodes[index].is_dead);
        let mut topology = Vec::from_iter(live.map(|index| self.nodes[index].listing(index, now)));
        let is_crowded = Listing::judge_slowness(&mut topology);
        Listing::review_permits(&mut topology, &self.topology, VOTERS, |_| false);
        for own in &topology {
            let node = &mut self.nodes[own.id as usize];
            if is_crowded {
                node.lag.forgive(now);
            }
            node.is_stopped = own.is_stopped();
            node.lag.is_slow_replica = own.is_slow && !own.is_needed;
            if self.setting.shares_by_demand {
                node.demand = own.demand(&topology);
            }
        }
        self.topology = topology;
    }

    fn place(&mut self, index: usize) {
        let (instant, topology) = (self.instant(), &self.topology);
        let own = Listing::find(topology, NodeId(index as u64));
        let outlook = own.map(|own| own.outlook(topology)).unwrap_or_default();
        let node = &mut self.nodes[index];
        node.take_reading(instant);
        (node.placer).step(instant, node.reading, &outlook, !node.is_serving);
    }

    fn answer(&mut self, node: usize) {
        let (now, instant) = (self.now, self.instant());
        while let Some(round) = self.nodes[node].next_answer(now) {
            match round {
                Round::Read(connection) => self.read_answered(connection),
                Round::Writes(loan, writes) => {
                    self.nodes[node].credit.repay(loan, instant);
                    for connection in writes.into_iter().flatten() {
                        self.write_answered(connection);
                    }
                }
                Round::Renewals(deadline, renewals) => {
                    self.nodes[node].slack.end_round(deadline, now);
                    for (connection, handling) in renewals {
                        self.renewal_applied(connection, deadline, handling);
                    }
                }
            }
        }
    }

    fn admit(&mut self, node: usize) {
        let (instant, mut turns) = (self.instant(), Vec::new());
        let node = &mut self.nodes[node];
        let is_busy = |connection: &Connection| self.clients[connection.index()].is_starting();
        for shard in &mut node.shards {
            // A shard's timer waits behind its other work, which is how the scheduler sees that.
            let late = instant.checked_duration_since(shard.tick_due());
            if let Some(late) = late.filter(|&late| late >= node.lag.front_end) {
                let busy = (self.policy.flow.tick + late).mul_f64(node.utilization);
                shard.tick(instant, node.link.queue, node.lag.apply, busy, is_busy);
            }
            while shard.pass(instant, &mut turns).is_none() {}
        }
        for turn in turns {
            if let Turn::Admit(connection) = turn {
                self.proceed(connection);
            }
        }
    }

    fn propose(&mut self, node: usize, writers: u32) {
        let instant = self.instant();
        let refused: Vec<_> =
            std::iter::from_fn(|| self.nodes[node].writes.pop_refused(instant)).collect();
        for write in refused {
            match write {
                Some(connection) => self.proceed(connection),
                None => self.outcome.puts_refused += 1,
            }
        }
        let (node, index) = (&mut self.nodes[node], self.log.len());
        node.credit.set_grant(Grant {
            nodes: node.demand.parts(writers),
            fleet_size: self.setting.instances as u64,
            ..Grant::default()
        });
        let (cost, start_writes) = node.propose_writes(index, self.now, instant);
        self.proposed += cost;
        self.proposed_start_writes += start_writes;
        let logged = node.propose_renewals(index, self.now, self.setting.looks_up_repeats);
        self.proposed += self.setting.renewal_cost * logged;
        self.outcome.renewals_logged += u64::from(logged);
    }
}
