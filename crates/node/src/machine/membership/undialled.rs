//! Finds the members that are up, but do not answer at their peer URLs.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tidewater_consensus::Membership;
use tidewater_wire::NodeId;

/// How long dialling must fail before it is reported. A peer that has just started may dial this
/// node before this one's next attempt.
const TELLING_SPAN: Duration = Duration::from_secs(1);
/// How long a failure is remembered, which is more than passes between two attempts to dial.
const LAPSE: Duration = Duration::from_secs(2);

/// For each incarnation, from when until when dialling has failed while that peer was up.
#[derive(Default)]
pub(crate) struct UndialledPeers(BTreeMap<NodeId, RangeInclusive<Duration>>);

impl UndialledPeers {
    pub fn handle_failure(&mut self, peer: NodeId, now: Duration) {
        self.0.retain(|_, failed| now < *failed.end() + LAPSE);
        let since = self.0.get(&peer).map_or(now, |failed| *failed.start());
        self.0.insert(peer, since..=now);
    }

    /// The other members that are up, and that the member `own` cannot dial. Empty on a replica.
    pub fn members(&self, membership: &Membership, own: NodeId, now: Duration) -> Vec<NodeId> {
        let is_member = membership.has_member(own);
        let lasting = self.0.iter().filter(|(_, failed)| {
            is_member
                && *failed.end() >= *failed.start() + TELLING_SPAN
                && now < *failed.end() + LAPSE
        });
        lasting
            .filter_map(|(peer, _)| membership.member_of(*peer))
            .collect()
    }
}
