//! What the metrics keep between scrapes.

use std::time::SystemTime;

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge as SharedGauge},
    registry::Registry,
};
use tidewater_node::FORMAT;

use crate::{backend::Backend, gauge::Gauge, tls};

pub(crate) struct Metrics {
    pub registry: Registry,
    pub expiry_lag_ms: Gauge,
    /// The latest time, since 1970, to which an uploader has said that its backup reaches.
    pub backup_seconds: Gauge,
    pub started: SystemTime,
    /// Watches that are owed an event from at least a second ago. Each shard adds its own.
    pub lagging_watches: SharedGauge,
    pub freezes: Counter,
    pub freeze_guard_armed: SharedGauge,
}

impl Metrics {
    pub fn new(backend: &dyn Backend) -> Self {
        let mut registry = Registry::default();
        if let Some(node) = backend.full_node() {
            node.register_metrics(&mut registry);
        }
        tls::register_metrics(&mut registry);
        let build = Family::<[(&str, String); 2], SharedGauge>::default();
        let labels = [
            ("version", env!("CARGO_PKG_VERSION").into()),
            ("format", FORMAT.to_string()),
        ];
        build.get_or_create(&labels).set(1);
        registry.register(
            "tidewater_build_info",
            "This node's version, and the newest format that it knows",
            build,
        );
        let lagging_watches = SharedGauge::default();
        registry.register(
            "tidewater_lagging_watches",
            "Watches that are over a second behind",
            lagging_watches.clone(),
        );
        let freezes = Counter::default();
        registry.register(
            "tidewater_freezes",
            "Times that this process was frozen and its guard reset the client connections",
            freezes.clone(),
        );
        let freeze_guard_armed = SharedGauge::default();
        registry.register(
            "tidewater_freeze_guard_armed",
            "Whether a guard would reset the client connections if this process froze",
            freeze_guard_armed.clone(),
        );
        Self {
            freeze_guard_armed,
            freezes,
            lagging_watches,
            registry,
            expiry_lag_ms: Gauge::default(),
            backup_seconds: Gauge::default(),
            started: SystemTime::now(),
        }
    }
}
