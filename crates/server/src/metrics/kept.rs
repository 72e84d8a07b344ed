//! What the metrics keep between scrapes.

use std::time::SystemTime;

use prometheus_client::registry::Registry;
use tidewater_node::Node;

use crate::gauge::Gauge;

pub(crate) struct Metrics {
    pub(super) registry: Registry,
    pub(super) expiry_lag_ms: Gauge,
    pub(super) started: SystemTime,
}

impl Metrics {
    pub fn new(node: &Node) -> Self {
        let mut registry = Registry::default();
        node.register_metrics(&mut registry);
        Self {
            registry,
            expiry_lag_ms: Gauge::default(),
            started: SystemTime::now(),
        }
    }
}
