//! The planted bug that belongs to the node. See [`tidewater_wire::planted`].

use tidewater_state::Proposal;
use tidewater_wire::planted::Bug;

use super::applier::Applied;
use crate::machine::store::Store;

/// With the bug planted, a node that believes it `leads` answers renewals from its own state,
/// without waiting for the log. Otherwise this is always `None`.
pub fn planted_renewal(
    store: &Store,
    leads: impl FnOnce() -> bool,
    proposal: &Proposal,
) -> Option<Applied> {
    (Bug::DeposedRenewal.is_planted() && proposal.commands.is_empty() && leads()).then(|| {
        let state = store.state();
        let ttls = proposal
            .renewals
            .iter()
            .map(|lease| state.lease_ttl(*lease).unwrap_or(0));
        Applied {
            ttls: ttls.collect(),
            replies: Vec::new(),
            revision: state.revision(),
            lease_clock: state.lease_clock(),
        }
    })
}
