//! The node's part in [placement](tidewater_flow::placement): its reading, and its budget of moves.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::placement::{Counts, Meter, Placer, Reading};
use tidewater_node::{Listing, Shedding};
use tokio::{sync::watch, time::sleep};

use super::load::Load;
use crate::backend::{Backend, Report};

const STEP_EVERY: Duration = Duration::from_millis(100);
const STEPS_PER_LOG_LINE: u32 = 10;

pub(crate) struct Placing {
    pub placer: Mutex<Placer>,
    pub meter: Mutex<Meter>,
    /// The latest.
    pub reading: Mutex<Reading>,
    /// Why the node has the leader's permit to stop, if it has.
    pub permit: watch::Sender<Option<Sickness>>,
    /// When a client last showed that another node has just served it, while this one was cut off.
    pub others_served_at: Mutex<Option<Instant>>,
    sessions: AtomicU32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sickness {
    /// It loses packets to its clients.
    Lossy,
    /// A replica that lags, or a voter that the others hear late.
    Late,
}

/// One open stream of renewals.
pub(crate) struct Seat<'a>(&'a AtomicU32);

impl Placing {
    pub fn new() -> Self {
        Self {
            placer: Mutex::new(Placer::new(Instant::now())),
            meter: Mutex::new(Meter::new(Instant::now())),
            reading: Mutex::default(),
            permit: watch::Sender::new(None),
            others_served_at: Mutex::default(),
            sessions: 0.into(),
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.permit.borrow().is_some()
    }

    pub fn seat(&self) -> Seat<'_> {
        self.sessions.fetch_add(1, Relaxed);
        Seat(&self.sessions)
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
        // A node whose link is weak drops out of the topology now and then.
        if let Some(own) = own {
            self.note_permit(own);
        }

        let mut counts = Counts {
            sessions: self.sessions.load(Relaxed),
            link: backend.network_queue(),
            leads: health.leader == Some(backend.id()),
            is_stopped: self.is_stopped(),
            ..Counts::default()
        };
        for shard in load.shards.iter().map(|shard| *shard.flow.lock()) {
            counts.waiting += shard.waiting as u32;
            counts.started += shard.started;
            counts.shard = counts.shard.max(shard.shard_delay);
        }
        let reading = self.meter.lock().read(now, counts);
        *self.reading.lock() = reading;
        backend.report(Report::Clients(reading));

        let is_in_touch =
            health.serving && health.has_leader && health.shedding == Shedding::Nobody;
        (self.placer.lock()).step(now, reading, &outlook, !is_in_touch);
    }

    fn note_permit(&self, own: &Listing) {
        let permit = own.is_stopped().then_some(match own.is_too_lossy {
            true => Sickness::Lossy,
            false => Sickness::Late,
        });
        let is_news = |was: &mut Option<_>| std::mem::replace(was, permit) != permit;
        match (self.permit.send_if_modified(is_news), permit) {
            (true, Some(reason)) => tracing::warn!(
                ?reason,
                "this node or its network is much worse than the others: sending all clients elsewhere"
            ),
            (true, None) => tracing::info!("taking clients again"),
            (false, _) => {}
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
