//! Stops the members that a takeover left behind, as soon as the successor can reach them.
//!
//! They find the successor by themselves only at an old member's address, and stop only while they
//! have no leader. So every survivor also keeps calling their peer URLs. Unlike a restore, which may be
//! a rehearsal, a takeover stops even an old cluster that is serving.
//!
//! A real founder has left the old cluster for good. If it still runs there, the takeover was rehearsed
//! on a copy of its folders: the old cluster goes on, and the calls end.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_storage::StorageError;
use tidewater_wire::planted::Bug;

use super::record::{Action, Plan, Record, send};
use crate::{
    Fatal, NodeConfig,
    machine::{Call, Description, Store},
};

/// How long after a takeover its lost members are called.
const FENCE_LIFE: Duration = Duration::from_hours(30 * 24);

/// What a member of a successor tells the lost members.
pub struct Fence(Mutex<Record>);

impl Fence {
    /// Returns `None` unless this node was a survivor in the takeover that founded its cluster.
    pub fn load(store: &Store) -> Result<Option<Self>, Fatal> {
        let record = Record::load(&store.disks.data)?;
        let own = record.filter(|it| it.plan.successor() == store.cluster);
        Ok(own.map(|record| Self(record.into())))
    }

    pub fn lost_urls(&self) -> Vec<String> {
        self.0.lock().plan.lost_urls.clone()
    }

    /// Whether `url` must still be called at `time`, which counts from 1970. That ends once a node
    /// has joined the successor there. `member add` alone leaves only a placeholder.
    pub fn covers(&self, store: &Store, url: &String, time: Duration) -> bool {
        let mut seats = store.membership().members.into_iter();
        let record = self.0.lock();
        time < record.plan.epoch() + FENCE_LIFE
            && !(record.is_rehearsal || record.plan.is_rehearsal)
            && !seats.any(|(id, seat)| id != seat.id && seat.peer_urls.contains(url))
    }

    /// Has the callee stop if its cluster is superseded. Any other node declines.
    pub fn announce(&self, store: &Store, call: &mut dyn Call) {
        let plan = self.0.lock().plan.clone();
        let Ok(report) = send(call, Some(Action::Supersede(plan))) else {
            return;
        };
        let name = report.survivor.name;
        if !report.is_rehearsal {
            return tracing::warn!(name, "stopped a returning member of the old cluster");
        }
        let mut record = self.0.lock();
        record.is_rehearsal = true;
        if let Err(error) = record.save(&store.disks.data) {
            tracing::error!(%error, "cannot record that this takeover was a rehearsal");
        }
        tracing::warn!(
            name,
            "this takeover ran on a copy of a node that is still in the old cluster, so that \
             cluster goes on. Keep its clients away from this one"
        );
    }
}

impl Store {
    /// Whether the founder of `plan` runs in this cluster on the folders that the plan says it took away.
    pub(super) fn still_has_founder(
        &self,
        plan: &Plan,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> bool {
        let founder = plan.survivors.iter().find(|it| it.id == plan.founder);
        let Some(founder) = founder.filter(|_| plan.predecessor == self.cluster.0) else {
            return false;
        };
        let mut seats = self.membership().members.into_values();
        let seat = seats.find(|seat| seat.id.0 == founder.id);
        let urls = seat.as_ref().map_or(&founder.peer_urls, |it| &it.peer_urls);
        let is_original = |peer: &Description| {
            peer.is_founded()
                && peer.identity.cluster == self.cluster
                && founder.incarnations.contains(&peer.incarnation.0)
        };
        is_original(&self.description()) || describe(urls).iter().any(is_original)
    }

    pub(super) fn yield_to_takeover(
        &self,
        plan: &Plan,
        config: &NodeConfig,
    ) -> Result<Fatal, String> {
        let successor = plan.successor();
        if !plan.generation().supersedes(self.identity().generation())
            || config.ignore_successor == Some(successor)
            || Bug::IgnoredSuccessor.is_planted()
        {
            return Err("that cluster does not supersede this one".into());
        }
        let saved = self.save_identity(|identity| {
            identity.yields_to = Some(successor);
            identity.ignored_successors.retain(|it| *it != successor);
        });
        Ok(match saved {
            Ok(()) | Err(StorageError::Full(_)) => Fatal::Superseded(successor),
            Err(error) => error.into(),
        })
    }
}
