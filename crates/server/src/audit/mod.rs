//! The audit stream: who did what on this node, and how it ended.
//!
//! Whoever sees an event makes its line and queues it, and one thread writes the queues out. So
//! no call waits for a disk. Each [`Kind`] has its own queue, allowance and files, so a flood of
//! one kind costs the others nothing. What is left out is counted, in the stream itself.
//!
//! Known gap: a reply does not wait for its record, so a crash loses those of the last moment.

mod allowance;
mod files;
mod line;
mod stream;

use std::{net::SocketAddr, sync::Arc};

use tidewater_wire::{Code, Status, errors};

pub(crate) use self::{line::Line, stream::Audit};
use crate::auth::CERTIFICATE_ON_GATEWAY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// What only root can do, and root did.
    Admin,
    Backups,
    /// All that a stranger can cause.
    Denials,
    /// Logins and revocations, which come a fleet at a time.
    Sessions,
    Writes,
}

impl Kind {
    const ALL: [Self; 5] = [
        Self::Admin,
        Self::Backups,
        Self::Denials,
        Self::Sessions,
        Self::Writes,
    ];

    fn name(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::Backups => "backups",
            Self::Denials => "denials",
            Self::Sessions => "sessions",
            Self::Writes => "writes",
        }
    }

    /// Its part of `total` bytes.
    fn share_of(self, total: u64) -> u64 {
        let sixteenths = match self {
            Self::Admin | Self::Backups => 1,
            Self::Denials => 4,
            Self::Sessions | Self::Writes => 5,
        };
        total / 16 * sixteenths
    }
}

/// Who did what.
#[derive(Clone)]
pub(crate) struct Event {
    pub kind: Kind,
    pub user: Option<Arc<str>>,
    pub address: SocketAddr,
    pub call: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Ok,
    Started,
    Denied(&'static str),
    /// It had no effect.
    Failed(&'static str),
    /// It may have had its effect, or may yet.
    Unknown(&'static str),
}

impl Outcome {
    /// `has_begun` says that the call was allowed, and may have reached the cluster.
    pub fn of(status: &Status, has_begun: bool) -> Self {
        // A message that was made for the occasion may quote the request.
        let reason = match status.message {
            std::borrow::Cow::Borrowed(constant) => constant,
            std::borrow::Cow::Owned(_) if status.is_over_a_limit() => "over a tenant's limit",
            std::borrow::Cow::Owned(_) => "",
        };
        let is = |errors: &[Status]| errors.iter().any(|error| status.is(error));
        match status.code {
            Code::Ok => Self::Ok,
            Code::PermissionDenied | Code::Unauthenticated => Self::Denied(reason),
            Code::InvalidArgument
                if !has_begun
                    && is(&[
                        errors::AUTH_FAILED,
                        errors::USER_EMPTY,
                        CERTIFICATE_ON_GATEWAY,
                    ]) =>
            {
                Self::Denied(reason)
            }
            Code::Cancelled
            | Code::DeadlineExceeded
            | Code::Unavailable
            | Code::Unknown
            | Code::Internal
            | Code::DataLoss
                if has_begun && !is(&[errors::REFUSED, errors::NO_LEADER]) =>
            {
                Self::Unknown(reason)
            }
            _ => Self::Failed(reason),
        }
    }

    pub fn is_denial(self) -> bool {
        matches!(self, Self::Denied(_))
    }
}

impl Audit {
    /// Records what befell a connection, outside any call.
    pub fn note_connection(
        &self,
        call: &'static str,
        user: Option<Arc<str>>,
        address: SocketAddr,
        outcome: Outcome,
    ) {
        let kind = match outcome.is_denial() {
            true => Kind::Denials,
            false => Kind::Sessions,
        };
        let event = Event {
            kind,
            user,
            address,
            call,
        };
        self.record(&event, outcome, |_| {});
    }
}
