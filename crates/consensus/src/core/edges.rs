//! Edges have no part in consensus. But their clients need the lease clock held as any node's do, and
//! operators and clients find them in the topology.

use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use crate::Listing;
use crate::clock::Loads;
use crate::health::LagMonitor;
use crate::proto::Load;

/// What an edge says of itself, about once a heartbeat.
#[derive(Clone, Debug)]
pub struct EdgeReport {
    /// Each run of an edge has a new id. Its last move is to this source.
    pub listing: Listing,
    /// By the clock that dates its moves.
    pub sent_ms: u64,
    /// As in [`Core::report_front_end`].
    pub lag: Duration,
    pub has_clients: bool,
}

impl Core {
    /// For an edge that this node feeds. It counts like a replica, so its silence earns its clients the
    /// same grace. It takes no place in the tiers.
    pub fn report_edge(&mut self, report: EdgeReport) {
        let (now, timing, id) = (self.cx.now, &self.cx.timing, report.listing.id);
        let (mut own, mut monitor) = (Loads::new(timing), LagMonitor::default());
        monitor.front_end = report.lag;
        monitor.note_renewal_delay(now, report.lag, &timing.health);
        if report.has_clients {
            own.note_clients(now);
        }
        own.observe(now, &monitor, true);
        let load = Load {
            boot: id,
            sent_ms: report.sent_ms,
            ..own.sum(now, monitor.symptoms(now))
        };
        self.loads.report(now, NodeId(id), load);
        let listing = Listing {
            is_replica: true,
            source: None,
            wants_assignment: false,
            ..report.listing
        };
        self.gossip.hear(&self.cx, vec![listing]);
    }
}
