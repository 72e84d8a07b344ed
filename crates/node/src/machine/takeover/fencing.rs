//! Stops the members that a takeover left behind, as soon as the successor can reach them.
//!
//! They find the successor by themselves only at an old member's address, and stop only while they
//! have no leader. So every survivor also keeps calling their peer URLs. Unlike a restore, which may be
//! a rehearsal, a takeover stops even an old cluster that is serving.

use std::time::Duration;

use tidewater_storage::StorageError;
use tidewater_wire::planted::Bug;

use super::record::{Action, Plan, Record, send};
use crate::{
    Fatal, NodeConfig,
    machine::{Call, Store},
};

/// How long after a takeover its lost members are called.
const FENCE_LIFE: Duration = Duration::from_hours(30 * 24);

/// What a member of a successor tells the lost members.
pub struct Fence(Plan);

impl Fence {
    /// Returns `None` unless this node was a survivor in the takeover that founded its cluster.
    pub fn load(store: &Store) -> Result<Option<Self>, Fatal> {
        let plan = Record::load(&store.disks.data)?.map(|record| record.plan);
        Ok(plan.filter(|it| it.successor() == store.cluster).map(Self))
    }

    pub fn lost_urls(&self) -> &[String] {
        &self.0.lost_urls
    }

    /// Whether `url` must still be called at `time`, which counts from 1970. That ends once a node
    /// has joined the successor there. `member add` alone leaves only a placeholder.
    pub fn covers(&self, store: &Store, url: &String, time: Duration) -> bool {
        let mut seats = store.membership().members.into_iter();
        time < self.0.epoch() + FENCE_LIFE
            && !seats.any(|(id, seat)| id != seat.id && seat.peer_urls.contains(url))
    }

    /// Has the callee stop if its cluster is superseded. Any other node declines.
    pub fn announce(&self, call: &mut dyn Call) {
        if let Ok(report) = send(call, Some(Action::Supersede(self.0.clone()))) {
            let name = report.survivor.name;
            tracing::warn!(name, "stopped a returning member of the old cluster");
        }
    }
}

impl Store {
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
