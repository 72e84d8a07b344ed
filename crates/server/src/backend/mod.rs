//! What the front end needs of whatever stands behind it.
//!
//! Shards and handlers reach the store only through [`Backend`]. A [`Node`] is one. The interface is cut
//! so that a process with no disk, log or leases can be another: it keeps some ranges in a [`State`] and
//! a [`History`] of its own, and passes the rest on. So nothing here assumes that the state is whole.
//!
//! | A call that | Goes through |
//! |---|---|
//! | Reads keys | [`read_elsewhere`](Backend::read_elsewhere), or else [`confirm`](Backend::confirm) and the state |
//! | Watches | [`follow`](Backend::follow), and then the history |
//! | Writes or renews | [`propose`](Backend::propose), and the three questions about leases |
//! | Needs every key or lease, the log or the members | [`whole`](Backend::whole) |
//!
//! Every backend's state has the access rules, limits, alarms, revision and lease clock.
//! `journal/backend-interface.md` says what a partial one must do for each method.
//!
//! Futures are boxed, so each is asked for once in a round or on a rare path, never for each call.

mod edges;
mod node;

use std::{any::Any, sync::Arc, time::Duration};

use arc_swap::Guard;
use bytes::Bytes;
use futures_util::{future::BoxFuture, stream::BoxStream};
use parking_lot::RwLockReadGuard;
use tidewater_flow::{credit::Grant, placement::Reading, renewals::LeaseTerm};
use tidewater_node::{Applied, ChangeListener, Health, Node, Topology};
use tidewater_state::{Auth, Body, Caller, Op, Proposal, Record, State};
use tidewater_storage::{History, Page, Query};
use tidewater_wire::{
    ClusterId, Generation, KeyRange, LeaseId, Method, NodeId, Revision, Status, pb,
};
use tokio::sync::{oneshot, watch};

pub use self::edges::{
    Candidacy, EdgeConfig, Edges, RelayedCall, RelayedGrant, Relays, SourceFront, StartedEdge,
};

/// A thread with nothing else to do should sleep, and leave its core to apply.
const YIELDS_BEFORE_BLOCKING: usize = 3;

pub type Pending<'a, T> = BoxFuture<'a, Result<T, Status>>;

pub trait Backend: Send + Sync {
    // ---- Who it is, and how it is doing

    fn id(&self) -> NodeId;
    fn cluster_id(&self) -> ClusterId;
    fn generation(&self) -> Generation;
    /// The header of a reply at `revision`.
    fn header(&self, revision: Revision) -> pb::ResponseHeader;
    fn health(&self) -> watch::Receiver<Health>;
    /// If it is [cut off](Health::cut_off): its state lacks no write that is older than this.
    fn staleness(&self) -> Option<Duration>;
    /// The state's age, if it is more than a current one's may be, as after a pause.
    fn excess_staleness(&self) -> Option<Duration>;
    fn delays(&self) -> Delays;
    /// How long this machine's packets now stand in a queue, beyond the network's usual delay.
    fn network_queue(&self) -> Duration;
    /// Where else clients could go, and how busy each place is.
    fn topology(&self) -> Topology;
    /// The leader needs this to hold the lease clock for a slow front end, or one that has died.
    fn report(&self, report: Report);

    // ---- Reads

    /// The state's access rules, without its lock. They change before anything that follows can be seen.
    fn auth(&self) -> Guard<Arc<Auth>>;
    /// The state, unless it is being written.
    fn try_state(&self) -> Option<RwLockReadGuard<'_, State>>;
    /// Blocks while the state is being written. Prefer `read`.
    fn state(&self) -> RwLockReadGuard<'_, State>;
    /// Resolves when the state holds everything that was committed before the call. It is on behalf
    /// of so many `reads`.
    fn confirm(&self, reads: usize) -> Pending<'static, ()>;
    /// `None`, now or in the end, if the state and the history can answer `read`. Otherwise the revision
    /// and the reply, without its header, as a full node gives them to that caller.
    fn read_elsewhere<'a>(
        &'a self,
        read: Read<'a>,
        caller: &dyn Fn() -> Result<Caller, Status>,
    ) -> Option<Pending<'a, Option<(Revision, Body)>>>;
    /// Resolves when these records of the state have their values.
    fn load(&self, records: Vec<Record>) -> Pending<'_, ()>;

    // ---- Changes

    /// A change is here before the state shows it.
    fn history(&self) -> &Arc<History>;
    /// Wakes `listener` after changes that it cares about, and after any change to the access rules.
    fn add_change_listener(&self, listener: Arc<dyn ChangeListener>);
    /// `None` if the history has every change to `range` that the cluster retains, and always will.
    /// Otherwise it resolves once the history gets each new change, for as long as the result is kept.
    /// Nothing is done until it is polled.
    fn follow(&self, range: &KeyRange) -> Option<Pending<'_, Following>>;
    /// `None` if the history can answer `query`. Otherwise a full node's page, or its "compacted".
    fn history_elsewhere(&self, query: &Query) -> Option<Pending<'_, Page>>;
    /// Where the cluster's history would start under half of its retention. It may block.
    fn half_retention(&self) -> Option<Revision>;

    // ---- Writes

    /// The clock by which writes time out. It counts pauses.
    fn write_clock(&self) -> Duration;
    /// The write credit that the leader allows.
    fn credit(&self) -> Grant;
    /// Queues commands and renewals at once, in the order of the calls, and resolves when they are in
    /// the state. [`TIMED_OUT`](tidewater_wire::errors::TIMED_OUT) means that the outcome is unknown,
    /// and any other error that nothing was applied.
    fn propose(&self, proposal: Proposal, patience: Option<Patience>) -> Pending<'static, Applied>;

    // ---- Leases, which a partial state lacks

    /// Whether `caller` may write all of the lease's keys. A logged renewal names no caller.
    fn may_renew<'a>(&'a self, caller: &'a Caller, lease: LeaseId) -> Pending<'a, ()>;
    /// Each lease's term, unless it is gone, from a state with every proposal that has resolved.
    fn lease_terms<'a>(&'a self, leases: &'a [LeaseId]) -> Pending<'a, Vec<Option<LeaseTerm>>>;
    /// The command for a grant whose client has chosen the id.
    fn chosen_grant(&self, request: pb::LeaseGrantRequest) -> Pending<'_, Op>;

    // ---- Everything else

    fn whole(&self) -> Whole<'_>;
}

/// Who answers the calls that need a full node.
pub enum Whole<'a> {
    Here(&'a Node),
    Elsewhere(&'a dyn Relay),
}

pub trait Relay: Sync {
    /// Its own answer to Status, but for what only the front end knows.
    fn status(&self) -> pb::StatusResponse;
    /// Whether a long reply waits for the memory that others hold.
    fn lacks_room(&self) -> bool;
    /// Makes a call of one request on the caller's behalf, and returns its encoded replies. Dropping
    /// them cancels the call. Once it may have had an effect, no error may be a refusal.
    fn relay(
        &self,
        method: Method,
        caller: Caller,
        request: Bytes,
    ) -> BoxStream<'static, Result<Bytes, Status>>;
    /// The same for Lock and Campaign. A call that names its lease `may_resume` on another source.
    fn contend(
        &self,
        method: Method,
        caller: Caller,
        request: Bytes,
        may_resume: bool,
    ) -> Pending<'_, RelayedGrant>;
}

/// A request that has been validated, and only reads.
#[derive(Clone, Copy)]
pub enum Read<'a> {
    Range(&'a pb::RangeRequest),
    Txn(&'a pb::TxnRequest),
    /// That of a waiter whose own key has gone, which only all of history can judge.
    Lapsed(&'a pb::RangeRequest),
}

/// Keeps a range followed.
pub type Following = Box<dyn Any + Send>;

/// For a proposer who must undo a write that lands after it has timed out.
pub struct Patience {
    /// When the proposal was last known to be wanted, by [`Backend::write_clock`]. An old one is refused.
    pub since: Duration,
    /// Is told in place of the time-out. The proposal then resolves once its outcome is known, or
    /// never can be.
    pub overdue: oneshot::Sender<()>,
}

#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// How long it now takes to hear from a majority. No write is quicker.
    pub round_trip: Duration,
    /// How long a sync of the log takes, or has taken so far.
    pub sync: Duration,
    /// How long committed changes wait to enter the state.
    pub apply: Duration,
}

/// What the front end says of itself.
#[derive(Clone, Copy, Debug)]
pub enum Report {
    /// About once a heartbeat.
    Load {
        /// How long renewals now wait in the front end.
        lag: Duration,
        has_clients: bool,
        /// Many clients are starting, or waiting to.
        is_crowded: bool,
        /// To clients, since the last report.
        sent_bytes: u64,
    },
    /// Several times a second, for the [topology](Backend::topology).
    Clients(Reading),
}

impl dyn Backend + '_ {
    /// The state's revision, without its lock.
    pub fn revision(&self) -> Revision {
        self.history().head()
    }

    /// Lets the caller's other tasks run while the state is being written, rather than block them all.
    pub async fn read<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        for _ in 0..YIELDS_BEFORE_BLOCKING {
            if let Some(state) = self.try_state() {
                return read(&state);
            }
            tokio::task::yield_now().await;
        }
        read(&self.state())
    }

    /// Whether the state may hold records whose values are still on disk.
    pub fn is_loading(&self) -> bool {
        self.history().values().is_loading()
    }

    /// Loads the records that `find` names.
    pub async fn prefetch(&self, find: impl FnOnce(&State) -> Vec<Record>) -> Result<(), Status> {
        self.load(self.read(find).await).await
    }

    pub fn full_node(&self) -> Option<&Node> {
        match self.whole() {
            Whole::Here(node) => Some(node),
            Whole::Elsewhere(_) => None,
        }
    }
}

#[cfg(test)]
mod tests;
