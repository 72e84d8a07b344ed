//! Tells the peers of this node's quota and full disk, and passes theirs to [`WriteAdmission`].
//!
//! Quotas travel in the topology. A full disk cannot wait for that, and has a message of its own.

use std::{sync::Arc, time::Duration};

use tidewater_consensus::{Bounds, Core, Membership, Topology};
use tidewater_wire::NodeId;

use super::admission::WriteAdmission;
use crate::machine::{
    space::{
        full_disks::{FullDiskNotice, FullDisks, Room},
        voter_bounds::VoterBounds,
    },
    store::Store,
};

pub(super) struct LimitExchange {
    admission: Arc<WriteAdmission>,
    pub full_disks: FullDisks,
    voters: Vec<NodeId>,
    bounds: VoterBounds,
    /// The edition of the topology that `bounds` has learnt from.
    topology: Topology,
}

impl LimitExchange {
    pub fn new(admission: Arc<WriteAdmission>, membership: &Membership) -> Self {
        Self {
            admission,
            full_disks: FullDisks::default(),
            voters: membership.voters().collect(),
            bounds: VoterBounds::default(),
            topology: Topology::default(),
        }
    }

    pub fn set_membership(&mut self, membership: &Membership) {
        self.voters = membership.voters().collect();
    }

    /// Call before each poll of the core. `send` takes the notices for the peers.
    pub fn before_poll(
        &mut self,
        store: &Store,
        core: &mut Core,
        now: Duration,
        mut send: impl FnMut(NodeId, FullDiskNotice),
    ) {
        let (disks, is_full) = (&mut self.full_disks, store.is_short_of_space());
        let room = match store.space.room() {
            // Its log takes the other nodes' writes all the same, so a refusal would save it nothing.
            Room::Spent if !self.admission.is_outgrown() => Room::Little,
            room => room,
        };
        let elsewhere = disks.elsewhere(now, (store.id, room), &self.voters);
        if is_full && disks.is_notice_due(now) {
            let notice = FullDiskNotice {
                is_outgrown: self.admission.is_outgrown(),
                allows_sessions: elsewhere.allows_sessions,
            };
            for &peer in &disks.linked {
                send(peer, notice);
            }
        }
        // A node whose log waits could not answer.
        let takes_sessions = (is_full || elsewhere.forbids_puts)
            && elsewhere.allows_sessions
            && !store.space.is_log_waiting();
        (self.admission).set_full_disks(elsewhere.forbids_puts, takes_sessions);
        core.report_bounds(self.admission.own_bounds());
    }

    /// Call after each poll of the core, which may have brought a new topology.
    pub fn after_poll(&mut self, store: &Store, core: &Core, now: Duration) {
        if !Arc::ptr_eq(&self.topology, core.topology()) {
            self.topology = core.topology().clone();
            let neighbours = self.voters.iter().filter(|id| core.is_neighbour(**id));
            store.view.learn_sites(&self.topology);
            store.view.set_neighbours(neighbours.copied().collect());
            let lapse = now + self.admission.config.timing().membership.quota_lapse;
            let leader = store.view.status().and_then(|status| status.leader);
            (self.bounds).learn(&self.topology, &store.membership(), leader, lapse);
        }
        self.admission.set_voters_bounds(Bounds {
            quota_bytes: self.bounds.quota_bytes(store.member, now),
            half_retention: self.bounds.half_retention().unwrap_or_default().0,
        });
        let (usual, small) = (self.bounds.usual_quota_bytes(), self.bounds.small_voter());
        (self.admission).set_usual_quota(usual, small, core.status().serving);
    }
}
