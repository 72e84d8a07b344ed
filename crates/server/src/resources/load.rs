//! How busy the front end is, for metrics and for the leader's lease clock.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_flow::Gauges;

use super::call_metrics::Calls;
use crate::gauge::Gauge;

/// How often each shard shows that it is keeping up.
pub(crate) const BEAT: Duration = Duration::from_millis(50);
/// With this many clients starting or in line, a fleet is coming up.
const CROWD: usize = 32;

#[derive(Debug)]
pub(crate) struct Load {
    pub shards: Box<[ShardLoad]>,
    /// Connections closed for want of a descriptor.
    pub turned_away: Gauge,
    started: Instant,
}

/// Aligned so that two shards never write to one cache line.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(crate) struct ShardLoad {
    pub calls: Calls,
    pub watches: Gauge,
    /// How far behind the slowest watch is, once that is a second or more.
    pub straggler_lag_ms: Gauge,
    pub flow: Mutex<Gauges>,
    pub calls_in_progress: Gauge,
    /// How long the last round of renewals took.
    pub renewal_delay_ms: Gauge,
    /// Repeated renewals that were answered from the state, and not logged.
    pub renewals_looked_up: Gauge,
    pub refusals: Gauge,
    pub slow_clients_closed: Gauge,
    pub events_sent: Gauge,
    pub bytes_sent: Gauge,
    pub bytes_received: Gauge,
    /// When the shard's next beat is due, and how late its last one was.
    beat_due_ms: Gauge,
    beat_late_ms: Gauge,
}

impl Load {
    pub fn new(shards: usize) -> Self {
        Self {
            shards: (0..shards).map(|_| ShardLoad::default()).collect(),
            turned_away: Gauge::default(),
            started: Instant::now(),
        }
    }

    pub fn sum(&self, figure: impl Fn(&ShardLoad) -> &Gauge) -> u64 {
        self.shards.iter().map(|shard| figure(shard).get()).sum()
    }

    pub fn max(&self, figure: impl Fn(&ShardLoad) -> &Gauge) -> u64 {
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

    pub fn is_crowded(&self) -> bool {
        let shards = self.shards.iter().map(|shard| *shard.flow.lock());
        let clients = shards.map(|flow| flow.starting + flow.waiting + flow.handshakes_waiting);
        clients.sum::<usize>() >= CROWD
    }

    pub fn beat(&self, shard: usize) {
        let (shard, now_ms) = (&self.shards[shard], self.now_ms());
        let late_ms = now_ms.saturating_sub(shard.beat_due_ms.get());
        shard.beat_late_ms.set(late_ms);
        shard.beat_due_ms.set(now_ms + BEAT.as_millis() as u64);
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}
