//! Tells [`Orphans`] which runs of which nodes have ended, and paces their withdrawals.

use std::time::Duration;

use tidewater_consensus::{Listing, Role};
use tidewater_state::{NodeRun, Op, Orphans, RunVerdict};

use crate::{Health, machine::store::Store};

/// How long a client has to repeat its call and keep its place, once its node is known to be gone.
const GRACE: Duration = Duration::from_secs(3);
/// The most withdrawals that a node proposes in one round of its chores, about once a second.
const WITHDRAWALS_PER_ROUND: usize = 1024;

/// What a node knows of itself and of the others as it looks for orphaned calls.
pub(crate) struct Circumstances<'a> {
    pub own_run: NodeRun,
    pub health: Health,
    /// Whether many clients are starting, or waiting to.
    pub is_crowded: bool,
    pub topology: &'a [Listing],
    /// How long a node must be unlisted before it counts as gone.
    pub gone_after: Duration,
}

/// The withdrawals to propose now.
pub(crate) fn due(
    store: &Store,
    orphans: &mut Orphans,
    node: &Circumstances,
    now: Duration,
) -> Vec<Op> {
    let (own, health, topology) = (node.own_run, node.health, node.topology);
    // In an outage or a restart storm, clients cannot repeat their calls. The grace starts after it.
    if !health.serving || node.is_crowded {
        *orphans = Orphans::default();
        return Vec::new();
    }
    let mut listed: Vec<u64> = topology.iter().map(|node| node.profile.member).collect();
    listed.sort_unstable();
    let knows_who_is_up = health.role == Role::Leader && Listing::is_exhaustive(topology);
    let grace = GRACE.max(node.gone_after);
    let state = store.state().clone();
    let end_of_earlier_runs = orphans.end_of_earlier_runs(&state, now, grace);
    let judge = |run: NodeRun, written| match run.member == own.member {
        true if run != own && written <= end_of_earlier_runs => RunVerdict::Ended,
        false if knows_who_is_up && listed.binary_search(&run.member).is_err() => {
            RunVerdict::Silent
        }
        _ => RunVerdict::Running,
    };
    orphans.due(&state, judge, now, grace, WITHDRAWALS_PER_ROUND)
}
