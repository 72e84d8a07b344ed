//! Counters and histograms, under the names that etcd's stock alerts use where it has one.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tidewater_wire::NodeId;

use crate::peer::Queueing;

/// One label that names a peer.
type ByPeer<M> = Family<[(&'static str, String); 1], M, fn() -> M>;

pub(crate) struct Metrics {
    pub leader_changes: Counter,
    pub proposals_failed: Counter,
    pub snapshots_installed: Counter,
    pub lock_wait: Counter<f64, AtomicU64>,
    pub log_sync: Histogram,
    pub apply: Histogram,
    pub checkpoint: Histogram,
    pub queueing: Queueing,
    sent_bytes: ByPeer<Counter>,
    received_bytes: ByPeer<Counter>,
    sent_failures: ByPeer<Counter>,
    round_trip: ByPeer<Histogram>,
}

/// One peer's share of [`Metrics`], looked up once for each connection.
#[derive(Clone)]
pub(crate) struct PeerMetrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub sent_failures: Counter,
    pub round_trip: Histogram,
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
            lock_wait: Counter::default(),
            log_sync: seconds(),
            apply: seconds(),
            checkpoint: seconds(),
            queueing: Queueing::default(),
            sent_bytes: Family::default(),
            received_bytes: Family::default(),
            sent_failures: Family::default(),
            round_trip: Family::new_with_constructor(seconds),
        }
    }
}

impl Metrics {
    pub fn peer(&self, peer: NodeId) -> PeerMetrics {
        let (to, from) = ([("To", peer.to_string())], [("From", peer.to_string())]);
        PeerMetrics {
            sent_bytes: self.sent_bytes.get_or_create_owned(&to),
            received_bytes: self.received_bytes.get_or_create_owned(&from),
            sent_failures: self.sent_failures.get_or_create_owned(&to),
            round_trip: self.round_trip.get_or_create_owned(&to),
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
