//! Tells [`Orphans`] which runs of which nodes have ended, and paces their withdrawals.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tidewater_consensus::Listing;
use tidewater_state::{NodeRun, Op, Orphans};

use super::Shared;
use crate::{Health, Role};

/// How long a client has to repeat its call and keep its place, once its node is known to be gone.
const GRACE: Duration = Duration::from_secs(3);
/// The most withdrawals that a node proposes in one round of its chores, about once a second.
const WITHDRAWALS_PER_ROUND: usize = 1024;

/// The withdrawals to propose now.
pub fn due(shared: &Shared, orphans: &mut Orphans, health: Health) -> Vec<Op> {
    // In an outage or a restart storm, clients cannot repeat their calls. The grace starts after it.
    if !health.serving || shared.front_end.is_crowded.load(Relaxed) {
        *orphans = Orphans::default();
        return Vec::new();
    }
    let (own, topology) = (shared.run(), shared.consensus.topology.lock().clone());
    let mut listed: Vec<u64> = topology.iter().map(|node| node.profile.member).collect();
    listed.sort_unstable();
    let knows_who_is_up = health.role == Role::Leader && Listing::is_exhaustive(&topology);
    let has_ended = |run: NodeRun| match run.member == own.member {
        true => run != own,
        false => knows_who_is_up && listed.binary_search(&run.member).is_err(),
    };
    let grace = GRACE.max(shared.config.timing().membership.gone_after);
    let state = shared.store.state().clone();
    orphans.due(
        &state,
        has_ended,
        shared.now(),
        grace,
        WITHDRAWALS_PER_ROUND,
    )
}

impl Shared {
    fn run(&self) -> NodeRun {
        NodeRun {
            member: self.store.member.0,
            boot: self.peers.credentials.boot,
        }
    }
}

impl crate::Node {
    /// Identifies this process in the records of its Lock and Campaign calls.
    pub fn run(&self) -> NodeRun {
        self.shared.run()
    }
}
