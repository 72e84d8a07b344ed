//! The membership and the Raft status, as consensus and apply last published them.

use std::{
    collections::BTreeMap,
    sync::atomic::{
        AtomicBool,
        Ordering::{Relaxed, SeqCst},
    },
};

use parking_lot::{Mutex, MutexGuard};
use tidewater_consensus::{Listing, Membership, Status};
use tidewater_wire::NodeId;

use super::strangers::Strangers;

pub struct ClusterView {
    /// The newest committed membership heard of, which may be ahead of what has been applied.
    membership: Mutex<Membership>,
    status: Mutex<Option<Status>>,
    has_been_current: AtomicBool,
    is_unopened: AtomicBool,
    is_claimed: AtomicBool,
    /// The other voters that are up in this node's site.
    neighbours: Mutex<Vec<NodeId>>,
    /// By member id. A member that is down keeps its entry.
    member_sites: Mutex<BTreeMap<NodeId, String>>,
    strangers: Mutex<Strangers>,
}

impl ClusterView {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership: Mutex::new(membership),
            status: Mutex::default(),
            has_been_current: AtomicBool::default(),
            is_unopened: AtomicBool::default(),
            is_claimed: AtomicBool::default(),
            neighbours: Mutex::default(),
            member_sites: Mutex::default(),
            strangers: Mutex::default(),
        }
    }

    /// Reads the membership without copying it. `read` must be quick, and take no lock.
    pub fn with_membership<T>(&self, read: impl FnOnce(&Membership) -> T) -> T {
        read(&self.membership.lock())
    }

    /// Adopts a committed membership, unless a newer one is known.
    pub fn learn(&self, membership: &Membership) {
        let mut known = self.membership.lock();
        if membership.version > known.version {
            known.clone_from(membership);
        }
    }

    /// The last status that consensus has output. `None` before its first round.
    pub fn status(&self) -> Option<Status> {
        *self.status.lock()
    }

    pub fn set_status(&self, status: Status) {
        self.has_been_current.fetch_or(status.serving, SeqCst);
        *self.status.lock() = Some(status);
    }

    /// Whether consensus has found this node fit to serve at any time since it started.
    pub(crate) fn has_been_current(&self) -> bool {
        self.has_been_current.load(SeqCst)
    }

    /// Whether this node is the founder of a takeover that is not final yet.
    pub fn is_unopened(&self) -> bool {
        self.is_unopened.load(SeqCst)
    }

    pub(crate) fn set_unopened(&self, is_unopened: bool) {
        self.is_unopened.store(is_unopened, SeqCst);
    }

    pub(crate) fn is_neighbour(&self, voter: NodeId) -> bool {
        self.neighbours.lock().contains(&voter)
    }

    pub(crate) fn set_neighbours(&self, voters: Vec<NodeId>) {
        *self.neighbours.lock() = voters;
    }

    pub(crate) fn member_sites(&self) -> BTreeMap<NodeId, String> {
        self.member_sites.lock().clone()
    }

    pub(crate) fn learn_sites(&self, topology: &[Listing]) {
        let mut sites = self.member_sites.lock();
        let members = topology.iter().filter(|listing| !listing.is_replica);
        sites.extend(members.map(|it| (NodeId(it.profile.member), it.site().to_owned())));
        self.with_membership(|membership| {
            sites.retain(|member, site| !site.is_empty() && membership.has_member(*member));
        });
    }

    /// Whether another cluster has dialled this node as one of its members.
    pub fn is_claimed(&self) -> bool {
        self.is_claimed.load(Relaxed)
    }

    pub(crate) fn strangers(&self) -> MutexGuard<'_, Strangers> {
        self.strangers.lock()
    }

    pub fn mark_claimed(&self) {
        self.is_claimed.store(true, Relaxed);
    }
}
