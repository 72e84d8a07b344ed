//! Edges have no part in consensus, but their clients need the lease clock held as any node's do.

use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use crate::clock::Loads;
use crate::health::LagMonitor;
use crate::proto::Load;

impl Core {
    /// As [`Core::report_front_end`], for an edge that this node feeds. It is counted like a replica,
    /// so its silence earns its clients the same grace. Each run of an edge has a new id.
    pub fn report_edge(&mut self, edge: NodeId, lag: Duration, has_clients: bool) {
        let (now, timing) = (self.cx.now, &self.cx.timing);
        let (mut own, mut monitor) = (Loads::new(timing), LagMonitor::default());
        monitor.front_end = lag;
        monitor.note_renewal_delay(now, lag, &timing.health);
        if has_clients {
            own.note_clients(now);
        }
        own.observe(now, &monitor, true);
        let load = Load {
            boot: edge.0,
            sent_ms: now.as_millis() as u64,
            ..own.sum(now, monitor.symptoms(now))
        };
        self.loads.report(now, edge, load);
    }
}
