//! What a node does when another cluster has it as a member, or is what its flags point to.
//!
//! A node that nobody could reach as it started may be serving a store of its own at that member's
//! address. It must stop once it learns so, but not for a mistyped `member add`, nor for the remains
//! of a cluster, which have no leader.

use crate::{
    Fatal, NodeConfig,
    machine::{
        disk::{identity::Identity, log_identity::LogOwner},
        protocol::description::{Description, Stage},
        store::Store,
    },
};

impl Identity {
    pub(crate) fn is_foreign_to(&self, other: &Self) -> bool {
        LogOwner::of(self, self.id).is_foreign_to(other)
    }

    fn is_rivalled_by(&self, peer: &Description) -> bool {
        peer.stage == Stage::Led && self.is_foreign_to(&peer.identity)
    }

    /// Whether these are the folders of a cluster of one, on a node that its flags and `peer` both
    /// make a member of another.
    pub(super) fn is_stray_beside(&self, peer: &Description, config: &NodeConfig) -> bool {
        let named = config.contact_urls();
        let mut urls = (peer.identity.membership.members.values()).flat_map(|seat| &seat.peer_urls);
        self.is_alone()
            && self.is_rivalled_by(peer)
            && peer.identity.find(config).is_some()
            && urls.any(|url| named.contains(url))
    }

    /// Whether one of a replica's `sources` is of its cluster. If none is and most are of another,
    /// it must stop, or it would follow the members that its folder names.
    pub fn check_sources(
        &self,
        sources: &[Description],
        config: &NodeConfig,
    ) -> Result<bool, Fatal> {
        let is_own = |peer: &Description| {
            peer.is_founded() && peer.identity.id != self.id && !self.is_foreign_to(&peer.identity)
        };
        let is_vouched_for = sources.iter().any(is_own);
        let rivals = sources.iter().filter(|peer| self.is_rivalled_by(peer));
        match !is_vouched_for && 2 * rivals.count() > config.replica_of.len() {
            true => Err(Fatal::Foreign),
            false => Ok(is_vouched_for),
        }
    }

    /// Whether this is a wiped founder of `peer`'s cluster that has founded again. A member's id
    /// comes from its flags only if it was a founder.
    fn is_founded_again_beside(&self, peer: &Description, config: &NodeConfig) -> bool {
        let (ours, theirs) = (&self.membership, &peer.identity.membership);
        let began_empty = self.began_empty(Self::founder(config, 0).unwrap_or_default().cluster);
        let urls = |identity: &Self| {
            let mut seats = identity.membership.incarnations(self.id);
            seats.next().map(|(_, seat)| seat.peer_urls.clone())
        };
        // The second cluster dials the first one's founders too, and must not stop them.
        let outsiders = (theirs.members.values())
            .filter(|seat| !seat.learner && ours.voter_of(seat.id).is_none());
        let is_the_second = ours.members.len() == 1
            || (theirs.version > ours.version && outsiders.count() >= theirs.majority());
        began_empty
            && is_the_second
            && self.is_rivalled_by(peer)
            && urls(self).is_some_and(|own| Some(own) == urls(&peer.identity))
    }
}

impl Store {
    /// Another cluster has dialled this node as a member.
    pub fn note_claim(&self) {
        self.view.mark_claimed();
    }

    /// Whether strangers at most of its voters' URLs show that this node's folders are misplaced. A
    /// member that they do not claim may only have been away while its own cluster left those URLs.
    pub(in crate::machine) fn is_misplaced_among_strangers(&self) -> bool {
        self.view.is_claimed() || self.is_replica()
    }

    /// `claimant` is a node of another cluster that has dialled this one as a member.
    pub fn check_claim(&self, claimant: &Description, config: &NodeConfig) -> Result<(), Fatal> {
        let identity = self.identity();
        if identity.is_foreign_to(&claimant.identity) {
            self.note_claim();
        }
        if identity.is_founded_again_beside(claimant, config) {
            tracing::error!(cluster = %claimant.identity.cluster, "this node began an empty store, but is a member of a running cluster");
            return Err(self.mark_diverged());
        }
        match identity.is_stray_beside(claimant, config) {
            true => Err(Fatal::Foreign),
            false => Ok(()),
        }
    }
}
