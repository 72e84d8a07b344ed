//! The errors that etcd's clients recognise. They match the code and the exact text, so neither
//! may change.

mod limit;

use std::time::Duration;

use crate::{Code, Revision, Status};

macro_rules! etcd_errors {
    ($($name:ident = $code:ident, $text:literal;)*) => {
        $(
            #[doc = concat!("`", $text, "`")]
            pub const $name: Status = Status::constant(Code::$code, concat!("etcdserver: ", $text));
        )*
    };
}

etcd_errors! {
    EMPTY_KEY = InvalidArgument, "key is not provided";
    KEY_NOT_FOUND = InvalidArgument, "key not found";
    VALUE_PROVIDED = InvalidArgument, "value is provided";
    LEASE_PROVIDED = InvalidArgument, "lease is provided";
    TOO_MANY_OPS = InvalidArgument, "too many operations in txn request";
    DUPLICATE_KEY = InvalidArgument, "duplicate key given in txn request";
    INVALID_SORT_OPTION = InvalidArgument, "invalid sort option";
    COMPACTED = OutOfRange, "mvcc: required revision has been compacted";
    FUTURE_REVISION = OutOfRange, "mvcc: required revision is a future revision";
    NO_SPACE = ResourceExhausted, "mvcc: database space exceeded";
    LEASE_NOT_FOUND = NotFound, "requested lease not found";
    LEASE_EXISTS = FailedPrecondition, "lease already exists";
    LEASE_TTL_TOO_LARGE = OutOfRange, "too large lease TTL";
    MEMBER_EXISTS = FailedPrecondition, "member ID already exist";
    PEER_URL_EXISTS = FailedPrecondition, "Peer URLs already exists";
    MEMBER_NOT_ENOUGH_STARTED = FailedPrecondition, "re-configuration failed due to not enough started members";
    MEMBER_BAD_URLS = InvalidArgument, "given member URLs are invalid";
    MEMBER_NOT_FOUND = NotFound, "member not found";
    MEMBER_NOT_LEARNER = FailedPrecondition, "can only promote a learner member";
    LEARNER_NOT_READY = FailedPrecondition, "can only promote a learner member which is in sync with leader";
    TOO_MANY_LEARNERS = FailedPrecondition, "too many learner members in cluster";
    REQUEST_TOO_LARGE = InvalidArgument, "request is too large";
    TOO_MANY_REQUESTS = ResourceExhausted, "too many requests";
    ROOT_USER_MISSING = FailedPrecondition, "root user does not exist";
    ROOT_ROLE_MISSING = FailedPrecondition, "root user does not have root role";
    USER_EXISTS = FailedPrecondition, "user name already exists";
    USER_EMPTY = InvalidArgument, "user name is empty";
    USER_NOT_FOUND = FailedPrecondition, "user name not found";
    ROLE_EXISTS = FailedPrecondition, "role name already exists";
    ROLE_NOT_FOUND = FailedPrecondition, "role name not found";
    ROLE_EMPTY = InvalidArgument, "role name is empty";
    AUTH_FAILED = InvalidArgument, "authentication failed, invalid user ID or password";
    PERMISSION_NOT_GIVEN = InvalidArgument, "permission not given";
    PERMISSION_DENIED = PermissionDenied, "permission denied";
    ROLE_NOT_GRANTED = FailedPrecondition, "role is not granted to the user";
    PERMISSION_NOT_GRANTED = FailedPrecondition, "permission is not granted to the role";
    AUTH_NOT_ENABLED = FailedPrecondition, "authentication is not enabled";
    INVALID_AUTH_TOKEN = Unauthenticated, "invalid auth token";
    INVALID_AUTH_MANAGEMENT = InvalidArgument, "invalid auth management";
    AUTH_OLD_REVISION = InvalidArgument, "revision of auth store is old";
    NO_LEADER = Unavailable, "no leader";
    NOT_LEADER = FailedPrecondition, "not leader";
    LEADER_CHANGED = Unavailable, "leader changed";
    STOPPED = Unavailable, "server stopped";
    TIMED_OUT = Unavailable, "request timed out";
    CORRUPT = DataLoss, "corrupt cluster";
    NOT_SUPPORTED_FOR_LEARNER = FailedPrecondition, "rpc not supported for learner";
    BAD_LEADER_TRANSFEREE = FailedPrecondition, "bad leader transferee";
    INVALID_DOWNGRADE_TARGET_VERSION = InvalidArgument, "invalid downgrade target version";
    NO_INFLIGHT_DOWNGRADE = FailedPrecondition, "no inflight downgrade job";
    DEADLINE_EXCEEDED = DeadlineExceeded, "context deadline exceeded";
}

pub const ELECTION_NO_LEADER: Status = Status::constant(Code::Unknown, "election: no leader");
pub const ELECTION_NOT_LEADER: Status = Status::constant(Code::Unknown, "election: not leader");
pub const ELECTION_MISSING_LEADER_KEY: Status =
    Status::constant(Code::Unknown, "\"leader\" field must be provided");
/// A waiter's lease ended before the lock became its own.
pub const SESSION_EXPIRED: Status = Status::constant(Code::Unknown, "mutex: session is expired");

/// The request had no effect and may be sent again. This is the only kind of answer after which
/// etcd's Go client repeats a write, so it must never be used once a write may have been proposed.
pub const REFUSED: Status = Status::constant(Code::Unavailable, REFUSAL);
const REFUSAL: &str = "there is no connection available";

/// A step of a move, for a cluster that is not on it.
pub const OTHER_ETCD: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: the cluster does not follow this etcd",
);

/// [`REFUSED`] by a cluster in read-only mode. A stock client repeats the write, and so carries it to
/// whichever store takes writes next. Ours do too, and stay on their node.
pub const READ_ONLY: Status = Status {
    code: Code::Unavailable,
    message: std::borrow::Cow::Borrowed(REFUSAL),
    retry_after: Some(Duration::from_millis(500)),
    oldest_revision: None,
    stale_ms: None,
    is_limited: true,
};

/// The request had no effect, because its client has used a later [`Generation`](crate::Generation).
/// The Rust client and the Go module know the text.
pub const SUPERSEDED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this cluster is superseded by a restored one that the client has used",
);

/// The only answer with this code that follows a write.
pub const APPLIED_BUT_TOO_LONG: Status = Status::constant(
    Code::OutOfRange,
    "tidewater: the request was applied, but its reply exceeds gRPC's 4 GiB limit; do not repeat it",
);

/// Ends a stream of renewals, just after an answer. The Rust client and the Go module know the text.
pub const BADLY_LINKED: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node or its network is slow; renew on another if there is one",
);

/// What the logs and `tidewater status` advise when a majority will not come back.
pub const LOST_MAJORITY_CURE: &str = "stop any empty nodes, and run \
    `tidewater takeover --survivors PEER_URLS --no-rehearsal` (see \
    \"Recover from a lost majority\" in docs/operations.md)";

/// [`REFUSED`], with a hint of when to come back.
pub fn refused(retry_after: Duration) -> Status {
    Status {
        retry_after: Some(retry_after),
        ..REFUSED
    }
}

/// [`COMPACTED`], naming the oldest revision that can still be read.
pub fn compacted(oldest: Revision) -> Status {
    Status {
        oldest_revision: Some(oldest),
        ..COMPACTED
    }
}
