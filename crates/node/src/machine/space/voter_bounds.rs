//! What the voters' flags, memory and disks allow, as the topology tells it.
//!
//! Every voter holds every write, so each node judges writes by the least of their quotas. And the
//! voters decide on compaction, so each node warns quiet watches by their retention.

use std::{collections::BTreeMap, time::Duration};

use tidewater_consensus::{Listing, Membership};
use tidewater_wire::{NodeId, Revision};

use crate::config::RESERVE_DIVISOR;

#[derive(Default)]
pub struct VoterBounds {
    /// By member.
    quotas: BTreeMap<NodeId, u64>,
    /// When the quota of each that the leader no longer lists is forgotten.
    lapses: BTreeMap<NodeId, Duration>,
    half_retention: Option<Revision>,
}

impl VoterBounds {
    /// The quota of a voter that is newly missed holds until `lapse`.
    pub fn learn(
        &mut self,
        topology: &[Listing],
        membership: &Membership,
        leader: Option<NodeId>,
        lapse: Duration,
    ) {
        let is_voter = |member: NodeId| membership.voter_of(member).is_some();
        let (mut halves, mut leaders) = (Vec::new(), 0);
        for listing in topology {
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
        let is_listed = |member: NodeId| topology.iter().any(|it| it.profile.member == member.0);
        self.quotas.retain(|member, _| is_voter(*member));
        let missed = self.quotas.keys().filter(|member| !is_listed(**member));
        let lapse_of = |member: &NodeId| (*member, *self.lapses.get(member).unwrap_or(&lapse));
        self.lapses = missed.map(lapse_of).collect();
        // The leader's flags decide, and of disks a majority.
        halves.sort_unstable();
        let most = halves.get(halves.len().saturating_sub(1) / 2);
        let half = leaders.max(most.copied().unwrap_or(0));
        self.half_retention = (half > 0).then_some(Revision(half));
    }

    /// The least of the others'. A node's own may have risen since it was listed.
    pub fn quota_bytes(&mut self, but: NodeId, now: Duration) -> u64 {
        let holds = |member: &NodeId| self.lapses.get(member).is_none_or(|lapse| now < *lapse);
        self.quotas.retain(|member, _| holds(member));
        let others = self.quotas.iter().filter(|(member, _)| **member != but);
        others.map(|(_, quota)| *quota).min().unwrap_or(u64::MAX)
    }

    /// The quota that at least half of the voters allow, or zero if none is known.
    pub fn usual_quota_bytes(&self) -> u64 {
        let quotas = || self.quotas.values().copied();
        let is_usual =
            |quota: &u64| 2 * quotas().filter(|it| it >= quota).count() >= self.quotas.len();
        quotas().filter(is_usual).max().unwrap_or(0)
    }

    /// The voter with the least quota, if that is well below the usual one.
    pub fn small_voter(&self) -> Option<NodeId> {
        let (member, least) = self.quotas.iter().min_by_key(|(_, quota)| **quota)?;
        (self.usual_quota_bytes() - least > least / RESERVE_DIVISOR).then_some(*member)
    }

    pub fn half_retention(&self) -> Option<Revision> {
        self.half_retention
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeConfig, machine::Identity};

    #[test]
    fn a_quota_outlasts_a_pause_of_its_voter_but_not_a_long_absence() {
        let Identity { id, membership, .. } = Identity::founder(&NodeConfig::default(), 1).unwrap();
        let mut listing = Listing::default();
        listing.profile.member = id.0;
        listing.bounds.get_or_insert_default().quota_bytes = 1000;
        let (mut bounds, at) = (VoterBounds::default(), Duration::from_secs);
        let mut quota_at = |topology: &[Listing], now| {
            bounds.learn(topology, &membership, None, at(now + 15));
            bounds.quota_bytes(NodeId(0), at(now))
        };
        let listed = [listing];
        assert_eq!(quota_at(&listed, 0), 1000);
        assert_eq!(quota_at(&[], 100), 1000);
        assert_eq!(quota_at(&[], 114), 1000);
        assert_eq!(quota_at(&[], 115), u64::MAX);
        let mut loading = listed.clone();
        loading[0].bounds.get_or_insert_default().quota_bytes = 0;
        assert_eq!(quota_at(&loading, 116), u64::MAX);
        assert_eq!(quota_at(&listed, 117), 1000);
    }
}
