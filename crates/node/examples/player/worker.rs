//! One of the player's threads. It plays its part of the fleet by the clock, whatever the voters do.

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed, thread, time::Duration};

use tidewater_host::uptime;

use crate::{
    edge::{Edge, Round},
    fleet::{Record, Session, Shared},
    link::Link,
    protocol::DeadLease,
    workload::Workload,
};

pub const WORKER_THREAD: &str = "player-worker";
const TICK: Duration = Duration::from_millis(1);

pub struct Worker<'a> {
    number: u64,
    workload: &'a Workload,
    shared: &'a Shared,
    edges: Vec<Edge<'a>>,
    /// One for each voter. Each round in flight is kept with the index of its edge.
    links: Vec<Link<(usize, Round)>>,
    /// The first half of its sessions is of the first fleet. Each half is in order of arrival.
    record: Record,
    began_at: Duration,
    arrivals: usize,
    puts: u64,
    /// The time of the blip, once it has passed.
    blipped_at: Option<Duration>,
}

impl<'a> Worker<'a> {
    pub fn new(
        number: u64,
        workload: &'a Workload,
        shared: &'a Shared,
        sockets: Vec<PathBuf>,
    ) -> Self {
        let options = &workload.options;
        let own_part = |count: u64| (number..count).step_by(options.threads() as usize);
        let mut record = Record::default();
        for first in [0, options.instances] {
            let session = |instance| Session {
                instance,
                arrival: workload.arrival(instance),
                ..Session::default()
            };
            let mut fleet: Vec<Session> = own_part(options.instances)
                .map(|offset| session(first + offset))
                .collect();
            fleet.sort_by_key(|session| session.arrival);
            record.sessions.extend(fleet);
        }
        Self {
            number,
            workload,
            shared,
            edges: own_part(options.edges())
                .map(|_| Edge::new(workload, shared))
                .collect(),
            links: sockets.into_iter().map(Link::new).collect(),
            record,
            began_at: uptime(),
            arrivals: 0,
            puts: 0,
            blipped_at: None,
        }
    }

    pub fn run(mut self) -> Record {
        let mut next_tick = uptime();
        while !self.shared.stop.load(Relaxed) {
            self.receive();
            let now = uptime();
            self.blip_if_due(now);
            self.start_instances(now);
            self.put_in_background(now);
            self.send(now);
            // Every tick that was passed over is sampled, so a stall weighs as much as it lasted.
            let now = uptime();
            while next_tick <= now {
                if self.blipped_at.is_some() {
                    self.record.tick_delays.push(now - next_tick);
                }
                next_tick += TICK;
            }
            thread::sleep(next_tick - now);
        }
        self.record
    }

    fn receive(&mut self) {
        for link in &mut self.links {
            let (ended, now) = (link.receive(), uptime());
            for ((edge, round), response) in ended {
                self.edges[edge].finish(round, response, now, &mut self.record);
            }
        }
    }

    fn fleet_size(&self) -> usize {
        self.record.sessions.len() / 2
    }

    fn blip_if_due(&mut self, now: Duration) {
        let blip_at = self.shared.blip_at.get().copied();
        if self.blipped_at.is_some() || blip_at.is_none_or(|at| now < at) {
            return;
        }
        self.blipped_at = blip_at;
        let size = self.fleet_size();
        self.edges.iter_mut().for_each(|edge| edge.blip(size));
        let dead = self.record.sessions[..size].iter().filter_map(|session| {
            Some(DeadLease {
                id: session.lease?,
                safe_until_us: session.safe_until.as_micros() as u64,
            })
        });
        let dead = dead.collect();
        self.shared.dead_leases.lock().push(dead);
    }

    fn start_instances(&mut self, now: Duration) {
        let (began_at, end) = match self.blipped_at {
            None => (self.began_at, self.fleet_size()),
            Some(at) => (at, self.record.sessions.len()),
        };
        while self.arrivals < end && began_at + self.record.sessions[self.arrivals].arrival <= now {
            let edge = self.arrivals % self.edges.len();
            self.edges[edge].arrived.push_back(self.arrivals);
            self.arrivals += 1;
        }
    }

    fn put_in_background(&mut self, now: Duration) {
        let options = &self.workload.options;
        let Some(&blip_at) = self.shared.blip_at.get().filter(|_| options.put_rate() > 0) else {
            return;
        };
        loop {
            let number = self.puts * options.threads() + self.number;
            let offset = Duration::from_secs_f64(number as f64 / options.put_rate() as f64);
            let due_at = blip_at - options.steady + offset;
            if due_at > now {
                return;
            }
            let edge = self.puts as usize % self.edges.len();
            self.edges[edge].put_in_background(number, due_at, &mut self.record);
            self.puts += 1;
        }
    }

    /// Spreads the edges over the voters that are up, and sends what each may.
    fn send(&mut self, now: Duration) {
        let mut links: Vec<_> = self.links.iter_mut().filter(|link| link.is_up()).collect();
        if links.is_empty() {
            return;
        }
        for (index, edge) in self.edges.iter_mut().enumerate() {
            let link = (index + self.number as usize) % links.len();
            while let Some((proposal, round)) = edge.next_round(now, &mut self.record) {
                links[link].send(&proposal, (index, round));
            }
        }
        links.into_iter().for_each(Link::flush);
    }
}
