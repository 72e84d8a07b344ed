//! The node's part in [placement](tidewater_flow::placement): its reading, and its budget of moves.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::placement::{Counts, Meter, Placer};
use tidewater_node::Shedding;
use tokio::{sync::watch, time::sleep};

use super::load::Load;
use crate::backend::{Backend, Report};

const STEP_EVERY: Duration = Duration::from_millis(100);
const STEPS_PER_LOG_LINE: u32 = 10;
/// Asking the kernel about a connection takes a system call, so only about this many are asked about.
const WITNESSES: u32 = 512;

pub(crate) struct Placing {
    pub placer: Mutex<Placer>,
    pub meter: Mutex<Meter>,
    /// Whether the node has the leader's permit to stop.
    pub is_stopped: watch::Sender<bool>,
    /// When a client last showed that another node has just served it, while this one was cut off.
    pub others_served_at: Mutex<Option<Instant>>,
    sessions: AtomicU32,
}

/// One open stream of renewals.
pub(crate) struct Seat<'a> {
    sessions: &'a AtomicU32,
    lot: u32,
}

impl Placing {
    pub fn new() -> Self {
        Self {
            placer: Mutex::new(Placer::new(Instant::now())),
            meter: Mutex::new(Meter::new(Instant::now())),
            is_stopped: watch::Sender::new(false),
            others_served_at: Mutex::default(),
            sessions: 0.into(),
        }
    }

    pub fn seat(&self) -> Seat<'_> {
        self.sessions.fetch_add(1, Relaxed);
        Seat {
            sessions: &self.sessions,
            lot: rand::random(),
        }
    }

    /// Never returns.
    pub async fn run(&self, backend: &dyn Backend, load: &Load) {
        let mut logged = 0;
        loop {
            for _ in 0..STEPS_PER_LOG_LINE {
                sleep(STEP_EVERY).await;
                self.step(backend, load);
            }
            let moved = self.placer.lock().moved;
            if moved > logged {
                tracing::info!(moved = moved - logged, "asked clients to use other nodes");
            }
            logged = moved;
        }
    }

    fn step(&self, backend: &dyn Backend, load: &Load) {
        let (now, health) = (Instant::now(), *backend.health().borrow());
        let topology = backend.topology();
        let own = (topology.iter()).find(|it| it.profile.member == backend.id().0);
        let outlook = own.map(|own| own.outlook(&topology)).unwrap_or_default();
        self.note_permit(outlook.own.is_stopped);

        let mut counts = Counts {
            sessions: self.sessions.load(Relaxed),
            link: backend.network_queue(),
            leads: health.leader == Some(backend.id()),
            is_stopped: outlook.own.is_stopped,
            ..Counts::default()
        };
        for shard in load.shards.iter().map(|shard| *shard.flow.lock()) {
            counts.waiting += shard.waiting as u32;
            counts.started += shard.started;
            counts.shard = counts.shard.max(shard.shard_delay);
        }
        let reading = self.meter.lock().read(now, counts);
        backend.report(Report::Clients(reading));

        let is_in_touch = health.serving && health.has_leader && health.shedding == Shedding::Nobody;
        (self.placer.lock()).step(now, reading, &outlook, !is_in_touch);
    }

    fn note_permit(&self, is_stopped: bool) {
        let is_news = |was: &mut bool| std::mem::replace(was, is_stopped) != is_stopped;
        match (self.is_stopped.send_if_modified(is_news), is_stopped) {
            (true, true) => tracing::warn!(
                "this node or its network is much worse than the others: sending all clients elsewhere"
            ),
            (true, false) => tracing::info!("taking clients again"),
            (false, _) => {}
        }
    }
}

impl Seat<'_> {
    /// Whether this session is one of those whose lost packets are counted.
    pub fn is_witness(&self) -> bool {
        self.lot / WITNESSES <= u32::MAX / self.sessions.load(Relaxed).max(1)
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.sessions.fetch_sub(1, Relaxed);
    }
}
