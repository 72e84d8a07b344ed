//! Keeps a cluster and its successor, which a restore or a takeover has made from it, from both serving.
//!
//! A successor that has been founded wins wherever the two meet. A rehearsal is of another line, and so
//! is no successor. Whoever stops keeps its data.
//!
//! | This node | Meets at a member's peer URL | And |
//! |---|---|---|
//! | Was restored or imported, and has not founded yet | A live cluster that has it as a member | Stops, at this start and every later one |
//! | The same, long after its epoch | Nobody need be there | Stops, since a cluster from the same file may have run meanwhile |
//! | Is a member, even with a leader | A successor | Stops, at this start and every later one |
//! | Is a replica that has long been without its leader | A successor that no voter ignores | Stops |
//!
//! A member's verdict is saved in the identity file, since the other cluster may be out of reach at the
//! next start. Only `--ignore-successor` on that node lifts it. Nothing that a peer says does, since a
//! peer may have been paused or cut off while the successor was founded.
//!
//! A start waits for nothing here. The node's dials find any stranger while the survey waits for
//! stragglers, and the driver then holds elections up until the stranger has said what it is.
//!
//! Clusters that cannot reach each other both serve, until they can.

use std::time::Duration;

use tidewater_state::LONGEST_WAIT;
use tidewater_storage::StorageError;
use tidewater_wire::{ClusterId, Generation, planted::Bug};

use super::{Enrolment, Goal, Heard};
use crate::machine::{Description, Identity, Stage, Store};
use crate::{Fatal, NodeConfig, StartError};

/// The most successors that a node remembers having ignored. The oldest is forgotten first.
const MAX_IGNORED: usize = 16;

impl Identity {
    pub fn generation(&self) -> Generation {
        Generation::of(self.cluster, self.membership.ancestry)
    }

    pub(crate) fn is_superseded_by(&self, peer: &Description) -> bool {
        peer.is_founded()
            && !peer.identity.is_found_to_be_rehearsal
            && peer.identity.generation().supersedes(self.generation())
            && !self.has_added_a_trial(&peer.identity)
            && !Bug::IgnoredSuccessor.is_planted()
    }

    /// Whether `other` was restored by 0.4.0, which asked for no purpose, and is where `member add` has
    /// left only a placeholder. It then took no member's place: the operator has added a machine that
    /// still runs it.
    fn has_added_a_trial(&self, other: &Self) -> bool {
        let is_unstarted_at = |url: &String| {
            let mut seats = self.membership.members.iter();
            seats.any(|(id, seat)| seat.learner && *id == seat.id && seat.peer_urls.contains(url))
        };
        let mut urls =
            (other.membership.incarnations(other.id)).flat_map(|(_, seat)| &seat.peer_urls);
        other.membership.notice.is_empty() && urls.any(is_unstarted_at)
    }

    /// Whether the cluster was founded by a rehearsal.
    pub(crate) fn is_rehearsal(&self) -> bool {
        self.is_found_to_be_rehearsal || self.generation().is_rehearsed_by(self.cluster)
    }

    fn ignores(&self, successor: ClusterId) -> bool {
        self.ignored_successors.contains(&successor)
    }

    fn ignore_successor(&mut self, successor: ClusterId) {
        self.yields_to.take_if(|cluster| *cluster == successor);
        if !self.ignored_successors.contains(&successor) {
            self.ignored_successors.insert(0, successor);
            self.ignored_successors.truncate(MAX_IGNORED);
        }
    }

    /// Whether a member has run at the configured peer URLs. `member add` alone, which may have been
    /// mistyped, leaves only a learner's placeholder.
    fn has_started_member_at(&self, config: &NodeConfig) -> bool {
        self.find(config).is_some_and(|member| {
            let mut seats = self.membership.incarnations(member);
            seats.any(|(incarnation, seat)| !seat.learner || incarnation != member)
        })
    }
}

impl Enrolment {
    /// For a member's used folders. Fails if a successor keeps the node from starting.
    pub(super) fn yield_to_successor(&mut self, heard: &Heard) -> Result<(), StartError> {
        let mut identity = self.identity.clone();
        if let Some(successor) = self.config.ignore_successor {
            identity.ignore_successor(successor);
        }
        let met = (heard.contacts.iter())
            .filter(|peer| self.identity.is_superseded_by(peer) && !peer.is_unopened)
            .map(|peer| peer.identity.cluster)
            .find(|successor| !identity.ignores(*successor));
        identity.yields_to = identity.yields_to.or(met);
        if identity != self.identity {
            identity.save(&self.disks.data)?;
            self.identity = identity;
        }
        (self.identity.yields_to).map_or(Ok(()), |it| Err(Fatal::Superseded(it).into()))
    }

    /// Refuses a restored or imported folder that would found its cluster too long after its epoch.
    /// Another cluster may have used the revisions of the time since, and the first jump would not pass
    /// them. `time` counts from 1970. Call it before each step.
    pub fn check_epoch(&self, time: Duration) -> Result<(), StartError> {
        let is_unfounded =
            matches!(self.goal, Goal::Found { has_data: true, .. }) && self.stamp.record.is_none();
        let age = (self.identity.epoch).map_or(Duration::ZERO, |it| time.saturating_sub(it));
        if is_unfounded && age > LONGEST_WAIT {
            return Err(StartError::Config(format!(
                "{} was restored or imported for an epoch {} hours ago, and has founded no cluster, \
                 so revisions could be reused. Check this machine's clock. If it is right, move the \
                 folder away, and restore or import again with a new epoch",
                self.config.data_dir.display(),
                age.as_secs() / 3600
            )));
        }
        Ok(())
    }

    /// For a restored or imported folder that has agreed to no founding. Fails if the node is a
    /// member of another cluster, which has a leader or enough running voters to elect one.
    pub(super) fn yield_to_live_cluster(&mut self, heard: &Heard) -> Result<(), StartError> {
        let others: Vec<_> = (heard.contacts.iter().chain(&heard.diallers))
            .filter(|peer| peer.is_founded() && peer.identity.cluster != self.identity.cluster)
            .filter(|peer| peer.identity.yields_to.is_none())
            .collect();
        let has_answered = |voter: &_| others.iter().any(|peer| peer.incarnation == *voter);
        let live = others.iter().find(|peer| {
            let membership = &peer.identity.membership;
            let running = membership.voters().filter(has_answered).count();
            peer.identity.has_started_member_at(&self.config)
                && (peer.stage == Stage::Led || running >= membership.majority())
        });
        let Some(cluster) = live.map(|peer| peer.identity.cluster) else {
            return Ok(());
        };
        self.identity.yields_to = Some(cluster);
        self.identity.save(&self.disks.data)?;
        Err(Fatal::RestoredBeside(cluster).into())
    }
}

impl Store {
    /// Asks any strangers at the members' URLs what they are, and fails if this node must stop for
    /// one. Call it several times a second. `describe` gives the answers that come from some URLs.
    pub fn look_for_successor(
        &self,
        now: Duration,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> Result<(), Fatal> {
        if self.is_replica() {
            return self.stop_superseded_replica(now, describe);
        }
        let due = self.view.strangers().begin_asking(now);
        if due.is_empty() {
            return Ok(());
        }
        let members = self.membership().members;
        let seats = due.iter().filter_map(|dialled| members.get(dialled));
        let urls: Vec<_> = seats.flat_map(|seat| seat.peer_urls.clone()).collect();
        for stranger in describe(&urls) {
            let (identity, other) = (self.identity(), &stranger.identity);
            if identity.is_superseded_by(&stranger) {
                // It is asked again, and holds elections up, until it has opened or given up.
                if stranger.is_unopened {
                    continue;
                }
                if !identity.ignores(other.cluster) && !self.is_copied_by(other, &describe) {
                    return Err(self.yield_to(other.cluster));
                }
                tracing::error!(
                    successor = %other.cluster,
                    "a cluster that was restored from this one runs at a member's address, and both \
                     may be serving: stop the nodes of one of the two, and move their folders away"
                );
            }
            (self.view.strangers()).clear(other.membership.lineage, now);
        }
        Ok(())
    }

    /// A replica without a leader still answers serializable reads, and keeps its watches open. It
    /// saves no verdict, since after a restart it answers nothing until its own cluster has a leader.
    fn stop_superseded_replica(
        &self,
        now: Duration,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> Result<(), Fatal> {
        let has_leader = self.view.status().is_some_and(|it| it.has_leader());
        if has_leader || !self.view.strangers().begin_replica_poll(now) {
            return Ok(());
        }
        let identity = self.identity();
        let answers = describe(&identity.urls_of_others());
        let successor = (answers.iter())
            .filter(|peer| identity.is_superseded_by(peer))
            .map(|peer| peer.identity.cluster)
            .find(|successor| !answers.iter().any(|peer| peer.identity.ignores(*successor)));
        successor.map_or(Ok(()), |it| Err(Fatal::ReplicaSuperseded(it)))
    }

    /// Records that this node must never serve again, and returns why it must stop.
    pub(crate) fn yield_to(&self, successor: ClusterId) -> Fatal {
        self.view.strangers().open_claim();
        let saved = self.save_identity(|identity| {
            identity.yields_to = Some(successor);
            identity.ignored_successors.retain(|it| *it != successor);
        });
        match saved {
            Ok(()) | Err(StorageError::Full(_)) => Fatal::Superseded(successor),
            Err(error) => error.into(),
        }
    }
}
