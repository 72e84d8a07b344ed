//! Keeps the members' peer URLs from going wrong one by one.
//!
//! Both ends of a link dial, so a member at whose URL nobody answers works as long as the others can be
//! dialled. Nothing else would show that until too few can.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tidewater_wire::{NodeId, Status, errors};
use tokio::time::{Instant, timeout_at};

use super::Shared;

/// A peer that has just started may dial this node before this one's next attempt.
const TELLING_SPAN: Duration = Duration::from_secs(1);
/// More than passes between two attempts to dial.
const LAPSE: Duration = Duration::from_secs(2);
/// For the members to answer. `etcdctl` waits 5 s in all.
const PATIENCE: Duration = Duration::from_secs(3);

/// By incarnation: from when until when dialling has failed while the peer was up.
pub type Undialled = BTreeMap<NodeId, RangeInclusive<Duration>>;

impl Shared {
    pub(super) fn note_undialled(&self, peer: NodeId) {
        let (mut undialled, now) = (self.undialled.lock(), self.now());
        undialled.retain(|_, failed| now < *failed.end() + LAPSE);
        let since = undialled.get(&peer).map_or(now, |failed| *failed.start());
        undialled.insert(peer, since..=now);
    }

    /// The other members that are up, and that this member cannot dial.
    pub fn undialled_members(&self) -> Vec<NodeId> {
        let (membership, now) = (self.store.membership(), self.now());
        let is_member = membership.has_member(self.store.member);
        let undialled = self.undialled.lock();
        let lasting = undialled.iter().filter(|(_, failed)| {
            is_member
                && *failed.end() >= *failed.start() + TELLING_SPAN
                && now < *failed.end() + LAPSE
        });
        lasting
            .filter_map(|(peer, _)| membership.member_of(*peer))
            .collect()
    }

    /// Refuses to move a voter to URLs at which it does not answer yet, if others cannot be dialled
    /// either and too few would be left that can. A voter that cannot be dialled now loses nothing.
    pub async fn check_move_is_safe(&self, id: NodeId, urls: &[String]) -> Result<(), Status> {
        let membership = self.store.membership();
        let Some(voter) = membership
            .voter_of(id)
            .filter(|_| membership.is_past_format_1())
        else {
            return Ok(());
        };
        let deadline = Instant::now() + PATIENCE;
        let answers =
            |voter: NodeId| self.answers_at(voter, &membership.members[&voter].peer_urls, deadline);
        let (at_old, at_new) = (answers(voter), self.answers_at(voter, urls, deadline));
        let others = Vec::from_iter(membership.voters().filter(|it| *it != voter).map(answers));
        let (mut dialled, all) = (0, others.len());
        for other in others {
            dialled += usize::from(other.await);
            if dialled == membership.majority() {
                return Ok(());
            }
        }
        if dialled == all || !at_old.await || at_new.await {
            return Ok(());
        }
        let message = "tidewater: too few voters would answer at their peer URLs; finish moving or \
                       start the others first, as `tidewater status` shows";
        Err(Status::new(errors::LEARNER_NOT_READY.code, message))
    }

    /// Begins to ask at once.
    fn answers_at(
        &self,
        incarnation: NodeId,
        urls: &[String],
        deadline: Instant,
    ) -> impl Future<Output = bool> + use<> {
        let (peers, urls) = (self.peers.clone(), urls.to_vec());
        let asking = tokio::task::spawn_blocking(move || {
            let urls = urls.iter().filter_map(|url| url.parse().ok());
            let mut found = urls.filter_map(|url| peers.describe_as_stranger(&url));
            found.any(|description| description.incarnation == incarnation)
        });
        async move { matches!(timeout_at(deadline, asking).await, Ok(Ok(true))) }
    }
}
