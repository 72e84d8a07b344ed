//! A source's side of its [edges'](crate::EdgeMonitor) reports.

use tidewater_wire::NodeId;

use super::Core;
use crate::{EdgeAdvice, EdgeReport, Edition};

impl Core {
    /// For an edge that this node feeds, and that has been `told` of one topology. It counts like a
    /// replica, so its silence earns its clients the same grace.
    pub fn hear_edge(&mut self, report: EdgeReport, told: Edition) -> EdgeAdvice {
        (self.loads).report(self.cx.now, NodeId(report.id), report.load);
        self.gossip.hear(&self.cx, Vec::from_iter(report.listing));
        EdgeAdvice {
            grant: self.grants.latest,
            fleet_size: self.grants.fleet_size,
            voters: self.members.current.voters().count() as u32,
            topology: self.gossip.for_edge(told),
        }
    }
}

impl EdgeAdvice {
    /// That of its topology, if it has one.
    pub fn edition(&self) -> Option<Edition> {
        self.topology.as_ref().map(|it| (it.term, it.made_ms))
    }
}
