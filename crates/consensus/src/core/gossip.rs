//! What this node [gossips](crate::feed::gossip) about itself, and what it takes from each topology.

use tidewater_flow::placement::Reading;
use tidewater_wire::NodeId;

use super::Core;
use crate::health::Symptom;
use crate::proto::{self, Body};
use crate::{Bounds, Listing, Profile, Topology};

impl Core {
    /// Has this node listed in the topology.
    pub fn set_profile(&mut self, profile: Profile) {
        self.sites.own = profile.placement.clone();
        self.gossip.profile = Some(profile);
    }

    /// Takes what the front end says of its clients.
    pub fn report_clients(&mut self, reading: Reading) {
        self.gossip.set_reading(reading);
    }

    pub fn report_bounds(&mut self, bounds: Bounds) {
        self.gossip.bounds = Some(bounds);
    }

    /// Each new edition is a new allocation.
    pub fn topology(&self) -> &Topology {
        self.gossip.topology()
    }

    /// Whether the topology has this other node in this node's site.
    pub fn is_neighbour(&self, id: NodeId) -> bool {
        self.sites.is_neighbour(&self.cx, self.topology(), id)
    }

    pub(super) fn handle_topology(&mut self, from: NodeId, topology: proto::Topology) {
        if self.gossip.is_news(&self.cx, &topology) && self.upstream_peer() == Some(from) {
            self.adopt_topology(topology, Vec::new());
        }
    }

    pub(super) fn poll_gossip(&mut self) {
        let upstream = self.upstream_peer();
        if self.gossip.take_listing_turn(&self.cx, upstream) {
            self.gossip
                .hear(&self.cx, self.own_listing().into_iter().collect());
        }
        if !self.role.is_leader() {
            return self.gossip.relay(&mut self.cx, upstream);
        }
        let (term, voters) = (self.term(), self.members.current.voters().count());
        if let Some(topology) = self.gossip.publish(&self.cx, term, &self.loads, voters) {
            self.adopt_topology(topology, self.other_members());
        }
    }

    fn own_listing(&self) -> Option<Listing> {
        let source = self.role.source();
        let health = self.checkup().own_health();
        let has_served = self.reads.current_at.is_some();
        Some(Listing {
            source: source.and_then(|source| Some(source.peer()?.0)),
            is_serving: self.status.serving,
            is_badly_linked: health.has(Symptom::LinksLate) || health.has(Symptom::Stuttering),
            last_move: source
                .and_then(|source| source.peer())
                .map(|_| self.gossip.last_move(&self.cx)),
            write_demand: self.grants.meter.demand(self.cx.now),
            ..(self.gossip).own_listing(&self.cx, &self.monitors.lag, has_served)?
        })
    }

    fn adopt_topology(&mut self, topology: proto::Topology, mut pass_to: Vec<NodeId>) {
        pass_to.extend(self.feeds.replicas());
        for peer in pass_to {
            self.cx.send(peer, Body::Topology(topology.clone()));
        }
        let elsewhere = (topology.listings.iter())
            .filter(|listing| listing.source != Some(self.cx.config.id.0))
            .filter_map(|listing| Some((NodeId(listing.id), listing.last_move?)));
        self.loads.note_elsewhere(elsewhere.collect());
        (self.gossip).adopt(&self.cx, topology, &mut self.monitors.lag, &mut self.grants);
    }
}
