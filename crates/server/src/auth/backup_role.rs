//! The role that can only take backups.
//!
//! Only front ends know it. To the state it is a role like any other, so every version applies the
//! log alike.

use tidewater_state::{Auth, Caller};
use tidewater_wire::{Method, Status, errors};

/// Not plain `backup`: an upgrade must not hand every key to the holders of a role that exists.
const BACKUP_ROLE: &str = "tidewater:backup";

pub(crate) fn may_back_up(auth: &Auth, caller: &Caller) -> Result<(), Status> {
    match auth
        .roles_of(caller)?
        .iter()
        .any(|role| role == BACKUP_ROLE)
    {
        true => Ok(()),
        false => auth.require_root(caller),
    }
}

/// Any other user may grant leases and revoke empty ones, whatever their roles.
pub(crate) fn confine(auth: &Auth, caller: &Caller, method: Method) -> Result<(), Status> {
    // Clients find a node that works with the last two.
    let is_needed = matches!(
        method,
        Method::Snapshot | Method::ReadLog | Method::Status | Method::MemberList
    );
    match auth.roles_of(caller) {
        Ok([only]) if only == BACKUP_ROLE && !is_needed => Err(errors::PERMISSION_DENIED),
        _ => Ok(()),
    }
}
