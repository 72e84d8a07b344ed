//! A voter or a replica: its apply thread, its shards' CPU, and the shipped policies that it runs.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tidewater_consensus::{ApplyTime, LagMonitor, Listing, Loads, Report, Symptom, Timing};
use tidewater_flow::{
    Scheduler,
    credit::{self, Credit, Loan},
    demand::{Demand, DemandMeter},
    fair_queue::{self, FairQueue, Flow},
    freshness::{AckDeadline, Slack},
    placement::{Counts, Meter, Placer, Reading},
    repeats::{Handling, Repeats},
};

use super::{
    client::Connection,
    costs,
    links::Link,
    world::{STEP, TTL, VOTERS},
};
use crate::Policy;

pub const SHARDS: usize = 5;
/// The gap between a shard's rounds of renewals in the server.
const RENEWAL_SPACING: Duration = Duration::from_millis(30);

/// All that was committed in one step.
pub struct Entry {
    pub committed_at: Duration,
    pub apply_cost: Duration,
    /// The part of that cost which ends leases, and how far the entry moves the lease clock.
    pub expiry_cost: Duration,
    pub advance: Duration,
    /// How many of its writes are from starts, and so cause events.
    pub start_writes: u32,
}

/// Something that is answered once the node has applied an entry.
pub enum Round {
    /// A background put has no connection.
    Writes(Loan, Vec<Option<Connection>>),
    Renewals(AckDeadline, Vec<(Connection, Handling)>),
    Read(Connection),
}

pub struct Node {
    base_speed: f64,
    /// Its speed now, less what its host takes.
    speed: f64,
    pub is_dead: bool,
    pub is_serving: bool,
    /// When it stopped being current, unless it is so again.
    lapsed_at: Option<Duration>,
    pub link: Link,
    /// The connections since it last closed them all, and how many are still open.
    pub accepted: Vec<Connection>,
    pub clients: usize,
    /// Those of its clients that have a lease.
    pub sessions: u32,
    pub shards: Vec<Scheduler<Connection, ()>>,
    pub credit: Credit,
    meter: DemandMeter,
    pub demand: Demand,
    pub writes: FairQueue<Option<Connection>>,
    pub renewals: Vec<Connection>,
    next_renewal_round: Duration,
    pub slack: Slack,
    pub repeats: Repeats<u32>,
    pub lag: LagMonitor,
    pub loads: Loads,
    pub health: Report,
    pub placer: Placer,
    clients_meter: Meter,
    pub reading: Reading,
    /// Whether it has the leader's permit to stop.
    pub is_stopped: bool,
    /// Rounds in flight, each with the index of the entry that it waits for.
    rounds: VecDeque<(usize, Round)>,
    /// Applied rounds, each with the time at which a shard gets to it.
    answers: VecDeque<(Duration, Round)>,
    /// How many entries are applied, and the work done on the next.
    applied: usize,
    apply_progress: Duration,
    /// The part of the last step in which the shards had work.
    pub utilization: f64,
}

impl Node {
    pub fn new(speed: f64, policy: &Policy, timing: &Timing, epoch: Instant) -> Self {
        Self {
            base_speed: speed,
            speed,
            is_dead: false,
            is_serving: true,
            lapsed_at: None,
            link: Link::default(),
            accepted: Vec::new(),
            clients: 0,
            sessions: 0,
            shards: (0..SHARDS)
                .map(|_| Scheduler::new(policy.flow, epoch))
                .collect(),
            credit: Credit::new(policy.credit, epoch),
            meter: DemandMeter::default(),
            demand: Demand::default(),
            writes: FairQueue::new(fair_queue::Tuning::DEFAULT),
            renewals: Vec::new(),
            next_renewal_round: Duration::ZERO,
            slack: Slack::default(),
            repeats: Repeats::default(),
            lag: LagMonitor::default(),
            loads: Loads::new(timing),
            health: Report::default(),
            placer: Placer::new(epoch),
            clients_meter: Meter::new(epoch),
            reading: Reading::default(),
            is_stopped: false,
            rounds: VecDeque::new(),
            answers: VecDeque::new(),
            applied: 0,
            apply_progress: Duration::ZERO,
            utilization: 0.0,
        }
    }

    pub fn set_steal(&mut self, part: f64) {
        self.speed = self.base_speed * (1.0 - part);
    }

    pub fn write(&mut self, from: Option<Connection>, now: Instant) {
        let weight = credit::weight(costs::WRITE_BYTES, 0);
        let pushed = self.writes.push(&Flow::default(), from, weight, now);
        assert!(pushed.is_ok(), "a flow's first write is always queued");
    }

    /// Starts linearizable reads, which wait for entry `index` and cost the shards `work`.
    pub fn read(&mut self, from: Connection, index: usize, work: Duration) {
        self.lag.front_end += work.div_f64(self.speed * costs::SHARD_CORES);
        self.rounds.push_back((index, Round::Read(from)));
    }

    /// Sends the writes that have credit for entry `index`. Returns what they cost every node to apply,
    /// and how many are from starts.
    pub fn propose_writes(
        &mut self,
        index: usize,
        now: Duration,
        instant: Instant,
    ) -> (Duration, u32) {
        let (mut cost, mut all_starts) = (Duration::ZERO, 0);
        while let Some((loan, writes)) = self.credit.take_round(0, &mut self.writes, instant) {
            let starts = writes.iter().flatten().count() as u32;
            all_starts += starts;
            cost += costs::APPLY_START_WRITE * starts
                + costs::APPLY_PUT * (writes.len() as u32 - starts);
            let weight = credit::weight(costs::WRITE_BYTES, 0) * writes.len() as u64;
            self.meter.record(now, weight);
            self.rounds.push_back((index, Round::Writes(loan, writes)));
        }
        (cost, all_starts)
    }

    /// Sends a round of renewals for entry `index`, if one is due. Returns how many it logs.
    pub fn propose_renewals(&mut self, index: usize, now: Duration, looks_up: bool) -> u32 {
        if now < self.next_renewal_round || self.renewals.is_empty() {
            return 0;
        }
        self.next_renewal_round = now + RENEWAL_SPACING;
        let (round, round_time) = (self.slack.begin_round(now), self.slack.slowest(now));
        let plan = |from: Connection| match looks_up {
            true => (from, self.repeats.plan(from.client, round, round_time)),
            false => (from, Handling::Log),
        };
        let planned = Vec::from_iter(self.renewals.drain(..).map(plan));
        let logged = planned
            .iter()
            .filter(|(_, it)| *it != Handling::LookUp)
            .count();
        self.rounds
            .push_back((index, Round::Renewals(round, planned)));
        logged as u32
    }

    /// Runs the shards and apply for one step.
    pub fn work(&mut self, log: &[Entry], now: Duration) {
        // Events are held and merged when CPU is short, so running clients never take all of it.
        let running = f64::from(self.sessions) * costs::CORES_PER_CLIENT;
        let running = (running / (self.speed * costs::SHARD_CORES)).min(0.75);
        let done = self.lag.front_end.min(STEP.mul_f64(1.0 - running));
        self.lag.front_end -= done;
        self.utilization = running + done.div_duration_f64(STEP);

        self.apply_progress +=
            STEP.mul_f64(self.speed / (1.0 + costs::APPLY_CONTENTION * self.utilization.powi(3)));
        let mut time = ApplyTime {
            shortest_ttl: TTL,
            ..ApplyTime::default()
        };
        let (log, unreceived) = log.split_at(self.link.received);
        self.lag.link = (unreceived.first()).map_or(Duration::ZERO, |it| now - it.committed_at);
        while let Some(entry) = log.get(self.applied)
            && entry.apply_cost <= self.apply_progress
        {
            self.apply_progress -= entry.apply_cost;
            self.applied += 1;
            time.advance += entry.advance;
            time.busy += entry.apply_cost.div_f64(self.speed);
            time.expiring += entry.expiry_cost.div_f64(self.speed);
        }
        self.loads.report_apply(now, time);
        match log.get(self.applied) {
            Some(entry) => self.lag.apply = now - entry.committed_at - self.lag.link,
            None => (self.lag.apply, self.apply_progress) = (Duration::ZERO, Duration::ZERO),
        }
        while let Some((_, round)) = self.rounds.pop_front_if(|(index, _)| *index < self.applied) {
            self.answers
                .push_back((now + self.lag.front_end + self.link.queue, round));
        }
    }

    pub fn next_answer(&mut self, now: Duration) -> Option<Round> {
        self.answers
            .pop_front_if(|(at, _)| *at <= now)
            .map(|(_, round)| round)
    }

    /// Gives the node's lags to the shipped monitors, and takes their report.
    pub fn examine(&mut self, log: &[Entry], now: Duration, timing: &Timing, resumes_late: bool) {
        let newest = log[..self.applied].last();
        let confirmed_at = newest.map_or(Duration::ZERO, |entry| entry.committed_at);
        let lapsed_for = self.lapsed_at.filter(|_| resumes_late).map(|at| now - at);
        let is_current = now < confirmed_at + timing.health.current_for
            && timing
                .health
                .lets_replica_serve(now - confirmed_at, lapsed_for);
        self.lapsed_at = (!is_current).then(|| self.lapsed_at.unwrap_or(now));
        let delay =
            (self.lag.front_end).max((self.lag.apply + self.lag.link) * u32::from(is_current));
        self.lag.note_renewal_delay(now, delay, &timing.health);
        self.lag.observe(now, is_current, &timing.health);
        if self.sessions > 0 {
            self.loads.note_clients(now);
        }
        self.loads.observe(now, &self.lag, is_current);
        self.health = (self.lag.symptoms(now)).with(Symptom::NotCurrent, !is_current);
    }

    /// A node that has long been out counts for the lease clock only while clients still come to it.
    pub fn note_refused_dial(&mut self, now: Duration, timing: &Timing) {
        let counts_anyway_for = timing.lease_clock.shed_clients_count_for;
        if (self.lapsed_at).is_some_and(|at| now >= at + counts_anyway_for) {
            self.loads.note_clients(now);
        }
    }

    /// Whether a session whose renewal has just been answered must move.
    pub fn sends_session_away(&mut self, is_quiet: bool) -> bool {
        match self.is_stopped {
            true => self.placer.allows_move(),
            false => is_quiet && self.placer.evens_out(),
        }
    }

    pub fn take_reading(&mut self, instant: Instant) {
        let counts = Counts {
            sessions: self.sessions,
            ..Counts::default()
        };
        let shards = self.shards.iter().map(|it| it.gauges(instant));
        let counts = shards.fold(counts, Counts::with_shard);
        self.reading = self.clients_meter.read(instant, counts);
    }

    /// What the node tells the leader of itself.
    pub fn listing(&self, index: usize, now: Duration) -> Listing {
        let is_replica = index >= VOTERS;
        Listing {
            id: index as u64,
            is_replica,
            write_demand: self.meter.demand(now),
            is_serving: self.is_serving,
            is_slow: is_replica && self.lag.is_slow(now),
            is_strained: is_replica && self.lag.is_strained(now),
            ..Listing::default()
        }
        .with_reading(self.reading)
    }
}
