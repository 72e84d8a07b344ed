//! How every node comes to hold the same [`Topology`].
//!
//! ```text
//!   leader ── follower ── replica ── replica      listings flow left, merged on the way;
//!                                                 the topology flows right, twice a second
//! ```
//!
//! The leader drops the nodes that have fallen silent, and lets a few sick ones stop. Nothing is logged.
//! A new leader starts from the last topology that it was sent.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_flow::placement::Reading;
use tidewater_wire::{NodeId, Term};

use crate::clock::Loads;
use crate::context::Context;
use crate::health::LagMonitor;
use crate::proto::{self, Body};
use crate::topology::MAX_LISTINGS;
use crate::voter::grants::Grants;
use crate::{Bounds, Edition, Listing, Move, Profile, Topology};

/// The gap between a node's listings, and between topologies.
const PERIOD_HEARTBEATS: u32 = 5;
/// The leader drops a node that it has not heard of for this many periods.
const LAPSE_PERIODS: u32 = 3;

#[derive(Default)]
pub struct TopologyGossip {
    /// A node without one is not listed.
    pub profile: Option<Profile>,
    reading: Reading,
    pub bounds: Option<Bounds>,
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
    /// Or a node's losses. Its link may soon carry no permit at all.
    has_heard_of_losses: bool,
    topology: Topology,
    is_crowded: bool,
    edition: Edition,
    came_at: Duration,
}

impl TopologyGossip {
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// What any kind of node says of itself. One that is starting lags too, and says nothing of the
    /// load until it `has_served`.
    pub fn own_listing(&self, cx: &Context, lag: &LagMonitor, has_served: bool) -> Option<Listing> {
        let listing = Listing {
            id: cx.config.id.0,
            profile: self.profile.clone()?,
            is_replica: cx.config.replica,
            is_slow: cx.config.replica && lag.is_slow(cx.now),
            is_strained: cx.config.replica && has_served && lag.is_strained(cx.now),
            boot: cx.config.boot,
            bounds: self.bounds,
            ..Listing::default()
        };
        Some(listing.with_reading(self.reading))
    }

    /// A change for the worse is listed at once.
    pub fn set_reading(&mut self, reading: Reading) {
        if reading.fitness > std::mem::replace(&mut self.reading, reading).fitness {
            self.next_listing = Duration::ZERO;
        }
    }

    /// Whether this node should be listed again, now that it has this upstream.
    pub fn take_listing_turn(&mut self, cx: &Context, upstream: Option<NodeId>) -> bool {
        let has_moved = upstream != self.listed_at;
        if has_moved {
            self.moved_at = cx.now;
        }
        let is_due = cx.now >= self.next_listing || has_moved;
        if is_due {
            (self.next_listing, self.listed_at) = (cx.now + period(cx), upstream);
        }
        is_due
    }

    pub fn last_move(&self, cx: &Context) -> Move {
        Move {
            boot: cx.config.boot,
            at_ms: self.moved_at.as_millis() as u64,
        }
    }

    pub fn hear(&mut self, cx: &Context, listings: Vec<Listing>) {
        let heard = &mut self.heard;
        for listing in listings {
            let known_move = heard.get(&listing.id).and_then(|(last, _)| last.last_move);
            if let Some((known, listed)) = known_move.zip(listing.last_move) {
                // A listing that was held up at a former source must not undo the move.
                if known.is_after(listed.boot, listed.at_ms) {
                    continue;
                }
                self.has_heard_of_move |= known != listed;
            }
            let was_lossy = heard
                .get(&listing.id)
                .is_some_and(|(it, _)| it.is_too_lossy);
            self.has_heard_of_losses |= listing.is_too_lossy && !was_lossy;
            if heard.len() < MAX_LISTINGS || heard.contains_key(&listing.id) {
                heard.insert(listing.id, (listing, cx.now));
            }
        }
    }

    /// For a node that does not lead: passes on what it has heard.
    pub fn relay(&mut self, cx: &mut Context, upstream: Option<NodeId>) {
        if self.next_topology.take().is_some() {
            self.heard.clear();
        } else if let Some(upstream) = upstream
            && !self.heard.is_empty()
            && cx.now >= self.next_relay
        {
            self.next_relay = cx.now + cx.config.heartbeat;
            let heard = std::mem::take(&mut self.heard).into_values();
            let listings = proto::Topology {
                listings: heard.map(|(listing, _)| listing).collect(),
                ..proto::Topology::default()
            };
            cx.send(upstream, Body::Listings(listings));
        }
    }

    /// For the leader: the next topology, if one is due.
    pub fn publish(
        &mut self,
        cx: &Context,
        term: Term,
        loads: &Loads,
        voters: usize,
    ) -> Option<proto::Topology> {
        // By then everyone has had time to find the new leader.
        let next_topology = *self.next_topology.get_or_insert(cx.now + period(cx) * 2);
        if cx.now < next_topology && !self.is_urgent(cx, term, loads) {
            return None;
        }
        self.next_topology = Some(cx.now + period(cx));
        self.make(cx, term, voters)
    }

    /// A replica that seems silent may only have moved, and its former source holds the lease clock
    /// for it until a topology says so. A leader's first topology is never hurried.
    fn is_urgent(&self, cx: &Context, term: Term, loads: &Loads) -> bool {
        (self.has_heard_of_losses || (self.has_heard_of_move && loads.is_any_silent(cx.now)))
            && self.edition.0 == term.0
            && cx.now >= self.came_at + cx.config.heartbeat
    }

    fn make(&mut self, cx: &Context, term: Term, voters: usize) -> Option<proto::Topology> {
        let (now, lapse) = (cx.now, period(cx) * LAPSE_PERIODS);
        let Self {
            heard, topology, ..
        } = self;
        heard.retain(|_, (_, at)| now < *at + lapse);
        let mut listings = Vec::from_iter(heard.values().map(|(listing, _)| listing.clone()));
        if listings.is_empty() {
            return None;
        }
        let is_crowded = Listing::judge_slowness(&mut listings);
        let is_overdue =
            |it: &Listing| now > heard[&it.id].1 + period(cx) + cx.config.heartbeat * 2;
        Listing::review_permits(&mut listings, topology, voters, is_overdue);
        assert!(
            listings.is_sorted_by_key(|it| it.id),
            "a topology is searched by id"
        );
        Some(proto::Topology {
            listings,
            term: term.0,
            made_ms: now.as_millis() as u64,
            is_crowded,
        })
    }

    /// A term that elected nobody may be used again, so an old edition does not bar others for ever.
    pub fn is_news(&self, cx: &Context, topology: &proto::Topology) -> bool {
        (topology.term, topology.made_ms) > self.edition
            || cx.now >= self.came_at + period(cx) * LAPSE_PERIODS
    }

    /// Also takes the leader's word on this node's `lag`, and on its share of the credit.
    pub fn adopt(
        &mut self,
        cx: &Context,
        topology: proto::Topology,
        lag: &mut LagMonitor,
        grants: &mut Grants,
    ) {
        (self.edition, self.came_at) = ((topology.term, topology.made_ms), cx.now);
        (self.topology, self.is_crowded) = (topology.listings.into(), topology.is_crowded);
        (self.has_heard_of_move, self.has_heard_of_losses) = (false, false);
        if self.is_crowded {
            lag.forgive(cx.now);
        }
        let own = Listing::find(&self.topology, cx.config.id);
        grants.demand = (own.map(|own| own.demand(&self.topology))).unwrap_or_default();
        lag.is_slow_replica = own.is_some_and(|own| own.is_slow && !own.is_needed);
    }

    /// The topology, unless the edge has been `told` of it. Every edge gets every listing, so these
    /// have only what placement needs.
    pub fn for_edge(&self, told: Edition) -> Option<proto::Topology> {
        let brief = |listing: &Listing| {
            let mut profile = Profile {
                member: listing.profile.member,
                ..Profile::default()
            };
            profile.placement.site = listing.site().into();
            Listing {
                profile,
                bounds: None,
                last_move: None,
                ..listing.clone()
            }
        };
        (told != self.edition).then(|| proto::Topology {
            listings: self.topology.iter().map(brief).collect(),
            term: self.edition.0,
            made_ms: self.edition.1,
            is_crowded: self.is_crowded,
        })
    }
}

fn period(cx: &Context) -> Duration {
    cx.config.heartbeat * PERIOD_HEARTBEATS
}
