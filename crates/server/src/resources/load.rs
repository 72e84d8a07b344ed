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
/// A lease's holder counts as a client for its TTL, but for at most this many seconds.
const HOLDER_MEMORY_S: i64 = 60;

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
    /// Those that were logged under strain.
    pub renewals_lengthened: Gauge,
    pub refusals: Gauge,
    pub slow_clients_closed: Gauge,
    pub events_sent: Gauge,
    pub views: Gauge,
    pub view_memory_bytes: Gauge,
    pub view_bytes_sent: Gauge,
    /// By the node, not by their clients.
    pub views_ended: Gauge,
    pub bytes_sent: Gauge,
    pub bytes_received: Gauge,
    /// When the shard's next beat is due, and how late its last one was.
    beat_due_ms: Gauge,
    beat_late_ms: Gauge,
    /// The longest TTL that the shard has granted or renewed since its last beat.
    longest_ttl_s: Gauge,
    /// Until when some holder may come back to renew.
    holders_until_ms: Gauge,
}

impl ShardLoad {
    /// Notes a grant or a renewal. Its holder may close the connection, and dial again to renew.
    pub fn note_holder(&self, ttl_s: i64) {
        let ttl_s = ttl_s.clamp(0, HOLDER_MEMORY_S).unsigned_abs();
        self.longest_ttl_s.set(self.longest_ttl_s.get().max(ttl_s));
    }

    /// Starts the TTLs that were noted since the last beat, which saves reading the clock for each.
    fn start_noted_ttls(&self, now_ms: u64) {
        let ttl_s = self.longest_ttl_s.get();
        if ttl_s > 0 {
            self.longest_ttl_s.set(0);
            let until_ms = self.holders_until_ms.get().max(now_ms + ttl_s * 1000);
            self.holders_until_ms.set(until_ms);
        }
    }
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
        let clients = shards.map(|flow| flow.starting + flow.waiting);
        clients.sum::<usize>() >= CROWD
    }

    /// Whether a lease that was granted or renewed here may still be renewed here.
    pub fn expects_holders(&self) -> bool {
        self.now_ms() < self.max(|shard| &shard.holders_until_ms)
    }

    pub fn beat(&self, shard: usize) {
        let (shard, now_ms) = (&self.shards[shard], self.now_ms());
        let late_ms = now_ms.saturating_sub(shard.beat_due_ms.get());
        shard.beat_late_ms.set(late_ms);
        shard.beat_due_ms.set(now_ms + BEAT.as_millis() as u64);
        shard.start_noted_ttls(now_ms);
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_are_expected_until_the_last_ttl_ends_and_for_a_minute_at_most() {
        let shard = ShardLoad::default();
        let until_ms = |now_ms, ttls: &[i64]| {
            ttls.iter().for_each(|&ttl| shard.note_holder(ttl));
            shard.start_noted_ttls(now_ms);
            shard.holders_until_ms.get()
        };
        assert_eq!(until_ms(500, &[0, -1]), 0);
        assert_eq!(until_ms(1000, &[8, 2]), 9000);
        assert_eq!(until_ms(2000, &[2]), 9000);
        assert_eq!(until_ms(3000, &[i64::MAX]), 63_000);
    }
}
