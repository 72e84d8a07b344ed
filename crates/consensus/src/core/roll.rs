//! How every node comes to hold the same [`Roster`].
//!
//! ```text
//!   leader ── follower ── replica ── replica      listings flow left, merged on the way;
//!                                                 the roster flows right, twice a second
//! ```
//!
//! The leader drops the nodes that have fallen silent, and gives the replicas their places in the
//! [tiers](crate::tiers). Nothing is logged. A new leader starts from the last roster that it was
//! sent, so an election moves only the replicas that it must.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::NodeId;

use super::Core;
use crate::proto::{self, Body};
use crate::roster::MAX_LISTINGS;
use crate::{Bounds, Listing, Profile, Roster, tiers};

/// The gap between a node's listings, and between rosters.
const PERIOD_HEARTBEATS: u32 = 5;
/// The leader drops a node that it has not heard of for this many periods.
const LAPSE_PERIODS: u32 = 3;
/// If more than one node in this many lags, it is load, and moving work about would not help.
const FEW: usize = 4;

#[derive(Default)]
pub struct Roll {
    /// A node without one is not listed.
    profile: Option<Profile>,
    sessions: u32,
    bounds: Option<Bounds>,
    next_listing: Duration,
    listed_at: Option<NodeId>,
    /// On the leader, each node's latest listing. Elsewhere, those that wait to be passed on.
    heard: BTreeMap<u64, (Listing, Duration)>,
    next_relay: Duration,
    /// `None` unless this node leads.
    next_roster: Option<Duration>,
    roster: Roster,
    /// The roster's term and its time on that leader's clock, and when it came.
    edition: (u64, u64),
    came_at: Duration,
}

impl Core {
    /// Has this node listed in the roster.
    pub fn set_profile(&mut self, profile: Profile) {
        self.roll.profile = Some(profile);
    }

    pub fn report_sessions(&mut self, sessions: u32) {
        self.roll.sessions = sessions;
    }

    pub fn report_bounds(&mut self, bounds: Bounds) {
        self.roll.bounds = Some(bounds);
    }

    /// Each new edition is a new allocation.
    pub fn roster(&self) -> &Roster {
        &self.roll.roster
    }

    pub(super) fn handle_listings(&mut self, listings: Vec<Listing>) {
        let heard = &mut self.roll.heard;
        for listing in listings {
            if heard.len() < MAX_LISTINGS || heard.contains_key(&listing.id) {
                heard.insert(listing.id, (listing, self.now));
            }
        }
    }

    pub(super) fn handle_roster(&mut self, from: NodeId, roster: proto::Roster) {
        // A term that elected nobody may be used again, so an old edition does not bar others for ever.
        let is_news = (roster.term, roster.made_ms) > self.roll.edition
            || self.now >= self.roll.came_at + self.roll_period() * LAPSE_PERIODS;
        if is_news && self.upstream_peer() == Some(from) {
            self.adopt_roster(roster, Vec::new());
        }
    }

    pub(super) fn poll_roll(&mut self) {
        let (now, period, upstream) = (self.now, self.roll_period(), self.upstream_peer());
        if now >= self.roll.next_listing || upstream != self.roll.listed_at {
            (self.roll.next_listing, self.roll.listed_at) = (now + period, upstream);
            self.handle_listings(self.own_listing().into_iter().collect());
        }
        if self.role.is_leader() {
            // By then everyone has had time to find the new leader.
            if now >= *self.roll.next_roster.get_or_insert(now + period * 2) {
                self.roll.next_roster = Some(now + period);
                self.make_roster();
            }
        } else if self.roll.next_roster.take().is_some() {
            self.roll.heard.clear();
        } else if let Some(upstream) = upstream
            && !self.roll.heard.is_empty()
            && now >= self.roll.next_relay
        {
            self.roll.next_relay = now + self.config.heartbeat;
            let heard = std::mem::take(&mut self.roll.heard).into_values();
            let listings = proto::Roster {
                listings: heard.map(|(listing, _)| listing).collect(),
                ..proto::Roster::default()
            };
            self.send(upstream, Body::Listings(listings));
        }
    }

    fn roll_period(&self) -> Duration {
        self.config.heartbeat * PERIOD_HEARTBEATS
    }

    fn own_listing(&self) -> Option<Listing> {
        let source = self.role.source();
        Some(Listing {
            id: self.config.id.0,
            profile: self.roll.profile.clone()?,
            is_replica: self.config.replica,
            source: source.and_then(|source| Some(source.peer()?.0)),
            wants_place: source.is_some_and(|source| source.wants_place),
            place: None,
            is_serving: self.status.serving,
            is_slow: self.config.replica && self.monitors.lag.is_slow(self.now),
            is_badly_linked: self.monitors.links.are_late,
            sessions: self.roll.sessions,
            bounds: self.roll.bounds,
            // One that is starting lags too, and says nothing of the load.
            is_strained: self.config.replica
                && self.reads.current_at.is_some()
                && self.monitors.lag.is_strained(self.now),
        })
    }

    fn make_roster(&mut self) {
        let (now, lapse) = (self.now, self.roll_period() * LAPSE_PERIODS);
        let Roll { heard, roster, .. } = &mut self.roll;
        heard.retain(|_, (_, at)| now < *at + lapse);
        let slow = heard
            .values()
            .filter(|(listing, _)| listing.is_slow || listing.is_strained);
        let replicas = heard.values().filter(|(listing, _)| listing.is_replica);
        let few_are_slow = slow.count() * FEW <= replicas.count();
        let mut listings: Vec<_> = (heard.values())
            .map(|(listing, _)| Listing {
                place: Listing::find(roster, NodeId(listing.id))
                    .and_then(|former| former.place.filter(|_| listing.wants_place)),
                is_slow: listing.is_slow && few_are_slow,
                ..listing.clone()
            })
            .collect();
        if listings.is_empty() {
            return;
        }
        tiers::arrange(&mut listings, self.config.id);
        let roster = proto::Roster {
            listings,
            term: self.term().0,
            made_ms: now.as_millis() as u64,
            is_crowded: !few_are_slow,
        };
        self.adopt_roster(roster, self.other_members());
    }

    fn adopt_roster(&mut self, roster: proto::Roster, mut pass_to: Vec<NodeId>) {
        pass_to.extend(self.feeds.keys());
        for peer in pass_to {
            self.send(peer, Body::Roster(roster.clone()));
        }
        if roster.is_crowded {
            self.monitors.lag.forgive(self.now);
        }
        let roll = &mut self.roll;
        (roll.edition, roll.came_at) = ((roster.term, roster.made_ms), self.now);
        roll.roster = roster.listings.into();
        if let Some(source) = self.role.source_mut() {
            let own = Listing::find(&roll.roster, self.config.id);
            source.place = own.and_then(|own| own.place).map(NodeId);
            self.monitors.lag.is_slow_replica = own.is_some_and(|own| own.is_slow);
        }
    }
}
