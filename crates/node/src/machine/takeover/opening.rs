//! The moment at which a takeover becomes final.
//!
//! A founder that has converted its folders starts *unopened*: it answers no client, shows its peers no
//! leader, and calls no lost member. It opens only in a process that a coordinator has told to found, and
//! only after it has found the old majority gone once more. So a takeover that never served cannot stop
//! an old cluster that came back meanwhile, however long the founder was down or paused.
//!
//! It asks only once. A founder that kept asking would open at the first gap in the answers of an old
//! cluster that serves. For the same reason it saves any sign of life, which fails the running command.

use super::{
    record::{Phase, Record},
    sighting::Sighting,
};
use crate::{
    Fatal,
    machine::{Description, Stage, Store},
};

/// What has become of the cluster that a takeover replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OldCluster {
    Gone,
    /// A majority answers or a node claims a leader, but not both; or a member rejects the call. It may be
    /// serving out of sight.
    Stirring,
    Serving,
}

impl OldCluster {
    /// Asks every node that the plan names. `probe` says what is at each of some URLs.
    pub fn ask(record: &Record, probe: impl Fn(&[String]) -> Vec<Sighting>) -> Result<Self, Fatal> {
        let plan = &record.plan;
        let urls = Vec::from_iter(plan.peer_urls().chain(&plan.lost_urls).cloned());
        let sightings = probe(&urls);
        // The URLs that an earlier takeover lost may be another service's by now.
        let members = Description::decode(&record.description)?
            .identity
            .urls_of_others();
        let is_rejected = (urls.iter().zip(&sightings))
            .any(|(url, it)| matches!(it, Sighting::Rejected(_)) && members.contains(url));
        let mut peers = Vec::from_iter(sightings.into_iter().filter_map(Sighting::answer));
        peers.retain(|peer| {
            peer.is_founded()
                && peer.identity.cluster.0 == plan.predecessor
                && peer.identity.yields_to.is_none()
        });
        let has_answered = |voter: &_| peers.iter().any(|peer| peer.incarnation == *voter);
        let has_majority = (peers.iter().map(|peer| &peer.identity.membership))
            .any(|members| members.voters().filter(has_answered).count() >= members.majority());
        let has_leader = peers.iter().any(|peer| peer.stage == Stage::Led);
        Ok(match (has_majority, has_leader) {
            (false, false) if !is_rejected => Self::Gone,
            (true, true) => Self::Serving,
            _ => Self::Stirring,
        })
    }
}

impl Store {
    /// Opens an unopened founder once it leads, or fails if the old cluster shows life. Returns
    /// whether it has just opened, so that the [`Driver`](crate::machine::Driver) needs a round.
    /// `probe` says what is at each of some URLs.
    pub fn open_successor(
        &self,
        probe: impl Fn(&[String]) -> Vec<Sighting>,
    ) -> Result<bool, Fatal> {
        let leads = self.view.status().is_some_and(|it| it.leader.is_some());
        if !(self.view.is_unopened() && leads) {
            return Ok(false);
        }
        let mut record = Record::load_existing(&self.disks.data)?;
        match OldCluster::ask(&record, probe)? {
            OldCluster::Stirring => {
                record.is_suspended = true;
                record.save(&self.disks.data)?;
                Err(Fatal::TakeoverIsSuspended(self.cluster))
            }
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

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;
    use crate::{NodeConfig, machine::Identity};

    #[test]
    fn a_member_that_rejects_the_founder_is_not_gone() {
        let (mut config, member, former) = (NodeConfig::default(), "https://a:1", "https://b:1");
        config.initial_cluster = vec![
            (config.name.clone(), config.advertise_peer_urls.clone()),
            ("lost".into(), vec![member.into()]),
        ];
        let own = Description {
            identity: Identity::founder(&config, 0).unwrap(),
            ..Description::default()
        };
        let mut record = Record {
            description: own.encode(),
            ..Record::default()
        };
        record.plan.lost_urls = vec![member.into(), former.into()];
        let is_gone = |errors: [ErrorKind; 2]| {
            let probe = |_: &[String]| errors.map(|it| Sighting::from(Err(it.into()))).into();
            OldCluster::ask(&record, probe).unwrap() == OldCluster::Gone
        };
        assert!(is_gone([ErrorKind::TimedOut, ErrorKind::InvalidData]));
        assert!(!is_gone([ErrorKind::InvalidData, ErrorKind::TimedOut]));
    }
}
