//! What a node does with [sites](crate::sites): it tracks the voters', and finds a snapshot in its own.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewater_wire::NodeId;

use super::Core;
use crate::health::Report;
use crate::sites::{ReturnBackoff, VoterSites};
use crate::{Listing, Placement};

#[derive(Default)]
pub struct Sites {
    pub own: Placement,
    pub voters: VoterSites,
    pub backoff: ReturnBackoff,
    /// This node was asked to hand over, and may be about to stop. It is not to lead until then.
    pub declines_until: Duration,
    /// Since when a snapshot has been needed, without the topology that shows who is near.
    topology_awaited_since: Option<Duration>,
    /// When a nearby sender of a snapshot was last looked for.
    neighbour_sought_at: Option<Duration>,
}

/// Whom to ask for a snapshot.
pub enum SnapshotSender {
    Neighbour(NodeId),
    Usual,
    /// The topology should come shortly.
    NotYetKnown,
}

impl Core {
    /// Whether the topology has this other node in this node's site.
    pub fn is_neighbour(&self, id: NodeId) -> bool {
        let listing = Listing::find(self.topology(), id).filter(|_| id != self.config.id);
        listing.is_some_and(|it| self.sites.own.shares_site_with(&it.profile.placement))
    }

    /// A voter does this each heartbeat.
    pub(super) fn review_sites(&mut self) {
        let voters = Vec::from_iter(self.members.current.voters());
        let (leader, term, sites) = (self.leader(), self.term(), &mut self.sites);
        sites.voters.note(self.config.id, sites.own.clone());
        sites.voters.tally(&voters);
        if leader.is_some_and(|leader| sites.voters.is_outranked(leader)) {
            (sites.backoff).note_misplaced_leader(term, self.now, &self.timing.site);
        }
    }

    /// Whether this voter would take the job from a leader that works.
    pub(super) fn volunteers_to_lead(&self) -> bool {
        self.now >= self.sites.declines_until && self.own_health() == Report::default()
    }

    /// A neighbour gets one request until this node has caught up. Only the upstream keeps its log for
    /// as long as its snapshot takes, so snapshots from a neighbour could each come too late.
    pub(super) fn choose_snapshot_sender(&mut self, upstream: NodeId) -> SnapshotSender {
        if self.sites.own.site.is_empty()
            || self.is_neighbour(upstream)
            || self.sites.neighbour_sought_at > self.reads.current_at
        {
            self.sites.topology_awaited_since = None;
            return SnapshotSender::Usual;
        }
        let topology = self.topology().clone();
        let own = Listing::find(&topology, self.config.id);
        let can_call = |listing: &&Listing| {
            (self.members.current.members).contains_key(&NodeId(listing.id))
                || own.is_some_and(|own| own.assigned_source == Some(listing.id))
        };
        let callable = topology.iter().filter(can_call).filter(|it| it.is_fit());
        let neighbours =
            Vec::from_iter((callable.map(|it| NodeId(it.id))).filter(|id| self.is_neighbour(*id)));
        let neighbour = neighbours.into_iter().choose(&mut self.rng);
        let since = *self.sites.topology_awaited_since.get_or_insert(self.now);
        if neighbour.is_none() && own.is_none() && self.now < since + self.timing.site.topology_wait
        {
            return SnapshotSender::NotYetKnown;
        }
        self.sites.topology_awaited_since = None;
        self.sites.neighbour_sought_at = Some(self.now);
        neighbour.map_or(SnapshotSender::Usual, SnapshotSender::Neighbour)
    }
}
