//! What a failed attempt says about its request and its node.

use std::time::Duration;

use tidewater_wire::{Code, Status, errors};

/// A server's hint is obeyed up to this long.
const LONGEST_HINT: Duration = Duration::from_secs(60);
/// A node that asks the client to come back is left if the waits add up to this.
pub(crate) const OVERLOAD_PATIENCE: Duration = Duration::from_secs(1);

/// What a failed attempt says about the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Not applied, and would not be next time.
    Final,
    /// Not applied, because the token needs renewing.
    LoginExpired,
    /// Not applied, for now.
    TurnedAway,
    /// Perhaps applied.
    Broken,
}

impl Failure {
    pub fn of(status: &Status) -> Self {
        let is_any = |known: &[Status]| known.iter().any(|known| status.is(known));
        if is_any(&[
            errors::REFUSED,
            errors::SUPERSEDED,
            errors::NO_LEADER,
            errors::TOO_MANY_REQUESTS,
            errors::NOT_SUPPORTED_FOR_LEARNER,
        ]) {
            return Self::TurnedAway;
        }
        if is_any(&[
            errors::INVALID_AUTH_TOKEN,
            errors::AUTH_OLD_REVISION,
            errors::USER_EMPTY,
        ]) {
            return Self::LoginExpired;
        }
        match status.code {
            Code::Unavailable
            | Code::Internal
            | Code::Cancelled
            | Code::DeadlineExceeded
            | Code::Aborted
            | Code::DataLoss => Self::Broken,
            // These are answers, though etcd gives them no code of their own.
            Code::Unknown
                if !is_any(&[
                    errors::ELECTION_NO_LEADER,
                    errors::ELECTION_NOT_LEADER,
                    errors::ELECTION_MISSING_LEADER_KEY,
                    errors::SESSION_EXPIRED,
                ]) =>
            {
                Self::Broken
            }
            _ => Self::Final,
        }
    }
}

/// A refusal without a hint comes from a node that is stopping.
pub(crate) fn is_going_away(status: &Status) -> bool {
    status.retry_after.is_none() && (status.is(&errors::REFUSED) || status.is(&errors::SUPERSEDED))
}

/// How long the node that sent `status` wants to be left alone.
pub(crate) fn hint_of(status: &Status) -> Option<Duration> {
    status.retry_after.map(|hint| hint.min(LONGEST_HINT))
}
