//! The moment at which a takeover becomes final.
//!
//! A founder that has converted its folders starts *unopened*: it answers no client, shows its peers no
//! leader, and calls no lost member. It opens only in a process that a coordinator has told to found, and
//! only after it has found the old majority gone once more. So a takeover that never served cannot stop
//! an old cluster that came back meanwhile, however long the founder was down or paused.
//!
//! It asks only once. A founder that kept asking would open at the first gap in the answers of an old
//! cluster that serves.

use super::record::{Phase, Plan, Record};
use crate::{
    Fatal,
    machine::{Description, Stage, Store},
};

/// What has become of the cluster that a takeover replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OldCluster {
    Gone,
    /// A majority answers, or a node claims a leader, but not both. It may be serving out of sight.
    Stirring,
    Serving,
}

impl OldCluster {
    /// Asks every node that `plan` names. `describe` gives the answers that come from some URLs.
    pub fn ask(plan: &Plan, describe: impl Fn(&[String]) -> Vec<Description>) -> Self {
        let urls = plan.peer_urls().chain(&plan.lost_urls);
        let mut peers = describe(&Vec::from_iter(urls.cloned()));
        peers.retain(|peer| {
            peer.is_founded()
                && peer.identity.cluster.0 == plan.predecessor
                && peer.identity.yields_to.is_none()
        });
        let has_answered = |voter: &_| peers.iter().any(|peer| peer.incarnation == *voter);
        let has_majority = (peers.iter().map(|peer| &peer.identity.membership))
            .any(|members| members.voters().filter(has_answered).count() >= members.majority());
        let has_leader = peers.iter().any(|peer| peer.stage == Stage::Led);
        match (has_majority, has_leader) {
            (false, false) => Self::Gone,
            (true, true) => Self::Serving,
            _ => Self::Stirring,
        }
    }
}

impl Store {
    /// Opens an unopened founder once it could serve, or fails if the old cluster shows life. Returns
    /// whether it has just opened, so that the [`Driver`](crate::machine::Driver) needs a round.
    /// `describe` gives the answers that come from some URLs.
    pub fn open_successor(
        &self,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> Result<bool, Fatal> {
        if !(self.view.is_unopened() && self.view.has_been_current()) {
            return Ok(false);
        }
        let mut record = Record::load_existing(&self.disks.data)?;
        match OldCluster::ask(&record.plan, describe) {
            OldCluster::Stirring => Err(Fatal::TakeoverIsSuspended(self.cluster)),
            OldCluster::Serving => {
                record.advance(Phase::Cancelled, &self.disks.data)?;
                Err(Fatal::TakeoverIsCancelled(self.cluster))
            }
            OldCluster::Gone => {
                record.advance(Phase::Done, &self.disks.data)?;
                self.view.set_unopened(false);
                Ok(true)
            }
        }
    }
}
