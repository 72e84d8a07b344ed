//! How a restore or an import ends the sessions that its file holds. See [`Builder::end_sessions`].

use tidewater_state::{Builder, Change, State, renamed_lease};
use tidewater_wire::LeaseId;

use crate::derive_number;

/// Creates the leased keys again under leases with new ids, which follow from `lineage`.
pub(crate) fn end_all(state: &State, builder: &mut Builder, lineage: u64) -> Vec<Change> {
    builder.end_sessions(state, |id| renamed(id, lineage))
}

fn renamed(id: LeaseId, lineage: u64) -> LeaseId {
    let inputs = [lineage.to_le_bytes(), id.0.to_le_bytes()];
    renamed_lease(
        id,
        derive_number("lease", inputs.iter().map(|input| &input[..])),
    )
}
