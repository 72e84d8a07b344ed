//! The node's part in [placement](tidewater_flow::placement): its reading, and its budget of moves.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::placement::{
    Counts, Meter, Placer, Reading,
    permits::{Permit, Sickness},
};
use tidewater_node::{Shedding, Topology};
use tokio::{sync::watch, time::sleep};

use super::{connection_limit::ConnectionLimit, load::Load};
use crate::backend::{Backend, Report};

/// A node that will soon close new connections claims this delay, so that it is given no more.
pub(crate) const FULL_DELAY: Duration = Duration::from_secs(2);
const STEP_EVERY: Duration = Duration::from_millis(100);
const STEPS_PER_LOG_LINE: u32 = 10;

pub(crate) struct Placing {
    pub placer: Mutex<Placer>,
    pub meter: Mutex<Meter>,
    /// The latest.
    pub reading: Mutex<Reading>,
    /// Why the node has stopped, if it has.
    pub permit: watch::Sender<Option<Sickness>>,
    /// When a client last showed that another node has just served it, while this one was cut off.
    pub others_served_at: Mutex<Option<Instant>>,
    sessions: AtomicU32,
    deferred: AtomicU32,
}

/// One open stream of renewals, or one deferred connection.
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
            deferred: 0.into(),
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.permit.borrow().is_some()
    }

    pub fn deference(&self) -> Duration {
        self.placer.lock().deference()
    }

    /// Leaves a newcomer that has `waited` so long to other nodes, for the rest of the deference.
    pub async fn defer(&self, waited: Duration) {
        let left = self.deference().saturating_sub(waited);
        if !left.is_zero() {
            let _seat = Seat::among(&self.deferred);
            sleep(left).await;
        }
    }

    /// They wait for admission, but are in no shard's line yet.
    pub fn deferred(&self) -> u32 {
        self.deferred.load(Relaxed)
    }

    pub fn seat(&self) -> Seat<'_> {
        Seat::among(&self.sessions)
    }

    /// Never returns.
    pub async fn run(&self, backend: &dyn Backend, load: &Load, limit: &ConnectionLimit) {
        let (mut logged, mut permit, mut topology) = (0, Permit::default(), Topology::default());
        loop {
            for _ in 0..STEPS_PER_LOG_LINE {
                sleep(STEP_EVERY).await;
                self.step(backend, load, limit, &mut permit, &mut topology);
            }
            let moved = self.placer.lock().moved;
            if moved > logged {
                tracing::info!(moved = moved - logged, "asked clients to use other nodes");
            }
            logged = moved;
        }
    }

    fn step(
        &self,
        backend: &dyn Backend,
        load: &Load,
        limit: &ConnectionLimit,
        permit: &mut Permit,
        last: &mut Topology,
    ) {
        let (now, health) = (Instant::now(), *backend.health().borrow());
        let topology = backend.topology();
        let own = (topology.iter()).find(|it| it.profile.member == backend.id().0);
        let outlook = own.map(|own| own.outlook(&topology)).unwrap_or_default();
        let is_in_touch =
            health.serving && health.has_leader && health.shedding == Shedding::Nobody;
        let is_news = !Arc::ptr_eq(&std::mem::replace(last, topology.clone()), &topology);
        let fitness = self.reading.lock().fitness;
        // One that does not serve names no leader.
        let is_edge = backend.full_node().is_none();
        if let Some(own) = own.filter(|_| is_news) {
            permit.hear(own.word(), fitness, now);
        } else if own.is_some() && !health.serving && (health.leader.is_some() || is_edge) {
            permit.presume(fitness, now);
        }
        self.publish(permit.sickness());

        let counts = Counts {
            sessions: self.sessions.load(Relaxed),
            is_stopped: permit.sickness() == Some(Sickness::Lossy),
            delay: FULL_DELAY * u32::from(limit.is_filling()),
            ..Counts::default()
        };
        let shards = load.shards.iter().map(|shard| *shard.flow.lock());
        let counts = shards.fold(counts, Counts::with_shard);
        let reading = self.meter.lock().read(now, counts);
        *self.reading.lock() = reading;
        backend.report(Report::Clients(reading));

        (self.placer.lock()).step(now, reading, &outlook, !is_in_touch);
    }

    fn publish(&self, permit: Option<Sickness>) {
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

impl<'a> Seat<'a> {
    fn among(count: &'a AtomicU32) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
