//! How a restore or an import ends the sessions that its file holds. See [`Builder::end_sessions`].

use std::time::Duration;

use tidewater_state::{Builder, Change, State, default_grant_hold};
use tidewater_wire::LeaseId;

use crate::{Error, derive_number};

/// How long to grant nothing: what the operator `asked` for, or else the file's longest TTL.
pub(crate) fn hold(asked: Option<Duration>, builder: &Builder) -> Result<Duration, Error> {
    let longest_ttl = builder.longest_ttl();
    asked.or(default_grant_hold(longest_ttl)).ok_or_else(|| {
        Error::Unsafe(format!(
            "the file has a lease of {longest_ttl} s, and no lease or lock could be granted for that \
             long. Set --hold-grants to the longest TTL under which your clients hold locks"
        ))
    })
}

/// Creates the leased keys again under leases with new ids, which follow from `lineage`.
pub(crate) fn end_all(state: &State, builder: &mut Builder, lineage: u64) -> Vec<Change> {
    builder.end_sessions(state, |id| renamed(id, lineage))
}

fn renamed(id: LeaseId, lineage: u64) -> LeaseId {
    let inputs = [lineage.to_le_bytes(), id.0.to_le_bytes()];
    let number = derive_number("lease", inputs.iter().map(|input| &input[..]));
    LeaseId((number >> 1).max(1).cast_signed())
}
