//! Stops the members that a takeover or a restore left behind, as soon as the successor can reach them.
//!
//! They find the successor by themselves only at an old member's address. So every member of the
//! successor also keeps calling their peer URLs, which it finds in the membership.
//!
//! A real founder has left the old cluster for good. If it still runs there, and the operator did not
//! state a purpose, the takeover is taken for a rehearsal on a copy: the old cluster goes on, and the
//! calls end.

use std::time::Duration;

use prost::Message;
use tidewater_consensus::MemberChange;
use tidewater_wire::planted::Bug;

use super::record::{Action, Plan, Record, send};
use crate::{
    Fatal, NodeConfig,
    machine::{Call, Description, Identity, Store},
};

/// How long after a takeover its lost members are called.
const FENCE_LIFE: Duration = Duration::from_hours(30 * 24);

/// What a member of a successor tells the lost members.
pub struct Fence(Plan);

impl Fence {
    /// Returns `None` unless this node is a member of a cluster that was founded with a notice.
    pub fn load(store: &Store) -> Result<Option<Self>, Fatal> {
        Ok(store
            .notice()?
            .filter(|_| !store.identity().replica)
            .map(Self))
    }

    pub fn lost_urls(&self) -> &[String] {
        &self.0.lost_urls
    }

    /// Whether only an answer can show that this was a rehearsal. The notice then goes only to nodes
    /// that are trusted, or it would be repeated until the founder's original happened to be down.
    pub fn may_be_a_rehearsal(&self) -> bool {
        !self.0.survivors.is_empty()
    }

    /// Whether `url` must still be called at `time`, which counts from 1970. That ends once a node
    /// has joined the successor there. `member add` alone leaves only a placeholder.
    pub fn covers(&self, store: &Store, url: &String, time: Duration) -> bool {
        let mut seats = store.membership().members.into_iter();
        time < self.0.epoch() + FENCE_LIFE
            && !store.saved_identity.lock().is_found_to_be_rehearsal
            && !seats.any(|(id, seat)| id != seat.id && seat.peer_urls.contains(url))
    }

    /// The change that puts the notice of a takeover before format 6 in the membership, if it can be
    /// proposed now.
    pub fn sharing(&self, store: &Store) -> Option<MemberChange> {
        let is_led = store.view.status().is_some_and(|it| it.leader.is_some());
        (is_led && store.membership().format >= 6 && store.may_get_a_notice())
            .then(|| MemberChange::Notice(self.0.encode_to_vec().into()))
    }

    /// Has the callee stop if its cluster is superseded. Any other node declines. Unless the callee
    /// `is_trusted`, its answer counts for nothing.
    pub fn announce(&self, store: &Store, call: &mut dyn Call, is_trusted: bool) {
        let Ok(report) = send(call, Some(Action::Supersede(self.0.clone()))) else {
            return;
        };
        let name = report.survivor.name;
        if !report.is_rehearsal {
            return tracing::warn!(name, "stopped a returning member of the old cluster");
        }
        if !is_trusted {
            return;
        }
        if let Err(error) = store.save_identity(|it| it.is_found_to_be_rehearsal = true) {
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
    /// Whether the cluster may be of a takeover before format 6, whose notice only the survivors have.
    pub fn may_get_a_notice(&self) -> bool {
        let identity = self.identity();
        identity.membership.ancestry.is_some()
            && identity.membership.notice.is_empty()
            && !(identity.replica || identity.is_rehearsal())
    }

    /// The [notice](Plan::notice) that this cluster was founded with, unless it is a rehearsal.
    pub(super) fn notice(&self) -> Result<Option<Plan>, Fatal> {
        let identity = self.identity();
        if identity.is_rehearsal() {
            return Ok(None);
        }
        // Before format 6, only the survivors' own records had it.
        let record = Record::load(&self.disks.data)?
            .filter(|it| it.plan.successor() == self.cluster && !it.is_rehearsal);
        Ok(Plan::notice_in(&identity.membership).or_else(|| record?.plan.notice()))
    }

    /// Whether `other` is of a cluster that took over on a copy of a node that still runs in this one.
    pub(crate) fn is_copied_by(
        &self,
        other: &Identity,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> bool {
        Plan::notice_in(&other.membership).is_some_and(|it| self.still_has_founder(&it, describe))
    }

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
        self.view.strangers().open_claim();
        let is_running = is_original(&self.description()) || describe(urls).iter().any(is_original);
        self.view.strangers().dismiss_claim();
        is_running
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
        Ok(self.yield_to(successor))
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use tidewater_storage::MemDisk;

    use super::{super::record::Report, *};
    use crate::machine::{Disks, Enrolled, Request, Response, Tuning, recover};

    struct HasTheFoundersOriginal;

    impl Call for HasTheFoundersOriginal {
        fn ask(&mut self, _: Request) -> io::Result<Response> {
            let report = Report {
                is_rehearsal: true,
                ..Report::default()
            };
            Ok(Ok(report.encode_to_vec().into()).into())
        }
    }

    #[test]
    fn a_takeover_may_be_a_rehearsal_unless_it_is_declared_real() {
        for is_declared_real in [false, true] {
            let plan = Plan {
                survivors: vec![Default::default()],
                is_declared_real,
                ..Plan::default()
            };
            let fence = Fence(plan.notice().unwrap());
            assert_eq!(fence.may_be_a_rehearsal(), !is_declared_real);
        }
    }

    #[test]
    fn only_a_trusted_node_can_show_that_a_takeover_was_a_rehearsal() {
        let identity = Identity::founder(&Default::default(), 0).unwrap();
        let disks = Disks::new(MemDisk::new().disk()).unwrap();
        let node = recover(disks, Tuning::default(), Enrolled::as_found(identity)).unwrap();
        for is_trusted in [false, true] {
            Fence(Plan::default()).announce(&node.store, &mut HasTheFoundersOriginal, is_trusted);
            assert_eq!(node.store.identity().is_found_to_be_rehearsal, is_trusted);
        }
    }
}
