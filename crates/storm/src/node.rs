//! A machine's queues, and what it costs to pass through them.

use std::time::{Duration, Instant};

use tidewater_flow::{
    Tuning,
    delay::StandingDelay,
    placement::{Meter, Neighbour, Placer},
    starts::Packets,
};

use crate::world::{BEAT, World};

/// Bytes a second that the leader can send to all, and sync.
const LOG_RATE: f64 = 40e6;
/// For one of the fleet's writes, with its part of the expiry and the background load.
const APPLY: Duration = Duration::from_micros(20);
const PACKET_BYTES: f64 = 16_000.0;

/// First come, first served.
#[derive(Default)]
pub struct Queue {
    free_at: Duration,
    /// Since its owner last looked.
    pub worked: Duration,
}

impl Queue {
    /// Returns when the work is done.
    pub fn serve(&mut self, now: Duration, work: Duration) -> Duration {
        self.worked += work;
        self.free_at = self.free_at.max(now) + work;
        self.free_at
    }

    pub fn wait(&self, now: Duration) -> Duration {
        self.free_at.saturating_sub(now)
    }
}

pub struct Node {
    speed: f64,
    pub is_dead: bool,
    /// It is dead, and refuses no dial.
    pub is_silent: bool,
    link: Queue,
    apply: Queue,
    pub link_delay: StandingDelay,
    /// The shards' work since the last beat, and the part of their time that it has lately taken.
    worked: Duration,
    utilization: f64,
    /// What a packet now waits for the network's thread.
    contention: Duration,
    pub meter: Meter,
    pub placer: Placer,
    /// What the others have last heard of it.
    pub listed: Neighbour,
}

impl Node {
    pub fn new(speed: f64, tuning: Tuning, now: Instant) -> Self {
        Self {
            speed,
            link_delay: StandingDelay::new(tuning),
            is_dead: false,
            is_silent: false,
            link: Queue::default(),
            apply: Queue::default(),
            worked: Duration::ZERO,
            utilization: 0.0,
            contention: Duration::ZERO,
            meter: Meter::new(now),
            placer: Placer::new(now),
            listed: Neighbour::default(),
        }
    }
}

impl World {
    /// Queues work on a shard, and returns when it is done.
    pub fn compute(&mut self, shard: usize, work: Duration) -> Duration {
        let shard = &mut self.shards[shard];
        let node = &mut self.nodes[shard.node];
        let work = work.div_f64(node.speed);
        node.worked += work;
        self.outcome.cpu += work;
        shard.cpu.serve(self.now, work)
    }

    /// Returns how long so many bytes take between the node and a client.
    pub fn transmit(&mut self, node: usize, bytes: f64, acknowledged: bool) -> Duration {
        let (packet_rate, byte_rate) = self.setting.link;
        let packets = (bytes / PACKET_BYTES).ceil() + f64::from(acknowledged);
        let seconds = (packets / packet_rate).max(bytes / byte_rate) / self.setting.shards as f64;
        let link = &mut self.nodes[node].link;
        link.serve(self.now, Duration::from_secs_f64(seconds));
        self.one_way(node)
    }

    /// A client's packet shares the link's capacity, but not the queue of what the node sends.
    pub fn receive(&mut self, node: usize) -> Duration {
        self.transmit(node, 1.0, false) - self.nodes[node].link.wait(self.now)
    }

    /// What becomes of a packet that the node sends now. The more that is offered, the more is lost.
    pub fn next_packet(&mut self, node: usize) -> Packets {
        let (wait, room) = (
            self.nodes[node].link.wait(self.now),
            self.setting.longest_queue,
        );
        let is_lost = wait > room && wait.mul_f64(self.between(0.0, 1.0)) > room;
        Packets {
            sent: 1,
            resent: is_lost.into(),
            are_overdue: is_lost,
        }
    }

    fn one_way(&self, node: usize) -> Duration {
        let node = &self.nodes[node];
        (self.setting.round_trip + node.contention) / 2 + node.link.wait(self.now)
    }

    /// To the leader, on to a majority, and back.
    pub fn quorum_trip(&self, node: usize) -> Duration {
        let others = self.nodes.iter().filter(|node| !node.is_dead);
        let mut waits: Vec<_> = others
            .map(|node| node.contention + node.link.wait(self.now))
            .collect();
        let node = &self.nodes[node];
        let own = node.contention + node.link.wait(self.now);
        let election = self.setting.election.filter(|&(from, _)| self.now >= from);
        let until_leader = election.map_or(Duration::ZERO, |(_, to)| to.saturating_sub(self.now));
        let paths = 2 * (self.setting.round_trip + self.detour());
        until_leader + paths + own + *waits.select_nth_unstable(2).1
    }

    /// What a round trip between two nodes now takes beyond its first length.
    fn detour(&self) -> Duration {
        let detour = self.setting.detour.filter(|&(from, _)| self.now >= from);
        detour.map_or(Duration::ZERO, |(_, longer_by)| longer_by)
    }

    /// Appends to the log, and returns when that is committed.
    pub fn append(&mut self, bytes: u64) -> Duration {
        let work = Duration::from_secs_f64(bytes as f64 / LOG_RATE);
        self.log.serve(self.now, work) + self.setting.sync
    }

    /// Every node applies a write. Returns when `node` has.
    pub fn apply(&mut self, node: usize) -> Duration {
        let work = APPLY / self.setting.shards as u32;
        for node in &mut self.nodes {
            node.apply.serve(self.now, work.div_f64(node.speed));
        }
        self.now + self.apply_lag(node)
    }

    pub fn apply_lag(&self, node: usize) -> Duration {
        self.nodes[node].apply.wait(self.now) + self.setting.apply_lag * u32::from(node == 0)
    }

    pub fn ping(&mut self, index: usize) {
        let (luck, now) = (self.between(0.3, 1.7), self.instant());
        let detour = self.detour();
        let node = &mut self.nodes[index];
        let worked = std::mem::take(&mut node.worked) / self.setting.shards as u32;
        node.utilization += (worked.div_duration_f64(BEAT) - node.utilization) / 10.0;
        // The log and apply keep a machine busy however few clients it admits.
        let crowding = (0.5 / node.speed + node.utilization.min(1.0)) * luck;
        node.contention = self.setting.contention.mul_f64(crowding);
        let wait = node.contention + node.link.wait(self.now).min(self.setting.longest_queue);
        node.link_delay.observe(wait + detour, now);
        for shard in (index * self.setting.shards..).take(self.setting.shards) {
            let stall = -self.between(1e-9, 1.0).ln();
            let stall = self.setting.stall.mul_f64(stall);
            self.shards[shard].cpu.serve(self.now, stall);
        }
    }
}
