//! The deterministic state machine: keys, revisions, leases and access rules.
//!
//! [`State`] is a pure function of the log. It has no I/O, clock or randomness, and the one thread
//! that applies entries is its only writer. For each entry that thread calls
//! [`State::pass_time`], then [`State::renew`] and [`State::apply`] for what the entry's
//! proposals hold, then [`State::expire_some`] until nothing is due. A node makes the last two calls
//! through a [`ParallelWriter`], which gives the same results.
//!
//! Only the present lives here. Each write hands out its [`Change`]s, storage keeps them, and a
//! read at an old revision undoes them through [`Past`].
//!
//! ```
//! use tidewater_state::{Caller, Command, Op, State, Terms};
//! use tidewater_wire::{Revision, pb};
//!
//! let mut state = State::default();
//! let before = state.clone();
//! let put = pb::PutRequest { key: "colour".into(), value: "teal".into(), ..Default::default() };
//! let command = Command { caller: Caller::Anonymous, op: Op::Put(put) };
//! let mut changes = Vec::new();
//! let reply = state.apply(command, Terms::default(), true, &mut changes)?;
//!
//! assert_eq!(reply.revision, Revision(2));
//! assert_eq!(state.get(b"colour"), Some(&changes[0].record));
//! assert_eq!(before.get(b"colour"), None);
//! # Ok::<(), tidewater_wire::Status>(())
//! ```

mod apply;
mod auth;
mod body;
mod builder;
mod certificates;
mod checkpoint;
mod chosen;
mod chronicle;
mod command;
mod costs;
pub mod coverage;
mod deletions;
mod epoch;
mod expiry;
mod indexed_map;
mod inheritance;
mod key_head;
mod keys;
mod lease;
mod lease_map;
mod leased_keys;
mod leased_txn;
mod list_cache;
mod lookahead;
mod moving;
mod parallel;
mod past;
pub mod prefetch;
mod pushes;
mod queue;
mod queues;
mod quiet_spans;
mod quota;
mod range;
mod read_only;
mod record;
mod repeats;
mod reply;
mod requests;
mod sessions;
mod sharing;
mod space;
mod state;
mod stubs;
mod sweep;
mod tenants;
mod tree;
mod txn;
mod validate;
mod write;
mod zigzag;

pub use auth::Auth;
pub use body::Body;
pub use builder::Builder;
pub use certificates::{Certificates, ShownCertificate};
pub use checkpoint::{Assembly, CheckpointError, Chunk, IndexEncoder, RulesMark};
pub use chosen::{ChosenGrant, GRANT_LAPSED};
pub use chronicle::{Bounds, Cause, Chronicle};
pub use command::{
    AuthChange, AuthOp, Caller, Command, Credentials, MalformedProposal, Op, Proposal, Rules, Terms,
};
pub use epoch::{LONGEST_WAIT, RevisionClock};
pub use inheritance::{Beginning, Inheritance, Unsettled};
pub use lease::{MAX_TTL, MIN_TTL};
pub use leased_txn::{Granted, JOIN_SUPERSEDED, LeasedTxn, NO_LEASED_TXNS, fill_in_grant};
pub use list_cache::ListCache;
pub use moving::{MOVE_OVERTAKEN, NOT_RENEWED, digest_of_leases};
pub use parallel::{BatchSizes, Expired, Job, NoWorkers, ParallelWriter, Workers};
pub use past::{Past, Undone};
pub use pushes::Push;
pub use queue::{
    CallId, Concern, Join, KeyClaim, NodeRun, Orphans, Outlook, Place, Position, Release,
    RunVerdict, Withdraw, Withdrawal, guarded, has, still_there,
};
pub use quiet_spans::{QuietSpan, QuietSpanList, QuietSpans, WatchedId};
pub use range::{ListPage, Listing, UnreadPage};
pub use record::{Change, MalformedRecord, Record};
pub use reply::Reply;
pub use sessions::renamed_lease;
pub use sharing::{Assignment, Capacity, Claim, Laggards, Progress, Turn, Worker};
pub use state::{Effort, State};
pub use sweep::Sweep;
pub use tenants::{LimitList, TenantLimits};
pub use validate::{
    Limits, MAX_TXN_DEPTH, compared_ranges, has_deletion, is_read_only, is_serializable, may_grow,
    validate, validate_range, validate_txn,
};
