//! What a node does with [sites](crate::sites): it tracks the voters', and finds a snapshot in its own.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewater_wire::NodeId;

use crate::context::Context;
use crate::raft::Raft;
use crate::sites::{ReturnBackoff, VoterSites};
use crate::{Listing, Membership, Placement};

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

impl Sites {
    /// Whether the topology has this other node in this node's site.
    pub fn is_neighbour(&self, cx: &Context, topology: &[Listing], id: NodeId) -> bool {
        let listing = Listing::find(topology, id).filter(|_| id != cx.config.id);
        listing.is_some_and(|it| self.own.shares_site_with(&it.profile.placement))
    }

    /// A voter does this each heartbeat.
    pub fn review(&mut self, cx: &Context, raft: &Raft, members: &Membership) {
        let voters = Vec::from_iter(members.voters());
        let (leader, term) = (raft.leader(), raft.term());
        self.voters.note(cx.config.id, self.own.clone());
        self.voters.tally(&voters);
        if leader.is_some_and(|leader| self.voters.is_outranked(leader)) {
            (self.backoff).note_misplaced_leader(term, cx.now, &cx.timing.site);
        }
    }

    /// A neighbour gets one request until this node has caught up. Only the upstream keeps its log for
    /// as long as its snapshot takes, so snapshots from a neighbour could each come too late.
    pub fn choose_snapshot_sender(
        &mut self,
        cx: &mut Context,
        topology: &[Listing],
        members: &Membership,
        current_at: Option<Duration>,
        upstream: NodeId,
    ) -> SnapshotSender {
        if self.own.site.is_empty()
            || self.is_neighbour(cx, topology, upstream)
            || self.neighbour_sought_at > current_at
        {
            self.topology_awaited_since = None;
            return SnapshotSender::Usual;
        }
        let own = Listing::find(topology, cx.config.id);
        let can_call = |it: &&Listing| members.members.contains_key(&NodeId(it.id));
        let callable = topology.iter().filter(can_call).filter(|it| it.is_fit());
        let neighbours = Vec::from_iter(
            (callable.map(|it| NodeId(it.id))).filter(|id| self.is_neighbour(cx, topology, *id)),
        );
        let neighbour = neighbours.into_iter().choose(&mut cx.rng);
        let since = *self.topology_awaited_since.get_or_insert(cx.now);
        if neighbour.is_none() && own.is_none() && cx.now < since + cx.timing.site.topology_wait {
            return SnapshotSender::NotYetKnown;
        }
        self.topology_awaited_since = None;
        self.neighbour_sought_at = Some(cx.now);
        neighbour.map_or(SnapshotSender::Usual, SnapshotSender::Neighbour)
    }
}
