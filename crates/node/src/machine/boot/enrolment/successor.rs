//! Keeps a cluster and its successor, which a restore has made from it, from both serving.
//!
//! Of two clusters that meet at a member's peer URL, the one that already runs goes on. The one that
//! is starting stops, and keeps its data.
//!
//! | This node | Meets | And |
//! |---|---|---|
//! | Was restored or imported, and has not founded yet | A live cluster that has it as a member | Stops, at this start and every later one |
//! | Has had no leader since it started, or for a long time | A successor | The same |
//! | Has a leader, or a peer that has one | A successor | Goes on, logs an error, and ignores that successor for good |
//! | Is a replica that has long been without its leader | A successor, and no voter that goes on | Stops |
//!
//! A member's verdict is saved in the identity file, since the other cluster may be out of reach at the
//! next start. So an old site stays down while its successor restarts, and a cluster that has
//! outlived a rehearsal comes back from a power cut. `--ignore-successor` overrules the second row.
//!
//! A start waits for nothing here. The node's dials find any stranger while the survey waits for
//! stragglers, and the driver then holds elections up until the stranger has said what it is.
//!
//! Clusters that cannot reach each other as the second one starts both serve.

use std::time::Duration;

use tidewater_storage::StorageError;
use tidewater_wire::{ClusterId, Generation, planted::Bug};

use super::{Enrolment, Heard, Step};
use crate::machine::{Description, Identity, Stage, Store};
use crate::{Fatal, NodeConfig, StartError};

/// The most successors that a node remembers having ignored. The oldest is forgotten first.
const MAX_IGNORED: usize = 16;

impl Identity {
    pub fn generation(&self) -> Generation {
        Generation::of(self.cluster, self.membership.ancestry)
    }

    fn is_superseded_by(&self, peer: &Description) -> bool {
        peer.is_founded()
            && peer.identity.generation().supersedes(self.generation())
            && !Bug::IgnoredSuccessor.is_planted()
    }

    /// Whether this node or `peers` show that its cluster has gone on in spite of `successor`.
    fn has_outlived(&self, successor: ClusterId, peers: &[Description]) -> bool {
        let ignores = |identity: &Self| identity.ignored_successors.contains(&successor);
        ignores(self)
            || (peers.iter())
                .filter(|peer| peer.is_founded() && !self.is_foreign_to(&peer.identity))
                .any(|peer| peer.stage == Stage::Led || ignores(&peer.identity))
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
    /// For a member's used folders. Returns `None` if no successor keeps the node from starting.
    pub(super) fn yield_to_successor(&mut self, heard: &Heard) -> Result<Option<Step>, StartError> {
        let mut identity = self.identity.clone();
        if let Some(successor) = self.config.ignore_successor {
            identity.ignore_successor(successor);
        }
        let met = (heard.contacts.iter())
            .filter(|peer| self.identity.is_superseded_by(peer))
            .map(|peer| peer.identity.cluster);
        for successor in self.identity.yields_to.into_iter().chain(met) {
            match identity.has_outlived(successor, &heard.contacts) {
                true => identity.ignore_successor(successor),
                false => identity.yields_to = Some(successor),
            }
        }
        if identity != self.identity {
            identity.save(&self.disks.data)?;
            self.identity = identity;
        }
        match self.identity.yields_to {
            None => Ok(None),
            Some(successor) if heard.complete => Err(Fatal::Superseded(successor).into()),
            Some(successor) => Ok(Some(Step::Waiting(format!(
                "asking whether this cluster has gone on beside its successor {successor}"
            )))),
        }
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
            let is_successor = self.identity().is_superseded_by(&stranger);
            if !is_successor || self.outlives(stranger.identity.cluster, now, &describe)? {
                (self.view.strangers()).clear(stranger.identity.membership.lineage, now);
            }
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
        let has_leader = self.view.status().is_some_and(|it| it.leader.is_some());
        if has_leader || !self.view.strangers().begin_replica_poll(now) {
            return Ok(());
        }
        let identity = self.identity();
        let answers = describe(&identity.urls_of_others());
        let successor = (answers.iter())
            .filter(|peer| identity.is_superseded_by(peer))
            .map(|peer| peer.identity.cluster)
            .find(|successor| !identity.has_outlived(*successor, &answers));
        successor.map_or(Ok(()), |it| Err(Fatal::ReplicaSuperseded(it)))
    }

    /// Fails if this node must stop for `successor`. False if it is too early to tell.
    fn outlives(
        &self,
        successor: ClusterId,
        now: Duration,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> Result<bool, Fatal> {
        let identity = self.identity();
        // A full disk must neither stop a cluster that serves, nor let a superseded one start.
        let save = |change: &dyn Fn(&mut Identity)| match self.save_identity(change) {
            Err(StorageError::Full(_)) => Ok(()),
            saved => saved,
        };
        if identity.has_outlived(successor, &[self.description()])
            || identity.has_outlived(successor, &describe(&identity.urls_of_others()))
        {
            tracing::error!(
                %successor,
                "a cluster that was restored from this one runs at a member's address, and both may \
                 be serving: stop the nodes of one of the two, and move their folders away"
            );
            save(&|identity| identity.ignore_successor(successor))?;
            return Ok(true);
        }
        if !self.view.strangers().is_in_outage(now) {
            return Ok(false);
        }
        save(&|identity| identity.yields_to = Some(successor))?;
        Err(Fatal::Superseded(successor))
    }
}
