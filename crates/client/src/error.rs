//! What can go wrong, sorted by what the caller should do next.

use bytes::Bytes;
use tidewater_wire::{Revision, Status, errors};

use crate::transport::NO_MORE_STREAMS;

/// The result of a client call.
pub type Result<T> = std::result::Result<T, Error>;

/// A failed call. Only after [`Error::OutcomeUnknown`] can it have had an effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The cluster said no. Sending the same request again will not help.
    #[error("{}", .0.message)]
    Rejected(Status),
    /// No node took the request in time. It holds the last failure.
    #[error("the cluster is unavailable: {}", .0.message)]
    Unavailable(Status),
    /// The write may have been applied, and still may be. Read to find out.
    #[error("the write may or may not have been applied: {}", .0.message)]
    OutcomeUnknown(Status),
    /// The revision is no longer in history.
    #[error("that revision has been compacted{}", name_oldest(*.oldest))]
    Compacted {
        /// The oldest revision that is. etcd names it only for watches.
        oldest: Option<Revision>,
    },
    /// The cluster is not the one that the watch began on, so its revisions mean something else.
    #[error("the cluster has been replaced: it does not have the history that was being watched")]
    Replaced,
    /// A key without a lease is ahead in a lock's queue, and would hold the lock for good.
    #[error(
        "the key \"{}\" has no lease, so it holds the lock for good: delete it, and keep other \
         keys out from under the lock's name",
        .key.escape_ascii()
    )]
    PlainKey {
        /// The key.
        key: Bytes,
    },
    /// The session's lease has ended, and with it its keys, locks and leaderships.
    #[error("the session is lost")]
    SessionLost,
    /// The lock or leadership behind a fencing token has ended.
    #[error("the lock is no longer held under this fencing token")]
    Fenced,
    /// An argument or setting is wrong. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    /// For a status that is final, and after which nothing was applied.
    pub(crate) fn rejected(status: Status) -> Self {
        if status.is(&errors::COMPACTED) {
            Self::Compacted {
                oldest: status.oldest_revision,
            }
        } else {
            Self::Rejected(status)
        }
    }

    /// Whether the cluster rejected the call with this one of [`errors`].
    pub fn is(&self, status: &Status) -> bool {
        matches!(self, Self::Rejected(own) if own.is(status))
    }

    /// Whether a watch cannot go on, and its keys must be read afresh.
    pub fn needs_listing(&self) -> bool {
        matches!(self, Self::Compacted { .. } | Self::Replaced)
    }

    /// For calls that name a session's lease. Once that has ended, whatever an earlier attempt put
    /// under it has gone too.
    pub(crate) fn in_session(self) -> Self {
        match self {
            Self::Rejected(status) | Self::OutcomeUnknown(status)
                if status.is(&errors::LEASE_NOT_FOUND) =>
            {
                Self::SessionLost
            }
            error => error,
        }
    }

    /// Whether it is a refusal for a limit or for space, which ends when others let go.
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Rejected(status) | Self::OutcomeUnknown(status)
            if status.is_over_a_limit()
                || status.is(&errors::NO_SPACE)
                || status.is(&NO_MORE_STREAMS))
    }

    /// For work that goes on in the background when the wait for it runs out.
    pub(crate) fn still_going(self) -> Self {
        match self {
            Self::Unavailable(status) => Self::OutcomeUnknown(status),
            error => error,
        }
    }
}

fn name_oldest(oldest: Option<Revision>) -> String {
    oldest.map_or_else(String::new, |oldest| {
        format!("; the oldest retained revision is {oldest}")
    })
}
