//! The threads that drive the [`machine`](crate::machine).
//!
//! ```text
//!  front end --writes, reads--> consensus <--messages--> peers
//!      ^                         |  ^   |
//!      |                  writes |  |   | committed entries
//!      |                         v  |   v
//!      |                         log    apply
//!      +------------- answers ------------+
//! ```
//!
//! The channels have no capacity of their own, because no sender may block. What is in them is
//! bounded where it enters:
//!
//! | Queue | Bound | When full |
//! |---|---|---|
//! | writes proposed and not applied | the front end's write credit; and 32 MiB, counted by consensus | they wait in the front end, but for renewals; refused |
//! | reads | one for each caller, and 7 s | timed out |
//! | entries to sync, entries to apply | 32 MiB each, counted by consensus | it holds them back |
//! | history not yet on disk | set by storage | credit is cut; then apply waits |
//! | messages from peers, and to each | 256, and 64 MiB | sockets are not read; dropped |

mod apply;
mod background;
mod consensus;
mod discovery;
mod fetching;
mod log;
mod member_checks;
mod mend;
mod restart_note;
mod start;
mod suspends;
mod vouching;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
pub use start::{Threads, start};
use tidewater_consensus::{Entry, MemberChange, WriteId};
use tidewater_flow::credit::{self, Grant};
use tidewater_state::Proposal;
use tidewater_storage::FolderLock;
use tidewater_wire::{LogIndex, NodeId, Revision, Status, errors};
use tokio::sync::{mpsc, oneshot, watch};
pub use vouching::{VouchError, vouch};

use crate::{
    Applied, Fatal, Health, NodeConfig,
    machine::{Board, Store, WriteAdmission, membership::undialled::UndialledPeers},
    metrics::Metrics,
    peer::Caller,
};

pub type Answer<T> = oneshot::Sender<Result<T, Status>>;

/// Answers a caller, who is free to have stopped listening.
fn reply<T>(answer: Answer<T>, result: Result<T, Status>) {
    let _ = answer.send(result);
}

/// A write on its way to the log.
pub struct Write {
    payload: Bytes,
    /// About what it took in write credit.
    weight: u64,
    answer: Answer<Applied>,
    /// Gets the outcome instead, if the write is applied after `answer` has timed out.
    late: Option<Answer<Applied>>,
}

/// What the consensus thread is told.
pub enum Input {
    Write(Write),
    Read(usize, Answer<()>),
    Change(MemberChange, Answer<Applied>),
    Transfer(Option<NodeId>, Answer<()>),
    Synced(WriteId),
    Fetched(LogIndex, Vec<Entry>),
    /// A peer's checkpoint is durable. The sender is dropped once it is installed or declined.
    Snapshot(crate::machine::Point, oneshot::Sender<()>),
    /// The operator has vouched for this node's disk.
    Vouch,
    /// Something changed that the thread would otherwise notice only at its next deadline.
    Wake,
}

/// What the threads and the [`Node`](crate::Node) handles share.
pub struct Shared {
    pub fetches: fetching::Fetches,
    pub config: NodeConfig,
    pub store: Arc<Store>,
    pub metrics: Arc<Metrics>,
    pub health: watch::Sender<Health>,
    pub revision: watch::Sender<Revision>,
    pub failure: watch::Sender<Option<Arc<Fatal>>>,
    pub term: AtomicU64,
    pub committed: AtomicU64,
    pub apply_lag_micros: AtomicU64,
    pub round_trip_micros: AtomicU64,
    /// Everything that was committed before this [uptime](tidewater_host::uptime) has been applied.
    complete_at_millis: AtomicU64,
    /// Set while this node is cut off because too many voters have empty disks.
    pub lost_disks: Mutex<Option<String>>,
    /// Set while too few voters have answered for this node to take part.
    survey_wait: Mutex<Option<tidewater_consensus::SurveyWait>>,
    undialled: Mutex<UndialledPeers>,
    pub grant: Mutex<Grant>,
    pub admission: Arc<WriteAdmission>,
    /// The front end's worst lag, and whether it had clients, since consensus last looked.
    pub front_end: Mutex<Option<(Duration, bool)>>,
    /// Whether many clients are starting, or waiting to.
    pub is_crowded: AtomicBool,
    pub peers: Caller,
    /// The front end's streams of renewals.
    pub sessions: std::sync::atomic::AtomicU32,
    pub roster: Mutex<tidewater_consensus::Roster>,
    inputs: mpsc::UnboundedSender<Input>,
    board: Arc<Board<Answer<Applied>, Answer<()>>>,
    /// The snapshot that consensus last asked for.
    wanted_snapshot: Mutex<Option<(NodeId, LogIndex)>>,
    started: Instant,
    stopping: Mutex<bool>,
    stop_signal: Condvar,
    /// Released only when the last thread that could write has gone.
    _locks: Vec<FolderLock>,
}

impl Shared {
    /// Dropping an input that nobody will read tells its caller that the node has stopped.
    pub fn send(&self, input: Input) {
        let _ = self.inputs.send(input);
    }

    pub fn write(
        &self,
        proposal: Proposal,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        self.submit(proposal, None)
    }

    pub fn submit(
        &self,
        mut proposal: Proposal,
        overdue: Option<oneshot::Sender<()>>,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        let refused = self.admission.admit(&mut proposal);
        let (answer, answered) = oneshot::channel();
        let (late, answered_late) = overdue.is_some().then(oneshot::channel).unzip();
        if proposal.is_empty() {
            let revision = *self.revision.borrow();
            reply(
                answer,
                Ok(Applied {
                    revision,
                    ..Applied::default()
                }),
            );
        } else if let Some(applied) = crate::machine::planted_renewal(
            &self.store,
            || self.health.borrow().role == crate::Role::Leader,
            &proposal,
        ) {
            reply(answer, Ok(applied));
            self.queue(&proposal, oneshot::channel().0, None);
        } else {
            self.queue(&proposal, answer, late);
        }
        let failed = self.metrics.proposals_failed.clone();
        async move {
            // A node that stops cannot tell whether the others will commit the write.
            let result = answered.await.unwrap_or(Err(errors::TIMED_OUT));
            let result = result.inspect_err(|_| _ = failed.inc());
            let mut applied = match (result, overdue.zip(answered_late)) {
                (Err(status), Some((overdue, answered))) if status.is(&errors::TIMED_OUT) => {
                    let _ = overdue.send(());
                    answered.await.unwrap_or(Err(status))?
                }
                (result, _) => result?,
            };
            refused.add_replies(&mut applied.replies);
            Ok(applied)
        }
    }

    /// Commits an entry that changes nothing.
    pub async fn write_nothing(&self) -> Result<(), Status> {
        let (answer, answered) = oneshot::channel();
        self.queue(&Proposal::default(), answer, None);
        answered.await.unwrap_or(Err(errors::STOPPED)).map(drop)
    }

    fn queue(&self, proposal: &Proposal, answer: Answer<Applied>, late: Option<Answer<Applied>>) {
        let payload = proposal.encode();
        let commands = proposal.commands.len();
        let each = |bytes| credit::weight(bytes, 0) * commands as u64;
        self.send(Input::Write(Write {
            weight: payload.len().checked_div(commands).map_or(0, each),
            payload,
            answer,
            late,
        }));
    }

    pub fn pending_writes(&self) -> usize {
        self.board.pending_writes()
    }

    pub fn staleness(&self) -> Duration {
        let complete_at = Duration::from_millis(self.complete_at_millis.load(Relaxed));
        tidewater_host::uptime().saturating_sub(complete_at)
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn set_health(&self, mut health: Health) {
        self.health.send_if_modified(|current| {
            health.serving &= !self.is_stopping();
            health.cut_off &= !self.is_stopping();
            std::mem::replace(current, health) != health
        });
    }

    fn raise_term(&self, term: u64) {
        self.term.fetch_max(term, Relaxed);
    }

    /// Stops answering at once, and tells whoever waits for a failure.
    fn fail(&self, fatal: Fatal) {
        self.stop();
        self.failure.send_if_modified(|failure| {
            let first = failure.is_none();
            if first {
                tracing::error!(error = %fatal, "the node is stopping");
                *failure = Some(Arc::new(fatal));
            }
            first
        });
    }

    pub fn stop(&self) {
        *self.stopping.lock() = true;
        self.stop_signal.notify_all();
        self.set_health(Health::default());
        self.send(Input::Wake);
    }

    pub fn is_stopping(&self) -> bool {
        *self.stopping.lock()
    }

    /// Sleeps, unless the node is stopping. Returns whether to carry on.
    fn pause(&self, duration: Duration) -> bool {
        let mut stopping = self.stopping.lock();
        if !*stopping {
            self.stop_signal.wait_for(&mut stopping, duration);
        }
        !*stopping
    }
}
