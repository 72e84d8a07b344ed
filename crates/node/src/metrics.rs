//! Counters and histograms, under the names that etcd's stock alerts use where it has one.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::AtomicU64},
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tidewater_wire::NodeId;

use crate::{
    peer::queueing::Queueing,
    wall_clocks::{Now, WallClocks},
};

/// One label that names a peer.
type ByPeer<M> = Family<[(&'static str, String); 1], M, fn() -> M>;

pub(crate) struct Metrics {
    pub leader_changes: Counter,
    pub proposals_failed: Counter,
    pub snapshots_installed: Counter,
    pub handshakes_failed: Counter,
    pub history_cut_short: Counter,
    pub lock_wait: Counter<f64, AtomicU64>,
    pub log_sync: Histogram,
    pub apply: Histogram,
    pub checkpoint: Histogram,
    pub queueing: Queueing,
    pub wall_clocks: Mutex<WallClocks>,
    /// To peers and clients alike, so that consensus can tell a full link from a bad one.
    pub all_sent_bytes: Counter,
    sent_bytes: ByPeer<Counter>,
    received_bytes: ByPeer<Counter>,
    sent_failures: ByPeer<Counter>,
    round_trip: ByPeer<Histogram>,
    /// How many [`PeerMetrics`] there are for each peer.
    holders: Mutex<HashMap<NodeId, usize>>,
}

/// One peer's share of [`Metrics`], held by each connection and by whatever dials a member. The
/// series go with the last holder, since every empty replica brings a new id.
pub(crate) struct PeerMetrics {
    sent_bytes: Counter,
    pub received_bytes: Counter,
    pub sent_failures: Counter,
    pub round_trip: Histogram,
    all: Arc<Metrics>,
    peer: NodeId,
}

/// From 0.1 ms to 52 s.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 20))
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            leader_changes: Counter::default(),
            proposals_failed: Counter::default(),
            snapshots_installed: Counter::default(),
            handshakes_failed: Counter::default(),
            history_cut_short: Counter::default(),
            lock_wait: Counter::default(),
            log_sync: seconds(),
            apply: seconds(),
            checkpoint: seconds(),
            queueing: Queueing::default(),
            wall_clocks: Mutex::default(),
            all_sent_bytes: Counter::default(),
            sent_bytes: Family::default(),
            received_bytes: Family::default(),
            sent_failures: Family::default(),
            round_trip: Family::new_with_constructor(seconds),
            holders: Mutex::default(),
        }
    }
}

fn labels(peer: NodeId) -> [[(&'static str, String); 1]; 2] {
    ["To", "From"].map(|name| [(name, peer.to_string())])
}

impl PeerMetrics {
    /// The wall clock of this member's node, `id`, showed `date_ms` within the last `trip`.
    pub fn note_date(&self, id: NodeId, date_ms: i64, trip: std::time::Duration) {
        let now = Now::read();
        (self.all.wall_clocks.lock()).note(now, [id, self.peer], date_ms, trip);
    }

    pub fn count_sent(&self, bytes: usize) {
        self.sent_bytes.inc_by(bytes as u64);
        self.all.all_sent_bytes.inc_by(bytes as u64);
    }
}

impl Drop for PeerMetrics {
    fn drop(&mut self) {
        let (all, [to, from]) = (&self.all, labels(self.peer));
        let mut holders = all.holders.lock();
        let count = holders.get_mut(&self.peer).expect("this one is counted");
        *count -= 1;
        if *count == 0 {
            holders.remove(&self.peer);
            all.sent_bytes.remove(&to);
            all.received_bytes.remove(&from);
            all.sent_failures.remove(&to);
            all.round_trip.remove(&to);
        }
    }
}

impl Metrics {
    pub fn peer(self: &Arc<Self>, peer: NodeId) -> PeerMetrics {
        *self.holders.lock().entry(peer).or_default() += 1;
        let [to, from] = labels(peer);
        PeerMetrics {
            sent_bytes: self.sent_bytes.get_or_create_owned(&to),
            received_bytes: self.received_bytes.get_or_create_owned(&from),
            sent_failures: self.sent_failures.get_or_create_owned(&to),
            round_trip: self.round_trip.get_or_create_owned(&to),
            all: Arc::clone(self),
            peer,
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        macro_rules! register {
            ($($field:ident: $name:literal, $help:literal;)*) => {
                $(registry.register($name, $help, self.$field.clone());)*
            };
        }
        register! {
            leader_changes: "etcd_server_leader_changes_seen", "Leaders that this node has seen take office";
            proposals_failed: "etcd_server_proposals_failed", "Writes refused or timed out";
            snapshots_installed: "tidewater_snapshots_installed", "Snapshots fetched from peers and installed";
            handshakes_failed: "tidewater_peer_handshakes_failed", "Connections to the peer port that either side refused";
            history_cut_short: "tidewater_history_cut_short", "Compactions that this node proposed ahead of the retention, for want of disk";
            lock_wait: "tidewater_state_lock_wait_seconds", "Time that the front end's threads have stood still, waiting for apply";
            log_sync: "etcd_disk_wal_fsync_duration_seconds", "Time to write and sync a group of log entries";
            apply: "etcd_disk_backend_commit_duration_seconds", "Time to apply a group of committed entries";
            checkpoint: "tidewater_checkpoint_duration_seconds", "Time to write a checkpoint";
            sent_bytes: "etcd_network_peer_sent_bytes", "Bytes sent to a peer";
            received_bytes: "etcd_network_peer_received_bytes", "Bytes received from a peer";
            sent_failures: "etcd_network_peer_sent_failures", "Messages dropped and connections lost on the way to a peer";
            round_trip: "etcd_network_peer_round_trip_time_seconds", "Round trip to a peer";
        }
    }
}
