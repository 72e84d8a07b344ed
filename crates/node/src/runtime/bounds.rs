//! What the voters' flags, memory and disks allow, as the roster tells it.
//!
//! Every voter holds every write, so each node judges writes by the least of their quotas. And the
//! voters decide on compaction, so each node warns quiet watches by their retention.

use std::collections::BTreeMap;

use tidewater_consensus::{Listing, Membership};
use tidewater_wire::{NodeId, Revision};

#[derive(Default)]
pub struct VoterBounds {
    /// By member. One that is down has none, or nothing could lift a quota that is too small.
    quotas: BTreeMap<NodeId, u64>,
    half_retention: Option<Revision>,
}

impl VoterBounds {
    pub fn learn(&mut self, roster: &[Listing], membership: &Membership, leader: Option<NodeId>) {
        let is_voter = |member: NodeId| membership.voter_of(member).is_some();
        let (mut halves, mut leaders) = (Vec::new(), 0);
        for listing in roster {
            let member = NodeId(listing.profile.member);
            match listing.bounds.filter(|_| is_voter(member)) {
                None => _ = self.quotas.remove(&member),
                Some(bounds) => {
                    // A node that is still reading its keys has none yet.
                    (self.quotas)
                        .extend((bounds.quota_bytes > 0).then_some((member, bounds.quota_bytes)));
                    halves.push(bounds.half_retention);
                    if leader == Some(member) {
                        leaders = bounds.half_retention;
                    }
                }
            }
        }
        let is_listed = |member: NodeId| roster.iter().any(|it| it.profile.member == member.0);
        let is_whole = leader.is_some_and(is_listed);
        (self.quotas).retain(|&member, _| is_voter(member) && (is_listed(member) || !is_whole));
        // The leader's flags decide, and of disks a majority.
        halves.sort_unstable();
        let most = halves.get(halves.len().saturating_sub(1) / 2);
        let half = leaders.max(most.copied().unwrap_or(0));
        self.half_retention = (half > 0).then_some(Revision(half));
    }

    /// The least of the others'. A node's own may have risen since it was listed.
    pub fn quota_bytes(&self, but: NodeId) -> u64 {
        let others = self.quotas.iter().filter(|(member, _)| **member != but);
        others.map(|(_, quota)| *quota).min().unwrap_or(u64::MAX)
    }

    pub fn half_retention(&self) -> Option<Revision> {
        self.half_retention
    }
}
