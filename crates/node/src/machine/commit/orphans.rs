//! Tells [`Orphans`] which runs of which nodes have ended, and paces their withdrawals.

use std::{collections::BTreeMap, time::Duration};

use tidewater_consensus::{Listing, Role};
use tidewater_state::{NodeRun, Op, Orphans, RunVerdict};

use crate::{Health, machine::store::Store};

/// How long a client has to repeat its call and keep its place, once its node is known to be gone.
const GRACE: Duration = Duration::from_secs(3);
/// The most withdrawals that a node proposes in one round of its chores, about once a second.
const WITHDRAWALS_PER_ROUND: usize = 1024;

/// What a node knows of itself and of the others as it looks for orphaned calls.
pub struct Circumstances<'a> {
    pub own_run: NodeRun,
    pub health: Health,
    /// Whether many clients are starting, or waiting to.
    pub is_crowded: bool,
    pub topology: &'a [Listing],
    /// How long a node must be unlisted before it counts as gone.
    pub gone_after: Duration,
}

/// The withdrawals to propose now.
pub fn due(store: &Store, orphans: &mut Orphans, node: &Circumstances, now: Duration) -> Vec<Op> {
    let (own, health, topology) = (node.own_run, node.health, node.topology);
    // In an outage, clients cannot repeat their calls. The grace starts after it, as it does after read-only mode.
    if !health.serving || store.state().is_read_only() {
        *orphans = Orphans::default();
        return Vec::new();
    }
    // By member, the boot of the process that serves.
    let serving: BTreeMap<_, _> = (topology.iter().filter(|node| node.is_serving))
        .map(|node| (node.profile.member, node.boot))
        .chain([(own.member, own.boot)])
        .collect();
    let grace = GRACE.max(node.gone_after);
    let state = store.state().clone();
    let end_of_earlier_runs = orphans.end_of_earlier_runs(&state, now, grace);
    let judge = |run: NodeRun, written| {
        let is_earlier = run.member == own.member && run != own && written <= end_of_earlier_runs;
        // Nor can they in a restart storm. Until it is over, only keys that hold up a line go.
        if is_earlier && !node.is_crowded {
            RunVerdict::Ended
        } else if health.role != Role::Leader {
            RunVerdict::Running
        } else {
            match serving.get(&run.member) {
                None if Listing::is_exhaustive(topology) => RunVerdict::Silent,
                None => RunVerdict::Watched,
                Some(boot) if *boot == run.boot => RunVerdict::Serving,
                Some(_) => RunVerdict::Replaced,
            }
        }
    };
    orphans.due(&state, judge, now, grace, WITHDRAWALS_PER_ROUND)
}
