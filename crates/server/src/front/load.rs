//! How busy the front end is, for metrics and for the leader's lease clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_flow::Gauges;

use crate::{metrics::Calls, server::Server};

/// How often each shard shows that it is keeping up.
pub(super) const BEAT: Duration = Duration::from_millis(50);

/// A number that one thread writes and others read.
#[derive(Debug, Default)]
pub(crate) struct Figure(AtomicU64);

impl Figure {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }
}

#[derive(Debug)]
pub(crate) struct Load {
    pub shards: Box<[ShardLoad]>,
    /// Connections closed for want of a descriptor.
    pub turned_away: Figure,
    started: Instant,
}

/// Aligned so that two shards never write to one cache line.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(crate) struct ShardLoad {
    pub calls: Calls,
    pub watches: Figure,
    /// Watches that are owed an event from at least a second ago.
    pub lagging_watches: Figure,
    pub flow: Mutex<Gauges>,
    pub calls_in_progress: Figure,
    /// How long the last round of renewals took.
    pub renewal_delay_ms: Figure,
    pub refusals: Figure,
    pub slow_clients_closed: Figure,
    pub events_sent: Figure,
    pub bytes_sent: Figure,
    pub bytes_received: Figure,
    /// When the shard's next beat is due, and how late its last one was.
    beat_due_ms: Figure,
    beat_late_ms: Figure,
}

impl Load {
    pub fn new(shards: usize) -> Self {
        Self {
            shards: (0..shards).map(|_| ShardLoad::default()).collect(),
            turned_away: Figure::default(),
            started: Instant::now(),
        }
    }

    pub fn sum(&self, figure: impl Fn(&ShardLoad) -> &Figure) -> u64 {
        self.shards.iter().map(|shard| figure(shard).get()).sum()
    }

    pub fn max(&self, figure: impl Fn(&ShardLoad) -> &Figure) -> u64 {
        let figures = self.shards.iter().map(|shard| figure(shard).get());
        figures.max().unwrap_or(0)
    }

    /// How long a renewal may have sat unread in a socket of the slowest shard.
    pub fn lag(&self) -> Duration {
        let now_ms = self.now_ms();
        let lags = self.shards.iter().map(|shard| {
            let overdue_ms = now_ms.saturating_sub(shard.beat_due_ms.get());
            overdue_ms.max(shard.beat_late_ms.get())
        });
        Duration::from_millis(lags.max().unwrap_or(0))
    }

    pub(super) fn beat(&self, shard: usize) {
        let (shard, now_ms) = (&self.shards[shard], self.now_ms());
        let late_ms = now_ms.saturating_sub(shard.beat_due_ms.get());
        shard.beat_late_ms.set(late_ms);
        shard.beat_due_ms.set(now_ms + BEAT.as_millis() as u64);
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

/// Keeps the node told, so that the front end's own slowness does not expire a live session.
pub(super) async fn report(server: Arc<Server>) {
    loop {
        tokio::time::sleep(BEAT).await;
        let has_clients = server.seats.taken() > 0;
        server.node.report_front_end(server.load.lag(), has_clients);
    }
}
