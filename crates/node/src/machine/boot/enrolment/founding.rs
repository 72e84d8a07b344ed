//! Founding a cluster: once, and by everyone.
//!
//! 1. Each founder draws an incarnation and syncs it.
//! 2. When all have answered that they belong to no cluster, and have seen the same incarnations,
//!    the first of them draws a lineage, and syncs a *record* of it and of those incarnations.
//! 3. The others sync that record. A log never takes a second one, nor a first before its node has
//!    listened for members that dial it.
//! 4. A founder starts when all report its record, or when one has started with it.
//!
//! So a second cluster takes a new folder for every founder. Where some founders were restored or
//! imported, the empty ones begin as learners: they would otherwise elect a log without the data.
//! Nobody serves until enough of them vote for a write to be on most of the founders' disks.

use tidewater_consensus::Member;
use tidewater_storage::{Log, Position, StorageError};
use tidewater_wire::planted::Bug;
use tidewater_wire::{ClusterId, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Enrolment, Goal, Heard, NOT_INITIALISED, Step, Tenure};
use crate::{
    Fatal, NodeConfig, StartError,
    machine::{
        checkpoint::image::FIRST_ENTRY,
        disk::{
            identity::Identity,
            log_identity::{LogIdentity, LogOwner},
        },
        protocol::description::{Description, Stage},
    },
};

pub(super) fn goal(identity: &Identity, has_data: bool) -> Goal {
    let flags = flags(identity);
    Goal::Found { flags, has_data }
}

/// See [`Description::flags`].
pub(super) fn flags(founder: &Identity) -> u64 {
    Identity::cluster_of(&founder.membership, 0).0
}

/// Refuses a restored or imported folder that must found nothing.
pub(super) fn check_restored(restored: &Identity, config: &NodeConfig) -> Result<(), StartError> {
    if let Some(live) = restored.yields_to {
        return Err(Fatal::RestoredBeside(live).into());
    }
    // A restore that was not told of the other members would leave each with a cluster of its own.
    if restored.is_alone() && !config.contact_urls().is_empty() {
        return Err(StartError::Config(format!(
            "{} was restored or imported as a cluster of one, but --initial-cluster names other \
             members: empty it and repeat that with the flags of `serve`, or leave them out",
            config.data_dir.display()
        )));
    }
    Ok(())
}

impl Enrolment {
    pub(super) fn name_log(&mut self, entropy: u64) -> Result<(), StorageError> {
        let (disk, member) = (&self.disks.log, self.identity.id);
        if self.copied || self.stamp.names.member != member {
            let names = LogOwner {
                incarnation: NodeId(entropy.max(1)),
                member,
                ..LogOwner::default()
            };
            let record = self
                .stamp
                .record
                .take()
                .filter(|record| record.id == member);
            self.stamp = LogIdentity {
                record,
                ..LogIdentity::new(names, disk)?
            };
            self.stamp.save(disk)?;
            self.copied = false;
        }
        // It holds no entry and no vote, so damage has cost it nothing.
        (self.stamp.names).write_to(&mut Log::salvage(disk.clone(), self.log_options)?)
    }

    pub(super) fn found(
        &mut self,
        heard: &Heard,
        flags: u64,
        has_data: bool,
        entropy: u64,
    ) -> Result<Step, StartError> {
        let own = self.description();
        let has_own_record =
            |peer: &Description| lineage(peer).is_some() && lineage(peer) == lineage(&own);
        let mut everyone = heard.contacts.iter().chain(&heard.diallers);
        if everyone.any(|peer| peer.is_founded() && has_own_record(peer)) {
            return self.begin(flags, has_data, entropy);
        }
        if has_data && self.stamp.record.is_none() {
            self.yield_to_live_cluster(heard)?;
        }

        let (mut founders, mut awaited) = (Vec::new(), Vec::new());
        for (id, member) in &self.identity.membership.members {
            let is_it = |peer: &&Description| {
                (peer.stage, peer.flags, peer.identity.id) == (Stage::Founding, flags, *id)
            };
            match [&own].into_iter().chain(&heard.contacts).find(is_it) {
                Some(founder) => founders.push(founder),
                None => awaited.push(member.peer_urls.join(",")),
            }
        }
        if Bug::HastyFounding.is_planted() && founders.len() > awaited.len() {
            awaited.clear();
        }
        let with_data = founders.iter().find(|founder| founder.has_data);
        let mut running = self.clusters(heard);
        if let Some(restored) = with_data {
            // The cluster that the data came from may still be running.
            running.retain(|peer| {
                peer.identity.cluster == restored.identity.cluster
                    || (!has_data && peer.stage == Stage::Led)
            });
        }
        if let Some(step) = self.join_best(heard, &running, None, entropy)? {
            self.awaited_cluster = running.first().map(|peer| peer.identity.cluster);
            return Ok(step);
        }
        if let Some(cluster) = self.awaited_cluster.filter(|_| with_data.is_none()) {
            return Ok(Step::Waiting(format!(
                "waiting for cluster {cluster}, which has this member and no longer answers; to \
                 found an empty cluster in its place, restart this node"
            )));
        }

        // The restored founder that it followed may have been emptied since.
        if self.needs_init && with_data.is_none() && self.stamp.record.is_none() {
            return Ok(Step::Waiting(NOT_INITIALISED.into()));
        }

        let recorded = founders.iter().find(|founder| lineage(founder).is_some());
        let first = *recorded.or(with_data).unwrap_or(&founders[0]);
        let differs = |founder: &&Description| match lineage(founder) {
            Some(_) => lineage(founder) != lineage(first),
            None => founder.has_data && founder.identity.cluster != first.identity.cluster,
        };
        if founders.iter().any(differs) {
            return Ok(Step::Waiting(
                "waiting, because the founders' folders come from different backups or foundings: \
                 empty them all, and repeat any restore or import with the same file and options"
                    .into(),
            ));
        }
        // Until a founder has seen that another was wiped, it may be copying that one's record.
        let seen = fingerprint(&founders);
        self.founders_seen = Some(seen);
        let sees_the_same = |founder: &&Description| {
            founder.incarnation == own.incarnation
                || founder.founders_seen.is_none_or(|theirs| theirs == seen)
                || Bug::HastyFounding.is_planted()
        };
        if self.stamp.record.is_none() && heard.complete {
            let leads = first.incarnation == own.incarnation;
            if recorded.is_some() {
                self.agree_to(first.identity.clone())?;
            } else if leads && awaited.is_empty() && founders.iter().all(sees_the_same) {
                self.agree_to(self.draw_record(&founders, entropy))?;
            }
        }
        let agreed = |founder: &&Description| {
            founder.incarnation == own.incarnation || lineage(founder).is_some()
        };
        if awaited.is_empty() && self.stamp.record.is_some() && founders.iter().all(agreed) {
            return self.begin(flags, has_data, entropy);
        }
        Ok(Step::Waiting(match awaited.is_empty() {
            true => "waiting for the founders to agree".into(),
            false => format!(
                "waiting for every founder to answer that it is new, with the same \
                 --initial-cluster and token, and on a network after `tidewater init`; awaited: {}",
                awaited.join(",")
            ),
        }))
    }

    fn draw_record(&self, founders: &[&Description], entropy: u64) -> Identity {
        let mut record = self.identity.clone();
        let restored = founders.iter().any(|founder| founder.has_data);
        let members = &mut record.membership.members;
        for founder in founders {
            let member = members
                .remove(&founder.identity.id)
                .expect("it is a founder");
            let learner = restored && !founder.has_data;
            let member = Member {
                learner,
                awaits_vote: learner,
                ..member
            };
            members.insert(founder.incarnation, member);
        }
        let formats = founders.iter().map(|it| it.identity.membership.format);
        record.membership.format = formats.fold(record.membership.format, std::cmp::min);
        record.membership.await_founders();
        record.membership.lineage = entropy.max(1);
        if !restored {
            record.cluster = record.id_without_data();
        }
        record
    }

    fn agree_to(&mut self, record: Identity) -> Result<(), StorageError> {
        let stamp = LogIdentity {
            record: Some(Identity {
                cluster: record.cluster,
                membership: record.membership,
                ..self.identity.clone()
            }),
            ..self.stamp.clone()
        };
        stamp.save(&self.disks.log)?;
        self.stamp = stamp;
        Ok(())
    }

    /// The identity is saved before the log names the cluster. The other way round, a power cut
    /// could leave every founder looking for a peer that knows it.
    fn begin(&mut self, flags: u64, has_data: bool, entropy: u64) -> Result<Step, StartError> {
        let record = self.stamp.record.clone().expect("it has agreed");
        let members = &record.membership;
        // The record tells, since the restored folder may have been lost after it was drawn.
        let is_restored = has_data || !record.began_empty(ClusterId(flags));
        if is_restored && members.is_voter(self.stamp.names.incarnation) {
            // Should the restored checkpoint be lost, an empty log would stand for an empty store.
            let mut log = Log::salvage(self.disks.log.clone(), self.log_options)?;
            log.reset(Position {
                term: FIRST_ENTRY.term,
                index: FIRST_ENTRY.index,
            });
            log.sync()?;
        }
        record.save(&self.disks.data)?;
        tracing::info!(cluster = %record.cluster, "every founder has agreed");
        (self.goal, self.identity) = (Goal::Resume, record.clone());
        Ok(self.ready(record, Tenure::Kept, entropy))
    }
}

fn fingerprint(founders: &[&Description]) -> u64 {
    let incarnations = founders.iter().map(|founder| founder.incarnation.0);
    xxh3_64(&incarnations.flat_map(u64::to_le_bytes).collect::<Vec<_>>())
}

/// `None` for a founder that has no record.
fn lineage(peer: &Description) -> Option<u64> {
    Some(peer.identity.membership.lineage).filter(|lineage| *lineage != 0)
}
