//! How every node comes to hold the same [`Topology`].
//!
//! ```text
//!   leader ── follower ── replica ── replica      listings flow left, merged on the way;
//!                                                 the topology flows right, twice a second
//! ```
//!
//! The leader drops the nodes that have fallen silent, and gives the replicas their places in the
//! [tiers](crate::tiers). Nothing is logged. A new leader starts from the last topology that it was
//! sent, so an election moves only the replicas that it must.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use crate::proto::{self, Body};
use crate::topology::MAX_LISTINGS;
use crate::{Bounds, Listing, Move, Profile, Topology, tiers};

/// The gap between a node's listings, and between topologies.
const PERIOD_HEARTBEATS: u32 = 5;
/// The leader drops a node that it has not heard of for this many periods.
const LAPSE_PERIODS: u32 = 3;

#[derive(Default)]
pub struct TopologyGossip {
    /// A node without one is not listed.
    profile: Option<Profile>,
    sessions: u32,
    waiting: u32,
    bounds: Option<Bounds>,
    next_listing: Duration,
    listed_at: Option<NodeId>,
    /// When this node's upstream last changed.
    moved_at: Duration,
    /// On the leader, each node's latest listing. Elsewhere, those that wait to be passed on.
    heard: BTreeMap<u64, (Listing, Duration)>,
    next_relay: Duration,
    /// `None` unless this node leads.
    next_topology: Option<Duration>,
    /// A listing has shown a change of source since the last topology.
    has_heard_of_move: bool,
    topology: Topology,
    /// The topology's term and its time on that leader's clock, and when it came.
    edition: (u64, u64),
    came_at: Duration,
}

impl Core {
    /// Has this node listed in the topology.
    pub fn set_profile(&mut self, profile: Profile) {
        self.sites.own = profile.placement.clone();
        self.gossip.profile = Some(profile);
    }

    /// Takes how many sessions this node serves, and how many clients wait for admission.
    pub fn report_sessions(&mut self, sessions: u32, waiting: u32) {
        (self.gossip.sessions, self.gossip.waiting) = (sessions, waiting);
    }

    /// Takes how long this machine's packets now stand in a queue.
    pub fn report_network_queue(&mut self, queue: Duration) {
        self.monitors.transit.network_queue = queue;
    }

    pub fn report_bounds(&mut self, bounds: Bounds) {
        self.gossip.bounds = Some(bounds);
    }

    /// Each new edition is a new allocation.
    pub fn topology(&self) -> &Topology {
        &self.gossip.topology
    }

    pub(super) fn handle_listings(&mut self, listings: Vec<Listing>) {
        let heard = &mut self.gossip.heard;
        for listing in listings {
            let known_move = heard.get(&listing.id).and_then(|(last, _)| last.last_move);
            if let Some((known, listed)) = known_move.zip(listing.last_move) {
                // A listing that was held up at a former source must not undo the move.
                if known.is_after(listed.boot, listed.at_ms) {
                    continue;
                }
                self.gossip.has_heard_of_move |= known != listed;
            }
            if heard.len() < MAX_LISTINGS || heard.contains_key(&listing.id) {
                heard.insert(listing.id, (listing, self.now));
            }
        }
    }

    pub(super) fn handle_topology(&mut self, from: NodeId, topology: proto::Topology) {
        // A term that elected nobody may be used again, so an old edition does not bar others for ever.
        let is_news = (topology.term, topology.made_ms) > self.gossip.edition
            || self.now >= self.gossip.came_at + self.gossip_period() * LAPSE_PERIODS;
        if is_news && self.upstream_peer() == Some(from) {
            self.adopt_topology(topology, Vec::new());
        }
    }

    pub(super) fn poll_gossip(&mut self) {
        let (now, period, upstream) = (self.now, self.gossip_period(), self.upstream_peer());
        let has_moved = upstream != self.gossip.listed_at;
        if has_moved {
            self.gossip.moved_at = now;
        }
        if now >= self.gossip.next_listing || has_moved {
            (self.gossip.next_listing, self.gossip.listed_at) = (now + period, upstream);
            self.handle_listings(self.own_listing().into_iter().collect());
        }
        if self.role.is_leader() {
            // By then everyone has had time to find the new leader.
            let next_topology = *self.gossip.next_topology.get_or_insert(now + period * 2);
            if now >= next_topology || self.is_topology_urgent() {
                self.gossip.next_topology = Some(now + period);
                self.make_topology();
            }
        } else if self.gossip.next_topology.take().is_some() {
            self.gossip.heard.clear();
        } else if let Some(upstream) = upstream
            && !self.gossip.heard.is_empty()
            && now >= self.gossip.next_relay
        {
            self.gossip.next_relay = now + self.config.heartbeat;
            let heard = std::mem::take(&mut self.gossip.heard).into_values();
            let listings = proto::Topology {
                listings: heard.map(|(listing, _)| listing).collect(),
                ..proto::Topology::default()
            };
            self.send(upstream, Body::Listings(listings));
        }
    }

    /// A replica that seems silent may only have moved, and its former source holds the lease clock
    /// for it until a topology says so. A leader's first topology is never hurried.
    fn is_topology_urgent(&self) -> bool {
        self.gossip.has_heard_of_move
            && self.gossip.edition.0 == self.term().0
            && self.now >= self.gossip.came_at + self.config.heartbeat
            && self.loads.is_any_silent(self.now)
    }

    fn gossip_period(&self) -> Duration {
        self.config.heartbeat * PERIOD_HEARTBEATS
    }

    fn own_listing(&self) -> Option<Listing> {
        let source = self.role.source();
        Some(Listing {
            id: self.config.id.0,
            profile: self.gossip.profile.clone()?,
            is_replica: self.config.replica,
            source: source.and_then(|source| Some(source.peer()?.0)),
            wants_assignment: source.is_some_and(|source| source.wants_assignment),
            assigned_source: None,
            is_serving: self.status.serving,
            is_slow: self.config.replica && self.monitors.lag.is_slow(self.now),
            is_badly_linked: self.monitors.links.are_late,
            sessions: self.gossip.sessions,
            waiting: self.config.replica.then_some(self.gossip.waiting),
            boot: self.config.boot,
            bounds: self.gossip.bounds,
            last_move: source.and_then(|source| source.peer()).map(|_| Move {
                boot: self.config.boot,
                at_ms: self.gossip.moved_at.as_millis() as u64,
            }),
            transit_delay_ms: self.monitors.transit.delay_ms(),
            shunned_relay: source.and_then(|source| Some(source.shunned_relay(self.now)?.0)),
            write_demand: self.grants.meter.demand(self.now),
            // One that is starting lags too, and says nothing of the load.
            is_strained: self.config.replica
                && self.reads.current_at.is_some()
                && self.monitors.lag.is_strained(self.now),
        })
    }

    fn make_topology(&mut self) {
        let (now, lapse) = (self.now, self.gossip_period() * LAPSE_PERIODS);
        let TopologyGossip {
            heard, topology, ..
        } = &mut self.gossip;
        heard.retain(|_, (_, at)| now < *at + lapse);
        let mut listings: Vec<_> = (heard.values())
            .map(|(listing, _)| Listing {
                assigned_source: Listing::find(topology, NodeId(listing.id))
                    .and_then(|former| former.assigned_source.filter(|_| listing.wants_assignment)),
                ..listing.clone()
            })
            .collect();
        if listings.is_empty() {
            return;
        }
        let is_crowded = Listing::judge_slowness(&mut listings);
        tiers::arrange(&mut listings, self.config.id);
        let topology = proto::Topology {
            listings,
            term: self.term().0,
            made_ms: now.as_millis() as u64,
            is_crowded,
        };
        self.adopt_topology(topology, self.other_members());
    }

    fn adopt_topology(&mut self, topology: proto::Topology, mut pass_to: Vec<NodeId>) {
        pass_to.extend(self.feeds.keys());
        for peer in pass_to {
            self.send(peer, Body::Topology(topology.clone()));
        }
        if topology.is_crowded {
            self.monitors.lag.forgive(self.now);
        }
        let elsewhere = (topology.listings.iter())
            .filter(|listing| listing.source != Some(self.config.id.0))
            .filter_map(|listing| Some((NodeId(listing.id), listing.last_move?)));
        self.loads.note_elsewhere(elsewhere.collect());
        let roll = &mut self.gossip;
        (roll.edition, roll.came_at) = ((topology.term, topology.made_ms), self.now);
        roll.topology = topology.listings.into();
        roll.has_heard_of_move = false;
        let own = Listing::find(&roll.topology, self.config.id);
        self.grants.demand = own
            .map(|own| own.demand(&roll.topology))
            .unwrap_or_default();
        if let Some(source) = self.role.source_mut() {
            source.assigned_source = own.and_then(|own| own.assigned_source).map(NodeId);
            self.monitors.lag.is_slow_replica = own.is_some_and(|own| own.is_slow);
        }
    }
}
